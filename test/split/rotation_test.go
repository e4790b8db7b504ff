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
	f.Migrate()
	f.MustRun("", "shard", "create", "NLAMS")
	thief := f.rotateOwnKey(intermediate, port)
	original := testutil.Must(f.Client.ListGrants(harness.NewContext(t), country, intermediate.GetSigner().GetPublicKey()))[0]
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(original.Position))
	for _, pattern := range []string{"nl/ams", "nl/*"} {
		f.MustRun("", "revoke", pattern, "--public-key", formatKey(stolen))
		if result := thief.AppendEntries(harness.NewContext(t), port, entry.Entry{Kind: entry.KindEvents})[0]; entry.GetCode(result.Err) != entry.CodeGrantRevoked {
			t.Errorf("after the revocation in %s, the stolen key's successor got %v in the port, expected %s", pattern, result.Err, entry.CodeGrantRevoked)
		}
	}
}

func TestPreparedKeyChangesCoverOrNameAPortThatOpenedMeanwhile(t *testing.T) {
	f := startFixture(t, singleNode)
	prepareAsRoots := func(arguments ...string) string { return f.prepareAsRoots([]string{"root-1", "root-2"}, arguments...) }
	revoked, replaced := f.addKey(f.Client, "revoked", 0), f.addKey(f.Client, "replaced", 0)
	revocation := prepareAsRoots("revoke", "nl/*", "--public-key", formatKey(revoked))
	rotation := prepareAsRoots("rotate", "nl/*", "--public-key", formatKey(replaced), "--new-public-key", entry.GenerateSigner().GetPublicKey().String())
	f.MustRun("", "shard", "create", "NLAMS")
	f.MustRun("", "submit", revocation)
	if _, err := f.openWriter(revoked).Append(harness.NewContext(t), newEvent("box")); client.GetOutcome(err) != client.Refused {
		t.Errorf("the revoked key got %v, expected a refusal", err)
	}
	if result := f.Run("", "submit", rotation); result.ExitCode == 0 || !strings.Contains(result.Stderr, string(port)) {
		t.Errorf("expected a failure that names %s: %s", port, result)
	}
}
