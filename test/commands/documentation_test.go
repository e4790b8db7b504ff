package commands

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/test/promises/checker"
	"github.com/ridgeway-exchange/chainlog/test/promises/recorder"
)

func readProjectFile(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(harness.GetModuleRoot(), path))
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func findGroups(pattern, text string) (groups []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}

// requireTools skips the test if a program is missing, except in CI, which installs them all.
func requireTools(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		_, err := exec.LookPath(name)
		testutil.RequirePrerequisite(t, name, err)
	}
}

// documentShell is one bash process that runs a document's examples and stops at the first failure.
type documentShell struct {
	t      *testing.T
	stdin  io.Writer
	stdout *bufio.Reader
}

func startDocumentShell(t *testing.T, directory string) *documentShell {
	requireTools(t, "bash")
	command := exec.Command("bash", "-euo", "pipefail")
	command.Dir, command.Stderr = directory, t.Output()
	command.Env = append(os.Environ(), "REPOSITORY="+harness.GetModuleRoot(),
		"PATH="+filepath.Dir(harness.GetExecutable(t))+string(os.PathListSeparator)+os.Getenv("PATH"))
	// The examples start servers, so the whole process group is ended.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	stdin, stdinErr := command.StdinPipe()
	stdout, stdoutErr := command.StdoutPipe()
	if err := errors.Join(stdinErr, stdoutErr, command.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = syscall.Kill(-command.Process.Pid, syscall.SIGTERM), command.Wait() })
	fmt.Fprintln(stdin, `trap 'kill -KILL $(jobs -p) 2>/dev/null || true; wait' EXIT`)
	return &documentShell{t, stdin, bufio.NewReader(stdout)}
}

// runExamples runs the sh blocks of markdown, and returns what they printed.
func (s *documentShell) runExamples(markdown string) string {
	s.t.Helper()
	const endMarker = "end of the example\n"
	var output strings.Builder
	for _, block := range findGroups("(?s)```sh\n(.*?)```", markdown) {
		fmt.Fprintf(s.stdin, "{\n%s} </dev/null\necho\necho %s", block, endMarker)
		isDone := make(chan error, 1)
		go func() {
			line, err := s.stdout.ReadString('\n')
			for ; err == nil && line != endMarker; line, err = s.stdout.ReadString('\n') {
				output.WriteString(line)
			}
			isDone <- err
		}()
		select {
		case err := <-isDone:
			if err != nil {
				s.t.Fatalf("this example failed:\n%s\nafter printing:\n%s", block, &output)
			}
		case <-harness.NewContext(s.t).Done():
			s.t.Fatalf("this example did not end:\n%s", block)
		}
	}
	return output.String()
}

// replacePorts moves the document's loopback addresses to free ports.
func replacePorts(t *testing.T, document string) string {
	ports := new(devcluster.PortAllocator)
	t.Cleanup(ports.Close)
	addresses := make(map[string]string)
	return regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllStringFunc(document, func(address string) string {
		if addresses[address] == "" {
			var err error
			if addresses[address], err = ports.AllocateAddress(); err != nil {
				t.Fatal(err)
			}
		}
		return addresses[address]
	})
}

func TestOperationsGuideRunsUnderLoadWithNoFailedAppend(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var guides strings.Builder
	for _, name := range []string{"create-a-country", "open-a-port", "upgrade", "manage-nodes", "manage-keys", "certificates-and-networks", "back-up-and-restore"} {
		// A guide's title separates sections too.
		guides.WriteString("#" + readProjectFile(t, "docs/guides/"+name+".md"))
	}
	setup, rest, _ := strings.Cut(replacePorts(t, guides.String()), "\n## Check the country\n")
	changes, restoration, _ := strings.Cut(rest, "\n## Back up\n")
	shell := startDocumentShell(t, directory)
	shell.runExamples(setup)

	cluster := harness.AttachCluster(t, filepath.Join(directory, "exchange", "config.json"), filepath.Join(directory, "*.log"))
	loads := []*harness.Load{cluster.StartLoad("nl", 1), cluster.StartLoad("nl/rtm", 2)}
	promiseRecorder, recordedLoad := startPromiseCheck(t, cluster.ConfigPath, "nl", "nl/rtm")
	for section := range strings.SplitSeq(changes, "\n## ") {
		shell.runExamples(section)
		for _, load := range loads {
			load.WaitForReceipts(10)
		}
	}
	for _, load := range loads {
		load.StopAndCheck()
	}
	recordedLoad.Stop(harness.NewContext(t))

	before := cluster.MustRun("", "read", "nl/rtm").Stdout
	shell.runExamples(restoration)
	cluster.MustRun(harness.FormatEvents("restored", 1), "append", "nl/rtm")
	if after := cluster.MustRun("", "read", "nl/rtm").Stdout; !strings.HasPrefix(after, before) || !strings.Contains(after, "restored-0") {
		t.Error("the restored log does not extend the one that was backed up")
	}
	// The final log is the restored one, so it must hold every receipt from before the backup.
	promiseRecorder.Finish(harness.NewContext(t), nil)
	for _, report := range checker.Check(promiseRecorder.TakeHistory()) {
		for promise, violations := range report.Violations {
			t.Errorf("%s has %d violations of %s: %q", report.Shard, violations.Count, promise, violations.Examples)
		}
		if report.Counts["saved"] == 0 {
			t.Errorf("the promise check saw no receipt of %s: %v", report.Shard, report.Counts)
		}
	}
}

// startPromiseCheck records a light load with every kind of operation.
func startPromiseCheck(t *testing.T, configPath string, shards ...string) (*recorder.Recorder, *recorder.Load) {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		t.Fatal(err)
	}
	promiseRecorder, err := recorder.New(harness.NewContext(t), config, shards, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(promiseRecorder.Close)
	load, err := promiseRecorder.StartLoad(harness.NewContext(t), recorder.LoadOptions{
		Seed: 1, WriterCount: 2, Rate: 100, KeyCount: 200, PayloadBytes: 100, AppendTimeout: harness.Timeout,
		ConsumeReplicas: true, ConsumerLifetime: time.Second, ReadInterval: 200 * time.Millisecond,
		EraseInterval: time.Second, CheckpointInterval: 3 * time.Second, ForgeInterval: 2 * time.Second,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(load.Abort)
	return promiseRecorder, load
}

func TestReadmeCommandsRun(t *testing.T) {
	t.Parallel()
	blocks := findGroups("(?s)(```sh\n.*?```)", readProjectFile(t, "README.md"))
	// Other tests cover the blocks before it: the demo and the installation.
	devIndex := slices.IndexFunc(blocks, func(block string) bool { return strings.Contains(block, "\nchainlog dev ") })
	if devIndex < 0 || devIndex == len(blocks)-1 {
		t.Fatalf("README.md has no commands after 'chainlog dev': %q", blocks)
	}
	directory := t.TempDir()
	startDev(t, harness.GetExecutable(t), directory)
	output := startDocumentShell(t, directory).runExamples(blocks[devIndex+1])
	for _, pattern := range []string{`saved in nl/rtm`, `holder +Maersk`, `loaded CSQU3054383`, `0 rejected, 0 tampered`} {
		if !regexp.MustCompile(pattern).MatchString(output) {
			t.Errorf("the output does not match %q:\n%s", pattern, output)
		}
	}
	requireTools(t, "jq")
	if output := startDocumentShell(t, directory).runExamples(readProjectFile(t, "docs/guides/append-and-read.md")); !strings.Contains(output, "Maersk") {
		t.Errorf("the output of the first guide does not name the holder:\n%s", output)
	}
}

func TestAPIExamplesRun(t *testing.T) {
	t.Parallel()
	requireTools(t, "curl", "jq", "openssl", "basenc")
	directory := t.TempDir()
	startDev(t, harness.GetExecutable(t), directory)
	shell := startDocumentShell(t, directory)
	connectExamples, grpcExamples, _ := strings.Cut(readProjectFile(t, "docs/reference/api.md"), "\n## gRPC\n")
	if output := shell.runExamples(connectExamples); !strings.Contains(output, "chainlog/nl/rtm/") {
		t.Errorf("the examples printed no head:\n%s", output)
	}
	if _, err := exec.LookPath("grpcurl"); err == nil || testutil.IsCI() {
		shell.runExamples(grpcExamples)
	}
}

func TestDocumentsListEveryErrorCodeCommandAndNodeSetting(t *testing.T) {
	t.Parallel()
	requireListed := func(path string, names []string, minCount int) {
		document := readProjectFile(t, path)
		if len(names) < minCount {
			t.Errorf("found only %q to look for in %s", names, path)
		}
		for _, name := range names {
			if !strings.Contains(document, "`"+name+"`") && !strings.Contains(document, "`chainlog "+name) {
				t.Errorf("%s does not list %s", path, name)
			}
		}
	}
	requireListed("docs/reference/api.md", findGroups(`Code = "(\w+)"`, readProjectFile(t, "entry/errors.go")), 50)
	requireListed("docs/reference/settings.md", findGroups(`json:"(\w+),omitempty"`, readProjectFile(t, "internal/server/node/config.go")), 10)
	_, commandList, _ := strings.Cut(harness.Run(t, "", "--help").Stdout, "Getting started:")
	commandList, _, _ = strings.Cut(commandList, "Additional Commands:")
	requireListed("docs/reference/cli.md", findGroups(`(?m)^  (\w+) `, commandList), 30)
}

func TestAlertsAndDashboardUseExistingMetrics(t *testing.T) {
	t.Parallel()
	alerts, guide := readProjectFile(t, "deploy/alerts.yml"), readProjectFile(t, "docs/guides/troubleshoot.md")
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + t.TempDir()})
	viewMetricsAddress, err := cluster.Ports.AllocateAddress()
	if err != nil {
		t.Fatal(err)
	}
	startServer(t, "", harness.GetExecutable(t), "view", "nl/rtm", "--listen", "127.0.0.1:0", "--metrics-listen", viewMetricsAddress, "--config", cluster.ConfigPath)
	// A replica reports a problem only while it has one.
	leader := cluster.MustFindLeader("nl/rtm")
	metrics := harness.ScrapeMetrics(t, viewMetricsAddress) + harness.ScrapeMetrics(t, leader.MonitoringAddress)
	for _, series := range []string{"chainlog_disk_free_bytes", `chainlog_shard_bytes{shard="nl/rtm"}`} {
		if !regexp.MustCompile(`(?m)^` + series + ` [1-9]`).MatchString(metrics) {
			t.Errorf("%s is not positive", series)
		}
	}
	for _, node := range cluster.Nodes {
		if node != leader {
			node.Kill()
		}
	}
	harness.WaitUntil(t, "the node reports the lost majority", func() bool {
		return strings.Contains(harness.ScrapeMetrics(t, leader.MonitoringAddress), "\nchainlog_shard_problem{")
	})
	for _, name := range findGroups(`\b(chainlog_\w+)`, alerts+readProjectFile(t, "deploy/grafana-dashboard.json")+guide) {
		if name != "chainlog_shard_problem" && name != "chainlog_witness_cosigning" && name != "chainlog_grant_expiry_timestamp_seconds" && !regexp.MustCompile(`(?m)^`+name+`[ {]`).MatchString(metrics) {
			t.Errorf("no node or view exports %s", name)
		}
	}
}
