package client_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOneReplicaNeitherOmitsNorWithholdsOwnEvents(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 3)
		withholdEvents := func(message proto.Message) {
			response, _ := message.(*api.GetRecordsResponse)
			for _, record := range response.GetRecords() {
				record.Entry, _ = entry.EraseEvents(f.Log.ID, record.Entry, func(int, entry.KeyHash) uint64 { return record.Position + 1 })
			}
		}
		for _, faulty := range f.Nodes {
			f.SetBehavior(fakecluster.Behavior{})
			faulty.SetBehavior(fakecluster.Behavior{OmittedPositions: []uint64{4}, AlterMessage: withholdEvents})
			for range 7 {
				var records []client.Record
				for batch, err := range client.NewOwnReader(f.NewClient(f.scanner.Signers[0]), shard).ReadBatches(t.Context(), client.OwnRange{}) {
					testutil.RequireNoError(t, err)
					records = append(records, batch.Records...)
				}
				requireEqual(t, "positions", listPositions(records), fmt.Sprint([]uint64{3, 4, 5}))
				requireEqual(t, "the first record's stubs", records[0].Entry.HasStubs(), false)
			}
		}
	})
}

func TestOwnFollowerOutlastsAnOutageAndAnIdlePeriod(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		var records []client.Record
		batchCount := 0
		for batch, err := range client.NewOwnReader(f.client, shard).ReadBatches(t.Context(), client.OwnRange{To: 4, Follow: true}) {
			testutil.RequireNoError(t, err)
			records = append(records, batch.Records...)
			// The second batch follows a timeout of the wait for a new head.
			if batchCount++; batchCount == 2 {
				f.SetBehavior(fakecluster.Behavior{IsDown: true})
				appendEvents(f.scanner, 3)
				time.AfterFunc(5*time.Minute, func() { f.SetBehavior(fakecluster.Behavior{}) })
			}
		}
		requireEqual(t, "positions", listPositions(records), fmt.Sprint([]uint64{3, 4}))
	})
}
