package shard

import (
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

const (
	// diskFullRetryDelay is the retry hint of an entry that is refused for lack of space.
	diskFullRetryDelay = time.Second
	// maxReserveEntryBytes bounds the entries that a node below reserve_bytes stores without a majority needing it.
	maxReserveEntryBytes = 8 << 20
)

// findFullVoters returns the voters at level, and whether the live others are a majority.
func (s *Runner) findFullVoters(level replica.SpaceLevel) (fullNodes []replica.NodeID, hasMajority bool) {
	voters, availableCount := s.status.Load().Voters, 0
	for _, node := range voters {
		if state := s.env.Monitor.GetPeer(node); state.Space >= level {
			fullNodes = append(fullNodes, node)
		} else if state.IsAlive {
			availableCount++
		}
	}
	return fullNodes, availableCount > len(voters)/2
}

// isBelowReserve also renews the node's maxReserveEntryBytes once its disk has space.
func (s *Runner) isBelowReserve() bool {
	isBelow := s.env.Monitor.GetPeer(s.env.Self).Space >= replica.SpaceBelowReserve
	if !isBelow && s.env.reserveEntryBytes.Load() > 0 {
		s.env.reserveEntryBytes.Store(0)
	}
	return isBelow
}

// admitIntoReserve reports whether a replica below the reserve should store byteCount bytes of the
// leader's entries. While the other voters take events without it, those would fill its disk, and
// its node could then not even store the registry change that moves the shard away.
func (s *Runner) admitIntoReserve(byteCount int) bool {
	_, hasMajority := s.findFullVoters(replica.SpaceBelowReserve)
	return !hasMajority || s.name.IsRegistry() || s.status.Load().IsLeader || s.env.reserveEntryBytes.Add(int64(byteCount)) <= maxReserveEntryBytes
}

// checkSpace fails if this node is at level, or if a voter is and the live others are no majority.
func (s *Runner) checkSpace(level replica.SpaceLevel) *entry.Error {
	fullNodes, hasMajority := s.findFullVoters(level)
	if len(fullNodes) == 0 || hasMajority && !slices.Contains(fullNodes, s.env.Self) {
		return nil
	}
	err := entry.Errorf(entry.CodeOverloaded, "the disk is full on nodes %v of shard %s, which keep the rest of reserve_bytes for revocations and tombstones; free some space",
		s.listNodeNames(fullNodes), s.name)
	err.RetryAfter = diskFullRetryDelay
	return err
}

// refuseWithoutSpace refuses the submissions that the shard's disks are too full for, and returns the
// others. Entries that end access or erase content are never refused: the reserve exists for them.
func (s *Runner) refuseWithoutSpace(submissions []replica.Submission) []replica.Submission {
	belowReserve := s.checkSpace(replica.SpaceBelowReserve)
	// The registry is small, and changing it is one way to relieve a full disk.
	if belowReserve == nil || s.name.IsRegistry() {
		return submissions
	}
	exhausted := s.checkSpace(replica.SpaceExhausted)
	var failures []replica.Failure
	submissions = slices.DeleteFunc(submissions, func(submission replica.Submission) bool {
		refusal := belowReserve
		switch submission.Prepared.Entry.Kind {
		case entry.KindRevoke, entry.KindRotate, entry.KindTombstone:
			refusal = nil
		case entry.KindGrant:
			refusal = exhausted
		}
		if refusal != nil {
			failures = append(failures, replica.Failure{Tag: submission.Tag, Err: refusal})
		}
		return refusal != nil
	})
	s.queue.Complete(nil, failures)
	return submissions
}
