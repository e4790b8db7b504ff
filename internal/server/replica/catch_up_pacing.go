package replica

import (
	"slices"
	"time"
)

// CatchUpBytesPerSecond is how much faster than the log grows a replica receives what it has missed, while the others commit
// without it. At full speed it would fill the links and CPUs of the very majority that issues the receipts
// (journal/decisions/leave-out-the-slowest.md).
const CatchUpBytesPerSecond = 32 << 20

// catchUpQueue holds the leader's appends to one follower. To the Raft library they are in flight, so maxInflightBytes bounds them.
type catchUpQueue struct {
	appends []queuedAppend
	// An append is sent once it trails the commit index by at least minGapBytes, which was last lowered at advancedAt.
	minGapBytes int64
	advancedAt  time.Duration
}

type queuedAppend struct {
	Message
	// offset is that of the log before the append's entries.
	offset uint64
}

// sendAppend sends message, the append to id after previousIndex, once the follower's catch-up allows it.
func (l *leaderState) sendAppend(id, previousIndex uint64, message Message) {
	queue := &l.getFollower(id).catchUp
	queue.appends = append(queue.appends, queuedAppend{message, l.log.getOffset(previousIndex)})
	l.releaseAppends(id, queue)
}

// releaseAllAppends sends the appends that have become due.
func (l *leaderState) releaseAllAppends() {
	for index := range l.followers {
		if follower := &l.followers[index]; len(follower.catchUp.appends) > 0 {
			l.releaseAppends(follower.id, &follower.catchUp)
		}
	}
}

func (l *leaderState) releaseAppends(id uint64, queue *catchUpQueue) {
	queue.minGapBytes -= min(queue.minGapBytes, int64((l.now.Monotonic-queue.advancedAt).Seconds()*CatchUpBytesPerSecond))
	queue.advancedAt = l.now.Monotonic
	count := 0
	for ; count < len(queue.appends); count++ {
		gapBytes := int64(l.log.getOffset(l.state.commit) - queue.appends[count].offset)
		if gapBytes > maxLagBytes && gapBytes < queue.minGapBytes && l.commitsWithout(id) {
			break
		}
		queue.minGapBytes = max(queue.minGapBytes, gapBytes-maxMessageBytes)
		l.effects.Messages = append(l.effects.Messages, queue.appends[count].Message)
	}
	queue.appends = slices.Delete(queue.appends, 0, count)
}

// commitsWithout reports whether a quorum without excluded is alive and has nearly all committed entries.
func (l *leaderState) commitsWithout(excluded uint64) bool {
	return l.membership.hasQuorumOf(func(id uint64) bool {
		// isCaughtUp would add a missing follower, and so move the others.
		return id == l.state.id || id != excluded && slices.ContainsFunc(l.followers, func(f followerState) bool { return f.id == id }) && l.isCaughtUp(id)
	})
}
