package authority

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestMissedFlattenedCopyNeitherReadsNorAppendsAndHidesNoOtherGrant(t *testing.T) {
	f, spare := startFixtureBeforeUpgrade(t)
	f.issueGrant("admin", "nl/rtm", "broker", "append,read,grant")
	f.issueGrant("broker", "nl/rtm", "scanner", "append,read")
	copyPosition := f.issueGrant("admin", "nl", "scanner", "append,read")
	f.MustRun("", "upgrade", "finalize", "nl")
	f.runAs("broker", "rotate", "nl/rtm", "--new-public-key", f.getKey("successor")).RequireExitCode(t, 0)
	f.runAs("scanner", "read", "nl").RequireExitCode(t, 0)
	scanner := testutil.Must(f.Client.WithKey(f.getSigner("scanner")))

	f.revokeDuringOutage(spare, "successor")
	harness.WaitUntil(t, "status names a live copy", func() bool { return strings.Contains(f.Run("", "status").Stdout, "are live flattened copies") })
	f.requireRefusal(string(entry.CodeGrantRevoked), "scanner", "append", "nl")
	if result := f.runAs("scanner", "read", "nl"); result.ExitCode == 0 || !strings.Contains(result.Stderr, string(entry.CodePermissionDenied)) {
		t.Fatalf("expected permission_denied: %s", result)
	}

	// A thief need not ask for its writer state.
	ctx := harness.NewContext(t)
	signed := entry.Entry{Kind: entry.KindEvents, Grant: copyPosition, Sequence: 1}
	signed.Sign(testutil.Must(f.Client.GetShardID(ctx, "nl")), f.getSigner("scanner"))
	submitted := make(chan client.Result, 1)
	go func() { submitted <- scanner.Submit(ctx, "nl", signed.Encode())[0] }()

	if direct := f.issueGrant("admin", "nl", "scanner", "append"); f.appendEvent("scanner", "nl") != direct {
		t.Fatalf("the scanner did not sign under its new grant %d", direct)
	}
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(copyPosition))
	testutil.RequireCode(t, (<-submitted).Err, entry.CodeGrantRevoked)
	f.MustRun("", "status", "--wait")
}

func TestEqualGrantReplacesASuspendedCopy(t *testing.T) {
	f, spare := startFixtureBeforeUpgrade(t)
	f.issueGrant("admin", "nl/rtm", "broker", "append,grant")
	f.issueGrant("broker", "nl/rtm", "scanner", "append")
	copyPosition := f.issueGrant("admin", "nl", "scanner", "append")
	f.MustRun("", "upgrade", "finalize", "nl")
	f.runAs("broker", "rotate", "nl/rtm", "--new-public-key", f.getKey("successor")).RequireExitCode(t, 0)
	f.revokeDuringOutage(spare, "successor")
	// Any majority includes a replica that has finished its comparison.
	harness.WaitUntil(t, "a majority names the copy", func() bool {
		missed, err := f.Client.ListMissedGrants(harness.NewContext(t), "nl", false)
		return err == nil && slices.Contains(missed, copyPosition)
	})

	reissued := f.issueGrant("admin", "nl", "scanner", "append")
	if repeated := f.issueGrant("admin", "nl", "scanner", "append"); reissued == copyPosition || repeated != reissued {
		t.Fatalf("two equal grants have positions %d and %d, expected one position after the copy's %d", reissued, repeated, copyPosition)
	}
	f.appendEvent("scanner", "nl")
}

func TestEqualGrantReplacesACopyThatAwaitsItsComparison(t *testing.T) {
	f, spare := startFixtureBeforeUpgrade(t)
	f.issueGrant("admin", "nl/rtm", "broker", "append,grant")
	f.issueGrant("broker", "nl/rtm", "scanner", "append")
	copyPosition := f.issueGrant("admin", "nl", "scanner", "append")
	f.MustRun("", "upgrade", "finalize", "nl")
	f.runAs("broker", "rotate", "nl/rtm", "--new-public-key", f.getKey("successor")).RequireExitCode(t, 0)
	spare.Stop()
	harness.WaitUntil(t, "nl has the revocation", func() bool {
		return strings.Contains(f.Run("", "revoke", "nl/*", "--public-key", f.getKey("successor"), "--timeout", "8s").Stdout, `"outcome":"saved","shard":"nl"`)
	})

	var failure error
	if f.issueGrant("admin", "nl", "scanner", "append") == copyPosition {
		failure = fmt.Errorf("grant has printed the copy's position %d", copyPosition)
	}
	testutil.ExpectFailure(t, "grant has printed the copy's position", failure)
	f.MustStart(spare)
}

// The new ports cannot finish their own comparison, because the shard with the rotation is down.
func TestNewPortTakesNoEventOfACopyThatItsCountryHasSuspended(t *testing.T) {
	f, spare := startFixtureBeforeUpgrade(t)
	f.rotateFlattenedBrokers("nl/rtm", "nl", "first", "second")
	f.revokeDuringOutage(spare, "first-successor")
	f.waitForLiveCopyReport("first-scanner", "nl")
	spare.Stop()
	host := testutil.Must(f.Client.GetRegistry(harness.NewContext(t), "nl")).ListReplicaNodes("nl")[0].Name
	other := f.Nodes[slices.IndexFunc(f.Nodes, func(node *devcluster.Process) bool { return node.Name != host && node != spare })].Name
	for port, node := range map[entry.ShardName]string{"nl/ams": host, "nl/vli": other} {
		f.MustRun("", "shard", "create", string(port), "--nodes", node)
		harness.WaitUntil(t, "the port refuses the suspended copy", func() bool {
			result := f.runAs("first-scanner", "append", string(port), "--timeout", "2s")
			// Another node learns of the suspension with its next poll.
			if result.ExitCode == 0 && node == host {
				t.Fatalf("%s has saved the event: %s", port, result)
			}
			return strings.Contains(result.Stdout+result.Stderr, "another replica has suspended")
		})
		f.appendEvent("second-scanner", port)
	}
}
