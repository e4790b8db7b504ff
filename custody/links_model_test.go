package custody

import (
	"bytes"
	"context"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

// linkPlan is the erasure with links of some events of one key. It is a view.HistoryReducer.
type linkPlan struct {
	rules.LinkPlanner
	key    string
	eraser *logtest.Writer
	// events has the key's events that are not erased, and selected those of the plan.
	events, selected []entry.EventAddress
	// bound is that of a bounded target, or 0.
	bound uint64
}

func (p *linkPlan) AddEvent(event *view.Event) {
	if p.LinkPlanner.AddEvent((*rules.Event)(event)); !event.IsErased {
		p.events = append(p.events, entry.EventAddress{Position: event.Position, Index: event.Index})
	}
}

func (p *linkPlan) EraseKey(position uint64) {
	p.LinkPlanner.EraseKey(position)
	p.events = nil
}

func readLinkPlan(ctx context.Context, v *view.View, eraser *logtest.Writer, key string) *linkPlan {
	position := eraser.Log.GetPosition()
	testutil.Must(v.Get(ctx, viewtest.Shard, nil, position))
	return testutil.Must(view.ReadHistories(ctx, v, viewtest.Shard, []string{key}, position, func() *linkPlan { return &linkPlan{key: key, eraser: eraser} }))[key]
}

// selectEvent adds an event and its matches.
func (p *linkPlan) selectEvent(address entry.EventAddress) {
	for _, match := range append(p.ListMatches(address.Position, address.Index), address) {
		if !slices.Contains(p.selected, match) {
			p.selected = append(p.selected, match)
		}
	}
}

func (p *linkPlan) selectThrough(bound uint64) {
	p.bound = bound
	for _, address := range p.events {
		if address.Position <= bound {
			p.selectEvent(address)
		}
	}
}

// appendLinks appends the links that the key lacks, as writer.
func (p *linkPlan) appendLinks(writer *logtest.Writer) {
	for _, address := range p.selected {
		if payload, isStored := p.GetLink(address.Position, address.Index, writer.Grant); payload != nil && !isStored {
			writer.AppendEvent(entry.LinkType, p.key, string(payload))
		}
	}
}

func (p *linkPlan) appendTombstone() {
	keyHash, tombstone := entry.HashKey(p.eraser.Log.ID, []byte(p.key)), &entry.Tombstone{HasLinks: true}
	if p.bound != 0 {
		tombstone.Targets = []entry.Target{{KeyHash: keyHash, Position: p.bound, Index: entry.BoundedIndex}}
	}
	for _, address := range p.selected {
		if address.Position > p.bound {
			tombstone.Targets = append(tombstone.Targets, entry.Target{KeyHash: keyHash, Position: address.Position, Index: address.Index})
		}
	}
	if len(tombstone.Targets) != 0 {
		p.eraser.Append(entry.Entry{Kind: entry.KindTombstone, Tombstone: tombstone})
	}
}

// linkMachine adds erasures with links, which the model takes to change nothing but the count and the last event.
type linkMachine struct {
	*custodyMachine
	erasers []*logtest.Writer
}

func (m *linkMachine) drawPlan(t *rapid.T, key string, eraser *logtest.Writer) *linkPlan {
	m.Publish()
	plan := readLinkPlan(t.Context(), m.views[0], eraser, key)
	if len(plan.events) == 0 {
		return plan
	}
	if address := rapid.SampledFrom(plan.events).Draw(t, "event"); rapid.Bool().Draw(t, "isBounded") {
		plan.selectThrough(address.Position)
	} else {
		plan.selectEvent(address)
	}
	return plan
}

func (m *linkMachine) finishPlan(plan *linkPlan) {
	plan.appendTombstone()
	for _, d := range m.deliveries {
		if d.key != plan.key || d.isLinked || d.isErased || !slices.Contains(plan.selected, entry.EventAddress{Position: d.position, Index: d.index}) {
			continue
		}
		payload, _ := plan.GetLink(d.position, d.index, 0)
		if d.isLinked, d.hasLink = true, payload != nil; bytes.Contains(payload, []byte(`"loose"`)) {
			m.labeledTimes = append(m.labeledTimes, d.eventTime)
		}
	}
}

func (m *linkMachine) eraseWithLinks(t *rapid.T) {
	plan := m.drawPlan(t, rapid.SampledFrom(modelKeys).Draw(t, "key"), rapid.SampledFrom(m.erasers).Draw(t, "eraser"))
	plan.appendLinks(plan.eraser)
	m.finishPlan(plan)
}

// eraseConcurrently plans a second erasure of the key between the first one's links and its tombstone.
func (m *linkMachine) eraseConcurrently(t *rapid.T) {
	first := m.drawPlan(t, rapid.SampledFrom(modelKeys).Draw(t, "key"), m.erasers[0])
	first.appendLinks(first.eraser)
	second := m.drawPlan(t, first.key, rapid.SampledFrom(m.erasers).Draw(t, "eraser"))
	second.appendLinks(second.eraser)
	for _, plan := range rapid.Permutation([]*linkPlan{first, second}).Draw(t, "tombstones") {
		m.finishPlan(plan)
	}
}

// appendIneffectiveLinks appends those of an eraser that stops before its tombstone, or forged ones under another grant.
func (m *linkMachine) appendIneffectiveLinks(t *rapid.T) {
	plan := m.drawPlan(t, rapid.SampledFrom(modelKeys).Draw(t, "key"), m.erasers[0])
	if rapid.Bool().Draw(t, "isInterrupted") {
		plan.appendLinks(plan.eraser)
		return
	}
	for _, address := range plan.selected {
		if payload, _ := plan.GetLink(address.Position, address.Index, 0); payload != nil {
			forged := bytes.ReplaceAll(bytes.ReplaceAll(payload, []byte(`"to":"`), []byte(`"to":"forged`)), []byte(`"add"`), []byte(`"delete"`))
			m.writers[0].AppendEvent(entry.LinkType, plan.key, string(forged))
		}
	}
}

// eraseWithoutLinks erases a whole key, also up to a bound that a concurrent link follows, or an event that has no link.
func (m *linkMachine) eraseWithoutLinks(t *rapid.T) {
	erased := rapid.SampledFrom(m.deliveries).Draw(t, "delivery")
	if rapid.IntRange(0, 3).Draw(t, "scope") != 3 {
		if m.Log.Admin.EraseEvent(erased.key, erased.position, erased.index); !erased.isLinked {
			erased.isErased = true
		}
		return
	}
	bound := m.Log.GetPosition()
	m.Publish()
	plan := readLinkPlan(t.Context(), m.views[0], m.erasers[0], erased.key)
	plan.selectThrough(bound)
	plan.appendLinks(plan.eraser)
	plan.appendTombstone()
	m.Log.Admin.EraseThrough(erased.key, bound, false)
	m.removeKey(erased.key)
}

// compareWithoutRetention is compareViews for a model that knows no expiry, since links restart a row's retention.
func (m *linkMachine) compareWithoutRetention(t *rapid.T) {
	m.Publish()
	for _, d := range m.deliveries {
		d.isExpired, d.isPastRetention = false, false
	}
	reference, position := buildModel(m.deliveries), m.Log.GetPosition()
	expectedDigest := testutil.Must(m.views[0].ComputeDigest(t.Context(), viewtest.Shard, position))
	for viewIndex, v := range m.views {
		expectedHoldings := map[string][]string{}
		for _, key := range modelKeys {
			actual, _, err := GetShipment(t.Context(), v, viewtest.Shard, key, position)
			if removeUnmodeledFields(actual) != nil {
				expectedHoldings[actual.Holder] = append(expectedHoldings[actual.Holder], key)
			}
			expected, state := reference.getShipment(key), testutil.Must(rules.DecodeState(testutil.Must(v.Get(t.Context(), viewtest.Shard, []byte(key), position)).State))
			if !state.HasEvents() && m.hasExpiry && expected != nil {
				if expected.Holder, expected.HolderTime = "", (Shipment{}).HolderTime; !expected.IsOnCustomsHold {
					expected = nil
				}
			}
			if err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("view %d has\n%+v, %v; expected\n%+v", viewIndex, actual, err, expected)
			}
		}
		for _, party := range modelParties {
			if keys := listAllPages(t, v, party); !slices.Equal(keys, expectedHoldings[party]) {
				t.Fatalf("view %d lists %v for %s, expected %v", viewIndex, keys, party, expectedHoldings[party])
			}
		}
		if digest := testutil.Must(v.ComputeDigest(t.Context(), viewtest.Shard, position)); digest != expectedDigest {
			t.Fatalf("view %d has digest %+v, expected %+v", viewIndex, digest, expectedDigest)
		}
	}
}

// A failure prints the -rapid.seed that reproduces it.
func TestErasuresWithLinksMatchModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		definition := newLimitedDefinition(rapid.SampledFrom([]int{MaxFactCount, 1, 2}).Draw(t, "maxFactCount"))
		m := &linkMachine{custodyMachine: newCustodyMachine(t, definition, true, rapid.Bool().Draw(t, "hasExpiry"))}
		for _, subject := range []string{"eraser", "retention"} {
			m.erasers = append(m.erasers, m.Log.AddWriter(subject, entry.PermissionAppend|entry.PermissionErase))
		}
		actions := slices.Concat(slices.Repeat([]func(*rapid.T){m.deliverLinkChange, m.eraseWithLinks}, 3), []func(*rapid.T){
			m.deliverAgain, m.placeHold, m.deliverAgain, m.eraseConcurrently, m.appendIneffectiveLinks, m.appendSnapshot,
			m.eraseWithoutLinks, m.deliverWithoutTime, m.appendTypes, m.releaseInheritedHold,
		})
		m.deliverAtomically(t)
		for range 3 {
			for range 8 {
				if len(m.deliveries) == 0 {
					m.deliverNew(t)
				}
				rapid.SampledFrom(actions).Draw(t, "action")(t)
			}
			m.compareWithoutRetention(t)
		}
		m.startViews(t)
		m.compareWithoutRetention(t)
	})
}
