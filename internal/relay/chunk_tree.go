package relay

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/feed"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

const (
	// chunkStripeCount is the number of links over which a machine receives a snapshot.
	chunkStripeCount = 4
	// chunkFanOut is the number of a relay's children that pass its stripe on.
	chunkFanOut = 2
	// maxAncestorCount bounds the fallbacks of a downloading view.
	maxAncestorCount = 3
	// maxTreeCount and maxTreeSize bound the memory of a ChunkTrees.
	maxTreeCount = 1024
	maxTreeSize  = 4096
	// treeIdleTimeout discards a tree, whose relays may be gone, after this long without a new member.
	treeIdleTimeout = time.Minute
)

// chunkTree lists one relay of each host, in the order of arrival. They take the stripes in turn.
// The relays of one stripe form a complete tree in heap order, and each also serves that stripe to
// the next relays of the other stripes. So every machine sends about as much as it receives.
type chunkTree struct {
	relays    []*api.Relay
	indexes   map[string]int
	updatedAt time.Time
	// rotation spreads the callers that do not relay over the tree.
	rotation int
}

// treeKey includes the shard whose read permission admitted the tree's members.
type treeKey struct {
	shard        entry.ShardName
	manifestHash entry.Hash
}

// ChunkTrees arranges the views that download the same snapshot from a replica
// into trees, so that the replicas send them at most 2.5 copies. It is safe for concurrent use.
type ChunkTrees struct {
	mutex sync.Mutex
	trees *simplelru.LRU[treeKey, *chunkTree]
}

// NewChunkTrees returns an empty set of trees.
func NewChunkTrees() *ChunkTrees {
	// NewLRU fails only for a size below 1.
	trees, _ := simplelru.NewLRU[treeKey, *chunkTree](maxTreeCount, nil)
	return &ChunkTrees{trees: trees}
}

// AssignSources returns the relays from which peer should fetch each stripe of a
// manifest, nearest first, and adds peer to the trees if it is its host's first
// relay. A relay that returns keeps its index, so it is never sent to its own descendant.
func (c *ChunkTrees) AssignSources(shard entry.ShardName, manifestHash entry.Hash, offer *api.RelayOffer, peer transport.Peer) []*api.ChunkStripe {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := treeKey{shard, manifestHash}
	tree, found := c.trees.Get(key)
	if !found || time.Since(tree.updatedAt) > treeIdleTimeout {
		tree = &chunkTree{indexes: map[string]int{}}
		c.trees.Add(key, tree)
	}
	relay := feed.ResolveOffer(offer, peer)
	index, found := tree.indexes[feed.IdentifyMachine(peer)]
	switch {
	case found && relay.GetAddress() != tree.relays[index].Address:
		return tree.listStripes(index, true)
	case found:
		tree.relays[index] = relay
		return tree.listStripes(index, false)
	case relay != nil && len(tree.relays) < maxTreeSize:
		tree.indexes[feed.IdentifyMachine(peer)] = len(tree.relays)
		tree.relays, tree.updatedAt = append(tree.relays, relay), time.Now()
		return tree.listStripes(len(tree.relays)-1, false)
	case len(tree.relays) > 0:
		tree.rotation++
		return tree.listStripes(tree.rotation%len(tree.relays), true)
	default:
		return nil
	}
}

// listStripes returns the nearest ancestors in each stripe of the relay at index, after that relay if isSource.
func (t *chunkTree) listStripes(index int, isSource bool) []*api.ChunkStripe {
	stripes := make([]*api.ChunkStripe, chunkStripeCount)
	for stripe := range stripes {
		var relays []*api.Relay
		if isSource {
			relays = append(relays, t.relays[index])
		}
		for ancestor := findParent(index, stripe); ancestor != replicaIndex && len(relays) < maxAncestorCount; ancestor = findParent(ancestor, stripe) {
			relays = append(relays, t.relays[ancestor])
		}
		stripes[stripe] = &api.ChunkStripe{Relays: relays}
	}
	return stripes
}

// replicaIndex is the parent of a tree's root.
const replicaIndex = -1

// findParent returns an index below the given one, so the trees have no cycle.
func findParent(index, stripe int) int {
	switch {
	case index <= stripe:
		return replicaIndex
	case index%chunkStripeCount == stripe:
		return (index/chunkStripeCount-1)/chunkFanOut*chunkStripeCount + stripe
	default:
		return index - (index-stripe)%chunkStripeCount
	}
}
