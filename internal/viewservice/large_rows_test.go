package viewservice

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestRowAboveTheLimitOfOtherMessagesIsServed(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const childCount, eventsPerEntry = transport.MaxMessageBytes/entry.MaxKeyBytes + 1, 500
	cluster := fakecluster.Start(t, 1)
	reader := startReader(t, cluster, cluster.CreateShard("nl/ams"), "GetRows", func(v *view.View) *view.View { return v })
	var events []entry.Event
	for index := range childCount {
		events = append(events, cluster.Log.Admin.NewEvent("packing", fmt.Sprintf("%0*d", entry.MaxKeyBytes, index),
			`{"eventTime":"2020-01-01T00:00:00Z","type":"AggregationEvent","action":"ADD","parentID":"container"}`))
	}
	for part := range slices.Chunk(events, eventsPerEntry) {
		// The fake nodes do not limit a page, so the view must not lag.
		testutil.Must(reader.Source.ReadRows(t.Context(), &custody.Query{Shard: "nl/rtm", MinPosition: cluster.Log.Admin.AppendEvents(part...)}, []string{"other"}, false, false))
	}
	rows, err := reader.Source.ReadRows(t.Context(), &custody.Query{Shard: "nl/rtm", MinPosition: cluster.Log.GetPosition()}, []string{"container"}, true, false)
	if testutil.RequireNoError(t, err); len(rows.Rows[0].ChildKeys) != childCount {
		t.Errorf("the row has %d children, expected %d", len(rows.Rows[0].ChildKeys), childCount)
	}
}

// A row of maxRowsResponseBytes would need too much memory, so the test lowers that limit.
func TestRowAboveTheLimitOfOneResponseIsServed(t *testing.T) {
	t.Parallel()
	const maxRowsBytes = 4096
	cluster := fakecluster.Start(t, 1)
	reader := startReader(t, cluster, cluster.CreateShard("nl/ams"), "GetRows", func(v *view.View) *view.View { return v })
	reader.Source.(Source).Client.maxRowsBytes = maxRowsBytes
	cluster.Log.Admin.AppendEvent("scan", "small", "{}")
	position := cluster.Log.Admin.AppendEvent("scan", "large", strings.Repeat("x", maxRowsBytes))
	testutil.Must(reader.Source.ReadRows(t.Context(), &custody.Query{Shard: "nl/rtm", MinPosition: position}, []string{"small"}, false, false))
	_, err := reader.Source.ReadRows(t.Context(), &custody.Query{Shard: "nl/rtm", MinPosition: position}, []string{"large"}, false, false)
	testutil.ExpectFailure(t, "larger than configured max 4096", err)
}
