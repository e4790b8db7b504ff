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
	// minFreeBytes of the reserve are kept from followers, so that their node can store the registry
	// change that moves a shard away.
	minFreeBytes = 48 << 20
	// finalEntryBytes of entries are stored even then, which keeps quiet shards current.
	finalEntryBytes = 8 << 20
	// diskBytesPerEntryByte covers the write-ahead log, the segment and the index.
	diskBytesPerEntryByte = 3
)

// SetFreeBytes sets how many more bytes of entries the node's followers store while it is below its reserve.
func (e *Environment) SetFreeBytes(freeBytes int64, isBelowReserve bool) {
	if freeBytes > minFreeBytes || !isBelowReserve || !e.hasMeasuredSpace {
		e.remainingEntryBytes.Store(max(freeBytes-minFreeBytes, 0)/diskBytesPerEntryByte + finalEntryBytes)
	} else if e.remainingEntryBytes.Load() > finalEntryBytes {
		e.remainingEntryBytes.Store(finalEntryBytes)
	}
	e.hasMeasuredSpace = true
}

func (s *Runner) isBelowReserve() bool {
	return s.env.Monitor.GetPeer(s.env.Self).Space >= replica.SpaceBelowReserve
}

// admitIntoReserve reports whether a replica below the reserve has room for byteCount bytes of the leader's entries.
func (s *Runner) admitIntoReserve(byteCount int) bool {
	return s.name.IsRegistry() || s.status.Load().IsLeader || s.env.remainingEntryBytes.Add(-int64(byteCount)) >= 0
}

// checkSpace fails if this node is at level, or if a voter is and the live others are no majority.
func (s *Runner) checkSpace(level replica.SpaceLevel) *entry.Error {
	voters, availableCount := s.status.Load().Voters, 0
	var fullNodes []replica.NodeID
	for _, node := range voters {
		if state := s.env.Monitor.GetPeer(node); state.Space >= level {
			fullNodes = append(fullNodes, node)
		} else if state.IsAlive {
			availableCount++
		}
	}
	if len(fullNodes) == 0 || availableCount > len(voters)/2 && !slices.Contains(fullNodes, s.env.Self) {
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
