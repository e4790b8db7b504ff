package upgrade

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// The commits that were released before harness.LatestRelease.
const (
	firstRelease    = "85b67b10b040"
	previousRelease = "c66c6c60ddc0"
	level2Release   = "9733fbdfae7e"
	level3Release   = "6ee425e9bfd5"
)

// startPreviousCluster starts a country that executable has created, with that program on each node and view.
func startPreviousCluster(t *testing.T, executable, commit string) *harness.Cluster {
	harness.LockFixedPorts(t, commit)
	basePort := map[string]string{previousRelease: "9740", level2Release: "9780", level3Release: "9820", harness.LatestRelease: "9860"}[commit]
	directory := t.TempDir()
	dev := exec.CommandContext(harness.NewContext(t), executable, "dev", "--directory", directory, "--shards", "nl,nl/rtm", "--base-port", basePort)
	output := testutil.Must(dev.StdoutPipe())
	testutil.RequireNoError(t, dev.Start())
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if lines.Text() == "ready" {
			testutil.RequireNoError(t, dev.Process.Signal(syscall.SIGTERM))
		}
	}
	testutil.RequireNoError(t, dev.Wait())
	cluster := harness.CreateCluster(t, devcluster.Options{Directory: directory})
	cluster.SetExecutable(executable)
	testutil.RequireNoError(t, cluster.StartProcesses(harness.NewContext(t)))
	return cluster
}

// appendProcess is a running `append` whose input gets a line every 5 ms, every fourth with a condition.
type appendProcess struct {
	name, shard    string
	command        *exec.Cmd
	endInput       context.CancelFunc
	stdout, stderr bytes.Buffer
	// lineCount counts the input, and resultCount the output.
	lineCount, resultCount atomic.Int64
}

func (p *appendProcess) Write(data []byte) (int, error) {
	p.resultCount.Add(int64(bytes.Count(data, []byte("\n"))))
	return p.stdout.Write(data)
}

func startAppendProcess(t *testing.T, executable string, cluster *harness.Cluster, name, shard string, flags ...string) *appendProcess {
	ctx, cancel := context.WithCancel(t.Context())
	p := &appendProcess{name: name, shard: shard, endInput: cancel}
	p.command = exec.CommandContext(t.Context(), executable, append([]string{"--json", "--config", cluster.ConfigPath, "--timeout", harness.Timeout.String(), "append", shard}, flags...)...)
	p.command.Stdout, p.command.Stderr = p, &p.stderr
	input := testutil.Must(p.command.StdinPipe())
	testutil.RequireNoError(t, p.command.Start())
	t.Cleanup(func() {
		if t.Failed() {
			_ = p.command.Wait() // The test's context has killed the process, so its output is complete afterwards.
			t.Logf("%s has %d results of %d lines; stderr: %s\nend of stdout: %s", name, p.resultCount.Load(), p.lineCount.Load(), &p.stderr, p.stdout.Bytes()[max(p.stdout.Len()-1000, 0):])
		}
	})
	go func() {
		defer input.Close()
		for wait.Sleep(ctx, 5*time.Millisecond) {
			number, condition := p.lineCount.Add(1), ""
			if number%4 == 0 {
				condition = `,"if_last_position":0`
			}
			_, _ = io.WriteString(input, fmt.Sprintf(`{"key":"%s-%d","type":"scanned"%s}`+"\n", name, number, condition)) // requireReceipts finds a missing line.
		}
	}()
	return p
}

// stop ends the input, and waits until the process has succeeded.
func (p *appendProcess) stop(t *testing.T) {
	p.endInput()
	if err := p.command.Wait(); err != nil {
		t.Fatalf("%s: %v\n%s", p.name, err, &p.stderr)
	}
}

func waitForResults(t *testing.T, processes []*appendProcess) {
	for _, p := range processes {
		minCount := p.lineCount.Load() + 50
		harness.WaitUntil(t, p.name+" has results of further lines", func() bool { return p.resultCount.Load() >= minCount })
	}
}

// requireReceipts checks that each input line is in the log once, at its receipt's position.
func (p *appendProcess) requireReceipts(t *testing.T, records []harness.Record) {
	results := harness.DecodeLines[harness.ResultLine](t, harness.Result{Stdout: p.stdout.String()})
	eventCount := 0
	for _, record := range records {
		if len(record.Events) > 0 && strings.HasPrefix(record.Events[0].Key, p.name+"-") {
			eventCount += len(record.Events)
		}
	}
	if lineCount := int(p.lineCount.Load()); len(results) != lineCount || eventCount != lineCount {
		t.Fatalf("%s has %d results and %d events, expected %d", p.name, len(results), eventCount, lineCount)
	}
	for index, result := range results {
		if result.Outcome != client.Saved || records[result.Position-1].ChainHash != result.ChainHash {
			t.Fatalf("line %d of %s has the result %+v, expected a receipt that matches the log", index+1, p.name, result)
		}
	}
}

// startReader returns after the first output of a command that follows the log.
func startReader(t *testing.T, executable string, cluster *harness.Cluster, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(harness.NewContext(t), executable, append(arguments, "--config", cluster.ConfigPath, "--timeout", harness.Timeout.String())...)
	var output appendProcess
	command.Stdout, command.Stderr = &output, &output.stderr
	testutil.RequireNoError(t, command.Start())
	harness.WaitUntil(t, arguments[0]+" has printed a line", func() bool { return output.resultCount.Load() > 0 })
	return command
}

func TestLatestReleaseUpgradesOneNodeAtATimeUnderLoad(t *testing.T) {
	const commit, level = harness.LatestRelease, entry.FeatureLevelProvedFacts
	t.Parallel()
	previous := harness.BuildRelease(t, commit)
	cluster, outboxDirectory := startPreviousCluster(t, previous, commit), t.TempDir()
	cluster.Executable = harness.GetExecutable(t)
	writers := []*appendProcess{
		startAppendProcess(t, previous, cluster, "country", "nl"),
		startAppendProcess(t, previous, cluster, "port", "nl/rtm"),
		startAppendProcess(t, previous, cluster, "outbox", "nl/rtm", "--outbox-directory", t.TempDir()),
	}
	for _, node := range cluster.Nodes {
		waitForResults(t, writers)
		if result := cluster.Run("", "upgrade", "finalize", "nl"); result.ExitCode == 0 || !strings.Contains(result.Stderr, fmt.Sprintf("node %s supports feature level %d", node.Name, level)) {
			t.Fatalf("expected a refusal that names %s: %s", node.Name, result)
		}
		node.Stop()
		node.Command[0] = harness.GetExecutable(t)
		cluster.MustStart(node)
		cluster.MustRun("", "status", "--wait")
	}
	for _, view := range cluster.Views {
		view.Stop()
		view.Command[0] = harness.GetExecutable(t)
		cluster.MustStart(view)
	}
	load := cluster.StartLoad("nl/rtm", 1)
	waitForResults(t, writers)
	status := harness.DecodeLine[operator.UpgradeStatus](t, cluster.MustRun("", "upgrade", "status", "nl"))
	if status.FeatureLevel != level || len(status.PendingFixes) == 0 ||
		!slices.ContainsFunc(status.OutdatedClients, func(c operator.OutdatedClient) bool { return c.PublicKey == cluster.Client.GetSigner().GetPublicKey() }) {
		t.Errorf("the status is %+v, expected level %d, pending fixes and the writers' key", status, level)
	}
	if result := harness.Run(t, "", "--config", cluster.ConfigPath, "status", "--wait"); !strings.Contains(result.Stdout, "upgrade finalize nl") {
		t.Errorf("expected the pending fixes: %s", result)
	}
	for _, writer := range writers {
		writer.stop(t)
	}
	// These programs run across the change of the level.
	lateWriter := startAppendProcess(t, previous, cluster, "late", "nl/rtm", "--outbox-directory", outboxDirectory)
	readers := []*exec.Cmd{
		startReader(t, previous, cluster, "read", "nl/rtm", "--follow"),
		startReader(t, previous, cluster, "view", "nl/*", "--listen", "127.0.0.1:0"),
	}
	waitForResults(t, []*appendProcess{lateWriter})

	if result := cluster.Run("", "upgrade", "finalize", "nl"); result.ExitCode == 0 || !strings.Contains(result.Stderr, "--exclude-outdated-clients") {
		t.Fatalf("expected a refusal while outdated clients run: %s", result)
	}
	waitForResults(t, []*appendProcess{lateWriter})
	// A repeated command cuts off nobody, so it needs no flag.
	for _, flags := range [][]string{{"--exclude-outdated-clients"}, nil} {
		if status := harness.DecodeLine[operator.UpgradeStatus](t, cluster.MustRun("", append([]string{"upgrade", "finalize", "nl"}, flags...)...)); status.FeatureLevel != entry.LatestFeatureLevel || len(status.PendingFixes) > 0 {
			t.Errorf("the status is %+v, expected the latest level", status)
		}
	}
	for _, shard := range []entry.ShardName{"nl", "nl/rtm", "nl/_registry"} {
		if !testutil.Must(cluster.Client.GetVerifier(harness.NewContext(t), shard)).GetRevocations().HasFinalBackfill() {
			t.Errorf("%s still accepts unsigned issuer keys after finalize", shard)
		}
	}
	for _, arguments := range [][]string{{"append", "nl/rtm"}, {"read", "nl/rtm"}, {"audit", "nl"}} {
		command := exec.CommandContext(t.Context(), previous, append(arguments, "--json", "--config", cluster.ConfigPath, "--timeout", harness.Timeout.String())...)
		command.Stdin = strings.NewReader(harness.FormatEvents("port", 1))
		if output, err := command.CombinedOutput(); err == nil || !bytes.Contains(output, []byte(`"code":"unsupported_version"`)) {
			t.Errorf("%v of the previous release ended with %v, expected unsupported_version: %s", arguments, err, output)
		}
	}
	for _, reader := range readers {
		if err := reader.Wait(); reader.ProcessState.ExitCode() <= 0 || !strings.Contains(fmt.Sprint(reader.Stderr), "unsupported_version") {
			t.Errorf("%s ended with %v, expected unsupported_version: %s", reader, err, reader.Stderr)
		}
	}
	waitForResults(t, []*appendProcess{lateWriter})
	lateWriter.endInput()
	if err := lateWriter.command.Wait(); err == nil || !strings.Contains(lateWriter.stderr.String(), "unsupported_version") {
		t.Errorf("%s ended with %v, expected unsupported_version: %s", lateWriter.name, err, &lateWriter.stderr)
	}
	cluster.MustRun("", "append", "nl/rtm", "--outbox-directory", outboxDirectory)
	if count := strings.Count(cluster.MustRun("", "read", "nl/rtm").Stdout, `"key":"late-`); count != int(lateWriter.lineCount.Load()) {
		t.Errorf("the log has %d events of %s, expected %d", count, lateWriter.name, lateWriter.lineCount.Load())
	}
	load.WaitForReceipts(50)
	load.StopAndCheck()
	for _, writer := range writers {
		writer.requireReceipts(t, cluster.ReadLog(entry.ShardName(writer.shard)))
	}
	cluster.MustRun("", "get", "nl/rtm", "port-1")
	cluster.MustRun("", "shard", "create", "nl/ams")
	cluster.MustRun(harness.FormatEvents("later", 1), "append", "nl/ams")
	if records := cluster.MustRun("", "read", "nl/ams").Stdout; !strings.Contains(records, `"proves_facts":true`) {
		t.Errorf("the genesis of the new port does not require proved facts: %s", records)
	}
	cluster.MustRun("", "audit", "nl/*")
}
