package commands

import (
	"bytes"
	"os"
	"os/exec"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestOutboxUploadsPastADamagedReceiptAndOnAnIdlePipe(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	arguments := []string{"append", "nl/rtm", "--outbox-directory", directory, "--assume-repeat"}
	chainHash := harness.DecodeLine[client.Receipt](t, cluster.MustRun(harness.FormatEvents("box", 1), arguments...)).ChainHash
	path := client.GetOutboxPath(directory, "nl/rtm")
	testutil.RequireNoError(t, os.WriteFile(path, bytes.ReplaceAll(testutil.Must(os.ReadFile(path)), chainHash[:], make([]byte, len(chainHash))), 0o600))
	grown := cluster.Run(harness.FormatEvents("box", 2), arguments...).RequireExitCode(t, 4)
	if lines := harness.DecodeLines[harness.ResultLine](t, grown); len(lines) != 2 || lines[0].Outcome != "unknown" || lines[1].Outcome != "saved" {
		t.Fatalf("expected an unknown and a saved line: %s", grown)
	}

	outbox := testutil.Must(client.OpenOutbox(directory, "nl/rtm"))
	testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: []byte("queued"), Events: []entry.Event{{Type: "scan", Key: []byte("queued")}}}))
	testutil.RequireNoError(t, outbox.Close())
	recordCount := len(cluster.ReadLog("nl/rtm"))
	command := exec.CommandContext(t.Context(), harness.GetExecutable(t), append(arguments, "--config", cluster.ConfigPath)...)
	input := testutil.Must(command.StdinPipe())
	testutil.RequireNoError(t, command.Start())
	harness.WaitUntil(t, "the earlier queue is uploaded", func() bool { return len(cluster.ReadLog("nl/rtm")) > recordCount })
	testutil.RequireNoError(t, input.Close())
	testutil.RequireNoError(t, command.Wait())
}
