package view

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestViewsAgreeAfterTheErasureOfAPin(t *testing.T) {
	for _, hasLaterEvent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.definition = Definition{
				Name: "pinned", Version: 1, ReduceErased: true,
				Reduce:       func(state []byte, event *Event) ([]byte, error) { return fmt.Appendf(state, "%s;", event.Payload), nil },
				GetRetention: func([]byte, string) time.Duration { return day },
				IsPinned:     func(state []byte) bool { return bytes.Contains(state, []byte("pin")) },
			}
			source := &blockedHistorySource{Source: f.newAttesterSource("delayed"), unblocked: make(chan struct{})}
			delayed, other := f.openView(source, Options{Attest: true}), f.openView(f.newAttesterSource("other"), Options{Attest: true})
			pinPosition, expected := f.admin.AppendEvent("plain", "k", "pin"), ""
			f.admin.AppendEvent("plain", "k", "e2")
			f.Log.AdvanceClock(2 * day)
			f.appendSnapshot(delayed, other)
			other.requireState("pin;e2;")
			f.openView(f.Source, Options{}).requireState("pin;e2;")

			if f.admin.EraseEvent("k", pinPosition, 0); hasLaterEvent {
				f.admin.AppendEvent("plain", "k", "e3")
				expected = "e3;"
			}
			other.requireState(expected)
			earlier, replayed := f.openView(f.Source, Options{}), f.openView(f.Source, Options{MinAttestationCount: 3})
			earlier.requireState(expected)
			checkpoint := f.appendSnapshot(other)
			delayed.getAtHead("other")
			close(source.unblocked)
			testutil.WaitUntil(t, "the checkpoint is attested", func() bool { return delayed.getStatus().AttestedCheckpoint == checkpoint })
			// A restore needs equal manifests from both attesters.
			restored := f.openView(f.Source, Options{})
			for index, v := range []*testView{delayed, earlier, replayed, restored} {
				if v.requireState(expected); v.computeDigestAtHead() != other.computeDigestAtHead() {
					t.Errorf("view %d has another digest", index)
				}
			}
			if actual := restored.getStatus().RestoredFrom; actual != checkpoint {
				t.Errorf("RestoredFrom = %d, expected %d", actual, checkpoint)
			}
		})
	}
}
