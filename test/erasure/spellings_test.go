package erasure

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestEraseCoversEverySpellingThatTheLibraryStored(t *testing.T) {
	t.Parallel()
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial})
	spellings := []string{
		"http://scan.example/00/195212340000000010", "https://id.gs1.org/00/195212340000000010",
		"urn:epc:id:sscc:9521234.1000000001", "urn:epc:id:sscc:952123400.10000001",
	}
	for _, spelling := range spellings {
		cluster.AppendVerbatim("nl/rtm", entry.NewEvent("scanned", []byte(spelling), []byte("1")))
	}
	cluster.Migrate()
	cluster.MustRun("", "erase", "nl/rtm", "--key", spellings[0])
	for _, spelling := range spellings {
		var records []client.Record
		for record, err := range cluster.Client.FindRecords(t.Context(), "nl/rtm", client.Query{Key: []byte(spelling), ExactSpelling: true}) {
			records = append(records, testutil.Must(record, err))
		}
		if len(records) != 2 || !records[0].Entry.Events[0].IsStub() {
			t.Errorf("history of %q = %v, expected a stub and its tombstone", spelling, records)
		}
	}
}

func TestErasureWithoutTheReadPermissionKeepsTheAliasesForItsRepeat(t *testing.T) {
	t.Parallel()
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1})
	linkPosition := cluster.AppendVerbatim(portShard, entry.NewEvent("scanned", []byte(unrelatedLink), nil))
	unlistedPosition := cluster.AppendVerbatim(portShard, entry.NewEvent("scanned", []byte(unrelatedSpelling), nil))
	cluster.Migrate()
	signer, keyPath := entry.GenerateSigner(), filepath.Join(t.TempDir(), "eraser.key")
	testutil.RequireNoError(t, client.SaveKey(keyPath, signer))
	cluster.MustRun("", "grant", "nl/rtm", "--public-key", signer.GetPublicKey().String(), "--subject", "eraser", "--allow", "erase")
	isErased := func(position uint64) bool {
		return testutil.Must(cluster.Client.GetRecord(t.Context(), portShard, position)).Entry.HasStubs()
	}
	result := cluster.Run("", "erase", "nl/rtm", "--key", unrelatedLink, "--key-file", keyPath, "--remove-hold", "all").RequireExitCode(t, 3)
	if !strings.Contains(result.Stderr, "the erasure may be incomplete") || !isErased(linkPosition) {
		t.Errorf("expected an incomplete erasure that covers the link: %s", result)
	}
	if cluster.MustRun("", "erase", "nl/rtm", "--key", unrelatedLink); !isErased(unlistedPosition) {
		t.Error("the repeat has left the unlisted spelling")
	}
}
