package client_test

import (
	"fmt"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestGrantsOfAHistoryAreFetchedTogether(t *testing.T) {
	const writerCount = 20
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		for index := range writerCount {
			f.Log.AddWriter(fmt.Sprint("writer-", index), entry.PermissionAppend).AppendEvent("scan", "container", "payload")
		}
		// A request that is sent again counts once.
		var firstPositions sync.Map
		f.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
			if response, isRecords := message.(*api.GetRecordsResponse); isRecords {
				firstPositions.Store(response.Records[0].Position, nil)
			}
		}})
		var grants client.GrantCache
		recordCount, requestCount := 0, 0
		for record, err := range grants.DescribeRecords(t.Context(), f.client, shard, f.client.FindRecords(t.Context(), shard, client.Query{Key: []byte("container")})) {
			testutil.RequireNoError(t, err)
			requireEqual(t, "subject", record.Subject, fmt.Sprint("writer-", recordCount))
			requireEqual(t, "first issuer", record.Issuers[0].Grant, f.Log.Admin.Grant)
			recordCount++
		}
		for range firstPositions.Range {
			requestCount++
		}
		requireEqual(t, "record count", recordCount, writerCount)
		requireEqual(t, "count of requests for the events, their grants and those grants' issuer", requestCount, 3)
	})
}
