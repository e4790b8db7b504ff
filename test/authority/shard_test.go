package authority

import (
	"fmt"
	"path/filepath"
	"slices"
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

func TestKeyThatTheOperatorReplacedCannotUseItsPendingCopy(t *testing.T) {
	checkReplacedKeyDuringCopy(t, "admin")
}

func TestKeyThatReplacedItselfCannotUseItsPendingCopy(t *testing.T) {
	checkReplacedKeyDuringCopy(t, "stolen")
}

// checkReplacedKeyDuringCopy has signerName rotate a grant from "stolen" to "replacement" after its selection.
// "stolen" then tries to use the copy before CopyGrants checks the source.
func checkReplacedKeyDuringCopy(t *testing.T, signerName string) {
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
		position := f.waitForGrant("nl/rtm", f.getSigner("stolen").GetPublicKey().DerivePendingKey())
		stolen := testutil.Must(f.Client.WithKey(f.getSigner("stolen")))
		defer stolen.Close()
		event := entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{{Key: []byte("box"), Type: "gate_in"}}}
		for _, result := range stolen.AppendEntries(harness.NewContext(t), "nl/rtm", event, f.newRotation(position, "third")) {
			testutil.RequireCode(t, result.Err, entry.CodeUnknownGrant)
		}
	})
	f.requireGrantCounts("nl/rtm", map[string]int{"stolen": 0, "third": 0, "replacement": 1})
	f.appendEvent("replacement", "nl/rtm")
	testutil.RequireNoError(t, f.Client.CheckRotated(harness.NewContext(t), "nl/*", f.getSigner("stolen").GetPublicKey(), f.getSigner("replacement").GetPublicKey()))
}

func (f *fixture) newRotation(position uint64, newKeyName string) entry.Entry {
	return entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Grant: position, PublicKey: f.getSigner(newKeyName).GetPublicKey()}}
}

// issuePendingCopy leaves the state of a copy from nl to nl/rtm that was paused or killed before its last entry.
func (f *fixture) issuePendingCopy(name string) uint64 {
	f.issueGrant("admin", "nl", name, "append")
	pending := entry.Grant{PublicKey: f.getSigner(name).GetPublicKey().DerivePendingKey(), Subject: name, Permissions: entry.PermissionAppend}
	result := f.Client.Grant(harness.NewContext(f.t), "nl/rtm", pending)[0]
	testutil.RequireNoError(f.t, result.Err)
	return result.Receipt.Position
}

func TestKeyChangeFailsWhileAPendingCopyCanReachTheKey(t *testing.T) {
	f := startFixture(t)
	revoked, rotated := f.issuePendingCopy("first"), f.issuePendingCopy("second")
	f.requireRefusal(fmt.Sprintf("grant %d, a pending copy", revoked), "first", "rotate", "nl/*", "--new-public-key", f.getKey("first-successor"))
	f.requireRefusal(fmt.Sprintf("grant %d, a pending copy", rotated), "admin", "rotate", "nl/*", "--public-key", f.getKey("second"), "--new-public-key", f.getKey("second-successor"))
	f.requireRefusal(fmt.Sprintf("grant %d, a pending copy", f.issuePendingCopy("third")), "third", "revoke", "nl/*", "--public-key", f.getKey("third"))

	f.MustRun("", "revoke", "nl/rtm", "--grant", fmt.Sprint(revoked))
	f.MustRun("", "rotate", "nl/rtm", "--grant", fmt.Sprint(rotated), "--new-public-key", f.getKey("second-successor"))
	f.MustRun("", "checkpoint", "nl/rtm")
	delayed := f.Client.AppendEntries(harness.NewContext(t), "nl/rtm", f.newRotation(revoked, "first"), f.newRotation(rotated, "second"))
	testutil.RequireCode(t, delayed[0].Err, entry.CodeInvalidTarget)
	testutil.RequireCode(t, delayed[1].Err, entry.CodeInvalidKey)

	f.MustRun("", "shard", "copy-grants", "nl/rtm", "--from", "nl")
	f.requireGrantCounts("nl/rtm", map[string]int{"first": 0, "second": 0, "third": 0, "first-successor": 1, "second-successor": 1})
	testutil.RequireNoError(t, f.Client.CheckRevoked(harness.NewContext(t), "nl/*", f.getSigner("third").GetPublicKey()))
}

func TestCopySkipsAKeyThatWasReplacedInTheDestinationSinceItsSelection(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "replaced", "append")
	f.issueGrant("admin", "nl/rtm", "replaced", "append,read")
	selection := testutil.Must(operator.SelectGrants(harness.NewContext(t), f.Client, "nl", "nl/rtm"))
	f.MustRun("", "rotate", "nl/rtm", "--public-key", f.getKey("replaced"), "--new-public-key", f.getKey("replacement"))
	if results, _ := operator.CopyGrants(harness.NewContext(t), f.Client, "nl", "nl/rtm", selection.Own); slices.ContainsFunc(results, func(result client.Result) bool { return result.Err != nil }) {
		t.Errorf("the results are %v, expected no failure", results)
	}
	f.requireGrantCounts("nl/rtm", map[string]int{"replaced": 0})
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

func (f *fixture) waitForGrant(shard entry.ShardName, key entry.PublicKey) (position uint64) {
	f.t.Helper()
	harness.WaitUntil(f.t, fmt.Sprintf("key %s holds a grant in %s", key, shard), func() bool {
		if grants, _ := f.Client.ListGrants(harness.NewContext(f.t), shard, key); len(grants) > 0 {
			position = grants[0].Position
		}
		return position != 0
	})
	return position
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
		f.runAsRoot("grant", shard, "--public-key", f.getKey("stolen"), "--subject", "second operator", "--allow", allPermissions+",hold,legal-hold")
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
		f.waitForGrant("nl/rtm", f.getSigner("scanner").GetPublicKey())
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
	replacedKey := f.getSigner("replaced").GetPublicKey()
	for _, kind := range []entry.Kind{entry.KindGrant, entry.KindRotate} {
		for record, err := range f.Client.FindRecords(ctx, "nl/rtm", client.Query{Kind: kind}) {
			testutil.RequireNoError(t, err)
			if kind == entry.KindGrant && record.Entry.NewGrant.PublicKey == replacedKey || kind == entry.KindRotate && record.Entry.Rotate.PublicKey == replacedKey {
				t.Errorf("the replaced key got a grant at position %d", record.Position)
			}
		}
	}
	f.appendEvent("replacement", "nl/rtm")
}

func TestSelectionOmitsAPendingCopy(t *testing.T) {
	f := startFixture(t)
	f.issuePendingCopy("scanner")
	if selection := testutil.Must(operator.SelectGrants(harness.NewContext(t), f.Client, "nl/rtm", "nl")); len(selection.Own) != 0 {
		t.Fatalf("the selection has %d grants, expected none", len(selection.Own))
	}
}

func TestCopyKeepsThePendingCopyOfAConcurrentOne(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "other", "append")
	selection := testutil.Must(operator.SelectGrants(harness.NewContext(t), f.Client, "nl", "nl/rtm"))
	pending := f.issuePendingCopy("paused")
	results, _ := operator.CopyGrants(harness.NewContext(t), f.Client, "nl", "nl/rtm", selection.Own)
	for _, result := range results {
		testutil.RequireNoError(t, result.Err)
	}
	// This is the last entry of the paused copy.
	testutil.RequireNoError(t, f.Client.AppendEntries(harness.NewContext(t), "nl/rtm", f.newRotation(pending, "paused"))[0].Err)
	f.requireGrantCounts("nl/rtm", map[string]int{"other": 1, "paused": 1})
	f.appendEvent("paused", "nl/rtm")
}

func TestCopyKeepsAPendingCopyFromASourceThatDisagrees(t *testing.T) {
	f := startFixture(t)
	f.MustRun("", "shard", "create", "nl/ams")
	f.MustRun("", "revoke", "nl/ams", "--grant", fmt.Sprint(f.issueGrant("admin", "nl/ams", "paused", "append")))
	f.issueGrant("admin", "nl/ams", "other", "append")
	pending := f.issuePendingCopy("paused")
	f.MustRun("", "shard", "copy-grants", "nl/rtm", "--from", "nl/ams")
	testutil.RequireNoError(t, f.Client.AppendEntries(harness.NewContext(t), "nl/rtm", f.newRotation(pending, "paused"))[0].Err)
	f.appendEvent("paused", "nl/rtm")
}

func TestCopyKeepsAPendingCopyFromAnotherSource(t *testing.T) {
	f := startFixture(t)
	f.MustRun("", "shard", "create", "nl/ams")
	f.issueGrant("admin", "nl/ams", "other", "append")
	pending := f.issuePendingCopy("paused")
	f.MustRun("", "shard", "copy-grants", "nl/rtm", "--from", "nl/ams")
	f.requireGrantCounts("nl/rtm", map[string]int{"other": 1, "paused": 0})
	testutil.RequireNoError(t, f.Client.AppendEntries(harness.NewContext(t), "nl/rtm", f.newRotation(pending, "paused"))[0].Err)
	f.appendEvent("paused", "nl/rtm")
}

func TestSimultaneousCopiesGiveAKeyOneGrant(t *testing.T) {
	f := startFixture(t)
	first := f.issuePendingCopy("scanner")
	// Two further commands have found no pending copy before they issued theirs.
	pending := entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: f.getSigner("scanner").GetPublicKey().DerivePendingKey(), Subject: "scanner", Permissions: entry.PermissionAppend}}
	for _, result := range f.Client.AppendEntries(harness.NewContext(t), "nl/rtm", pending, pending) {
		testutil.RequireNoError(t, result.Err)
	}
	// Two equal originals make this command issue two pending copies itself.
	other := entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: f.getSigner("other").GetPublicKey(), Subject: "other", Permissions: entry.PermissionAppend}}
	for _, result := range f.Client.AppendEntries(harness.NewContext(t), "nl", other, other) {
		testutil.RequireNoError(t, result.Err)
	}
	f.MustRun("", "shard", "copy-grants", "nl/rtm", "--from", "nl")
	f.requireGrantCounts("nl/rtm", map[string]int{"scanner": 1, "other": 1})
	if actual := f.appendEvent("scanner", "nl/rtm"); actual != first {
		t.Fatalf("the scanner signed under grant %d, expected %d", actual, first)
	}
	// No pending copy remains.
	f.MustRun("", "rotate", "nl/*", "--public-key", f.getKey("scanner"), "--new-public-key", f.getKey("successor"))
}
