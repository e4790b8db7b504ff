package custody

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/view"
)

// deliverLinkChange packs or unpacks, mostly along a hierarchy of modelKeys, so that chains of links form and end often.
func (m *custodyMachine) deliverLinkChange(t *rapid.T) {
	o := m.drawOccurrence(t)
	if o.parent != "" && rapid.IntRange(0, 3).Draw(t, "ignoresHierarchy") != 3 {
		parentIndex := rapid.IntRange(1, len(modelKeys)-1).Draw(t, "parentIndex")
		o.eventClass, o.parent = relationClasses[0], modelKeys[parentIndex]
		o.objects = modelKeys[parentIndex-min(len(o.objects), parentIndex) : parentIndex]
	}
	m.deliverOccurrence(t, o, 5)
}

func (m *custodyMachine) placeHold(t *rapid.T) {
	eventType := rapid.SampledFrom([]string{"customs_hold", "customs_hold.vet"}).Draw(t, "type")
	m.appendDeliveries(t, delivery{}, epcis.LogEvent{Key: rapid.SampledFrom(modelKeys[1:]).Draw(t, "key"), Type: eventType})
}

// releaseInheritedHold names an open hold under any key, which need not have inherited it.
func (m *custodyMachine) releaseInheritedHold(t *rapid.T) {
	reference := &model{deliveries: m.deliveries}
	if holds := reference.listOwnHolds(rapid.SampledFrom(modelKeys).Draw(t, "owner")); len(holds) != 0 {
		eventType := rapid.SampledFrom(holds).Draw(t, "hold").FormatInheritedReleaseType()
		m.appendDeliveries(t, delivery{}, epcis.LogEvent{Key: rapid.SampledFrom(modelKeys).Draw(t, "key"), Type: eventType})
	}
}

func newLimitedDefinition(maxFactCount int) view.Definition {
	definition := NewDefinition()
	definition.Reduce = func(state []byte, event *view.Event) ([]byte, error) {
		return reduceWithLimit(state, event, maxFactCount)
	}
	return definition
}

// The model evaluates every prefix of the log. A failure prints the -rapid.seed that reproduces it.
func TestInheritedHoldsMatchModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		definition := newLimitedDefinition(rapid.SampledFrom([]int{MaxFactCount, 1, 2}).Draw(t, "maxFactCount"))
		m := newCustodyMachine(t, definition, true, rapid.Bool().Draw(t, "hasExpiry"))
		actions := slices.Concat(slices.Repeat([]func(*rapid.T){m.deliverLinkChange}, 6), []func(*rapid.T){
			m.placeHold, m.deliverAgain, m.deliverAgain, m.releaseInheritedHold, m.placeHold, m.appendTypes, m.eraseDelivery, m.appendSnapshot,
		})
		m.deliverAtomically(t)
		for range 3 {
			for range 8 {
				if len(m.deliveries) == 0 {
					m.deliverNew(t)
				}
				rapid.SampledFrom(actions).Draw(t, "action")(t)
			}
			m.compareViews(t)
		}
		m.startViews(t)
		m.compareViews(t)
		m.compareMergedShards(t)
	})
}
