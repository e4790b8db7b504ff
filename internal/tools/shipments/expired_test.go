package shipments

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestHoldingsKeepContentsWhoseRowsExpireInOneShardDuringTheCall(t *testing.T) {
	for _, expiryCount := range []int{1, 2} {
		t.Run(fmt.Sprint(expiryCount), func(t *testing.T) {
			cluster := fakecluster.Start(t, 3)
			packingLog, otherLog := cluster.Log, cluster.CreateShard("nl/ams")
			logClient := cluster.NewClient(cluster.Country.AdminSigner)
			for _, keys := range [][]string{{"container", "pallet"}, {"pallet", "item"}} {
				for _, key := range keys {
					packingLog.Admin.AppendEvent("packing", key,
						fmt.Sprintf(`{"eventTime":"2020-01-01T00:00:00Z","type":"AggregationEvent","action":"ADD","parentID":%q,"childEPCs":[%q]}`, keys[0], keys[1]))
				}
			}
			packingLog.Admin.AppendEvent("loaded", "container", `{"holder":"carrier"}`)
			packingLog.Admin.AppendEvent("delivered", "item", `{}`)
			packingLog.Admin.AppendEvent("departing", "pallet", `{}`)
			otherLog.Admin.AppendEvent("scanned", "item", `{}`)
			otherLog.Admin.AppendEvent("scanned", "pallet", `{}`)

			var mutex sync.Mutex
			remainingCount := expiryCount
			expireRows := func(v *view.View) {
				mutex.Lock()
				defer mutex.Unlock()
				if remainingCount--; remainingCount >= 0 {
					packingLog.AdvanceClock(8 * 24 * time.Hour)
					testutil.Must(v.Get(t.Context(), "nl/rtm", nil, packingLog.AppendCheckpoint()))
				}
			}
			reader := &Reader{Views: &viewservice.Client{Log: logClient, Timeout: time.Minute}}
			for shard, log := range map[entry.ShardName]*logtest.Log{"nl/rtm": packingLog, "nl/ams": otherLog} {
				listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
				v := testutil.Must(view.Open(t.Context(), logClient, custody.NewDefinition(), []entry.ShardName{shard}, view.Options{
					Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute, Listener: listener, NewHandler: func(v *view.View) http.Handler {
						handler := viewservice.NewHandler(logClient, v)
						return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
							if log == packingLog && strings.HasSuffix(request.URL.Path, "/GetRows") {
								expireRows(v)
							}
							handler.ServeHTTP(writer, request)
						})
					},
				}))
				t.Cleanup(func() { _ = v.Close() })
				reader.Queries = append(reader.Queries, viewservice.Query{Shard: shard, Addresses: []string{listener.Addr().String()}, MinPosition: log.GetPosition()})
			}
			holdings, err := reader.ListHoldings(t.Context(), "carrier", "", 0)
			if expected := []string{"container", "item", "pallet"}; err != nil || !slices.Equal(holdings.Keys, expected) {
				t.Errorf("ListHoldings = %v, %v; expected %v", holdings.Keys, err, expected)
			}
		})
	}
}
