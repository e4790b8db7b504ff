package view

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestGrantsThatAThirdOnesRotationLinksCountOnce(t *testing.T) {
	f, _ := newRestoreFixture(t)
	kept, rotated := f.Log.AddWriter("first key", entry.PermissionAttest), f.Log.AddWriter("first key", entry.PermissionAttest)
	rotated.Rotate(rotated, logtest.NewSigner("second key"))
	f.attestManifest(f.forgeSnapshot(), kept, f.Log.AddWriter("second key", entry.PermissionAttest))
	f.openView(f.Source, Options{}).requireState("e1;e2;")
}

func TestRenewalsOfKeysWithACommonPredecessorCountOnce(t *testing.T) {
	for permissions, expected := range map[entry.Permissions]string{entry.PermissionAttest: "e1;e2;", entry.PermissionAppend: "forged"} {
		f, _ := newRestoreFixture(t)
		for _, keys := range [][]string{{"origin", "first key"}, {"origin", "intermediate"}, {"intermediate", "second key"}} {
			rotated := f.Log.AddWriter(keys[0], permissions)
			rotated.Rotate(rotated, logtest.NewSigner(keys[1]))
			f.admin.Revoke(rotated)
		}
		f.Log.AppendCheckpoint()
		f.Log.AppendCheckpoint()
		f.attestManifest(f.forgeSnapshot(), f.Log.AddWriter("first key", entry.PermissionAttest), f.Log.AddWriter("second key", entry.PermissionAttest))
		f.openView(f.Source, Options{}).requireState(expected)
	}
}

func TestLaterRotationsToTwoAttestersDoNotLinkThem(t *testing.T) {
	f, checkpoint := newRestoreFixture(t)
	for _, subject := range []string{"attester-1", "attester-2"} {
		rotated := f.Log.AddWriter("third attester", entry.PermissionAttest)
		rotated.Rotate(rotated, logtest.NewSigner(subject))
	}
	v := f.openView(f.Source, Options{})
	if v.requireState("e1;e2;"); v.getStatus().RestoredFrom != checkpoint {
		t.Errorf("RestoredFrom = %d, expected %d", v.getStatus().RestoredFrom, checkpoint)
	}
}

func TestGrantsThatARotationInAnotherShardLinksCountOnce(t *testing.T) {
	f, _ := newRestoreFixture(t)
	rotated := f.Log.Country.CreateShard("nl").AddWriter("first key", entry.PermissionAttest)
	rotated.Rotate(rotated, logtest.NewSigner("second key"))
	f.attestManifest(f.forgeSnapshot(), f.Log.AddWriter("first key", entry.PermissionAttest), f.Log.AddWriter("second key", entry.PermissionAttest))
	var err error
	if row := f.openView(f.Source, Options{}).getAtHead("k"); string(row.State) != "e1;e2;" {
		err = fmt.Errorf("the row has state %q", row.State)
	}
	testutil.ExpectFailure(t, `has state "forged"`, err)
}
