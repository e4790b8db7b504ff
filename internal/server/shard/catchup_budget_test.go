package shard

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// startFastCatchUp returns once a follower with freeBytes has admitted what it can of 100 records of 1 MiB, of which it has storedCount.
func startFastCatchUp(ctx context.Context, freeBytes int64, isBelowReserve bool, storedCount uint64) (*Environment, <-chan error) {
	follower := &Runner{peerDirectory: peerDirectory{new(Environment), "nl/rtm"}, ctx: ctx}
	follower.status.Store(new(status))
	follower.env.SetFreeBytes(freeBytes, isBelowReserve)
	records, data, result := make([]batch.Record, 100), make([]byte, 1<<20), make(chan error, 1)
	for i := range records {
		records[i].Record = entry.Record{Position: uint64(i + 1), Data: data}
	}
	go func() { result <- follower.admitFetched(records, storedCount) }()
	synctest.Wait()
	return follower.env, result
}

func TestCatchUpThatIsFasterThanTheBudgetWaitsForItsRenewals(t *testing.T) {
	const freeBytes = minFreeBytes + 1
	for _, isBelowReserve := range []bool{false, true} {
		testutil.RunBubble(t, func(t *testing.T) {
			env, result := startFastCatchUp(t.Context(), freeBytes, isBelowReserve, 0)
			renewalCount := 0
			for ; len(result) == 0 && renewalCount < 100; renewalCount++ {
				env.SetFreeBytes(freeBytes, isBelowReserve)
				time.Sleep(spacePollInterval)
				synctest.Wait()
			}
			if len(result) == 0 || <-result != nil || renewalCount < 11 {
				t.Fatalf("with isBelowReserve %t, expected success after 11 to 100 renewals of 8 MiB; stopped after %d", isBelowReserve, renewalCount)
			}
		})
	}
}

func TestCatchUpStopsWaitingWhenTheDiskIsFullOrTheReplicaStops(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		env, result := startFastCatchUp(t.Context(), minFreeBytes, false, 0)
		env.SetFreeBytes(minFreeBytes, true)
		if err := <-result; !errors.Is(err, errNoSpaceToCatchUp) {
			t.Errorf("the catch-up returned %v on a full disk, expected errNoSpaceToCatchUp", err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		_, result = startFastCatchUp(ctx, minFreeBytes, false, 0)
		cancel()
		if err := <-result; !errors.Is(err, context.Canceled) {
			t.Errorf("the catch-up returned %v after the stop, expected context.Canceled", err)
		}
	})
}

func TestRepeatedCatchUpNeedsNoBudgetForStoredRecords(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		_, result := startFastCatchUp(t.Context(), minFreeBytes, true, 98)
		testutil.RequireNoError(t, <-result)
	})
}
