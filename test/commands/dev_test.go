package commands

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// startCommand starts argv in directory, and returns it with its standard output. The end of the
// test interrupts it.
func startCommand(t *testing.T, directory string, argv ...string) (*exec.Cmd, *bufio.Reader) {
	t.Helper()
	command := exec.CommandContext(harness.NewContext(t), argv[0], argv[1:]...)
	command.Dir, command.Stderr = directory, t.Output()
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(os.Interrupt) }, harness.Timeout
	stdout, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	return command, bufio.NewReader(stdout)
}

// startServer is startCommand for a command that prints "ready".
func startServer(t *testing.T, directory string, argv ...string) *exec.Cmd {
	t.Helper()
	command, stdout := startCommand(t, directory, argv...)
	if line, err := stdout.ReadString('\n'); line != "ready\n" {
		t.Fatalf("%q printed %q, %v; expected ready", argv, line, err)
	}
	return command
}

func interruptCommand(t *testing.T, command *exec.Cmd) {
	t.Helper()
	if err := errors.Join(command.Process.Signal(os.Interrupt), command.Wait()); err != nil {
		t.Fatalf("interrupt %q: %v", command.Args, err)
	}
}

type listedNode struct {
	Name, Country, Address string
	PID                    int
	DataDirectory          string `json:"data_directory"`
	MarkerDirectory        string `json:"marker_directory"`
	Command                []string
}

// startDev runs `dev` for nl/rtm with directory as its working directory.
func startDev(t *testing.T, executable, directory string) (dev *exec.Cmd, nodes []listedNode) {
	t.Helper()
	dev = startServer(t, directory, executable, "dev", "--shards", "NLRTM")
	data, err := os.ReadFile(filepath.Join(directory, ".chainlog", "nodes.json"))
	if err := errors.Join(err, json.Unmarshal(data, &nodes)); err != nil || len(nodes) != 3 {
		t.Fatalf("nodes.json is %s (%v); expected 3 nodes", data, err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(filepath.Dir(nodes[0].MarkerDirectory)) })
	return dev, nodes
}

func TestDevListsRestartableNodesAndReopensItsDirectory(t *testing.T) {
	t.Parallel()
	directory, executable := t.TempDir(), harness.GetExecutable(t)
	config := "--config=" + filepath.Join(directory, ".chainlog", "config.json")
	dev, nodes := startDev(t, executable, directory)
	harness.Run(t, "", "dev", "--directory", filepath.Join(directory, ".chainlog")).RequireExitCode(t, 1)
	receipt := harness.DecodeLine[harness.ResultLine](t, harness.Run(t, harness.FormatEvents("kept", 1), "append", "nl/rtm", "--json", config).RequireExitCode(t, 0))

	if err := syscall.Kill(nodes[0].PID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	harness.WaitUntil(t, "dev has reaped the node", func() bool { return syscall.Kill(nodes[0].PID, 0) != nil })
	if err := os.RemoveAll(nodes[0].DataDirectory); err != nil {
		t.Fatal(err)
	}
	restarted := startServer(t, "/", nodes[0].Command...)
	harness.WaitUntil(t, "the wiped node has rejoined", func() bool { return harness.Run(t, "", "status", "--check", config).ExitCode == 0 })
	interruptCommand(t, dev)
	if blocked := harness.Run(t, "", "dev", "--directory", filepath.Join(directory, ".chainlog")); !strings.Contains(blocked.Stderr, nodes[0].Name+" is in use") {
		t.Errorf("expected dev to name the node that still runs: %s", blocked)
	}
	interruptCommand(t, restarted)
	if syscall.Kill(nodes[1].PID, 0) == nil {
		t.Errorf("%s outlived dev", nodes[1].Name)
	}

	dev, _ = startDev(t, executable, directory)
	row := harness.Run(t, "", "get", "nl/rtm", "kept-0", "--json", "--min-position", fmt.Sprint(receipt.Position), config).RequireExitCode(t, 0)
	if !strings.Contains(row.Stdout, `"found":true`) {
		t.Errorf("the reopened cluster lacks the event: %s", row)
	}
	interruptCommand(t, dev)
}

func TestDemoPassesItsOwnChecks(t *testing.T) {
	t.Parallel()
	result := harness.Run(t, "", "demo").RequireExitCode(t, 0)
	if !strings.Contains(result.Stdout, "An audit from the genesis passes") {
		t.Errorf("the demo ended early: %s", result)
	}
}

func TestAppendAnswersEachLineOfAnOpenPipeAndReadFollows(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	executable, config := harness.GetExecutable(t), "--config="+cluster.ConfigPath
	follower, records := startCommand(t, "", executable, "read", "nl/rtm", "--from", "2", "--follow", "--json", config)

	writer := exec.CommandContext(harness.NewContext(t), executable, "append", "nl/rtm", "--json", config)
	stdin, stdinErr := writer.StdinPipe()
	stdout, stdoutErr := writer.StdoutPipe()
	if err := errors.Join(stdinErr, stdoutErr, writer.Start()); err != nil {
		t.Fatal(err)
	}
	receipts := bufio.NewReader(stdout)
	for position := 2; position < 5; position++ {
		if _, err := io.WriteString(stdin, harness.FormatEvents("piped", 1)); err != nil {
			t.Fatal(err)
		}
		for _, output := range []*bufio.Reader{receipts, records} {
			if line, err := output.ReadString('\n'); !strings.Contains(line, fmt.Sprintf(`"position":%d,`, position)) {
				t.Fatalf("got %q, %v; expected position %d", line, err, position)
			}
		}
	}
	// An interrupt must end append although its input is still open.
	if err := errors.Join(writer.Process.Signal(os.Interrupt), writer.Wait()); writer.ProcessState.ExitCode() != 1 {
		t.Errorf("the interrupted append ended with %v, expected exit code 1", err)
	}
	interruptCommand(t, follower)
}

func TestOutboxAppendsEachEventOnceAcrossCrashesAndOutages(t *testing.T) {
	t.Parallel()
	const eventCount = 10000
	cluster := harness.StartCluster(t, devcluster.Options{})
	directory := t.TempDir()
	inputPath := filepath.Join(directory, "scans.jsonl")
	if err := os.WriteFile(inputPath, []byte(harness.FormatEvents("scan", eventCount)), 0o600); err != nil {
		t.Fatal(err)
	}
	arguments := []string{"append", "nl/rtm", inputPath, "--outbox-directory", filepath.Join(directory, "outbox")}
	getPosition := func() uint64 {
		head, _, err := cluster.Client.GetHead(harness.NewContext(t), "nl/rtm", 0)
		if err != nil {
			t.Fatal(err)
		}
		return head.Size
	}
	// Each kill lands between the commit of some entries and the storing of their receipts, or soon after.
	for range 3 {
		startPosition := getPosition()
		command, stdout := startCommand(t, "", append([]string{harness.GetExecutable(t), "--config", cluster.ConfigPath}, arguments...)...)
		go io.Copy(io.Discard, stdout) //nolint:errcheck // It ends with the command.
		harness.WaitUntil(t, "the upload has begun", func() bool { return getPosition() > min(startPosition, eventCount) })
		_, _ = command.Process.Kill(), command.Wait() // The command may have finished.
	}
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	cluster.Run(harness.FormatEvents("offline", 1), "append", "nl/rtm", "--outbox-directory", arguments[4], "--timeout", "1s").RequireExitCode(t, 4)
	cluster.MustStart(cluster.Nodes...)

	receipts := harness.DecodeLines[harness.ResultLine](t, cluster.MustRun("", arguments...))
	records := cluster.ReadLog("nl/rtm")
	if len(receipts) != eventCount || len(records) != eventCount+2 {
		t.Fatalf("got %d receipts and %d records; expected %d, and 2 more for the genesis and the offline event", len(receipts), len(records), eventCount)
	}
	for index, receipt := range receipts {
		if record := records[receipt.Position-1]; record.Events[0].Key != fmt.Sprintf("scan-%d", index) || (index > 0 && receipt.Position <= receipts[index-1].Position) {
			t.Fatalf("line %d has receipt %+v, for record %+v", index+1, receipt, record)
		}
	}
}

func TestMistypedShardGetsNoOutboxWhenTheClusterAnswersLate(t *testing.T) {
	t.Parallel()
	const outageDuration = 3 * time.Second
	cluster := harness.StartCluster(t, devcluster.Options{})
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	directory := filepath.Join(t.TempDir(), "outbox")
	results := make(chan harness.Result, 1)
	go func() {
		results <- cluster.Run(harness.FormatEvents("scan", 1), "append", "nl/rmt", "--outbox-directory", directory, "--timeout", "2m")
	}()
	time.Sleep(outageDuration)
	cluster.MustStart(cluster.Nodes...)
	(<-results).RequireExitCode(t, 3)
	if _, err := os.Stat(directory); !os.IsNotExist(err) {
		t.Errorf("stat of the outbox directory returned %v, expected that it does not exist", err)
	}
}
