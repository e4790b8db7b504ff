package bench

import (
	"math"
	"slices"
	"time"
)

// UploadReport covers the backlog upload.
type UploadReport struct {
	AcknowledgedPerSecond float64 `json:"acknowledged_per_second"`
	ErrorCount            uint64  `json:"error_count"`
	// Latencies are those of the other writers, until the upload's last receipt.
	Latencies
	// RecoveryTime is from that receipt until the busiest shard's latency was normal, or nil if it never was.
	RecoveryTime *float64 `json:"recovery_ms"`
}

// getUploadPeriod returns when the upload writers append, from the start of the measurement.
func (p *Plan) getUploadPeriod() (startTime, endTime time.Duration) {
	return p.getEventTime(), 2 * p.getEventTime()
}

// addUploadWorker gives the upload its own process, so that it delays the other writers only in the cluster.
func (p *Plan) addUploadWorker(host string) {
	if p.UploadWriters > 0 {
		task := Task{First: p.Shards[0].Connections, Count: p.UploadWriters, IsUpload: true}
		p.Workers = append(p.Workers, WorkerPlan{Role: RoleWriter, Host: host, Tasks: []Task{task}})
	}
}

// addUpload takes the events of the busiest shard's other writers, and modifies them.
func (b *reportBuilder) addUpload(upload *writerResult, events []eventLatency) {
	startTime, endTime := b.plan.getUploadPeriod()
	endTime = max(endTime, upload.LastReceiptAt)
	b.CheckedReceiptCount += upload.CheckedCount
	b.violations.merge(upload.Violations)
	// The latency during the upload is not the normal one.
	events = slices.DeleteFunc(events, func(event eventLatency) bool { return event.scheduledAt >= startTime && event.scheduledAt < endTime })
	b.Upload = &UploadReport{
		AcknowledgedPerSecond: math.Round(float64(upload.SavedCount) / (endTime - startTime).Seconds()),
		Latencies:             b.timeline.getLatencies(startTime, endTime-startTime),
		RecoveryTime:          computeRecoveryTime(events, Fault{Time: endTime}, b.plan.Duration),
	}
	for _, count := range upload.ErrorCounts {
		b.Upload.ErrorCount += count
	}
}
