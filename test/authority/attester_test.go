package authority

import "testing"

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
