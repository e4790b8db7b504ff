package authority

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// startFixtureWithoutCountryShard returns a country whose new shards inherit nothing. Its one node knows each revocation.
func startFixtureWithoutCountryShard(t *testing.T) *fixture {
	return startFixtureWith(t, devcluster.Options{Shards: []entry.ShardName{"nl/rtm"}, NodeCount: 1, ReplicaCount: 1})
}

func (f *fixture) requireBarred(issuer, shard, holder string) {
	f.t.Helper()
	f.requireRefusal("key_revoked", issuer, "grant", shard, "--public-key", f.getKey(holder), "--subject", holder, "--allow", "append")
}

func TestSecondRevocationBarsAKeyThatABrokerReinstated(t *testing.T) {
	f := startFixtureWithoutCountryShard(t)
	f.issueGrant("admin", "nl/*", "broker", "append,read,grant")
	f.issueGrant("broker", "nl/*", "scanner", "append")
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("scanner"))
	f.MustRun("", "revoke", "nl/rtm", "--grant", fmt.Sprint(f.issueGrant("broker", "nl/*", "scanner", "append", "--reinstate")))
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("scanner"))
	f.requireBarred("broker", "nl/rtm", "scanner")
}

func TestRevocationAndReinstatementReachTheRegistry(t *testing.T) {
	f := startFixtureWithoutCountryShard(t)
	f.MustRun("", "revoke", "nl/_registry", "--grant", fmt.Sprint(f.issueGrant("admin", "nl/_registry", "controller", "configure")))
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("controller"))
	f.requireBarred("admin", "nl/_registry", "controller")

	f.issueGrant("admin", "nl/rtm", "scanner", "append")
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("scanner"))
	f.requireBarred("admin", "nl/_registry", "scanner")
	f.issueGrant("admin", "nl/_registry", "scanner", "configure", "--reinstate")
}

func TestNewShardBarsAKeyThatTheOperatorRevokedBeforeItsRotation(t *testing.T) {
	f := startFixtureWithMissedRevocation(t)
	f.requireBarred("successor", "nl/ams", "revoked")
	f.issueGrant("successor", "nl/*", "revoked", "append", "--reinstate")
	f.runAs("revoked", "append", "nl/ams").RequireExitCode(t, 0)
	f.runAs("successor", "status", "--wait").RequireExitCode(t, 0)
}

// startFixtureWithMissedRevocation returns a country whose shard nl/ams cannot accept the operator's revocation of the key
// "revoked". The operator's key is then "successor".
func startFixtureWithMissedRevocation(t *testing.T) *fixture {
	f := startFixtureWithoutCountryShard(t)
	f.issueGrant("admin", "nl/*", "revoked", "append")
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("revoked"))
	f.MustRun("", "rotate", "nl/*", "--new-public-key", f.getKey("successor"))
	f.runAs("successor", "shard", "create", "nl/ams").RequireExitCode(t, 0)
	return f
}

func TestReinstatementEndsNoLiveGrant(t *testing.T) {
	f := startFixtureWithMissedRevocation(t)
	f.issueGrant("successor", "nl/*", "broker", "append,read,grant", "--depth", "2")
	f.issueGrant("broker", "nl/*", "revoked", "append,read,grant", "--reinstate")
	f.issueGrant("revoked", "nl/*", "scanner", "append")
	f.issueGrant("successor", "nl/*", "revoked", "read", "--reinstate")
	f.runAs("revoked", "append", "nl/ams").RequireExitCode(t, 0)
	f.runAs("scanner", "append", "nl/ams").RequireExitCode(t, 0)
	f.runAs("successor", "status", "--wait").RequireExitCode(t, 0)
}

func TestSecondRevocationBarsAKeyThatWasReinstatedByASubstitute(t *testing.T) {
	f := startFixtureWithMissedRevocation(t)
	successor := testutil.Must(f.Client.WithKey(f.getSigner("successor")))
	defer successor.Close()
	testutil.RequireNoError(t, successor.Reinstate(harness.NewContext(t), "nl/ams", f.getSigner("revoked").GetPublicKey()))
	f.runAs("successor", "revoke", "nl/*", "--public-key", f.getKey("revoked")).RequireExitCode(t, 0)
	f.requireBarred("successor", "nl/ams", "revoked")
}

func TestKeyThatRevokedItselfIsBarredAndReinstatedInAShardWithoutItsGrant(t *testing.T) {
	f := startFixtureWithoutCountryShard(t)
	f.MustRun("", "shard", "create", "nl/ams")
	for name, reinstate := range map[string]func(){
		"first": func() { f.issueGrant("admin", "nl/*", "first", "append", "--reinstate") },
		"second": func() {
			f.runAsRoot("grant", "nl/*", "--public-key", f.getKey("second"), "--subject", "second", "--allow", "append", "--reinstate")
		},
	} {
		f.issueGrant("admin", "nl/rtm", name, "append")
		f.runAs(name, "revoke", "nl/*", "--public-key", f.getKey(name)).RequireExitCode(t, 0)
		f.requireBarred("admin", "nl/ams", name)
		reinstate()
		f.appendEvent(name, "nl/ams")
		f.appendEvent(name, "nl/rtm")
	}
	f.MustRun("", "status", "--wait")
}

func TestNewShardGetsTheGrantOfAReinstatedKey(t *testing.T) {
	f := startFixtureWithoutCountryShard(t)
	f.issueGrant("admin", "nl/*", "scanner", "append")
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("scanner"))
	f.issueGrant("admin", "nl/*", "scanner", "append", "--reinstate")
	f.MustRun("", "shard", "create", "nl/ams", "--grants-from", "nl/rtm")
	f.appendEvent("scanner", "nl/ams")
}

func TestReinstatedOperatorCreatesAShardOnlyWithANewKey(t *testing.T) {
	f := startFixtureWithoutCountryShard(t)
	grant := []string{"grant", "nl/_registry", "--public-key", f.getKey("second"), "--subject", "second", "--allow", allPermissions}
	f.runAsRoot(grant...)
	f.runAsRoot("revoke", "nl/*", "--public-key", f.getKey("second"))
	f.runAsRoot(append(grant, "--reinstate")...)
	if result := f.runAs("second", "shard", "create", "nl/ams").RequireExitCode(t, exitRefused); !strings.Contains(result.String(), "was once revoked") {
		t.Fatalf("expected the refusal of a revoked creator: %s", result)
	}
	f.runAs("second", "rotate", "nl/_registry", "--new-public-key", f.getKey("successor")).RequireExitCode(t, 0)
	f.runAs("successor", "shard", "create", "nl/ams").RequireExitCode(t, 0)
	f.runAs("successor", "append", "nl/ams").RequireExitCode(t, 0)
}

func TestBarredPendingCopyDoesNotFailARevocation(t *testing.T) {
	f := startFixtureWithoutCountryShard(t)
	f.issueGrant("admin", "nl/*", "stranger", "append,read,grant")
	f.issueGrant("admin", "nl/*", "scanner", "append")
	f.runAs("stranger", "grant", "nl/rtm", "--public-key", f.getSigner("scanner").GetPublicKey().DerivePendingKey().String(), "--subject", "other", "--allow", "append").RequireExitCode(t, 0)
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("scanner"))
}

func TestStrangersPendingCopyDoesNotFailARotation(t *testing.T) {
	f := startFixtureWithoutCountryShard(t)
	f.issueGrant("admin", "nl/*", "stranger", "append,read,grant")
	f.issueGrant("admin", "nl/*", "scanner", "append")
	f.runAs("stranger", "grant", "nl/rtm", "--public-key", f.getSigner("scanner").GetPublicKey().DerivePendingKey().String(), "--subject", "other", "--allow", "append").RequireExitCode(t, 0)
	f.runAs("scanner", "rotate", "nl/*", "--new-public-key", f.getKey("successor")).RequireExitCode(t, 0)
	f.appendEvent("successor", "nl/rtm")

	f.runAs("stranger", "grant", "nl/rtm", "--public-key", f.getSigner("successor").GetPublicKey().DerivePendingKey().String(), "--subject", "scanner", "--allow", "append").RequireExitCode(t, 0)
	f.MustRun("", "rotate", "nl/rtm", "--public-key", f.getKey("successor"), "--new-public-key", f.getKey("third"))
	f.appendEvent("third", "nl/rtm")

	f.runAs("stranger", "grant", "nl/rtm", "--public-key", f.getSigner("third").GetPublicKey().DerivePendingKey().String(), "--subject", "other", "--allow", "append").RequireExitCode(t, 0)
	f.MustRun("", "rotate", "nl/*", "--public-key", f.getKey("third"), "--new-public-key", f.getKey("fourth"))
	f.appendEvent("fourth", "nl/rtm")
}

func TestPendingCopyOfAnIssuerInAnotherShardFailsARotation(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl/*", "broker", "append,read,grant")
	f.issueGrant("admin", "nl/rtm", "scanner", "append")
	f.issueGrant("broker", "nl", "scanner", "append")
	f.runAs("broker", "grant", "nl/rtm", "--public-key", f.getSigner("scanner").GetPublicKey().DerivePendingKey().String(), "--subject", "scanner", "--allow", "append").RequireExitCode(t, 0)
	f.requireRefusal("a pending copy", "scanner", "rotate", "nl/rtm", "--new-public-key", f.getKey("successor"))
}

func TestStatusNamesAGrantWhoseShardLacksTheSignersRotation(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl/*", "broker", "append,read,grant")
	f.issueGrant("broker", "nl", "stolen", "append")
	position := f.issueGrant("broker", "nl/rtm", "stolen", "append")
	f.runAs("broker", "rotate", "nl", "--new-public-key", f.getKey("successor")).RequireExitCode(t, 0)
	f.runAs("successor", "revoke", "nl/*", "--public-key", f.getKey("stolen")).RequireExitCode(t, exitRefused)
	harness.WaitUntil(t, "status names the live grant", func() bool {
		return strings.Contains(f.Run("", "status").Stdout, fmt.Sprintf("grants [%d] of nl/rtm are live", position))
	})
	testutil.ExpectFailure(t, "the grant is live", f.checkNoLiveGrant("stolen", "nl/rtm"))
	f.MustRun("", "revoke", "nl/rtm", "--grant", fmt.Sprint(position))
	f.MustRun("", "status", "--wait")
}

func TestReinstatementIsRefusedWhileAMissedGrantIsLive(t *testing.T) {
	f := startFixtureWithoutCountryShard(t)
	f.MustRun("", "shard", "create", "nl/ams")
	f.issueGrant("admin", "nl/*", "revoked", "append")
	f.MustRun("", "rotate", "nl/ams", "--new-public-key", f.getKey("successor"))
	f.Run("", "revoke", "nl/*", "--public-key", f.getKey("revoked")).RequireExitCode(t, exitRefused)
	isReported := func() bool { return strings.Contains(f.Run("", "status", "--check").Stdout, "revocation_missing") }
	harness.WaitUntil(t, "status reports the missing revocation", isReported)
	f.requireRefusal("unsafe_change", "successor", "grant", "nl/ams", "--public-key", f.getKey("revoked"), "--subject", "revoked", "--allow", "read", "--reinstate")
	harness.WaitUntil(t, "status reports the missed grant after the refusal", isReported)
	f.runAs("successor", "revoke", "nl/ams", "--public-key", f.getKey("revoked")).RequireExitCode(t, 0)
	f.issueGrant("successor", "nl/ams", "revoked", "read", "--reinstate")
	f.runAs("revoked", "append", "nl/ams").RequireExitCode(t, exitRefused)
	f.MustRun("", "status", "--wait")
}

func TestStatusAcceptsTheCopiedGrantOfAReinstatedKey(t *testing.T) {
	f := startFixtureWithMissedRevocation(t)
	f.issueGrant("successor", "nl/*", "revoked", "append", "--reinstate")
	f.runAs("successor", "shard", "create", "nl/vli", "--grants-from", "nl/ams").RequireExitCode(t, 0)
	f.runAs("revoked", "append", "nl/vli").RequireExitCode(t, 0)
	f.runAs("successor", "status", "--wait").RequireExitCode(t, 0)
}

func TestCopyOfAMissedGrantIsRefusedWhereItsKeyIsReinstated(t *testing.T) {
	f := startFixtureWithoutCountryShard(t)
	f.MustRun("", "shard", "create", "nl/ams")
	f.issueGrant("admin", "nl/*", "revoked", "append")
	f.MustRun("", "rotate", "nl/ams", "--new-public-key", f.getKey("successor"))
	f.Run("", "revoke", "nl/*", "--public-key", f.getKey("revoked")).RequireExitCode(t, exitRefused)
	f.MustRun("", "rotate", "nl/_registry", "--new-public-key", f.getKey("successor"))
	f.runAs("successor", "shard", "create", "nl/vli").RequireExitCode(t, 0)
	f.issueGrant("successor", "nl/vli", "revoked", "read", "--reinstate", "--subject", "reader")
	f.runAs("revoked", "append", "nl/vli").RequireExitCode(t, exitRefused)
	copied := f.runAs("successor", "shard", "copy-grants", "nl/vli", "--from", "nl/ams")
	f.runAs("revoked", "append", "nl/vli").RequireExitCode(t, exitRefused)
	if !strings.Contains(copied.String(), "a revocation was meant to end grant") {
		t.Fatalf("expected a notice of the skipped grant: %s", copied)
	}
}

func TestCopySkipsAMissedGrantThatItsKeyRotatedAway(t *testing.T) {
	f := startFixtureWithoutCountryShard(t)
	f.MustRun("", "shard", "create", "nl/ams")
	f.issueGrant("admin", "nl/*", "revoked", "append")
	f.issueGrant("admin", "nl/ams", "scanner", "append")
	f.runAs("revoked", "rotate", "nl/ams", "--new-public-key", f.getKey("thief")).RequireExitCode(t, 0)
	f.runAs("thief", "append", "nl/ams").RequireExitCode(t, 0)
	f.MustRun("", "rotate", "nl/ams", "--new-public-key", f.getKey("successor"))
	f.Run("", "revoke", "nl/*", "--public-key", f.getKey("revoked")).RequireExitCode(t, exitRefused)
	f.MustRun("", "rotate", "nl/_registry", "--new-public-key", f.getKey("successor"))
	f.runAs("successor", "shard", "create", "nl/vli", "--grants-from", "nl/ams").RequireExitCode(t, 0)
	f.runAs("thief", "append", "nl/vli").RequireExitCode(t, exitRefused)
	f.runAs("scanner", "append", "nl/vli").RequireExitCode(t, 0)
}

func TestRefusedReinstatementLiftsTheBarInNoShard(t *testing.T) {
	f := startFixtureWithoutCountryShard(t)
	f.MustRun("", "shard", "create", "nl/ams")
	f.issueGrant("admin", "nl/*", "revoked", "append")
	f.MustRun("", "rotate", "nl/ams", "--new-public-key", f.getKey("successor"))
	f.Run("", "revoke", "nl/*", "--public-key", f.getKey("revoked")).RequireExitCode(t, exitRefused)
	f.MustRun("", "rotate", "nl/rtm", "--new-public-key", f.getKey("successor"))
	f.requireRefusal("unsafe_change", "successor", "grant", "nl/*", "--public-key", f.getKey("revoked"), "--subject", "revoked", "--allow", "read", "--reinstate")
	f.requireBarred("successor", "nl/rtm", "revoked")
}
