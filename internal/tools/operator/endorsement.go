package operator

import (
	"context"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
)

// needsEndorsement reports whether name is the registry, and has an open move whose new set is not endorsed.
func needsEndorsement(state *registry.State, name entry.ShardName) bool {
	shard, _ := state.GetShard(name)
	openSets := shard.ListOpenSets()
	return name.IsRegistry() && len(openSets) > 1 && state.NeedsEndorsement(openSets[1])
}

// endorseOpenMove appends the registry's current head to it, if needsEndorsement. The old set signs heads until then.
func (o *Operator) endorseOpenMove(ctx context.Context, name entry.ShardName) error {
	if !name.IsRegistry() {
		return nil
	}
	return o.WaitUntil(ctx, func() (string, error) {
		state, err := o.Client.GetRegistry(ctx, o.Country)
		if err != nil || !needsEndorsement(state, name) {
			return "", err
		}
		head, isConfirmed, err := o.Client.GetHead(ctx, name, 0)
		if err != nil || !isConfirmed {
			return fmt.Sprintf("a majority of the old replica set of %s", name), err
		}
		_, err = o.Client.Configure(ctx, o.Country, entry.EndorseRegistry{Root: head.Root, Head: head.Encode()})
		if entry.GetCode(err) == entry.CodeInvalidConfiguration {
			// Another entry has followed head.
			return fmt.Sprintf("%s to accept the endorsement of its new replica set (%v)", name, err), nil
		}
		return "", err
	})
}
