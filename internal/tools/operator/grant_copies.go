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

// CheckEarlierCopies fails if the client's key has issued a live grant in destination whose holder was revoked or
// replaced in source. An interrupted CopyGrants leaves such a grant, but so does a deliberate one, so this revokes none.
// It skips inherited grants, which are no copies, and those that keptKeys hold.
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
		if isLive && !destinationHistory[position].isInherited && issuer.PublicKey == logClient.GetSigner().GetPublicKey() && !slices.Contains(keptKeys, grant.PublicKey) &&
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
