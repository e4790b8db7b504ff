package viewservice

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/view"
)

// startJoiningView returns the Source of one view of nl/ams and nl/rtm, and a function that lists the methods that were called.
func startJoiningView(t *testing.T, cluster *fakecluster.Cluster) (_ Source, listMethods func() []string) {
	logClient, listener := cluster.NewClient(cluster.Country.AdminSigner), testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	var mutex sync.Mutex
	var methods []string
	v := testutil.Must(view.Open(t.Context(), logClient, custody.NewDefinition(), []entry.ShardName{"nl/ams", "nl/rtm"}, view.Options{
		Logger: slog.New(slog.DiscardHandler), Listener: listener, NewHandler: func(v *view.View) http.Handler {
			handler := NewHandler(logClient, v)
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				mutex.Lock()
				methods = append(methods, path.Base(request.URL.Path))
				mutex.Unlock()
				handler.ServeHTTP(writer, request)
			})
		},
	}))
	t.Cleanup(func() { _ = v.Close() })
	addresses := []string{listener.Addr().String()}
	source := Source{Client: &Client{Log: logClient, Timeout: time.Minute}, Addresses: map[entry.ShardName][]string{"nl/ams": addresses, "nl/rtm": addresses}, History: &HistoryCheck{}}
	return source, func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Compact(slices.Sorted(slices.Values(methods)))
	}
}

// mixingSource answers its first call with a page that combines the earlier state of nl/ams with the later one of nl/rtm, as a view does whose nl/ams lags.
type mixingSource struct {
	Source
	firstPage func() custody.JoinedHoldings
}

func (s *mixingSource) ListJoinedHoldings(ctx context.Context, minPositions view.Positions, request custody.PageRequest) (custody.JoinedHoldings, error) {
	if firstPage := s.firstPage; firstPage != nil {
		s.firstPage = nil
		return firstPage(), nil
	}
	return s.Source.ListJoinedHoldings(ctx, minPositions, request)
}

func TestOneViewListsSeveralShardsAsOfOneInstant(t *testing.T) {
	for name, test := range map[string]struct {
		changeLaggingShard func(*logtest.Log)
		expected           []string
		keepsFirstPage     bool
	}{
		"repacking before the container's hand-over": {func(log *logtest.Log) { appendPacking(log, "crate", 2, "") }, []string{"container"}, false},
		"unrelated key": {func(log *logtest.Log) { appendHandOver(log, "trailer", "depot", 2, "") }, []string{"container", "pallet"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := fakecluster.Start(t, 3)
			laggingLog := cluster.CreateShard("nl/ams")
			appendPacking(laggingLog, "container", 0, "")
			appendHandOver(cluster.Log, "container", "depot", 0, "")
			source, listMethods := startJoiningView(t, cluster)
			firstPosition := laggingLog.GetPosition()
			mixing := &mixingSource{source, func() custody.JoinedHoldings {
				test.changeLaggingShard(laggingLog)
				appendHandOver(cluster.Log, "container", "carrier", 3, "")
				positions := view.Positions{"nl/ams": firstPosition, "nl/rtm": cluster.Log.GetPosition()}
				return custody.JoinedHoldings{Holdings: custody.Holdings{Keys: []string{"container", "pallet"}}, Positions: positions, CombinedPositions: positions}
			}}
			reader := &custody.Reader{Source: mixing, Log: source.Client.Log, Timeout: time.Minute, RequiresCurrentRows: true, Queries: []custody.Query{
				{Shard: "nl/ams", MinPosition: firstPosition}, {Shard: "nl/rtm", MinPosition: cluster.Log.GetPosition()},
			}}
			if holdings, err := reader.ListHoldings(t.Context(), "carrier", "", 0); err != nil || !slices.Equal(holdings.Keys, test.expected) {
				t.Errorf("ListHoldings = %v, %v; expected %v", holdings.Keys, err, test.expected)
			}
			if keepsFirstPage := reader.Queries[0].MinPosition == firstPosition; keepsFirstPage != test.keepsFirstPage {
				t.Errorf("the position of nl/ams is %d, and was %d before the call", reader.Queries[0].MinPosition, firstPosition)
			}
			if methods := listMethods(); !slices.Equal(methods, []string{"ListJoinedHoldings"}) {
				t.Errorf("the reader called %v, expected only ListJoinedHoldings", methods)
			}
		})
	}
}

func TestConditionNeedsNoReplicaUnlessTheLastEventIsErasedOrExpired(t *testing.T) {
	cluster := fakecluster.Start(t, 3)
	cluster.CreateShard("nl/ams")
	admin := cluster.Log.Admin
	lastPositions := map[string]uint64{"absent": 0}
	for _, key := range []string{"live", "erased event", "erased key", "expired"} {
		admin.AppendEvent("scanned", key, `{}`)
		lastPositions[key] = admin.AppendEvent(cmp.Or(map[string]string{"expired": "delivered"}[key], "scanned"), key, `{}`)
	}
	admin.EraseEvent("erased event", lastPositions["erased event"], 0)
	admin.EraseKey("erased key")
	cluster.Log.AdvanceClock(48 * time.Hour)
	cluster.Log.AppendCheckpoint()
	source, _ := startJoiningView(t, cluster)
	for key, expected := range lastPositions {
		reader := &custody.Reader{Source: source, Log: source.Client.Log, Queries: []custody.Query{{Shard: "nl/rtm", MinPosition: cluster.Log.GetPosition()}}}
		shipment := testutil.Must(reader.GetShipment(t.Context(), key))
		if key == "absent" || key == "live" {
			// Any request to a replica would panic.
			reader.Log = nil
		}
		if position, err := reader.GetCondition(t.Context(), key, shipment); err != nil || position != expected {
			t.Errorf("GetCondition(%s) = %d, %v; expected %d", key, position, err, expected)
		}
	}
}

func TestPagesThatWaitForAHistoryDelayNoOtherReadOfTheirCaller(t *testing.T) {
	const pageCount = 48
	cluster := fakecluster.Start(t, 3)
	expireHandOver(cluster)
	position := cluster.Log.Admin.AppendEvent("scanned", "container", `{}`)
	source, _ := startJoiningView(t, cluster)
	query := custody.Query{Shard: "nl/rtm", MinPosition: position}
	testutil.Must(source.ReadRows(t.Context(), new(query), []string{"other"}, false, false))
	searchStarted, mayAnswer := wait.NewSignal(), make(chan struct{})
	cluster.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
		if _, isSearch := message.(*api.FindPositionsResponse); isSearch {
			searchStarted.Notify()
			<-mayAnswer
		}
	}})
	var group sync.WaitGroup
	for range pageCount {
		group.Go(func() {
			if page, err := source.ListKeys(t.Context(), query, custody.PageRequest{Party: "carrier", MaxCount: 5}); err != nil || len(page.Keys) != 1 {
				t.Errorf("the page is %+v, %v; expected container", page, err)
			}
		})
	}
	<-searchStarted
	// A read that waits for the pages' memory makes their search time out.
	for range pageCount {
		testutil.Must(source.ReadRows(t.Context(), new(query), []string{"other"}, false, false))
	}
	close(mayAnswer)
	group.Wait()
}
