package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// grantHolder is what a grant shares with its copy in another shard. No entry links the two.
type grantHolder struct {
	key     entry.PublicKey
	subject string
}

// CopyGrants issues in destination the grants that SelectGrants has read from source, each to its present key.
// It returns one result for each copy or failure.
//
// It issues each copy to a pending key, selects again, and only then rotates the copy to its holder. A revocation or
// rotation checks the destination for pending copies after its last entry. So either it fails, or the second selection sees it.
func CopyGrants(ctx context.Context, logClient *client.Client, source, destination entry.ShardName, originals []entry.GrantState) (results []client.Result, copyCount int) {
	copier := grantCopier{client: logClient, source: source, destination: destination, isUsed: map[uint64]bool{}, yieldedCopies: map[uint64]uint64{}}
	var err error
	for err == nil && len(originals) > 0 {
		var copies []pendingCopy
		if copies, err = copier.issuePendingCopies(ctx, originals); err != nil || len(copies) == 0 {
			break
		}
		originals, err = copier.activateCopies(ctx, copies)
	}
	if err == nil {
		err = copier.settlePendingCopies(ctx)
	}
	if err != nil {
		copier.results = append(copier.results, client.Result{Outcome: client.Refused, Err: err})
	}
	return copier.results, copier.copyCount
}

// CheckCopySupported fails if country needs `chainlog upgrade migrate`. A copy of a flattened copy could outlast its broker's revocation.
func CheckCopySupported(ctx context.Context, logClient *client.Client, country string) error {
	state, err := logClient.GetCachedRegistry(ctx, country)
	if err == nil && state.NeedsMigration() {
		state, err = logClient.GetRegistry(ctx, country)
	}
	if err == nil && state.NeedsMigration() {
		return entry.Errorf(entry.CodeUnsupportedVersion, "copying grants needs a migrated country; run 'chainlog upgrade migrate %s'", country)
	}
	return err
}

// grantCopier is one call of CopyGrants.
type grantCopier struct {
	client              *client.Client
	source, destination entry.ShardName
	results             []client.Result
	copyCount           int
	// isUsed has the positions of the pending copies that this call has issued or taken over.
	isUsed map[uint64]bool
	// yieldedCopies maps the position of an original to that of the last pending copy that this call has given up for an
	// earlier one. Only a lower position can follow, which ends the retries.
	yieldedCopies map[uint64]uint64
}

// pendingCopy is a grant in the destination that the pending key of original's holder holds.
type pendingCopy struct {
	original entry.GrantState
	issued   client.Result
}

func (c *grantCopier) addResult(original *entry.GrantState, result client.Result) {
	if failure := entry.AsError(result.Err); failure != nil {
		result.Err = entry.Errorf(failure.Code, "copying the grant of %q failed: %s", original.Subject, failure.Message)
	} else {
		c.copyCount++
	}
	c.results = append(c.results, result)
}

// issuePendingCopies skips the originals whose key already holds an equal grant. It takes over an equal pending copy
// of an interrupted or concurrent call.
func (c *grantCopier) issuePendingCopies(ctx context.Context, originals []entry.GrantState) (copies []pendingCopy, _ error) {
	if err := CheckCopySupported(ctx, c.client, c.destination.GetCountry()); err != nil {
		return nil, err
	}
	// A key signs under the grant that it received first.
	originals = slices.SortedFunc(slices.Values(originals), func(a, b entry.GrantState) int { return cmp.Compare(a.GetAssignedAt(), b.GetAssignedAt()) })
	requests := make([]client.GrantRequest, len(originals))
	for i := range originals {
		requests[i].Grant = originals[i].Grant
	}
	existing, err := c.client.FindEqualGrants(ctx, c.destination, requests)
	if err != nil {
		return nil, err
	}
	var missing []entry.GrantState
	var pendingGrants []entry.Grant
	for i, result := range existing {
		if result.Outcome == client.Saved {
			c.addResult(&originals[i], result)
			continue
		}
		pending := originals[i].Grant
		pending.PublicKey = pending.PublicKey.DerivePendingKey()
		missing, pendingGrants = append(missing, originals[i]), append(pendingGrants, pending)
	}
	for i, result := range c.client.Grant(ctx, c.destination, pendingGrants...) {
		if result.Err == nil {
			copies, c.isUsed[result.Receipt.Position] = append(copies, pendingCopy{missing[i], result}), true
		} else if entry.GetCode(result.Err) != entry.CodeInvalidTarget { // The grant has expired since the source's last entry.
			c.addResult(&missing[i], result)
		}
	}
	return copies, nil
}

// activateCopies rotates each copy to its holder if a new selection has the original unchanged.
// It returns the originals that need another copy, with their present key and permissions.
func (c *grantCopier) activateCopies(ctx context.Context, copies []pendingCopy) (changed []entry.GrantState, _ error) {
	selection, err := SelectGrants(ctx, c.client, c.source, c.destination)
	if err != nil {
		return nil, fmt.Errorf("check %s for revocations during the copy: %w", c.source, err)
	}
	state, err := c.client.GetConfirmedVerifier(ctx, c.destination)
	if err != nil {
		return nil, err
	}
	selected := map[uint64]entry.Grant{}
	for _, grant := range selection.Own {
		selected[grant.Position] = grant.Grant
	}
	var confirmed []pendingCopy
	var rotations, revocations []entry.Entry
	for _, pending := range copies {
		original, position := pending.original, pending.issued.Receipt.Position
		switch current, isSelected := selected[original.Position]; {
		case !isSelected:
		case position < cmp.Or(c.yieldedCopies[original.Position], math.MaxUint64) && hasEarlierCopy(state, position, original.PublicKey):
			c.yieldedCopies[original.Position], changed = position, append(changed, original)
			revocations = append(revocations, entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: position}})
		case current.PublicKey == original.PublicKey && current.Permissions.Contains(original.Permissions):
			confirmed = append(confirmed, pending)
			rotations = append(rotations, entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Grant: position, PublicKey: original.PublicKey}})
		default:
			if original.PublicKey = current.PublicKey; !current.Permissions.Contains(original.Permissions) {
				original.Permissions, original.TypePrefixes, original.Depth = current.Permissions, current.TypePrefixes, current.Depth
			}
			changed = append(changed, original)
		}
	}
	for i, result := range c.client.AppendEntries(ctx, c.destination, rotations...) {
		// A new shard gets the country's revocations, and none of their reinstatements.
		if entry.GetCode(result.Err) == entry.CodeKeyRevoked {
			if result.Err = c.client.CopyReinstatement(ctx, c.source, c.destination, confirmed[i].original.PublicKey); result.Err == nil {
				result = c.client.AppendEntries(ctx, c.destination, rotations[i])[0]
			}
		}
		if result.Err == nil {
			result = confirmed[i].issued
		}
		c.addResult(&confirmed[i].original, result)
	}
	return changed, c.revokeCopies(ctx, revocations)
}

// hasEarlierCopy reports whether the copy for key at position was never activated, and follows an equal live one.
// Simultaneous calls activate only the first.
func hasEarlierCopy(state *verifier.Verifier, position uint64, key entry.PublicKey) bool {
	copied, isFound := state.GetGrant(position)
	return isFound && copied.PublicKey.IsPending() && slices.ContainsFunc(slices.Concat(state.ListGrantsOf(key), state.ListGrantsOf(copied.PublicKey)), func(other verifier.Grant) bool {
		return other.Position < position && other.IsLive(state.GetTimestamp()) && other.Parent == copied.Parent && other.Subject == copied.Subject &&
			other.CheckWithin(&copied.Grant) == nil && copied.CheckWithin(&other.Grant) == nil
	})
}

// settlePendingCopies revokes the remaining pending copies of this call, and those of other calls whose original has ended
// or changed in the source. A revocation has no condition, so it could hit a copy that a concurrent call has just activated.
// It therefore activates those whose original is still selected, and leaves those that can be from another source.
func (c *grantCopier) settlePendingCopies(ctx context.Context) error {
	state, err := c.client.GetConfirmedVerifier(ctx, c.destination)
	if err != nil {
		return err
	}
	copies := c.listPendingCopies(state)
	if len(copies) == 0 {
		return nil
	}
	selection, selectionErr := SelectGrants(ctx, c.client, c.source, c.destination)
	history, historyErr := fetchGrantHistory(ctx, c.client, c.source)
	if err := errors.Join(selectionErr, historyErr); err != nil {
		return err
	}
	// holderKeys maps each pending holder that the source has had to its own key.
	originals, holderKeys := map[grantHolder][]entry.Grant{}, map[grantHolder]entry.PublicKey{}
	for _, original := range selection.Own {
		holder := grantHolder{original.PublicKey.DerivePendingKey(), original.Subject}
		originals[holder] = append(originals[holder], original.Grant)
	}
	for _, grant := range history {
		for _, key := range grant.keys {
			holderKeys[grantHolder{key.DerivePendingKey(), grant.subject}] = key
		}
	}
	var rotations, revocations []entry.Entry
	var foreignCopies []entry.GrantState
	for _, pending := range copies {
		holder := grantHolder{pending.PublicKey, pending.Subject}
		index := slices.IndexFunc(originals[holder], func(original entry.Grant) bool { return pending.CheckWithin(&original) == nil })
		if index >= 0 && !c.isUsed[pending.Position] && !hasEarlierCopy(state, pending.Position, originals[holder][index].PublicKey) {
			rotations = append(rotations, entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Grant: pending.Position, PublicKey: originals[holder][index].PublicKey}})
		} else if index >= 0 || c.isUsed[pending.Position] {
			revocations = append(revocations, entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: pending.Position}})
		} else if key, isFromSource := holderKeys[holder]; isFromSource {
			pending.PublicKey = key
			foreignCopies = append(foreignCopies, pending)
		}
	}
	for i, result := range c.client.AppendEntries(ctx, c.destination, rotations...) {
		if code := entry.GetCode(result.Err); code == entry.CodeKeyRevoked {
			revocations = append(revocations, entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: rotations[i].Rotate.Grant}})
		} else if code != entry.CodeInvalidTarget && code != entry.CodeInvalidKey { // Another command has ended or rotated the copy.
			err = cmp.Or(err, result.Err)
		}
	}
	err = cmp.Or(err, c.revokeCopies(ctx, revocations))
	// This is last, since it waits for every shard.
	revocations, planErr := c.planOrphanRevocations(ctx, foreignCopies)
	return cmp.Or(err, planErr, c.revokeCopies(ctx, revocations))
}

// planOrphanRevocations returns a revocation of each of copies, which have their holders' keys, unless a third shard has a live original.
// A pending copy does not record its source, and a concurrent call could still activate it from that shard.
func (c *grantCopier) planOrphanRevocations(ctx context.Context, copies []entry.GrantState) (revocations []entry.Entry, _ error) {
	if len(copies) == 0 {
		return nil, nil
	}
	shards, _, err := c.client.ResolveKnownShards(ctx, c.destination.GetCountry()+"/*")
	if err != nil {
		return nil, err
	}
	for _, shard := range shards {
		if shard == c.source || shard == c.destination || shard.IsRegistry() || len(copies) == 0 {
			continue
		}
		state, err := c.client.GetConfirmedVerifier(ctx, shard)
		if err != nil {
			return nil, fmt.Errorf("check whether the pending copy at position %d of %s is from %s; end it with 'chainlog revoke --grant' if no other copy runs: %w", copies[0].Position, c.destination, shard, err)
		}
		copies = slices.DeleteFunc(copies, func(pending entry.GrantState) bool {
			return slices.ContainsFunc(state.ListGrantsOf(pending.PublicKey), func(original verifier.Grant) bool {
				return original.IsLive(state.GetTimestamp()) && original.Subject == pending.Subject && pending.CheckWithin(&original.Grant) == nil
			})
		})
	}
	for _, pending := range copies {
		revocations = append(revocations, entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: pending.Position}})
	}
	return revocations, nil
}

func (c *grantCopier) revokeCopies(ctx context.Context, revocations []entry.Entry) (err error) {
	for _, result := range c.client.AppendEntries(ctx, c.destination, revocations...) {
		if entry.GetCode(result.Err) != entry.CodeInvalidTarget { // Another command has ended the copy.
			err = cmp.Or(err, result.Err)
		}
	}
	return err
}

// listPendingCopies returns the live pending copies that the client's key has issued in state, the destination's.
func (c *grantCopier) listPendingCopies(state *verifier.Verifier) (copies []entry.GrantState) {
	for _, grant := range state.ListGrants() {
		if !grant.PublicKey.IsPending() || !grant.IsLive(state.GetTimestamp()) {
			continue
		}
		if issuer, _ := state.GetGrant(grant.Parent); issuer.PublicKey == c.client.GetSigner().GetPublicKey() {
			copies = append(copies, grant.GrantState)
		}
	}
	return copies
}

// CheckEarlierCopies fails if the client's key has issued a live grant in destination whose holder was revoked or
// replaced in source. An interrupted copy by an earlier release leaves such a grant, but so does a deliberate one, so this revokes none.
// It skips inherited grants, which are no copies, and those that keptKeys hold.
func CheckEarlierCopies(ctx context.Context, logClient *client.Client, source, destination entry.ShardName, keptKeys []entry.PublicKey) error {
	sourceHistory, sourceErr := fetchGrantHistory(ctx, logClient, source)
	destinationHistory, destinationErr := fetchGrantHistory(ctx, logClient, destination)
	if err := errors.Join(sourceErr, destinationErr); err != nil {
		return err
	}
	sourceState, sourceErr := logClient.GetConfirmedVerifier(ctx, source)
	destinationState, destinationErr := logClient.GetConfirmedVerifier(ctx, destination)
	if err := errors.Join(sourceErr, destinationErr); err != nil {
		return err
	}
	isWithdrawn, isLiveInSource := map[grantHolder]bool{}, map[grantHolder]bool{}
	for position, grant := range sourceHistory {
		for i, key := range grant.keys {
			if holder := (grantHolder{key, grant.subject}); i < len(grant.keys)-1 || sourceHistory.hasRevocation(position) {
				isWithdrawn[holder] = true
			} else if _, isLive := sourceState.FindLiveGrant(position); isLive {
				isLiveInSource[holder] = true
			}
		}
	}
	var remaining []string
	for _, position := range slices.Sorted(maps.Keys(destinationHistory)) {
		grant, isLive := destinationState.FindLiveGrant(position)
		issuer, _ := destinationState.GetGrant(grant.Parent)
		if isLive && !destinationHistory[position].isInherited && issuer.PublicKey == logClient.GetSigner().GetPublicKey() && !slices.Contains(keptKeys, grant.PublicKey) &&
			isWithdrawn[grantHolder{destinationHistory[position].getFirstHolder(), grant.Subject}] && !isLiveInSource[grantHolder{grant.PublicKey, grant.Subject}] {
			remaining = append(remaining, fmt.Sprintf("grant %d, of %q with key %s", position, grant.Subject, grant.PublicKey))
		}
	}
	if len(remaining) == 0 {
		return nil
	}
	return newUnsafeChangeError("grants that were revoked or replaced in %s remain live in %s (%s); judge each, and revoke it with --grant or pass its key to --keep-public-keys",
		source, destination, strings.Join(remaining, "; "))
}
