package split

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// addKeyWithUnsolicitedGrant returns a key that has used its own grant, and then got one from a stranger.
func (f *fixture) addKeyWithUnsolicitedGrant() (holder *client.Client, ownGrant uint64) {
	ctx, holder := harness.NewContext(f.t), f.addKey(f.addKey(f.Client, "broker", 1), "scanner", 0)
	f.requireSavedIn(country, f.openWriter(holder))
	unsolicited := entry.Grant{PublicKey: holder.GetSigner().GetPublicKey(), Subject: "forged", Permissions: entry.PermissionAppend}
	testutil.RequireNoError(f.t, f.addKey(f.Client, "stranger", 1).Grant(ctx, country, unsolicited)[0].Err)
	return holder, testutil.Must(f.Client.ListGrants(ctx, country, unsolicited.PublicKey))[0].Position
}

func TestPortInheritsAKeysAcceptanceOfItsGrant(t *testing.T) {
	f := startFixture(t, singleNode)
	holder, _ := f.addKeyWithUnsolicitedGrant()
	f.MustRun("", "shard", "create", "NLAMS")
	_, err := f.openWriter(holder).Append(harness.NewContext(t), newEvent("box"))
	testutil.RequireNoError(t, err)
}

func TestPortInheritsAKeysRefusalOfAnUnsolicitedGrant(t *testing.T) {
	f := startFixture(t, singleNode)
	holder, ownGrant := f.addKeyWithUnsolicitedGrant()
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(ownGrant))
	f.MustRun("", "checkpoint", "nl")
	f.MustRun("", "shard", "create", "NLAMS")
	_, err := f.openWriter(holder).Append(harness.NewContext(t), newEvent("box"))
	testutil.RequireCode(t, err, entry.CodeUnknownGrant)
}
