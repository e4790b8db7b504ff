package authority

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestReinstatementSkipsAShardInWhichItsSignerHasNoGrant(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl/*", "broker", "append,read,grant", "--expires", "365d")
	f.issueGrant("broker", "nl", "stolen", "append")
	f.runAs("broker", "rotate", "nl/rtm", "--new-public-key", f.getKey("successor")).RequireExitCode(t, 0)
	f.runAs("broker", "revoke", "nl/*", "--public-key", f.getKey("stolen")) // It fails in nl/rtm.
	f.requireRefusal("key_revoked", "broker", "grant", "nl", "--public-key", f.getKey("stolen"), "--subject", "stolen", "--allow", "append")
	broker := testutil.Must(f.Client.WithKey(f.getSigner("broker")))
	defer broker.Close()
	testutil.RequireNoError(t, broker.Reinstate(harness.NewContext(t), "nl/*", f.getSigner("stolen").GetPublicKey()))
	f.issueGrant("broker", "nl", "stolen", "append")
	f.appendEvent("stolen", "nl")
}
