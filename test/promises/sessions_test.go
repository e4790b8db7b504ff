package promises

import (
	"flag"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

var shortWritersFlag = flag.Int64("short-writers", 1000, "number of writers that each append one entry")

// readMetric returns the value of a node's metric that has no labels.
func (f *fixture) readMetric(process *devcluster.Process, name string) float64 {
	response, err := http.Get("http://" + process.MonitoringAddress + "/metrics")
	f.requireNoError("get the metrics", err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	f.requireNoError("read the metrics", err)
	match := regexp.MustCompile(`(?m)^` + name + ` (.*)$`).FindSubmatch(metrics)
	if match == nil {
		f.t.Fatalf("%s has no metric %s", process.Name, name)
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	f.requireNoError("parse "+name, err)
	return value
}

func TestShortLivedWritersLeaveBoundedState(t *testing.T) {
	t.Parallel()
	const (
		concurrentCount = 8
		// A grant has 256 streams, and the state holds at most 15 bytes for each.
		maxStateBytes = 256*15 + 2048
		// slackCount allows for goroutines and files that come and go by themselves.
		slackCount = 50
	)
	writerCount := *shortWritersFlag
	f := startFixture(t, fixtureOptions{})
	limits := map[*devcluster.Process]map[string]float64{}
	for _, process := range f.Nodes {
		limits[process] = map[string]float64{}
		for _, name := range []string{"go_goroutines", "process_open_fds"} {
			limits[process][name] = f.readMetric(process, name) + slackCount
		}
	}

	var startedCount atomic.Int64
	group, ctx := errgroup.WithContext(t.Context())
	for range concurrentCount {
		group.Go(func() (err error) {
			for err == nil && startedCount.Add(1) <= writerCount {
				writer := f.Client.NewWriter(mainShard, client.WriterOptions{Timeout: harness.Timeout})
				_, err = writer.Append(ctx, entry.Event{Type: "scanned", Key: []byte("key")})
				writer.Close()
			}
			return err
		})
	}
	f.requireNoError("append", group.Wait())

	state, err := f.Client.GetVerifier(f.newContext(), mainShard)
	f.requireNoError("get the verifier's state", err)
	if size := len(state.EncodeState()); size > maxStateBytes {
		t.Errorf("the verifier's state has %d bytes after %d writers, expected at most %d", size, writerCount, maxStateBytes)
	}
	for process, limitsByName := range limits {
		for name, limit := range limitsByName {
			harness.WaitUntil(t, name+" of "+process.Name+" has fallen again", func() bool { return f.readMetric(process, name) <= limit })
		}
		t.Logf("%s uses %.0f MiB after %d writers", process.Name, f.readMetric(process, "process_resident_memory_bytes")/(1<<20), writerCount)
	}
}
