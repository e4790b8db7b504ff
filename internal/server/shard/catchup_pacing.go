package shard

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// catchUpPacer limits a catch-up from records to replica.CatchUpBytesPerSecond more than the shard grows. A shard that
// does not grow may be waiting for this replica, and has no appends to delay. The zero value is ready.
type catchUpPacer struct {
	// peerSize is the peers' largest signed size at fetchedAt, the time of the last batch.
	peerSize  uint64
	fetchedAt time.Time
	// excessBytes is how far the catch-up was then ahead of its limit.
	excessBytes float64
}

// computeDelay returns how long to pause after a batch of records.
func (p *catchUpPacer) computeDelay(now time.Time, records []verifier.Record, peerSize uint64) time.Duration {
	previous := *p
	if *p = (catchUpPacer{peerSize: peerSize, fetchedAt: now}); peerSize <= previous.peerSize || len(records) == 0 {
		return 0
	}
	byteCount, seconds := float64(countDataBytes(records)), max(now.Sub(previous.fetchedAt), time.Millisecond).Seconds()
	bytesPerSecond := replica.CatchUpBytesPerSecond + float64(peerSize-previous.peerSize)*byteCount/float64(len(records))/seconds
	// No batch waits for longer than its own bytes take.
	p.excessBytes = min(max(previous.excessBytes+byteCount-bytesPerSecond*seconds, 0), byteCount)
	return time.Duration(p.excessBytes / bytesPerSecond * float64(time.Second))
}

func countDataBytes(records []verifier.Record) (byteCount int) {
	for i := range records {
		byteCount += len(records[i].Data)
	}
	return byteCount
}
