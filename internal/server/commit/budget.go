package commit

import (
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/ridgeway-exchange/chainlog/internal/server/admission"
)

// Budget bounds the memory of the pending appends of all the shards of a node.
//
// It uses dynamic thresholds: a shard may hold at most as much as is still free, and a writer at
// most a quarter of what its shard may still take. So a shard without a majority leaves room for
// the other shards, and flooding writers leave room for the others of their shard.
type Budget struct {
	// Admission divides the node's throughput between its shards and its background work.
	Admission admission.Node

	maxBytes  int64
	usedBytes atomic.Int64
	// moveTurn is the moveInterval in which a stream was last asked to move.
	moveTurn atomic.Int64
	// leftOutMoves limits the requests to leave replicas that are left out.
	leftOutMoves *rate.Limiter
}

// NewBudget returns a budget of maxBytes.
func NewBudget(maxBytes int64) *Budget {
	return &Budget{maxBytes: maxBytes, leftOutMoves: rate.NewLimiter(leftOutMovesPerSecond, leftOutMovesPerSecond/10)}
}

// GetUsedBytes returns the memory that pending appends are charged for.
func (b *Budget) GetUsedBytes() int64 { return b.usedBytes.Load() }

// computeAllowance returns how many more bytes a writer may add, given what it and its shard hold.
// Concurrent writers may exceed the budget by one request each.
func (b *Budget) computeAllowance(shardBytes, writerBytes int64) int64 {
	shardHeadroom := (b.maxBytes - b.usedBytes.Load() - shardBytes) / 2
	return shardHeadroom/4 - writerBytes
}
