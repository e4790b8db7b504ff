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
	var err error
	if row := f.openView(f.Source, Options{}).getAtHead("k"); string(row.State) != "e1;e2;" {
		err = fmt.Errorf("the row has state %q", row.State)
	}
	testutil.ExpectFailure(t, `has state "forged"`, err)
}
