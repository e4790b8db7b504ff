package storage

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/rewrites"
)

// A rewrite reads the old object twice and the new one twice, and each copy again if there are two stores.
// Compaction and the scrub may take the other half of the maintenance budget.
const (
	rewriteReadCount     = 4
	rewriteBudgetDivisor = 2
)

func (a *Archiver) estimateNodeLoad() rewrites.NodeLoad {
	readCount := rewriteReadCount + 2*(a.shard.GetObjectStoreCount()-1)
	load := rewrites.NodeLoad{BytesPerSecond: float64(a.shard.store.options.MaintenanceBytesPerSecond) / float64(readCount*rewriteBudgetDivisor)}
	if a.log.objects.rewrites.GetQueuedBytes() == 0 {
		return load
	}
	for _, shard := range a.shard.store.listOpenShards() {
		if log, _ := shard.getLogs(); log != a.log {
			load.OtherBytes += log.objects.rewrites.GetQueuedBytes()
		}
	}
	return load
}

// checkErasureBeforeBase records whether a log that awaits its backfill has a tombstone whose deadline has passed.
// The replica erases in no object before that log until it has indexed them all.
func (a *Archiver) checkErasureBeforeBase() {
	l, options := a.log, &a.shard.store.options
	if l.base == 0 || options.ErasureDeadline == 0 {
		a.isOverdueBeforeBase.Store(false)
		return
	}
	if a.isOverdueBeforeBase.Load() {
		return
	}
	// The next step repeats a failed read.
	if positions, _ := l.findPositions(index.TableKind, makeKindTerm(entry.KindTombstone), l.base+1, l.getPosition(), 1); len(positions) > 0 {
		record, err := l.getRecord(positions[0])
		a.isOverdueBeforeBase.Store(err == nil && options.GetTime().Sub(time.UnixMicro(record.Timestamp)) > options.ErasureDeadline)
	}
}

// listOverdueNames requires a.mutex and the mutex of the log's objects.
func (a *Archiver) listOverdueNames() (names []string) {
	if a.isOverdueBeforeBase.Load() {
		names = append(names, a.log.getObjectPrefix())
	}
	for _, name := range a.log.objects.rewrites.ListOverdue() {
		if a.log.objects.pending[name.First] != 0 {
			names = append(names, a.log.getObjectPrefix()+name.String())
		}
	}
	return names
}
