package view

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ridgeway-exchange/chainlog/internal/relay"
)

// shardMetrics lists the metrics of each shard.
var shardMetrics = []struct {
	name, help string
	valueType  prometheus.ValueType
	getValue   func(*ShardStatus) uint64
}{
	{"position", "Position that reads reflect; 0 while the view serves none.", prometheus.GaugeValue, func(s *ShardStatus) uint64 { return s.Position }},
	{"applied_position", "Position of the last entry applied.", prometheus.GaugeValue, func(s *ShardStatus) uint64 { return s.AppliedPosition }},
	{"staleness_seconds", "Time since the latest request by which a majority confirmed the state.", prometheus.GaugeValue, func(s *ShardStatus) uint64 { return uint64(s.Staleness.Seconds()) }},
	{"restored_checkpoint", "Checkpoint of the snapshot that the view started from, or 0.", prometheus.GaugeValue, func(s *ShardStatus) uint64 { return s.RestoredFrom }},
	{"resumed_position", "Position of the saved state that the view started from, or 0.", prometheus.GaugeValue, func(s *ShardStatus) uint64 { return s.ResumedFrom }},
	{"saved_position", "Position of the state in the cache directory, or 0.", prometheus.GaugeValue, func(s *ShardStatus) uint64 { return s.SavedPosition }},
	{"attested_checkpoint", "Latest checkpoint that this process attested, or 0.", prometheus.GaugeValue, func(s *ShardStatus) uint64 { return s.AttestedCheckpoint }},
	{"rows", "Rows in memory.", prometheus.GaugeValue, func(s *ShardStatus) uint64 { return uint64(s.StoredRowCount) }},
	{"memory_bytes", "Memory of the rows, outside the Go heap.", prometheus.GaugeValue, func(s *ShardStatus) uint64 { return uint64(s.MemoryBytes) }},
	{"removed_key_bytes", "Size of the set of removed keys, in the cache directory or else on the heap.", prometheus.GaugeValue, func(s *ShardStatus) uint64 { return s.RemovedKeyBytes }},
	{"lacks_removed_keys", "1 while that set is incomplete, and reads ask the replicas about every key.", prometheus.GaugeValue, func(s *ShardStatus) uint64 { return convertBool(s.LacksRemovedKeys) }},
	{"behind", "1 while the view catches up with entries that it has known of for half a second.", prometheus.GaugeValue, func(s *ShardStatus) uint64 { return convertBool(s.IsBehind) }},
	{"skipped_events_total", "Events for which Reduce failed.", prometheus.CounterValue, func(s *ShardStatus) uint64 { return s.SkippedEventCount }},
	{"refused_reads_total", "Reads whose minimum position was not reached by the deadline.", prometheus.CounterValue, func(s *ShardStatus) uint64 { return s.RefusedReadCount }},
	{"alarms_total", "Alarms about a replica, relay or attester.", prometheus.CounterValue, func(s *ShardStatus) uint64 { return s.AlarmCount }},
}

func convertBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// NewCollector returns the view's Prometheus metrics: chainlog_view_*, with the labels view and shard.
func (v *View) NewCollector() prometheus.Collector {
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		statuses, labels := v.GetStatus(), prometheus.Labels{"view": v.definition.Name}
		relayed := prometheus.NewDesc("chainlog_view_relayed_bytes_total", "Entries and chunks sent to other consumers.", nil, labels)
		metrics <- prometheus.MustNewConstMetric(relayed, prometheus.CounterValue, float64(v.GetRelayedBytes()))
		if v.relay != nil {
			mismatched := prometheus.NewDesc("chainlog_view_mismatched_fragments_total", relay.MismatchedFragmentsHelp, nil, labels)
			metrics <- prometheus.MustNewConstMetric(mismatched, prometheus.CounterValue, float64(v.relay.GetStatistics().MismatchedFragmentCount))
		}
		for _, metric := range shardMetrics {
			description := prometheus.NewDesc("chainlog_view_"+metric.name, metric.help, []string{"shard"}, labels)
			for _, status := range statuses {
				metrics <- prometheus.MustNewConstMetric(description, metric.valueType, float64(metric.getValue(&status)), string(status.Shard))
			}
		}
	})
}
