package raftlog

import (
	"bytes"
	"context"

	"github.com/ridgeway-exchange/chainlog/internal/server/wal"
)

// copyUnopenedGroups answers the release requests of groups without an owner. A recovery of the registry may
// have lost their shards, so that none ever comes, and their records may be the last copy.
func (l *Log) copyUnopenedGroups(ctx context.Context) error {
	for _, group := range l.listGroups() {
		if err := waitForResult(ctx, group.copyReplayedRecords); err != nil {
			return err
		}
	}
	return nil
}

// copyReplayedRecords moves the records to the end of the log if isReleaseRequested is set, and calls done once they
// are durable. Without space the request stays pending, because a full disk would stall every group.
func (g *Group) copyReplayedRecords(done func(error)) {
	g.mutex.Lock()
	isRequested, byteCount := g.isReleaseRequested, g.sumSpans()
	g.mutex.Unlock()
	l := g.log
	if !isRequested || !l.wal.HasSpaceFor(byteCount) {
		done(nil)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isReleaseRequested { // OpenGroup has passed the request to an owner
		done(nil)
		return
	}
	// The first record cancels the originals. One Append is atomic, so a crash leaves them or the whole copy.
	records := []wal.Record{{Group: g.number}}
	for i, data := range g.replayed {
		g.replayed[i] = bytes.Clone(data) // a replayed record shares its memory with its whole file
		records = append(records, wal.Record{Group: g.number, Data: g.replayed[i]})
	}
	if g.hasLostWrites {
		identity := l.identity
		identity.GroupWithLostWrites = g.number
		records = append(records, identity.encodeRecord())
	}
	lastSequence := l.wal.Append(records, true, done)
	g.spans = []span{{firstSequence: lastSequence + 1 - uint64(len(records)), offset: l.appendedBytes.Add(byteCount) - byteCount, byteCount: byteCount}}
	g.isReleaseRequested, g.idleCheckCount = false, 0
}

// ReturnRecords undoes the OpenGroup that returned records, so that the next one returns them too.
// The owner must not have appended or released any record.
func (g *Group) ReturnRecords(records [][]byte) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// The owner may have received a release request.
	g.replayed, g.requestRelease, g.isReleaseRequested = records, nil, len(records) > 0
}

// ListUnopenedGroups returns the numbers of the groups that have records and no owner.
func (l *Log) ListUnopenedGroups() (numbers []uint64) {
	for _, group := range l.listGroups() {
		group.mutex.Lock()
		if len(group.replayed) > 0 {
			numbers = append(numbers, group.number)
		}
		group.mutex.Unlock()
	}
	return numbers
}
