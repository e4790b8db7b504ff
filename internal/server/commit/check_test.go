package commit

import (
	"errors"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOnlyTheIssuersKeyRenewsADisputedGrant(t *testing.T) {
	const expiry = 1 << 55
	log := logtest.NewLog(t)
	stranger := log.Admin.Delegate(entry.Grant{Subject: "stranger", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
	scanner := log.Admin.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend, ExpiresAt: expiry})
	for _, issuer := range []*logtest.Writer{stranger, log.Admin} {
		issuer.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend})
		if actual := hasRenewal(log.CopyVerifier(), &entry.Entry{Grant: scanner.Grant}, expiry+1); actual != (issuer == log.Admin) {
			t.Errorf("hasRenewal is %t after a grant under grant %d", actual, issuer.Grant)
		}
	}
}

func TestRenewalUnderARenewedChainSurvivesARotation(t *testing.T) {
	const expiry = 1 << 55
	log, signer := logtest.NewLog(t), entry.GenerateSigner()
	var scanner *logtest.Writer
	for _, expiresAt := range []int64{0, expiry} {
		terminal := log.Admin.Delegate(entry.Grant{Subject: "terminal", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 2})
		broker := terminal.Delegate(entry.Grant{Subject: "broker", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
		scanner = broker.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend, ExpiresAt: expiresAt})
		broker.Rotate(broker, signer)
	}
	if !hasRenewal(log.CopyVerifier(), &entry.Entry{Grant: scanner.Grant}, expiry+1) {
		t.Error("hasRenewal is false")
	}
}

func TestRenewalOfADisputedGrantDependsOnItsSigner(t *testing.T) {
	const expiry = 1 << 55
	renewal := entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend}
	addBroker := func(log *logtest.Log, subject string) *logtest.Writer {
		return log.Admin.Delegate(entry.Grant{Subject: subject, Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1})
	}
	for name, test := range map[string]struct {
		issueRenewal func(log *logtest.Log, broker *logtest.Writer)
		isExpected   bool
	}{
		"the issuer's ancestor":     {func(log *logtest.Log, _ *logtest.Writer) { log.Admin.Delegate(renewal) }, true},
		"the issuer's second grant": {func(log *logtest.Log, _ *logtest.Writer) { addBroker(log, "broker").Delegate(renewal) }, true},
		"the issuer's second grant, before a rotation of both": {func(log *logtest.Log, broker *logtest.Writer) {
			second, signer := addBroker(log, "broker"), entry.GenerateSigner()
			second.Delegate(renewal)
			broker.Rotate(broker, signer)
			second.Rotate(second, signer)
		}, true},
		"a stranger who then rotates to the issuer's key": {func(log *logtest.Log, broker *logtest.Writer) {
			stranger := addBroker(log, "stranger")
			stranger.Delegate(renewal)
			stranger.Rotate(stranger, broker.Signers[0])
		}, false},
	} {
		log := logtest.NewLog(t)
		broker := addBroker(log, "broker")
		scanner := broker.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend, ExpiresAt: expiry})
		test.issueRenewal(log, broker)
		if actual := hasRenewal(log.CopyVerifier(), &entry.Entry{Grant: scanner.Grant}, expiry+1); actual != test.isExpected {
			t.Errorf("hasRenewal is %t after a grant from %s", actual, name)
		}
	}
}

func TestRotationOfAKeyWithTheIssuersSubjectForgesNoRenewal(t *testing.T) {
	const expiry = 1 << 55
	log := logtest.NewLog(t)
	grant := entry.Grant{Subject: "broker", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1}
	broker, other := log.Admin.Delegate(grant), log.Admin.Delegate(grant)
	other.Rotate(other, entry.GenerateSigner())
	scanner := broker.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend, ExpiresAt: expiry})
	other.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend})
	other.Rotate(other, broker.Signers[0])
	var err error
	if hasRenewal(log.CopyVerifier(), &entry.Entry{Grant: scanner.Grant}, expiry+1) {
		err = errors.New("the other key's grant counts as a renewal")
	}
	testutil.ExpectFailure(t, "counts as a renewal", err)
}
