package view

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

func newPinningDefinition() Definition {
	return Definition{
		Name: "pinned", Version: 1, ReduceErased: true,
		Reduce:       func(state []byte, event *Event) ([]byte, error) { return fmt.Appendf(state, "%s;", event.Payload), nil },
		GetRetention: func([]byte, string) time.Duration { return day },
		IsPinned:     func(state []byte) bool { return bytes.Contains(state, []byte("pin")) },
	}
}

func TestViewsAgreeAfterTheErasureOfAPin(t *testing.T) {
	for _, hasLaterEvent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.definition = newPinningDefinition()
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

// firstReadBlockedSource blocks only its first read of a key history.
type firstReadBlockedSource struct {
	blockedHistorySource
	hasRead atomic.Bool
}

func (s *firstReadBlockedSource) ReadHistory(ctx context.Context, keyHash entry.KeyHash, from, to uint64, consume func(viewsource.History) error) error {
	if s.hasRead.Swap(true) {
		return s.Source.ReadHistory(ctx, keyHash, from, to, consume)
	}
	return s.blockedHistorySource.ReadHistory(ctx, keyHash, from, to, consume)
}

func TestAttestersAgreeIfADeadlinePassesDuringARebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.definition = newPinningDefinition()
		source := &firstReadBlockedSource{blockedHistorySource: blockedHistorySource{Source: f.newAttesterSource("delayed")}}
		delayed, other := f.openView(source, Options{Attest: true}), f.openView(f.newAttesterSource("other"), Options{Attest: true})
		pinPosition := f.admin.AppendEvent("plain", "k", "pin")
		f.admin.AppendEvent("plain", "k", "e2")
		delayed.requireState("pin;e2;")
		f.admin.EraseEvent("k", pinPosition, 0)
		other.requireState(";e2;")
		testutil.WaitUntil(t, "the rebuild has started", source.hasRead.Load)
		f.appendSnapshot(delayed, other)

		f.Log.AdvanceClock(2 * day)
		checkpoint := f.appendSnapshot(delayed, other)
		restored := f.openView(f.Source, Options{})
		if restored.requireState(""); restored.getStatus().RestoredFrom != checkpoint {
			t.Errorf("RestoredFrom = %d, expected %d", restored.getStatus().RestoredFrom, checkpoint)
		}
	})
}
