package commands

import (
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/tools/bench"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// decodeCheckedReport requires that the run checked its receipts, compared digestCount digests and found no fault.
func decodeCheckedReport(t *testing.T, result harness.Result, digestCount int) bench.Report {
	t.Helper()
	report := harness.DecodeLine[bench.Report](t, result.RequireExitCode(t, 0))
	if report.CheckedReceiptCount == 0 || report.ComparedDigestCount != digestCount || report.ViolationCount+int(report.ErrorCount) != 0 || report.AckP99 == nil {
		t.Fatalf("expected checked receipts, %d compared digests and no fault: %s", digestCount, result)
	}
	if hasViews := digestCount > 0; report.ReadErrorCount != 0 || (report.CheckedReadCount > 0) != hasViews || (report.ReadP99 != nil) != hasViews {
		t.Fatalf("expected checked reads if and only if there are views: %s", result)
	}
	return report
}

func runBench(t *testing.T, arguments ...string) harness.Result {
	t.Helper()
	return harness.Run(t, "", append([]string{"bench", "--json", "--timeout", harness.Timeout.String(), "--rate", "200", "--writers", "4", "--duration", "2s", "--warmup", "0.2s"}, arguments...)...)
}

func TestBenchLosesNothingWhenItKillsAReplica(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--leader-signal", "--follower-signal"} {
		if report := decodeCheckedReport(t, runBench(t, flag, "KILL"), 2); report.VisibleP99 == nil || *report.VisibleP50 <= 0 {
			t.Errorf("expected a finite, positive visible latency with %s, got %+v", flag, report.Latencies)
		}
	}
}

func TestBenchChecksItsAnswersWithSlowMachines(t *testing.T) {
	t.Parallel()
	for _, linkRate := range []string{"0", "100"} {
		report := decodeCheckedReport(t, runBench(t, "--view-machines", "2", "--slow-views", "0.5", "--slow-replica", "follower", "--slow-link-mbit", linkRate), 2)
		if slow := report.Slow; slow == nil || len(slow.Machines) != 2 || slow.Machines[0] != "views-2" || slow.VisibleP99 == nil {
			t.Errorf("with a link of %s Mbit/s, got %+v, expected views-2, a node, and the other view's latency", linkRate, slow)
		}
	}
}

func TestBenchRestartsViewsFromSnapshotsAndErases(t *testing.T) {
	t.Parallel()
	report := decodeCheckedReport(t, runBench(t, "--views", "6", "--keys", "300", "--history-factor", "1", "--restart-views", "--erase-fraction", "0.1"), 6)
	if report.Restart.ViewCount != 4 || report.Restart.RestoredCount != 4 || report.Erasure == nil {
		t.Fatalf("got restart %+v and erasure %+v, expected 4 views from snapshots and an erasure", report.Restart, report.Erasure)
	}
}

func TestBenchLoadsExistingCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	report := decodeCheckedReport(t, runBench(t, "--config", cluster.ConfigPath, "--views", "0", "--shared-client"), 0)
	if recordCount := uint64(len(cluster.ReadLog("nl/rtm"))); recordCount < report.CheckedReceiptCount || report.VisibleP99 != nil || !report.SharedClient {
		t.Fatalf("the shard has %d records after %+v", recordCount, report)
	}
}

func TestBenchChecksTheConditionsOfTheProductionWorkload(t *testing.T) {
	t.Parallel()
	// So few keys make some conditions fail.
	report := decodeCheckedReport(t, runBench(t, "--workload", "production", "--keys", "40", "--shard-count", "2", "--views", "4"), 4)
	if conditions := report.Conditions; conditions == nil || conditions.SavedCount+conditions.FailedCount == 0 || conditions.AckP99 == nil {
		t.Fatalf("got conditions %+v, expected answers and no error", conditions)
	}
}

func TestBenchRunsPlanFromTopology(t *testing.T) {
	t.Parallel()
	runPlanFromTopology(t)
}

func TestBenchRunsProductionPlanFromTopology(t *testing.T) {
	t.Parallel()
	if report := runPlanFromTopology(t, "--workload=production", "--keys=100"); report.Conditions == nil {
		t.Fatalf("got %+v, expected a report of the conditions", report)
	}
}

func runPlanFromTopology(t *testing.T, planArguments ...string) bench.Report {
	t.Helper()
	// The port's UDP side is the reference clock, so the allocator's own UDP reservation must end.
	var ports devcluster.PortAllocator
	address, err := ports.AllocateAddress()
	ports.Close()
	if err != nil {
		t.Fatal(err)
	}
	host, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(portText)
	topology, _ := json.Marshal(bench.Topology{BasePort: port, Countries: []bench.CountryHosts{
		{Country: "nl", NodeHosts: []string{host}, WriterHosts: []string{host}, ViewHosts: []string{host}},
	}})
	directory := t.TempDir()
	topologyPath, planDirectory := filepath.Join(directory, "hosts.json"), filepath.Join(directory, "run")
	if err := os.WriteFile(topologyPath, topology, 0o600); err != nil {
		t.Fatal(err)
	}
	planned := harness.DecodeLine[bench.PlannedNode](t, harness.Run(t, "", append([]string{
		"bench", "plan", topologyPath, planDirectory, "--json", "--timeout", harness.Timeout.String(),
		"--replica-count", "1", "--rate", "100", "--writers", "2", "--warmup", "15s", "--duration", "1s",
	}, planArguments...)...).RequireExitCode(t, 0))
	node := &devcluster.Process{
		Name: planned.Name, LogFile: filepath.Join(directory, "node.log"),
		Command: []string{harness.GetExecutable(t), "serve", "--config", filepath.Join(planned.Directory, "node.json")},
	}
	t.Cleanup(node.Kill)
	if err := node.Start(harness.NewContext(t)); err != nil {
		t.Fatal(err)
	}
	harness.Run(t, "", "bench", "host", planDirectory, host, "--start-time", time.Now().Format(time.RFC3339),
		"--output-directory", directory, "--cache-directory", directory).RequireExitCode(t, 0)
	table := harness.Run(t, "", "bench", "report", planDirectory, directory).RequireExitCode(t, 0)
	if !regexp.MustCompile(`(?m)^\| ` + regexp.QuoteMeta(host) + ` \| nodes, writers, views \| 100% \| 100% +\|[^|]+\|[^|]+\| \d+ +\| \d+% `).MatchString(table.Stdout) {
		t.Errorf("expected a row with the host's cores and shares: %s", table)
	}
	return decodeCheckedReport(t, harness.Run(t, "", "bench", "report", planDirectory, directory, "--json"), 2)
}

func TestBenchTracesStagesAndUploadsABacklog(t *testing.T) {
	t.Parallel()
	report := decodeCheckedReport(t, runBench(t, "--trace", "--upload-writers", "1", "--views", "0", "--replica-count", "1"), 0)
	if report.Upload == nil || report.Upload.AcknowledgedPerSecond == 0 || report.Upload.ErrorCount != 0 {
		t.Errorf("got upload %+v, expected receipts and no error", report.Upload)
	}
	if len(report.Traces) != 1 || !slices.ContainsFunc(report.Traces[0].Stages, func(stage bench.StageReport) bool { return stage.Name == "replicate" && stage.Mean > 0 }) {
		t.Fatalf("got traces %+v, expected one with the time of replication", report.Traces)
	}
	for _, stage := range report.Traces[0].Stages {
		// Kernel timestamps end the network's stage, and begin those of the two sockets.
		if isFromKernel := slices.Contains([]string{"network", "admission", "receive"}, stage.Name); stage.Mean < 0 || stage.P99 == nil || (isFromKernel && *stage.P99 <= 0.001) {
			t.Errorf("got stage %+v, expected a measured time", stage)
		}
	}
}
