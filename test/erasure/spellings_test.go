package erasure

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestEraseCoversEverySpellingThatTheLibraryStored(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial})
	spellings := []string{
		"http://scan.example/00/195212340000000010", "https://id.gs1.org/00/195212340000000010",
		"urn:epc:id:sscc:9521234.1000000001", "urn:epc:id:sscc:952123400.10000001",
	}
	for _, spelling := range spellings {
		cluster.AppendVerbatim("nl/rtm", entry.NewEvent("scanned", []byte(spelling), []byte("1")))
	}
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
