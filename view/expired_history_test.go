package view

import (
	"context"
	"fmt"
	"iter"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// evictedRecordSource fails each read of a record whose position is in isEvicted.
type evictedRecordSource struct {
	viewsource.Source
	isEvicted map[uint64]bool
}

var errRecordEvicted = entry.Errorf(entry.CodeUnavailable, "the record is evicted and the object store is unavailable")

func (s evictedRecordSource) GetRecords(ctx context.Context, positions []uint64) ([]entry.Record, error) {
	for _, position := range positions {
		if s.isEvicted[position] {
			return nil, errRecordEvicted
		}
	}
	return s.Source.GetRecords(ctx, positions)
}

func (s evictedRecordSource) FindKeyRecords(ctx context.Context, keys [][]byte, to uint64) iter.Seq2[*client.Record, error] {
	return func(yield func(*client.Record, error) bool) {
		for record, err := range s.Source.FindKeyRecords(ctx, keys, to) {
			if err == nil && s.isEvicted[record.Position] {
				err = errRecordEvicted
			}
			if !yield(record, err) {
				return
			}
		}
	}
}

func TestCompleteRowsReadsOnlyKeysWithExpiredRows(t *testing.T) {
	for _, test := range []struct {
		keyCount          int
		tracksRemovedKeys bool
	}{{2, false}, {3, false}, {60, false}, {2, true}, {3, true}, {60, true}} {
		f, keyCount := newFixture(t), test.keyCount
		f.definition.TracksRemovedKeys = test.tracksRemovedKeys
		// Without the set, more rows than one round of searches covers need all of their histories.
		readsAllHistories := !test.tracksRemovedKeys && keyCount > maxConcurrentSearches
		source, expectedStates := evictedRecordSource{f.Source, map[uint64]bool{}}, map[string]string{}
		for index := range keyCount {
			key := fmt.Sprint("key", index)
			if index%7 == 2 {
				f.admin.AppendEvent("expiring", key, "old")
				f.Log.AdvanceClock(31 * day)
				expectedStates[key] = "old;"
			}
			if index%7 == 2 || index%3 == 0 {
				f.Log.AppendCheckpoint()
			}
			source.isEvicted[f.admin.AppendEvent("plain", key, "new")] = expectedStates[key] == "" && !readsAllHistories
			expectedStates[key] += "new;"
		}
		v, rows := f.openView(source, Options{}), map[string]Row{}
		for key := range expectedStates {
			rows[key] = v.getAtHead(key)
		}
		testutil.RequireNoError(t, v.CompleteRows(t.Context(), testShard, rows))
		for key, expected := range expectedStates {
			if state := string(rows[key].State); state != expected {
				t.Errorf("%s of %d keys has state %q, expected %q", key, keyCount, state, expected)
			}
		}
	}
}
