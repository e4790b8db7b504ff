package authority

import (
	"fmt"
	"path/filepath"
	"testing"
)

func TestRevokeAndRotateNameAGrantThatItsIssuerRotatedAway(t *testing.T) {
	f := startFixture(t)
	position := f.issueGrant("admin", "nl/*", "stolen", "append")
	for _, name := range []string{"intermediate", "thief"} {
		f.MustRun("", "rotate", "nl/rtm", "--grant", fmt.Sprint(position), "--new-public-key", f.getKey(name))
	}
	f.MustRun("", "checkpoint", "nl/rtm")

	named := fmt.Sprintf("grant %d, rotated to key %s", position, f.getKey("thief"))
	f.requireRefusal(named, "admin", "rotate", "nl/*", "--public-key", f.getKey("stolen"), "--new-public-key", f.getKey("replacement"), "--prepare", filepath.Join(t.TempDir(), "proposal.json"))
	f.requireRefusal(named, "admin", "revoke", "nl/*", "--public-key", f.getKey("stolen"))
	f.runAs("stolen", "append", "nl").RequireExitCode(t, exitRefused)
	f.requireRefusal(named, "admin", "revoke", "nl/*", "--public-key", f.getKey("intermediate"))
	f.requireRefusal(named, "stolen", "rotate", "nl/*", "--new-public-key", f.getKey("replacement"))

	f.MustRun("", "revoke", "nl/rtm", "--grant", fmt.Sprint(position))
	f.issueGrant("admin", "nl", "stolen", "append", "--reinstate")
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("stolen"))
}

func TestRenewedBrokerRevokesItsScannerAndRotatesItsKey(t *testing.T) {
	f := startFixture(t)
	first := f.issueGrant("admin", "nl", "broker", "append,read,grant", "--expires", "30d")
	f.issueGrant("admin", "nl", "broker", "append,read,grant", "--expires", "395d")
	f.issueGrant("broker", "nl", "scanner", "append", "--expires", "365d")
	f.runAs("broker", "revoke", "nl", "--public-key", f.getKey("scanner")).RequireExitCode(t, 0)
	f.runAs("scanner", "append", "nl").RequireExitCode(t, exitRefused)

	f.runAs("broker", "rotate", "nl", "--new-public-key", f.getKey("successor")).RequireExitCode(t, 0)
	f.requireGrantUsed("successor", first)
	f.issueGrant("successor", "nl", "scanner", "append", "--expires", "365d", "--reinstate")
}

func TestRevokeNamesTheCopyOfAGrantThatWasRotatedAway(t *testing.T) {
	f := startFixture(t)
	original := f.issueGrant("admin", "nl", "stolen", "append")
	f.runAs("stolen", "rotate", "nl/*", "--new-public-key", f.getKey("intermediate")).RequireExitCode(t, 0)
	f.createCopiedPort("admin", "nl/ams")
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(original))
	f.MustRun("", "checkpoint", "nl")
	f.runAs("intermediate", "rotate", "nl/*", "--new-public-key", f.getKey("thief")).RequireExitCode(t, 0)
	copied := f.appendEvent("thief", "nl/ams")
	f.requireRefusal(fmt.Sprintf("remain live in nl/ams (grant %d,", copied), "admin", "revoke", "nl/*", "--public-key", f.getKey("stolen"))

	f.MustRun("", "revoke", "nl/ams", "--grant", fmt.Sprint(copied))
	f.issueGrant("admin", "nl", "stolen", "append", "--reinstate")
	f.MustRun("", "revoke", "nl/*", "--public-key", f.getKey("stolen"))
}

func TestRotateNamesAShardThatASuccessorCreated(t *testing.T) {
	f := startInitialLevelFixture(t) // Only that level admits a rotation back.
	f.MustRun("", "rotate", "nl/*", "--new-public-key", f.getKey("thief"))
	f.createCopiedPort("thief", "nl/ams")
	for _, shard := range []string{"nl", "nl/rtm", "nl/_registry"} {
		f.runAs("thief", "rotate", shard, "--new-public-key", f.getKey("admin")).RequireExitCode(t, 0)
	}
	for _, pattern := range []string{"nl/*", "nl/_registry"} {
		f.runAsRoot("grant", pattern, "--public-key", f.getKey("migrator"), "--subject", "migrator", "--allow", allPermissions)
	}
	f.Migrate("--key-file", f.getKeyPath("migrator"))
	arguments := []string{"rotate", "nl/*", "--public-key", f.getKey("admin"), "--new-public-key", f.getKey("replacement")}
	f.requireRefusal("[nl/ams] were created under", "admin", append(arguments, "--prepare", filepath.Join(t.TempDir(), "proposal.json"))...)

	f.runAs("thief", "rotate", "nl/ams", "--new-public-key", f.getKey("admin")).RequireExitCode(t, 0)
	f.MustRun("", arguments...)
}

func TestOwnRotationNamesACopyInAnUnreadableShard(t *testing.T) {
	f := startFixture(t)
	original := f.issueGrant("admin", "nl/*", "stolen", "append")
	f.runAs("stolen", "rotate", "nl", "--new-public-key", f.getKey("thief")).RequireExitCode(t, 0)
	f.createCopiedPort("admin", "nl/ams")
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(original))
	f.MustRun("", "checkpoint", "nl")
	f.requireRefusal("may not read nl/ams", "stolen", "rotate", "nl/*", "--new-public-key", f.getKey("replacement"))
	f.appendEvent("replacement", "nl/rtm")

	f.issueGrant("admin", "nl", "stolen", "append")
	f.requireRefusal("may not read nl/ams", "stolen", "revoke", "nl/*", "--public-key", f.getKey("stolen"))
	f.runAs("replacement", "revoke", "nl/*", "--public-key", f.getKey("replacement")).RequireExitCode(t, 0)
}

func TestWildcardRotationFinishesAfterACreatedShardWasRotated(t *testing.T) {
	f := startFixture(t)
	f.createCopiedPort("admin", "nl/ams")
	f.MustRun("", "rotate", "nl/*", "--new-public-key", f.getKey("second"))
	for _, pattern := range []string{"nl/ams", "nl/*"} {
		f.runAs("second", "rotate", pattern, "--new-public-key", f.getKey("third")).RequireExitCode(t, 0)
	}
	f.runAs("third", "append", "nl").RequireExitCode(t, 0)
}

func TestSubmitNamesAShardThatWasCreatedWhileTheRootKeysSigned(t *testing.T) {
	f := startFixture(t)
	f.runAsRoot("grant", "nl/*", "--public-key", f.getKey("auditor"), "--subject", "auditor", "--allow", "read")
	revocation := f.signAsRoot("revoke", "nl/*", "--public-key", f.getKey("auditor"))
	f.createCopiedPort("admin", "nl/ams")
	f.MustRun("", "submit", revocation)
	f.requireGrantCounts("nl", map[string]int{"auditor": 0})
	f.requireGrantCounts("nl/ams", map[string]int{"auditor": 0})
	f.MustRun("", "submit", revocation)

	rotation := f.signAsRoot("rotate", "nl/*", "--grant", "1", "--new-public-key", f.getKey("replacement"))
	f.createCopiedPort("admin", "nl/vli")
	f.requireRefusal("[nl/vli] were created after", "admin", "submit", rotation)
}

func TestSubmitNamesAPortThatOpenedAfterItsErasureWasPrepared(t *testing.T) {
	f := startFixture(t)
	f.runAs("admin", "append", "NLVLI").RequireExitCode(t, 0)
	erasure := f.signAsRoot("erase", "nl/*", "--key", "box-0")
	f.MustRun("", "shard", "create", "NLVLI")
	f.requireRefusal("[nl/vli] were created after", "admin", "submit", erasure)
	f.runAs("admin", "append", "NLVLI").RequireExitCode(t, 0)
	f.runAsRoot("erase", "NLVLI,nl", "--key", "box-0")
}

func TestRootKeysReplaceTheCreatorInAPortThatHasInheritedIt(t *testing.T) {
	f := startFixture(t)
	f.MustRun("", "shard", "create", "nl/ams")
	f.MustRun("", "rotate", "nl/ams", "--new-public-key", f.getKey("thief"))
	f.runAsRoot("rotate", "nl/*", "--grant", "1", "--new-public-key", f.getKey("replacement"))
	f.runAs("thief", "append", "nl/ams").RequireExitCode(t, exitRefused)
	f.runAs("replacement", "append", "nl/ams").RequireExitCode(t, 0)
}
