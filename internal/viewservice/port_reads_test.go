package viewservice

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestPortReadCountsWhatThePredecessorsConfirmedHeadCovers(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.Start(t, 3)
	country, port := cluster.CreateShard("nl"), cluster.CreateShard("nl/ams")
	options := view.Options{Logger: slog.New(slog.DiscardHandler), ReadTimeout: time.Minute}
	v := testutil.Must(view.Open(t.Context(), cluster.NewClient(cluster.Country.AdminSigner), custody.NewDefinition(), []entry.ShardName{"nl/ams", "nl"}, options))
	defer func() { testutil.RequireNoError(t, v.Close()) }()
	testutil.RequireNoError(t, v.WaitUntilReady(t.Context()))
	appendPacking(port, "container", 0, "")
	for index, test := range []struct{ changedKey, expectedHolder string }{{"", ""}, {"other", ""}, {"container", "party-2"}, {"pallet", "party-3"}} {
		position, reader, callCount := port.Admin.AppendEvent("scanned", "pallet", `{}`), newPortReader(v), 0
		reader.confirmHead = func(entry.ShardName) (uint64, error) {
			// The view learns of this event only after it has read the rows.
			if callCount++; test.changedKey != "" {
				appendHandOver(country, test.changedKey, fmt.Sprint("party-", index), 1+index, "")
			}
			return country.GetPosition(), nil
		}
		testutil.Must(v.Get(t.Context(), "nl/ams", nil, position))
		shipment, actualPosition, err := reader.getShipment(t.Context(), "nl/ams", "pallet", position)
		if testutil.RequireNoError(t, err); shipment.Holder != test.expectedHolder || actualPosition != position || callCount != 1 {
			t.Errorf("after an event of %q, the holder is %q at position %d with %d confirmations; expected %q at %d with 1",
				test.changedKey, shipment.Holder, actualPosition, callCount, test.expectedHolder, position)
		}
	}
}

func TestReadsShareOnlyAConfirmationThatStartsAfterThem(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		const readCount, readsPerRound = 100, 10
		var size, roundCount atomic.Uint64
		reader := newPortReader(nil)
		reader.confirmHead = func(entry.ShardName) (uint64, error) {
			defer time.Sleep(readsPerRound * time.Millisecond)
			roundCount.Add(1)
			return size.Load(), nil
		}
		var reads sync.WaitGroup
		for range readCount {
			expected := size.Add(1)
			reads.Go(func() {
				if actual := testutil.Must(reader.joinConfirmation(t.Context(), "nl")); actual < expected {
					t.Errorf("the confirmed size is %d, expected at least %d", actual, expected)
				}
			})
			time.Sleep(time.Millisecond)
		}
		if reads.Wait(); roundCount.Load() > 2+readCount/readsPerRound {
			t.Errorf("%d reads took %d confirmations, expected one for about %d reads", readCount, roundCount.Load(), readsPerRound)
		}
	})
}
