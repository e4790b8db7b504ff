package shard

import (
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// diskFullRetryDelay is the retry hint of an entry that is refused for lack of space.
const diskFullRetryDelay = time.Second

// checkSpace fails if this node is at level, or if so many voters are that the others are no majority.
func (s *Runner) checkSpace(level replica.SpaceLevel) *entry.Error {
	voters := s.status.Load().Voters
	var fullNodes []replica.NodeID
	for _, node := range voters {
		if s.env.Monitor.GetPeer(node).Space >= level {
			fullNodes = append(fullNodes, node)
		}
	}
	if len(fullNodes) == 0 || !slices.Contains(fullNodes, s.env.Self) && len(voters)-len(fullNodes) > len(voters)/2 {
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
