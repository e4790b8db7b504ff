package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// recoveryTimeout bounds each of the two rounds of a recovery.
const recoveryTimeout = 3 * time.Second

// suspicionTimeout is the part of a round in which a recovery waits for a node that is connected but counts as dead.
// The Monitor's timeout suits elections, and a loaded node exceeds it.
const suspicionTimeout = 2 * time.Second

// recoveryAttempt first queries the live replicas, which changes nothing. If that shows recovery to
// be needed and possible here, and the review passes, it freezes them, so that the old generation
// cannot resume, and checks their frozen state again.
type recoveryAttempt struct {
	tag        any
	request    RecoveryRequest
	isFreezing bool
	deadline   time.Duration
}

// RecoveryRequest says what a recovery must preserve, and which losses an operator has accepted.
type RecoveryRequest struct {
	// Shard and GetNodeName serve the messages of refusals.
	Shard       entry.ShardName
	GetNodeName func(NodeID) string
	// Heads have signatures that the caller has verified. The log must extend each.
	Heads []proof.Head
	// LostNodes need not answer, and the log need not include their records.
	LostNodes []NodeID
	// FormerNodes may hold a replica, even if the Placement has them in no open set.
	FormerNodes []NodeID
	// AcceptsLossAfterHeads accepts the loss of the receipts after Heads that no node holds.
	AcceptsLossAfterHeads bool
	// AcceptLossAfter, if not nil, does the same for a log that ends at exactly that position.
	// A log that ends earlier is refused.
	AcceptLossAfter *uint64
	// Epoch, if not nil, is recorded after the log, with a Number of at least its own.
	Epoch *Epoch
	// IsSurvey makes Recover change nothing, and answer with a Plan even if it would refuse. The Check
	// methods of that Plan's review return the refusals.
	IsSurvey bool
	// Review answers the Recovery.Plan of the previous call, or is nil.
	Review *RecoveryReview
}

// AcceptsLossAfter reports whether AcceptLossAfter is position.
func (q *RecoveryRequest) AcceptsLossAfter(position uint64) bool {
	return q.AcceptLossAfter != nil && *q.AcceptLossAfter == position
}

// Recover restarts a shard that cannot elect a leader, from the most recent log on the live nodes. It
// needs a majority of a replica set to answer, even if they hold nothing, and refuses if it may lose a
// receipt whose loss request does not accept. While the answer has a Plan, the caller passes that to
// [Applier.ReviewRecovery] and calls Recover again.
func (r *Replica) Recover(tag any, request RecoveryRequest) {
	r.now = r.config.Clock()
	var err *entry.Error
	switch {
	case r.isClosed:
		err = entry.Errorf(entry.CodeClosed, "node %d closed the replica", r.config.Node)
	case r.recovery != nil:
		err = request.newConcurrentRecoveryError(r.config.Node)
	case r.isLeader():
		err = request.newHasLeaderError(r.config.Node)
	}
	if err != nil {
		r.effects.Recoveries = append(r.effects.Recoveries, Recovery{Tag: tag, Err: err})
		return
	}
	if review := request.Review; review != nil {
		r.reviewed = dataVersion{review.plan.version, review.EndPosition}
	}
	r.recovery = &recoveryAttempt{tag: tag, request: request}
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
		r.finishRecovery(entry.Errorf(entry.CodeTimeout, "live nodes [%s] did not answer within %s, or node %s is still applying records; run recover again, "+
			"or first stop a live node that cannot open its replica, even if --lost-node names it",
			r.recovery.request.formatNodes(r.reports.listSilentNodes()...), recoveryTimeout, r.recovery.request.formatNodes(r.config.Node)), 0)
	}
}

func (r *Replica) finishRecovery(err *entry.Error, bestNode NodeID) {
	if r.recovery != nil {
		r.effects.Recoveries = append(r.effects.Recoveries, Recovery{Tag: r.recovery.tag, Err: err, BestNode: bestNode})
		r.recovery = nil
		r.reports.discardReports()
	}
}

// listSilentNodes returns the live nodes of listQuorumNodes and FormerNodes that have not answered.
func (c *reportCollector) listSilentNodes() []NodeID {
	request := &c.recovery.request
	return slices.DeleteFunc(deleteNode(listNodesOnce(c.listQuorumNodes(), request.FormerNodes), c.config.Node), func(node NodeID) bool {
		// Outside the open sets, a node with an empty disk runs no replica that could answer.
		mayRunReplica := slices.Contains(c.config.Placement.listNodes(), node) || slices.Contains(request.FormerNodes, node) && !slices.Contains(request.LostNodes, node)
		return c.answers[node] != nil || !c.getPeer(node).IsAlive || !mayRunReplica
	})
}

// awaitsSuspectedNode reports whether the recovery would be refused for a node that may still answer in this round.
func (c *reportCollector) awaitsSuspectedNode() bool {
	request := &c.recovery.request
	return c.now.Monotonic < c.recovery.deadline-recoveryTimeout+suspicionTimeout &&
		slices.ContainsFunc(listNodesOnce(c.listQuorumNodes(), request.FormerNodes), func(node NodeID) bool {
			return c.answers[node] == nil && !slices.Contains(request.LostNodes, node) && c.config.Monitor.isConnected(node)
		})
}

func (r *Replica) evaluateRecovery() {
	if r.reports.awaitsSuspectedNode() {
		return
	}
	// Without a log, the generation starts from the applied state, which must be final and durable.
	if len(r.reports.listSilentNodes()) > 0 || r.snapshot != nil || !r.hasLog() && (r.pipeline.outstandingCount > 0 || r.isAppliedUnstored) {
		return
	}
	own, request := r.buildReport(), &r.recovery.request
	if request.IsSurvey {
		r.finishRecoveryWithPlan(r.reports.buildSurveyPlan())
		return
	}
	if err := r.reports.checkAnswers(own); err != nil {
		r.finishRecovery(err, 0)
		return
	}
	if bestNode, err := request.checkRecency(own, r.reports.listReports()); err != nil {
		r.finishRecovery(err, bestNode)
		return
	}
	switch plan, review := r.reports.buildRecoveryPlan(own), request.Review; {
	case review == nil || !review.plan.isEqual(plan):
		r.finishRecoveryWithPlan(plan)
	case review.refusal != nil:
		r.finishRecovery(review.refusal, 0)
	case !r.recovery.isFreezing:
		r.recovery.isFreezing, r.reports.lastFreezer = true, r.config.Node
		r.freeze()
		r.startRecoveryRound()
	default:
		r.startGeneration()
		r.finishRecovery(nil, 0)
	}
}

func (r *Replica) finishRecoveryWithPlan(plan *RecoveryPlan) {
	r.finishRecovery(nil, 0)
	r.effects.Recoveries[len(r.effects.Recoveries)-1].Plan = plan
}

// checkAnswers returns why this replica must not start a generation, whatever its log holds.
func (c *reportCollector) checkAnswers(own *report) *entry.Error {
	request := &c.recovery.request
	for _, p := range append([]*report{own}, c.listReports()...) {
		switch {
		case p.isLeader:
			return request.newHasLeaderError(getNode(p.id))
		case p.isRecovering && p != own:
			return request.newConcurrentRecoveryError(getNode(p.id))
		}
	}
	return cmp.Or(c.checkAbsentNodes(own), c.checkEpochClocks())
}

// checkRecency fails if one of answers has more recent data than own, and returns its node.
func (q *RecoveryRequest) checkRecency(own *report, answers []*report) (bestNode NodeID, err *entry.Error) {
	if best := findMostRecentReport(append([]*report{own}, answers...)); best != own {
		return getNode(best.id), entry.Errorf(entry.CodeNotLeader, "node %s holds a more recent log than node %s; run recover there",
			q.formatNodes(getNode(best.id)), q.formatNodes(getNode(own.id)))
	}
	return 0, nil
}

// BeginRestore gives up the log of review for the records that state has verified, which include the applied ones.
// The caller installs the returned Snapshot and calls ReportSnapshot. It returns nil if the replica has moved on since review.
func (r *Replica) BeginRestore(review *RecoveryReview, state *verifier.Verifier) *Snapshot {
	r.now = r.config.Clock()
	own := r.buildReport()
	hasMovedOn := own.getDataThrough(own.last).logVersion != review.plan.version || own.position != review.log.frontier.GetSize()
	if r.isClosed || r.leader != 0 || r.snapshot != nil || r.recovery != nil || hasMovedOn {
		return nil
	}
	r.rejoin("verified records replace the log")
	r.snapshot = &pendingSnapshot{point: newInitialPoint(state), isEmitted: true}
	return &Snapshot{Point: r.snapshot.point}
}

// freeze makes a replica with a log unconfirmed, so it needs every voter's answer to resume.
// The recovering replica gives none until it has finished.
func (r *Replica) freeze() {
	if r.hasLog() && !r.isFrozen() {
		r.stopRaft()
		r.state.diskEpoch = 0
		r.disk.rewriteAndHold()
	}
}

func (s *localState) isFrozen() bool { return s.state.diskEpoch == 0 }

// receiveFreeze answers once the freeze is durable; the recovering replica repeats its query.
func (r *Replica) receiveFreeze(query *report) {
	if r.leader == 0 && r.recovery == nil {
		r.freeze()
		r.reports.frozenBy, r.reports.lastFreezer = getNode(query.id), getNode(query.id)
		r.reports.discardReports()
	}
	isFrozen := (!r.hasLog() || r.isUnconfirmed()) && r.disk.isTermDurable()
	if isFrozen || r.isLeader() || r.recovery != nil {
		r.sendAnswer(query)
	}
}

func (q *RecoveryRequest) newHasLeaderError(leader NodeID) *entry.Error {
	return entry.Errorf(entry.CodeAlreadyExists, "node %s leads the shard, so it needs no recovery", q.formatNodes(leader))
}

func (q *RecoveryRequest) newConcurrentRecoveryError(node NodeID) *entry.Error {
	return entry.Errorf(entry.CodeNotReady, "a recovery is in progress on node %s; wait for its result", q.formatNodes(node))
}
