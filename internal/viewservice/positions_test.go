package viewservice

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
)

func appendHandOver(log *logtest.Log, key, holder string, minute int, members string) {
	log.Admin.AppendEvent("receiving", key, fmt.Sprintf(`{"eventTime":"2020-01-01T00:%02d:00Z","type":"ObjectEvent","bizStep":"receiving",`+
		`"destinationList":[{"type":"possessing_party","destination":%q}]%s}`, minute, holder, members))
}

func TestHoldingsCombineOnlyRowsThatWereCurrentTogether(t *testing.T) {
	const declaration = `,"errorDeclaration":{}`
	for name, test := range map[string]struct {
		party string
		// change runs after the position of earlyLog is pinned, and before that of lateLog.
		change   func(earlyLog, lateLog *logtest.Log)
		expected []string
		// keepsPosition reports that the answer must be at the first position of earlyLog.
		keepsPosition bool
		// isRepacked moves the pallet into a crate at minute 2 and into a tote at minute 4, before the call.
		isRepacked bool
	}{
		"repacking before the container's hand-over": {party: "carrier", expected: []string{"container"}, change: func(earlyLog, lateLog *logtest.Log) {
			appendPacking(earlyLog, "crate", 2, "")
			appendHandOver(lateLog, "container", "carrier", 3, "")
		}},
		"former holder of that container": {party: "depot", expected: []string{"pallet"}, change: func(earlyLog, lateLog *logtest.Log) {
			appendPacking(earlyLog, "crate", 2, "")
			appendHandOver(lateLog, "container", "carrier", 3, "")
		}},
		"container's hand-over before the packing": {party: "terminal", change: func(earlyLog, lateLog *logtest.Log) {
			appendHandOver(earlyLog, "trailer", "carrier", 2, "")
			appendPacking(lateLog, "trailer", 3, "")
		}},
		"correction before the declaration": {party: "terminal", expected: []string{"trailer"}, change: func(earlyLog, lateLog *logtest.Log) {
			appendHandOver(earlyLog, "trailer", "terminal", 2, "")
			appendHandOver(lateLog, "trailer", "terminal", 1, declaration)
		}},
		"hand-overs of two former containers": {party: "depot", expected: []string{"pallet"}, isRepacked: true, keepsPosition: true, change: func(earlyLog, lateLog *logtest.Log) {
			appendHandOver(earlyLog, "crate", "carrier", 6, "")
			appendHandOver(lateLog, "container", "carrier", 7, "")
		}},
		"hand-over of a former container before the child's": {party: "depot", expected: []string{"container", "pallet"}, isRepacked: true, keepsPosition: true, change: func(earlyLog, lateLog *logtest.Log) {
			appendHandOver(earlyLog, "crate", "carrier", 6, "")
			appendHandOver(lateLog, "pallet", "depot", 7, "")
		}},
		"late hand-overs within ended links": {party: "carrier", expected: []string{"container"}, isRepacked: true, change: func(earlyLog, lateLog *logtest.Log) {
			appendHandOver(earlyLog, "crate", "terminal", 3, "")
			appendHandOver(lateLog, "container", "carrier", 1, "")
		}},
		"one of those that its row evicts": {party: "carrier", expected: []string{"container"}, isRepacked: true, change: func(earlyLog, lateLog *logtest.Log) {
			for index := range custody.MaxFactCount + 1 {
				appendHandOver(earlyLog, "crate", "depot", 10+index, "")
			}
			appendHandOver(earlyLog, "crate", "terminal", 3, "")
			appendHandOver(lateLog, "container", "carrier", 1, "")
		}},
		"former container that evicts only later hand-overs": {party: "depot", expected: []string{"container", "pallet"}, isRepacked: true, keepsPosition: true, change: func(earlyLog, lateLog *logtest.Log) {
			for index := range custody.MaxFactCount + 1 {
				appendHandOver(earlyLog, "crate", "carrier", 10+index, "")
			}
			appendHandOver(lateLog, "pallet", "depot", 7, "")
		}},
		"unrelated keys and a scan": {party: "carrier", expected: []string{"container", "pallet"}, keepsPosition: true, change: func(earlyLog, lateLog *logtest.Log) {
			appendHandOver(earlyLog, "trailer", "carrier", 2, "")
			earlyLog.Admin.AppendEvent("scanned", "pallet", `{}`)
			appendHandOver(lateLog, "container", "carrier", 3, "")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := fakecluster.Start(t, 3)
			earlyLog, lateLog := cluster.CreateShard("nl/ams"), cluster.Log
			appendPacking(earlyLog, "container", 0, "")
			appendHandOver(lateLog, "container", "depot", 0, "")
			appendHandOver(lateLog, "trailer", "terminal", 1, "")
			if test.isRepacked {
				appendPacking(earlyLog, "crate", 2, "")
				appendPacking(earlyLog, "tote", 4, "")
			}
			firstPosition, earlyPinned := earlyLog.GetPosition(), make(chan struct{})
			var earlyCount, lateCount atomic.Int64
			reader := startInterceptedReader(t, cluster, earlyLog, "ListHoldings", func(log *logtest.Log, v *view.View, serve func(*view.View)) {
				if log == lateLog && lateCount.Add(1) == 1 {
					<-earlyPinned
					test.change(earlyLog, lateLog)
					testutil.Must(v.Get(t.Context(), "nl/rtm", nil, lateLog.GetPosition()))
				}
				if serve(v); log == earlyLog && earlyCount.Add(1) == 1 {
					close(earlyPinned)
				}
			})
			reader.RequiresCurrentRows = true
			if holdings, err := reader.ListHoldings(t.Context(), test.party, "", 0); err != nil || !slices.Equal(holdings.Keys, test.expected) {
				t.Errorf("ListHoldings = %v, %v; expected %v", holdings.Keys, err, test.expected)
			}
			for _, query := range reader.Queries {
				if query.Shard == "nl/ams" && test.keepsPosition && query.MinPosition != firstPosition {
					t.Errorf("the position of nl/ams is %d, expected %d", query.MinPosition, firstPosition)
				}
			}
		})
	}
}
