package replica

import (
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// Every receipt is on a quorum, but no replica can show that it still holds all that it acknowledged: after a
// reboot, an old disk image looks like the disk of a replica that lagged. So a recovery needs the answer of
// every node that may hold a replica, unless the operator has accepted its loss.

// listQuorumNodes returns the nodes that may be part of a quorum.
func (c *reportCollector) listQuorumNodes() []NodeID {
	nodes := c.config.Placement.listNodes()
	for _, m := range c.listCandidateMemberships() {
		nodes = append(nodes, listNodesOf(m.voters)...)
	}
	return listNodesOnce(nodes)
}

func (c *reportCollector) getReport(node NodeID, own *report) *report {
	if node == c.config.Node {
		return own
	}
	return c.answers[node]
}

// findQuorumNodes returns the nodes for which isCounted holds if they may contain a quorum that issues
// receipts, or else nil. isCounted gets a nil report for a node that has not answered.
func (c *reportCollector) findQuorumNodes(own *report, isCounted func(NodeID, *report) bool) []NodeID {
	nodes := slices.DeleteFunc(c.listQuorumNodes(), func(node NodeID) bool { return !isCounted(node, c.getReport(node, own)) })
	// A generation of which no answer knows may have any nodes of the open sets as its voters.
	if slices.ContainsFunc(c.config.Placement.Sets, func(set ReplicaSet) bool { return set.isOpen() && len(nodes) >= computeMajority(len(set.Nodes)) }) {
		return nodes
	}
	return c.findQuorumVoters(own, isCounted)
}

// findQuorumVoters is findQuorumNodes for the known memberships of this replica's generation.
func (c *reportCollector) findQuorumVoters(own *report, isCounted func(NodeID, *report) bool) []NodeID {
	newest := c.findNewestMembership()
	isCountedVoter := func(id uint64) bool {
		p := c.getReport(getNode(id), own)
		if p != nil && p.generation != own.generation && p.getDataThrough(p.last).generation != own.generation {
			p = &report{} // its data is from another generation, and says nothing about this one
		}
		if p != nil && p.hasLog && p.generation == own.generation && p.id != id && p.membership.version < newest.version && !newest.hasMember(p.id) {
			p = &report{} // its node has run under id, on another disk
		}
		return !isPlaceholder(id) && isCounted(getNode(id), p)
	}
	for _, m := range c.listCandidateMemberships() {
		if !m.isProvisional && m.hasQuorumOf(isCountedVoter) {
			return listNodesOf(slices.DeleteFunc(slices.Clone(m.voters), func(id uint64) bool { return !isCountedVoter(id) }))
		}
	}
	return nil
}

// coversEveryQuorum reports whether this replica and the answers hold every receipt, unless a disk is an old image,
// and whether they rule out a later recovery on another node.
func (c *reportCollector) coversEveryQuorum() bool {
	return c.findQuorumNodes(c.buildReport(), func(_ NodeID, p *report) bool {
		return p == nil || !p.hasAcknowledgedEntries || p.hasLastFreezer && p.lastFreezer != c.lastFreezer
	}) == nil
}

// checkAbsentNodes returns why the recovery needs a node that has not answered: it may hold the only
// copy of a receipt, or issue further ones with the other nodes that a freeze does not reach.
func (c *reportCollector) checkAbsentNodes(own *report) *entry.Error {
	request := &c.recovery.request
	isAbsent := func(node NodeID) bool { return node != c.config.Node && c.answers[node] == nil }
	if !slices.ContainsFunc(c.config.Placement.Sets, func(set ReplicaSet) bool {
		return set.isOpen() && len(slices.DeleteFunc(slices.Clone(set.Nodes), isAbsent)) >= computeMajority(len(set.Nodes))
	}) {
		return entry.Errorf(entry.CodeNoQuorum, "only %d of nodes %s answered node %s; start a majority of them, with empty disks if necessary, and run recover again",
			len(c.answers)+1, request.formatNodes(c.config.Placement.listNodes()...), request.formatNodes(c.config.Node))
	}
	isAwaited := func(node NodeID, _ *report) bool { return isAbsent(node) && !slices.Contains(request.LostNodes, node) }
	formatAwaited := func(nodes []NodeID) string {
		return request.formatNodes(slices.DeleteFunc(nodes, func(node NodeID) bool { return !isAwaited(node, nil) })...)
	}
	code, risk, names := entry.CodeNoQuorum, "be a quorum that still issues receipts", formatAwaited(c.findQuorumNodes(own, isAwaited))
	if names == "" {
		code, risk, names = entry.CodeUnsafeChange, "hold the only copy of receipts", formatAwaited(listNodesOnce(c.listQuorumNodes(), request.FormerNodes))
	}
	if names == "" {
		return nil
	}
	return entry.Errorf(code, "nodes %s do not answer node %s, and may %s; start or reconnect them, or if their disks are lost add --lost-node %s",
		names, request.formatNodes(c.config.Node), risk, names)
}

func hasLostData(_ NodeID, p *report) bool { return p != nil && !p.hasAcknowledgedEntries }

// mayHaveLostData also holds after a reboot, when the disk may be an old image.
func mayHaveLostData(node NodeID, p *report) bool {
	return hasLostData(node, p) || p != nil && p.isUnconfirmed
}

// findMostRecentReport returns the first of reports with the most recent data. A backup has no Raft
// index, so it outranks a log only once a RecoveryReview has found where that log ends.
func findMostRecentReport(reports []*report) *report {
	var bestLog, bestBackup *report
	for _, p := range reports {
		best, version := &bestLog, p.getDataThrough(p.last)
		if version.generation == 0 {
			best = &bestBackup
		}
		if *best == nil || (*best).getDataThrough((*best).last).isBefore(version) {
			*best = p
		}
	}
	if bestLog == nil || bestBackup != nil && bestLog.hasEndPosition && bestLog.endPosition < bestBackup.position {
		return bestBackup
	}
	return bestLog
}

func (q *RecoveryRequest) formatNodes(nodes ...NodeID) string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = q.GetNodeName(node)
	}
	return strings.Join(names, ",")
}
