package authority

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func (f *fixture) waitUntilRevoked(name string, shard entry.ShardName) {
	f.t.Helper()
	harness.WaitUntil(f.t, fmt.Sprintf("%s refuses %s", shard, name), func() bool {
		return strings.Contains(f.runAs(name, "append", string(shard)).Stdout, string(entry.CodeGrantRevoked))
	})
}

// startFixtureWithSpareNode returns a country with the shard nl, and a node that holds neither it nor the registry.
func startFixtureWithSpareNode(t *testing.T) (*fixture, *devcluster.Process) {
	return startFixtureWithSpareNodeAt(t, entry.LatestFeatureLevel, "nl")
}

func startFixtureWithSpareNodeAt(t *testing.T, level entry.FeatureLevel, shards ...entry.ShardName) (*fixture, *devcluster.Process) {
	f := startFixtureWith(t, devcluster.Options{Shards: shards, NodeCount: 3, ReplicaCount: 1, FeatureLevel: level})
	registry := testutil.Must(f.Client.GetRegistry(harness.NewContext(t), "nl"))
	hosts := slices.Concat(registry.ListReplicaNodes("nl"), registry.ListReplicaNodes("nl/_registry"))
	return f, f.GetNode(slices.DeleteFunc(slices.Clone(registry.ListNodes()), func(node entry.Node) bool { return slices.Contains(hosts, node) })[0].Name)
}

func TestRevocationReachesAShardWhoseOnlyNodeWasDown(t *testing.T) {
	f, spare := startFixtureWithSpareNode(t)
	f.issueGrant("admin", "nl", "rotated", "append")
	f.MustRun("", "shard", "create", "nl/ams", "--nodes", spare.Name)
	f.runAs("rotated", "rotate", "nl/ams", "--new-public-key", f.getKey("thief")).RequireExitCode(t, 0)
	f.issueGrant("admin", "nl/ams", "local", "append")
	f.MustRun("", "checkpoint", "nl/ams")

	f.revokeDuringOutage(spare, "rotated", "local")
	f.waitUntilRevoked("thief", "nl/ams")
	f.waitUntilRevoked("local", "nl/ams")
	f.MustRun("", "status", "--wait")
}

// startFixtureBeforeUpgrade returns a country at feature level 1, and the node that holds only nl/rtm.
func startFixtureBeforeUpgrade(t *testing.T) (*fixture, *devcluster.Process) {
	f, spare := startFixtureWithSpareNodeAt(t, entry.FeatureLevelInitial, "nl", "nl/rtm")
	if host := testutil.Must(f.Client.GetRegistry(harness.NewContext(t), "nl")).ListReplicaNodes("nl/rtm")[0]; host.Name != spare.Name {
		f.MustRun("", "shard", "move", "nl/rtm", "--from", host.Name, "--to", spare.Name)
	}
	return f, spare
}

func TestStatusReportsABackfillThatWaitsForAnotherShard(t *testing.T) {
	f, spare := startFixtureBeforeUpgrade(t)
	// At a later level, a new shard needs no backfill.
	testutil.Must(f.Client.Configure(harness.NewContext(t), "nl", entry.SetFeatureLevel{Level: entry.FeatureLevelPrunedCreator}))
	spare.Stop()
	f.CreatePortWithoutSplit(f.Client, "nl/ams")
	harness.WaitUntil(t, "status reports the backfill", func() bool { return strings.Contains(f.Run("", "status").Stdout, keyhistory.ProblemBackfillPending) })
	f.MustStart(spare)
	f.MustRun("", "status", "--wait")
}

func TestPortIsNotCreatedBeforeTheFinalBackfillOfItsCountrysShard(t *testing.T) {
	f := startFixtureWith(t, devcluster.Options{Shards: []entry.ShardName{"nl/rtm"}, NodeCount: 3, ReplicaCount: 1, FeatureLevel: entry.FeatureLevelInitial})
	registry := testutil.Must(f.Client.GetRegistry(harness.NewContext(t), "nl"))
	host := registry.ListReplicaNodes("nl/_registry")[0].Name
	spare := f.Nodes[slices.IndexFunc(f.Nodes, func(node *devcluster.Process) bool { return node.Name != host })]
	if source := registry.ListReplicaNodes("nl/rtm")[0].Name; source != spare.Name {
		f.MustRun("", "shard", "move", "nl/rtm", "--from", source, "--to", spare.Name)
	}
	// At a later level, a new shard needs no backfill.
	testutil.Must(f.Client.Configure(harness.NewContext(t), "nl", entry.SetFeatureLevel{Level: entry.FeatureLevelPrunedCreator}))
	harness.WaitUntil(t, "nl/rtm has its final backfill", func() bool {
		state, err := f.Client.GetConfirmedVerifier(harness.NewContext(t), "nl/rtm")
		return err == nil && state.GetRevocations().HasFinalBackfill()
	})
	lastPosition := len(f.ReadLog("nl/rtm"))
	spare.Stop()
	f.CreatePortWithoutSplit(f.Client, "nl")
	// With an empty disk, the spare node reports its support for the level, and nl/rtm has no majority.
	savedDirectory := filepath.Join(t.TempDir(), "data")
	testutil.RequireNoError(t, os.Rename(spare.DataDirectory, savedDirectory))
	f.MustStart(spare)
	testutil.Must(f.Client.Configure(harness.NewContext(t), "nl", entry.SetFeatureLevel{Level: entry.FeatureLevelProvedFacts}))
	spare.Stop()
	testutil.RequireNoError(t, os.RemoveAll(spare.DataDirectory))
	testutil.RequireNoError(t, os.Rename(savedDirectory, spare.DataDirectory))
	harness.WaitUntil(t, "status reports the backfill", func() bool { return strings.Contains(f.Run("", "status").Stdout, keyhistory.ProblemBackfillPending) })
	arguments := []string{"shard", "create", "nl/ams", "--nodes", host}
	f.Run("", append(arguments, "--timeout", "5s")...)
	if _, exists := testutil.Must(f.Client.GetRegistry(harness.NewContext(t), "nl")).GetShard("nl/ams"); exists {
		t.Fatal("the port was created before the final backfill of nl")
	}
	f.MustStart(spare)
	harness.WaitUntil(t, "nl/rtm is recovered", func() bool {
		return f.Run("", "recover", "nl/rtm", "--accept-loss-after", fmt.Sprint("nl/rtm=", lastPosition)).ExitCode == 0
	})
	f.MustRun("", arguments...)
	for record, err := range f.Client.FindRecords(harness.NewContext(t), "nl/ams", client.Query{Kind: entry.KindBackfill}) {
		t.Fatalf("the port has a backfill entry at position %d, or its search failed: %v", record.Position, err)
	}
}

// rotateFlattenedBrokers gives each of names a broker with a scanner in source, and a flattened copy in destination.
// It then finalizes the upgrade, and rotates each broker in source.
func (f *fixture) rotateFlattenedBrokers(source, destination string, names ...string) {
	f.t.Helper()
	for _, name := range names {
		f.issueGrant("admin", source, name+"-broker", "append,read,grant")
		f.issueGrant(name+"-broker", source, name+"-scanner", "append")
		f.issueGrant("admin", destination, name+"-scanner", "append")
	}
	f.MustRun("", "upgrade", "finalize", "nl")
	for _, name := range names {
		f.runAs(name+"-broker", "rotate", source, "--new-public-key", f.getKey(name+"-successor")).RequireExitCode(f.t, 0)
	}
}

// revokeDuringOutage revokes the keys of names in the country while node is stopped.
func (f *fixture) revokeDuringOutage(node *devcluster.Process, names ...string) {
	f.t.Helper()
	node.Stop()
	for _, name := range names {
		if result := f.Run("", "revoke", "nl/*", "--public-key", f.getKey(name), "--timeout", "8s"); result.ExitCode == 0 || !strings.Contains(result.Stdout, `"outcome":"saved","shard":"nl"`) {
			f.t.Fatalf("expected a receipt of nl, and a failure: %s", result)
		}
	}
	f.MustStart(node)
}

func TestRevocationEndsTheFlattenedCopiesOfABrokerThatRotatedInAnotherShard(t *testing.T) {
	f, spare := startFixtureBeforeUpgrade(t)
	f.rotateFlattenedBrokers("nl", "nl/rtm", "first", "second", "third")
	f.revokeDuringOutage(spare, "first-successor")
	f.waitUntilRevoked("first-scanner", "nl/rtm")
	f.MustRun("", "status", "--wait")
	f.requireGrantCounts("nl/rtm", map[string]int{"first-scanner": 0, "second-scanner": 1, "third-scanner": 1})

	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("second-successor"))
	f.runAsRoot("revoke", "nl/*", "--public-key", f.getKey("third-successor"))
	f.requireGrantCounts("nl/rtm", map[string]int{"second-scanner": 0, "third-scanner": 0})
}

func (f *fixture) checkNoLiveGrant(name string, shard entry.ShardName) error {
	if len(testutil.Must(f.Client.ListGrants(harness.NewContext(f.t), shard, f.getSigner(name).GetPublicKey()))) > 0 {
		return errors.New("the grant is live")
	}
	return nil
}

func (f *fixture) checkAppendRefused(name string, shard entry.ShardName) error {
	switch result := f.runAs(name, "append", string(shard)); result.ExitCode {
	case exitRefused:
		return nil
	case 0:
		return errors.New("the append was saved")
	default:
		return fmt.Errorf("the append has no outcome: %s", result)
	}
}

// waitForLiveCopyReport waits until status fails and names the live grant of name in shard.
func (f *fixture) waitForLiveCopyReport(name string, shard entry.ShardName) {
	f.t.Helper()
	grants := testutil.Must(f.Client.ListGrants(harness.NewContext(f.t), shard, f.getSigner(name).GetPublicKey()))
	if len(grants) != 1 {
		f.t.Fatalf("%s has %d grants in %s, expected 1", name, len(grants), shard)
	}
	harness.WaitUntil(f.t, "status reports the live copy of "+name, func() bool {
		result := f.Run("", "status", "--check")
		if result.ExitCode == 0 {
			f.t.Fatalf("status passes although the flattened copy of %s is live", name)
		}
		return strings.Contains(result.Stdout, fmt.Sprintf("grants [%d] of %s are", grants[0].Position, shard))
	})
}

func TestStatusReportsTheFlattenedCopyOfABrokerThatRotatedInAnUnreachableShard(t *testing.T) {
	f, spare := startFixtureBeforeUpgrade(t)
	f.rotateFlattenedBrokers("nl/rtm", "nl", "first", "second")
	f.revokeDuringOutage(spare, "first-successor")
	f.waitUntilRevoked("first-scanner", "nl/rtm")
	f.waitForLiveCopyReport("first-scanner", "nl")
	f.appendEvent("second-scanner", "nl")
	testutil.RequireNoError(t, f.checkAppendRefused("first-scanner", "nl"))
	testutil.ExpectFailure(t, "the grant is live", f.checkNoLiveGrant("first-scanner", "nl"))

	// The checkpoint prunes the rotation, and the restart discards the result of the comparison.
	f.MustRun("", "checkpoint", "nl/rtm")
	host := f.GetNode(testutil.Must(f.Client.GetRegistry(harness.NewContext(t), "nl")).ListReplicaNodes("nl")[0].Name)
	host.Stop()
	f.MustStart(host)
	f.waitForLiveCopyReport("first-scanner", "nl")
	testutil.RequireNoError(t, f.checkAppendRefused("first-scanner", "nl"))

	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("first-successor"))
	f.requireGrantCounts("nl", map[string]int{"first-scanner": 0, "second-scanner": 1})
	f.MustRun("", "status", "--wait")
}

func TestFlattenedCopySurvivesARestartAfterItsBrokerEndedInAnotherShard(t *testing.T) {
	f, spare := startFixtureBeforeUpgrade(t)
	f.issueGrant("admin", "nl/*", "broker", "append,read,grant")
	f.issueGrant("broker", "nl", "scanner", "append")
	f.issueGrant("admin", "nl/rtm", "scanner", "append")
	f.MustRun("", "upgrade", "finalize", "nl")
	f.MustRun("", "rotate", "nl/*", "--public-key", f.getKey("broker"), "--new-public-key", f.getKey("successor"))
	// The command saves the revocation, and exits with exitRefused because the grants remain live under the successor.
	f.Run("", "revoke", "nl/*", "--public-key", f.getKey("broker")).RequireExitCode(t, exitRefused)
	f.MustRun("", "status", "--wait")
	f.MustRun("", "revoke", "nl", "--public-key", f.getKey("successor"))
	f.appendEvent("scanner", "nl/rtm")

	// The restart repeats the comparison of the first revocation with nl, where the broker's grant has since ended.
	spare.Stop()
	f.MustStart(spare)
	var statusError error
	harness.WaitUntil(t, "nl/rtm has compared its copies", func() bool {
		result := f.Run("", "status", "--check")
		if strings.Contains(result.Stdout, "are live flattened copies") {
			statusError = errors.New("status reports a valid copy")
		}
		return statusError != nil || result.ExitCode == 0
	})
	f.appendEvent("scanner", "nl/rtm")
	testutil.RequireNoError(t, statusError)

	// The command also searches for copies itself.
	f.Run("", "revoke", "nl/*", "--public-key", f.getKey("broker"))
	f.appendEvent("scanner", "nl/rtm")
}

func TestCopyNeedsAnUnrelatedShardOnlyForAFlattenedOriginal(t *testing.T) {
	f, spare := startFixtureWithSpareNodeAt(t, entry.FeatureLevelInitial, "nl", "nl/rtm", "nl/ams")
	registry := testutil.Must(f.Client.GetRegistry(harness.NewContext(t), "nl"))
	host := f.GetNode(registry.ListReplicaNodes("nl")[0].Name)
	for shard, destination := range map[entry.ShardName]string{"nl/rtm": spare.Name, "nl/ams": host.Name} {
		if source := registry.ListReplicaNodes(shard)[0].Name; source != destination {
			f.MustRun("", "shard", "move", string(shard), "--from", source, "--to", destination)
		}
	}
	f.rotateFlattenedBrokers("nl/rtm", "nl", "first")
	f.issueGrant("admin", "nl", "plain", "append")
	f.issueGrant("admin", "nl", "unrelated", "append")
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("unrelated"))
	// The restart discards the comparison of that revocation with nl/rtm.
	spare.Stop()
	host.Stop()
	f.MustStart(host)
	arguments := []string{"shard", "copy-grants", "nl/ams", "--from", "nl"}
	if result := f.Run("", append(arguments, "--timeout", "5s")...); result.ExitCode == 0 {
		t.Fatalf("the command copied a flattened copy without its comparison: %s", result)
	}
	f.requireGrantCounts("nl/ams", map[string]int{"first-scanner": 0})
	f.issueGrant("admin", "nl/ams", "first-scanner", "append")
	f.MustRun("", arguments...)
	f.requireGrantCounts("nl/ams", map[string]int{"first-scanner": 1, "plain": 1})
}

func TestStatusReportsTheFlattenedCopyOfASubBrokerThatItsBrokerRotated(t *testing.T) {
	f, spare := startFixtureBeforeUpgrade(t)
	f.issueGrant("admin", "nl", "broker", "append,read,grant", "--depth", "2")
	f.issueGrant("broker", "nl", "terminal", "append,read,grant")
	f.issueGrant("terminal", "nl", "scanner", "append")
	f.issueGrant("admin", "nl/rtm", "scanner", "append")
	f.MustRun("", "upgrade", "finalize", "nl")
	f.runAs("broker", "rotate", "nl", "--public-key", f.getKey("terminal"), "--new-public-key", f.getKey("successor")).RequireExitCode(t, 0)

	f.revokeDuringOutage(spare, "successor")
	harness.WaitUntil(t, "status names a live copy", func() bool { return strings.Contains(f.Run("", "status").Stdout, "are live flattened copies") })
	f.waitForLiveCopyReport("scanner", "nl/rtm")
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("successor"))
	f.requireGrantCounts("nl/rtm", map[string]int{"scanner": 0})
	f.MustRun("", "status", "--wait")
}

func TestForwardedRevocationEndsGrantsThatWereRotatedOrFlattenedBeforeTheUpgrade(t *testing.T) {
	f, spare := startFixtureBeforeUpgrade(t)
	f.issueGrant("admin", "nl/rtm", "rotated", "append")
	f.runAs("rotated", "rotate", "nl/rtm", "--new-public-key", f.getKey("thief")).RequireExitCode(t, 0)
	for _, name := range []string{"first", "second"} {
		f.issueGrant("admin", "nl/*", name+"-broker", "append,read,grant")
		f.issueGrant(name+"-broker", "nl", name+"-scanner", "append")
		f.issueGrant("admin", "nl/rtm", name+"-scanner", "append")
	}
	f.MustRun("", "upgrade", "finalize", "nl")
	f.MustRun("", "status", "--check")
	f.MustRun("", "checkpoint", "nl/rtm")

	f.revokeDuringOutage(spare, "rotated", "first-broker")
	f.waitUntilRevoked("thief", "nl/rtm")
	f.waitUntilRevoked("first-scanner", "nl/rtm")
	f.appendEvent("second-scanner", "nl/rtm")
	f.MustRun("", "status", "--wait")
}

func TestStatusReportsARevocationWhoseSignerWasReplaced(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl/*", "broker", "append,read,grant")
	f.issueGrant("broker", "nl/*", "stolen", "append")
	f.runAs("broker", "rotate", "nl/rtm", "--new-public-key", f.getKey("successor")).RequireExitCode(t, 0)
	f.runAs("broker", "revoke", "nl/*", "--public-key", f.getKey("stolen")).RequireExitCode(t, exitRefused)
	harness.WaitUntil(t, "status reports the missing revocation", func() bool {
		result := f.Run("", "status", "--check")
		return result.ExitCode != 0 && strings.Contains(result.Stdout, "revocation_missing")
	})
	testutil.ExpectFailure(t, "the grant is live", f.checkNoLiveGrant("stolen", "nl/rtm"))
	f.runAs("successor", "revoke", "nl/rtm", "--public-key", f.getKey("stolen")).RequireExitCode(t, 0)
	f.MustRun("", "status", "--wait")
}

func TestRepeatedEnrollmentRevivesNoRevokedKey(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl/*", "broker", "append,read,grant", "--expires", "365d")
	f.issueGrant("broker", "nl/*", "stolen", "append")
	first := f.runAs("broker", "revoke", "nl/*", "--public-key", f.getKey("stolen")).RequireExitCode(t, 0)
	f.MustRun("", "checkpoint", "nl")
	if repeated := f.runAs("broker", "revoke", "nl/*", "--public-key", f.getKey("stolen")); repeated.Stdout != first.Stdout {
		t.Fatalf("expected the receipts %s: %s", first.Stdout, repeated)
	}
	f.MustRun("", "shard", "create", "nl/ams")
	f.issueGrant("admin", "nl/*", "broker", "append,read,grant", "--expires", "730d")
	for _, shard := range []string{"nl", "nl/rtm", "nl/ams"} {
		f.requireRefusal("key_revoked", "broker", "grant", shard, "--public-key", f.getKey("stolen"), "--subject", "stolen", "--allow", "append")
	}

	f.issueGrant("broker", "nl/*", "stolen", "append", "--reinstate")
	f.appendEvent("stolen", "nl/ams")
	f.issueGrant("broker", "nl/*", "stolen", "append", "--expires", "700d")
	f.runAsRoot("revoke", "nl/*", "--public-key", f.getKey("stolen"))
	f.runAs("stolen", "append", "nl/ams").RequireExitCode(t, exitRefused)
	f.runAsRoot("grant", "nl/*", "--public-key", f.getKey("stolen"), "--subject", "stolen", "--allow", "append", "--reinstate")
	f.appendEvent("stolen", "nl/ams")
}

func TestLibraryRevokesInACountryAndRefusesWhatTheCommandsRefuse(t *testing.T) {
	f, ctx := startFixture(t), harness.NewContext(t)
	grant := entry.Grant{PublicKey: f.getSigner("stolen").GetPublicKey(), Subject: "stolen", Permissions: entry.PermissionAppend}
	testutil.RequireNoError(t, f.Client.Grant(ctx, "nl", grant)[0].Err)
	testutil.RequireNoError(t, testutil.Must(f.Client.Revoke(ctx, "nl/*", grant.PublicKey))[0].Err)
	testutil.RequireCode(t, f.Client.Grant(ctx, "nl", grant)[0].Err, entry.CodeKeyRevoked)

	for _, permissions := range []entry.Permissions{entry.PermissionRead, entry.PermissionErase, entry.PermissionAppend | entry.PermissionErase} {
		grant = entry.Grant{PublicKey: f.getSigner("limited").GetPublicKey(), Subject: "limited", Permissions: permissions, TypePrefixes: []string{"gate_"}}
		f.runAs("admin", "grant", "nl", "--public-key", f.getKey("limited"), "--subject", "limited", "--allow", permissions.String(), "--types", "gate_").RequireExitCode(t, 2)
		testutil.RequireCode(t, f.Client.Grant(ctx, "nl", grant)[0].Err, entry.CodeGrantTooWide)
		// Prepare checks nothing, so this is the node's refusal.
		proposal := client.Proposal{Entries: testutil.Must(f.Client.Prepare(ctx, "nl", entry.Entry{Kind: entry.KindGrant, NewGrant: &grant}))}
		proposal.Sign(f.getSigner("root-1"))
		proposal.Sign(f.getSigner("root-2"))
		testutil.RequireCode(t, f.Client.SubmitProposal(ctx, &proposal)[0].Err, entry.CodeGrantTooWide)
	}
}

func TestRevokingABrokerEndsTheFlattenedCopiesOfItsScanners(t *testing.T) {
	f := startInitialLevelFixture(t)
	for _, name := range []string{"first", "second", "third"} {
		f.issueGrant("admin", "nl/*", name+"-broker", "append,read,grant")
		f.issueGrant(name+"-broker", "nl", name+"-scanner", "append")
		f.issueGrant("admin", "nl/rtm", name+"-scanner", "append")
	}
	// A broker cannot pass off an earlier grant as a copy of its own, nor one whose key has another issuer.
	f.issueGrant("admin", "nl/rtm", "inspector", "append")
	f.issueGrant("first-broker", "nl", "inspector", "append")
	f.issueGrant("first-broker", "nl", "moved", "append")
	f.issueGrant("admin", "nl/*", "moved", "append")
	f.runAs("first-scanner", "rotate", "nl/rtm", "--new-public-key", f.getKey("successor")).RequireExitCode(t, 0)

	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("first-broker"))
	f.requireGrantCounts("nl/rtm", map[string]int{"successor": 0, "second-scanner": 1, "third-scanner": 1, "inspector": 1, "moved": 1})

	f.MustRun("", "revoke", "nl", "--public-key", f.getKey("second-broker"))
	f.MustRun("", "checkpoint", "nl")
	f.MustRun("", "upgrade", "finalize", "nl")
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("second-broker"))
	// A copy's own revoke entry would be refused whenever the forwarded revocation arrives first.
	if planned := testutil.Must(f.Client.PlanRootRevocation(harness.NewContext(t), "nl/*", f.getSigner("third-broker").GetPublicKey()))["nl/rtm"]; len(planned) != 1 || planned[0].Kind != entry.KindRevokeKey {
		t.Fatalf("got %d entries for nl/rtm, expected only the key's revocation", len(planned))
	}
	f.runAsRoot("revoke", "nl/*", "--public-key", f.getKey("third-broker"))
	f.requireGrantCounts("nl/rtm", map[string]int{"second-scanner": 0, "third-scanner": 0, "inspector": 1})
	f.requireRefusal("key_revoked", "admin", "grant", "nl", "--public-key", f.getKey("second-broker"), "--subject", "broker", "--allow", "append")
}

func TestReplacedKeyOfABrokerWithFlattenedCopiesGetsNoOtherGrantFromAnOperator(t *testing.T) {
	f := startInitialLevelFixture(t)
	f.issueGrant("admin", "nl/*", "broker", "append,read,grant")
	f.issueGrant("admin", "nl/*", "rival", "append,read,grant")
	f.issueGrant("broker", "nl", "scanner", "append")
	f.issueGrant("admin", "nl/rtm", "scanner", "append")
	f.MustRun("", "upgrade", "finalize", "nl")
	f.MustRun("", "rotate", "nl/*", "--public-key", f.getKey("broker"), "--new-public-key", f.getKey("successor"))
	f.requireRefusal("invalid_key", "admin", "grant", "nl/rtm", "--public-key", f.getKey("broker"), "--subject", "other", "--allow", "append,grant")
	f.requireRefusal("invalid_key", "rival", "rotate", "nl/rtm", "--new-public-key", f.getKey("broker"))
	f.appendEvent("scanner", "nl/rtm")
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("successor"))
	f.requireGrantCounts("nl/rtm", map[string]int{"scanner": 0})
	f.issueGrant("admin", "nl/rtm", "broker", "append", "--subject", "other")
}
