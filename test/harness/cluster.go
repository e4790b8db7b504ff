package harness

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
)

const (
	// Timeout bounds every wait for a condition. It is long so that a slow machine fails no test.
	Timeout = 2 * time.Minute

	pollInterval    = 20 * time.Millisecond
	dataRaceWarning = "WARNING: DATA RACE"
)

// Cluster is a temporary cluster that ends with its test.
type Cluster struct {
	*devcluster.Cluster
	// Executable is the binary that Run uses.
	Executable string
	t          testing.TB
}

// StartCluster starts a cluster, by default of the one shard nl/rtm. When the test ends, a panic
// or a data race in a process's log fails it, and a failed test prints the end of every log.
func StartCluster(t testing.TB, options devcluster.Options) *Cluster {
	t.Helper()
	cluster := CreateCluster(t, options)
	if err := cluster.StartProcesses(NewContext(t)); err != nil {
		t.Fatalf("start the cluster: %v", err)
	}
	return cluster
}

// CreateCluster is StartCluster without the call of StartProcesses.
func CreateCluster(t testing.TB, options devcluster.Options) *Cluster {
	t.Helper()
	options.Executable = GetExecutable(t)
	if options.Shards == nil {
		options.Shards = []entry.ShardName{"nl/rtm"}
	}
	cluster, err := devcluster.Create(options)
	if err != nil {
		t.Fatalf("create the cluster: %v", err)
	}
	t.Cleanup(func() {
		checkLogs(t, slices.Concat(cluster.Nodes, cluster.Views))
		if err := cluster.Close(); err != nil {
			t.Errorf("close the cluster: %v", err)
		}
	})
	return &Cluster{cluster, options.Executable, t}
}

// AttachCluster gives access to nodes that the test has started by other means. It has no
// processes. When the test ends, it checks the logs that match logPattern and deletes the nodes'
// markers from the default directory.
func AttachCluster(t testing.TB, configPath, logPattern string) *Cluster {
	t.Helper()
	config, err := client.LoadConfig(configPath)
	if err != nil {
		t.Fatal(err)
	}
	options, err := client.LoadOptions(config)
	if err != nil {
		t.Fatal(err)
	}
	logClient, err := client.New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		logClient.Close()
		// The patterns are valid, and a leftover marker harms no test.
		logFiles, _ := filepath.Glob(logPattern)
		for _, logFile := range logFiles {
			checkLogs(t, []*devcluster.Process{{Name: filepath.Base(logFile), LogFile: logFile}})
		}
		for _, registryID := range options.Trust.Countries {
			markers, _ := filepath.Glob(filepath.Join(node.DefaultMarkerDirectory, fmt.Sprintf("chainlog-%x-*", registryID[:8])))
			for _, marker := range markers {
				_ = os.Remove(marker)
			}
		}
	})
	return &Cluster{&devcluster.Cluster{ConfigPath: configPath, Client: logClient}, GetExecutable(t), t}
}

func checkLogs(t testing.TB, processes []*devcluster.Process) {
	for _, process := range processes {
		log, _ := os.ReadFile(process.LogFile) // A process that never started has no log.
		for _, pattern := range []string{dataRaceWarning, "\npanic: ", "\nfatal error: "} {
			if _, report, found := strings.Cut("\n"+string(log), pattern); found {
				t.Errorf("log of %s: %s%.6000s", process.Name, pattern, report)
			}
		}
	}
	if t.Failed() {
		for _, process := range processes {
			t.Logf("end of the log of %s:\n%s", process.Name, process.ReadLogTail())
		}
	}
}

// Run runs chainlog with --json and the cluster's configuration. Requests may take Timeout,
// unless arguments has its own --timeout.
func (c *Cluster) Run(stdin string, arguments ...string) Result {
	c.t.Helper()
	return runExecutable(c.t, c.Executable, stdin, append([]string{"--json", "--config", c.ConfigPath, "--timeout", Timeout.String()}, arguments...)...)
}

// MustRun is Run for a command that must exit with 0.
func (c *Cluster) MustRun(stdin string, arguments ...string) Result {
	c.t.Helper()
	return c.Run(stdin, arguments...).RequireExitCode(c.t, 0)
}

// MustFindLeader waits until a running node leads the shard, and returns it.
func (c *Cluster) MustFindLeader(shard entry.ShardName) *devcluster.Process {
	c.t.Helper()
	leader, err := c.FindLeader(NewContext(c.t), shard)
	if err != nil {
		c.t.Fatalf("find the leader of %s: %v", shard, err)
	}
	return leader
}

// MustStart starts processes that have exited, and waits until each is ready.
func (c *Cluster) MustStart(processes ...*devcluster.Process) {
	c.t.Helper()
	for _, process := range processes {
		if err := process.Start(NewContext(c.t)); err != nil {
			c.t.Fatal(err)
		}
	}
}

// NewContext returns a context that ends after Timeout, or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil polls condition, and ends the test if it is still false after Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %s waiting until %s", Timeout, description)
		}
	}
}

// ScrapeMetrics returns the metrics page of the process that monitors on address.
func ScrapeMetrics(t *testing.T, address string) string {
	t.Helper()
	response, err := http.Get("http://" + address + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return string(body)
}
