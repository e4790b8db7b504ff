package view

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// newLinkDefinition has a state that shows erased events, and what each link's original, the preceding position, was erased by.
// An event of type "keep" prevents the expiry until its whole key is erased, like a hold.
func newLinkDefinition() Definition {
	return Definition{
		Name: "links", Version: 1, ReduceErased: true, ReduceLinks: true, MinRetention: day,
		Reduce: func(state []byte, event *Event) ([]byte, error) {
			if event.Type == entry.LinkType && event.FindErasure != nil && event.FindErasure(event.Position-1, 0).HasLinks {
				state = fmt.Appendf(state, "by%d ", event.FindErasure(event.Position-1, 0).Position)
			}
			return fmt.Appendf(state, "%s:%s;", event.Type, event.Payload), nil
		},
		GetRetention: func(state []byte, _ string) time.Duration {
			if bytes.Contains(state, []byte("keep")) {
				return 0
			}
			return day
		},
		IsPinned: func(state []byte) bool { return bytes.Contains(state, []byte("pin")) },
	}
}

func TestBoundedTargetKeepsLaterEvents(t *testing.T) {
	for hasLinks, expected := range map[bool]string{false: "chainlog.link:l;plain:c;", true: "keep:;plain:;by6 chainlog.link:l;plain:c;"} {
		testutil.RunBubble(t, func(t *testing.T) {
			f := newFixture(t)
			f.definition = newLinkDefinition()
			live := f.openView(f.Source, Options{})
			f.admin.AppendEvent("keep", "k", "a")
			bound := f.admin.AppendEvent("plain", "k", "b")
			f.admin.AppendEvent(entry.LinkType, "k", "l")
			f.admin.AppendEvent("plain", "k", "c")
			live.getAtHead("k")
			position := f.admin.EraseThrough("k", bound, hasLinks)
			live.requireState(expected)
			f.Compact()
			f.openView(f.Source, Options{}).requireState(expected)

			// A history up to a position before the tombstone has only stubs, so the tombstone applies early.
			for _, to := range []uint64{position - 1, position} {
				histories := testutil.Must(ReadHistories(t.Context(), live.View, testShard, []string{"k"}, to, func() *stateReducer { return new(stateReducer) }))
				if actual := string(histories["k"].state); actual != expected {
					t.Errorf("the history up to position %d gives %q, expected %q", to, actual, expected)
				}
			}
		})
	}
}

type stateReducer struct{ state []byte }

func (r *stateReducer) AddEvent(event *Event) {
	r.state, _ = newLinkDefinition().Reduce(r.state, event)
}
func (r *stateReducer) EraseKey(uint64) { r.state = nil }

func TestLinksChangeNoRowWithoutReduceLinks(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f := newFixture(t)
		live := f.openView(f.Source, Options{})
		bound := f.admin.AppendEvent("plain", "k", "a")
		f.admin.AppendEvent(entry.LinkType, "k", "link")
		f.admin.AppendEvent("plain", "k", "b")
		live.requireState("a;b;")
		f.admin.EraseThrough("k", bound, true)
		live.requireState("b;")
	})
}

// The views differ in when they get histories, and in whether they ever saw the erased bodies.
func TestViewsAgreeAfterBoundedTargetsAndLinks(t *testing.T) {
	// With seed 848, a bounded target removes a restarted row that then gets an event.
	for offset := range uint64(40) {
		seed := 830 + offset
		testutil.RunBubble(t, func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 1))
			f.definition = newLinkDefinition()
			source := &blockedHistorySource{Source: f.Source, unblocked: make(chan struct{})}
			delayed, live := f.openView(source, Options{}), f.openView(f.newAttesterSource("live"), Options{Attest: true})
			other := f.openView(f.newAttesterSource("other"), Options{Attest: true})
			positions := []uint64{f.admin.AppendEvent("plain", "k0", "a")}
			for range 50 {
				key, recent := fmt.Sprint("k", random.IntN(2)), positions[max(0, len(positions)-1-random.IntN(4))]
				switch choice := random.IntN(12); {
				case choice < 2:
					f.Log.AdvanceClock(time.Duration(random.IntN(3)) * day)
					f.appendSnapshot(live, other)
				case choice < 4:
					f.admin.EraseThrough(key, recent, random.IntN(3) == 0)
				case choice < 5:
					f.admin.EraseEvent(key, recent, 0)
				default:
					eventType := []string{"plain", "plain", "plain", entry.LinkType, "keep"}[random.IntN(5)]
					positions = append(positions, f.admin.AppendEvent(eventType, key, []string{"pin", "a", "b"}[random.IntN(3)]))
				}
				live.getAtHead(key)
			}
			f.Compact()
			replayed, restored := f.openView(f.Source, Options{IgnoreSnapshots: true}), f.openView(f.Source, Options{})
			close(source.unblocked)
			views := []*testView{delayed, other, replayed, restored}
			if index := slices.IndexFunc(views, func(v *testView) bool { return v.computeDigestAtHead() != live.computeDigestAtHead() }); index >= 0 {
				t.Errorf("view %d has another digest with seed %d", index, seed)
			}
		})
	}
}
