package migration

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/pagesource"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// copyReplacer reads the facts of a copyPlanner, and appends its steps.
type copyReplacer struct {
	client   *client.Client
	registry *registry.State
	shard    entry.ShardName
	planner  *copyPlanner
}

// replaceCopies returns once shard has no live flattened copy. It lists in result the grants that have ended, also after a failure.
func replaceCopies(ctx context.Context, logClient *client.Client, registryState *registry.State, shard entry.ShardName, adoptsHolders bool, result *ShardResult) error {
	definition, _ := registryState.GetShard(shard)
	replacer := copyReplacer{logClient, registryState, shard, newCopyPlanner(logClient.GetSigner(), definition.ID)}
	originals := map[uint64]EndedGrant{}
	var previous copyStep
	var appendErr error
	for {
		step, state, err := replacer.planStep(ctx)
		if err != nil {
			return err
		}
		for _, current := range step.originals {
			originals[current.Position] = current
		}
		result.Grants = result.Grants[:0]
		for _, position := range slices.Sorted(maps.Keys(originals)) {
			if _, isLive := state.FindLiveGrant(position); !isLive {
				result.Grants = append(result.Grants, clearEndedReplacement(state, originals[position]))
			}
		}
		switch {
		case len(step.adoptions) > 0 && !adoptsHolders:
			return newAdoptionError(step.adoptions)
		case len(step.entries)+len(step.signed) == 0 && len(step.foreignCopies) > 0:
			return entry.Errorf(entry.CodeUnsafeChange, "grants %v (%d in all) are flattened copies that another operator has issued; run the command with that operator's key, or end them with 'chainlog revoke --grant'",
				step.foreignCopies[:min(len(step.foreignCopies), maxListedGrants)], len(step.foreignCopies))
		case len(step.entries)+len(step.signed) == 0:
			return nil
		case reflect.DeepEqual(step, previous):
			// A refusal that a concurrent change has caused leads to another step.
			return cmp.Or(appendErr, error(entry.Errorf(entry.CodeUnsafeChange, "the key's first grant that allows a replacement is not from the root keys; use another operator's key")))
		}
		previous, appendErr = step, replacer.appendStep(ctx, step)
	}
}

// maxListedGrants bounds the positions in an error message.
const maxListedGrants = 20

func newAdoptionError(adoptions []EndedGrant) error {
	var holders []string
	for _, adoption := range adoptions[:min(len(adoptions), maxListedGrants)] {
		holders = append(holders, fmt.Sprintf("%q with key %s (grant %d)", adoption.Subject, adoption.PublicKey, adoption.Position))
	}
	return entry.Errorf(entry.CodeUnsafeChange, "%d flattened copies have no equal grant that replaces them: %s. While the nodes have release 8709d7a4, have each broker grant its holders in this shard. "+
		"Or end a copy with 'chainlog revoke --grant', or give --adopt-holders: revoking a broker then no longer ends those holders' grants", len(adoptions), strings.Join(holders, ", "))
}

func clearEndedReplacement(state *verifier.Verifier, ended EndedGrant) EndedGrant {
	if _, isLive := state.FindLiveGrant(ended.Replacement); !isLive {
		ended.Replacement, ended.IsAdopted = 0, false
	}
	return ended
}

// appendStep returns the first failure.
func (r copyReplacer) appendStep(ctx context.Context, step copyStep) error {
	var results []client.Result
	if len(step.signed) > 0 {
		results = r.client.Submit(ctx, r.shard, step.signed...)
	} else {
		results = r.client.AppendEntries(ctx, r.shard, step.entries...)
	}
	for index, result := range results {
		if result.Err != nil {
			return fmt.Errorf("%s: %w; if that persists, give the holder another grant, end its flattened copy with 'chainlog revoke --grant', and repeat the command", step.describeEntry(index), result.Err)
		}
	}
	return nil
}

func (s copyStep) describeEntry(index int) string {
	switch {
	case len(s.signed) > 0:
		return "issue a replacement below that of a flattened copy"
	case s.entries[index].NewGrant != nil:
		return fmt.Sprintf("issue the replacement of the flattened copy of %q", s.entries[index].NewGrant.Subject)
	case s.entries[index].Rotate != nil:
		return fmt.Sprintf("rotate grant %d to key %s", s.entries[index].Rotate.Grant, s.entries[index].Rotate.PublicKey)
	}
	return fmt.Sprintf("revoke grant %d", s.entries[index].Revoke.Grant)
}

// planStep also returns the state for which it has planned.
func (r copyReplacer) planStep(ctx context.Context) (copyStep, *verifier.Verifier, error) {
	isMissed, err := fetchMissedGrants(ctx, r.client, r.registry, r.shard)
	if err != nil {
		return copyStep{}, nil, err
	}
	facts := copyFacts{isMissed: isMissed}
	if facts.state, facts.history, err = fetchKeyHistory(ctx, r.client, r.shard); err != nil {
		return copyStep{}, nil, err
	}
	facts.isAccepted = func(grant *verifier.Grant) bool {
		if err != nil {
			return false
		}
		var accepted []client.HeldGrant
		accepted, err = r.client.ListAcceptedGrants(ctx, r.shard, grant.PublicKey)
		return slices.ContainsFunc(accepted, func(held client.HeldGrant) bool { return held.Position == grant.Position })
	}
	step := r.planner.planStep(facts)
	return step, facts.state, err
}

func fetchKeyHistory(ctx context.Context, logClient *client.Client, shard entry.ShardName) (*verifier.Verifier, keyhistory.History, error) {
	state, err := logClient.GetConfirmedVerifier(ctx, shard)
	if err != nil {
		return nil, nil, err
	}
	history, err := pagesource.FetchKeyHistory(ctx, logClient, shard, state.GetPosition())
	return state, history, err
}
