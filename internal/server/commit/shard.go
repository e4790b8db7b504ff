// Package commit is the path of an append through one replica, whether it leads or follows:
//
//	handlers   read the requests of streams and Connect calls
//	lookup     finds the last positions of the keys of conditional entries
//	queue      holds entries within the node's budget, until package admission lets them pass
//	check      verifies signatures and authority before anything is written
//	receipts   holds applied entries until a majority has signed their head
//	response   proves them into that head
package commit

import (
	"context"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Target is the replica that a Queue feeds. Its methods are called concurrently.
type Target interface {
	// UseVerifier calls use with the applied state, which use must not change or keep.
	UseVerifier(use func(*verifier.Verifier))
	// ConfirmPosition returns once the applied state covers every entry acknowledged before the call.
	ConfirmPosition(ctx context.Context) (uint64, error)
	// ConfirmTimestamp commits and applies a proposal, and returns its timestamp.
	ConfirmTimestamp(ctx context.Context) (int64, error)
	// GetLatestTime returns the earliest time that the clocks of a majority of the replicas have not passed,
	// or math.MaxInt64 if fewer clocks are known.
	GetLatestTime() int64
	// GetFeatureLevel returns the enforced level of this node's copy of the registry.
	GetFeatureLevel() entry.FeatureLevel
	// CheckNodeSupport asks nodes, and fails unless each reports that it supports level.
	CheckNodeSupport(ctx context.Context, nodes []entry.Node, level entry.FeatureLevel) error
	// GetRegistryID returns the shard ID of the country's registry.
	GetRegistryID() entry.Hash
	// AwaitsRevocations reports that the node must first ask its peers for revocations. The replica calls SubmitNextBatch afterwards.
	AwaitsRevocations() bool
	// CheckPooledRevocations refuses an entry that contradicts a revocation of another shard. state is that of UseVerifier.
	CheckPooledRevocations(state *verifier.Verifier, prepared *verifier.Prepared, timestamp int64) *entry.Error
	// Submit hands entries to the replica without blocking. Each tag must come back exactly once
	// through Queue.CompleteBatch or Queue.Complete.
	Submit(submissions []replica.Submission)
	// FindLastEvents returns the position of each key's latest event, or 0, in positions from to size, which is the last applied one.
	// Without mayFetch, a key that needs the object store gets UnknownPosition.
	FindLastEvents(keyHashes []entry.KeyHash, from uint64, mayFetch bool) (positions []uint64, size uint64, err error)
	// FindPredecessorEvents returns each key's last position in the country's shard that took the port's earlier events, or 0.
	// The result covers every entry that was acknowledged before the call. It has UnknownPosition only without mayFetch.
	FindPredecessorEvents(keys [][]byte, mayFetch bool) ([]uint64, error)
	// MayHaveUnlistedSpellings reports whether the shard has existed at entry.FeatureLevelInitial.
	MayHaveUnlistedSpellings() bool
	// ResolveDuplicate turns a rejection into the original receipt if the same entry was saved
	// before. It fails if it cannot tell.
	ResolveDuplicate(result replica.Result, condition *replica.Condition) (replica.Result, error)
	// OpenTree returns a reader of the stored tree of the given size.
	OpenTree(size uint64) transport.ReceiptTree
	// GetLeaderHint returns the replica's belief about the leader.
	GetLeaderHint() *api.LeaderHint
	// FindDestination returns the name of the node to which one append stream should move, or "".
	FindDestination() string
	// IsLeftOut reports whether all writers should move to the result of FindDestination once their entries are answered.
	IsLeftOut() bool
	// FindFasterReplica returns the name of the node to which a writer should move at once, or "".
	FindFasterReplica() string
}

// Statistics counts a queue's results by outcome. Overloaded refusals are part of RefusedCount.
type Statistics struct {
	SavedCount, RefusedCount, UnknownCount, OverloadedCount atomic.Uint64
}
