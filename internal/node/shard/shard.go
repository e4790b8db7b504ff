// Package shard runs one replica: it performs the I/O that the state machines of package replica
// ask for. The stages are goroutines joined by bounded queues, so that none waits for another:
//
//	ingest    checks the signatures of a leader's appends
//	raft      steps Raft, sends messages and appends to the write-ahead log; it never waits for I/O
//	apply     gives committed entries their positions, stores them, and signs heads
//	heads     collects the other replicas' head signatures
//	sync      makes the stored records durable, which releases the write-ahead log
//	erasure   compacts within the erasure deadline
//	repair    backfills history, scrubs it, and repairs it from peers
package shard

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/node/ingest"
	"github.com/ridgeway-exchange/chainlog/internal/node/peer"
	"github.com/ridgeway-exchange/chainlog/internal/node/raftlog"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/replica"
	"github.com/ridgeway-exchange/chainlog/internal/storage"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// removalWipeTimeout bounds how long the removal of a replica delays changes of the registry.
const removalWipeTimeout = 10 * time.Second

// Environment is what the replicas of one node share.
type Environment struct {
	Self    replica.NodeID
	Signer  *entry.Signer
	Clock   replica.Clock
	Monitor *replica.Monitor
	Network *peer.Network
	Log     *raftlog.Log
	Store   *storage.Store
	Budget  *ingest.Budget
	Logger  *slog.Logger

	TrustDisk                      bool
	ErasureDeadline, ScrubInterval time.Duration
	// MaxReplayedRecords is the lag above which a replica starts from a checkpoint and backfills.
	MaxReplayedRecords uint64
	// MaxLeaderStreams, if not 0, is the number of append streams above which a leader moves some to its followers.
	MaxLeaderStreams int

	// GetRegistry returns the node's current registry.
	GetRegistry func() *registry.State
	// AuthenticateNode fails unless the caller is a node of the registry.
	AuthenticateNode func(transport.Peer) error
	// GetPeerClient returns the PeerService of another node.
	GetPeerClient func(entry.Node) apiconnect.PeerServiceClient
	// DialPeer opens a framed stream to another node.
	DialPeer func(context.Context, entry.Node, transport.Protocol) (*transport.Conn, error)
	// CheckSpace fails while the disk is too full for appends. It must be cheap.
	CheckSpace func() *entry.Error
	// ObserveAppendLatency receives samples of the time from an append's arrival to its receipt.
	ObserveAppendLatency func(time.Duration)
	// CompactCopies removes a shard's erased content from the node's caches and snapshots.
	CompactCopies func(context.Context, entry.ShardName, *storage.Shard) error
	// RequestSalvage makes the node ask each replica whether it NeedsSalvage. It must not block.
	RequestSalvage func()
	// Fail stops the node, after an error that leaves the state of its disk unknown.
	Fail func(error)
}

// Shard is a running replica. Its methods are safe for concurrent use.
type Shard struct {
	env    *Environment
	name   entry.ShardName
	id     entry.Hash
	group  uint64
	logger *slog.Logger
	store  *storage.Shard
	log    *raftlog.Group
	queue  *ingest.Queue

	// ctx ends when the shard stops.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	// replica belongs to the raft goroutine, which runs the functions posted to raftCalls.
	replica   *replica.Replica
	raftCalls *mailbox
	status    atomic.Pointer[status]
	// inboundBytes counts the peers' messages that wait in raftCalls or heads.calls.
	inboundBytes atomic.Int64

	applyTasks chan applyTask
	// applyMutex is held while the applier is ahead of the store.
	applyMutex sync.Mutex
	// verifierMutex guards applier. It is never held during I/O, and is taken after applyMutex.
	verifierMutex sync.Mutex
	applier       *replica.Applier
	applied       atomic.Pointer[Receipt]
	isCatchingUp  atomic.Bool
	// hasStoreFailed is set once the store lacks an applied record.
	hasStoreFailed atomic.Bool
	// permissions caches the permissions that keys were found to hold, until authority changes.
	permissions atomic.Pointer[sync.Map]

	heads   headState
	syncs   syncState
	repairs repairState
	erasure erasureState

	// checkpointSlot is held while a reader's checkpoint is appended, and for a while after.
	checkpointSlot *semaphore.Weighted
	// fetchCount rotates the peer that is asked first.
	fetchCount atomic.Uint32
	// problems maps a problem's code to the error that a background task last met.
	problems sync.Map
}

// Receipt is a position and its chain hash.
type Receipt struct {
	Position  uint64
	ChainHash entry.Hash
}

// ComputeGroup returns the number of a shard in the write-ahead log and on peer connections.
func ComputeGroup(shardID entry.Hash) uint64 { return binary.BigEndian.Uint64(shardID[:]) | 1 }

// Open restores a replica from disk. isNew tells whether the node's log predates the shard, which
// allows the replica to found it. Call Start, and then Stop.
func Open(env *Environment, definition registry.Shard, placement replica.Placement, isNew bool) (*Shard, error) {
	s := &Shard{
		env: env, name: definition.Name, id: definition.ID, group: ComputeGroup(definition.ID),
		logger:    env.Logger.With("shard", definition.Name),
		raftCalls: newMailbox(), applyTasks: make(chan applyTask, replica.MaxOutstandingBatches+1),
		checkpointSlot: semaphore.NewWeighted(1),
		repairs:        repairState{requests: wait.NewSignal()},
		syncs:          syncState{dirty: wait.NewSignal(), urgent: wait.NewSignal()},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.queue = ingest.NewQueue(s.name, s.id, (*ingestTarget)(s), env.Budget, env.ObserveAppendLatency)
	s.permissions.Store(&sync.Map{})
	point, err := s.openStore()
	if err != nil {
		return nil, fmt.Errorf("open the storage of shard %s: %w", s.name, err)
	}
	s.initializeErasure(point.currentAt)
	s.repairs.scrubbedAt.Store(point.scrubbedAt)
	s.repairs.scrubPosition.Store(point.scrubPosition)
	s.publishApplied()

	config := replica.Config{
		Node: env.Self, ShardID: s.id, Genesis: definition.Genesis, Placement: placement,
		Monitor: env.Monitor, Clock: env.Clock, Logger: s.logger, Point: s.applier.GetPoint(),
		DiskEpoch: env.Log.GetIdentity().DiskEpoch, TrustDisk: env.TrustDisk, IsNew: isNew,
	}
	rand.Read(config.Seed[:])
	s.log, config.Records = env.Log.OpenGroup(s.group, s.requestRelease)
	if s.replica, err = replica.New(config); err != nil {
		return nil, errors.Join(fmt.Errorf("restore the replica of shard %s: %w", s.name, err), s.store.Close())
	}
	s.status.Store(&status{Status: s.replica.GetStatus(), replaced: make(chan struct{})})
	if err := s.initializeHeads(definition.Origin, placement, point.head); err != nil {
		return nil, errors.Join(fmt.Errorf("restore the head of shard %s: %w", s.name, err), s.store.Close())
	}
	return s, nil
}

// openStore opens the store and restores the applier. Damaged files leave both empty, and the
// replica then catches up from its peers, reusing the segments that verify.
func (s *Shard) openStore() (applyPoint, error) {
	var point applyPoint
	var err error
	if s.store, err = s.env.Store.OpenShard(s.name, s.id); err != nil {
		if !storage.IsCorruption(err) {
			return point, err
		}
		s.logger.Warn("storage is damaged; the replica will catch up from its peers", "error", err)
		if s.store, err = s.env.Store.SalvageShard(s.name, s.id); err != nil {
			return point, err
		}
	}
	if IsRestoreInterrupted(s.store) {
		s.logger.Warn("a restore was interrupted; run it again, or the replica will catch up from its peers")
		if s.store, err = s.env.Store.SalvageShard(s.name, s.id); err != nil {
			return point, err
		}
	}
	if point, err = decodeApplyPoint(s.store.GetApplyPoint()); err == nil {
		s.applier, err = replica.NewApplier(s.id, point.applierState)
	}
	if err != nil {
		return point, errors.Join(err, s.store.Close())
	}
	return point, nil
}

// Start runs the replica. onHead receives each new majority-signed head, in order, and must not block.
func (s *Shard) Start(onHead func(size uint64, note []byte)) {
	s.startHeads(onHead)
	s.workers.Go(func() { s.queue.Run(s.ctx) })
	for _, run := range []func(){s.runRaft, s.runApply, s.runHeads, s.runSync, s.runRepair} {
		s.workers.Go(run)
	}
	if !s.name.IsRegistry() {
		s.workers.Go(s.runErasure)
		s.workers.Go(s.runCompaction)
	}
}

// Stop ends the replica, answers its pending requests and closes its store.
func (s *Shard) Stop() error {
	s.cancel()
	s.workers.Wait()
	// The write-ahead log holds all that this sync would; it only shortens the next start.
	if err := s.syncStore(); err != nil {
		s.logger.Warn("the final sync failed", "error", err)
	}
	return s.store.Close()
}

// Remove deletes the data of a stopped replica. The log goes first: a store without log records is
// a stale replica, which is safe.
func (s *Shard) Remove(ctx context.Context) error {
	if err := s.log.Remove(); err != nil {
		return err
	}
	// No later compaction of the shard asks this node, so the log's files are wiped now. If that
	// takes too long, the wipe by age does it.
	ctx, cancel := context.WithTimeout(ctx, removalWipeTimeout)
	defer cancel()
	if err := s.env.Log.Erase(ctx); err != nil && ctx.Err() == nil {
		return err
	}
	return s.env.Store.RemoveShard(s.name)
}

// GetName returns the shard's name.
func (s *Shard) GetName() entry.ShardName { return s.name }

// GetGroup returns the shard's ComputeGroup.
func (s *Shard) GetGroup() uint64 { return s.group }

// GetApplied returns the last position that the replica has applied and stored.
func (s *Shard) GetApplied() Receipt { return *s.applied.Load() }

// GetStore returns the replica's records.
func (s *Shard) GetStore() *storage.Shard { return s.store }

// GetQueue returns the queue that takes the shard's appends.
func (s *Shard) GetQueue() *ingest.Queue { return s.queue }

func (s *Shard) newStoppedError() *entry.Error {
	return entry.Errorf(entry.CodeUnavailable, "this node stopped its replica of shard %s; use another replica", s.name)
}

// failIfFatal stops the node if err means that a write or an fsync failed.
func (s *Shard) failIfFatal(err error) {
	if errors.Is(err, storage.ErrFailed) {
		s.env.Fail(fmt.Errorf("shard %s: %w", s.name, err))
	}
}
