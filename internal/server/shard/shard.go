// Package shard runs one replica: it performs the I/O that the state machines of package replica
// ask for. The stages are tasks or goroutines joined by bounded queues, so that none waits for another:
//
//	commit    checks the signatures and authority of this node's appends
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
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/commit"
	"github.com/ridgeway-exchange/chainlog/internal/server/compaction"
	"github.com/ridgeway-exchange/chainlog/internal/server/history"
	"github.com/ridgeway-exchange/chainlog/internal/server/peer"
	"github.com/ridgeway-exchange/chainlog/internal/server/raftlog"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/revocations"
	"github.com/ridgeway-exchange/chainlog/internal/server/schedule"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/staleness"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/internal/writerstate"
	"github.com/ridgeway-exchange/chainlog/verifier"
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
	Budget  *commit.Budget
	Logger  *slog.Logger

	Scheduler   *schedule.Scheduler
	Checks      *SignatureChecks
	Staleness   *staleness.Monitor
	Revocations *revocations.Pool

	TrustDisk                      bool
	ErasureDeadline, ScrubInterval time.Duration
	// MaxReplayedRecords is the lag above which a replica starts from a checkpoint and backfills.
	MaxReplayedRecords uint64
	// MaxLeaderStreams is the number of append streams above which a node spreads them over the replicas.
	MaxLeaderStreams int

	// RegistryClock gives the time by which the registry's grants expire. Its staleness is not used.
	RegistryClock *staleness.Tracker
	// InitialLogAge is that of replica.Config.
	InitialLogAge time.Duration
	// MayHaveClockRegressed means that a stored time may be older than the wall clock makes it appear.
	MayHaveClockRegressed bool
	// GetRegistry returns the node's current registry.
	GetRegistry func() *registry.State
	// CheckRegistry fails while GetRegistry returns a history that a recovery gave up.
	CheckRegistry func() error
	// RegistryOwnerEpoch is the epoch of the registry that owns the object store, or 0 if it is unknown.
	RegistryOwnerEpoch atomic.Uint64
	// AuthenticateNode fails unless the caller is a node of the registry.
	AuthenticateNode func(transport.Peer) error
	// CheckNodeSupport implements the method of commit.Target.
	CheckNodeSupport func(context.Context, []entry.Node, entry.FeatureLevel) error
	// FindRunner returns the node's replica of another shard, or nil.
	FindRunner func(entry.ShardName) *Runner
	// FindLastEvents is FindConfirmedLastEvents for any shard of the country, whether or not the node has a replica of it.
	FindLastEvents func(ctx context.Context, shard entry.ShardName, keys [][]byte, mayFetch bool) ([]uint64, error)
	// GetPeerClient returns the PeerService of another node.
	GetPeerClient func(entry.Node) apiconnect.PeerServiceClient
	// FetchInheritance submits a port's planned split if necessary, and returns what the port inherits.
	// If the predecessor's state equals knownState, the result has only its State.
	FetchInheritance func(ctx context.Context, port registry.ShardDefinition, knownState []byte) (verifier.InheritanceSource, error)
	// BuildBackfill returns the next backfill entries of a shard.
	BuildBackfill func(context.Context, entry.ShardName) ([][]byte, error)
	// ObserveStages receives samples of the times from an append's arrival to its receipt.
	ObserveStages func(*commit.StageTimes)
	// CompactCopies removes a shard's erased content from the node's caches and snapshots.
	CompactCopies func(context.Context, entry.ShardName, *storage.ShardStore) error
	// RequestSalvage makes the node ask each replica whether it NeedsSalvage. It must not block.
	RequestSalvage func()
	// Fail stops the node, after an error that leaves the state of its disk unknown.
	Fail func(error)

	followerSpace        spaceBudget
	deferredRewriteBytes atomic.Int64
}

// Runner is a running replica. Its methods are safe for concurrent use.
type Runner struct {
	peerDirectory
	id     entry.Hash
	group  uint64
	logger *slog.Logger
	store  *storage.ShardStore
	log    *raftlog.Group
	queue  *commit.Queue

	// ctx ends when the shard stops.
	ctx        context.Context
	cancel     context.CancelFunc
	workers    sync.WaitGroup
	tasks      *schedule.Group
	commitTask *schedule.Task

	// replica belongs to the raft task, which runs the functions posted to raftCalls.
	replica   *replica.Replica
	raftCalls mailbox
	status    atomic.Pointer[status]
	// inboundBytes counts the peers' messages that wait in raftCalls or heads.calls.
	inboundBytes atomic.Int64

	// applyCalls is bounded by replica.MaxOutstandingBatches.
	applyCalls mailbox
	// hasSkippedBatch belongs to the apply task. It is set if the shard stopped while a batch waited for history.
	hasSkippedBatch bool
	// catchUpState belongs to the apply task. It is the verifier after the records that a failed catch-up stored, or nil.
	catchUpState *verifier.Verifier
	// lookahead also belongs to that task, and is empty after a successful catch-up.
	lookahead history.Lookahead
	// applyMutex is held while the applier is ahead of the store.
	applyMutex sync.Mutex
	// verifierMutex guards applier. It is never held during I/O, and is taken after applyMutex.
	verifierMutex sync.Mutex
	applier       *replica.Applier
	applied       atomic.Pointer[Receipt]
	epochs        atomic.Pointer[[]entry.Epoch]
	isCatchingUp  atomic.Bool
	// isPending is set while a port that inherits has not applied the end of its import.
	inherits  bool
	isPending atomic.Bool
	// lacksBackfill is true while the applied state lacks former keys or its final backfill.
	lacksBackfill atomic.Bool
	// backfillNeeds is notified whenever lacksBackfill is set.
	backfillNeeds wait.Signal
	// hasHoldRule is that of the applied state.
	hasHoldRule atomic.Bool
	// legalHolds is that of the applied state, or nil if it has none.
	legalHolds atomic.Pointer[api.LegalHoldCounts]
	// hasStoreFailed is set once the store lacks an applied record.
	hasStoreFailed atomic.Bool
	// ownerEpoch is the argument of the last SetOwnerEpoch.
	ownerEpoch atomic.Uint64
	// needsSalvage is set when the store cannot be repaired in place.
	needsSalvage atomic.Bool
	// recoveryMutex is held during Recover, before any other lock.
	recoveryMutex sync.Mutex
	// salvagingRecovery is the context of the last Recover that returned recovery.ErrNeedsSalvage, or nil.
	salvagingRecovery atomic.Pointer[context.Context]
	// listUnusedProposals returns the entries of the replayed write-ahead log if repairFromLog failed, and is otherwise nil.
	listUnusedProposals func() []replica.ProposedEntry
	// permissions caches the permissions that keys were found to hold, until authority changes.
	permissions atomic.Pointer[sync.Map]
	migration   migrationGate
	// revocations is guarded by verifierMutex. authorityChanges wakes runRevocationExchange.
	revocations      *revocations.Tracker
	authorityChanges wait.Signal
	// assignments is the index of writerstate.History.
	assignments writerstate.Index
	// exemptSequences decides which fillers may use the disk's reserve.
	exemptSequences exemptSequenceTracker

	heads       headState
	syncs       *syncScheduler
	repairer    *history.Repairer
	compactions *compaction.Scheduler
	// lacksHistory is notified when an answer needs records that are not backfilled yet.
	lacksHistory wait.Signal
	// staleness is nil for a registry.
	staleness    *staleness.Tracker
	restrictions restrictionTracker

	// checkpointSlot is held while a reader's checkpoint is appended. It guards the next two fields.
	checkpointSlot    *semaphore.Weighted
	nextCheckpointAt  time.Time
	readerStateBudget readerBudget
	problems          problemSet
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
func Open(env *Environment, definition registry.ShardDefinition, placement replica.Placement, isNew func(hasRecords bool) bool) (_ *Runner, err error) {
	s := &Runner{
		peerDirectory: peerDirectory{env, definition.Name}, id: definition.ID, group: ComputeGroup(definition.ID),
		logger:         env.Logger.With("shard", definition.Name),
		checkpointSlot: semaphore.NewWeighted(1), readerStateBudget: newReaderBudget(),
		lacksHistory: wait.NewSignal(), backfillNeeds: wait.NewSignal(), inherits: definition.Inherits,
		authorityChanges: wait.NewSignal(), revocations: revocations.NewTracker(env.Revocations),
	}
	s.syncs, s.problems.logger = s.newSyncScheduler(), s.logger
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.tasks = env.Scheduler.NewGroup()
	s.commitTask, s.raftCalls.task = s.tasks.NewTask(func() { s.queue.SubmitNextBatch() }), s.tasks.NewTask(s.stepRaft)
	s.applyCalls.task, s.heads.calls.task = s.tasks.NewTask(s.applyCalls.runCalls), s.tasks.NewTask(s.heads.calls.runCalls)
	s.queue = commit.NewQueue(s.name, s.id, (*commitTarget)(s), env.Budget, s.env.ObserveStages, s.requestSubmission)
	s.permissions.Store(&sync.Map{})
	s.migration = migrationGate{shard: s.name, getRegistry: env.GetRegistry, useVerifier: s.UseVerifier}
	point, isSalvaged, err := s.openStore()
	if err != nil {
		return nil, fmt.Errorf("open the storage of shard %s: %w", s.name, err)
	}
	config := replica.Config{
		Node: env.Self, ShardID: s.id, Genesis: definition.Genesis, Placement: placement,
		Monitor: env.Monitor, Clock: env.Clock, Logger: s.logger, Point: s.applier.GetPoint(), GetSalvagedPosition: s.store.GetSalvagedPosition,
		DiskEpoch: env.Log.GetIdentity().DiskEpoch, TrustDisk: env.TrustDisk, IsNew: s.store.GetSalvagedPosition() == 0 && isNew(s.store.GetPosition() > 0),
	}
	if s.inherits {
		config.ImportGuard = s
	}
	rand.Read(config.Seed[:])
	s.log, config.Records = env.Log.OpenGroup(s.group, s.syncs.requestRelease)
	defer func() {
		if err != nil {
			s.log.ReturnRecords(config.Records) // Open may be repeated.
		}
	}()
	config.HasLostWrites = s.log.HasLostWrites()
	// By its timestamps alone, the proposer cannot tell an idle shard from a new one.
	if !s.name.IsRegistry() && s.store.GetPosition() == 0 && len(config.Records) == 0 {
		config.InitialLogAge = env.InitialLogAge
	}
	s.repairFromLog(config.Records)
	s.replica, err = replica.New(config)
	// An earlier Open may have ended after its salvage. A write-ahead log that reaches back to the genesis refills the store by itself.
	hasOnlySalvagedRecords := s.store.GetPosition() == 0 && s.store.GetSalvagedLog() != nil
	if err == nil && (isSalvaged || hasOnlySalvagedRecords) && s.replica.GetStatus().State == replica.StateStale {
		if point, err = s.restoreSalvagedRecords(config.Records, isSalvaged); err == nil {
			config.Point = s.applier.GetPoint()
			s.replica, err = replica.New(config)
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("restore the replica of shard %s: %w", s.name, err), s.store.Close())
	}
	s.copyApplyPoint(config.Point)
	s.compactions = s.newCompactionScheduler(point.currentAt)
	s.repairer = s.newRepairer(point.scrub)
	s.publishApplied()
	s.status.Store(&status{Status: s.replica.GetStatus(), replaced: make(chan struct{})})
	if err := s.initializeHeads(definition.Origin, placement, point.head); err != nil {
		return nil, errors.Join(fmt.Errorf("restore the head of shard %s: %w", s.name, err), s.store.Close())
	}
	s.trackStaleness(point.currentAt)
	return s, nil
}

// Start runs the replica. onBatch receives each applied batch before its head, and onHead each new
// majority-signed head, in order. Neither may block.
func (s *Runner) Start(onBatch func(batch.Verified), onHead func(size uint64, note []byte)) {
	s.heads.onBatch = onBatch
	s.startHeads(onHead)
	for _, run := range []func(context.Context){s.syncs.run, s.compactions.Run, s.repairer.Run, s.runRevocationExchange, s.runHandOver, s.runImport, s.runBackfill} {
		s.workers.Go(func() { run(s.ctx) })
	}
	for _, task := range []*schedule.Task{s.commitTask, s.raftCalls.task, s.applyCalls.task, s.heads.calls.task} {
		task.Start()
	}
}

// Stop ends the replica, answers its pending requests and closes its store.
func (s *Runner) Stop() error {
	s.problems.isClosed.Store(true)
	s.cancel()
	s.store.StopWaitingForSpace()
	s.stopTasks()
	s.workers.Wait()
	s.staleness.Close()
	// The write-ahead log holds all that this sync would; it only shortens the next start.
	if err := s.syncs.syncNow(); err != nil {
		s.logger.Warn("the final sync failed", "error", err)
	}
	return s.store.Close()
}

// Remove deletes the data of a stopped replica. The log goes first: a store without log records is
// a stale replica, which is safe. The store goes after removalWipeTimeout in any case, since the log may wait for its space.
func (s *Runner) Remove(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, removalWipeTimeout)
	defer cancel()
	err := s.log.Remove(ctx)
	if err == nil {
		// No later compaction of the shard asks this node, so the log's files are wiped now. If that
		// takes too long, the wipe by age does it.
		err = s.env.Log.Erase(ctx)
	}
	if err != nil && ctx.Err() == nil {
		return err
	}
	return s.env.Store.RemoveShard(s.name)
}

// GetName returns the shard's name.
func (s *Runner) GetName() entry.ShardName { return s.name }

// GetGroup returns the shard's ComputeGroup.
func (s *Runner) GetGroup() uint64 { return s.group }

// GetApplied returns the last position that the replica has applied and stored.
func (s *Runner) GetApplied() Receipt { return *s.applied.Load() }

// LeadsShard reports whether the replica considers itself the leader.
func (s *Runner) LeadsShard() bool { return s.status.Load().Leader == s.env.Self }

// GetStore returns the replica's records.
func (s *Runner) GetStore() *storage.ShardStore { return s.store }

// GetQueue returns the queue that takes the shard's appends.
func (s *Runner) GetQueue() *commit.Queue { return s.queue }

func (s *Runner) newStoppedError() *entry.Error {
	return entry.Errorf(entry.CodeUnavailable, "this node stopped its replica of shard %s; use another replica", s.name)
}

// failIfFatal stops the node if err means that a write or an fsync failed.
func (s *Runner) failIfFatal(err error) {
	if errors.Is(err, storage.ErrFailed) {
		s.env.Fail(fmt.Errorf("shard %s: %w", s.name, err))
	}
}
