package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestVoterThatAnEarlierReleaseForkedQuarantinesItsRecordsAndRejoins(t *testing.T) {
	t.Parallel()
	r := extractArchive(t, "testdata/"+latestRelease+"-diverged.zip")
	r.MustStart(r.Nodes...)
	listQuarantine := func(name string) []string {
		return testutil.Must(filepath.Glob(filepath.Join(r.GetNode(name).DataDirectory, "storage", "quarantine", "*")))
	}
	// The shards are idle, so no new head reveals the divergence.
	harness.WaitUntil(t, "nl-1 has quarantined nl/rtm and the registry", func() bool { return len(listQuarantine("nl-1")) == 2 })
	for _, path := range listQuarantine("nl-1") {
		harness.WaitUntil(t, "status names "+path, func() bool {
			output := r.Run("", "status").Stdout
			return strings.Contains(output, "records_quarantined") && strings.Contains(output, filepath.Base(path))
		})
		if strings.Contains(path, "nl.rtm") && len(listFilesWithText(t, path, "kept-9")) == 0 {
			t.Errorf("%s lacks the replica's last event", path)
		}
		testutil.RequireNoError(t, os.RemoveAll(path))
	}
	r.MustRun("", "status", "--wait")
	r.requireReceiptsOnEveryNode(1 << 32)
	for _, name := range []string{"nl-2", "nl-3"} {
		if paths := listQuarantine(name); len(paths) > 0 {
			t.Errorf("%s, of the majority, has quarantined %v", name, paths)
		}
	}
	r.GetNode("nl-2").Stop()
	r.MustRun(harness.FormatEvents("later", 1), "append", "nl/rtm")
	r.MustRun("", "network", "set", "nl", "127.0.0.0/16")
}
