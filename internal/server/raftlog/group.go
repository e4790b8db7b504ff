package raftlog

import (
	"context"
	"sync"

	"github.com/ridgeway-exchange/chainlog/internal/server/wal"
)

// Group is one replica's part of the log. The replica numbers its writes from 1 in each process;
// replayed records count as write 0.
type Group struct {
	log    *Log
	number uint64
	// hasLostWrites does not change after Open.
	hasLostWrites bool

	mutex          sync.Mutex
	replayed       [][]byte
	requestRelease func(needsRewrite bool)
	// isReleaseRequested records a pending request, while the group has no owner.
	isReleaseRequested bool
	// spans lists the appends that are still needed, oldest first.
	spans []span
	// idleCheckCount counts the retention checks since a span was last released.
	idleCheckCount int
}

// span locates the records of one append.
type span struct {
	lastWrite     uint64
	firstSequence uint64
	// offset is Log.appendedBytes before the append.
	offset, byteCount int64
}

// HasLostWrites reports whether the log found a loss of synced records after the group's last replayed
// record was written. The owner's next record must preserve that fact.
func (g *Group) HasLostWrites() bool { return g.hasLostWrites }

// Append writes one nonempty record for each list of parts, the last of which is write number
// lastWrite. The parts must not change. It calls onDurable, which must not block, once they are synced, and never if the
// log fails. The sync may wait for Log.Flush.
func (g *Group) Append(writes [][][]byte, lastWrite uint64, onDurable func()) {
	records, byteCount := make([]wal.Record, len(writes)), int64(0)
	for i, parts := range writes {
		records[i] = wal.Record{Group: g.number, Parts: parts}
		for _, part := range parts {
			byteCount += int64(len(part))
		}
	}
	// The mutex keeps a retention check from seeing the records in the log but not in spans.
	g.mutex.Lock()
	defer g.mutex.Unlock()
	lastSequence := g.log.wal.AppendDeferred(records, true, func(err error) {
		if err == nil {
			onDurable()
		}
	})
	g.spans = append(g.spans, span{
		lastWrite: lastWrite, firstSequence: lastSequence + 1 - uint64(len(records)),
		offset: g.log.appendedBytes.Add(byteCount) - byteCount, byteCount: byteCount,
	})
}

// Release declares that the writes numbered below firstNeeded are no longer needed.
func (g *Group) Release(firstNeeded uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for len(g.spans) > 0 && g.spans[0].lastWrite < firstNeeded {
		g.spans, g.idleCheckCount = g.spans[1:], 0
	}
}

// Remove durably cancels all the group's records. If ctx ends first, that is durable once any later
// record is. The group must not be used afterwards.
func (g *Group) Remove(ctx context.Context) error {
	err := waitForResult(ctx, func(done func(error)) { g.log.wal.Append([]wal.Record{{Group: g.number}}, true, done) })
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	delete(g.log.groups, g.number)
	return err
}
