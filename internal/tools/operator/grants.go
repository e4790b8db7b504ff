package operator

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// GrantSelection is the live grants of a shard, divided by whether a key can issue them again
// elsewhere without changing who can revoke them.
type GrantSelection struct {
	// Own are the grants that the key issued, and for a key that holds a grant from the root keys
	// also the root's other grants.
	Own []entry.GrantState
	// OtherCount counts the grants from other issuers.
	OtherCount int
	// Withdrawn are the grants whose key has lost a grant in the destination.
	Withdrawn []entry.GrantState
	// Missed are the grants that a revocation was meant to end in the source, and their descendants.
	Missed []entry.GrantState
	// Unaccepted are the rotated grants whose key has accepted neither them nor their subject.
	// Own has only their read permission, because the key would accept a copy from the operator.
	Unaccepted []entry.GrantState
}

// SelectGrants reads the live grants of source that descend from the client's key. destination is
// empty while that shard does not exist.
func SelectGrants(ctx context.Context, logClient *client.Client, source, destination entry.ShardName) (selection GrantSelection, err error) {
	var history grantHistory
	if destination != "" {
		if history, err = fetchGrantHistory(ctx, logClient, destination); err != nil {
			return selection, fmt.Errorf("read the revocations in %s: %w", destination, err)
		}
	}
	// This precedes the state, so that a missed grant that ends between the two calls is not selected.
	missed, err := logClient.ListMissedGrants(ctx, source)
	if err != nil {
		return selection, err
	}
	isMissed := map[uint64]bool{}
	for _, position := range missed {
		isMissed[position] = true
	}
	state, err := logClient.GetConfirmedVerifier(ctx, source)
	if err != nil {
		return selection, err
	}
	grants := state.ListGrants()[1:]
	isUnaccepted, isAcceptedSubject, err := findUnacceptedGrants(ctx, logClient, source, grants)
	if err != nil {
		return selection, err
	}
	grants = slices.DeleteFunc(grants, func(grant verifier.Grant) bool {
		return !grant.IsLive(state.GetTimestamp()) || grant.PublicKey.IsPending()
	})
	isWithdrawn, err := findWithdrawnGrants(ctx, logClient, source, grants, history)
	if err != nil {
		return selection, err
	}
	key := logClient.GetSigner().GetPublicKey()
	isOwnIssuer := map[uint64]bool{entry.RootGrant: slices.ContainsFunc(grants, func(grant verifier.Grant) bool {
		return grant.PublicKey == key && grant.Parent == entry.RootGrant && !isUnaccepted[grant.Position]
	})}
	// isDelegated marks the descendants of the key's grants. One that has come back to the key is still its issuer's to revoke.
	isDelegated := map[uint64]bool{}
	for _, grant := range grants { // A parent precedes its children.
		isMissed[grant.Position] = isMissed[grant.Position] || isMissed[grant.Parent]
		if grant.PublicKey == key && !isUnaccepted[grant.Position] && !isDelegated[grant.Parent] {
			isOwnIssuer[grant.Position] = true
			continue
		}
		switch isDelegated[grant.Position] = isOwnIssuer[grant.Parent] || isDelegated[grant.Parent]; {
		case grant.PublicKey == key:
		case !isOwnIssuer[grant.Parent]:
			selection.OtherCount++
		case isMissed[grant.Position]:
			selection.Missed = append(selection.Missed, grant.GrantState)
		case isWithdrawn[grant.Position]:
			selection.Withdrawn = append(selection.Withdrawn, grant.GrantState)
		case isUnaccepted[grant.Position] && !isAcceptedSubject[grantHolder{grant.PublicKey, grant.Subject}] && len(grant.Rotations) > 0 && !grant.Permissions.IsReadOnly():
			selection.Unaccepted = append(selection.Unaccepted, grant.GrantState)
			if grant.Permissions, grant.TypePrefixes, grant.Depth = grant.Permissions&entry.ReadPermissions, nil, 0; grant.Permissions != 0 {
				selection.Own = append(selection.Own, grant.GrantState)
			}
		default:
			selection.Own = append(selection.Own, grant.GrantState)
		}
	}
	return selection, nil
}

// findWithdrawnGrants returns the positions of those grants of source whose key has lost a grant in destinationHistory.
// Any broker can issue a grant to any key and revoke it, so a lost grant counts only if an operator, the key
// itself or one of its issuers in source issued, rotated or revoked it.
func findWithdrawnGrants(ctx context.Context, logClient *client.Client, source entry.ShardName, grants []verifier.Grant, destinationHistory grantHistory) (map[uint64]bool, error) {
	signersByKey, isWithdrawn := destinationHistory.findWithdrawnKeys(), map[uint64]bool{}
	if len(signersByKey) == 0 {
		return isWithdrawn, nil
	}
	sourceHistory, err := fetchGrantHistory(ctx, logClient, source)
	if err != nil {
		return nil, err
	}
	for _, grant := range grants {
		isWithdrawn[grant.Position] = slices.ContainsFunc(signersByKey[grant.PublicKey], func(signer entrySigner) bool {
			return destinationHistory.isRootOrOperator(signer.grant) || sourceHistory.descendsFromKey(grant.Position, signer.key)
		})
	}
	return isWithdrawn, nil
}

// findUnacceptedGrants asks about each key of grants, unless its only grant is directly from the client's key or the root keys.
func findUnacceptedGrants(ctx context.Context, logClient *client.Client, shard entry.ShardName, grants []verifier.Grant) (isUnaccepted map[uint64]bool, isAcceptedSubject map[grantHolder]bool, _ error) {
	const maxConcurrentLookups = 32
	needsLookup, isOwnIssuer := map[entry.PublicKey]bool{}, map[uint64]bool{entry.RootGrant: true}
	for _, grant := range grants { // A parent precedes its children.
		_, hasSeveral := needsLookup[grant.PublicKey]
		needsLookup[grant.PublicKey] = hasSeveral || len(grant.Rotations) > 0 || !isOwnIssuer[grant.Parent]
		isOwnIssuer[grant.Position] = grant.PublicKey == logClient.GetSigner().GetPublicKey() && len(grant.Rotations) == 0
	}
	isUnaccepted, isAcceptedSubject = map[uint64]bool{}, map[grantHolder]bool{}
	var mutex sync.Mutex
	lookups, lookupCtx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentLookups)
	for key, isNeeded := range needsLookup {
		if !isNeeded {
			continue
		}
		lookups.Go(func() error {
			held, err := logClient.ListGrants(lookupCtx, shard, key)
			mutex.Lock()
			defer mutex.Unlock()
			for _, grant := range held {
				if isUnaccepted[grant.Position] = grant.IsUnaccepted; !grant.IsUnaccepted {
					isAcceptedSubject[grantHolder{key, grant.Subject}] = true
				}
			}
			return err
		})
	}
	return isUnaccepted, isAcceptedSubject, lookups.Wait()
}
