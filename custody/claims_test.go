package custody

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

// partyLog is a view of a log with a writer for each of the parties a, b and c, and for "" one without a party.
type partyLog struct {
	t       *testing.T
	source  *memorysource.Source
	view    *view.View
	writers map[string]*logtest.Writer
}

func newPartyLog(t *testing.T) *partyLog {
	l := &partyLog{t: t, source: memorysource.NewShard(logtest.NewLog(t)), writers: map[string]*logtest.Writer{}}
	for _, party := range []string{"", "a", "b", "c"} {
		l.writers[party] = l.source.Log.Admin.Delegate(entry.Grant{Subject: "writer", Party: party, Permissions: entry.PermissionAppend})
	}
	l.source.Publish()
	l.view = testutil.Must(view.OpenSources(NewDefinition(), map[entry.ShardName]viewsource.Source{viewtest.Shard: l.source}, view.Options{}))
	t.Cleanup(func() { _ = l.view.Close() })
	return l
}

func (l *partyLog) appendHandOver(party, key, holder string) uint64 {
	return l.writers[party].AppendEvent("moved", key, fmt.Sprintf(`{"holder":%q}`, holder))
}

func (l *partyLog) appendAggregation(party, action string, eventTime time.Time) {
	const parent, child = "container", "box"
	writer := l.writers[party]
	payload := fmt.Sprintf(`{"type":"AggregationEvent","eventTime":%q,"action":%q,"parentID":%q,"childEPCs":[%q]}`, eventTime.UTC().Format(time.RFC3339Nano), action, parent, child)
	writer.AppendEvents(writer.NewEvent("packing", parent, payload), writer.NewEvent("packing", child, payload))
}

func (l *partyLog) advanceClock() time.Time {
	l.source.Log.AdvanceClock(time.Second)
	return time.UnixMicro(l.source.Log.GetClock())
}

// requireHolder checks GetShipment and the holdings of every party, with and without Reader.OmitsSelfAssigned.
func (l *partyLog) requireHolder(key, expected string, hasAccess bool) *Shipment {
	l.t.Helper()
	l.source.Publish()
	ctx, position := l.t.Context(), l.source.Log.GetPosition()
	for _, omitsSelfAssigned := range []bool{false, true} {
		if omitsSelfAssigned && !hasAccess {
			expected = ""
		}
		reader := &Reader{Source: NewViewSource(l.view), Queries: []Query{{Shard: viewtest.Shard, MinPosition: position}}, OmitsSelfAssigned: omitsSelfAssigned}
		if shipment := testutil.Must(reader.GetShipment(ctx, key)); shipment.Holder != expected {
			l.t.Fatalf("with omitsSelfAssigned %t the holder of %s is %q, expected %q", omitsSelfAssigned, key, shipment.Holder, expected)
		}
		for _, party := range []string{"a", "b", "c"} {
			if keys := testutil.Must(reader.ListHoldings(ctx, party, "", 0)).Keys; slices.Contains(keys, key) != (party == expected) {
				l.t.Fatalf("with omitsSelfAssigned %t party %s holds %v, expected %s with %q", omitsSelfAssigned, party, keys, key, expected)
			}
		}
	}
	shipment, _, err := GetShipment(ctx, l.view, viewtest.Shard, key, position)
	testutil.RequireNoError(l.t, err)
	return shipment
}

func TestHandOverByAnotherPartyIsAClaim(t *testing.T) {
	l := newPartyLog(t)
	l.appendHandOver("", "box", "a")
	position := l.writers["b"].AppendEvent("moved", "box", `{"holder":"b","eventTime":"1999-01-01T00:00:00Z"}`)
	if claims := l.requireHolder("box", "a", true).Claims; len(claims) != 1 || claims[0].Party != "b" || claims[0].Position != position {
		t.Errorf("the claims are %+v, expected that of b at position %d", claims, position)
	}
	for range 2 * MaxFactCount {
		l.appendHandOver("b", "box", "b")
	}
	l.requireHolder("box", "a", true)
	position = l.appendHandOver("a", "box", "c")
	if claims := l.requireHolder("box", "c", true).Claims; len(claims) != 0 {
		t.Errorf("the claims are %+v, expected none after the hand-over", claims)
	}
	l.source.Log.Admin.EraseEvent("box", position, 0)
	l.requireHolder("box", "a", true)
}

func TestClaimAfterTheExpiryOfARowDoesNotCount(t *testing.T) {
	l := newPartyLog(t)
	l.writers[""].AppendEvent("delivered", "box", `{"holder":"a"}`)
	l.source.Log.AdvanceClock(2 * day)
	l.source.Log.AppendCheckpoint()
	l.appendHandOver("b", "box", "c")
	l.requireHolder("box", "a", true)
}

func TestPartyCannotWithdrawOrPreemptAnotherPartysEvent(t *testing.T) {
	const members = `"type":"ObjectEvent","eventTime":"2020-01-0%dT00:00:00Z","bizStep":"receiving","destinationList":[{"type":"possessing_party","destination":%q}]`
	l, first, second := newPartyLog(t), fmt.Sprintf(members, 1, "a"), fmt.Sprintf(members, 2, "c")
	l.writers[""].AppendEvent("receiving", "box", "{"+first+"}")
	l.writers["b"].AppendEvent("receiving", "box", "{"+first+errorDeclaration+"}")
	l.writers["b"].AppendEvent("receiving", "box", "{"+second+"}")
	l.requireHolder("box", "a", true)
	l.writers["a"].AppendEvent("receiving", "box", "{"+second+"}")
	l.requireHolder("box", "c", true)
	l.writers["a"].AppendEvent("receiving", "box", "{"+second+errorDeclaration+"}")
	l.requireHolder("box", "a", true)
}

func TestBackdatedUnpackingDoesNotReturnAShipment(t *testing.T) {
	l := newPartyLog(t)
	l.appendAggregation("", "ADD", l.advanceClock())
	l.appendHandOver("", "container", "b")
	earlierTime := l.advanceClock()
	l.advanceClock()
	l.appendHandOver("b", "container", "a")
	l.appendAggregation("b", "DELETE", earlierTime)
	l.requireHolder("box", "a", true)
}

// TestClaimsMatchAModel compares a box and its container with a state machine that applies each event on arrival.
func TestClaimsMatchAModel(t *testing.T) {
	type tenure struct {
		holder    string
		step      int
		hasAccess bool
	}
	parties := []string{"a", "b", "c", ""}
	for seed := range uint64(4) {
		l, random, tenures, isPacked := newPartyLog(t), rand.New(rand.NewPCG(seed, 0)), map[string]tenure{}, false
		assignHolder := func(party, key, holder string, step int) {
			tenures[key] = tenure{holder, step, holder != party || tenures[key].holder == party && tenures[key].hasAccess}
		}
		isAllowed := func(party, key string) bool {
			return party == "" || tenures[key].holder == "" || tenures[key].holder == party
		}
		l.writers[""].AppendEvents(l.writers[""].NewEvent("scanned", "box", "{}"), l.writers[""].NewEvent("scanned", "container", "{}"))
		for step := 1; step <= 25*int(seed+1); step++ {
			party, holder, key, now := parties[random.IntN(4)], parties[random.IntN(3)], []string{"box", "container"}[random.IntN(2)], l.advanceClock()
			switch random.IntN(7) {
			case 0:
				l.appendAggregation(party, "DELETE", now)
				isPacked = false
			case 1:
				if l.appendAggregation(party, "ADD", now); isAllowed(party, "box") {
					if isPacked = true; tenures["container"].step > tenures["box"].step {
						assignHolder(party, "box", tenures["container"].holder, tenures["container"].step)
					}
				}
			default:
				if l.appendHandOver(party, key, holder); isAllowed(party, key) {
					if assignHolder(party, key, holder, step); key == "container" && isPacked {
						assignHolder(party, "box", holder, step)
					}
				}
			}
			for _, key := range []string{"box", "container"} {
				l.requireHolder(key, tenures[key].holder, tenures[key].hasAccess)
			}
		}
	}
}

func TestPackingIntoAnotherPartysContainerRevealsNoHold(t *testing.T) {
	for _, test := range []struct {
		packingParty, containerHolder string
		isWithheld                    bool
	}{{"b", "a", true}, {"c", "a", true}, {"b", "", true}, {"b", "b", false}, {"a", "a", false}, {"", "a", false}} {
		l := newPartyLog(t)
		if test.containerHolder != "" {
			l.appendHandOver("", "container", test.containerHolder)
		}
		l.writers[""].AppendEvent("customs_hold.container", "container", "{}")
		l.advanceClock()
		l.appendHandOver("", "box", "b")
		l.appendAggregation(test.packingParty, "ADD", l.advanceClock())
		l.writers[""].AppendEvent("customs_hold.box", "box", "{}")
		if shipment := l.requireHolder("box", "b", true); len(shipment.Holds) != 2 || shipment.OmitsContainerHolds {
			t.Errorf("%+v: with read the shipment is %+v, expected both holds", test, shipment)
		}
		reader := &Reader{Source: NewViewSource(l.view), Queries: []Query{{Shard: viewtest.Shard}}, OmitsSelfAssigned: true}
		shipment := testutil.Must(reader.GetShipment(t.Context(), "box"))
		if (len(shipment.Holds) == 1) != test.isWithheld || shipment.OmitsContainerHolds != test.isWithheld || shipment.Holds[0].Name != "box" {
			t.Errorf("%+v: for the holder the shipment is %+v", test, shipment)
		}
	}
}
