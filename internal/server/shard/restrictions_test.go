package shard

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestUnseenEntriesCountAsRestrictions(t *testing.T) {
	var tracker restrictionTracker
	for _, step := range []struct {
		position           uint64
		kind               entry.Kind
		reported, expected uint64
	}{
		{10, entry.KindEvents, 10, 9},
		{11, entry.KindGrant, 11, 9},
		{12, entry.KindEvents, 13, 13},
		{13, entry.KindTombstone, 12, 12},
		{14, entry.KindCheckpoint, 14, 13},
		{15, entry.KindRevoke, 15, 15},
		{16, entry.KindRotate, 16, 16},
		{30, entry.KindEvents, 30, 29},
	} {
		var record verifier.Record
		record.Position, record.Entry = step.position, &entry.Entry{Kind: step.kind}
		tracker.addRecords([]verifier.Record{record})
		if actual := tracker.getLastRestriction(step.reported); actual != step.expected {
			t.Errorf("after position %d, getLastRestriction(%d) = %d, expected %d", step.position, step.reported, actual, step.expected)
		}
	}
}
