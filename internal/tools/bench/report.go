package bench

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// Latencies are quantiles in milliseconds from an event's scheduled time. A
// quantile is nil if it is infinite, or if nothing was measured.
type Latencies struct {
	AckP50     *float64 `json:"ack_p50_ms"`
	AckP99     *float64 `json:"ack_p99_ms"`
	VisibleP50 *float64 `json:"visible_p50_ms"`
	VisibleP99 *float64 `json:"visible_p99_ms"`
	// DeliveryP99 is over every pair of event and view.
	DeliveryP99 *float64 `json:"delivery_p99_ms"`
}

// Summary covers one shard, or all.
type Summary struct {
	AcknowledgedPerSecond float64 `json:"acknowledged_per_second"`
	Latencies
	MaxReceiptGap float64 `json:"max_receipt_gap_ms"`
	// ErrorCount counts the events that were refused or whose outcome is unknown.
	ErrorCount uint64 `json:"error_count"`
}

// ShardReport covers one shard.
type ShardReport struct {
	Shard entry.ShardName `json:"shard"`
	Summary
}

// SecondReport covers the sampled events that were scheduled in one second, in one shard or all.
type SecondReport struct {
	Second int             `json:"second"`
	Shard  entry.ShardName `json:"shard,omitempty"`
	Latencies
}

// RestartReport covers the views that started under load.
type RestartReport struct {
	ViewCount int `json:"view_count"`
	// FailedCount further views have no result. The times do not cover them.
	FailedCount int `json:"failed_count"`
	// RestoredCount is how many started from a snapshot or their saved state.
	RestoredCount int `json:"restored_count"`
	// These are the times from the restart until half of them, 90% and all had stopped, had loaded their rows, and served.
	MedianStoppedSeconds float64 `json:"median_stopped_seconds"`
	P90StoppedSeconds    float64 `json:"p90_stopped_seconds"`
	AllStoppedSeconds    float64 `json:"all_stopped_seconds"`
	MedianLoadedSeconds  float64 `json:"median_loaded_seconds"`
	P90LoadedSeconds     float64 `json:"p90_loaded_seconds"`
	AllLoadedSeconds     float64 `json:"all_loaded_seconds"`
	MedianSeconds        float64 `json:"median_seconds"`
	P90Seconds           float64 `json:"p90_seconds"`
	AllSeconds           float64 `json:"all_seconds"`
	// These cover gets of uniformly chosen keys in each view's first minute of serving.
	ColdReadP50 *float64 `json:"cold_read_p50_ms"`
	ColdReadP99 *float64 `json:"cold_read_p99_ms"`
	// ReplicaBytes and RelayBytes are what all views received from each kind of source, from the restart
	// to the end of the measured duration.
	ReplicaBytes uint64 `json:"replica_bytes"`
	RelayBytes   uint64 `json:"relay_bytes"`
	// Latencies cover the time until all served.
	Latencies
}

// ErasureReport covers the erasure and compaction under load, in the slowest shard.
type ErasureReport struct {
	ErasureSeconds    float64 `json:"erasure_seconds"`
	CompactionSeconds float64 `json:"compaction_seconds"`
	// Latencies cover the time until compaction had finished.
	Latencies
}

// Report is the outcome of a run.
type Report struct {
	Summary
	// ReadP99 is from an event's scheduled time until its writer has read it from a view. CheckedReadCount
	// such reads were answered, and ReadErrorCount failed, or followed a failed append.
	ReadP99          *float64 `json:"read_p99_ms"`
	CheckedReadCount uint64   `json:"checked_read_count"`
	ReadErrorCount   uint64   `json:"read_error_count"`
	// RecoveryTime is from Fault until the busiest shard's latency was normal, or nil if it never was.
	RecoveryTime *float64 `json:"recovery_ms"`
	Fault        Fault    `json:"-"`
	// SharedClient repeats the workload's setting.
	SharedClient bool `json:"shared_client"`
	// The mean numbers of busy cores. ServerCores is nil unless the run started the nodes.
	ServerCores *float64 `json:"server_cores"`
	ViewCores   float64  `json:"view_cores"`
	WriterCores float64  `json:"writer_cores"`
	// StolenCores waited for the machine's hypervisor, which delays every process. It is nil if ServerCores is.
	StolenCores *float64 `json:"stolen_cores"`
	// ViolationCount counts wrong answers. CheckedReceiptCount receipts were compared with
	// the log, and ComparedDigestCount views' digests with another's at the same position.
	ViolationCount      int                   `json:"violation_count"`
	Violations          []string              `json:"violations,omitempty"`
	CheckedReceiptCount uint64                `json:"checked_receipt_count"`
	ComparedDigestCount int                   `json:"compared_digest_count"`
	ErrorCounts         map[entry.Code]uint64 `json:"error_counts,omitempty"`
	// ClockError bounds the error that the machines' clocks add to a visible latency.
	ClockError float64          `json:"clock_error_ms"`
	Restart    *RestartReport   `json:"restart,omitempty"`
	Erasure    *ErasureReport   `json:"erasure,omitempty"`
	Upload     *UploadReport    `json:"upload,omitempty"`
	Conditions *ConditionReport `json:"conditions,omitempty"`
	Slow       *SlowReport      `json:"slow,omitempty"`
	// Traces cover the busiest shard, and all others.
	Traces []TraceReport `json:"traces,omitempty"`
	// MissingWorkers have no result, in a partial report.
	MissingWorkers []MissingWorker `json:"missing_workers,omitempty"`

	Shards []ShardReport `json:"-"`
	Table  *Table        `json:"-"`
	// Timeline has each second for all shards, and for the busiest.
	Timeline []SecondReport `json:"-"`
}

type latencyHistograms struct{ ack, visible, delivery histogram }

func newLatencyHistograms() latencyHistograms {
	return latencyHistograms{histogram{}, histogram{}, histogram{}}
}

func (h latencyHistograms) addHistograms(other latencyHistograms) {
	h.ack.addHistogram(other.ack)
	h.visible.addHistogram(other.visible)
	h.delivery.addHistogram(other.delivery)
}

func (h latencyHistograms) getLatencies() Latencies {
	return Latencies{h.ack.getQuantile(0.5), h.ack.getQuantile(0.99), h.visible.getQuantile(0.5), h.visible.getQuantile(0.99), h.delivery.getQuantile(0.99)}
}

// timeline holds the histograms of each second.
type timeline []latencyHistograms

func newTimeline(duration time.Duration) timeline {
	seconds := make(timeline, int(math.Ceil(duration.Seconds())))
	for index := range seconds {
		seconds[index] = newLatencyHistograms()
	}
	return seconds
}

// getLatencies covers the whole seconds that overlap the given time.
func (t timeline) getLatencies(start, length time.Duration) Latencies {
	sum := newLatencyHistograms()
	for _, second := range t[int(start.Seconds()):min(len(t), int((start+length).Seconds())+1)] {
		sum.addHistograms(second)
	}
	return sum.getLatencies()
}

// reportBuilder accumulates the shards of a Report.
type reportBuilder struct {
	Report
	plan        *Plan
	total       latencyHistograms
	readLatency histogram
	timeline    timeline
	violations  violations
}

// ReportOptions describes what the result files do not.
type ReportOptions struct {
	Fault Fault
	// IsPartial counts the events and views of a worker without a result as failed. Otherwise that is an error.
	IsPartial bool

	// slowMachines were slow from slowStartTime on.
	slowMachines  []string
	slowStartTime time.Duration
	// usages, by machine name, replaces the hosts' files.
	usages map[string]*Usage
}

// BuildReport merges the result files of plan's workers, which are anywhere under directories.
func BuildReport(plan *Plan, options ReportOptions, directories ...string) (*Report, error) {
	results, err := loadResults(plan, directories)
	if err != nil {
		return nil, err
	}
	missing := replaceMissingResults(plan, results)
	if len(missing) == len(results) || len(missing) > 0 && !options.IsPartial {
		return nil, entry.Errorf(entry.CodeNotFound, "%d of %d workers have no result under %v, such as worker %d on host %q; see that worker's output",
			len(missing), len(results), directories, missing[0].Index, missing[0].Host)
	}
	if options.usages == nil {
		if options.usages, err = loadUsages(plan, directories); err != nil {
			return nil, err
		}
	}
	report := mergeResults(plan, options, results)
	report.MissingWorkers = missing
	return report, nil
}

func mergeResults(plan *Plan, options ReportOptions, results []*workerResult) *Report {
	b := &reportBuilder{plan: plan, total: newLatencyHistograms(), readLatency: histogram{}, timeline: newTimeline(plan.Duration)}
	b.ErrorCounts, b.Fault, b.SharedClient = map[entry.Code]uint64{}, options.Fault, plan.SharedClient
	writers, views := make([][]*writerResult, len(plan.Shards)), make([][]*viewResult, len(plan.Shards))
	var upload *writerResult
	for index, result := range results {
		for _, writer := range result.Writers {
			if writer.machine = plan.getMachineName(index); writer.IsUpload {
				upload = writer
			} else {
				writers[writer.ShardIndex] = append(writers[writer.ShardIndex], writer)
			}
		}
		for _, view := range result.Views {
			view.machine = plan.getMachineName(index)
			views[view.ShardIndex] = append(views[view.ShardIndex], view)
		}
		if cores := computeCoreCount(result.CPUTime, plan.Duration); len(result.Views) > 0 {
			b.ViewCores += cores
		} else {
			b.WriterCores += cores
		}
		b.ClockError = max(b.ClockError, convertToMilliseconds(2*result.ClockError))
	}
	b.ViewCores, b.WriterCores = roundToHundredths(b.ViewCores), roundToHundredths(b.WriterCores)
	for index := range plan.Shards {
		b.addShard(index, writers[index], views[index])
		b.compareDigests(plan.Shards[index].Name, views[index])
	}
	for index, second := range b.timeline {
		b.Timeline = append(b.Timeline, SecondReport{Second: index, Latencies: second.getLatencies()})
	}
	b.Latencies = b.total.getLatencies()
	b.ReadP99 = b.readLatency.getQuantile(0.99)
	b.Table = buildTable(plan, writers, views, options.usages, options.slowMachines)
	if b.Fault.Time > 0 {
		b.RecoveryTime = computeRecoveryTime(b.listEventLatencies(writers[0], views[0]), b.Fault, plan.Duration)
	}
	if options.slowMachines != nil {
		b.Slow = buildSlowReport(plan, writers, views, options.slowMachines, options.slowStartTime)
	}
	if upload != nil {
		b.addUpload(upload, b.listEventLatencies(writers[0], views[0]))
	}
	if plan.Trace {
		b.Traces = buildTraces(plan, writers, views)
	}
	b.ViolationCount, b.Violations = b.violations.Count, b.violations.Examples
	if plan.RestartViews {
		b.addRestart(results)
	}
	if plan.IsProduction {
		b.Conditions = buildConditionReport(slices.Concat(writers...))
	}
	if plan.EraseFraction > 0 {
		b.addErasure(slices.Concat(writers...))
	}
	return &b.Report
}

func computeCoreCount(cpuTime, duration time.Duration) float64 {
	return cpuTime.Seconds() / duration.Seconds()
}

func roundToHundredths(value float64) float64 { return math.Round(value*100) / 100 }

func (b *reportBuilder) addShard(index int, writers []*writerResult, views []*viewResult) {
	shard := ShardReport{Shard: b.plan.Shards[index].Name}
	latencies, seconds := newLatencyHistograms(), newTimeline(b.plan.Duration)
	weight := b.plan.Shards[index].SampleInterval * uint64(b.plan.EventsPerEntry)
	visibility := newVisibility(views)
	for _, writer := range writers {
		shard.AcknowledgedPerSecond += math.Round(float64(writer.AcknowledgedCount) / b.plan.Duration.Seconds())
		shard.MaxReceiptGap = max(shard.MaxReceiptGap, convertToMilliseconds(writer.MaxReceiptGap))
		latencies.ack.addHistogram(writer.AckLatency)
		for code, count := range writer.ErrorCounts {
			shard.ErrorCount += count
			b.ErrorCounts[code] += count
		}
		b.CheckedReceiptCount += writer.CheckedCount
		b.violations.merge(writer.Violations)
		b.addReads(writer.Reads)
		for _, sample := range writer.Samples {
			second := seconds[sample.ScheduledMicroseconds/1e6]
			second.ack.addLatency(time.Duration(sample.AckMicroseconds)*time.Microsecond, weight)
			if len(views) > 0 {
				second.addDeliveries(visibility, sample, weight)
			}
		}
	}
	for number, second := range seconds {
		latencies.visible.addHistogram(second.visible)
		latencies.delivery.addHistogram(second.delivery)
		b.timeline[number].addHistograms(second)
		if index == 0 && len(b.plan.Shards) > 1 {
			b.Timeline = append(b.Timeline, SecondReport{Second: number, Shard: shard.Shard, Latencies: second.getLatencies()})
		}
	}
	if len(views) > 0 && shard.ErrorCount > 0 {
		latencies.visible.addLatency(infinite, shard.ErrorCount)
		latencies.delivery.addLatency(infinite, shard.ErrorCount*uint64(len(visibility)))
	}
	shard.Latencies = latencies.getLatencies()
	b.total.addHistograms(latencies)
	b.AcknowledgedPerSecond += shard.AcknowledgedPerSecond
	b.MaxReceiptGap = max(b.MaxReceiptGap, shard.MaxReceiptGap)
	b.ErrorCount += shard.ErrorCount
	b.Shards = append(b.Shards, shard)
}

func (b *reportBuilder) addReads(reads readResult) {
	b.readLatency.addHistogram(reads.Latency)
	b.CheckedReadCount += reads.CheckedCount
	b.ReadErrorCount += reads.ErrorCount
	b.violations.merge(reads.Violations)
}

// listEventLatencies returns how long the busiest shard's events took to be both acknowledged and visible.
func (b *reportBuilder) listEventLatencies(writers []*writerResult, views []*viewResult) (events []eventLatency) {
	visibility, discarded := newVisibility(views), newLatencyHistograms()
	weight := b.plan.Shards[0].SampleInterval * uint64(b.plan.EventsPerEntry)
	for _, writer := range writers {
		for _, sample := range writer.Samples {
			latency := max(time.Duration(sample.AckMicroseconds)*time.Microsecond, discarded.addDeliveries(visibility, sample, weight))
			events = append(events, eventLatency{time.Duration(sample.ScheduledMicroseconds) * time.Microsecond, latency, weight})
		}
		for _, scheduledAt := range slices.Sorted(maps.Keys(writer.FailuresByStep)) {
			events = append(events, eventLatency{scheduledAt, infinite, writer.FailuresByStep[scheduledAt]})
		}
	}
	return events
}

func (b *reportBuilder) compareDigests(shard entry.ShardName, views []*viewResult) {
	byPosition := map[uint64][]viewDigest{}
	for _, view := range views {
		b.violations.merge(view.Violations)
		for _, digest := range view.Digests {
			byPosition[digest.Position] = append(byPosition[digest.Position], digest)
		}
	}
	for position, digests := range byPosition {
		if len(digests) > 1 {
			b.ComparedDigestCount += len(digests)
		}
		for _, digest := range digests[1:] {
			if digest != digests[0] {
				b.violations.add("views of %s have digests %s and %s at position %d", shard, digests[0].StateDigest, digest.StateDigest, position)
			}
		}
	}
}

func (b *reportBuilder) addRestart(results []*workerResult) {
	b.Restart = &RestartReport{}
	coldReadLatency := histogram{}
	var stopTimes, loadTimes, startTimes []time.Duration
	for _, result := range results {
		b.Restart.ReplicaBytes += result.ReplicaBytes
		b.Restart.RelayBytes += result.RelayBytes
		for _, view := range result.Views {
			stopTimes, loadTimes, startTimes = append(stopTimes, view.StopTimes...), append(loadTimes, view.LoadTimes...), append(startTimes, view.StartTimes...)
			b.Restart.RestoredCount += view.RestoredCount
			b.Restart.FailedCount += view.FailedCount
			coldReadLatency.addHistogram(view.ColdReadLatency)
		}
	}
	if b.Restart.ViewCount = len(startTimes); len(startTimes) == 0 {
		return
	}
	b.Restart.MedianStoppedSeconds, b.Restart.P90StoppedSeconds, b.Restart.AllStoppedSeconds = summarizeTimes(stopTimes)
	b.Restart.MedianLoadedSeconds, b.Restart.P90LoadedSeconds, b.Restart.AllLoadedSeconds = summarizeTimes(loadTimes)
	b.Restart.MedianSeconds, b.Restart.P90Seconds, b.Restart.AllSeconds = summarizeTimes(startTimes)
	b.Restart.ColdReadP50, b.Restart.ColdReadP99 = coldReadLatency.getQuantile(0.5), coldReadLatency.getQuantile(0.99)
	b.Restart.Latencies = b.timeline.getLatencies(b.plan.getEventTime(), slices.Max(startTimes))
}

func summarizeTimes(times []time.Duration) (medianSeconds, p90Seconds, maxSeconds float64) {
	slices.Sort(times)
	getSeconds := func(fraction float64) float64 { return roundToHundredths(selectByFraction(times, fraction).Seconds()) }
	return getSeconds(0.5), getSeconds(0.9), getSeconds(1)
}

func (b *reportBuilder) addErasure(writers []*writerResult) {
	var erasureTime, compactionTime, longest time.Duration
	for _, writer := range writers {
		erasureTime, compactionTime = max(erasureTime, writer.ErasureTime), max(compactionTime, writer.CompactionTime)
		longest = max(longest, writer.ErasureTime+writer.CompactionTime)
	}
	b.Erasure = &ErasureReport{
		ErasureSeconds: roundToHundredths(erasureTime.Seconds()), CompactionSeconds: roundToHundredths(compactionTime.Seconds()),
		Latencies: b.timeline.getLatencies(b.plan.getEventTime(), longest),
	}
}
