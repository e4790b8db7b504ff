package shard

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// diskFullRetryDelay is the retry hint of an entry that is refused for lack of space.
	diskFullRetryDelay = time.Second
	minFreeBytes       = storage.MinFreeBytes
	// finalEntryBytes of entries are stored even then, which keeps quiet shards current.
	finalEntryBytes = 8 << 20
	// diskBytesPerEntryByte covers the write-ahead log, the segment and the index.
	diskBytesPerEntryByte = 3
)

// spaceBudget divides the bytes of entries that a node's followers store. It applies above the reserve
// too, since a lagging replica can receive more than the reserve between two checks of the disk.
type spaceBudget struct {
	mutex          sync.Mutex
	isBelowReserve bool
	// isFinal is set while the disk is too full for a renewal.
	isFinal        bool
	remainingBytes int64
	// usedBytes holds what each shard has taken since the budget was last renewed. It is nil before the first time.
	usedBytes map[entry.ShardName]int64
}

// takeBytes admits byteCount bytes. Below the reserve, the shard must then have used no more than remains, so that
// a busy shard leaves room for the others. After a refusal, the shard gets nothing until the budget is renewed.
func (b *spaceBudget) takeBytes(name entry.ShardName, byteCount int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isBelowReserve {
		// The first message after a renewal fits at any size.
		if b.usedBytes != nil && b.remainingBytes <= 0 {
			return false
		}
		b.remainingBytes -= byteCount
		return true
	}
	if b.usedBytes[name] > b.remainingBytes-2*byteCount {
		b.usedBytes[name] = math.MaxInt64
		return false
	}
	b.usedBytes[name] += byteCount
	b.remainingBytes -= byteCount
	return true
}

func (b *spaceBudget) isRenewable() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return !b.isFinal
}

// SetFreeBytes sets how many more bytes of entries the node's followers store.
// The first call must precede Open.
func (e *Environment) SetFreeBytes(freeBytes int64, isBelowReserve bool) {
	b := &e.followerSpace
	b.mutex.Lock()
	defer b.mutex.Unlock()
	wasBelowReserve := b.isBelowReserve
	b.isBelowReserve, b.isFinal = isBelowReserve, isBelowReserve && freeBytes <= minFreeBytes
	if !b.isFinal || !wasBelowReserve {
		b.remainingBytes, b.usedBytes = max(freeBytes-minFreeBytes, 0)/diskBytesPerEntryByte+finalEntryBytes, map[entry.ShardName]int64{}
	} else {
		b.remainingBytes = min(b.remainingBytes, finalEntryBytes)
	}
}

// admitMessage reports whether a Raft message has no entries, or the replica has room for them.
func (s *Runner) admitMessage(data []byte) bool {
	if s.env.Monitor.GetPeer(s.env.Self).Space < replica.SpaceBelowReserve {
		// The budget is renewed with each check of the disk, so it may count all messages, which saves decoding them.
		return s.admitIntoReserve(len(data)) || !replica.IsAppendMessage(data)
	}
	return !replica.IsAppendMessage(data) || s.admitIntoReserve(len(data))
}

// admitIntoReserve reports whether the replica has room for byteCount bytes of the leader's entries.
func (s *Runner) admitIntoReserve(byteCount int) bool {
	return s.name.IsRegistry() || s.status.Load().IsLeader || s.env.followerSpace.takeBytes(s.name, int64(byteCount))
}

// waitForBudget admits byteCount bytes of a catch-up, after a renewal of the budget if necessary. It fails if the disk is too full for one.
func (s *Runner) waitForBudget(byteCount int) error {
	for !s.admitIntoReserve(byteCount) {
		if !s.env.followerSpace.isRenewable() {
			return errNoSpaceToCatchUp
		}
		if !wait.Sleep(s.ctx, spacePollInterval) {
			return s.ctx.Err()
		}
	}
	return nil
}

// admitFetched is waitForBudget for each of records after storedPosition. A repeated catch-up fetches the earlier ones again.
func (s *Runner) admitFetched(records []batch.Record, storedPosition uint64) error {
	for i := range records {
		if records[i].Position > storedPosition {
			if err := s.waitForBudget(len(records[i].Data)); err != nil {
				return err
			}
		}
	}
	return nil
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
// Nor are the fillers that they wait for.
func (s *Runner) refuseWithoutSpace(submissions []replica.Submission) []replica.Submission {
	belowReserve := s.checkSpace(replica.SpaceBelowReserve)
	// The registry is small, and changing it is one way to relieve a full disk.
	if belowReserve == nil || s.name.IsRegistry() {
		s.exemptSequences.resetCounts()
		return submissions
	}
	exhausted := s.checkSpace(replica.SpaceExhausted)
	s.exemptSequences.recordSubmissions(submissions)
	var failures []replica.Failure
	submissions = slices.DeleteFunc(submissions, func(submission replica.Submission) bool {
		refusal := belowReserve
		switch submitted := &submission.Prepared.Entry; {
		case submitted.Kind.IsExemptFromReserve(), s.exemptSequences.admitFiller(submitted):
			refusal = nil
		case submitted.Kind == entry.KindGrant:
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

// rewriteIfItFits runs in the raft task. A large rewrite that finds no space would stall the write-ahead log of every
// shard, and take all that is freed for it. A small one fits the ballast.
func (s *Runner) rewriteIfItFits() {
	byteCount, committedBytes := s.replica.CountRewriteBytes()
	// A committed entry takes its size again in a segment, and no file is freed before the other shards have rewritten their entries too.
	otherBytes := max(s.env.Log.CountNeededBytes()-s.log.CountNeededBytes(), 0)
	requiredBytes := byteCount + committedBytes + otherBytes + smallSyncBytes
	if byteCount < smallSyncBytes || s.env.Log.HasSpaceFor(requiredBytes/2) { // HasSpaceFor doubles its argument.
		s.replica.Rewrite()
		return
	}
	s.env.deferredRewriteBytes.Store(requiredBytes)
	if s.syncs.rewriteRetry == nil {
		s.syncs.rewriteRetry = time.AfterFunc(spacePollInterval, func() { s.syncs.requestRelease(true) })
	} else {
		s.syncs.rewriteRetry.Reset(spacePollInterval)
	}
}

// TakeDeferredRewriteBytes returns the free space that the latest deferred rewrite of a Raft log needs, or 0 if there was none since the last call.
func (e *Environment) TakeDeferredRewriteBytes() int64 { return e.deferredRewriteBytes.Swap(0) }
