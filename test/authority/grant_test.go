package authority

import (
	"fmt"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestOnlyAGrantOfTheSameIssuerIsARepeat(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "old-broker", "append,read,grant")
	f.issueGrant("admin", "nl", "new-broker", "append,read,grant")
	f.issueGrant("admin", "nl", "reader", "read")
	first := f.issueGrant("old-broker", "nl", "scanner", "append")
	f.requireGrantUsed("scanner", first)
	f.requireRefusal("permission_denied", "reader", "grant", "nl", "--public-key", f.getKey("scanner"), "--subject", "scanner", "--allow", "append")
	second := f.issueGrant("new-broker", "nl", "scanner", "append")
	if repeated := f.issueGrant("new-broker", "nl", "scanner", "append"); second == first || repeated != second {
		t.Fatalf("the receipts have positions %d, %d and %d, expected only the last two to be equal", first, second, repeated)
	}
	f.MustRun("", "revoke", "nl", "--public-key", f.getKey("old-broker"))
	f.requireRefusal("has not accepted", "scanner", "append", "nl")
	f.runAs("scanner", "accept", "nl", "--grant", fmt.Sprint(second)).RequireExitCode(t, 0)
	f.requireGrantUsed("scanner", second)
}

func TestLineOfAGrantFileCannotClearTheTypesFlag(t *testing.T) {
	f := startFixture(t)
	for types, exitCode := range map[string]int{"null": 0, "[]": 2, `""`: 2} {
		line := fmt.Sprintf(`{"public_key":%q,"subject":"scanner","types":%s}`, f.getKey("scanner"), types)
		f.Run(line, "grant", "nl", "--from-file", "-", "--allow", "append", "--types", "weighed").RequireExitCode(t, exitCode)
	}
	f.requireRefusal("type_not_allowed", "scanner", "append", "nl")
}

func TestKeyIgnoresGrantsOfUnrelatedIssuersUntilItAcceptsThem(t *testing.T) {
	f := startFixture(t)
	rotated := f.issueGrant("admin", "nl", "scanner", "append")
	f.issueGrant("admin", "nl", "broker", "append,grant")
	own := f.issueGrant("admin", "nl", "inspector", "append")
	f.runAs("scanner", "rotate", "nl", "--new-public-key", f.getKey("inspector")).RequireExitCode(t, 0)
	f.requireGrantUsed("inspector", own)

	// The broker's grant precedes the renewal, and its parent has the operator's key.
	f.issueGrant("broker", "nl", "inspector", "append", "--subject", "forged")
	f.runAs("broker", "rotate", "nl", "--new-public-key", f.getKey("admin")).RequireExitCode(t, 0)
	renewed := f.issueGrant("admin", "nl", "inspector", "append", "--expires", "30d")
	var accepted []uint64
	for _, grant := range testutil.Must(f.Client.ListAcceptedGrants(harness.NewContext(t), "nl", f.getSigner("inspector").GetPublicKey())) {
		accepted = append(accepted, grant.Position)
	}
	if fmt.Sprint(accepted) != fmt.Sprint([]uint64{own, renewed}) {
		t.Fatalf("the accepted grants are %v, expected %d and %d", accepted, own, renewed)
	}

	f.runAs("inspector", "accept", "nl", "--grant", fmt.Sprint(rotated)).RequireExitCode(t, 0)
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(own))
	f.requireGrantUsed("inspector", rotated)
}

func TestNewProcessIgnoresAnUnrelatedGrantAfterItsOwnIsPruned(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "broker", "append,grant")
	own := f.issueGrant("admin", "nl", "inspector", "append")
	f.requireGrantUsed("inspector", own)
	f.issueGrant("broker", "nl", "inspector", "append", "--subject", "forged")
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(own))
	f.MustRun("", "checkpoint", "nl")
	f.requireRefusal("forged", "inspector", "append", "nl")
	f.requireGrantUsed("inspector", f.issueGrant("admin", "nl", "inspector", "append"))
}

func TestKeyKeepsItsIssuerAfterItsGrantIsRotatedAway(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "broker", "append,grant")
	f.issueGrant("admin", "nl", "stranger", "append,grant")
	own := f.issueGrant("broker", "nl", "first", "append")
	for _, keys := range [][2]string{{"first", "scanner"}, {"scanner", "unused"}, {"unused", "last"}} {
		if keys[0] != "unused" {
			f.requireGrantUsed(keys[0], own)
		}
		f.runAs(keys[0], "rotate", "nl", "--new-public-key", f.getKey(keys[1])).RequireExitCode(t, 0)
	}
	f.requireGrantUsed("last", own)
	for _, name := range []string{"scanner", "unused"} {
		f.issueGrant("stranger", "nl", name, "append", "--subject", "forged")
		f.requireRefusal("forged", name, "append", "nl")
	}
	f.requireGrantUsed("scanner", f.issueGrant("broker", "nl", "scanner", "append"))
	f.issueGrant("broker", "nl", "unused", "append")
	f.requireRefusal("forged", "unused", "append", "nl")
}

func TestNewKeyWithUnrelatedIssuersMustSelectItsGrant(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "broker", "append,grant")
	f.issueGrant("admin", "nl", "stranger", "append,grant")
	for name, test := range map[string]struct{ issuer, unsolicitedSubject string }{
		"inspector": {"admin", "forged"}, "scanner": {"broker", "forged"}, "gate": {"broker", "gate"},
	} {
		unsolicited := f.issueGrant("stranger", "nl", name, "append", "--subject", test.unsolicitedSubject)
		own := f.issueGrant(test.issuer, "nl", name, "append")
		for _, candidate := range []uint64{unsolicited, own} {
			f.requireRefusal(fmt.Sprintf("grant %d (subject", candidate), name, "append", "nl")
		}
		f.runAs(name, "accept", "nl", "--grant", fmt.Sprint(own)).RequireExitCode(t, 0)
		f.requireGrantUsed(name, own)
	}
}

func TestNewKeyIgnoresAnUnrelatedGrantAfterItsUnusedGrantEnds(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "stranger", "append,grant")
	own := f.issueGrant("admin", "nl", "scanner", "append")
	f.issueGrant("stranger", "nl", "scanner", "append", "--subject", "forged")
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(own))
	f.requireRefusal("forged", "scanner", "append", "nl")
	f.MustRun("", "checkpoint", "nl")
	f.requireRefusal("forged", "scanner", "append", "nl")
}

func TestGrantThatIsRotatedAndRenewedBeforeItsUseIsUnambiguous(t *testing.T) {
	f := startFixture(t)
	own := f.issueGrant("admin", "nl", "scanner", "append", "--expires", "30d")
	f.runAs("scanner", "rotate", "nl", "--new-public-key", f.getKey("successor")).RequireExitCode(t, 0)
	f.issueGrant("admin", "nl", "successor", "append", "--subject", "scanner")
	f.requireGrantUsed("successor", own)
}

func TestRevokingAnUnsolicitedGrantDoesNotAcceptItsIssuer(t *testing.T) {
	f := startFixture(t)
	own := f.issueGrant("admin", "nl", "inspector", "append")
	f.issueGrant("admin", "nl", "broker", "append,grant", "--depth", "2")
	f.requireGrantUsed("inspector", own)
	unsolicited := f.issueGrant("broker", "nl", "inspector", "append", "--subject", "forged")
	f.issueGrant("broker", "nl", "desk", "append,grant")
	descendant := f.issueGrant("desk", "nl", "scanner", "append")
	f.runAs("desk", "rotate", "nl", "--new-public-key", f.getKey("inspector")).RequireExitCode(t, 0)
	for _, position := range []uint64{unsolicited, descendant} {
		f.runAs("inspector", "revoke", "nl", "--grant", fmt.Sprint(position)).RequireExitCode(t, 0)
	}
	f.issueGrant("broker", "nl", "inspector", "append", "--subject", "forged again")
	renewed := f.issueGrant("admin", "nl", "inspector", "append,read")
	f.runAs("inspector", "revoke", "nl", "--grant", fmt.Sprint(own)).RequireExitCode(t, 0)
	f.requireGrantUsed("inspector", renewed)
}

func TestRenewalPrecedesAnUnrelatedGrantWithTheSameSubject(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "broker", "append,grant")
	own := f.issueGrant("admin", "nl", "inspector", "append")
	f.issueGrant("admin", "nl", "inspector", "read")
	f.requireGrantUsed("inspector", own)
	unrelated := f.issueGrant("broker", "nl", "inspector", "append")
	renewed := f.issueGrant("admin", "nl", "inspector", "append", "--expires", "30d")
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(own))
	f.requireGrantUsed("inspector", renewed)
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(renewed))
	f.requireRefusal("has not accepted", "inspector", "append", "nl")
	f.runAs("inspector", "accept", "nl", "--grant", fmt.Sprint(unrelated)).RequireExitCode(t, 0)
	f.requireGrantUsed("inspector", unrelated)
}

func TestPinnedKeyIgnoresAnUnsolicitedGrantThatIsItsOnlyOne(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "stranger", "append,grant")
	f.issueGrant("stranger", "nl", "scanner", "append", "--subject", "forged")
	f.issueGrant("admin", "nl", "broker", "append,grant")
	f.runAs("scanner", "accept", "nl/*", "--issuer", f.getKey("broker"), "--subject", "scanner").RequireExitCode(t, 0)
	f.requireRefusal("forged", "scanner", "append", "nl")
	f.requireGrantUsed("scanner", f.issueGrant("broker", "nl", "scanner", "append"))
}

func TestNewKeyIsNotSentTheGrantsOfAnUnrelatedIssuer(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "stranger", "append,read,grant")
	own := f.issueGrant("admin", "nl", "scanner", "append")
	f.issueGrant("stranger", "nl", "scanner", "append")
	f.issueGrant("stranger", "nl", "scanner", "read")
	if grants := testutil.Must(f.Client.ListAcceptedGrants(harness.NewContext(t), "nl", f.getSigner("scanner").GetPublicKey())); len(grants) != 1 || grants[0].Position != own {
		t.Fatalf("%d grants are listed, expected only grant %d", len(grants), own)
	}
}

func TestOnlyARelativeExpiryIsRepeatedApproximately(t *testing.T) {
	f := startFixture(t)
	issueUntil := func(expiry string) uint64 {
		return f.issueGrant("admin", "nl", "scanner", "append", "--expires", expiry)
	}
	if first, repeated := issueUntil("30d"), issueUntil("30d"); repeated != first {
		t.Errorf("a repeated duration gave grants %d and %d", first, repeated)
	}
	date := time.Now().AddDate(3, 0, 0)
	first, later := issueUntil(date.Format(time.DateOnly)), issueUntil(date.AddDate(0, 0, 1).Format(time.DateOnly))
	if repeated := issueUntil(date.Format(time.DateOnly)); later == first || repeated != first {
		t.Errorf("the dates gave grants %d, %d and %d, expected only the second to differ", first, later, repeated)
	}
}

func TestUnacceptedRotatedGrantIsNoRepeat(t *testing.T) {
	f := startFixture(t)
	own := f.issueGrant("admin", "nl", "inspector", "append")
	f.requireGrantUsed("inspector", own)
	f.issueGrant("admin", "nl", "scanner", "append")
	f.runAs("scanner", "rotate", "nl", "--new-public-key", f.getKey("inspector")).RequireExitCode(t, 0)
	issued := f.issueGrant("admin", "nl", "inspector", "append", "--subject", "scanner")
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(own))
	f.requireGrantUsed("inspector", issued)
	if repeated := f.issueGrant("admin", "nl", "inspector", "append", "--subject", "scanner"); repeated != issued {
		t.Errorf("the repeated grant has position %d, expected %d", repeated, issued)
	}
}

func TestLineOfAGrantFileCannotClearTheExpiresOrDepthFlag(t *testing.T) {
	f := startFixture(t)
	for member, exitCode := range map[string]int{`"expires":null`: 0, `"expires":""`: 2, `"depth":-1`: 2} {
		line := fmt.Sprintf(`{"public_key":%q,"subject":"broker",%s}`, f.getKey("broker"), member)
		f.Run(line, "grant", "nl", "--from-file", "-", "--allow", "append,grant", "--expires", "30d", "--depth", "0").RequireExitCode(t, exitCode)
	}
}

func TestRotatedKeyAcceptsAFlattenedGrantBesideItsBrokersRenewal(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "broker", "append,read,grant")
	for name, isRenewedFirst := range map[string]bool{"gate-1": false, "gate-2": true} {
		flattened, successor := f.issueGrant("admin", "nl", name, "append"), name+"-successor"
		if isRenewedFirst {
			f.issueGrant("broker", "nl", successor, "append", "--subject", name)
		}
		f.runAs(name, "rotate", "nl", "--new-public-key", f.getKey(successor)).RequireExitCode(t, 0)
		if !isRenewedFirst {
			f.issueGrant("broker", "nl", successor, "append", "--subject", name)
		}
		f.requireGrantUsed(successor, flattened)
	}
}

func TestNewKeyAcceptsTheRenewalOfARegrantedAndRotatedBroker(t *testing.T) {
	f := startFixture(t)
	revoked := f.issueGrant("admin", "nl", "broker-0", "append,read,grant")
	f.issueGrant("broker-0", "nl", "scanner", "append")
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(revoked))
	f.issueGrant("admin", "nl", "broker-0", "append,read,grant")
	renewed := f.issueGrant("broker-0", "nl", "scanner", "append", "--expires", "30d")
	f.runAs("broker-0", "rotate", "nl", "--new-public-key", f.getKey("broker-1")).RequireExitCode(t, 0)
	f.issueGrant("broker-1", "nl", "scanner", "append", "--expires", "31d")
	f.runAs("broker-1", "rotate", "nl", "--new-public-key", f.getKey("broker-2")).RequireExitCode(t, 0)
	f.requireGrantUsed("scanner", renewed)
}

func TestNewKeyDoesNotTrustTheSignerOfAnUnsolicitedRotationWithItsSubject(t *testing.T) {
	f := startFixture(t)
	rotated := f.issueGrant("admin", "nl", "sibling", "append,read,grant", "--subject", "broker", "--expires", "30d")
	f.issueGrant("admin", "nl", "sibling", "append,read,grant", "--subject", "broker")
	f.runAs("sibling", "rotate", "nl", "--grant", fmt.Sprint(rotated), "--new-public-key", f.getKey("broker")).RequireExitCode(t, 0)
	own := f.issueGrant("admin", "nl", "broker", "append", "--expires", "30d")
	f.appendEvent("broker", "nl")
	f.issueGrant("sibling", "nl", "broker", "append", "--subject", "other-company")
	renewed := f.issueGrant("admin", "nl", "broker", "append")
	for _, position := range []uint64{rotated, own} {
		f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(position))
	}
	f.requireGrantUsed("broker", renewed)
}

func TestSignerOfAnUnsolicitedRotationCannotAssignAnotherSubjectBeforehand(t *testing.T) {
	f := startFixture(t)
	rotated := f.issueGrant("admin", "nl", "sibling", "append,read,grant", "--subject", "broker")
	other := f.issueGrant("admin", "nl", "sibling", "append", "--subject", "other-company")
	child := f.issueGrant("sibling", "nl", "sibling", "append", "--subject", "forged")
	for _, position := range []uint64{rotated, other, child} {
		f.runAs("sibling", "rotate", "nl", "--grant", fmt.Sprint(position), "--new-public-key", f.getKey("broker")).RequireExitCode(t, 0)
	}
	own := f.issueGrant("admin", "nl", "broker", "append")
	f.appendEvent("broker", "nl")
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(own))
	f.MustRun("", "checkpoint", "nl")
	if grants := testutil.Must(f.Client.ListAcceptedGrants(harness.NewContext(t), "nl", f.getSigner("broker").GetPublicKey())); len(grants) != 1 || grants[0].Position != rotated {
		t.Fatalf("%d grants are listed, expected only grant %d", len(grants), rotated)
	}
}

func TestIssuerThatContinuesASubjectCannotChangeIt(t *testing.T) {
	f := startInitialLevelFixture(t)
	f.issueGrant("admin", "nl", "stranger", "append,grant")
	for _, issuer := range []string{"admin", "stranger", "stranger"} {
		position := f.issueGrant(issuer, "nl", "scanner", "append")
		f.requireGrantUsed("scanner", position)
		f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(position))
	}
	f.Migrate()
	forged := f.issueGrant("stranger", "nl", "scanner", "append", "--subject", "forged")
	f.requireRefusal("forged", "scanner", "append", "nl")
	f.MustRun("", "checkpoint", "nl")
	f.requireRefusal("forged", "scanner", "append", "nl")
	f.runAs("scanner", "accept", "nl", "--grant", fmt.Sprint(forged)).RequireExitCode(t, 0)
	f.requireGrantUsed("scanner", forged)
}

func TestLaterGrantsDoNotStopAKeysFirstAssignerFromChangingItsSubject(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl", "stranger", "append,grant")
	first, second := f.issueGrant("admin", "nl", "former", "append", "--subject", "gate"), f.issueGrant("admin", "nl", "former", "append", "--subject", "crane")
	for _, position := range []uint64{first, second} {
		f.runAs("former", "rotate", "nl", "--grant", fmt.Sprint(position), "--new-public-key", f.getKey("gate")).RequireExitCode(t, 0)
	}
	f.requireGrantUsed("gate", first)
	for _, position := range []uint64{first, f.issueGrant("admin", "nl", "gate", "append", "--expires", "30d"), f.issueGrant("stranger", "nl", "gate", "append")} {
		f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(position))
	}
	f.requireGrantUsed("gate", second)
}

func TestKeyWithTwoIssuersAcceptsTheRenewalOfAPrunedGrant(t *testing.T) {
	f := startFixture(t)
	for _, issuer := range []string{"terminal", "customs", "stranger"} {
		f.issueGrant("admin", "nl", issuer, "append,grant")
	}
	pruned := f.issueGrant("terminal", "nl", "scanner", "append")
	f.requireGrantUsed("scanner", pruned)
	other := f.issueGrant("customs", "nl", "scanner", "append", "--types", "customs_")
	f.runAs("scanner", "accept", "nl", "--grant", fmt.Sprint(other)).RequireExitCode(t, 0)
	f.issueGrant("stranger", "nl", "scanner", "append")
	renewed := f.issueGrant("terminal", "nl", "scanner", "append", "--expires", "30d")
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(pruned))
	f.MustRun("", "checkpoint", "nl")
	if grants := testutil.Must(f.Client.ListAcceptedGrants(harness.NewContext(t), "nl", f.getSigner("scanner").GetPublicKey())); len(grants) != 2 || grants[1].Position != renewed {
		t.Errorf("%d grants are listed, expected grants %d and %d", len(grants), other, renewed)
	}
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(other))
	f.requireGrantUsed("scanner", renewed)
}
