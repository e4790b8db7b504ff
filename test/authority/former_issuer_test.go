package authority

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// useAndPruneGrant has issuer give scanner a grant with subject, which ends after one event.
func (f *fixture) useAndPruneGrant(issuer, subject string) {
	position := f.issueGrant(issuer, "nl", "scanner", "append", "--subject", subject)
	f.requireGrantUsed("scanner", position)
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(position))
	f.MustRun("", "checkpoint", "nl")
}

func TestFormerIssuerCannotChangeTheSubject(t *testing.T) {
	f := startInitialLevelFixture(t)
	for _, issuer := range []string{"former", "present"} {
		f.issueGrant("admin", "nl", issuer, "append,grant")
		f.useAndPruneGrant(issuer, "scanner")
	}
	f.Migrate()
	f.issueGrant("former", "nl", "scanner", "append", "--subject", "forged")
	f.requireGrantUsed("scanner", f.issueGrant("present", "nl", "scanner", "append"))
}

func TestStrangerCannotRestoreAnEarlierSubject(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "stranger", "append,grant")
	f.useAndPruneGrant("admin", "company-a")
	f.useAndPruneGrant("admin", "company-b")
	f.issueGrant("stranger", "nl", "scanner", "append", "--subject", "company-a")
	f.requireRefusal("company-a", "scanner", "append", "nl")
	f.useAndPruneGrant("admin", "company-b")
}

func TestRenewedAndRotatedBrokerCanChangeTheSubject(t *testing.T) {
	f := startFixture(t)
	first := f.issueGrant("admin", "nl", "broker", "append,grant")
	f.useAndPruneGrant("broker", "gate-1")
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(first))
	second := f.issueGrant("admin", "nl", "broker", "append,grant")
	f.useAndPruneGrant("broker", "gate-1")
	f.MustRun("", "rotate", "nl", "--grant", fmt.Sprint(second), "--new-public-key", f.getKey("rotated"))
	f.useAndPruneGrant("rotated", "gate-2")
}

func TestLateRenewalOfOneSubjectPrecedesAStrangersGrantWithTheOther(t *testing.T) {
	f := startFixture(t)
	for _, issuer := range []string{"terminal", "customs", "stranger"} {
		f.issueGrant("admin", "nl", issuer, "append,grant")
	}
	for name, order := range map[string][]int{"alternating": {0, 1, 0, 1}, "consecutive": {0, 1}} {
		grants := []uint64{f.issueGrant("terminal", "nl", name, "append", "--subject", "terminal"), f.issueGrant("customs", "nl", name, "append", "--subject", "customs")}
		device := testutil.Must(f.Client.WithKey(f.getSigner(name)))
		for _, index := range order {
			writer := device.NewWriter("nl", client.WriterOptions{Grant: grants[index], Timeout: harness.Timeout})
			testutil.Must(writer.Append(harness.NewContext(t), entry.NewEvent("scan", []byte("box"), nil)))
			writer.Close()
		}
		device.Close()
		f.issueGrant("stranger", "nl", name, "append", "--subject", "customs")
		for _, position := range grants {
			f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(position))
		}
		if renewal := f.issueGrant("terminal", "nl", name, "append", "--subject", "terminal"); name == "alternating" {
			f.requireGrantUsed(name, renewal)
		} else {
			f.requireRefusal(fmt.Sprintf("grant %d (subject", renewal), name, "append", "nl")
		}
	}
}

func TestStrangersPrunedGrantsBlockNoChangeOfSubject(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "broker", "append,grant")
	stranger, first := f.issueGrant("admin", "nl", "stranger", "append,grant"), f.issueGrant("broker", "nl", "scanner", "append")
	f.requireGrantUsed("scanner", first)
	var lines strings.Builder
	for index := range 140 {
		fmt.Fprintf(&lines, "{\"subject\":\"other-%d\"}\n", index)
	}
	f.MustRun(lines.String(), "grant", "nl", "--from-file", "-", "--public-key", f.getKey("scanner"), "--allow", "append", "--key-file", f.getKeyPath("stranger"))
	for _, position := range []uint64{stranger, first} {
		f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(position))
	}
	f.MustRun("", "checkpoint", "nl")
	f.requireGrantUsed("scanner", f.issueGrant("broker", "nl", "scanner", "append", "--subject", "renamed"))
}

func TestBrokersChangeOfSubjectExcludesAStrangersGrant(t *testing.T) {
	f := startInitialLevelFixture(t)
	for _, issuer := range []string{"former", "present", "stranger"} {
		f.issueGrant("admin", "nl", issuer, "append,grant")
	}
	f.useAndPruneGrant("former", "gate-1")
	f.useAndPruneGrant("present", "gate-1")
	f.Migrate()
	f.issueGrant("stranger", "nl", "scanner", "append", "--subject", "gate-1")
	renamed := f.issueGrant("present", "nl", "scanner", "append", "--subject", "gate-2")
	f.requireRefusal(fmt.Sprintf("grant %d (subject", renamed), "scanner", "append", "nl")
	f.runAs("scanner", "accept", "nl", "--grant", fmt.Sprint(renamed)).RequireExitCode(t, 0)
	f.requireGrantUsed("scanner", renamed)
}

func TestUseOfOneLateRenewalKeepsTheOtherAccepted(t *testing.T) { checkTwoRenewals(t, false) }

func TestUseOfATimelyRenewalKeepsALateOneAccepted(t *testing.T) { checkTwoRenewals(t, true) }

// checkTwoRenewals renews both subjects of a key. With isFirstTimely, the first renewal precedes the end of its grant.
func checkTwoRenewals(t *testing.T, isFirstTimely bool) {
	f := startFixture(t)
	issuers := []string{"terminal", "customs"}
	var grants []uint64
	for _, issuer := range issuers {
		f.issueGrant("admin", "nl", issuer, "append,grant")
		position := f.issueGrant(issuer, "nl", "scanner", "append", "--subject", issuer, "--types", issuer)
		f.runAs("scanner", "accept", "nl", "--grant", fmt.Sprint(position)).RequireExitCode(t, 0)
		grants = append(grants, position)
	}
	appendEvent := func(eventType string) error {
		if result := f.Run(fmt.Sprintf("{\"key\":\"box\",\"type\":%q}\n", eventType), "append", "nl", "--key-file", f.getKeyPath("scanner")); result.ExitCode != 0 {
			return fmt.Errorf("%s", result)
		}
		return nil
	}
	appendEvents := func(eventTypes ...string) {
		for _, eventType := range eventTypes {
			if err := appendEvent(eventType); err != nil {
				t.Fatal(err)
			}
		}
	}
	appendEvents(issuers...)
	for index, issuer := range issuers {
		isTimely := isFirstTimely && index == 0
		if !isTimely {
			f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(grants[index]))
		}
		f.issueGrant(issuer, "nl", "scanner", "append", "--subject", issuer, "--types", issuer, "--expires", "1d")
		if isTimely {
			f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(grants[index]))
		}
	}
	appendEvents("terminal", "customs")
	appendEvents(issuers...)
}

func TestFormerIssuersGrantDoesNotPrecedeAnAcceptedRenewal(t *testing.T) {
	f := startFixture(t)
	for _, issuer := range []string{"former", "present"} {
		f.issueGrant("admin", "nl", issuer, "append,grant")
	}
	issueGrant := func(issuer, expiry string) uint64 {
		return f.issueGrant(issuer, "nl", "scanner", "append", "--subject", issuer, "--expires", expiry)
	}
	former := issueGrant("former", "1d")
	f.requireGrantUsed("scanner", former)
	present := issueGrant("present", "1d")
	f.runAs("scanner", "accept", "nl", "--grant", fmt.Sprint(present)).RequireExitCode(t, 0)
	f.requireGrantUsed("scanner", former)
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(former))
	f.requireGrantUsed("scanner", present)
	issueGrant("former", "3d")
	renewal := issueGrant("present", "2d")
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(present))
	f.runAs("scanner", "accept", "nl", "--grant", fmt.Sprint(renewal)).RequireExitCode(t, 0)
	f.requireGrantUsed("scanner", renewal)
}

func TestLateRenewalIsAcceptedAfterTheUseOfAnother(t *testing.T) {
	f := startFixture(t)
	var grants []uint64
	for _, issuer := range []string{"terminal", "customs"} {
		f.issueGrant("admin", "nl", issuer, "append,grant")
		position := f.issueGrant(issuer, "nl", "scanner", "append", "--subject", issuer, "--types", issuer)
		f.runAs("scanner", "accept", "nl", "--grant", fmt.Sprint(position)).RequireExitCode(t, 0)
		grants = append(grants, position)
	}
	appendEvent := func(eventType string) harness.Result {
		return f.Run(fmt.Sprintf(`{"key":"box","type":%q}`, eventType), "append", "nl", "--key-file", f.getKeyPath("scanner"))
	}
	appendEvent("terminal").RequireExitCode(t, 0)
	for _, position := range grants {
		f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(position))
	}
	f.issueGrant("terminal", "nl", "scanner", "append", "--subject", "terminal", "--types", "terminal")
	appendEvent("terminal").RequireExitCode(t, 0)
	f.issueGrant("customs", "nl", "scanner", "append", "--subject", "customs", "--types", "customs")
	appendEvent("customs").RequireExitCode(t, 0)
}

func TestFormerBrokerCannotRestoreItsSubject(t *testing.T) {
	f := startFixture(t)
	for _, issuer := range []string{"former", "present"} {
		f.issueGrant("admin", "nl", issuer, "append,grant")
		position := f.issueGrant(issuer, "nl", "scanner", "append", "--subject", issuer, "--types", issuer)
		f.runAs("scanner", "accept", "nl", "--grant", fmt.Sprint(position)).RequireExitCode(t, 0)
		f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(position))
	}
	f.issueGrant("former", "nl", "scanner", "append", "--subject", "former")
	f.requireRefusal("has not accepted", "scanner", "append", "nl")
	f.MustRun("", "checkpoint", "nl")
	f.requireGrantUsed("scanner", f.issueGrant("present", "nl", "scanner", "append", "--subject", "present"))
}

// changeBroker makes the scanner use and lose a grant of "former" in nl, and then one of "present" in shard.
func (f *fixture) changeBroker(shard, formerTypes string) {
	for _, step := range []struct{ issuer, shard, types string }{{"former", "nl", formerTypes}, {"present", shard, "gate"}} {
		f.issueGrant("admin", "nl/*", step.issuer, "append,grant")
		position := f.issueGrant(step.issuer, step.shard, "scanner", "append", "--subject", step.issuer, "--types", step.types)
		f.runAs("scanner", "accept", step.shard, "--grant", fmt.Sprint(position)).RequireExitCode(f.t, 0)
		f.MustRun("", "revoke", step.shard, "--grant", fmt.Sprint(position))
	}
}

// checkPresentBrokerInPort lets both brokers issue a grant in nl/rtm, and fails unless the scanner uses that of "present".
func (f *fixture) checkPresentBrokerInPort() error {
	f.issueGrant("former", "nl/rtm", "scanner", "append", "--subject", "former")
	expected := f.issueGrant("present", "nl/rtm", "scanner", "append", "--subject", "present", "--expires", "2d")
	if actual := f.appendEvent("scanner", "nl/rtm"); actual != expected {
		return fmt.Errorf("the key signed under grant %d, expected the present broker's grant %d", actual, expected)
	}
	return nil
}

func TestFormerBrokerCannotRestoreItsSubjectInAPort(t *testing.T) {
	t.Parallel()
	for _, formerTypes := range []string{"gate", "customs"} {
		t.Run(formerTypes, func(t *testing.T) {
			f := startFixture(t)
			f.changeBroker("nl", formerTypes)
			// nl accepts this grant, because it shares no type with the present broker's.
			f.issueGrant("former", "nl", "scanner", "append", "--subject", "former", "--types", "unused")
			testutil.RequireNoError(t, f.checkPresentBrokerInPort())
		})
	}
}

func TestBrokerChangeInAPortReplacesASubjectOfTheCountryShard(t *testing.T) {
	f := startFixture(t)
	f.changeBroker("nl/rtm", "gate")
	f.issueGrant("former", "nl/rtm", "scanner", "append", "--subject", "former")
	f.requireRefusal("has not accepted", "scanner", "append", "nl/rtm")
	// The same two logs could result from a change in the other direction.
	present := f.issueGrant("present", "nl/rtm", "scanner", "append", "--subject", "present", "--expires", "2d")
	f.requireRefusal(fmt.Sprintf("grant %d (subject", present), "scanner", "append", "nl/rtm")
	f.runAs("scanner", "accept", "nl/rtm", "--grant", fmt.Sprint(present)).RequireExitCode(t, 0)
	if actual := f.appendEvent("scanner", "nl/rtm"); actual != present {
		t.Fatalf("the key signed under grant %d, expected the present broker's grant %d", actual, present)
	}
}
