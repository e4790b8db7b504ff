package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// recoveryTimeout bounds each of the two rounds of a recovery.
const recoveryTimeout = 3 * time.Second

// recoveryAttempt first queries the live replicas, which changes nothing. If that shows recovery to
// be needed and possible here, it freezes them, so that the old generation cannot resume, and checks
// their frozen state again.
type recoveryAttempt struct {
	tag                        any
	hasKnownHead, isReconciled bool
	isFreezing                 bool
	deadline                   time.Duration
}

// Reconciliation shows that restored records include the newest known head.
type Reconciliation struct {
	chainHash entry.Hash
}

// Reconcile checks that the applied records extend the head with headSize and headRoot, whose
// signatures the caller has verified. Continuing from records that do not would fork the shard.
func (a *Applier) Reconcile(headSize uint64, headRoot entry.Hash, history History) (*Reconciliation, error) {
	if headSize > a.point.Position {
		return nil, entry.Errorf(entry.CodeTruncated, "the records end at position %d, before the known head of size %d; restore a newer backup", a.point.Position, headSize)
	}
	root, err := history.GetRoot(headSize)
	if err != nil {
		return nil, fmt.Errorf("compute the root at size %d: %w", headSize, err)
	}
	if root != headRoot {
		return nil, entry.Errorf(entry.CodeForkDetected, "the records have root %s at size %d, but the known head has %s", root, headSize, headRoot)
	}
	return &Reconciliation{chainHash: a.point.ChainHash}, nil
}

// Recover restarts a shard that cannot elect a leader, from the most recent log on the live nodes.
// Receipts that only unreachable or damaged replicas held are lost, so an operator must ask for it.
// It needs a majority of a replica set to answer, even if they hold nothing. If this replica was
// restored from a backup, reconciliation must come from [Applier.Reconcile]; otherwise it is nil.
func (r *Replica) Recover(tag any, reconciliation *Reconciliation) {
	r.now = r.config.Clock()
	var err *entry.Error
	switch {
	case r.isClosed:
		err = entry.Errorf(entry.CodeClosed, "node %d closed the replica", r.config.Node)
	case r.recovery != nil:
		err = newConcurrentRecoveryError(r.config.Node)
	case r.isLeader():
		err = newHasLeaderError(r.config.Node)
	}
	if err != nil {
		r.effects.Recoveries = append(r.effects.Recoveries, Recovery{Tag: tag, Err: err})
		return
	}
	r.recovery = &recoveryAttempt{tag: tag, hasKnownHead: reconciliation != nil, isReconciled: reconciliation != nil && reconciliation.chainHash == r.applied.ChainHash}
	r.startRecoveryRound()
}

func (r *Replica) startRecoveryRound() {
	r.recovery.deadline = r.now.Monotonic + recoveryTimeout
	r.reports.discardReports()
	r.refreshPeers()
	r.queryReports()
}

func (r *Replica) tickRecovery() {
	if r.recovery != nil && r.now.Monotonic >= r.recovery.deadline {
		r.finishRecovery(entry.Errorf(entry.CodeTimeout, "live nodes %v did not answer within %s, or node %d is still applying records; run recover again",
			r.reports.listSilentNodes(), recoveryTimeout, r.config.Node), 0)
	}
}

func (r *Replica) finishRecovery(err *entry.Error, bestNode NodeID) {
	if r.recovery != nil {
		r.effects.Recoveries = append(r.effects.Recoveries, Recovery{Tag: r.recovery.tag, Err: err, BestNode: bestNode})
		r.recovery = nil
		r.reports.discardReports()
	}
}

// listSilentNodes returns the live nodes of the open replica sets that have not answered.
func (c *reportCollector) listSilentNodes() []NodeID {
	return slices.DeleteFunc(deleteNode(c.config.Placement.listNodes(), c.config.Node), func(node NodeID) bool {
		return c.answers[node] != nil || !c.getPeer(node).IsAlive
	})
}

func (r *Replica) evaluateRecovery() {
	// Without a log, the generation starts from the applied state, which must be final and durable.
	if len(r.reports.listSilentNodes()) > 0 || r.snapshot != nil || !r.hasLog() && (r.pipeline.outstandingCount > 0 || r.isAppliedUnstored) {
		return
	}
	if bestNode, err := r.reports.checkRecovery(); err != nil {
		r.finishRecovery(err, bestNode)
	} else if !r.recovery.isFreezing {
		r.recovery.isFreezing = true
		r.freeze()
		r.startRecoveryRound()
	} else {
		r.startGeneration()
		r.finishRecovery(nil, 0)
	}
}

// checkRecovery returns why this replica must not start a generation, given the answers.
func (c *reportCollector) checkRecovery() (bestNode NodeID, err *entry.Error) {
	own := c.buildReport()
	best := own
	for _, p := range append(c.listReports(), own) {
		switch {
		case p.isLeader:
			return 0, newHasLeaderError(getNode(p.id))
		case p.isRecovering && p != own:
			return 0, newConcurrentRecoveryError(getNode(p.id))
		case best.getDataThrough(best.last).isBefore(p.getDataThrough(p.last)):
			best = p
		}
	}
	hasMajority := slices.ContainsFunc(c.config.Placement.Sets, func(set ReplicaSet) bool {
		answered := slices.DeleteFunc(slices.Clone(set.Nodes), func(node NodeID) bool {
			return node != c.config.Node && c.answers[node] == nil
		})
		return set.isOpen() && len(answered) >= computeMajority(len(set.Nodes))
	})
	switch {
	case !hasMajority:
		return 0, entry.Errorf(entry.CodeNoQuorum, "only %d of nodes %v answered; start a majority of them, with empty disks if necessary, and run recover again",
			len(c.answers)+1, c.config.Placement.listNodes())
	case best != own:
		return getNode(best.id), entry.Errorf(entry.CodeNotLeader, "node %d holds a more recent log than node %d; run recover there", getNode(best.id), c.config.Node)
	case !own.hasLog && (c.applied.isRestored() || c.recovery.hasKnownHead) && !c.recovery.isReconciled:
		return 0, entry.Errorf(entry.CodeNotReady, "node %d was restored from a backup at position %d; give recover the newest known head", c.config.Node, own.position)
	}
	return 0, nil
}

// freeze makes a replica with a log unconfirmed, so it needs every voter's answer to resume.
// The recovering replica gives none until it has finished.
func (r *Replica) freeze() {
	if r.hasLog() && r.state.diskEpoch != 0 {
		r.stopRaft()
		r.state.diskEpoch = 0
		r.disk.rewriteAndHold()
	}
}

// receiveFreeze answers once the freeze is durable; the recovering replica repeats its query.
func (r *Replica) receiveFreeze(query *report) {
	if r.leader == 0 && r.recovery == nil {
		r.freeze()
		r.reports.frozenBy = getNode(query.id)
		r.reports.discardReports()
	}
	isFrozen := (!r.hasLog() || r.isUnconfirmed()) && r.disk.isTermDurable()
	if isFrozen || r.isLeader() || r.recovery != nil {
		r.sendAnswer(query)
	}
}

func newHasLeaderError(leader NodeID) *entry.Error {
	return entry.Errorf(entry.CodeAlreadyExists, "node %d leads the shard, so it needs no recovery", leader)
}

func newConcurrentRecoveryError(node NodeID) *entry.Error {
	return entry.Errorf(entry.CodeNotReady, "a recovery is in progress on node %d; wait for its result", node)
}
