package revocations

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestSuspensionEndsOnlyWhileTheHolderHasAnEqualGrantFromTheSameIssuer(t *testing.T) {
	f, scannerKey := newCopyFixture(t), logtest.NewSigner("scanner").GetPublicKey()
	f.broker.Rotate(f.broker, logtest.NewSigner("successor"))
	f.revokeInSource(f.broker.GetPublicKey())
	tracker := NewCopyTracker(f.pool)
	requireSuspension := func(expected bool) {
		t.Helper()
		if f.compareCopies(tracker) == nil {
			t.Fatal("the copy is not reported")
		}
		if err := tracker.CheckAdmission(f.state, &entry.Entry{Kind: entry.KindEvents, Grant: f.copyPosition}); expected {
			testutil.RequireCode(t, err, entry.CodeNotReady)
		} else if err != nil {
			t.Fatalf("the entry is refused: %v", err)
		}
	}
	requireSuspension(true)
	if tracker.HasPermission(f.state, scannerKey, entry.PermissionAppend, 0) {
		t.Fatal("the suspended copy gives a permission")
	}
	if err := tracker.CheckAdmission(f.state, &entry.Entry{Kind: entry.KindRevoke, Grant: f.copyPosition}); err != nil {
		t.Fatalf("the holder cannot revoke its copy: %v", err)
	}

	equal := entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend}
	f.destination.Admin.Delegate(entry.Grant{Subject: "rival", Permissions: entry.PermissionGrant | entry.PermissionAppend, Depth: 1}).Delegate(equal)
	f.destination.Admin.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionRead})
	if requireSuspension(true); !tracker.HasPermission(f.state, scannerKey, entry.PermissionRead, 0) {
		t.Fatal("the key's other grant gives no permission")
	}
	reissued := f.destination.Admin.Delegate(equal)
	requireSuspension(false)
	f.destination.Admin.Revoke(reissued)
	requireSuspension(true)
}

func TestReplacedKeyOfAnEndedBrokerIsNoIssuerKey(t *testing.T) {
	f, successor := newCopyFixture(t), logtest.NewSigner("successor")
	f.source.Admin.Rotate(f.broker, successor)
	f.source.Admin.Revoke(f.broker)
	for _, includesFormerKeys := range []bool{false, true} {
		originals := readHistory(f.source).ListOriginals(f.source.CopyVerifier(), includesFormerKeys)
		if len(originals) != 1 || len(originals[0].IssuerKeys) != 1 || originals[0].IssuerKeys[0] != successor.GetPublicKey() {
			t.Errorf("with includesFormerKeys %t the originals are %v, expected one with only the successor's key", includesFormerKeys, originals)
		}
	}
}
