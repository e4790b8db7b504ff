package viewservice

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestHoldingsKeepContentsWhoseRowsExpireInOneShardDuringTheCall(t *testing.T) {
	for _, expiryCount := range []int{1, 2} {
		t.Run(fmt.Sprint(expiryCount), func(t *testing.T) {
			cluster := fakecluster.Start(t, 3)
			packingLog, otherLog := cluster.Log, cluster.CreateShard("nl/ams")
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
			reader := startReader(t, cluster, otherLog, "GetRows", func(v *view.View) *view.View {
				expireRows(v)
				return v
			})
			holdings, err := reader.ListHoldings(t.Context(), "carrier", "", 0)
			if expected := []string{"container", "item", "pallet"}; err != nil || !slices.Equal(holdings.Keys, expected) {
				t.Errorf("ListHoldings = %v, %v; expected %v", holdings.Keys, err, expected)
			}
		})
	}
}

// startReader serves views of nl/rtm and nl/ams. selectView precedes each call of method on the former, and returns the view that answers.
func startReader(t *testing.T, cluster *fakecluster.Cluster, otherLog *logtest.Log, method string, selectView func(*view.View) *view.View) *custody.Reader {
	return startInterceptedReader(t, cluster, otherLog, method, func(log *logtest.Log, v *view.View, serve func(*view.View)) {
		if log == cluster.Log {
			v = selectView(v)
		}
		serve(v)
	})
}

// startInterceptedReader serves views of nl/rtm and nl/ams. intercept handles each call of method on either, and must call serve.
func startInterceptedReader(t *testing.T, cluster *fakecluster.Cluster, otherLog *logtest.Log, method string, intercept func(log *logtest.Log, v *view.View, serve func(*view.View))) *custody.Reader {
	logClient := cluster.NewClient(cluster.Country.AdminSigner)
	source := Source{Client: &Client{Log: logClient, Timeout: time.Minute}, Addresses: map[entry.ShardName][]string{}}
	reader := &custody.Reader{Source: source, Log: logClient, Timeout: time.Minute}
	for shard, log := range map[entry.ShardName]*logtest.Log{"nl/rtm": cluster.Log, "nl/ams": otherLog} {
		listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
		v := testutil.Must(view.Open(t.Context(), logClient, custody.NewDefinition(), []entry.ShardName{shard}, view.Options{
			Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute, Listener: listener, NewHandler: func(v *view.View) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					serve := func(selected *view.View) { NewHandler(logClient, selected).ServeHTTP(writer, request) }
					if strings.HasSuffix(request.URL.Path, "/"+method) {
						intercept(log, v, serve)
					} else {
						serve(v)
					}
				})
			},
		}))
		t.Cleanup(func() { _ = v.Close() })
		testutil.RequireNoError(t, v.WaitUntilReady(t.Context())) // A starting view would refuse the intercepted call.
		source.Addresses[shard] = []string{listener.Addr().String()}
		reader.Queries = append(reader.Queries, custody.Query{Shard: shard, MinPosition: log.GetPosition()})
	}
	return reader
}

// requireHoldingsDuringChange checks the holdings of carrier. change is the selectView of startReader, but runs only once.
func requireHoldingsDuringChange(t *testing.T, cluster *fakecluster.Cluster, otherLog *logtest.Log, method string, change func(*view.View) *view.View, expected ...string) {
	t.Helper()
	var once sync.Once
	var selected *view.View
	reader := startReader(t, cluster, otherLog, method, func(v *view.View) *view.View {
		once.Do(func() { selected = change(v) })
		return selected
	})
	if holdings, err := reader.ListHoldings(t.Context(), "carrier", "", 0); err != nil || !slices.Equal(holdings.Keys, expected) {
		t.Errorf("ListHoldings = %v, %v; expected %v", holdings.Keys, err, expected)
	}
	once.Do(func() { t.Errorf("ListHoldings did not call %s", method) })
}

func appendPacking(log *logtest.Log, parent string, minute int, members string) (position uint64) {
	const child = "pallet"
	for _, key := range []string{parent, child} {
		position = log.Admin.AppendEvent("packing", key,
			fmt.Sprintf(`{"eventTime":"2020-01-01T00:%02d:00Z","type":"AggregationEvent","action":"ADD","parentID":%q,"childEPCs":[%q]%s}`, minute, parent, child, members))
	}
	return position
}

func TestHoldingsKeepChildThatEvictsItsPackingDuringTheCall(t *testing.T) {
	cluster := fakecluster.Start(t, 3)
	appendPacking(cluster.Log, "container", 0, "")
	cluster.Log.Admin.AppendEvent("received", "container", `{"holder":"carrier","eventTime":"2020-01-01T00:00:30Z"}`)
	for minute := 1; minute < 32; minute++ {
		appendPacking(cluster.Log, fmt.Sprint("tote", minute%2), minute, "")
	}
	requireHoldingsDuringChange(t, cluster, cluster.CreateShard("nl/ams"), "GetRows", func(v *view.View) *view.View {
		testutil.Must(v.Get(t.Context(), "nl/rtm", nil, appendPacking(cluster.Log, "crate", 40, "")))
		return v
	}, "container", "pallet")
}

// expireHandOver gives container a hand-over in an expired row of nl/rtm and a row in nl/ams, whose log it returns.
func expireHandOver(cluster *fakecluster.Cluster) *logtest.Log {
	cluster.Log.Admin.AppendEvent("delivered", "container", `{"holder":"carrier"}`)
	otherLog := cluster.CreateShard("nl/ams")
	otherLog.Admin.AppendEvent("scanned", "container", `{}`)
	cluster.Log.AdvanceClock(2 * custody.EndedRetention)
	cluster.Log.AppendCheckpoint()
	return otherLog
}

func TestHoldingsKeepExpiredParentWhosePackingIsRevivedDuringTheCall(t *testing.T) {
	cluster := fakecluster.Start(t, 3)
	appendPacking(cluster.Log, "container", 0, "")
	position := appendPacking(cluster.Log, "container", 0, `,"errorDeclaration":{"declarationTime":"2020-01-02T00:00:00Z"}`)
	requireHoldingsDuringChange(t, cluster, expireHandOver(cluster), "ListIndexedKeys", func(v *view.View) *view.View {
		testutil.Must(v.Get(t.Context(), "nl/rtm", nil, cluster.Log.Admin.EraseEvent("pallet", position, 0)))
		return v
	}, "container")
}

func TestHoldingsKeepKeyThatReturnsBeforeAnotherViewAnswers(t *testing.T) {
	cluster := fakecluster.Start(t, 3)
	otherLog, logClient := expireHandOver(cluster), cluster.NewClient(cluster.Country.AdminSigner)
	cluster.Log.Admin.EraseEvent("container", cluster.Log.Admin.AppendEvent("customs_release", "container", `{}`), 0)
	requireHoldingsDuringChange(t, cluster, otherLog, "ListIndexedKeys", func(*view.View) *view.View {
		position := cluster.Log.Admin.AppendEvent("scanned", "container", `{}`)
		v := testutil.Must(view.Open(t.Context(), logClient, custody.NewDefinition(), []entry.ShardName{"nl/rtm"}, view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute}))
		t.Cleanup(func() { _ = v.Close() })
		testutil.Must(v.Get(t.Context(), "nl/rtm", nil, position))
		return v
	}, "container")
}

// A history with an evicted event is unavailable while the object store is down.
func TestHoldingsReadNoHistoryOfAKeyReceivedDuringTheCall(t *testing.T) {
	checkHistoryReads := func(holder string) error {
		cluster := fakecluster.Start(t, 3)
		cluster.Log.Admin.AppendEvent("received", "container", `{"holder":"carrier"}`)
		cluster.Log.Admin.AppendEvent("received", "crate", `{"holder":"terminal"}`)
		position := cluster.Log.Admin.AppendEvent("scanned", "drum", `{}`)
		var searchCount atomic.Int64
		requireHoldingsDuringChange(t, cluster, cluster.CreateShard("nl/ams"), "GetRows", func(v *view.View) *view.View {
			cluster.Log.Admin.AppendEvent("received", "crate", fmt.Sprintf(`{"holder":%q}`, holder))
			testutil.Must(v.Get(t.Context(), "nl/rtm", []byte("drum"), cluster.Log.Admin.EraseEvent("drum", position, 0)))
			cluster.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
				switch message.(type) {
				case *api.FindPositionsResponse, *api.FindRecordsResponse:
					searchCount.Add(1)
				}
			}})
			return v
		}, "container")
		if count := searchCount.Load(); count != 0 {
			return fmt.Errorf("ListHoldings caused %d history searches", count)
		}
		return nil
	}
	testutil.RequireNoError(t, checkHistoryReads("other"))
	testutil.RequireNoError(t, checkHistoryReads("carrier"))
}
