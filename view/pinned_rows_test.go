package view

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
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
		testutil.RunBubble(t, func(t *testing.T) {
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
	testutil.RunBubble(t, func(t *testing.T) {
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

// requireCreations checks that ListCreationsAfter lists each row once.
func requireCreations(t *testing.T, v *testView) {
	t.Helper()
	shardName := v.getStatus().Shard
	rowCount, listedCount := testutil.Must(v.ComputeDigest(t.Context(), shardName, 0)).RowCount, 0
	testutil.Must(v.ReadAt(t.Context(), Positions{shardName: 0}, func(reader *Reader) error {
		for creations := reader.ListCreationsAfter(shardName, 0); len(creations) != 0; {
			listedCount += len(creations)
			creations = reader.ListCreationsAfter(shardName, creations[len(creations)-1].Position)
		}
		return nil
	}))
	if listedCount != rowCount {
		t.Errorf("ListCreationsAfter listed %d rows, expected %d", listedCount, rowCount)
	}
}

func TestViewsAgreeOnRowsThatContinuePastTheirDeadlines(t *testing.T) {
	for seed := range uint64(12) {
		testutil.RunBubble(t, func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			f.definition = newPinningDefinition()
			source := &blockedHistorySource{Source: f.newAttesterSource("delayed"), unblocked: make(chan struct{})}
			delayed, other := f.openView(source, Options{Attest: true}), f.openView(f.newAttesterSource("other"), Options{Attest: true})
			var eventKeys []string
			var positions []uint64
			for stepIndex := range 60 {
				key := fmt.Sprint("k", random.IntN(3))
				switch choice := random.IntN(8); {
				case stepIndex == 15 && seed%4 == 0:
					// Later events belong to the next page.
					for range eventsPerPage/entry.MaxEvents + 1 {
						f.admin.AppendEvents(slices.Repeat([]entry.Event{entry.NewEvent("plain", []byte("filler"), nil)}, entry.MaxEvents)...)
						f.admin.EraseKey("filler")
					}
				case stepIndex == 25:
					f.appendSnapshot(delayed, other)
				case choice < 2:
					if f.Log.AdvanceClock(2 * day); random.IntN(4) != 0 {
						f.Log.AppendCheckpoint()
					}
				case choice < 5 && stepIndex > 25:
					index := random.IntN(len(positions))
					f.admin.EraseEvent(eventKeys[index], positions[index], 0)
				default:
					eventKeys, positions = append(eventKeys, key), append(positions, f.admin.AppendEvent("plain", key, []string{"pin", "a", "b"}[random.IntN(3)]))
				}
				other.getAtHead(key)
				delayed.getAtHead("other")
			}
			earlier, replayed := f.openView(f.Source, Options{}), f.openView(f.newAttesterSource("replayed"), Options{Attest: true, MinAttestationCount: 4})
			replayed.getAtHead("other")
			// A restore needs equal manifests, and so equal pages, from both attesters.
			checkpoint := f.appendSnapshot(other, replayed)
			restored := f.openView(f.Source, Options{})
			close(source.unblocked)
			for index, v := range []*testView{other, delayed, earlier, replayed, restored} {
				if v.computeDigestAtHead() != other.computeDigestAtHead() {
					t.Errorf("view %d has another digest with seed %d", index, seed)
				}
				requireCreations(t, v)
			}
			if actual := restored.getStatus().RestoredFrom; actual != checkpoint {
				t.Errorf("RestoredFrom = %d with seed %d, expected %d", actual, seed, checkpoint)
			}
		})
	}
}
