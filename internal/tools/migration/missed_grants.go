package migration

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// fetchMissedGrants returns the positions of the live grants of shard that a revocation was meant to end: those that
// its replicas report, the flattened copies whose link to the revoked key is a rotation in another shard, and those of findOrphanedCopies.
func fetchMissedGrants(ctx context.Context, logClient *client.Client, registryState *registry.State, shard entry.ShardName) (map[uint64]bool, error) {
	state, history, err := fetchKeyHistory(ctx, logClient, shard)
	if err != nil {
		return nil, err
	}
	isMissed := map[uint64]bool{}
	if !slices.ContainsFunc(state.ListGrants(), func(grant verifier.Grant) bool {
		return grant.IsLive(state.GetTimestamp()) && state.GetRevocations().HasIssuerKeys(grant.Position)
	}) {
		return isMissed, nil
	}
	reported, err := logClient.ListMissedGrants(ctx, shard)
	if err != nil {
		return nil, err
	}
	for _, position := range reported {
		isMissed[position] = true
	}
	states, revocations, err := fetchCountryRevocations(ctx, logClient, registryState)
	if err != nil {
		return nil, err
	}
	readTimestamp := func(shard entry.ShardName, position uint64) (int64, error) {
		record, err := logClient.GetRecord(ctx, shard, position)
		return record.Timestamp, err
	}
	for _, source := range keyhistory.ListSourceShards(registryState) {
		if source == shard {
			continue
		}
		sourceState, sourceHistory, err := fetchKeyHistory(ctx, logClient, source)
		if err != nil {
			return nil, fmt.Errorf("read the grants of shard %s: %w", source, err)
		}
		// A port lacks the timestamps of the revocations that it has inherited.
		clock := newRevocationClock(readTimestamp, states[keyhistory.GetIssuingShard(state)], sourceState)
		missed, err := findMissedCopies(state, sourceState, history, sourceHistory, revocations, clock)
		if err != nil {
			return nil, err
		}
		for _, position := range append(missed, findOrphanedCopies(state, history, sourceState, sourceHistory, states)...) {
			isMissed[position] = true
		}
	}
	return isMissed, nil
}

// findOrphanedCopies returns the live flattened copies in state whose broker has since been revoked in the source shard,
// and holds no live grant in any of states. At feature level 1, a revocation for the whole country had no other trace.
func findOrphanedCopies(state *verifier.Verifier, history keyhistory.History, sourceState *verifier.Verifier, sourceHistory keyhistory.History,
	states map[entry.ShardName]*verifier.Verifier,
) (positions []uint64) {
	hasLiveGrant := func(key entry.PublicKey) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(states)), func(other *verifier.Verifier) bool { return other.HasPermission(key, 0, other.GetTimestamp()) })
	}
	for copied, originals := range history.MatchCopies(state, sourceHistory.ListOriginals(sourceState)) {
		for _, original := range originals {
			for broker := sourceHistory[original.Parent]; broker != nil; broker = sourceHistory[broker.Parent] {
				key := broker.Keys[len(broker.Keys)-1]
				if broker.RevokedAt != 0 && broker.RevokedTimestamp >= history[copied.Position].IssuedAt && slices.Contains(original.IssuerKeys, key) &&
					state.GetRevocations().HasIssuerKey(copied.Position, key) && !hasLiveGrant(key) {
					positions = append(positions, copied.Position)
				}
			}
		}
	}
	return positions
}

// fetchCountryRevocations returns the state of each shard, and the distinct revocations for the whole country in those states.
func fetchCountryRevocations(ctx context.Context, logClient *client.Client, registryState *registry.State) (map[entry.ShardName]*verifier.Verifier, []*verifier.Revocation, error) {
	states, isListed := map[entry.ShardName]*verifier.Verifier{}, map[entry.Hash]bool{}
	var revocations []*verifier.Revocation
	for _, shard := range registryState.ListShards() {
		state, err := logClient.GetConfirmedVerifier(ctx, shard.Name)
		if err != nil {
			return nil, nil, fmt.Errorf("read the revocations of shard %s: %w", shard.Name, err)
		}
		states[shard.Name] = state
		for _, revocation := range state.GetRevocations().ListRevocations() {
			if revocation.Country != "" && !isListed[revocation.Digest] {
				revocations, isListed[revocation.Digest] = append(revocations, revocation), true
			}
		}
	}
	return states, revocations, nil
}
