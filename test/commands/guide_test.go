package commands

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// readGuideExample returns the first shell block of a page of docs/guides.
func readGuideExample(page string) string {
	_, script, _ := strings.Cut(string(testutil.Must(os.ReadFile(filepath.Join(harness.GetModuleRoot(), "docs", "guides", page)))), "```sh\n")
	script, _, _ = strings.Cut(script, "```")
	return script
}

// runGuideExample runs that block against cluster, and returns its output.
func runGuideExample(t *testing.T, cluster *harness.Cluster, page string) string {
	t.Helper()
	command := exec.CommandContext(harness.NewContext(t), "sh", "-ec", `chainlog() { "$EXECUTABLE" "$@" --config "$CONFIG"; }`+"\n"+readGuideExample(page))
	command.Dir, command.Env = t.TempDir(), append(os.Environ(), "EXECUTABLE="+harness.GetExecutable(t), "CONFIG="+cluster.ConfigPath)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("the example of %s failed: %v\n%s", page, err, output)
	}
	return string(output)
}
