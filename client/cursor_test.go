package client_test

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestConsumerResumesOnlyInTheHistoryOfItsCursor(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		reader := f.NewClient(f.Country.AdminSigner)
		record := testutil.Must(reader.GetRecord(t.Context(), shard, f.scanner.AppendEvent("scan", "box", "read")))
		f.scanner.AppendEvent("scan", "box", "unread")
		readBatch := func(cursor client.Cursor) (*client.Batch, error) {
			consumer, err := reader.NewConsumer(t.Context(), shard, client.ConsumerOptions{After: testutil.Must(client.ParseCursor(cursor.String()))})
			if err != nil {
				return nil, err
			}
			defer consumer.Close()
			return consumer.Next(t.Context())
		}
		_, err := readBatch(client.Cursor{Position: record.Position + 10, ChainHash: record.ChainHash})
		testutil.RequireCode(t, err, entry.CodeChainMismatch)
		// Without a confirmed head, only the records themselves show the mismatch.
		for _, isIsolated := range []bool{false, true} {
			f.SetBehavior(fakecluster.Behavior{IsIsolated: isIsolated})
			batch := testutil.Must(readBatch(client.Cursor{Position: record.Position, ChainHash: record.ChainHash}))
			requireEqual(t, "first position", batch.Records[0].Position, record.Position+1)
			_, err = readBatch(client.Cursor{Position: record.Position})
			testutil.RequireCode(t, err, entry.CodeChainMismatch)
		}
	})
}
