package bench

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

func TestProductionEventsAreWhatAppendDerivesFromEPCIS(t *testing.T) {
	const count = 20000
	source := newEventSource(&Workload{IsProduction: true, EventsPerEntry: 1}, 1000)
	var expected []entry.Event
	var byteCount, opaqueCount, handOverCount, packingCount float64
	for range count {
		event := source.generateEntry()[0]
		if err := epcis.CheckEvents(event); err != nil || !bytes.Equal(epcis.NormalizeKey(event.Key), event.Key) || parseSSCCKey(event.Key) >= 1000 {
			t.Fatalf("key %s with payload %q is not canonical or not in range, or has the error %v", event.Key, event.Payload, err)
		}
		if byteCount += float64(len(event.Payload)); !json.Valid(event.Payload) {
			opaqueCount++
			continue
		}
		if len(expected) == 0 {
			document, err := epcis.ReadDocument(strings.NewReader(`{"type":"EPCISDocument","epcisBody":{"eventList":[` + string(event.Payload) + `]}}`))
			if err != nil {
				t.Fatal(err)
			}
			for mapped := range document.MapEntries(0) {
				expected = append(expected, mapped.Events...)
			}
		}
		if first := expected[0]; first.Type != event.Type || !bytes.Equal(first.Key, event.Key) || !bytes.Equal(first.Payload, event.Payload) {
			t.Fatalf("got %s %s %s, expected %s %s %s", event.Type, event.Key, event.Payload, first.Type, first.Key, first.Payload)
		}
		if expected = expected[1:]; slices.Contains(handOverSteps, event.Type) {
			handOverCount++
		} else if strings.HasSuffix(event.Type, "packing") {
			packingCount++
		}
	}
	for name, pair := range map[string][2]float64{
		"opaque": {opaqueCount, opaqueShare}, "hand-over": {handOverCount, handOverShare}, "packing": {packingCount, packingShare}, "kilobytes": {byteCount / 1000, 0.68},
	} {
		if mean := pair[0] / count; math.Abs(mean-pair[1]) > 0.03 {
			t.Errorf("%s: got %.3f for each event, expected %g", name, mean, pair[1])
		}
	}
}

func TestProductionHistoryHasOneEventOfEachKey(t *testing.T) {
	for _, keyCount := range []int{1, 2, 3, 33, 34, 100} {
		source := newEventSource(&Workload{IsProduction: true, EventsPerEntry: 1}, keyCount)
		for index := range 2 * keyCount {
			if source.fillHistoryEvent(&source.events[0], uint64(index%keyCount)); parseSSCCKey(source.events[0].Key) != uint64(index%keyCount) {
				t.Fatalf("event %d of %d keys has key %s", index, keyCount, source.events[0].Key)
			}
		}
	}
}

func TestLogCheckCatchesEachWrongAnswerToACondition(t *testing.T) {
	// Key 0 has position 100 in the country's shard, and 5 in the port. The load appends it at 11 and 13, and key 1 at 12.
	for _, testCase := range []struct {
		name      string
		condition condition
		isSaved   bool
		isCorrect bool
	}{
		{"saved at the last position", condition{expectedSum: 111}, true, true},
		{"saved after another event", condition{expectedSum: 105}, true, false},
		{"saved without the country's position", condition{expectedSum: 11}, true, false},
		{"refused for a later event", condition{expectedSum: 105, actualSum: 111}, false, true},
		{"refused for its own position", condition{expectedSum: 111, actualSum: 111}, false, false},
		{"refused for an earlier position", condition{expectedSum: 113, actualSum: 111}, false, false},
		{"refused for another key's event", condition{expectedSum: 105, actualSum: 112}, false, false},
		{"refused for a position beyond the log", condition{expectedSum: 105, actualSum: 114}, false, false},
	} {
		runner := &writerRunner{
			worker: &worker{plan: &Plan{}}, task: Task{Count: 1}, result: &writerResult{},
			keyPositions: &keyPositions{inCountry: []uint64{100, 0}, inPort: []uint64{5, 6}},
		}
		attempts := []attempt{{position: 11}, {position: 12}, {position: 13}}
		if testCase.isSaved {
			attempts[2].condition = &testCase.condition
		} else {
			attempts = append(attempts, attempt{failure: entry.CodeConditionFailed, condition: &testCase.condition})
		}
		check := runner.newLogCheck(attempts)
		check.computeFingerprint = func([]entry.Event) uint64 { return 0 }
		for index, keyIndex := range []uint64{0, 1, 0} {
			record := &client.Record{}
			record.Position, record.Entry = uint64(11+index), &entry.Entry{
				Events: []entry.Event{{Key: appendSSCCKey(nil, keyIndex)}}, Signatures: []entry.Signature{{PublicKey: runner.plan.deriveSigner(RoleWriter, 0, 0).GetPublicKey()}},
			}
			check.checkRecord(record)
		}
		if check.checkEnd(); (runner.result.Violations.Count == 0) != testCase.isCorrect {
			t.Errorf("%s: got violations %q", testCase.name, runner.result.Violations.Examples)
		}
	}
}
