package authority

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func (f *fixture) requireGrantCounts(shard entry.ShardName, expected map[string]int) {
	f.t.Helper()
	for name, count := range expected {
		if grants := testutil.Must(f.Client.ListGrants(harness.NewContext(f.t), shard, f.getSigner(name).GetPublicKey())); len(grants) != count {
			f.t.Errorf("%s holds %d live grants in %s, expected %d", name, len(grants), shard, count)
		}
	}
}

// createCopiedPort opens a port as releases before feature level 2 did, with copies of the grants of nl.
func (f *fixture) createCopiedPort(creatorName string, port entry.ShardName) {
	creator := testutil.Must(f.Client.WithKey(f.getSigner(creatorName)))
	defer creator.Close()
	f.CreatePortWithoutSplit(creator, port)
	if result := f.runAs(creatorName, "shard", "copy-grants", string(port), "--from", "nl"); !strings.Contains(result.Stdout, "has issued no live grant") {
		result.RequireExitCode(f.t, 0)
	}
}

func TestRepeatedCopyRevivesNoKey(t *testing.T) {
	f := startFixture(t)
	for _, name := range []string{"revoked", "rotated", "kept"} {
		f.issueGrant("admin", "nl", name, "append")
	}
	f.MustRun("", "shard", "create", "nl/ams")
	f.MustRun("", "revoke", "nl/ams", "--public-key", f.getKey("revoked"))
	f.MustRun("", "rotate", "nl/ams", "--public-key", f.getKey("rotated"), "--new-public-key", f.getKey("replacement"))
	f.MustRun("", "checkpoint", "nl/ams")
	f.MustRun("", "shard", "create", "nl/ams")
	f.MustRun("", "shard", "copy-grants", "nl/ams", "--from", "nl")
	f.requireGrantCounts("nl/ams", map[string]int{"revoked": 0, "rotated": 0, "kept": 1})
}

func TestCopyRepeatsTheRevocationsAndRotationsSinceItsSelection(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "revoked", "append")
	f.issueGrant("admin", "nl", "rotated", "append")
	selection := testutil.Must(operator.SelectGrants(harness.NewContext(t), f.Client, "nl", "nl/rtm"))
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("revoked"))
	f.MustRun("", "rotate", "nl/*", "--public-key", f.getKey("rotated"), "--new-public-key", f.getKey("replacement"))
	results, _ := operator.CopyGrants(harness.NewContext(t), f.Client, "nl", "nl/rtm", selection.Own)
	for _, result := range results {
		testutil.RequireNoError(t, result.Err)
	}
	f.requireGrantCounts("nl/rtm", map[string]int{"revoked": 0, "rotated": 0, "replacement": 1})
}

func TestCopyOverridesARotationByAReplacedKey(t *testing.T) {
	checkRotationsDuringCopy(t, "admin", "replacement", copyRotation{"stolen", "second"}, copyRotation{"second", "third"})
}

// One key signs both rotations, so the later one may be a thief's.
func TestCopyOverridesASecondRotationByAKeyThatReplacedItself(t *testing.T) {
	checkRotationsDuringCopy(t, "stolen", "replacement", copyRotation{"stolen", "third"})
}

func TestCopyKeepsARotationByTheOperator(t *testing.T) {
	checkRotationsDuringCopy(t, "admin", "third", copyRotation{"admin", "third"})
}

func TestCopyKeepsARotationByTheReplacementKey(t *testing.T) {
	checkRotationsDuringCopy(t, "admin", "third", copyRotation{"stolen", "replacement"}, copyRotation{"replacement", "third"})
}

type copyRotation struct{ signerName, newKeyName string }

// checkRotationsDuringCopy has signerName rotate a grant from "stolen" to "replacement" after its selection, and applies rotations
// to its copy before CopyGrants checks the source.
func checkRotationsDuringCopy(t *testing.T, signerName, expectedHolder string, rotations ...copyRotation) {
	f, runWhileCountryShardIsDown := startSplitFixture(t)
	f.issueGrant("admin", "nl", "stolen", "append")
	selection := testutil.Must(operator.SelectGrants(harness.NewContext(t), f.Client, "nl", "nl/rtm"))
	f.runAs(signerName, "rotate", "nl/*", "--public-key", f.getKey("stolen"), "--new-public-key", f.getKey("replacement")).RequireExitCode(t, 0)
	runWhileCountryShardIsDown(func() {
		results, _ := operator.CopyGrants(harness.NewContext(t), f.Client, "nl", "nl/rtm", selection.Own)
		for _, result := range results {
			if result.Err != nil {
				t.Error(result.Err)
			}
		}
	}, func() {
		f.waitForGrant("nl/rtm", "stolen")
		grant := testutil.Must(f.Client.ListGrants(harness.NewContext(t), "nl/rtm", f.getSigner("stolen").GetPublicKey()))[0]
		for _, rotation := range rotations {
			f.runAs(rotation.signerName, "rotate", "nl/rtm", "--grant", fmt.Sprint(grant.Position), "--new-public-key", f.getKey(rotation.newKeyName)).RequireExitCode(t, 0)
		}
	})
	expectedCounts := map[string]int{"stolen": 0, "third": 0, "replacement": 0}
	expectedCounts[expectedHolder] = 1
	f.requireGrantCounts("nl/rtm", expectedCounts)
	f.appendEvent(expectedHolder, "nl/rtm")
}

// startSplitFixture starts a country whose shard nl is alone on one node. The returned function stops that node,
// starts background, runs foreground, restarts the node and waits for background.
func startSplitFixture(t *testing.T) (*fixture, func(background, foreground func())) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f := &fixture{harness.StartCluster(t, devcluster.Options{NodeCount: 2, ReplicaCount: 1}), t}
	registryNode, countryNode := f.MustFindLeader("nl/_registry"), f.Nodes[0]
	if countryNode == registryNode {
		countryNode = f.Nodes[1]
	}
	f.MustRun("", "shard", "move", "nl/rtm", "--from", countryNode.Name, "--to", registryNode.Name)
	f.MustRun("", "shard", "create", "nl", "--nodes", countryNode.Name)
	return f, func(background, foreground func()) {
		var group sync.WaitGroup
		defer group.Wait()
		countryNode.Stop()
		group.Go(background)
		foreground()
		f.MustStart(countryNode)
	}
}

func (f *fixture) waitForGrant(shard entry.ShardName, name string) {
	f.t.Helper()
	harness.WaitUntil(f.t, fmt.Sprintf("%s holds a grant in %s", name, shard), func() bool {
		grants, err := f.Client.ListGrants(harness.NewContext(f.t), shard, f.getSigner(name).GetPublicKey())
		return err == nil && len(grants) > 0
	})
}

func TestCopyAdoptsNoChildOfAGrantThatWasRotatedToTheOperator(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "broker", "append,grant", "--depth", "2")
	desk := f.issueGrant("broker", "nl", "desk", "append,grant")
	f.issueGrant("desk", "nl", "scanner", "append")
	f.runAs("broker", "rotate", "nl", "--grant", fmt.Sprint(desk), "--new-public-key", f.getKey("admin")).RequireExitCode(t, 0)
	f.MustRun("", "shard", "copy-grants", "nl/rtm", "--from", "nl")
	f.requireGrantCounts("nl/rtm", map[string]int{"broker": 1, "scanner": 0})
}

func TestDelegatedOperatorCreatesNoShard(t *testing.T) {
	f := startFixture(t)
	for _, shard := range []string{"nl", "nl/_registry"} {
		f.issueGrant("admin", shard, "delegate", allPermissions)
	}
	f.requireRefusal("cannot create a shard", "delegate", "shard", "create", "nl/ams")

	ctx, signer := harness.NewContext(t), f.getSigner("delegate")
	root, _ := testutil.Must(f.Client.GetVerifier(ctx, "nl/_registry")).GetGrant(entry.RootGrant)
	creator := entry.Grant{PublicKey: signer.GetPublicKey(), Subject: "delegate", Permissions: entry.PermissionAppend}
	genesis, _, err := entry.BuildGenesis(entry.Genesis{Name: "nl/ams", Roots: root.Roots, Creator: creator}, signer)
	testutil.RequireNoError(t, err)
	delegate := testutil.Must(f.Client.WithKey(signer))
	defer delegate.Close()
	_, err = delegate.Configure(ctx, "nl", entry.CreateShard{Genesis: genesis, Nodes: []uint16{1, 2, 3}})
	testutil.RequireCode(t, err, entry.CodePermissionDenied)
}

func TestShardOfASecondOperatorIsCoveredOrNamed(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "scanner", "append")
	for _, shard := range []string{"nl", "nl/_registry"} {
		f.runAsRoot("grant", shard, "--public-key", f.getKey("stolen"), "--subject", "second operator", "--allow", allPermissions)
	}
	f.runAs("stolen", "rotate", "nl/*", "--new-public-key", f.getKey("second")).RequireExitCode(t, 0)
	f.runAs("second", "shard", "create", "nl/vli").RequireExitCode(t, 0)
	f.appendEvent("scanner", "nl/vli")
	f.createCopiedPort("second", "nl/ams")
	getPath := func() string { return filepath.Join(t.TempDir(), "proposal.json") }
	f.requireRefusal("grant 1 differs", "admin", "rotate", "nl/*", "--grant", "1", "--new-public-key", f.getKey("replacement"), "--prepare", getPath())

	for _, shard := range []string{"nl", "nl/_registry"} {
		f.runAsRoot("revoke", shard, "--public-key", f.getKey("second"))
	}
	f.requireRefusal("[nl/ams] were created under", "admin", "revoke", "nl/*", "--public-key", f.getKey("stolen"))
}

func TestPortInheritsTheGrantFromAScannersNextBroker(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "old-broker", "append,grant")
	f.issueGrant("admin", "nl", "new-broker", "append,grant")
	f.requireGrantUsed("scanner", f.issueGrant("old-broker", "nl", "scanner", "append", "--expires", "30d"))
	f.issueGrant("new-broker", "nl", "scanner", "append", "--subject", "forged")
	f.issueGrant("new-broker", "nl", "scanner", "append")
	f.MustRun("", "shard", "create", "nl/ams")
	f.requireGrantCounts("nl/ams", map[string]int{"scanner": 3})
}

// issueStaleCopy leaves the state of a copy that was killed after a revocation between its selection and its append.
func (f *fixture) issueStaleCopy(destination string) uint64 {
	f.issueGrant("admin", "nl", "kept", "append")
	f.issueGrant("admin", "nl", "stolen", "append")
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("stolen"))
	return f.issueGrant("admin", destination, "stolen", "append", "--reinstate")
}

func TestRepeatedCopyNamesAnEarlierCopyOfARevokedGrant(t *testing.T) {
	f := startFixture(t)
	stale := f.issueStaleCopy("nl/rtm")
	f.requireRefusal(fmt.Sprintf("remain live in nl/rtm (grant %d,", stale), "admin", "shard", "copy-grants", "nl/rtm", "--from", "nl")
	f.requireGrantCounts("nl/rtm", map[string]int{"kept": 1})
	f.MustRun("", "shard", "copy-grants", "nl/rtm", "--from", "nl", "--keep-public-keys", f.getKey("stolen"))
}

func TestCopyIgnoresARevocationByAnUnrelatedBroker(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl/*", "broker", "append,read,grant")
	f.issueGrant("admin", "nl", "inspector", "append")
	f.issueGrant("broker", "nl", "scanner", "append")
	for _, name := range []string{"inspector", "scanner"} {
		f.issueGrant("broker", "nl/rtm", name, "append")
		f.runAs("broker", "revoke", "nl/rtm", "--public-key", f.getKey(name)).RequireExitCode(t, 0)
	}
	f.runAs("broker", "rotate", "nl/*", "--new-public-key", f.getKey("successor")).RequireExitCode(t, 0)
	f.MustRun("", "shard", "copy-grants", "nl/rtm", "--from", "nl")
	f.requireRefusal("that can be copied", "successor", "shard", "copy-grants", "nl/rtm", "--from", "nl")
	f.requireGrantCounts("nl/rtm", map[string]int{"inspector": 1, "scanner": 0})
}

func TestWildcardGrantNamesAShardThatWasCreatedWhileItRan(t *testing.T) {
	f, runWhileCountryShardIsDown := startSplitFixture(t)
	arguments := []string{"grant", "nl/*", "--public-key", f.getKey("scanner"), "--subject", "scanner", "--allow", "append"}
	var result harness.Result
	runWhileCountryShardIsDown(func() { result = f.Run("", arguments...) }, func() {
		f.waitForGrant("nl/rtm", "scanner")
		f.CreatePortWithoutSplit(f.Client, "nl/ams")
	})
	if result.ExitCode == 0 || !strings.Contains(result.Stderr, "did not cover [nl/ams]") {
		t.Errorf("expected a failure that names nl/ams: %s", result)
	}
	f.MustRun("", arguments...)
	f.appendEvent("scanner", "nl/ams")
}

func TestCreateAfterAnOutageOmitsNoGrants(t *testing.T) {
	const outageDuration = 12 * time.Second // exceeds the default timeout of one request
	f := startFixture(t)
	f.issueGrant("admin", "nl", "scanner", "append")
	for _, node := range f.Nodes {
		testutil.RequireNoError(t, node.Pause())
	}
	var result harness.Result
	var group sync.WaitGroup
	// f.Run would set --timeout, which also bounds the whole operation.
	group.Go(func() { result = harness.Run(t, "", "--config", f.ConfigPath, "shard", "create", "nl/ams") })
	time.Sleep(outageDuration)
	for _, node := range f.Nodes {
		testutil.RequireNoError(t, node.Resume())
	}
	if group.Wait(); result.ExitCode != 0 {
		f.MustRun("", "status", "--wait")
		f.MustRun("", "shard", "create", "nl/ams")
	}
	f.requireGrantCounts("nl/ams", map[string]int{"scanner": 1})
}

func TestCopyIssuesNoGrantToAKeyThatWasRevokedSinceItsSelection(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "revoked", "append")
	selection := testutil.Must(operator.SelectGrants(harness.NewContext(t), f.Client, "nl", "nl/rtm"))
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("revoked"))
	operator.CopyGrants(harness.NewContext(t), f.Client, "nl", "nl/rtm", selection.Own)
	position, err := f.Client.FindRevocation(harness.NewContext(t), "nl/rtm", f.getSigner("revoked").GetPublicKey())
	if position != 0 {
		err = fmt.Errorf("the revoked key was live until position %d", position)
	}
	testutil.RequireNoError(t, err)
}

func TestNewPortRefusesNoAppendForLackOfAGrant(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "scanner", "append")
	countryOperator := operator.Operator{Client: f.Client, Country: "nl"}
	testutil.Must(countryOperator.CreateShard(harness.NewContext(t), operator.ShardOptions{Name: "nl/ams"}))
	f.requireGrantCounts(testutil.Must(f.Client.ResolveWriteShard(harness.NewContext(t), "nl/ams")), map[string]int{"scanner": 1})
}

func TestCopyToAWildcardLeavesItsSourceUnchanged(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "broker", "append,read,grant")
	f.issueGrant("broker", "nl", "scanner", "append")
	f.MustRun("", "shard", "copy-grants", "nl/*", "--from", "nl")
	f.runAs("broker", "shard", "copy-grants", "nl/*", "--from", "nl").RequireExitCode(t, 0)
	f.requireGrantCounts("nl/rtm", map[string]int{"broker": 1, "scanner": 1})
	f.MustRun("", "revoke", "nl", "--public-key", f.getKey("broker"))
	f.requireGrantCounts("nl", map[string]int{"broker": 0, "scanner": 0})
}

func TestCopyRefusesAWildcardOfOnlyItsSource(t *testing.T) {
	t.Parallel()
	f := &fixture{harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}}), t}
	f.issueGrant("admin", "nl", "broker", "append,read,grant")
	f.issueGrant("broker", "nl", "scanner", "append")
	f.Run("", "shard", "copy-grants", "nl/*", "--from", "nl").RequireExitCode(t, 2)
	f.requireGrantCounts("nl", map[string]int{"scanner": 1})
}

func TestCopyIssuesNoGrantToAKeyThatWasReplacedSinceItsSelection(t *testing.T) {
	f, ctx := startFixture(t), harness.NewContext(t)
	f.issueGrant("admin", "nl", "replaced", "append")
	selection := testutil.Must(operator.SelectGrants(ctx, f.Client, "nl", "nl/rtm"))
	f.MustRun("", "rotate", "nl/*", "--public-key", f.getKey("replaced"), "--new-public-key", f.getKey("replacement"))
	operator.CopyGrants(ctx, f.Client, "nl", "nl/rtm", selection.Own)
	var failure error
	for record, err := range f.Client.FindRecords(ctx, "nl/rtm", client.Query{Kind: entry.KindGrant}) {
		if testutil.RequireNoError(t, err); record.Entry.NewGrant.PublicKey == f.getSigner("replaced").GetPublicKey() {
			failure = fmt.Errorf("the replaced key got grant %d", record.Position)
		}
	}
	testutil.ExpectFailure(t, "the replaced key got grant", failure)
}
