package migration

import (
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestFlattenedCopiesAndTheirDescendantsAreReplaced(t *testing.T) {
	f := startFixture(t, 1)
	f.flattenScanners("nl", "nl/rtm", "adopted", "rotated")
	f.runAs("rotated-scanner", "rotate", "nl/rtm", "--new-public-key", f.getKey("successor")).RequireExitCode(t, 0)
	f.appendEvent("successor", "nl/rtm")
	f.issueGrant("admin", "nl/*", "broker", "append,read,grant", "--depth", "2")
	f.issueGrant("broker", "nl", "terminal", "append,read,grant")
	f.issueGrant("admin", "nl/rtm", "terminal", "append,read,grant")
	f.issueGrant("terminal", "nl/rtm", "crane", "append", "--types", "scanned")
	f.appendEvent("crane", "nl/rtm")
	// This scanner has used its broker's grant in the country's shard, so it accepts that broker's in the port.
	f.issueGrant("broker", "nl", "regranted", "append")
	f.appendEvent("regranted", "nl")
	f.issueGrant("admin", "nl/rtm", "regranted", "append")
	brokersGrant := f.issueGrant("broker", "nl/rtm", "regranted", "append")
	// A broker cannot pass off an earlier grant as a copy of its own.
	inspectorsGrant := f.issueGrant("admin", "nl/rtm", "inspector", "append")
	f.issueGrant("broker", "nl", "inspector", "append")

	ended := f.listEndedGrants(f.Migrate(), "nl/rtm")
	if len(ended) != 5 || !ended["adopted-scanner"].IsAdopted || ended["regranted"].IsAdopted || ended["regranted"].Replacement != brokersGrant {
		t.Fatalf("the ended grants are %+v, expected 5, with adopted-scanner adopted, and regranted under grant %d", ended, brokersGrant)
	}
	for name, subject := range map[string]string{"adopted-scanner": "adopted-scanner", "successor": "rotated-scanner", "terminal": "terminal", "crane": "crane", "regranted": "regranted"} {
		if grant := f.appendEvent(name, "nl/rtm"); grant != ended[subject].Replacement {
			t.Errorf("%s signed under grant %d, expected the replacement in %+v", name, grant, ended[subject])
		}
	}
	if grant := f.appendEvent("inspector", "nl/rtm"); grant != inspectorsGrant {
		t.Errorf("inspector signed under grant %d, expected %d", grant, inspectorsGrant)
	}
	f.requireNoAccess("rotated-scanner", "nl/rtm")
	if result := f.MustRun("", "upgrade", "migrate", "nl"); result.Stdout != "" {
		t.Errorf("expected a repeat to change nothing: %s", result)
	}

	f.runAs("terminal", "revoke", "nl/rtm", "--public-key", f.getKey("crane")).RequireExitCode(t, 0)
	f.requireNoAccess("crane", "nl/rtm")
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("broker"))
	f.requireNoAccess("regranted", "nl/rtm")
	f.MustRun("", "status", "--wait")
	f.MustRun("", "audit", "nl/*")
}

// The latest release suspends such a copy, and a port inherits it.
func TestCopyThatARevocationMissedGetsNoReplacement(t *testing.T) {
	f, spare := startFixtureWithSpareNode(t)
	f.flattenScanners("nl/rtm", "nl", "first", "second")
	f.MustRun("", "upgrade", "finalize", "nl")
	for _, name := range []string{"first", "second"} {
		f.runAs(name+"-broker", "rotate", "nl/rtm", "--new-public-key", f.getKey(name+"-successor")).RequireExitCode(t, 0)
	}
	f.revokeDuringOutage(spare, "first-successor")
	harness.WaitUntil(t, "status names a live copy", func() bool { return strings.Contains(f.Run("", "status").Stdout, "are live flattened copies") })
	f.MustRun("", "shard", "create", "nl/ams")
	// The checkpoint prunes the rotation.
	f.MustRun("", "checkpoint", "nl/rtm")

	result := f.Migrate()
	f.MustRun("", "shard", "create", "nl/vli")
	for _, shard := range []entry.ShardName{"nl", "nl/ams", "nl/vli"} {
		if ended := f.listEndedGrants(result, shard)["first-scanner"]; shard != "nl/vli" && (ended.Position == 0 || ended.Replacement != 0) {
			t.Errorf("the result for %s has %+v, expected a grant without a replacement", shard, ended)
		}
		f.requireNoAccess("first-scanner", shard)
		f.appendEvent("second-scanner", shard)
	}
	f.issueGrant("admin", "nl", "first-scanner", "append,read")
	f.appendEvent("first-scanner", "nl")
	f.MustRun("", "status", "--wait")
}

func TestCopyBelowASubBrokerThatItsBrokerRotatedGetsNoReplacement(t *testing.T) {
	f, spare := startFixtureWithSpareNode(t)
	f.issueGrant("admin", "nl", "broker", "append,read,grant", "--depth", "2")
	f.issueGrant("broker", "nl", "terminal", "append,read,grant")
	f.issueGrant("terminal", "nl", "scanner", "append")
	f.issueGrant("admin", "nl/rtm", "scanner", "append")
	f.MustRun("", "upgrade", "finalize", "nl")
	f.runAs("broker", "rotate", "nl", "--public-key", f.getKey("terminal"), "--new-public-key", f.getKey("successor")).RequireExitCode(t, 0)
	f.revokeDuringOutage(spare, "successor")
	f.Migrate()
	f.requireNoAccess("scanner", "nl/rtm")
}

// At feature level 1, `revoke` of the first two releases ended only a key's own grants.
func TestCopyOfABrokerThatWasRevokedAtLevel1GetsNoReplacement(t *testing.T) {
	f, ctx := startFixture(t, 1), harness.NewContext(t)
	f.flattenScanners("nl", "nl/rtm", "revoked", "remaining")
	f.issueGrant("admin", "nl/rtm", "remaining-broker", "append,read,grant")
	f.issueGrant("revoked-broker", "nl", "enrolled", "append")
	for _, name := range []string{"revoked-broker", "remaining-broker"} {
		revocations := testutil.Must(f.Client.PlanRevocation(ctx, "nl", f.getSigner(name).GetPublicKey()))
		testutil.RequireNoError(t, f.Client.AppendEntries(ctx, "nl", revocations...)[0].Err)
	}
	f.issueGrant("admin", "nl/rtm", "enrolled", "append")
	f.appendEvent("revoked-scanner", "nl/rtm")
	f.Migrate()
	f.requireNoAccess("revoked-scanner", "nl/rtm")
	f.appendEvent("remaining-scanner", "nl/rtm")
	f.appendEvent("enrolled", "nl/rtm")
}

func TestCopyOutlastsTheRevocationOfItsBrokersReplacedKey(t *testing.T) {
	f := startFixture(t, 1)
	f.flattenScanners("nl", "nl/rtm", "first")
	f.issueGrant("admin", "nl/rtm", "first-broker", "append,read,grant")
	f.MustRun("", "upgrade", "finalize", "nl")
	f.MustRun("", "rotate", "nl/*", "--public-key", f.getKey("first-broker"), "--new-public-key", f.getKey("successor"))
	// The command saves the revocation, and exits with exitRefused because the grants remain live under the successor.
	f.Run("", "revoke", "nl/*", "--public-key", f.getKey("first-broker")).RequireExitCode(t, exitRefused)
	f.MustRun("", "revoke", "nl", "--public-key", f.getKey("successor"))
	f.Migrate()
	f.appendEvent("first-scanner", "nl/rtm")
}

func TestRevocationEndsAGrantThatWasRotatedAtLevel1(t *testing.T) {
	f, spare := startFixtureWithSpareNode(t)
	f.issueGrant("admin", "nl/rtm", "stolen", "append")
	f.runAs("stolen", "rotate", "nl/rtm", "--new-public-key", f.getKey("thief")).RequireExitCode(t, 0)
	f.flattenScanners("nl", "nl/rtm", "copied")
	f.runAs("copied-scanner", "rotate", "nl/rtm", "--new-public-key", f.getKey("second-thief")).RequireExitCode(t, 0)
	f.Migrate()
	f.revokeDuringOutage(spare, "stolen")
	harness.WaitUntil(t, "nl/rtm refuses the thief", func() bool { return f.runAs("thief", "append", "nl/rtm").ExitCode == exitRefused })
	// The operator has issued the replacement to the second key, so the command names it.
	if result := f.Run("", "revoke", "nl/*", "--public-key", f.getKey("copied-scanner")); result.ExitCode != exitRefused || !strings.Contains(result.Stdout+result.Stderr, f.getKey("second-thief")) {
		t.Fatalf("expected a refusal that names the second thief's key: %s", result)
	}
}

func TestMigrationAdoptsNoHolderWithoutItsFlag(t *testing.T) {
	f := startFixture(t, 1)
	f.flattenScanners("nl", "nl/rtm", "first")
	f.appendEvent("first-scanner", "nl")
	copiedGrant := f.appendEvent("first-scanner", "nl/rtm")
	expectedGrants, release := f.MustRun("", "grants", "nl/rtm").Stdout, f.Executable
	f.Executable = harness.GetExecutable(t)
	if result := f.Run("", "upgrade", "migrate", "nl").RequireExitCode(t, 3); !strings.Contains(result.Stderr, `"first-scanner"`) || !strings.Contains(result.Stderr, "--adopt-holders") {
		t.Fatalf("expected a refusal that names the holder and the flag: %s", result)
	}
	f.Executable = release
	if grants := f.MustRun("", "grants", "nl/rtm").Stdout; grants != expectedGrants || f.appendEvent("first-scanner", "nl/rtm") != copiedGrant {
		t.Fatalf("the grants after the refusal are %s, expected %s", grants, expectedGrants)
	}
	f.issueGrant("admin", "nl/rtm", "first-broker", "append,read,grant")
	brokersGrant := f.issueGrant("first-broker", "nl/rtm", "first-scanner", "append,read")
	f.Executable = harness.GetExecutable(t)
	if ended := f.listEndedGrants(f.MustRun("", "upgrade", "migrate", "nl"), "nl/rtm")["first-scanner"]; ended.IsAdopted || ended.Replacement != brokersGrant {
		t.Errorf("the ended grant is %+v, expected the replacement %d without an adoption", ended, brokersGrant)
	}
}
