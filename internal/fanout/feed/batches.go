package feed

import (
	"context"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// A batch goes straight to every subscriber if it is at most maxLoneBytes, and minLoneInterval of log
// time after the previous one. Both depend only on the log, so all replicas stripe the same batches.
const (
	maxLoneBytes    = 8 << 10
	minLoneInterval = 20 * time.Millisecond
)

// Other batches are striped in groups, because each fragment costs a machine a packet and a wakeup. A
// group ends with the first batch in a new groupInterval of log time, or at maxGroupBytes.
const (
	groupInterval = 5 * time.Millisecond
	maxGroupBytes = 1 << 20
)

// Replica is the replica behind a Feed.
type Replica interface {
	// ReadPage returns stored records that start at from and end at or before to.
	ReadPage(ctx context.Context, from, to uint64) (*api.Page, error)
	// NewAnchoredPage returns a page without records, with what ties position last to the latest head.
	NewAnchoredPage(last uint64) (*api.Page, error)
	// GetSetIndex returns the size of the shard's newest replica set and the replica's index in it, or -1.
	GetSetIndex() (index, replicaCount int)
	// GetFeatureLevel returns the country's level.
	GetFeatureLevel() entry.FeatureLevel
}

// encodedBatch is an applied batch that awaits its head.
type encodedBatch struct {
	first, last                        uint64
	records                            []byte
	isStriped, endsGroup, hasTombstone bool
}

type batchQueue struct {
	mutex         sync.Mutex
	pending       []encodedBatch
	pendingBytes  int
	lastTimestamp int64
}

// AddBatch copies records that the replica has applied, so that subscribers get them from memory.
func (f *Feed) AddBatch(verified batch.Verified) {
	records := verified.GetRecords()
	if len(records) == 0 {
		return
	}
	encoded := encodedBatch{first: records[0].Position, last: records[len(records)-1].Position}
	if f.subscribers.countStreams() > 0 || f.broadcaster.memberCount.Load() > 0 {
		const maxOverheadBytes = 12
		byteCount := 0
		for index := range records {
			byteCount += maxOverheadBytes + len(records[index].Data)
		}
		encoded.records = make([]byte, 0, byteCount)
		for index := range records {
			encoded.records = entry.AppendRecord(encoded.records, records[index].Record)
			encoded.hasTombstone = encoded.hasTombstone || records[index].Entry.Kind == entry.KindTombstone
		}
	}
	queue := &f.batches
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	encoded.isStriped = len(encoded.records) > maxLoneBytes || records[0].Timestamp-queue.lastTimestamp < minLoneInterval.Microseconds()
	encoded.endsGroup = records[0].Timestamp/groupInterval.Microseconds() != queue.lastTimestamp/groupInterval.Microseconds()
	if queue.lastTimestamp = records[len(records)-1].Timestamp; encoded.records != nil && queue.pendingBytes < f.options.RetentionBytes {
		queue.pending, queue.pendingBytes = append(queue.pending, encoded), queue.pendingBytes+len(encoded.records)
	}
}

// takeThrough removes the batches that end at or before size.
func (q *batchQueue) takeThrough(size uint64) (taken []encodedBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.pending) > 0 && q.pending[0].last <= size {
		taken, q.pendingBytes = append(taken, q.pending[0]), q.pendingBytes-len(q.pending[0].records)
		q.pending[0], q.pending = encodedBatch{}, q.pending[1:]
	}
	return taken
}

// PublishHead serves the records up to size, that of the replica's latest head. Calls must not overlap.
func (f *Feed) PublishHead(size uint64) {
	for _, encoded := range f.batches.takeThrough(size) {
		message, err := f.options.Replica.NewAnchoredPage(encoded.last)
		if err != nil {
			// Subscribers meet the error when they read the records from storage.
			break
		}
		message.FirstPosition, message.RecordCount, message.Records = encoded.first, uint32(encoded.last-encoded.first+1), encoded.records
		if added := newPage(message); added.last > f.getCounters().position {
			added.isStriped, added.endsGroup = encoded.isStriped, encoded.endsGroup
			f.addPage(added, encoded.hasTombstone)
		}
	}
	f.advanceWithoutPages(size)
}
