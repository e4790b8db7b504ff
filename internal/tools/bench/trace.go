package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// TraceReport divides the mean latency of saved events into stages.
type TraceReport struct {
	// Shard is empty for all shards but the busiest.
	Shard  entry.ShardName `json:"shard,omitempty"`
	Stages []StageReport   `json:"stages"`
}

// StageReport is one stage's mean time, and its fraction of the sum over all stages.
type StageReport struct {
	Name  string  `json:"name"`
	Mean  float64 `json:"mean_ms"`
	Share float64 `json:"share"`
}

// writerTimes sums the times of saved entries, from their schedule until the call of the Writer and until the receipt.
type writerTimes struct {
	EntryCount, SubmitMicroseconds, AckMicroseconds int64
}

func (t *writerTimes) addTimes(other writerTimes) {
	t.EntryCount += other.EntryCount
	t.SubmitMicroseconds += other.SubmitMicroseconds
	t.AckMicroseconds += other.AckMicroseconds
}

// nodeStages sums the times of entries in the nodes.
type nodeStages struct {
	EntryCount   uint64
	Names        []string
	Microseconds []uint64
}

func (s *nodeStages) addStage(name string, microseconds uint64) {
	if !slices.Contains(s.Names, name) {
		s.Names, s.Microseconds = append(s.Names, name), append(s.Microseconds, 0)
	}
	s.Microseconds[slices.Index(s.Names, name)] += microseconds
}

type replicaName struct{ node, shard string }

// fetchStages waits until the given time, and returns the totals of the replicas that answer.
func (w *worker) fetchStages(ctx context.Context, at time.Duration) (map[replicaName]*api.AppendStages, error) {
	if err := w.clock.waitUntil(ctx, at); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	countries, stages := w.client.ListCountries(), map[replicaName]*api.AppendStages{}
	return stages, wait.VisitConcurrently(ctx, len(countries), len(countries), func(ctx context.Context, index int) error {
		statuses, err := operator.ListNodeStatuses(ctx, w.client, countries[index])
		mutex.Lock()
		defer mutex.Unlock()
		for _, status := range statuses {
			for _, shard := range status.Shards {
				stages[replicaName{status.Name, shard.Shard}] = shard.AppendStages
			}
		}
		return err
	})
}

// measureNodeStages returns by how much the totals of each shard's replicas grew during the measurement.
func (w *worker) measureNodeStages(ctx context.Context) (map[entry.ShardName]*nodeStages, error) {
	first, err := w.fetchStages(ctx, 0)
	if err != nil {
		return nil, err
	}
	last, err := w.fetchStages(ctx, w.plan.Duration)
	byShard := map[entry.ShardName]*nodeStages{}
	for replica, end := range last {
		start, shard := first[replica], entry.ShardName(replica.shard)
		// A restart resets the totals.
		if start == nil || end.GetEntryCount() < start.EntryCount ||
			!slices.EqualFunc(start.Stages, end.GetStages(), func(a, b *api.AppendStage) bool { return a.Microseconds <= b.Microseconds }) {
			continue
		}
		if byShard[shard] == nil {
			byShard[shard] = &nodeStages{}
		}
		byShard[shard].EntryCount += end.EntryCount - start.EntryCount
		for index, stage := range end.Stages {
			byShard[shard].addStage(stage.Name, stage.Microseconds-start.Stages[index].Microseconds)
		}
	}
	return byShard, err
}

// traceBuilder accumulates shards.
type traceBuilder struct {
	writers writerTimes
	nodes   nodeStages
	// The sums are of the milliseconds from the receipt until the mean view, and the slowest, served each of sampleCount events.
	sampleCount, meanViewSum, slowestViewSum float64
}

// buildTraces takes the results by shard index.
func buildTraces(plan *Plan, nodes map[entry.ShardName]*nodeStages, writers [][]*writerResult, views [][]*viewResult) (traces []TraceReport) {
	var builders [2]traceBuilder
	for index, shard := range plan.Shards {
		builders[min(index, 1)].addShard(shard, nodes[shard.Name], writers[index], newVisibility(views[index]))
	}
	for index, name := range []entry.ShardName{plan.Shards[0].Name, ""} {
		if builders[index].writers.EntryCount > 0 {
			traces = append(traces, TraceReport{Shard: name, Stages: builders[index].listStages()})
		}
	}
	return traces
}

func (b *traceBuilder) addShard(shard ShardPlan, nodes *nodeStages, writers []*writerResult, views visibility) {
	if nodes != nil && nodes.EntryCount > 0 {
		b.nodes.EntryCount += nodes.EntryCount
		for index, name := range nodes.Names {
			b.nodes.addStage(name, nodes.Microseconds[index])
		}
	}
	for _, writer := range writers {
		b.writers.addTimes(writer.Times)
		for _, sample := range writer.Samples {
			b.addSample(sample, views, float64(shard.SampleInterval))
		}
	}
}

// addSample ignores a sample that some view never served.
func (b *traceBuilder) addSample(sample sample, views visibility, weight float64) {
	var sum, slowest, viewCount time.Duration
	for latency := range views.listLatencies(sample) {
		if latency == infinite {
			return
		}
		sum, slowest, viewCount = sum+latency, max(slowest, latency), viewCount+1
	}
	if ack := time.Duration(sample.AckMicroseconds) * time.Microsecond; viewCount > 0 {
		b.sampleCount += weight
		b.meanViewSum += weight * convertToMilliseconds(sum/viewCount-ack)
		b.slowestViewSum += weight * convertToMilliseconds(slowest-ack)
	}
}

func (b *traceBuilder) listStages() []StageReport {
	schedule := float64(b.writers.SubmitMicroseconds) / 1000 / float64(b.writers.EntryCount)
	total := float64(b.writers.AckMicroseconds) / 1000 / float64(b.writers.EntryCount)
	stages := []StageReport{{Name: "schedule", Mean: schedule}, {Name: "writer", Mean: total - schedule}}
	for index, name := range b.nodes.Names {
		mean := float64(b.nodes.Microseconds[index]) / 1000 / float64(b.nodes.EntryCount)
		stages = append(stages, StageReport{Name: name, Mean: mean})
		stages[1].Mean -= mean
	}
	if b.sampleCount > 0 {
		total += b.slowestViewSum / b.sampleCount
		stages = append(stages, StageReport{Name: "delivery", Mean: b.meanViewSum / b.sampleCount},
			StageReport{Name: "slowest_view", Mean: (b.slowestViewSum - b.meanViewSum) / b.sampleCount})
	}
	for index, stage := range stages {
		stages[index].Mean, stages[index].Share = roundToHundredths(stage.Mean), roundToHundredths(stage.Mean/total)
	}
	return stages
}
