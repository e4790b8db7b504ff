package erasure

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

const (
	countryShard    entry.ShardName = "nl"
	portShard       entry.ShardName = "nl/rtm"
	secondPortShard entry.ShardName = "nl/ams"
)

var holdTypes = []string{"customs_hold.vet", "customs_hold.police"}

// holdScenario is a random history of a few keys, which no other scenario uses.
type holdScenario struct {
	t      *testing.T
	random *rand.Rand
	keys   []string
	// packings has the members of each EPCIS event so far, and events the address of each log event.
	packings []string
	events   []client.EventReference
	// steps describes the history for a failure.
	steps []string
	// addedHoldErr reports that an erasure with links has added a hold across shards.
	addedHoldErr error
}

func newHoldScenario(t *testing.T, seed uint64, index int) *holdScenario {
	s := &holdScenario{t: t, random: rand.New(rand.NewPCG(seed, uint64(index)))}
	for _, name := range []string{"container", "pallet", "item"} {
		s.keys = append(s.keys, fmt.Sprintf("urn:%s:%d", name, index))
	}
	return s
}

func chooseElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (s *holdScenario) drawPacking(isInitial bool) string {
	// A parent mostly precedes its child in keys, so that chains are common and cycles possible.
	parentIndex := s.random.IntN(len(s.keys) - 1)
	parent, child := s.keys[parentIndex], chooseElement(s.random, s.keys[parentIndex+1:]...)
	if s.random.IntN(12) == 0 {
		parent, child = child, parent
	}
	action := chooseElement(s.random, "ADD", "ADD", "OBSERVE", "DELETE", "DELETE", "DELETE")
	if isInitial {
		action = "ADD"
	}
	children := fmt.Sprintf(`"childEPCs":[%q]`, child)
	if choice := s.random.IntN(6); choice == 0 {
		children = fmt.Sprintf(`"childQuantityList":[{"epcClass":%q%s}]`, child, chooseElement(s.random, "", `,"quantity":1`, `,"quantity":2`))
	} else if choice < 3 && action == "DELETE" {
		children = `"childEPCs":[]`
	}
	// The year 2100 follows the log's time. Events that differ only in the gate match loosely.
	return fmt.Sprintf(`"type":%q,"action":%q,"eventTime":"%d-01-01T00:00:00Z","parentID":%q,%s,"readPoint":{"id":"https://id.gs1.org/414/4012345000016?gate=1"}`,
		chooseElement(s.random, "AggregationEvent", "AggregationEvent", "AggregationEvent", "AssociationEvent"), action,
		chooseElement(s.random, 2000+len(s.packings), 2000+len(s.packings), 2000+s.random.IntN(5), 2100), parent, children)
}

func (s *holdScenario) drawEvents() []entry.Event {
	var members string
	switch choice := s.random.IntN(12); {
	case choice < 4 || len(s.packings) == 0:
		members = s.drawPacking(len(s.packings) < 2)
		s.packings = append(s.packings, members)
	case choice < 8:
		members = chooseElement(s.random, s.packings...)
		if s.random.IntN(3) == 0 {
			members = strings.Replace(members, "gate=1", chooseElement(s.random, "gate=2", "gate=3"), 1)
		}
		members += chooseElement(s.random, "", declaration)
	default:
		eventType := chooseElement(s.random, holdTypes[0], holdTypes[0], holdTypes[1], "customs_release.vet", "scanned")
		key := chooseElement(s.random, s.keys[0], chooseElement(s.random, s.keys...))
		s.steps = append(s.steps, eventType+" "+key)
		return []entry.Event{{Type: eventType, Key: []byte(key)}}
	}
	s.steps = append(s.steps, members)
	document := testutil.Must(epcis.ReadDocument(strings.NewReader(`{"type":"EPCISDocument","epcisBody":{"eventList":[{` + members + `}]}}`)))
	return slices.Collect(document.MapEntries(0))[0].Events
}

func (s *holdScenario) appendEvents(writer *client.Writer, shard entry.ShardName, entryCount int) {
	for range entryCount {
		events := s.drawEvents()
		receipt := testutil.Must(writer.Append(s.t.Context(), events...))
		s.steps[len(s.steps)-1] += fmt.Sprintf(" at %d of %s", receipt.Position, shard)
		for index := range events {
			s.events = append(s.events, client.EventReference{Shard: shard, Position: receipt.Position, Index: &index})
		}
	}
}

func (s *holdScenario) drawRequest(shards []entry.ShardName) (request client.ErasureRequest) {
	request.IsPortOnly, request.Shards = true, chooseElement(s.random, shards, shards[:1], shards[len(shards)-1:])
	if s.random.IntN(4) == 0 {
		request.RemovableHolds = client.RemovableHolds{chooseElement(s.random, holdTypes...)}
	}
	request.Links = chooseElement(s.random, client.LinksKept, client.LinksDropped)
	events := slices.DeleteFunc(slices.Clone(s.events), func(event client.EventReference) bool { return !slices.Contains(request.Shards, event.Shard) })
	isByKey, description := s.random.IntN(2) == 0 || len(events) == 0, fmt.Sprintf("erase in %v with %v and link mode %d:", request.Shards, request.RemovableHolds, request.Links)
	for range chooseElement(s.random, 1, 1, 2) {
		if isByKey {
			request.Keys = append(request.Keys, chooseElement(s.random, s.keys...))
			description += " " + request.Keys[len(request.Keys)-1]
		} else {
			event := chooseElement(s.random, events...)
			request.Events, description = append(request.Events, event), description+fmt.Sprintf(" %d.%d of %s", event.Position, *event.Index, event.Shard)
		}
	}
	s.steps = append(s.steps, description)
	return request
}

// listHolds returns the type of each hold that get shows for a key in a shard, by a description of the three.
func (s *holdScenario) listHolds(v *view.View, shards []entry.ShardName) map[string]string {
	ctx, holds := s.t.Context(), map[string]string{}
	bounds := map[entry.ShardName]client.Query{}
	for _, shard := range shards {
		bounds[shard] = client.Query{To: testutil.Must(v.GetClient().GetConfirmedHead(ctx, shard, 0)).Size}
		testutil.Must(v.Get(ctx, shard, nil, bounds[shard].To))
	}
	for _, shard := range shards {
		for _, key := range s.keys {
			shipment, _, err := custody.GetShipment(ctx, v, shard, key, 0)
			testutil.RequireNoError(s.t, err)
			for index := 0; shipment != nil && index < len(shipment.Holds); index++ {
				// A query applies only the releases of its shard and of that shard's predecessor.
				queried := map[entry.ShardName]client.Query{shard: bounds[shard], countryShard: bounds[countryShard]}
				hold, isOpen, err := custody.ResolveHold(ctx, v.GetClient(), queried, shipment.Holds[index])
				if testutil.RequireNoError(s.t, err); isOpen {
					holds[fmt.Sprintf("%s in %s has the hold at %d of %s", key, shard, hold.Position, hold.Shard)] = "customs_hold." + hold.Name
				}
			}
		}
	}
	return holds
}

// erasureCounts has the number of erasures by whether the check refused them, and by whether they changed a hold that was not named.
type erasureCounts map[[2]bool]int

// eraseRandomTargets saves a random erasure, also if the check refuses it. It fails if the check accepts one that changes a hold.
func (s *holdScenario) eraseRandomTargets(v *view.View, shards []entry.ShardName, counts erasureCounts) error {
	ctx, request := s.t.Context(), s.drawRequest(shards)
	hasLinks := request.Links == client.LinksKept
	listUnnamedHolds := func() map[string]string {
		holds := s.listHolds(v, shards)
		maps.DeleteFunc(holds, func(_, eventType string) bool { return !hasLinks && slices.Contains(request.RemovableHolds, eventType) })
		return holds
	}
	before, isChanged := listUnnamedHolds(), false
	plans, refusal := v.GetClient().PlanErasureRequest(ctx, request)
	if refusal != nil && (hasLinks || len(before) == 0) {
		s.t.Fatalf("an erasure with links or without a hold is refused with %v, after\n%s", refusal, strings.Join(s.steps, "\n"))
	} else if refusal != nil {
		testutil.RequireCode(s.t, refusal, entry.CodeUnsafeChange)
		permissive := request
		permissive.RemovableHolds = holdTypes
		plans = testutil.Must(v.GetClient().PlanErasureRequest(ctx, permissive))
	}
	for _, index := range s.random.Perm(len(plans)) {
		for _, result := range testutil.Must(client.AppendErasures(ctx, v.GetClient(), plans[index:index+1]))[0] {
			testutil.RequireNoError(s.t, result.Err)
		}
		// The erasure can be interrupted after any shard.
		after := listUnnamedHolds()
		if hasLinks && len(shards) > 1 && !maps.Equal(before, after) {
			s.addedHoldErr = fmt.Errorf("an erasure with links added a hold, after\n%s", strings.Join(s.steps, "\n"))
		}
		if !hasLinks || len(shards) > 1 {
			// The erasure of an unpacking without its link can add a hold.
			maps.DeleteFunc(after, func(description, _ string) bool { return before[description] == "" })
		}
		if isChanged = isChanged || !maps.Equal(before, after); refusal == nil && isChanged {
			return fmt.Errorf("an accepted erasure changed the holds from\n%v to\n%v in %s, after\n%s", before, after, plans[index].Shard, strings.Join(s.steps, "\n"))
		}
	}
	counts[[2]bool{refusal != nil, isChanged}]++
	return nil
}

func TestNoAcceptedErasureChangesAHoldThatIsNotNamed(t *testing.T) {
	t.Parallel()
	const seed, scenarioCount = 1, 80
	cluster, ctx := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, NodeCount: 1, ReplicaCount: 1}), t.Context()
	scenarios, counts := make([]*holdScenario, scenarioCount), erasureCounts{}
	for index := range scenarios {
		scenarios[index] = newHoldScenario(t, seed, index)
	}
	var shards []entry.ShardName
	var failures []error
	for _, shard := range []entry.ShardName{countryShard, portShard, secondPortShard} {
		if shards = append(shards, shard); shard != countryShard {
			cluster.MustRun("", "shard", "create", string(shard))
			testutil.Must(cluster.Client.GetRegistry(ctx, "nl"))
		}
		v := testutil.Must(view.Open(ctx, cluster.Client, custody.NewDefinition(), shards, view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: 5 * time.Minute}))
		t.Cleanup(func() { _ = v.Close() })
		writer := cluster.Client.NewWriter(shard, client.WriterOptions{})
		t.Cleanup(writer.Close)
		for _, s := range scenarios {
			s.appendEvents(writer, shard, 1+s.random.IntN(7))
			for range chooseElement(s.random, map[entry.ShardName][]int{countryShard: {0, 0, 1}, portShard: {3}, secondPortShard: {1}}[shard]...) {
				failures = append(failures, s.eraseRandomTargets(v, shards, counts))
				s.appendEvents(writer, shard, s.random.IntN(3))
			}
		}
	}
	testutil.RequireNoError(t, errors.Join(failures...))
	for _, s := range scenarios {
		failures = append(failures, s.addedHoldErr)
	}
	// A link matches a declaration in another shard only loosely, so the key may still be in the withdrawn packing's container.
	testutil.ExpectFailure(t, "an erasure with links added a hold", errors.Join(failures...))
	// The check refuses for any hold that get shows, so also some erasures that change nothing.
	acceptedCount, neededCount, needlessCount := counts[[2]bool{false, false}], counts[[2]bool{true, true}], counts[[2]bool{true, false}]
	t.Logf("%d accepted, %d refusals that kept a hold, %d others", acceptedCount, neededCount, needlessCount)
	if acceptedCount < scenarioCount || neededCount < scenarioCount/4 || needlessCount > neededCount {
		t.Errorf("%d erasures were accepted, and %d of %d refused ones changed a hold", acceptedCount, neededCount, neededCount+needlessCount)
	}
}

// eraseTwoRandomTargets plans two random erasures, and only then saves both. It reports whether the check has accepted two beside a hold.
func (s *holdScenario) eraseTwoRandomTargets(v *view.View, shards []entry.ShardName) bool {
	var plans []client.ErasurePlan
	ctx, acceptedCount, mayAddHolds := s.t.Context(), 0, len(shards) > 1
	for attempt := 0; attempt < 6 && acceptedCount < 2; attempt++ {
		request := s.drawRequest(shards)
		request.RemovableHolds = nil
		if accepted, err := v.GetClient().PlanErasureRequest(ctx, request); err == nil {
			plans, acceptedCount, mayAddHolds = append(plans, accepted...), acceptedCount+1, mayAddHolds || request.Links == client.LinksDropped
		} else {
			testutil.RequireCode(s.t, err, entry.CodeUnsafeChange)
			s.steps[len(s.steps)-1] += " (refused)"
		}
	}
	before := s.listHolds(v, shards)
	for _, index := range s.random.Perm(len(plans)) {
		for _, result := range v.GetClient().AppendErasure(ctx, &plans[index]) {
			testutil.RequireNoError(s.t, errors.Join(result.Err, result.CheckErr))
		}
	}
	after := s.listHolds(v, shards)
	// As for one erasure, only those with links in one shard are certain to add no hold.
	maps.DeleteFunc(after, func(description, _ string) bool { return mayAddHolds && before[description] == "" })
	if !maps.Equal(before, after) {
		s.t.Errorf("two accepted erasures changed the holds from\n%v to\n%v, after\n%s", before, after, strings.Join(s.steps, "\n"))
	}
	return acceptedCount == 2 && len(before) != 0
}

func TestNoTwoAcceptedErasuresChangeAHoldTogether(t *testing.T) {
	t.Parallel()
	const seed, scenarioCount = 1, 60
	cluster, ctx := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, NodeCount: 1, ReplicaCount: 1}), t.Context()
	scenarios := make([]*holdScenario, scenarioCount)
	for index := range scenarios {
		scenarios[index] = newHoldScenario(t, seed, index)
	}
	var shards []entry.ShardName
	for _, shard := range []entry.ShardName{countryShard, portShard} {
		if shards = append(shards, shard); shard == portShard {
			cluster.MustRun("", "shard", "create", string(shard))
			testutil.Must(cluster.Client.GetRegistry(ctx, "nl"))
		}
		v := testutil.Must(view.Open(ctx, cluster.Client, custody.NewDefinition(), shards, view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: 5 * time.Minute}))
		t.Cleanup(func() { _ = v.Close() })
		writer, pairCount := cluster.Client.NewWriter(shard, client.WriterOptions{}), 0
		t.Cleanup(writer.Close)
		for _, s := range scenarios {
			s.appendEvents(writer, shard, 1+s.random.IntN(4))
			testutil.Must(writer.Append(ctx, entry.Event{Type: holdTypes[len(shards)-1], Key: []byte(s.keys[0])}))
			if s.eraseTwoRandomTargets(v, shards) {
				pairCount++
			}
		}
		if pairCount < scenarioCount/2 {
			t.Errorf("%d pairs of erasures were accepted beside a hold in %v, expected %d or more", pairCount, shards, scenarioCount/2)
		}
	}
}

func TestNoLaterHoldOfAnErasedBusyKeyReachesItsFormerContents(t *testing.T) {
	t.Parallel()
	const seed, scenarioCount, laterHold = 1, 12, "customs_hold.later"
	cluster, ctx := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, NodeCount: 1, ReplicaCount: 1}), t.Context()
	shards := []entry.ShardName{countryShard}
	v := testutil.Must(view.Open(ctx, cluster.Client, custody.NewDefinition(), shards, view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: 5 * time.Minute}))
	t.Cleanup(func() { _ = v.Close() })
	writer := cluster.Client.NewWriter(countryShard, client.WriterOptions{})
	t.Cleanup(writer.Close)
	for index := range scenarioCount {
		s := newHoldScenario(t, seed, index)
		s.appendEvents(writer, countryShard, 2+s.random.IntN(5))
		key := s.keys[index%len(s.keys)]
		plans := testutil.Must(cluster.Client.PlanErasureRequest(ctx, client.ErasureRequest{Shards: shards, Keys: []string{key}, RemovableHolds: holdTypes, CoversUnmatchedKeys: true}))
		testutil.Must(writer.Append(ctx, entry.Event{Type: "customs_hold.busy", Key: []byte(key)}, entry.Event{Type: "customs_release.busy", Key: []byte(key)}))
		testutil.RequireNoError(t, appendPlans(t, cluster, plans))
		testutil.Must(writer.Append(ctx, entry.Event{Type: laterHold, Key: []byte(key)}))
		for description, eventType := range s.listHolds(v, shards) {
			if eventType == laterHold && !strings.HasPrefix(description, key+" ") {
				t.Errorf("%s, which follows the erasure of %s, after\n%s", description, key, strings.Join(s.steps, "\n"))
			}
		}
	}
}
