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
	f := startFixtureWith(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, NodeCount: 3, ReplicaCount: 1})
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

func TestPortIsNotCreatedBeforeTheFinalBackfillOfItsCountrysShard(t *testing.T) {
	f := startFixtureWith(t, devcluster.Options{Shards: []entry.ShardName{"nl/rtm"}, NodeCount: 3, ReplicaCount: 1, FeatureLevel: entry.FeatureLevelInitial})
	registry := testutil.Must(f.Client.GetRegistry(harness.NewContext(t), "nl"))
	host := registry.ListReplicaNodes("nl/_registry")[0].Name
	spare := f.Nodes[slices.IndexFunc(f.Nodes, func(node *devcluster.Process) bool { return node.Name != host })]
	if source := registry.ListReplicaNodes("nl/rtm")[0].Name; source != spare.Name {
		f.MustRun("", "shard", "move", "nl/rtm", "--from", source, "--to", spare.Name)
	}
	lastPosition := len(f.ReadLog("nl/rtm"))
	f.CreatePortWithoutSplit(f.Client, "nl")
	spare.Stop()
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
	f.MustRun("", "upgrade", "migrate", "nl", "--adopt-holders")
	f.MustRun("", "status", "--wait")
	for record, err := range f.Client.FindRecords(harness.NewContext(t), "nl/ams", client.Query{Kind: entry.KindBackfill}) {
		t.Fatalf("the port has a backfill entry at position %d, or its search failed: %v", record.Position, err)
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

func (f *fixture) checkNoLiveGrant(name string, shard entry.ShardName) error {
	if len(testutil.Must(f.Client.ListGrants(harness.NewContext(f.t), shard, f.getSigner(name).GetPublicKey()))) > 0 {
		return errors.New("the grant is live")
	}
	return nil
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
