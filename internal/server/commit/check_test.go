package commit

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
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
