package replica

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// replayer applies batches to a disposable Applier, whose new records are not stored.
type replayer struct {
	applier *Applier
	// findStored covers the positions up to storedCount, and lastEvents the later ones.
	findStored  LastEventFinder
	storedCount uint64
	lastEvents  map[entry.KeyHash]uint64
}

func newReplayer(applier *Applier, findStored LastEventFinder) *replayer {
	return &replayer{applier: applier, findStored: findStored, storedCount: applier.point.Position, lastEvents: map[entry.KeyHash]uint64{}}
}

// applyBatch resolves the conditions of batch, applies it and returns its records.
func (r *replayer) applyBatch(batch Batch) ([]verifier.Record, error) {
	if err := r.applier.ResolveConditions(&batch, r.findLastEvents); err != nil {
		return nil, err
	}
	records := r.applier.Apply(batch).Verified.GetRecords()
	for _, record := range records {
		for _, event := range record.Entry.Events {
			r.lastEvents[event.KeyHash] = record.Position
		}
	}
	return records, nil
}

// findLastEvents is a LastEventFinder for a range that ends with the last replayed record.
func (r *replayer) findLastEvents(keyHashes []entry.KeyHash, from, _ uint64) (positions []uint64, err error) {
	if from > r.storedCount {
		positions = make([]uint64, len(keyHashes))
	} else if positions, err = r.findStored(keyHashes, from, r.storedCount); err != nil {
		return nil, err
	}
	for i, keyHash := range keyHashes {
		if position := r.lastEvents[keyHash]; position >= from {
			positions[i] = position
		}
	}
	return positions, nil
}
