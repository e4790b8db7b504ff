package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

func TestTraceStagesSumToTheMeanVisibleLatency(t *testing.T) {
	const unit = time.Millisecond
	plan, clock := &Plan{Shards: []ShardPlan{{Name: "nl/aaa", SampleInterval: 1}}}, runClock{time.Now()}
	writers := []*writerResult{{Samples: []sample{{Index: 1, AckMicroseconds: 10000}}}, {}}
	// The first entry's node reports no stage.
	for index, stages := range [][]client.TraceStage{
		{{Name: "network", Duration: 5 * unit}, {Name: "verify", Duration: unit}},
		{{Name: "network", Duration: unit}, {Name: "replicate", Duration: 4 * unit}, {Name: "verify", Duration: unit}},
	} {
		writers[index].Stages.addAttempt(&attempt{submittedAt: unit, finishedAt: 10 * unit}, &client.Trace{StartTime: clock.origin.Add(3 * unit), Stages: stages}, clock, 1)
	}
	view := &viewResult{Series: []visibilitySeries{{1, []int64{12000}}, {1, []int64{20000}}}}
	traces := buildTraces(plan, [][]*writerResult{writers}, [][]*viewResult{{view}})
	if len(traces) != 1 || traces[0].Shard != "nl/aaa" {
		t.Fatalf("got %v, expected one trace, of nl/aaa", traces)
	}
	stages := traces[0].Stages
	expected := []struct {
		name      string
		mean, p99 float64
	}{{"schedule", 1, 1}, {"prepare", 2, 2}, {"network", 3, 5}, {"replicate", 2, 4}, {"verify", 1, 1}, {"callback", 1, 1}, {"delivery", 6, 6}, {"slowest_view", 4, 4}}
	if len(stages) != len(expected) {
		t.Fatalf("got %v, expected %v", stages, expected)
	}
	for index, stage := range stages {
		if stage.Name != expected[index].name || stage.Mean != expected[index].mean || stage.Share != stage.Mean/20 {
			t.Errorf("got %+v, expected %+v of 20 ms", stage, expected[index])
		}
		requireMilliseconds(t, stage.Name, stage.P99, expected[index].p99)
	}
}

func TestPartialReportCountsMissingWorkersAsFailed(t *testing.T) {
	plan := newPlan(Workload{Connections: 4, Views: 2, Rate: 100, Duration: 2 * time.Second, EventsPerEntry: 1}, []entry.ShardName{"nl/aaa"})
	plan.addWorkers(RoleWriter, []int{0}, []string{"w1", "w2"})
	plan.addWorkers(RoleView, []int{0}, []string{"v1"})
	directory := t.TempDir()
	if _, err := BuildReport(plan, ReportOptions{IsPartial: true}, directory); entry.GetCode(err) != entry.CodeNotFound {
		t.Fatalf("without any result, got %v, expected not_found", err)
	}
	writer := &writerResult{AckLatency: histogram{}, Samples: []sample{{Index: 1, AckMicroseconds: 1000}}}
	writer.AckLatency.addLatency(time.Millisecond, 110)
	if err := (&workerResult{Secret: plan.Secret, WorkerIndex: 1, Writers: []*writerResult{writer}}).save(directory); err != nil {
		t.Fatal(err)
	}
	if _, err := BuildReport(plan, ReportOptions{}, directory); entry.GetCode(err) != entry.CodeNotFound {
		t.Fatalf("without IsPartial, got %v, expected not_found", err)
	}
	report, err := BuildReport(plan, ReportOptions{IsPartial: true}, directory)
	if err != nil {
		t.Fatal(err)
	}
	if expected := []MissingWorker{{0, "w1", RoleWriter, 2}, {2, "v1", RoleView, 2}}; !slices.Equal(report.MissingWorkers, expected) {
		t.Errorf("got missing workers %v, expected %v", report.MissingWorkers, expected)
	}
	if report.ErrorCount != 100 || report.AckP50 == nil || report.AckP99 != nil || report.VisibleP50 != nil {
		t.Errorf("got %+v, expected 100 errors, an infinite ack p99 and an infinite visible latency", report.Summary)
	}
}

func TestPlanOfSelectedCountriesKeepsTheirExactShare(t *testing.T) {
	workload := Workload{Writers: 2000, Connections: 2000, Views: 300, Rate: 250000, Duration: time.Minute, EventsPerEntry: 1, Keys: 9e6, SampleRate: 200}
	selected := []string{"nl", "pl"}
	expected := slices.DeleteFunc(newPlan(workload, nameShards(30, countryCodes)).Shards, func(shard ShardPlan) bool {
		return !slices.Contains(selected, shard.Name.GetCountry())
	})
	for _, listed := range [][]string{countryCodes, selected} {
		var topology Topology
		for _, country := range listed {
			hosts := CountryHosts{Country: country}
			if slices.Contains(selected, country) {
				hosts.NodeHosts, hosts.WriterHosts, hosts.ViewHosts = []string{"n1"}, []string{"w1"}, []string{"v1"}
			}
			topology.Countries = append(topology.Countries, hosts)
		}
		directory, options := t.TempDir(), PlanOptions{Workload: workload, ShardCount: 30, ReplicaCount: 1, OnlyCountries: selected}
		nodes, err := CreatePlan(directory, topology, options)
		if err != nil || len(nodes) != len(selected) {
			t.Fatalf("got nodes %v and error %v, expected one node for each selected country", nodes, err)
		}
		if plan, err := LoadPlan(directory); err != nil || !slices.Equal(plan.Shards, expected) {
			t.Fatalf("got plan %v and error %v, expected shards %v", plan, err, expected)
		}
		options.OnlyCountries = []string{"nl", "ch"}
		if _, err := CreatePlan(t.TempDir(), topology, options); entry.GetCode(err) != entry.CodeInvalidArgument {
			t.Fatalf("for an unlisted country, got %v, expected invalid_argument", err)
		}
	}
}
