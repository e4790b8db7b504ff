package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// RecoveryPlan is the log from which a recovery would continue, and what the other nodes hold. It is immutable.
type RecoveryPlan struct {
	node    NodeID
	version logVersion
	// entries end the log, and include all that are not applied.
	entries []*raftpb.Entry
	peers   []peerRecords
	// damagedQuorum lists the nodes that have lost data, if they may have held every copy of a receipt.
	damagedQuorum []NodeID
	// rebootedNodes may run from old disk images, and with emptiedNodes, which have lost data, may have held every copy
	// of a receipt. Only a survey sets them, since a freeze looks like a reboot.
	rebootedNodes, emptiedNodes []NodeID
	// mayBeSuperseded is true if only the founders' clocks say that no other generation is later.
	mayBeSuperseded bool
	// unlinkedNodes have set aside entries that may follow the log, but after a gap.
	unlinkedNodes []NodeID
	isRestored    bool
	// survey is nil unless the request has IsSurvey.
	survey *recoverySurvey
}

// peerRecords describes the records that another node has applied. They cover every head that it holds.
type peerRecords struct {
	node     NodeID
	position uint64
	root     entry.Hash
	// generation is that of its logVersion.
	generation          uint64
	hasUnappliedEntries bool
	// salvagedPosition ends the records that its store has set aside, whose root is unknown.
	salvagedPosition uint64
}

func (p *RecoveryPlan) isEqual(other *RecoveryPlan) bool {
	return p.version == other.version && slices.Equal(p.peers, other.peers) && slices.Equal(p.damagedQuorum, other.damagedQuorum) &&
		slices.Equal(p.unlinkedNodes, other.unlinkedNodes) && p.mayBeSuperseded == other.mayBeSuperseded
}

func (c *reportCollector) buildRecoveryPlan(own *report) *RecoveryPlan {
	plan := &RecoveryPlan{
		node: c.config.Node, version: own.getDataThrough(own.last).logVersion, entries: slices.Clone(c.listUnappliedEntries()),
		damagedQuorum: c.findQuorumNodes(own, hasLostData), isRestored: !own.hasLog && c.applied.isRestored(),
	}
	plan.mayBeSuperseded = plan.damagedQuorum != nil && (!own.hasLog || own.membership.isProvisional || c.findQuorumVoters(own, hasLostData) != nil)
	for _, p := range c.listReports() {
		plan.peers = append(plan.peers, peerRecords{
			node: getNode(p.id), position: p.position, root: p.root, generation: p.getDataThrough(p.last).generation,
			hasUnappliedEntries: !p.hasEndPosition || p.endPosition > p.position, salvagedPosition: p.salvagedPosition,
		})
	}
	for _, p := range append(c.listReports(), own) {
		if (dataVersion{logVersion: plan.version}).isBefore(dataVersion{logVersion: p.fragmentEnd}) {
			plan.unlinkedNodes = append(plan.unlinkedNodes, getNode(p.id))
		}
	}
	return plan
}

// RecoveryReview is the verdict on a RecoveryPlan.
type RecoveryReview struct {
	// EndPosition is the position of the last record that the plan's log produces.
	EndPosition uint64
	state       *verifier.Verifier
	request     RecoveryRequest
	log         *replayedLog
	plan        *RecoveryPlan
	refusal     *entry.Error
}

// ComputeRoot returns the root of the log's first size records. size must not exceed EndPosition.
func (r *RecoveryReview) ComputeRoot(size uint64) (entry.Hash, error) { return r.log.computeRoot(size) }

// FindCommittedPosition returns the last position of the log that is known to be committed.
func (r *RecoveryReview) FindCommittedPosition() uint64 {
	return r.plan.findCommittedPosition(r.log, r.request.Heads)
}

// ReviewRecovery applies the rest of plan's log, committed or not, and compares the result with
// request.Heads and with the other nodes' records. So a must be a disposable copy of the replica's
// Applier, and history must reach its position.
func (a *Applier) ReviewRecovery(plan *RecoveryPlan, request RecoveryRequest, history History) (*RecoveryReview, error) {
	chain := a.verifier.GetChain()
	log := &replayedLog{shardID: a.verifier.GetShardID(), history: history, frontier: chain.GetFrontier(), lastEvents: map[entry.KeyHash]uint64{}}
	for _, e := range plan.entries {
		if e.GetIndex() <= a.point.id.index || !isProposal(e) {
			continue
		}
		batch := Batch{id: entryID{e.GetTerm(), e.GetIndex()}, proposal: newReceivedProposal(a.verifier.GetShardID(), e.GetData())}
		if err := a.ResolveConditions(&batch, log.findLastEvents); err != nil {
			return nil, fmt.Errorf("evaluate the conditions after position %d: %w", a.point.Position, err)
		}
		for _, record := range a.Apply(batch).Verified.GetRecords() {
			log.chainHashes = append(log.chainHashes, record.ChainHash)
			for keyHash := range record.Entry.VisitConditionHashes {
				log.lastEvents[keyHash] = record.Position
			}
		}
	}
	return &RecoveryReview{EndPosition: a.point.Position, state: a.verifier, request: request, log: log, plan: plan, refusal: plan.checkLog(log, &request)}, nil
}

// checkLog returns why continuing from log may lose a receipt whose loss request does not accept.
func (p *RecoveryPlan) checkLog(log resumedChain, request *RecoveryRequest) *entry.Error {
	name, end := request.formatNodes(p.node), log.getEndPosition()
	for _, head := range request.Heads {
		if head.Size > end {
			return entry.Errorf(entry.CodeTruncated, "the most recent log, on node %s, lacks positions %d to %d of a known head; restore a newer backup, or accept the loss by leaving that head out", name, end+1, head.Size)
		}
		if root, err := log.computeRoot(head.Size); err != nil {
			return entry.Errorf(entry.CodeUnavailable, "node %s cannot compare its log with the known head of size %d: %v", name, head.Size, err)
		} else if root != head.Root {
			return entry.Errorf(entry.CodeForkDetected, "the log on node %s has root %s at size %d, but a known head has %s", name, root, head.Size, head.Root)
		}
	}
	if refusal := p.checkPeers(log, request); refusal != nil {
		return refusal
	}
	committed := p.findCommittedPosition(log, request.Heads)
	uncertainty := ""
	if committed < end {
		uncertainty = fmt.Sprintf(" (positions %d to %d are not known to be committed, so their receipts may be lost too)", committed+1, end)
	}
	// The flag ends each message, so that its value can be copied.
	acceptance := fmt.Sprintf("accept the loss%s with --accept-loss-after %s=%d", uncertainty, request.Shard, end)
	remedy := "give the newest known head with --head, or " + acceptance
	switch {
	case request.AcceptsLossAfter(end):
	case request.AcceptLossAfter != nil && *request.AcceptLossAfter > end:
		return entry.Errorf(entry.CodeUnsafeChange, "the most recent log, on node %s, lacks positions %d to %d, whose loss was not accepted; "+
			"bring back a disk or restore a newer backup, or %s", name, end+1, *request.AcceptLossAfter, acceptance)
	case len(p.damagedQuorum) > 0 && len(p.unlinkedNodes) > 0:
		return entry.Errorf(entry.CodeUnsafeChange, "the write-ahead logs of nodes %s hold entries that may be receipts after position %d, but no node can link them to its records, "+
			"because earlier entries or the apply point of a damaged store are lost; copy those disks, then %s", request.formatNodes(p.unlinkedNodes...), committed, acceptance)
	case request.AcceptsLossAfterHeads:
	case p.isRestored:
		return entry.Errorf(entry.CodeNotReady, "node %s was restored to position %d, and later receipts may be lost; %s", name, end, remedy)
	case len(p.damagedQuorum) > 0:
		return entry.Errorf(entry.CodeUnsafeChange, "nodes %s have lost data, and may have held the only copies of receipts after position %d; "+
			"bring back their disks or restore a backup if you can, then %s", request.formatNodes(p.damagedQuorum...), committed, remedy)
	case slices.ContainsFunc(p.emptiedNodes, func(node NodeID) bool { return !slices.Contains(request.LostNodes, node) }):
		return entry.Errorf(entry.CodeUnsafeChange, "nodes %s have lost data, and nodes %s have rebooted; if one of those disks is an old image, receipts after position %d may be lost, "+
			"which no node can rule out; %s", request.formatNodes(p.emptiedNodes...), request.formatNodes(p.rebootedNodes...), committed, remedy)
	}
	return nil
}

// checkPeers fails if a node that request does not name as lost holds data that log may lack.
func (p *RecoveryPlan) checkPeers(log resumedChain, request *RecoveryRequest) *entry.Error {
	for _, peer := range p.peers {
		if conflict := p.describeConflict(log, peer); conflict != "" && !slices.Contains(request.LostNodes, peer.node) {
			return entry.Errorf(entry.CodeUnsafeChange, "node %[1]s holds %[3]s that the log on node %[2]s, which ends at position %[4]d, is not known to include; "+
				"to discard them add --lost-node %[1]s, or to keep them stop %[2]s and add --lost-node %[2]s", request.formatNodes(peer.node), request.formatNodes(p.node), conflict, log.getEndPosition())
		}
	}
	return nil
}

// findCommittedPosition returns the last position of log that a stored record, a head or a peer's record proves committed.
// At any later position, another leader may have overwritten the entry on the lost replicas and issued a receipt.
func (p *RecoveryPlan) findCommittedPosition(log resumedChain, heads []proof.Head) uint64 {
	committed := log.getStoredPosition()
	advanceIfEqual := func(size uint64, expectedRoot entry.Hash) {
		if size > committed && size <= log.getEndPosition() {
			if root, err := log.computeRoot(size); err == nil && root == expectedRoot {
				committed = size
			}
		}
	}
	for _, head := range heads {
		advanceIfEqual(head.Size, head.Root)
	}
	for _, peer := range p.peers {
		advanceIfEqual(peer.position, peer.root)
	}
	return committed
}

// describeConflict names the data of peer that log may lack, or returns "".
func (p *RecoveryPlan) describeConflict(log resumedChain, peer peerRecords) string {
	isSameGeneration := peer.generation != 0 && peer.generation == p.version.generation
	isIncluded := peer.position == 0
	if !isIncluded && peer.position <= log.getEndPosition() {
		// During a backfill, old roots are unknown. Raft has then ordered the logs of one generation.
		root, err := log.computeRoot(peer.position)
		isIncluded = err == nil && root == peer.root || err != nil && isSameGeneration
	}
	switch {
	case !isIncluded:
		return fmt.Sprintf("records up to position %d", peer.position)
	case peer.salvagedPosition > log.getEndPosition():
		return fmt.Sprintf("records of a damaged store up to position %d", peer.salvagedPosition)
	case peer.generation != 0 && !isSameGeneration && peer.hasUnappliedEntries && p.version.generation != 0 && p.mayBeSuperseded:
		return fmt.Sprintf("entries of another recovery after position %d", peer.position)
	}
	return ""
}

// replayedLog is a replica's applied records, followed by those that the rest of its Raft log produces.
type replayedLog struct {
	shardID entry.Hash
	history History
	// frontier is that of the applied records. chainHashes and lastEvents describe the later ones.
	frontier    proof.Frontier
	chainHashes []entry.Hash
	lastEvents  map[entry.KeyHash]uint64
}

func (l *replayedLog) getEndPosition() uint64 {
	return l.frontier.GetSize() + uint64(len(l.chainHashes))
}

func (l *replayedLog) getStoredPosition() uint64 { return l.frontier.GetSize() }

func (l *replayedLog) computeRoot(size uint64) (entry.Hash, error) {
	frontier := l.frontier
	if size < frontier.GetSize() {
		return l.history.GetRoot(size)
	}
	for _, chainHash := range l.chainHashes[:size-frontier.GetSize()] {
		frontier.Append(chainHash)
	}
	return frontier.ComputeRoot(), nil
}

// findLastEvents is a LastEventFinder for a range that ends with the log.
func (l *replayedLog) findLastEvents(keyHashes []entry.KeyHash, from, _ uint64) (positions []uint64, err error) {
	if appliedCount := l.frontier.GetSize(); from > appliedCount {
		positions = make([]uint64, len(keyHashes))
	} else if positions, err = FindConfirmedEvents(l.history, l.shardID, keyHashes, from, appliedCount); err != nil {
		return nil, err
	}
	for i, keyHash := range keyHashes {
		if position := l.lastEvents[keyHash]; position >= from {
			positions[i] = position
		}
	}
	return positions, nil
}

func isProposal(e *raftpb.Entry) bool {
	return e.GetType() != raftpb.EntryConfChangeV2 && len(e.GetData()) > 0
}
