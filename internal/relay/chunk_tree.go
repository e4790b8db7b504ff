package relay

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

const (
	// chunkFanOut is the number of children of each relay in a chunk tree.
	chunkFanOut = 2
	// maxTreeCount and maxTreeSize bound the memory of a ChunkTrees.
	maxTreeCount = 1024
	maxTreeSize  = 4096
	// treeIdleTimeout discards a tree, whose relays may be gone, after this long without a new member.
	treeIdleTimeout = time.Minute
)

// chunkTree is a complete tree in heap order, with one relay of each host. Only
// its root fetches from the replica.
type chunkTree struct {
	relays    []*api.Relay
	indexes   map[host]int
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
// into a tree, so that the replica sends each chunk once. It is safe for concurrent use.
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

// AssignSources returns the relays from which peer should fetch the chunks of a
// manifest, nearest first, and adds peer to the tree if it is its host's first
// relay. A relay that returns keeps its index, so it is never sent to its own descendant.
func (c *ChunkTrees) AssignSources(shard entry.ShardName, manifestHash entry.Hash, offer *api.RelayOffer, peer transport.Peer) []*api.Relay {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := treeKey{shard, manifestHash}
	tree, found := c.trees.Get(key)
	if !found || time.Since(tree.updatedAt) > treeIdleTimeout {
		tree = &chunkTree{indexes: map[host]int{}}
		c.trees.Add(key, tree)
	}
	relay := resolveOffer(offer, peer)
	index, found := tree.indexes[getHost(peer)]
	switch {
	case found && relay.GetAddress() != tree.relays[index].Address:
		return tree.listAncestry(index)
	case found:
		tree.relays[index] = relay
		return tree.listAncestry(index)[1:]
	case relay != nil && len(tree.relays) < maxTreeSize:
		tree.indexes[getHost(peer)] = len(tree.relays)
		tree.relays, tree.updatedAt = append(tree.relays, relay), time.Now()
		return tree.listAncestry(len(tree.relays) - 1)[1:]
	case len(tree.relays) > 0:
		tree.rotation++
		return tree.listAncestry(tree.rotation % len(tree.relays))
	default:
		return nil
	}
}

// listAncestry returns the relay at index and its nearest ancestors.
func (t *chunkTree) listAncestry(index int) []*api.Relay {
	relays := []*api.Relay{t.relays[index]}
	for index > 0 && len(relays) <= maxRedirectChoices {
		index = (index - 1) / chunkFanOut
		relays = append(relays, t.relays[index])
	}
	return relays
}
