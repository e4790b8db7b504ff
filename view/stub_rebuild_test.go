package view

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// newStubFixture returns a shard whose snapshot has the row "k", and a function that erases that row's only event.
func newStubFixture(t *testing.T) (_ *fixture, eraseEvent func()) {
	f := newFixture(t)
	f.definition.Expiry, f.definition.ReduceErased, f.definition.MinRetention = nil, true, day
	f.definition.Reduce = func(state []byte, event *Event) ([]byte, error) {
		return fmt.Appendf(state, "%s%s;", event.Type, event.Payload), nil
	}
	f.definition.GetRetention = func(state []byte, _ string) time.Duration {
		if bytes.HasPrefix(state, []byte("pin")) && !bytes.Contains(state, []byte("unpin")) {
			return 0
		}
		return day
	}
	attesters := f.openAttesters()
	position := f.admin.AppendEvent("pin", "k", "content")
	f.appendSnapshot(attesters...)
	for _, attester := range attesters {
		testutil.RequireNoError(t, attester.Close())
	}
	return f, func() { f.admin.EraseEvent("k", position, 0); f.Compact() }
}

func TestViewServesOtherKeysWhileTheHistoryOfAStubIsUnavailable(t *testing.T) {
	for _, lastType := range []string{"", "scanned", "unpin"} {
		testutil.RunBubble(t, func(t *testing.T) {
			f, eraseEvent := newStubFixture(t)
			live := f.openView(f.Source, Options{})
			live.requireState("pincontent;")
			if lastType != "" {
				f.admin.AppendEvent("scanned", "k", "1")
			}
			if eraseEvent(); lastType != "" {
				f.admin.AppendEvent(lastType, "k", "2")
			}
			f.Log.AdvanceClock(day / 2)
			f.Log.AppendCheckpoint()
			f.Publish()
			source := &blockedHistorySource{Source: f.Source, unblocked: make(chan struct{})}
			restored := f.openView(source, Options{})
			if restored.getAtHead("other"); restored.getStatus().RestoredFrom == 0 {
				t.Fatal("RestoredFrom is 0, expected a start from the snapshot")
			}
			_, err := restored.Get(t.Context(), testShard, []byte("k"), 0)
			testutil.RequireCode(t, err, entry.CodeNotReady)
			close(source.unblocked)
			for range 2 {
				if restored.computeDigestAtHead() != live.computeDigestAtHead() {
					t.Errorf("the row has state %q, expected %q", restored.getAtHead("k").State, live.getAtHead("k").State)
				}
				f.Log.AdvanceClock(day)
				f.Log.AppendCheckpoint()
			}
		})
	}
}

func TestViewStartsWhileTheHistoryOfAStubThatMayHaveExpiredIsUnavailable(t *testing.T) {
	for lastType, expected := range map[string]string{"scanned": "pin;scanned;", "unpin": ""} {
		testutil.RunBubble(t, func(t *testing.T) {
			f, eraseEvent := newStubFixture(t)
			eraseEvent()
			f.admin.AppendEvent(lastType, "k", "")
			f.Log.AdvanceClock(2 * day)
			position := f.Log.AppendCheckpoint()
			f.Publish()
			source := &blockedHistorySource{Source: f.Source, unblocked: make(chan struct{})}
			restored := f.openView(source, Options{})
			_, err := restored.Get(t.Context(), testShard, []byte("other"), position)
			close(source.unblocked)
			restored.requireState(expected)
			testutil.ExpectFailure(t, "is replaying (position", err)
		})
	}
}

func TestReadThatWaitsForAHistoryNamesItsFailure(t *testing.T) {
	for key, elapsed := range map[string]time.Duration{"k": 0, "other": 2 * day} {
		testutil.RunBubble(t, func(t *testing.T) {
			f, eraseEvent := newStubFixture(t)
			eraseEvent()
			f.admin.AppendEvent("scanned", "k", "")
			f.Log.AdvanceClock(elapsed)
			position := f.Log.AppendCheckpoint()
			f.Publish()
			_, err := f.openView(unavailableHistorySource{f.Source}, Options{}).Get(t.Context(), testShard, []byte(key), position)
			if testutil.RequireCode(t, err, entry.CodeNotReady); !strings.Contains(err.Error(), "the history of a row with an erased event is unavailable") {
				t.Errorf("err = %v, expected the failure of the history", err)
			}
		})
	}
}
