package migration

import (
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestMigrationNeedsEveryShardAndContinuesAfterAnOutage(t *testing.T) {
	f, spare := startFixtureWithSpareNode(t)
	f.flattenScanners("nl/rtm", "nl", "first")
	f.MustRun("", "upgrade", "finalize", "nl")
	f.SetExecutable(harness.GetExecutable(t))
	if result := f.Run("", "upgrade", "finalize", "nl"); result.ExitCode == 0 || !strings.Contains(result.Stderr, "upgrade migrate nl") {
		t.Fatalf("expected a refusal that names the migration: %s", result)
	}
	f.issueGrant("admin", "nl/*", "reader", "append,read,grant")
	if result := f.runAs("reader", "upgrade", "migrate", "nl"); result.ExitCode == 0 || !strings.Contains(result.Stderr, "no live grant from the root keys") {
		t.Fatalf("expected a refusal that names the missing grant: %s", result)
	}
	spare.Stop()
	if result := f.Run("", "upgrade", "migrate", "nl", "--adopt-holders", "--timeout", "3s"); result.ExitCode == 0 {
		t.Fatalf("the migration succeeded without nl/rtm: %s", result)
	}
	if !testutil.Must(f.Client.GetRegistry(harness.NewContext(t), "nl")).NeedsMigration() {
		t.Fatal("the registry records a migration that has failed")
	}
	spare.Command[0] = harness.BuildRelease(t, harness.LatestRelease)
	f.MustStart(spare)
	if ended := f.listEndedGrants(f.Migrate(), "nl")["first-scanner"]; f.appendEvent("first-scanner", "nl") != ended.Replacement {
		t.Fatalf("the scanner did not sign under the replacement in %+v", ended)
	}
	f.MustRun("", "upgrade", "finalize", "nl")
}
