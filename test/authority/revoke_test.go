package authority

import (
	"fmt"
	"path/filepath"
	"testing"
)

func TestRevokeAndRotateNameAGrantThatWasRotatedAway(t *testing.T) {
	f := startFixture(t)
	position := f.issueGrant("admin", "nl/*", "stolen", "append")
	f.runAs("stolen", "rotate", "nl/rtm", "--new-public-key", f.getKey("intermediate")).RequireExitCode(t, 0)
	f.runAs("intermediate", "rotate", "nl/rtm", "--new-public-key", f.getKey("thief")).RequireExitCode(t, 0)
	f.MustRun("", "checkpoint", "nl/rtm")

	named := fmt.Sprintf("grant %d, rotated to key %s", position, f.getKey("thief"))
	f.requireRefusal(named, "admin", "revoke", "nl/*", "--public-key", f.getKey("stolen"), "--prepare", filepath.Join(t.TempDir(), "proposal.json"))
	f.requireRefusal(named, "admin", "revoke", "nl/*", "--public-key", f.getKey("stolen"))
	f.runAs("stolen", "append", "nl").RequireExitCode(t, exitRefused)
	f.requireRefusal(named, "admin", "revoke", "nl/*", "--public-key", f.getKey("intermediate"))
	f.requireRefusal(named, "stolen", "rotate", "nl/*", "--new-public-key", f.getKey("replacement"))

	f.MustRun("", "revoke", "nl/rtm", "--grant", fmt.Sprint(position))
	f.issueGrant("admin", "nl", "stolen", "append")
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
	f.issueGrant("successor", "nl", "scanner", "append", "--expires", "365d")
}
