package promises

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/test/promises/checker"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/test/promises/recorder"
	"github.com/ridgeway-exchange/chainlog/view"
)

// mainShard is the shard at which faults are aimed.
const mainShard entry.ShardName = "nl/rtm"

// outageDuration is how long a shard without a majority is watched for receipts. It is longer than
// an election takes.
var outageDuration = time.Duration(getSlowdown()) * time.Second

// getSlowdown returns the factor by which this build's nodes are slower than a normal build's.
func getSlowdown() int {
	if harness.IsRaceEnabled() {
		return 8
	}
	return 1
}

func TestMain(m *testing.M) { harness.Main(m) }

// plainLoad has writers and the consumers of each replica, and nothing else.
var plainLoad = recorder.LoadOptions{
	WriterCount: 2, Rate: 200, KeyCount: 100, PayloadBytes: 100, AppendTimeout: client.DefaultTimeout, ConsumeReplicas: true,
}

// fixture is a cluster with a recorder.
type fixture struct {
	*harness.Cluster
	t *testing.T
	// network is nil unless the nodes are behind proxies.
	network *network
	// objectStore is nil unless the nodes have one.
	objectStore *objectStore
	recorder    *recorder.Recorder
	// shard records mainShard.
	shard *recorder.Shard
	load  *recorder.Load
	// sharedMemoryDirectories holds the directory of each view's rows, if the test searches those.
	sharedMemoryDirectories map[*devcluster.Process]string
}

type fixtureOptions struct {
	devcluster.Options
	hasProxies bool
	// maxLeaderStreams is the nodes' setting. Above it, writers append through followers.
	maxLeaderStreams int
	// isInstrumented selects the build of getInstrumentedExecutable, in which defect may be switched on.
	isInstrumented bool
	defect         string
	// hasObjectStore needs isInstrumented. The nodes then have small segments, and evict each one.
	hasObjectStore bool
	// scansSharedMemory extends the search for erased content to the views' rows.
	scansSharedMemory bool
}

// startFixture starts a cluster, whose first shard must be mainShard.
func startFixture(t *testing.T, options fixtureOptions) *fixture {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("fault injection needs /proc")
	}
	f := &fixture{t: t}
	if options.hasProxies {
		f.network = newNetwork(t)
	}
	environment := []string{"env", "DEFECT=" + options.defect}
	if options.hasObjectStore {
		f.objectStore = newObjectStore(t)
		environment = append(environment, fmt.Sprint("SEGMENT_HEIGHT=", getSegmentHeight()), "AWS_ACCESS_KEY_ID=test-key", "AWS_SECRET_ACCESS_KEY=test-secret", "AWS_SESSION_TOKEN=")
	}
	options.ConfigureNode = func(config *node.Config) {
		if f.objectStore != nil {
			config.ObjectStore, config.LocalHistoryBytes, config.MaxReplayedRecords = f.objectStore.addEndpoint(config.Name), 1, 1<<getSegmentHeight()
		}
		config.ScrubInterval = node.Duration(5 * time.Second)
		config.MaxLeaderStreams = options.maxLeaderStreams
		if f.network != nil {
			config.ListenAddress = f.network.addProxy(config.Name, config.ListenAddress)
		}
	}
	var sharedMemoryRoot string
	if options.scansSharedMemory {
		sharedMemoryRoot = testutil.Must(os.MkdirTemp(view.DefaultSharedMemoryDirectory, "chainlog-promises-")) //nolint:usetesting // It must be on a tmpfs.
		t.Cleanup(func() { f.requireNoError("delete the views' rows", os.RemoveAll(sharedMemoryRoot)) })
	}
	f.Cluster = harness.CreateCluster(t, options.Options)
	if options.scansSharedMemory {
		f.sharedMemoryDirectories = map[*devcluster.Process]string{}
		for _, process := range f.Views {
			f.sharedMemoryDirectories[process] = filepath.Join(sharedMemoryRoot, process.Name)
			f.requireNoError("create the directory of a view's rows", os.Mkdir(f.sharedMemoryDirectories[process], 0o700))
			process.Command = append(process.Command, "--shared-memory-directory", f.sharedMemoryDirectories[process])
		}
	}
	if f.network != nil {
		f.network.setNodes(f.Nodes)
	}
	if options.isInstrumented {
		for _, process := range f.Nodes {
			process.Command = slices.Concat(environment, []string{getInstrumentedExecutable(t)}, process.Command[1:])
		}
	}
	f.requireNoError("start the cluster", f.StartProcesses(f.newContext()))
	f.openRecorder()
	f.waitUntilHealthy()
	return f
}

// openRecorder gives the fixture a new recorder, which knows no earlier receipt or head.
func (f *fixture) openRecorder() {
	f.t.Helper()
	if f.recorder == nil {
		f.t.Cleanup(f.keepFilesOfFailedTest)
	}
	config, err := client.LoadConfig(f.ConfigPath)
	f.requireNoError("load the configuration", err)
	logFile, err := os.OpenFile(filepath.Join(f.Directory, "recorder.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	f.requireNoError("create the recorder's log", err)
	var patterns []string
	for _, shard := range f.Shards {
		patterns = append(patterns, string(shard))
	}
	f.recorder, err = recorder.New(f.newContext(), config, patterns, slog.New(slog.NewTextHandler(logFile, nil)))
	f.requireNoError("create the recorder", err)
	f.shard = f.recorder.ListShards()[0]
	opened := f.recorder
	f.t.Cleanup(func() {
		opened.Close()
		logFile.Close()
	})
}

// keepFilesOfFailedTest copies the cluster's directory to the one that go test's -artifacts flag keeps.
func (f *fixture) keepFilesOfFailedTest() {
	if f.t.Failed() {
		for _, process := range slices.Concat(f.Nodes, f.Views) {
			process.Kill()
		}
		f.requireNoError("keep the cluster's files", os.CopyFS(filepath.Join(f.t.ArtifactDir(), "cluster"), os.DirFS(f.Directory)))
	}
}

func (f *fixture) newContext() context.Context { return harness.NewContext(f.t) }

func (f *fixture) requireNoError(operation string, err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatalf("%s: %v", operation, err)
	}
}

// logStep logs with the time format of the nodes' logs.
func (f *fixture) logStep(format string, arguments ...any) {
	f.t.Helper()
	f.t.Logf("%s "+format, append([]any{time.Now().Format("15:04:05.000")}, arguments...)...)
}

func (f *fixture) startLoad(options recorder.LoadOptions) {
	f.t.Helper()
	var err error
	f.load, err = f.recorder.StartLoad(f.newContext(), options)
	f.requireNoError("start the load", err)
	f.t.Cleanup(f.load.Abort)
	f.expectAvailability()
}

// listReplicas returns the nodes of a shard's open replica sets.
func (f *fixture) listReplicas(shard entry.ShardName) []*devcluster.Process {
	f.t.Helper()
	registry, err := f.Client.GetCachedRegistry(f.newContext(), shard.GetCountry())
	f.requireNoError("get the registry", err)
	var replicas []*devcluster.Process
	for _, replica := range registry.ListReplicaNodes(shard) {
		replicas = append(replicas, f.GetNode(replica.Name))
	}
	return replicas
}

// findRoles returns the leader and the followers of mainShard.
func (f *fixture) findRoles() (leader *devcluster.Process, followers []*devcluster.Process) {
	f.t.Helper()
	leader = f.MustFindLeader(mainShard)
	return leader, excludeNodes(f.listReplicas(mainShard), leader)
}

func excludeNodes(nodes []*devcluster.Process, excluded ...*devcluster.Process) []*devcluster.Process {
	return slices.DeleteFunc(slices.Clone(nodes), func(process *devcluster.Process) bool { return slices.Contains(excluded, process) })
}

// expectAvailability waits for receipts from each shard that has a majority without the unavailable
// nodes. For every other shard it records an outage.
func (f *fixture) expectAvailability(unavailable ...*devcluster.Process) {
	f.t.Helper()
	from, minEndTime := f.recorder.GetTime(), time.Now().Add(outageDuration)
	for _, shard := range f.recorder.ListShards() {
		if replicas := f.listReplicas(shard.Name); 2*len(excludeNodes(replicas, unavailable...)) > len(replicas) {
			if err := shard.WaitForReceipts(f.newContext()); err != nil {
				f.t.Fatalf("%v\n%s", err, f.Run("", "status").Stdout)
			}
			continue
		}
		time.Sleep(time.Until(minEndTime))
		defer shard.RecordOutage(from)
	}
}

// waitUntilHealthy returns once every replica of every shard and registry votes.
func (f *fixture) waitUntilHealthy() {
	f.t.Helper()
	ctx := f.newContext()
	for _, country := range f.Client.ListCountries() {
		for err := f.checkHealth(ctx, country); err != nil; err = f.checkHealth(ctx, country) {
			if time.Sleep(20 * time.Millisecond); ctx.Err() != nil {
				f.t.Fatalf("wait until every replica votes: %v\n%s", err, f.Run("", "status").Stdout)
			}
		}
	}
}

func (f *fixture) checkHealth(ctx context.Context, country string) error {
	statuses, err := operator.GetCountryStatus(ctx, f.Client, country)
	for _, status := range statuses {
		for _, replica := range status.Replicas {
			if status.Leader == "" || replica.State != operator.StateLeader && replica.State != operator.StateFollower {
				return fmt.Errorf("%s has the status %+v", status.Shard, status)
			}
		}
	}
	return err
}

// finishHistory ends the load on a healed cluster, and returns the history with every final observation.
func (f *fixture) finishHistory() history.History {
	f.load.Stop(f.newContext())
	replicas := make(map[*recorder.Shard][]*devcluster.Process)
	for _, shard := range f.recorder.ListShards() {
		replicas[shard] = f.listReplicas(shard.Name)
	}
	var compactedPositions sync.Map
	f.recorder.Finish(f.newContext(), func(shard *recorder.Shard, position uint64) {
		compactedPositions.Store(shard, position)
		// The objects count as files of every replica.
		var archived []history.EventID
		if f.objectStore != nil {
			archived = shard.FindMarkers(f.objectStore.decompressObjects())
		}
		for _, process := range replicas[shard] {
			recordScan(shard, process, history.Scan{CompactedPosition: position, IsReplica: true, Markers: archived})
		}
	})
	// Compaction waits neither for the views, which have reached its position by now, nor for a former
	// replica to delete its copy.
	for shard, position := range compactedPositions.Range {
		shard := shard.(*recorder.Shard)
		for _, process := range excludeNodes(f.Nodes, replicas[shard]...) {
			f.waitUntilHoldsNoContent(shard, process)
		}
		for _, process := range f.Views {
			scan := history.Scan{CompactedPosition: position.(uint64)}
			if directory := f.sharedMemoryDirectories[process]; directory != "" {
				scan.Markers = shard.FindMarkers(directory)
			}
			recordScan(shard, process, scan)
		}
	}
	return f.recorder.TakeHistory()
}

// findMarkers searches the process's data and its log.
func findMarkers(shard *recorder.Shard, process *devcluster.Process) []history.EventID {
	return shard.FindMarkers(filepath.Dir(process.DataDirectory))
}

func recordScan(shard *recorder.Shard, process *devcluster.Process, scan history.Scan) {
	scan.Location, scan.Country, scan.Markers = process.Name, process.Country, slices.Concat(scan.Markers, findMarkers(shard, process))
	shard.Record(func(h *history.Shard) { h.Scans = append(h.Scans, scan) })
}

// waitUntilHoldsNoContent waits for a node that is no replica of shard. One in another country gets no time.
func (f *fixture) waitUntilHoldsNoContent(shard *recorder.Shard, process *devcluster.Process) {
	if process.Country != shard.Name.GetCountry() {
		recordScan(shard, process, history.Scan{})
		return
	}
	harness.WaitUntil(f.t, fmt.Sprintf("%s, which is no replica of %s, holds none of its content", process.Name, shard.Name), func() bool {
		return len(findMarkers(shard, process)) == 0
	})
}

// finishWithLogOnly is finishHistory for a cluster of which only a majority is expected to work.
func (f *fixture) finishWithLogOnly() history.History {
	f.load.Abort()
	f.recorder.FinishWithLogOnly(f.newContext())
	return f.recorder.TakeHistory()
}

// requireNoViolation checks h. Each of requiredCounts names a type of observation that mainShard must
// have, so that its check has examined something.
func requireNoViolation(t *testing.T, h history.History, requiredCounts ...string) {
	t.Helper()
	for _, report := range checker.Check(h) {
		t.Logf("%s: longest receipt gap %d ms, checked %v", report.Shard, report.MaxReceiptGapMilliseconds, report.Counts)
		for promise, violations := range report.Violations {
			t.Errorf("%s has %d violations of %s:\n%s", report.Shard, violations.Count, promise, strings.Join(violations.Examples, "\n"))
		}
		for _, name := range requiredCounts {
			if report.Shard == string(mainShard) && report.Counts[name] == 0 {
				t.Errorf("the count %q of %s is 0", name, mainShard)
			}
		}
	}
	if t.Failed() {
		t.FailNow()
	}
}

// requireViolation fails the test unless h violates promise in mainShard.
func requireViolation(t *testing.T, h history.History, promise checker.Promise) {
	t.Helper()
	report := checker.Check(history.History{string(mainShard): h[string(mainShard)]})[0]
	violations := report.Violations[promise]
	if violations == nil {
		for other, violations := range report.Violations {
			t.Logf("%s: %v", other, violations.Examples)
		}
		t.Fatalf("the checker found no violation of %s in %v", promise, report.Counts)
	}
	t.Logf("%d violations of %s, such as: %s", violations.Count, promise, violations.Examples[0])
}
