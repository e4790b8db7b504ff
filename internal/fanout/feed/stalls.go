package feed

import (
	"maps"
	"slices"
	"time"
)

// updateReachabilities finds the silent members: those that have not reported position, the last one that was sent,
// and have reported nothing else for reportTimeout.
func (s *memberSet) updateReachabilities(position uint64) {
	now := time.Now()
	s.silentCount = 0
	for _, current := range s.members {
		if latest := current.busy.Load(); current.report.Load().GetNewestPosition() >= position {
			current.reportDueSince = now
		} else if latest != nil && latest.receivedAt.After(current.reportDueSince) {
			current.reportDueSince = latest.receivedAt
		}
		isSilent, state := now.Sub(current.reportDueSince) > reportTimeout, relayReached
		if isSilent {
			s.silentCount++
		}
		if current.relay != nil {
			current.relay.setReportDelay(now.Sub(current.reportDueSince))
			if state = current.relay.getReachability(); current.isNew {
				state = max(state, relayUnknown)
			}
		}
		if isSilent != current.isSilent || state != current.reachability {
			current.isSilent, current.reachability, s.needsReshape = isSilent, state, true
		}
	}
}

// penalizeStalledMembers penalizes both ends of each edge at which a stripe stops short of position, or only the parent if
// most of its edges do. A member that has a penalty causes none, so that one faulty member cannot displace every relay.
func (s *memberSet) penalizeStalledMembers(trees []*tree, position uint64) {
	now := time.Now()
	s.updateLoads(now)
	failedRelays := make([][]uint64, len(trees))
	for index, checked := range trees {
		failedRelays[index] = s.listFailedRelays(checked, index, position)
	}
	// The order matters, since a penalty keeps a member from causing one.
	for _, id := range slices.Sorted(maps.Keys(s.members)) {
		current := s.members[id]
		wasUnpenalized := now.Sub(current.stalledAt) >= penaltyDuration
		for index, checked := range trees {
			if !s.isEdgeStalled(checked, index, current, position) {
				continue
			}
			// A member that reports nothing newer in any stripe is itself paused or cut off.
			parent, isReachable := s.members[checked.Parents[id]], current.report.Load().GetNewestPosition() >= position
			if !isReachable || !slices.Contains(failedRelays[index], checked.Parents[id]) {
				current.stalledAt = now
			}
			if wasUnpenalized && parent != nil && isReachable {
				parent.stalledAt = now
			}
		}
	}
	// Penalties also expire.
	s.needsReshape = true
}

// isEdgeStalled reports whether child lacks position in checked, although its parent has it.
func (s *memberSet) isEdgeStalled(checked *tree, treeIndex int, child *member, position uint64) bool {
	parentID, isAttached := checked.Parents[child.id]
	parent := s.members[parentID]
	return isAttached && !child.hasReceived(treeIndex, position) && (parent == nil || parent.hasReceived(treeIndex, position))
}

// listFailedRelays returns the IDs of the members whose edges to at least two machines, and to more than half of those that they
// feed, are stalled. Their children relay other stripes, so penalizing those would make all trees take the same substitutes at once.
func (s *memberSet) listFailedRelays(checked *tree, treeIndex int, position uint64) (ids []uint64) {
	type edge struct {
		parentID     uint64
		childMachine string
	}
	stalledEdges := map[edge]bool{}
	for id, child := range s.members {
		if parent := s.members[checked.Parents[id]]; parent != nil && parent.machine != child.machine {
			key := edge{parent.id, child.machine}
			stalledEdges[key] = stalledEdges[key] || s.isEdgeStalled(checked, treeIndex, child, position)
		}
	}
	edgeCounts, stalledCounts := map[uint64]int{}, map[uint64]int{}
	for key, isStalled := range stalledEdges {
		if edgeCounts[key.parentID]++; isStalled {
			stalledCounts[key.parentID]++
		}
	}
	for id, stalledCount := range stalledCounts {
		if stalledCount > max(1, edgeCounts[id]/2) {
			ids = append(ids, id)
		}
	}
	return ids
}
