package authority

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestPinFollowsItsIssuersSuccessorIntoANewPort(t *testing.T) {
	f, spare := startFixtureWithSpareNode(t)
	f.getSigner("scanner")
	broker := f.issueGrant("admin", "nl", "broker", "append,grant")
	f.issueGrant("admin", "nl", "stranger", "append,grant")
	f.runAs("scanner", "accept", "nl", "--issuer", f.getKey("broker"), "--subject", "scanner").RequireExitCode(t, 0)
	// The parent of the stranger's grant then has the pinned key.
	f.issueGrant("stranger", "nl", "scanner", "append")
	f.runAs("stranger", "rotate", "nl", "--new-public-key", f.getKey("broker")).RequireExitCode(t, 0)
	f.requireRefusal("has not accepted", "scanner", "append", "nl")

	first := f.issueGrant("broker", "nl", "scanner", "append")
	f.runAs("broker", "rotate", "nl", "--grant", fmt.Sprint(broker), "--new-public-key", f.getKey("successor")).RequireExitCode(t, 0)
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(first))
	f.MustRun("", "checkpoint", "nl")
	f.MustRun("", "shard", "create", "nl/ams", "--nodes", spare.Name)
	f.requireRefusal("has not accepted", "scanner", "append", "nl/ams")
	renewal := f.issueGrant("successor", "nl/ams", "scanner", "append")
	harness.WaitUntil(t, "the country's node answers the port in time", func() bool { return f.runAs("scanner", "append", "nl/ams").ExitCode == 0 })
	if used := f.appendEvent("scanner", "nl/ams"); used != renewal {
		t.Fatalf("the key signed under grant %d, expected %d", used, renewal)
	}
}

func TestKeyWithAFlattenedCopyTakesItsBrokersRenewalInThePort(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl/*", "broker", "append,grant")
	f.issueGrant("broker", "nl", "scanner", "append")
	f.issueGrant("admin", "nl/rtm", "scanner", "append")
	f.MustRun("", "revoke", "nl/rtm", "--grant", fmt.Sprint(f.appendEvent("scanner", "nl/rtm")))
	f.issueGrant("broker", "nl/rtm", "scanner", "append")
	f.appendEvent("scanner", "nl/rtm")
}

func TestSecondIssuersPinMustKeepOrReplaceTheFirst(t *testing.T) {
	f := startFixture(t)
	positions := map[string]uint64{}
	for _, issuer := range []string{"former", "present"} {
		f.issueGrant("admin", "nl", issuer, "append,grant")
		positions[issuer] = f.issueGrant(issuer, "nl", "scanner", "append", "--subject", issuer)
	}
	for range 2 {
		f.runAs("scanner", "accept", "nl/*", "--issuer", f.getKey("former"), "--subject", "former").RequireExitCode(t, 0)
	}
	f.runAs("scanner", "accept", "nl/*", "--issuer", f.getKey("present"), "--subject", "present").RequireExitCode(t, 2)
	f.runAs("scanner", "accept", "nl", "--grant", fmt.Sprint(positions["present"])).RequireExitCode(t, 2)
	// A pin for one shard cannot remove one for the whole country.
	f.runAs("scanner", "accept", "nl", "--grant", fmt.Sprint(positions["present"]), "--replace").RequireExitCode(t, 2)
	f.runAs("scanner", "accept", "nl", "--grant", fmt.Sprint(positions["present"]), "--add").RequireExitCode(t, 0)
	f.requireGrantUsed("scanner", positions["former"])
	f.runAs("scanner", "accept", "nl/*", "--issuer", f.getKey("present"), "--subject", "present", "--replace").RequireExitCode(t, 0)
	f.requireGrantUsed("scanner", positions["present"])
}
