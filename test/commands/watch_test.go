package commands

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// watchOutput is the output of a running watch.
type watchOutput struct {
	t     *testing.T
	lines *bufio.Reader
}

// requireLine returns the next line, which must match pattern.
func (w watchOutput) requireLine(pattern string) string {
	w.t.Helper()
	line, err := w.lines.ReadString('\n')
	if !regexp.MustCompile(pattern).MatchString(line) {
		w.t.Fatalf("the watch printed %.2000q and has the error %v; expected a match of %s", line, err, pattern)
	}
	return line
}

// startWatchScript runs a script that ends with a watch, whose standard error is part of the output.
func startWatchScript(t *testing.T, cluster *harness.Cluster, script string) (watchOutput, *exec.Cmd) {
	command := exec.CommandContext(harness.NewContext(t), "sh", "-ec", strings.Replace(script, "chainlog watch", "exec chainlog watch", 1))
	command.Env = append(os.Environ(), "PATH="+filepath.Dir(harness.GetExecutable(t))+":"+os.Getenv("PATH"), "CHAINLOG_CONFIG="+cluster.ConfigPath)
	output := testutil.Must(command.StdoutPipe())
	command.Stderr = command.Stdout
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() }) // It may have ended.
	return watchOutput{t, bufio.NewReader(output)}, command
}

func (p *proxyProcess) startWatch(t *testing.T, query string) watchOutput {
	response, err := p.sendRequest("watch?"+query, "")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	return watchOutput{t, bufio.NewReader(response.Body)}
}

func TestWatchGuideExample(t *testing.T) {
	c := startBrokerCluster(t, "nl/rtm")
	output, command := startWatchScript(t, c.Cluster, readGuideExample("watch.md"))
	for line := ""; !strings.Contains(line, `"update"`); {
		line = output.requireLine(`saved|^\{"update":"current","shard":"nl/rtm".*"added":\["CSQU3054383"\],"removed":\[\]`)
	}
	c.MustRun("", "erase", "nl/rtm", "--key", "CSQU3054383")
	output.requireLine(`"update":"changed".*"added":\[\],"removed":\["CSQU3054383"\]`)
	testutil.RequireNoError(t, command.Process.Signal(os.Interrupt))
	if remainder := testutil.Must(io.ReadAll(output.lines)); len(remainder) != 0 || command.Wait() != nil {
		t.Errorf("after an interrupt the watch printed %q and ended with %s", remainder, command.ProcessState)
	}
}

func TestWatchMissesNothingAcrossViewRestartAndNewPort(t *testing.T) {
	c := startBrokerCluster(t, "nl")
	proxy := startProxy(t, c.Cluster)
	// More keys than one response holds.
	const crateCount = 4000
	var crates strings.Builder
	for index := range crateCount {
		fmt.Fprintf(&crates, `{"key":"crate-%d","type":"moved","payload":{"holder":"a"}}`+"\n", index)
	}
	c.MustRun(crates.String(), "append", "nl")
	shipment, holdings := proxy.startWatch(t, "shard=nl/*&key=box"), proxy.startWatch(t, "shard=nl/*&party=a")
	shipment.requireLine(`"update":"current".*"found":false`)
	if count := strings.Count(holdings.requireLine(`"update":"current"`), "crate-"); count != crateCount {
		t.Errorf("the first line has %d keys, expected %d", count, crateCount)
	}
	requireStateOfGet := func(pattern string) {
		t.Helper()
		var actual, expected struct{ State json.RawMessage }
		testutil.RequireNoError(t, json.Unmarshal([]byte(shipment.requireLine(pattern)), &actual))
		if testutil.RequireNoError(t, json.Unmarshal([]byte(c.MustRun("", "get", "nl/*", "box").Stdout), &expected)); !slices.Equal(actual.State, expected.State) {
			t.Errorf("the watch has %s, and get has %s", actual.State, expected.State)
		}
	}
	position := c.appendAs("admin", "nl", "box", "moved", `{"holder":"a"}`)
	requireStateOfGet(fmt.Sprintf(`"update":"changed","shard":"nl","position":%d,.*"holder":"a"`, position))
	holdings.requireLine(`"added":\["box"\],"removed":\[\]`)
	c.appendAs("b", "nl", "box", "moved", `{"holder":"b"}`)
	requireStateOfGet(`"claims"`)

	view := c.ListViews("nl")[0]
	view.Kill()
	c.appendAs("admin", "nl", "box", "customs_hold", `{}`)
	c.MustRun("", "erase", "nl", "--key", "crate-7")
	c.MustStart(view)
	requireStateOfGet(`"update":"changed".*"customs_hold":true`)
	holdings.requireLine(`"update":"changed".*"added":\[\],"removed":\["crate-7"\]`)

	c.MustRun("", "shard", "create", "nl/rtm")
	c.appendAs("admin", "nl/rtm", "box", "moved", `{"holder":"b"}`)
	requireStateOfGet(`"holder":"b".*"last_shard":"nl/rtm"`)
	holdings.requireLine(`"added":\[\],"removed":\["box"\]`)
}

func TestWatchEnforcesReadOwnAndRevocation(t *testing.T) {
	c := startBrokerCluster(t, "nl/rtm")
	c.MustRun("", "grant", "nl/rtm", "--public-key", c.getSigner("officer").GetPublicKey().String(), "--subject", "officer", "--allow", "read")
	officer, officerCommand := startWatchScript(t, c.Cluster, "chainlog watch nl/rtm --key box --json --timeout 1m --key-file "+c.getKeyPath("officer"))
	officer.requireLine(`"update":"current"`)
	c.MustRun("", "revoke", "nl/rtm", "--public-key", c.getSigner("officer").GetPublicKey().String())

	proxy := startProxy(t, c.Cluster, "--key-file", c.getKeyPath("b"))
	c.appendAs("admin", "nl/rtm", "box", "moved", `{"holder":"a"}`)
	if officer.requireLine(string(entry.CodePermissionDenied)); officerCommand.Wait() == nil || officerCommand.ProcessState.ExitCode() != 3 {
		t.Errorf("the revoked watch ended with %s, expected exit code 3", officerCommand.ProcessState)
	}
	shipment, holdings := proxy.startWatch(t, "shard=nl/rtm&key=box"), proxy.startWatch(t, "shard=nl/rtm&party=b")
	shipment.requireLine(`"scope":"own","found":false,"state":null}`)
	holdings.requireLine(`"scope":"own","added":\[\]`)
	if answer := proxy.getAnswer("watch?shard=nl/rtm&party=a", ""); answer.status != http.StatusForbidden {
		t.Errorf("the watch of another party answers %+v", answer)
	}
	// None of these may produce a line.
	c.appendAs("admin", "nl/rtm", "box", "customs_hold.secret", `"secret"`)
	c.appendAs("b", "nl/rtm", "box", "moved", `{"holder":"b"}`)
	c.appendAs("b", "nl/rtm", "self-assigned", "moved", `{"holder":"b"}`)
	c.appendAs("a", "nl/rtm", "box", "moved", `{"holder":"b"}`)
	shipment.requireLine(`"state":{"holder":"b","customs_hold":true}}`)
	holdings.requireLine(`"added":\["box"\],"removed":\[\]`)
	c.appendAs("admin", "nl/rtm", "box", "scanned", `"secret"`)
	c.appendAs("admin", "nl/rtm", "box", "customs_release.secret", `"secret"`)
	shipment.requireLine(`"state":{"holder":"b","customs_hold":false}}`)

	c.MustRun("", "revoke", "nl/rtm", "--public-key", c.getSigner("b").GetPublicKey().String())
	c.appendAs("admin", "nl/rtm", "box", "customs_hold", `{}`)
	// No change wakes the watcher of the holdings.
	shipment.requireLine(string(entry.CodePermissionDenied))
	holdings.requireLine(string(entry.CodePermissionDenied))
}

func TestWatchFailsWithBadInputOrWithoutAView(t *testing.T) {
	c := startBrokerCluster(t, "nl/rtm", "de/ham")
	for _, arguments := range []string{"nl/rtm", "nl/rtm --key a --party b", "nl/rtm --key=", "nl/rtm --party=", "nl/rtm,de/ham --key a"} {
		c.Run("", append([]string{"watch"}, strings.Fields(arguments)...)...).RequireExitCode(t, 2)
	}
	c.getSigner("stranger")
	c.requireRefusal("stranger", entry.CodePermissionDenied, "watch", "nl/rtm", "--key", "box")
	c.ListViews("nl")[0].Kill()
	if result := c.Run("", "watch", "nl/rtm", "--key", "box", "--timeout", "1s"); result.ExitCode == 0 || !strings.Contains(result.Stdout, `"code"`) {
		t.Errorf("expected a failure without a view: %s", result)
	}
}

// BenchmarkRemoteWatchers measures the time from a receipt to the update, with 10,000 streams from one view process that watch keyCount keys.
func BenchmarkRemoteWatchers(b *testing.B) {
	const watcherCount = 10_000
	for _, keyCount := range []int{watcherCount, 100, 1} {
		b.Run(fmt.Sprint("keyCount=", keyCount), func(b *testing.B) {
			cluster := harness.StartCluster(b, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
			views, receipts := &viewservice.Client{Log: cluster.Client, Timeout: time.Minute}, make(chan time.Time, watcherCount)
			ctx, cancel := context.WithCancel(b.Context())
			var group sync.WaitGroup
			defer group.Wait()
			defer cancel()
			for index := range watcherCount {
				watcher := viewservice.Watcher{Client: views, Shards: "nl/rtm", Key: fmt.Sprint("box", index%keyCount)}
				watcher.ListAddresses = func(entry.ShardName) ([]string, error) { return []string{cluster.ListViews("nl")[0].Address}, nil }
				group.Go(func() {
					if err := watcher.Run(ctx, func(custody.Update) error { receipts <- time.Now(); return nil }); ctx.Err() == nil {
						panic(err)
					}
				})
				<-receipts
			}
			writer := cluster.Client.NewWriter("nl/rtm", client.WriterOptions{})
			defer writer.Close()
			var latencies []time.Duration
			for index := 0; b.Loop(); index++ {
				time.Sleep(time.Duration(watcherCount/keyCount) * 50 * time.Microsecond)
				testutil.Must(writer.Append(ctx, entry.NewEvent("moved", fmt.Append(nil, "box", index%keyCount), []byte(`{"holder":"carrier"}`))))
				startTime := time.Now()
				for range watcherCount / keyCount {
					latencies = append(latencies, (<-receipts).Sub(startTime))
				}
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
