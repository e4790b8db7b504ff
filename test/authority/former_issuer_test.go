package authority

import (
	"fmt"
	"testing"
)

// useAndPruneGrant has issuer give scanner a grant with subject, which ends after one event.
func (f *fixture) useAndPruneGrant(issuer, subject string) {
	position := f.issueGrant(issuer, "nl", "scanner", "append", "--subject", subject)
	f.requireGrantUsed("scanner", position)
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(position))
	f.MustRun("", "checkpoint", "nl")
}

func TestFormerIssuerCannotChangeTheSubject(t *testing.T) {
	f := startFixture(t)
	for _, issuer := range []string{"former", "present"} {
		f.issueGrant("admin", "nl", issuer, "append,grant")
		f.useAndPruneGrant(issuer, "scanner")
	}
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
	f.useAndPruneGrant("stranger", "company-b")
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
