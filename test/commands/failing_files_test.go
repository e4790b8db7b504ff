package commands

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestAppendNamesItsLastLineWhenStandardOutputFails(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	reader, closedPipe, err := os.Pipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, reader.Close())
	defer closedPipe.Close()
	fullDevice := testutil.Must(os.OpenFile("/dev/full", os.O_WRONLY, 0))
	defer fullDevice.Close()

	for _, stdout := range []*os.File{closedPipe, fullDevice} {
		for _, flags := range [][]string{nil, {"--outbox-directory", t.TempDir()}} {
			firstPosition := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(harness.FormatEvents("before", 1), "append", "nl/rtm")).Position
			var stderr strings.Builder
			command := exec.CommandContext(t.Context(), harness.GetExecutable(t),
				slices.Concat([]string{"append", "nl/rtm", "--config", cluster.ConfigPath, "--timeout", harness.Timeout.String()}, flags)...)
			command.Stdin, command.Stdout, command.Stderr = strings.NewReader(harness.FormatEvents("key", 20000)), stdout, &stderr
			err := command.Run()
			lastPosition := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(harness.FormatEvents("after", 1), "append", "nl/rtm")).Position
			expected := fmt.Sprintf("Nothing after line %d is saved. Up to there, %[1]d are saved.", lastPosition-firstPosition-1)
			if command.ProcessState.ExitCode() != 1 || !strings.Contains(stderr.String(), expected) {
				t.Errorf("append %q to %s: got %v and %q, expected exit code 1 and %q", flags, stdout.Name(), err, &stderr, expected)
			}
		}
	}
}

func TestOversizedFilesAreRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	directory := t.TempDir()
	configPath, exportDirectory := filepath.Join(directory, "config.json"), filepath.Join(directory, "export")
	testutil.RequireNoError(t, os.WriteFile(configPath, []byte(`{"version":1,"trust_file":"/dev/zero","countries":{"nl":{"seeds":["`+cluster.Nodes[0].Address+`"]}}}`), 0o600))
	cluster.MustRun("", "export", "nl/rtm", exportDirectory)
	testutil.RequireNoError(t, os.Truncate(filepath.Join(exportDirectory, "export.json"), 1<<36))
	for _, arguments := range [][]string{
		{"status", "--config", "/dev/zero"},
		{"status", "--config", configPath},
		{"status", "--config", cluster.ConfigPath, "--key-file", "/dev/zero"},
		{"serve", "--config", "/dev/zero"},
		{"audit", "--config", cluster.ConfigPath, "--export", exportDirectory},
	} {
		if result := harness.Run(t, "", arguments...); result.ExitCode == 0 || !strings.Contains(result.Stderr, "exceeds the limit") {
			t.Errorf("expected a refusal of the file's size: %s", result)
		}
	}
}
