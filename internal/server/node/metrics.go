package node

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/monitoring"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/admission"
	"github.com/ridgeway-exchange/chainlog/internal/server/commit"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

// startMonitoring serves the metrics and the probes, if they have an address.
func (n *Node) startMonitoring(ctx context.Context) error {
	if n.config.MonitoringAddress == "" {
		return nil
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", n.config.MonitoringAddress)
	if err != nil {
		return fmt.Errorf("monitoring_address: %w", err)
	}
	server := monitoring.NewServer(monitoring.Options{
		Collectors:    []prometheus.Collector{n.metrics, n.metrics.appendLatency, n.metrics.stageDurations, n.metrics.droppedMessages, monitoring.NewBudgetCollector(n.budgets.ListPools())},
		CheckLiveness: n.checkLiveness, CheckReadiness: n.checkReadiness, EnableProfiling: n.config.EnableProfiling,
	})
	n.startTask(func(ctx context.Context) error {
		defer context.AfterFunc(ctx, func() { _ = server.Close() })()
		return server.Serve(listener)
	})
	return nil
}

// metrics holds the few metrics that are updated as things happen. It collects all others from the
// node's state at each scrape, so they cost nothing on the append path.
type metrics struct {
	node            *Node
	appendLatency   prometheus.Histogram
	stageDurations  *prometheus.HistogramVec
	stageObservers  [commit.StageCount]prometheus.Observer
	droppedMessages prometheus.Counter
}

func newMetrics(node *Node) *metrics {
	m := &metrics{
		node: node,
		appendLatency: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "chainlog_append_duration_seconds", Help: "Time from the arrival of an append to its receipt; one random entry of each batch.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
		}),
		stageDurations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "chainlog_append_stage_duration_seconds", Help: "The parts of chainlog_append_duration_seconds.",
			Buckets: prometheus.ExponentialBuckets(0.0000625, 2, 16),
		}, []string{"stage"}),
		droppedMessages: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "chainlog_peer_dropped_messages_total", Help: "Peer messages dropped because a queue was full.",
		}),
	}
	for stage := range commit.StageCount {
		m.stageObservers[stage] = m.stageDurations.WithLabelValues(stage.String())
	}
	return m
}

func (m *metrics) observeStages(times *commit.StageTimes) {
	var start time.Duration
	for stage, end := range times {
		m.stageObservers[stage].Observe((end - start).Seconds())
		start = end
	}
	m.appendLatency.Observe(start.Seconds())
}

// Describe implements prometheus.Collector. The set of series changes with the shards, so it
// describes none.
func (*metrics) Describe(chan<- *prometheus.Desc) {}

// sampler emits the samples of one scrape. labels alternate between names and values.
type sampler chan<- prometheus.Metric

func (s sampler) emit(valueType prometheus.ValueType, name, help string, value float64, labels []string) {
	var names, values []string
	for i := 0; i < len(labels); i += 2 {
		names, values = append(names, labels[i]), append(values, labels[i+1])
	}
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("chainlog_"+name, help, names, nil), valueType, value, values...)
}

func (s sampler) emitGauge(name, help string, value float64, labels ...string) {
	s.emit(prometheus.GaugeValue, name, help, value, labels)
}

func (s sampler) emitCounter(name, help string, value float64, labels ...string) {
	s.emit(prometheus.CounterValue, name, help, value, labels)
}

func (s sampler) emitFlag(name, help string, isSet bool, labels ...string) {
	value := 0.0
	if isSet {
		value = 1
	}
	s.emitGauge(name, help, value, labels...)
}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(samples chan<- prometheus.Metric) {
	n, out := m.node, sampler(samples)
	version, log, tails := n.registry.GetVersion(), n.env.Log.GetStatus(), n.reads.GetStatistics()
	out.emitFlag("node_ready", "Whether /readyz succeeds.", n.checkReadiness() == nil)
	for code := range remedies {
		out.emitFlag("node_problem", "Whether the node has the problem.", n.health.hasProblem(code), "code", code)
	}
	out.emitGauge("registry_position", "Last position of the node's copy of the registry.", float64(version.Size))
	out.emitGauge("certificate_expiry_timestamp_seconds", "Expiry of the node's certificate.", float64(n.credentials.certificate.Load().Leaf.NotAfter.Unix()))
	out.emitGauge("append_streams", "Open append streams.", float64(n.env.Monitor.GetPeer(n.env.Self).StreamCount))
	out.emitFlag("left_out", "1 while a replica passes on its writers and leadership, because a majority is faster.", n.env.Monitor.GetPeer(n.env.Self).IsLeftOut)
	out.emitGauge("append_pending_bytes", "Memory of the appends that have no result yet.", float64(n.env.Budget.GetUsedBytes()))
	out.emitGauge("wal_bytes", "Size of the write-ahead log.", float64(log.Bytes))
	out.emitGauge("wal_pending_bytes", "Bytes of the write-ahead log that wait for a sync.", float64(log.PendingBytes))
	out.emitGauge("wal_stall_seconds", "Time for which writes have waited while no sync completed.", log.StallDuration.Seconds())
	out.emitCounter("wal_syncs_total", "Syncs of the write-ahead log.", float64(log.SyncCount))
	out.emitCounter("wal_sync_seconds_total", "Time spent writing and syncing the write-ahead log.", log.SyncDuration.Seconds())
	out.emitGauge("tail_subscribers", "Open tail streams.", float64(tails.SubscriberCount))
	out.emitGauge("tail_unreachable_relays", "Relays to which a reader has recently failed to connect, counted for each shard.", float64(tails.UnreachableRelayCount))
	out.emitCounter("tail_sent_bytes_total", "Bytes sent on tail streams.", float64(tails.SentBytes))
	out.emitCounter("tail_redirects_total", "Subscribers redirected to relays.", float64(tails.RedirectCount))
	out.emitCounter("snapshot_sent_bytes_total", "Bytes of snapshot chunks sent.", float64(n.snapshots.GetSentBytes()))
	for number := range n.env.Network.ListPeers() {
		if node, found := version.GetNode(number); found {
			out.emitFlag("peer_up", "Whether traffic flows to and from the peer.", n.env.Monitor.GetPeer(number).IsAlive, "peer", node.Name)
		}
	}
	n.collectWitnessMetrics(out)
	if freeBytes, err := fileutil.GetFreeBytes(n.config.DataDirectory); err == nil {
		out.emitGauge("disk_free_bytes", "Free space on the file system of data_directory.", float64(freeBytes))
	}
	for _, hosted := range n.listShards() {
		status := hosted.GetStatus()
		collectShard(out, hosted, status, n.config.Name)
		collectArchive(out, hosted)
		collectGrantExpiry(out, hosted, status.Shard)
		collectAdmission(out, hosted.GetQueue().BuildReport(), status.Shard)
		byteCount := storage.MeasureShardBytes(filepath.Join(n.config.DataDirectory, storageDirectory), entry.ShardName(status.Shard))
		out.emitGauge("shard_bytes", "Size of the replica's local segments and checkpoint states.", float64(byteCount), "shard", status.Shard)
	}
}

func collectShard(out sampler, hosted *hostedShard, status *api.ShardStatus, nodeName string) {
	name, isLeader := status.Shard, status.Leader == nodeName
	out.emitFlag("shard_ready", "Whether the replica serves, knows a leader and holds its whole history.", hosted.IsReady(), "shard", name)
	out.emitFlag("shard_is_leader", "Whether the replica leads the shard.", isLeader, "shard", name)
	out.emitFlag("shard_has_leader", "Whether the replica knows a leader.", status.Leader != "", "shard", name)
	out.emitGauge("shard_term", "Raft term.", float64(status.Term), "shard", name)
	out.emitGauge("shard_position", "Last applied position.", float64(status.Position), "shard", name)
	out.emitGauge("shard_head_position", "Size of the newest majority-signed head.", float64(status.HeadPosition), "shard", name)
	out.emitGauge("shard_first_position", "First stored position; above 1 during a backfill.", float64(status.FirstPosition), "shard", name)
	out.emitGauge("shard_compacted_position", "Position up to which tombstones are compacted.", float64(status.CompactedPosition), "shard", name)
	out.emitGauge("shard_erasure_backlog_targets", "Tombstone targets that await compaction.", float64(hosted.GetStore().GetErasureBacklog().TargetCount), "shard", name)
	for _, problem := range status.Problems {
		out.emitFlag("shard_problem", "A problem of the replica; `chainlog status` describes it.", true, "shard", name, "code", problem.Code)
	}
	if isLeader {
		for _, member := range status.Replicas {
			out.emitGauge("shard_replica_lag", "Positions by which a replica trails the leader.", float64(member.Lag), "shard", name, "replica", member.Name)
		}
	}
	counts := &hosted.GetQueue().Statistics
	for outcome, count := range map[string]uint64{"saved": counts.SavedCount.Load(), "refused": counts.RefusedCount.Load(), "unknown": counts.UnknownCount.Load()} {
		out.emitCounter("appends_total", "Results of append attempts.", float64(count), "shard", name, "outcome", outcome)
	}
	out.emitCounter("appends_overloaded_total", "Append attempts refused as overloaded.", float64(counts.OverloadedCount.Load()), "shard", name)
}

func collectAdmission(out sampler, report admission.Report, name string) {
	out.emitGauge("admission_window_bytes", "Limit of the charged bytes between admission and apply.", float64(report.WindowBytes), "shard", name)
	out.emitGauge("admission_waiting_bytes", "Charged bytes of the entries that wait for admission.", float64(report.WaitingBytes), "shard", name)
	out.emitGauge("admission_base_delay_seconds", "Recent minimum of the delay from admission to apply.", report.BaseDelay.Seconds(), "shard", name)
	out.emitGauge("admission_queueing_delay_seconds", "Latest delay from admission to apply, above that minimum.", report.QueueingDelay.Seconds(), "shard", name)
	out.emitFlag("shard_overloaded", "Whether entries waited for admission during most of the last second.", report.IsOverloaded, "shard", name)
	for _, user := range report.Grants {
		out.emitGauge("admission_grant_events_per_second", "Rate of each of the largest users of an overloaded replica.", float64(user.EventsPerSecond),
			"shard", name, "grant", strconv.FormatUint(user.Grant, 10))
	}
}
