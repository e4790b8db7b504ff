package operator

import (
	"context"
	"math"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
)

// A recovered shard may sign heads with the older of two open sets again, while a command that saw the newer
// one active is about to end the older at an earlier position. A fence makes that command's entry invalid.

// listFence returns the change that is valid only if no fence of the named shard follows observedPosition,
// or none below its feature level.
func listFence(state *registry.State, name entry.ShardName, observedPosition uint64) []entry.Change {
	if state.GetFeatureLevel() < entry.FeatureLevelRecordedFacts {
		return nil
	}
	return []entry.Change{entry.FenceReplicaSets{Shard: name, ObservedPosition: observedPosition}}
}

// fenceOpenMove precedes the recovery of a shard. A registry's fence is its epoch, and a node's key cannot append one.
func (o *Operator) fenceOpenMove(ctx context.Context, name entry.ShardName) error {
	state, err := o.Client.GetCachedRegistry(ctx, o.Country)
	if err != nil || name.IsRegistry() || o.Client.GetSigner() == nil {
		return err
	}
	shard, _ := state.GetShard(name)
	_, hasNodeKey := state.FindNodeByKey(o.Client.GetSigner().GetPublicKey())
	if fence := listFence(state, name, math.MaxUint64); len(fence) > 0 && len(shard.ListOpenSets()) > 1 && !hasNodeKey {
		_, err = o.Client.Configure(ctx, o.Country, fence...)
	}
	return err
}
