package bench

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

func TestOneWriterInAHundredReadsEachFromAnotherView(t *testing.T) {
	workload := Workload{Connections: 20000, WritersPerReader: 100, Views: 3000, Rate: 250000, Duration: time.Minute, EventsPerEntry: 1}
	plan := newPlan(workload, nameShards(200, countryCodes))
	readerCount, readViews := 0, map[[2]int]bool{}
	for shardIndex, shard := range plan.Shards {
		for connectionIndex := range shard.Connections {
			if plan.isReader(shardIndex, connectionIndex) {
				viewIndex, _ := plan.selectReadView(shardIndex, connectionIndex)
				readerCount, readViews[[2]int{shardIndex, viewIndex}] = readerCount+1, true
			}
		}
	}
	if readerCount != 200 || len(readViews) != 200 || plan.countEntriesPerRead() != 1 {
		t.Errorf("%d readers use %d views, once in %d entries; expected 200, 200 and 1", readerCount, len(readViews), plan.countEntriesPerRead())
	}
}

func TestReadWithoutTheWritersEventIsViolation(t *testing.T) {
	for _, testCase := range []struct {
		response      *api.GetShipmentResponse
		eraseFraction float64
		expectedCount int
	}{
		{&api.GetShipmentResponse{Position: 9, Shipment: &api.Shipment{LastPosition: 7}}, 0, 0},
		{&api.GetShipmentResponse{Position: 9, Shipment: &api.Shipment{LastPosition: 6}}, 1, 1},
		{&api.GetShipmentResponse{Position: 9}, 0, 1},
		{&api.GetShipmentResponse{Position: 9}, 1, 0},
		{&api.GetShipmentResponse{Position: 6}, 1, 1},
		{&api.GetShipmentResponse{Position: 9, Shipment: &api.Shipment{LastPosition: 7, LastPayload: []byte("other")}}, 0, 1},
		{&api.GetShipmentResponse{Position: 9, Shipment: &api.Shipment{LastPosition: 8, LastPayload: []byte("other")}}, 0, 0},
		{nil, 0, 0},
	} {
		plan := &Plan{Workload: Workload{EraseFraction: testCase.eraseFraction}, Shards: []ShardPlan{{Name: "nl/rtm"}}}
		group := readerGroup{worker: &worker{plan: plan}, result: &readResult{Latency: histogram{}}}
		if group.recordRead(&entry.Event{Key: []byte("key")}, attempt{position: 7}, testCase.response, time.Millisecond); group.result.Violations.Count != testCase.expectedCount {
			t.Errorf("response %v: got violations %q, expected %d", testCase.response, group.result.Violations.Examples, testCase.expectedCount)
		}
	}
}
