package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// grantHolder is what a grant shares with its copy in another shard. No entry links the two.
type grantHolder struct {
	key     entry.PublicKey
	subject string
}

// fetchRotatedGrants is fetchGrantHistory for the keys and subjects of the rotated grants only.
func fetchRotatedGrants(ctx context.Context, logClient *client.Client, shard entry.ShardName) (grantHistory, error) {
	head, err := logClient.GetConfirmedHead(ctx, shard, entry.GenesisPosition)
	if err != nil {
		return nil, err
	}
	laterKeys, history := map[uint64][]entry.PublicKey{}, grantHistory{}
	for record, err := range logClient.FindRecords(ctx, shard, client.Query{Kind: entry.KindRotate, To: head.Size}) {
		if err != nil {
			return nil, err
		}
		if rotation := record.Entry.Rotate; rotation.Grant != entry.RootGrant {
			laterKeys[rotation.Grant] = append(laterKeys[rotation.Grant], rotation.PublicKey)
		}
	}
	records, err := logClient.GetRecords(ctx, shard, slices.Sorted(maps.Keys(laterKeys))...)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		grant := newPastGrant(record.Entry)
		grant.keys = append(grant.keys, laterKeys[record.Position]...)
		history[record.Position] = grant
	}
	return history, nil
}

// findSuccessors returns the holders that followed key in one of the rotated grants, or in a copy of such a grant.
func findSuccessors(rotated []*pastGrant, key entry.PublicKey) map[grantHolder]bool {
	successors := map[grantHolder]bool{}
	for previousCount := -1; previousCount != len(successors); {
		previousCount = len(successors)
		for _, grant := range rotated {
			followsKey := successors[grantHolder{grant.keys[0], grant.subject}]
			for _, holder := range grant.keys {
				if followsKey = followsKey || holder == key; followsKey && holder != key {
					successors[grantHolder{holder, grant.subject}] = true
				}
			}
		}
	}
	return successors
}

// CheckRotatedCopies fails if a grant was rotated from key to another than newKey, and that key holds a live grant
// with the same subject in one of shards. A copy that was issued after the rotation has never belonged to key.
// If there was such a rotation, it also fails for each shard that the client may not read.
func CheckRotatedCopies(ctx context.Context, logClient *client.Client, shards []entry.ShardName, key, newKey entry.PublicKey) error {
	histories, hasHiddenSuccessor := make([]grantHistory, len(shards)), make([]bool, len(shards))
	err := errors.Join(client.MapShards(shards, func(shard entry.ShardName) (err error) {
		histories[slices.Index(shards, shard)], err = fetchRotatedGrants(ctx, logClient, shard)
		if code := entry.GetCode(err); (code == entry.CodePermissionDenied || code == entry.CodeNetworkNotAllowed) && key == logClient.GetSigner().GetPublicKey() {
			// A key needs no read access to replace or revoke itself.
			hasHiddenSuccessor[slices.Index(shards, shard)], err = logClient.HasOtherSuccessor(ctx, shard, key, newKey)
		}
		return err
	})...)
	if err != nil {
		return err
	}
	var rotated []*pastGrant
	for _, history := range histories {
		rotated = slices.AppendSeq(rotated, maps.Values(history))
	}
	successors := findSuccessors(rotated, key)
	maps.DeleteFunc(successors, func(holder grantHolder, _ bool) bool { return holder.key == newKey })
	return errors.Join(client.MapShards(shards, func(shard entry.ShardName) error {
		if histories[slices.Index(shards, shard)] == nil {
			if len(successors) == 0 && !slices.Contains(hasHiddenSuccessor, true) {
				return nil
			}
			return newUnsafeChangeError("a grant of key %s was once rotated to another key, and the signing key may not read %s to check for copies of it; "+
				"have the operator run the command with --public-key", key, shard)
		}
		var remaining []string
		for holder := range successors {
			held, err := logClient.ListGrants(ctx, shard, holder.key)
			if err != nil {
				return err
			}
			for _, grant := range held {
				if grant.Subject == holder.subject && grant.Position != entry.GenesisPosition {
					remaining = append(remaining, fmt.Sprintf("grant %d, of key %s", grant.Position, holder.key))
				}
			}
		}
		if slices.Sort(remaining); len(remaining) == 0 {
			return nil
		}
		return newUnsafeChangeError("grants that were rotated away from key %s, or their copies, remain live in %s (%s); judge each, and revoke or rotate it with --grant",
			key, shard, strings.Join(remaining, "; "))
	})...)
}

// CheckEarlierCopies fails if the client's key has issued a live grant in destination whose holder was revoked or
// replaced in source. An interrupted CopyGrants leaves such a grant, but so does a deliberate one, so this revokes none.
// It skips the grants that keptKeys hold.
func CheckEarlierCopies(ctx context.Context, logClient *client.Client, source, destination entry.ShardName, keptKeys []entry.PublicKey) error {
	sourceHistory, sourceErr := fetchGrantHistory(ctx, logClient, source)
	destinationHistory, destinationErr := fetchGrantHistory(ctx, logClient, destination)
	if err := errors.Join(sourceErr, destinationErr); err != nil {
		return err
	}
	sourceState, sourceErr := getConfirmedVerifier(ctx, logClient, source)
	destinationState, destinationErr := getConfirmedVerifier(ctx, logClient, destination)
	if err := errors.Join(sourceErr, destinationErr); err != nil {
		return err
	}
	isWithdrawn, isLiveInSource := map[grantHolder]bool{}, map[grantHolder]bool{}
	for position, grant := range sourceHistory {
		for i, key := range grant.keys {
			if holder := (grantHolder{key, grant.subject}); i < len(grant.keys)-1 || sourceHistory.hasRevocation(position) {
				isWithdrawn[holder] = true
			} else if _, isLive := findLiveGrant(sourceState, position); isLive {
				isLiveInSource[holder] = true
			}
		}
	}
	var remaining []string
	for _, position := range slices.Sorted(maps.Keys(destinationHistory)) {
		grant, isLive := findLiveGrant(destinationState, position)
		issuer, _ := destinationState.GetGrant(grant.Parent)
		if isLive && issuer.PublicKey == logClient.GetSigner().GetPublicKey() && !slices.Contains(keptKeys, grant.PublicKey) &&
			isWithdrawn[grantHolder{destinationHistory[position].keys[0], grant.Subject}] && !isLiveInSource[grantHolder{grant.PublicKey, grant.Subject}] {
			remaining = append(remaining, fmt.Sprintf("grant %d, of %q with key %s", position, grant.Subject, grant.PublicKey))
		}
	}
	if len(remaining) == 0 {
		return nil
	}
	return newUnsafeChangeError("grants that were revoked or replaced in %s remain live in %s (%s); judge each, and revoke it with --grant or pass its key to --keep-public-keys",
		source, destination, strings.Join(remaining, "; "))
}
