package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/bench"
)

func formatMilliseconds(milliseconds *float64) string {
	if milliseconds == nil {
		return "-"
	}
	return fmt.Sprintf("%.1f", *milliseconds)
}

func formatLatencies(latencies bench.Latencies) string {
	return fmt.Sprintf("ack p50 %s ms, p99 %s ms; visible p50 %s ms, p99 %s ms; delivery p99 %s ms",
		formatMilliseconds(latencies.AckP50), formatMilliseconds(latencies.AckP99),
		formatMilliseconds(latencies.VisibleP50), formatMilliseconds(latencies.VisibleP99), formatMilliseconds(latencies.DeliveryP99))
}

func formatSummary(summary bench.Summary) string {
	return fmt.Sprintf("%.0f acknowledged/s; %s; longest receipt gap %.0f ms; %d errors",
		summary.AcknowledgedPerSecond, formatLatencies(summary.Latencies), summary.MaxReceiptGap, summary.ErrorCount)
}

// printBenchReport prints the summary last, and fails if there was a violation.
func (app *application) printBenchReport(report *bench.Report, hasTimeline bool) error {
	if hasTimeline {
		for _, shard := range report.Shards {
			app.printResult(shard, "%s: %s", shard.Shard, formatSummary(shard.Summary))
		}
		for _, second := range report.Timeline {
			app.printResult(second, "second %d of %s: %s", second.Second, cmp.Or(second.Shard, "all shards"), formatLatencies(second.Latencies))
		}
	}
	if app.printBenchTable(report.Table, hasTimeline); hasTimeline {
		app.printJSON(map[string]any{"table": report.Table})
	}
	for _, missing := range report.MissingWorkers {
		app.printText("missing: worker %d on host %s; its %d %ss count as failed", missing.Index, missing.Host, missing.Count, missing.Role)
	}
	for _, trace := range report.Traces {
		rows := [][]string{{"Stage", "Mean", "Share", "p50", "p99"}}
		for _, stage := range trace.Stages {
			rows = append(rows, []string{stage.Name, fmt.Sprintf("%.2f", stage.Mean), formatShare(stage.Share), formatMilliseconds(stage.P50), formatMilliseconds(stage.P99)})
		}
		app.printMarkdownTable(fmt.Sprintf("Stages of %s, in ms", cmp.Or(trace.Shard, "the other shards")), rows)
	}
	if upload := report.Upload; upload != nil {
		app.printText("upload: %.0f acknowledged/s, %d errors; meanwhile, the other writers had %s; normal %s ms after its last receipt",
			upload.AcknowledgedPerSecond, upload.ErrorCount, formatLatencies(upload.Latencies), formatMilliseconds(upload.RecoveryTime))
	}
	if restart := report.Restart; restart != nil {
		app.printText("restart: %d views (%d from snapshots or saved states) served after %.2f s, 90%% after %.2f s, half after %.2f s; replicas sent %d MB, relays %d MB; %s",
			restart.ViewCount, restart.RestoredCount, restart.AllSeconds, restart.P90Seconds, restart.MedianSeconds, restart.ReplicaBytes/1e6, restart.RelayBytes/1e6, formatLatencies(restart.Latencies))
		app.printText("restart: stopped after %.2f s, 90%% after %.2f s, half after %.2f s; loaded after %.2f s, 90%% after %.2f s, half after %.2f s",
			restart.AllStoppedSeconds, restart.P90StoppedSeconds, restart.MedianStoppedSeconds, restart.AllLoadedSeconds, restart.P90LoadedSeconds, restart.MedianLoadedSeconds)
		app.printText("restart: first reads of any key: p50 %s ms, p99 %s ms", formatMilliseconds(restart.ColdReadP50), formatMilliseconds(restart.ColdReadP99))
	}
	if erasure := report.Erasure; erasure != nil {
		app.printText("erasure: tombstones in %.2f s, compaction in %.2f s; %s", erasure.ErasureSeconds, erasure.CompactionSeconds, formatLatencies(erasure.Latencies))
	}
	if slow := report.Slow; slow != nil {
		app.printText("slow machines: %s; meanwhile, without their views: %s", strings.Join(slow.Machines, ", "), formatLatencies(slow.Latencies))
	}
	if report.Fault.Time > 0 {
		app.printText("recovery: latency was normal %s ms after the fault", formatMilliseconds(report.RecoveryTime))
	}
	if report.CheckedReadCount+report.ReadErrorCount > 0 {
		app.printText("reads of own events: p99 %s ms; %d checked, %d errors", formatMilliseconds(report.ReadP99), report.CheckedReadCount, report.ReadErrorCount)
	}
	if conditions := report.Conditions; conditions != nil {
		app.printText("conditions: ack p50 %s ms, p99 %s ms; %d saved, %d condition_failed, %d errors",
			formatMilliseconds(conditions.AckP50), formatMilliseconds(conditions.AckP99), conditions.SavedCount, conditions.FailedCount, conditions.ErrorCount)
	}
	if report.SharedClient {
		app.printText("shared client: the writers cost less than real ones")
	}
	if report.ServerCores != nil {
		app.printText("cores: nodes %.2f, views %.2f, writers %.2f, stolen by the hypervisor %.2f",
			*report.ServerCores, report.ViewCores, report.WriterCores, *report.StolenCores)
	}
	app.printText("checked: %d receipts against the log, %d view digests against each other", report.CheckedReceiptCount, report.ComparedDigestCount)
	app.printResult(report, "%s; %d violations", formatSummary(report.Summary), report.ViolationCount)
	if report.ViolationCount > 0 {
		return markReported(app.reportViolations(report), exitIntegrity)
	}
	return nil
}

func (app *application) reportViolations(report *bench.Report) error {
	for _, violation := range report.Violations {
		app.printNotice("violation: %s", violation)
	}
	return entry.Errorf(entry.CodeChainMismatch, "the run had %d violations", report.ViolationCount)
}
