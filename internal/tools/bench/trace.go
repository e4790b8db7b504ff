package bench

import (
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// maxTracedConnections of each shard trace their entries, so that tracing adds little to the load.
const maxTracedConnections = 256

// TraceReport divides the latency of saved events into stages.
type TraceReport struct {
	// Shard is empty for all shards but the busiest.
	Shard  entry.ShardName `json:"shard,omitempty"`
	Stages []StageReport   `json:"stages"`
}

// StageReport covers one stage. Share is Mean's fraction of the sum over all stages. Quantiles are of the stage's own time.
type StageReport struct {
	Name  string  `json:"name"`
	Mean  float64 `json:"mean_ms"`
	Share float64 `json:"share"`
	Quantiles
}

// stageTimes covers one stage of some entries.
type stageTimes struct {
	Name            string
	SumMilliseconds float64
	Times           histogram
}

// stageSet has the stages of EntryCount entries, in order. An entry that lacks a stage spent no time in it.
type stageSet struct {
	EntryCount uint64
	Stages     []*stageTimes
}

// findStage returns the index of the stage with name, which it inserts at nextIndex if it is new.
func (s *stageSet) findStage(name string, nextIndex int) int {
	if nextIndex < len(s.Stages) && s.Stages[nextIndex].Name == name {
		return nextIndex
	}
	if index := slices.IndexFunc(s.Stages, func(stage *stageTimes) bool { return stage.Name == name }); index >= 0 {
		return index
	}
	s.Stages = slices.Insert(s.Stages, nextIndex, &stageTimes{Name: name, Times: histogram{}})
	return nextIndex
}

func (s *stageSet) addEntry(weight uint64, stages ...client.TraceStage) {
	s.EntryCount += weight
	index := -1
	for _, stage := range stages {
		index = s.findStage(stage.Name, index+1)
		s.Stages[index].SumMilliseconds += float64(weight) * stage.Duration.Seconds() * 1000
		s.Stages[index].Times.addLatency(stage.Duration, weight)
	}
}

func (s *stageSet) addSet(other *stageSet) {
	s.EntryCount += other.EntryCount
	index := -1
	for _, stage := range other.Stages {
		index = s.findStage(stage.Name, index+1)
		s.Stages[index].SumMilliseconds += stage.SumMilliseconds
		s.Stages[index].Times.addHistogram(stage.Times)
	}
}

func (s *stageSet) listStages() (reports []StageReport) {
	for _, stage := range s.Stages {
		stage.Times.addLatency(0, s.EntryCount-stage.Times.countFrom(0))
		reports = append(reports, StageReport{Name: stage.Name, Mean: stage.SumMilliseconds / float64(s.EntryCount), Quantiles: stage.Times.getQuantiles()})
	}
	return reports
}

// getTraceInterval returns the number of the shard's connections that each tracing one stands for.
func (s *ShardPlan) getTraceInterval() int { return 1 + (s.Connections-1)/maxTracedConnections }

// addAttempt adds the stages of the load generator around those of trace.
func (s *stageSet) addAttempt(saved *attempt, trace *client.Trace, clock runClock, weight int) {
	queuedAt := trace.StartTime.Sub(clock.origin)
	verifiedAt := queuedAt
	for _, stage := range trace.Stages {
		verifiedAt += stage.Duration
	}
	s.addEntry(uint64(weight), slices.Concat(
		[]client.TraceStage{{Name: "schedule", Duration: saved.submittedAt - saved.scheduledAt}, {Name: "prepare", Duration: queuedAt - saved.submittedAt}},
		trace.Stages, []client.TraceStage{{Name: "callback", Duration: saved.finishedAt - verifiedAt}})...)
}

// addDelivery ignores a sample that some view never served.
func (s *stageSet) addDelivery(sample sample, views visibility, weight uint64) {
	var sum, slowest, viewCount time.Duration
	for latency := range views.listLatencies(sample) {
		if latency == infinite {
			return
		}
		sum, slowest, viewCount = sum+latency, max(slowest, latency), viewCount+1
	}
	if ack := time.Duration(sample.AckMicroseconds) * time.Microsecond; viewCount > 0 {
		s.addEntry(weight, client.TraceStage{Name: "delivery", Duration: sum/viewCount - ack}, client.TraceStage{Name: "slowest_view", Duration: slowest - sum/viewCount})
	}
}

// buildTraces takes the results by shard index.
func buildTraces(plan *Plan, writers [][]*writerResult, views [][]*viewResult) (traces []TraceReport) {
	var receipts, deliveries [2]stageSet
	for index, shard := range plan.Shards {
		group, visibility := min(index, 1), newVisibility(views[index])
		for _, writer := range writers[index] {
			receipts[group].addSet(&writer.Stages)
			for _, sample := range writer.Samples {
				deliveries[group].addDelivery(sample, visibility, shard.SampleInterval)
			}
		}
	}
	for group, name := range []entry.ShardName{plan.Shards[0].Name, ""} {
		if receipts[group].EntryCount == 0 {
			continue
		}
		stages, total := slices.Concat(receipts[group].listStages(), deliveries[group].listStages()), 0.0
		for _, stage := range stages {
			total += stage.Mean
		}
		for index, stage := range stages {
			stages[index].Mean, stages[index].Share = roundToHundredths(stage.Mean), roundToHundredths(stage.Mean/total)
		}
		traces = append(traces, TraceReport{Shard: name, Stages: stages})
	}
	return traces
}
