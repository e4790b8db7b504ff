package node

import (
	"net/http/httptrace"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/lastevent"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestFindLastEventNeedsNoRequestForEachTombstone(t *testing.T) {
	cluster := fakecluster.StartWithoutShards(t, 1)
	log, positions := cluster.CreateShard("nl"), make([]uint64, 100)
	for index := range positions {
		positions[index] = log.Admin.AppendEvent("scan", "box", "")
	}
	for _, position := range positions {
		log.Admin.EraseEvent("box", position, 0)
	}
	var requestCount atomic.Int32
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotFirstResponseByte: func() { requestCount.Add(1) }})
	actual := testutil.Must(lastevent.FindLastEvent(ctx, cluster.NewClient(log.Admin.Signers[0]), "nl", client.Query{Key: []byte("box")}))
	if actual != positions[99] || requestCount.Load() > 20 {
		t.Errorf("%d requests gave position %d, expected at most 20 and position %d", requestCount.Load(), actual, positions[99])
	}
}
