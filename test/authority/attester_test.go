package authority

import (
	"fmt"
	"path/filepath"
	"testing"
)

func TestRenewalGivesNoHolderASecondAttester(t *testing.T) {
	f := startFixture(t)
	formatRenewal := func(name string) []string {
		return []string{"grant", "nl", "--public-key", f.getKey(name), "--subject", "attester", "--allow", "read,attest"}
	}
	f.issueGrant("admin", "nl", "independent", "read,attest", "--subject", "attester")
	kept := f.issueGrant("admin", "nl", "attester", "read,attest", "--expires", "30d")
	rotated := f.issueGrant("admin", "nl", "attester", "read,attest", "--expires", "395d")
	f.runAs("attester", "rotate", "nl", "--grant", fmt.Sprint(rotated), "--new-public-key", f.getKey("second")).RequireExitCode(t, 0)
	f.requireRefusal(f.getKey("attester"), "admin", formatRenewal("second")...)

	f.runAs("second", "revoke", "nl", "--grant", fmt.Sprint(rotated)).RequireExitCode(t, 0)
	f.MustRun("", "checkpoint", "nl")
	f.requireRefusal(f.getKey("attester"), "admin", formatRenewal("second")...)
	f.Run("", append(formatRenewal("second"), "--prepare", filepath.Join(t.TempDir(), "proposal.json"))...).RequireExitCode(t, exitRefused)
	f.issueGrant("admin", "nl", "second", "read")

	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(kept))
	lines := fmt.Sprintf("{\"public_key\":%q}\n{\"public_key\":%q}", f.getKey("attester"), f.getKey("second"))
	f.Run(lines, "grant", "nl", "--from-file", "-", "--subject", "attester", "--allow", "read,attest").RequireExitCode(t, exitRefused)
	f.MustRun("", formatRenewal("second")...)
	f.requireRefusal(f.getKey("second"), "admin", formatRenewal("attester")...)
	f.MustRun("", formatRenewal("independent")...)

	f.issueGrant("admin", "nl", "non-reader", "attest,grant")
	f.issueGrant("non-reader", "nl", "third", "attest")
}

func TestRenewalInALaterPortGivesNoHolderASecondAttester(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "attester", "read,attest", "--expires", "30d")
	rotated := f.issueGrant("admin", "nl", "attester", "read,attest", "--expires", "60d")
	f.runAs("attester", "rotate", "nl", "--grant", fmt.Sprint(rotated), "--new-public-key", f.getKey("second")).RequireExitCode(t, 0)
	f.MustRun("", "shard", "create", "nl/ams")
	f.requireRefusal(f.getKey("attester"), "admin", "grant", "nl/ams", "--public-key", f.getKey("second"), "--subject", "attester", "--allow", "read,attest")
	f.issueGrant("admin", "nl/ams", "attester", "read,attest")
}

func TestSubmitGivesNoHolderASecondAttester(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "attester", "read,attest", "--expires", "30d")
	f.runAs("attester", "rotate", "nl", "--new-public-key", f.getKey("second")).RequireExitCode(t, 0)
	signRenewal := func(name string) string {
		return f.signAsRoot("grant", "nl", "--public-key", f.getKey(name), "--subject", "attester", "--allow", "read,attest")
	}
	first, second := signRenewal("attester"), signRenewal("second")
	f.MustRun("", "submit", first)
	f.requireRefusal(f.getKey("attester"), "admin", "submit", second)
	f.MustRun("", "submit", first)
}

func TestSubmitOfAnAttesterWithoutAMajorityIsUnknown(t *testing.T) {
	f := startFixture(t)
	path := f.signAsRoot("grant", "nl", "--public-key", f.getKey("attester"), "--subject", "attester", "--allow", "read,attest")
	f.MustRun("", "submit", path)
	for _, process := range f.Nodes {
		process.Kill()
	}
	f.Run("", "submit", path, "--timeout", "1s").RequireExitCode(t, 4)
}

func TestSavedProposalKeepsItsReceiptAfterItsAttesterIsRotatedAndRenewed(t *testing.T) {
	f := startFixture(t)
	proposal := f.signAsRoot("grant", "nl", "--public-key", f.getKey("attester"), "--subject", "attester", "--allow", "read,attest")
	expected := f.MustRun("", "submit", proposal).Stdout
	f.runAs("attester", "rotate", "nl", "--new-public-key", f.getKey("second")).RequireExitCode(t, 0)
	f.issueGrant("admin", "nl", "second", "read,attest", "--subject", "attester")
	if actual := f.MustRun("", "submit", proposal).Stdout; actual != expected {
		t.Errorf("submit printed %s, expected %s", actual, expected)
	}
}
