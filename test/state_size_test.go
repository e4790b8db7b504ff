package test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestShardThatIsFullOfGrantsRefusesMoreAndCanBeExported(t *testing.T) {
	if !*usesMaxGrants {
		t.Skip("it writes 256 MiB of grants to each replica")
	}
	c := harness.StartCluster(t, devcluster.Options{})
	holderKey := entry.GenerateSigner().GetPublicKey()
	grants := slices.Repeat([]entry.Entry{newLargestGrant(holderKey, 0)}, 100)
	var err error
	for grantCount := 0; err == nil && grantCount < 33_000; grantCount += len(grants) {
		err = c.Client.AppendEntries(harness.NewContext(t), "nl/rtm", grants...)[len(grants)-1].Err
	}
	if entry.GetCode(err) != entry.CodeLimitExceeded {
		t.Fatalf("the last grant returned %v, expected %s", err, entry.CodeLimitExceeded)
	}
	harness.AppendAndGetPosition(t, c, 1)
	c.MustRun("", "checkpoint", "nl/rtm")
	exportDirectory := filepath.Join(t.TempDir(), "export")
	c.MustRun("", "export", "nl/rtm", exportDirectory)
	c.MustRun("", "audit", "--export", exportDirectory, "--trust", c.TrustPath)
}
