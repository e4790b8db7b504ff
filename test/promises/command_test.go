package promises

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
)

func TestCommandChecksTheFilesOfSeveralRecordersTogether(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	directory := t.TempDir()
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", directory, "./promisecheck").CombinedOutput(); err != nil {
		t.Fatalf("build promisecheck: %v\n%s", err, output)
	}
	run := func(arguments ...string) (string, error) {
		command := exec.CommandContext(t.Context(), filepath.Join(directory, "promisecheck"), arguments...)
		command.Dir, command.Stderr = directory, t.Output()
		output, err := command.Output()
		return string(output), err
	}
	f := startFixture(t, fixtureOptions{Options: devcluster.Options{ViewCount: 1}})
	var group errgroup.Group
	for _, name := range []string{"first", "second"} {
		group.Go(func() error {
			_, err := run("record", "nl/*", "--config", f.ConfigPath, "--output", name, "--duration", "1200ms", "--rate", "100")
			return err
		})
	}
	f.requireNoError("record", group.Wait())
	_, err := run("finish", "nl/*", "--config", f.ConfigPath, "--output", "final")
	f.requireNoError("finish", err)

	// The second recorder loses the end of its file, as if its machine had failed.
	content, err := os.ReadFile(filepath.Join(directory, "second"))
	f.requireNoError("read a history", err)
	f.requireNoError("truncate a history", os.WriteFile(filepath.Join(directory, "second"), content[:len(content)-100], 0o600))
	if output, err := run("check", "first", "second", "final"); err != nil || !strings.Contains(output, `"violation_count":0`) || !strings.Contains(output, `"saved":`) {
		t.Errorf("check failed with %v: %s", err, output)
	}
	if output, err := run("check", "first", "second"); err == nil {
		t.Errorf("check passed without the final log: %s", output)
	}
}
