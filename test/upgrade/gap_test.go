package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestGapThatAnEarlierReleaseAcceptsKeepsTheLoggedEntries(t *testing.T) {
	t.Parallel()
	const marker = "logged-payload"
	cluster := startPreviousCluster(t, buildRelease(t, latestRelease), latestRelease)
	cluster.MustRun(`{"key":"first","type":"gate_in"}`, "append", "nl/rtm")
	cluster.CreateGap(func() {
		cluster.MustRun(`{"key":"logged","type":"gate_in","payload":"`+marker+`"}`, "append", "nl/rtm")
	}, marker)
	cluster.MustStart(cluster.Nodes...)
	var result harness.Result
	harness.WaitUntil(t, "recover succeeds or names the upgrade", func() bool {
		result = cluster.RecoverWithLoss("nl/rtm")
		return result.ExitCode == 0 || strings.Contains(result.Stderr, "upgrade that node")
	})
	var err error
	if result.ExitCode == 0 {
		err = errors.New("the gap is accepted, but no quarantine has the later entries")
	}
	for _, process := range cluster.Nodes {
		for _, path := range testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "storage", "quarantine", "*", "entries"))) {
			if strings.Contains(string(testutil.Must(os.ReadFile(path))), marker) {
				err = nil
			}
		}
	}
	testutil.ExpectFailure(t, "no quarantine has the later entries", err)
}
