package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	busyTickInterval = 10 * time.Millisecond
	idleTickInterval = time.Second
)

// Config describes a replica and what it finds on its disk.
type Config struct {
	Node    NodeID
	ShardID entry.Hash
	// Genesis is the shard's signed genesis entry, which the first leader proposes.
	Genesis   []byte
	Placement Placement
	Monitor   *Monitor
	Clock     Clock
	// Seed determines Raft IDs, nonces and timeouts. It must never repeat.
	Seed   [32]byte
	Logger *slog.Logger

	// DiskEpoch is a nonzero random number that the node replaces whenever it cannot show that its
	// WAL is current, such as after a reboot. A replica whose records carry another epoch is
	// unconfirmed. A node that knows its WAL to be corrupt or rolled back passes no Records.
	DiskEpoch uint64
	// TrustDisk treats records of any epoch as current. A rebooted replica then votes without
	// waiting for all its peers, but a restored disk image can lose receipts, so it is off by
	// default. Turn it on only where disks are never restored. See journal/restart-rule.md.
	TrustDisk bool
	// Records are the shard's WAL records in order. The Replica retains them.
	Records [][]byte
	// Point is the [Applier.GetPoint] of the stored state.
	Point ApplyPoint
	// IsNew is true if the data directory has been intact since before the shard was created, so
	// that holding nothing does not mean having lost something. A shard is founded when every node
	// of its only replica set holds nothing and at least one of them has IsNew.
	IsNew bool

	// RetainedBytes is how much of the stored log stays in memory for lagging followers; the others
	// catch up from records. A leader keeps up to laggingRetentionFactor times as much while one needs it.
	// 0 selects defaultRetainedBytes.
	RetainedBytes uint64
}

// Replica is the Raft half of a shard replica. It is not safe for concurrent use. The caller makes
// any number of calls and then executes the result of TakeEffects.
type Replica struct {
	config Config
	random *rand.Rand
	now    Time
	// peers caches the Monitor's view of the nodes in the placement and the membership.
	peers []peerView

	state      durableState
	log        memoryLog
	membership membership
	// raft is nil while the replica is unconfirmed or closed.
	raft   *raft.RawNode
	role   raft.StateType
	leader uint64

	// applied is the Applier's point as last reported.
	applied           ApplyPoint
	isAppliedUnstored bool

	disk       diskQueue
	pipeline   applyPipeline
	proposer   proposer
	reads      readQueue
	election   electionState
	leadership leaderState
	survey     survey
	snapshot   *pendingSnapshot
	recovery   *recoveryAttempt
	// isAheadOfLeader is true if the last snapshot ended before the applied records.
	isAheadOfLeader bool
	// frozenBy is the node whose recovery made this replica unconfirmed, or 0.
	frozenBy NodeID

	effects     Effects
	lastSummary statusSummary
	isClosed    bool
}

type peerView struct {
	Peer
	node NodeID
}

// New recovers a replica from config. The caller then executes its first Effects.
func New(config Config) (*Replica, error) {
	if config.Node == 0 || config.DiskEpoch == 0 || len(config.Placement.Sets) == 0 {
		return nil, errors.New("replica configuration needs a nonzero Node, a nonzero DiskEpoch and a replica set")
	}
	if config.RetainedBytes == 0 {
		config.RetainedBytes = defaultRetainedBytes
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	recovered, isComplete, err := replayRecords(config.Records, config.Point.id)
	if err != nil {
		return nil, err
	}
	config.Records = nil
	r := &Replica{config: config, random: rand.New(rand.NewChaCha8(config.Seed)), now: config.Clock(), applied: config.Point}
	r.reads.context = r.random.Uint64() >> 1
	r.restoreState(recovered, isComplete)
	r.Tick()
	return r, nil
}

// SetPlacement installs the registry's current placement, or an operator's choice of leader. Neither
// waits for busyPreferenceDelay.
func (r *Replica) SetPlacement(placement Placement) {
	r.config.Placement, r.election.followedAt = placement, 0
	r.Tick()
}

// Tick runs the timers and reads the Monitor. Call it after GetTickInterval and whenever the
// Monitor signals a change.
func (r *Replica) Tick() {
	if r.isClosed {
		return
	}
	r.now = r.config.Clock()
	r.refreshPeers()
	r.tickSurvey()
	r.tickRecovery()
	if r.isLeader() {
		r.tickLeader()
	} else if r.raft != nil {
		r.tickFollower()
	}
	r.expireReads()
	r.compactLog()
}

// GetTickInterval returns the longest acceptable delay until the next Tick. Any input may shorten
// it, so read it after each TakeEffects.
func (r *Replica) GetTickInterval() time.Duration {
	switch {
	case r.recovery != nil || len(r.reads.pending) > 0 || r.isLeader() && r.needsHeartbeat() || r.shouldRequestLeadership():
		return busyTickInterval
	case r.needsSurvey():
		// The timers of a shard without a majority back off, and its ticks follow them.
		return min(max((r.now.Monotonic-r.survey.startedAt)/16, busyTickInterval), 10*busyTickInterval)
	}
	return idleTickInterval
}

// Receive processes a Message from the authenticated node from, and retains data. An error means
// that the message was malformed and has been ignored.
func (r *Replica) Receive(from NodeID, data []byte) error {
	if r.isClosed {
		return nil
	}
	r.now = r.config.Clock()
	d := newDecoder(data)
	var err error
	switch kind := d.ReadUint8(); kind {
	case kindRaft:
		generation, message := d.readRaftMessage()
		if err = errors.Join(d.Finish(), checkRaftMessage(from, message)); err == nil {
			err = r.receiveRaftMessage(generation, message)
		}
	case kindReport:
		received := d.readReport()
		if err = errors.Join(d.Finish(), checkReport(from, received)); err == nil {
			r.receiveReport(received)
		}
	default:
		d.Fail("message kind is %d, expected %d or %d", kind, kindRaft, kindReport)
		err = d.Finish()
	}
	if err != nil {
		return fmt.Errorf("message from node %d: %w", from, err)
	}
	return nil
}

// TakeEffects proposes what is queued, as far as the pipeline allows, and returns everything that
// the inputs since the last call require.
func (r *Replica) TakeEffects() Effects {
	if !r.isClosed {
		r.now = r.config.Clock()
		r.reconcileMembership()
		r.proposeQueued()
		r.advanceReads()
		r.emitBatches()
	}
	summary := r.summarizeStatus()
	effects := r.effects
	effects.StatusChanged = summary != r.lastSummary
	effects.ReleasedWrite = r.findReleasedWrite()
	effects.NeedsStore = r.needsStore()
	r.effects, r.lastSummary = Effects{}, summary
	return effects
}

// Close stops the replica. The next TakeEffects answers every request that is not in a Batch.
func (r *Replica) Close() {
	r.stopRaft()
	r.dropQueuedBatches()
	r.finishRecovery(entry.Errorf(entry.CodeClosed, "node %d closed the replica", r.config.Node), 0)
	r.isClosed = true
}

func (r *Replica) isLeader() bool { return r.role == raft.StateLeader }

func (r *Replica) hasLog() bool { return r.log.base.index > 0 }

func (r *Replica) isVoter() bool { return r.membership.hasVoter(r.state.id) }

func (r *Replica) isUnconfirmed() bool { return r.state.diskEpoch != r.config.DiskEpoch }

// getPeer returns the cached state of node, or the Monitor's for a node that is not cached.
func (r *Replica) getPeer(node NodeID) Peer {
	for _, view := range r.peers {
		if view.node == node {
			return view.Peer
		}
	}
	return r.config.Monitor.GetPeer(node)
}

// refreshPeers reads the Monitor and reacts to each new session.
func (r *Replica) refreshPeers() {
	nodes := slices.Concat(r.config.Placement.listNodes(), listNodesOf(r.membership.listMembers()), []NodeID{r.config.Node})
	slices.Sort(nodes)
	previous := r.peers
	r.peers = make([]peerView, 0, len(nodes))
	for _, node := range slices.Compact(nodes) {
		r.peers = append(r.peers, peerView{r.config.Monitor.GetPeer(node), node})
	}
	for _, view := range r.peers {
		if slices.ContainsFunc(previous, func(old peerView) bool { return old.node == view.node && old.Session != view.Session }) {
			r.handleNewSession(view)
		}
	}
}

// handleNewSession repeats whatever the node may have missed.
func (r *Replica) handleNewSession(view peerView) {
	if view.IsAlive {
		r.suspendProvisionalVoter("a node reconnected")
		r.survey.startedAt, r.survey.nextQueryAt = r.now.Monotonic, r.now.Monotonic
		r.resetElectionBackoff()
	}
	if r.isLeader() {
		r.probeFollower(view.node)
	}
}

// countAlive returns how many of the Raft IDs are on live nodes.
func (r *Replica) countAlive(ids []uint64) (count int) {
	for _, id := range ids {
		if r.getPeer(getNode(id)).IsAlive {
			count++
		}
	}
	return count
}

func (r *Replica) hasLiveQuorum() bool {
	return r.countAlive(r.membership.voters) >= computeMajority(len(r.membership.voters))
}

// drawTimeout returns a random duration in [base, 2*base).
func (r *Replica) drawTimeout(base time.Duration) time.Duration {
	return base + time.Duration(r.random.Int64N(int64(base)))
}
