package shard

import (
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// restrictionTracker knows a range of the log in which no entry erases content or withdraws a permission.
// The zero value knows none.
type restrictionTracker struct {
	mutex sync.Mutex
	// The range follows after, and ends at through.
	after, through uint64
}

// addRecords takes consecutive records. Any that it has missed before them count as restrictions.
func (t *restrictionTracker) addRecords(records []verifier.Record) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range records {
		record := &records[index]
		if record.Position != t.through+1 {
			t.after = record.Position - 1
		}
		switch t.through = record.Position; record.Entry.Kind {
		case entry.KindEvents, entry.KindGrant, entry.KindReinstate, entry.KindTrackKeys, entry.KindAttest, entry.KindCheckpoint, entry.KindCutoff:
		default:
			t.after = record.Position
		}
	}
}

// getLastRestriction returns a position after which no entry up to position is a restriction.
func (t *restrictionTracker) getLastRestriction(position uint64) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if position > t.through {
		return position
	}
	return min(t.after, position)
}
