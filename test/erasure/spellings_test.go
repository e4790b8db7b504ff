package erasure

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestEraseCoversEverySpellingThatTheLibraryStored(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	spellings := []string{
		"http://scan.example/00/195212340000000010", "https://id.gs1.org/00/195212340000000010",
		"urn:epc:id:sscc:9521234.1000000001", "urn:epc:id:sscc:952123400.10000001",
	}
	writer := cluster.Client.NewWriter("nl/rtm", client.WriterOptions{})
	defer writer.Close()
	for _, spelling := range spellings {
		if _, err := writer.Append(t.Context(), entry.Event{Type: "scanned", Key: []byte(spelling), Payload: []byte("1")}); err != nil {
			t.Fatal(err)
		}
	}
	cluster.MustRun("", "erase", "nl/rtm", "--key", spellings[0])
	for _, spelling := range spellings {
		records, err := cluster.Client.GetHistory(t.Context(), "nl/rtm", []byte(spelling))
		if err != nil || len(records) != 2 || !records[0].Entry.Events[0].IsStub() {
			t.Errorf("history of %q = %v, %v; expected a stub and its tombstone", spelling, records, err)
		}
	}
}
