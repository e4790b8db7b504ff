package commands

import (
	"bufio"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/shipments"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// openPortAfterHold returns the position in nl of a hold on box, which exceeds the size of nl/ams.
func openPortAfterHold(t *testing.T) (*harness.Cluster, uint64) {
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ReplicaCount: 1, ViewCount: 1})
	cluster.MustRun(harness.FormatEvents("early", 200), "append", "NLAMS")
	receipt := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(`{"key":"box","type":"customs_hold"}`, "append", "NLAMS"))
	cluster.MustRun("", "shard", "create", "NLAMS")
	return cluster, receipt.Position
}

func formatRelease(lastPosition uint64) string {
	return fmt.Sprintf(`{"key":"box","type":"customs_release","if_last_position":%d}`, lastPosition)
}

func TestMinPositionOfPortCoversReceiptFromCountryShard(t *testing.T) {
	t.Parallel()
	cluster, position := openPortAfterHold(t)
	if answer := harness.DecodeLine[custodyAnswer](t, cluster.MustRun("", "get", "NLAMS", "box", "--min-position", fmt.Sprint(position))); !answer.State.CustomsHold {
		t.Errorf("get returned %+v, expected the hold at position %d", answer, position)
	}
}

func TestConditionOfPortCoversCountryShard(t *testing.T) {
	t.Parallel()
	cluster, position := openPortAfterHold(t)
	if result := cluster.Run(formatRelease(0), "append", "NLAMS"); !strings.Contains(result.Stdout, fmt.Sprintf(`"last_position":%d`, position)) {
		t.Fatalf("append returned %v, expected condition_failed with position %d", result, position)
	}
	cluster.MustRun(formatRelease(position), "append", "NLAMS")
	cluster.Run(formatRelease(position), "append", "NLAMS").RequireExitCode(t, 3)
	if answer := harness.DecodeLine[custodyAnswer](t, cluster.MustRun("", "get", "NLAMS", "box")); answer.State.CustomsHold {
		t.Errorf("get returned %+v, expected no hold", answer)
	}
}

func TestQueuedConditionOfPortCoversCountryShard(t *testing.T) {
	t.Parallel()
	cluster, _ := openPortAfterHold(t)
	var err error
	if result := cluster.Run(formatRelease(0), "append", "NLAMS", "--outbox-directory", t.TempDir()); !strings.Contains(result.Stdout, string(entry.CodeConditionFailed)) {
		err = fmt.Errorf("append printed %s, expected condition_failed", result.Stdout)
	}
	testutil.ExpectFailure(t, `"outcome":"saved"`, err)
}

func TestConditionAtPositionOfEventsInPortAndCountryIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ReplicaCount: 1})
	holds := strings.Repeat(`{"key":"box","type":"customs_hold"}`+"\n", 50)
	isCountryPosition := map[uint64]bool{}
	for _, line := range harness.DecodeLines[harness.ResultLine](t, cluster.MustRun(holds+holds, "append", "NLAMS")) {
		isCountryPosition[line.Position] = true
	}
	cluster.MustRun("", "shard", "create", "NLAMS")
	position := harness.DecodeLines[harness.ResultLine](t, cluster.MustRun(holds, "append", "NLAMS"))[49].Position
	if !isCountryPosition[position] {
		t.Fatalf("nl has no event of box at position %d", position)
	}
	cluster.Run(formatRelease(position), "append", "NLAMS").RequireExitCode(t, 3)
	position = harness.DecodeLines[harness.ResultLine](t, cluster.MustRun(holds+holds, "append", "NLAMS"))[99].Position
	cluster.MustRun(formatRelease(position), "append", "NLAMS")
}

func TestConditionsCoverWriterThatStartedBeforePortOpened(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ReplicaCount: 1})
	cluster.MustRun(harness.FormatEvents("early", 200), "append", "NLAMS")
	command := exec.CommandContext(t.Context(), harness.GetExecutable(t), "append", "NLAMS", "--json", "--config", cluster.ConfigPath, "--timeout", harness.Timeout.String())
	input, output := testutil.Must(command.StdinPipe()), bufio.NewReader(testutil.Must(command.StdoutPipe()))
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	appendThroughPipe := func(line string, expected client.Outcome) {
		fmt.Fprintln(input, line)
		if result := (harness.Result{Stdout: testutil.Must(output.ReadString('\n'))}); harness.DecodeLine[harness.ResultLine](t, result).Outcome != expected {
			t.Errorf("append printed %s for %s, expected %v", result.Stdout, line, expected)
		}
	}
	appendThroughPipe(`{"key":"other","type":"claimed","if_last_position":0}`, client.Saved)
	cluster.MustRun("", "shard", "create", "NLAMS")
	position := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(formatRelease(0), "append", "NLAMS")).Position
	appendThroughPipe(`{"key":"box","type":"customs_hold"}`, client.Saved)
	if result := cluster.Run(formatRelease(position), "append", "NLAMS"); harness.DecodeLine[harness.ResultLine](t, result).Code != entry.CodeConditionFailed {
		t.Errorf("append returned %v, expected condition_failed", result)
	}
	const claim = `{"key":"drum","type":"claimed","if_last_position":0}`
	cluster.MustRun(claim, "append", "NLAMS")
	appendThroughPipe(claim, client.Refused)
}

func TestConditionOfPortCoversConcurrentEventInCountryShard(t *testing.T) {
	t.Parallel()
	cluster, position := openPortAfterHold(t)
	ctx, writer := harness.NewContext(t), cluster.Client.NewWriter("nl/ams", client.WriterOptions{})
	defer writer.Close()
	portPosition := testutil.Must(shipments.ResolveCondition(ctx, cluster.Client, "nl/ams", "nl/ams", []byte("box"), position))
	cluster.MustRun(`{"key":"box","type":"customs_hold"}`, "append", "nl")
	_, err := writer.AppendIf(ctx, portPosition, entry.NewEvent("customs_release", []byte("box"), nil))
	var failure error
	if code := entry.GetCode(err); err == nil || code != entry.CodeConditionFailed {
		failure = fmt.Errorf("saved = %t with code %q, expected condition_failed", err == nil, code)
	}
	testutil.ExpectFailure(t, "saved = true", failure)
}
