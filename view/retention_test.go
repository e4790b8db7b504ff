package view

import (
	"bytes"
	"fmt"
	"testing"
	"time"
)

func TestStubbedRowOfSnapshotExpiresLikeLiveRow(t *testing.T) {
	for lastType, expected := range map[string]string{"scanned": "pin true;scanned false;", "unpin": ""} {
		f := newFixture(t)
		f.definition.Expiry, f.definition.ReduceErased = nil, true
		f.definition.Reduce = func(state []byte, event *Event) ([]byte, error) {
			return fmt.Appendf(state, "%s%s %t;", event.Type, event.Payload, event.IsErased), nil
		}
		f.definition.GetRetention = func(state []byte, _ string) time.Duration {
			if bytes.HasPrefix(state, []byte("pin")) && !bytes.Contains(state, []byte("unpin")) {
				return 0
			}
			return day
		}
		attesters := f.openAttesters()
		position := f.admin.AppendEvent("pin", "k", "content")
		checkpoint := f.appendSnapshot(attesters...)
		for _, attester := range attesters {
			_ = attester.Close()
		}
		live := f.openView(f.Source, Options{})
		live.requireState("pincontent false;")
		f.admin.AppendEvent(lastType, "k", "")
		f.Log.AdvanceClock(2 * day)
		f.Log.AppendCheckpoint()
		f.admin.EraseEvent("k", position, 0)
		f.Compact()
		restored := f.openView(f.Source, Options{})
		live.requireState(expected)
		if restored.requireState(expected); restored.getStatus().RestoredFrom != checkpoint {
			t.Errorf("RestoredFrom = %d, expected %d", restored.getStatus().RestoredFrom, checkpoint)
		}
	}
}
