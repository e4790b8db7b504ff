package split

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// rotateOwnKey moves the grants of holder in shard to a new key, and returns that key's client.
func (f *fixture) rotateOwnKey(holder *client.Client, shard entry.ShardName) *client.Client {
	ctx, successor := harness.NewContext(f.t), testutil.Must(f.Client.WithKey(entry.GenerateSigner()))
	f.t.Cleanup(successor.Close)
	rotations := testutil.Must(holder.PlanRotation(ctx, shard, holder.GetSigner().GetPublicKey(), successor.GetSigner().GetPublicKey()))
	testutil.RequireNoError(f.t, holder.AppendEntries(ctx, shard, rotations...)[0].Err)
	return successor
}

func TestRevocationFollowsInheritedRotationsFromBeforeTheUpgrade(t *testing.T) {
	f := startFixture(t, singleNodeAtInitialLevel)
	stolen := f.rotateOwnKey(f.addKey(f.Client, "scanner", 0), country)
	intermediate := f.rotateOwnKey(stolen, country)
	f.MustRun("", "upgrade", "finalize", "nl")
	f.MustRun("", "shard", "create", "NLAMS")
	thief := f.rotateOwnKey(intermediate, port)
	original := testutil.Must(f.Client.ListGrants(harness.NewContext(t), country, intermediate.GetSigner().GetPublicKey()))[0]
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(original.Position))
	for _, pattern := range []string{"nl/ams", "nl/*"} {
		if revocation := f.Run("", "revoke", pattern, "--public-key", formatKey(stolen)); revocation.ExitCode == 0 || !strings.Contains(revocation.Stderr, formatKey(thief)) {
			t.Errorf("expected a failure that names the stolen key's successor in the port: %s", revocation)
		}
	}
}
