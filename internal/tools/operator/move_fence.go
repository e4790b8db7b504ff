package operator

import (
	"context"
	"math"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// A recovered shard may sign heads with the older of two open sets again, while a command that saw the newer
// one active is about to end the older at an earlier position. A fence makes that command's entry invalid.

// fenceOpenMove precedes the recovery of a shard. A registry's fence is its epoch, and a node's key cannot append one.
func (o *Operator) fenceOpenMove(ctx context.Context, name entry.ShardName) error {
	state, err := o.Client.GetCachedRegistry(ctx, o.Country)
	if err != nil || name.IsRegistry() || o.Client.GetSigner() == nil {
		return err
	}
	shard, _ := state.GetShard(name)
	_, hasNodeKey := state.FindNodeByKey(o.Client.GetSigner().GetPublicKey())
	if len(shard.ListOpenSets()) > 1 && !hasNodeKey {
		_, err = o.Client.Configure(ctx, o.Country, entry.FenceReplicaSets{Shard: name, ObservedPosition: math.MaxUint64})
	}
	return err
}
