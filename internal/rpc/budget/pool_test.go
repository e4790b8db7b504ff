package budget

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

var (
	testDeadline            = Deadline{Grace: 2 * time.Second, Timeout: 20 * time.Second}
	firstOwner, secondOwner = Owner{1}, Owner{2}
)

type testLease struct {
	*Lease
	wasEvicted atomic.Bool
}

func runWithPool(t *testing.T, test func(t *testing.T, pool *Pool, acquire func(Owner, int64) *testLease)) {
	testutil.RunBubble(t, func(t *testing.T) {
		pool := NewPool(Limits{Resource: "bytes", Capacity: 100, OwnerShare: 60, AnonymousShare: 10})
		go EnforceDeadlines(t.Context(), pool)
		var leases []*testLease
		test(t, pool, func(owner Owner, amount int64) *testLease {
			t.Helper()
			lease := &testLease{}
			lease.Lease, leases = pool.NewLease(owner, testDeadline, func() { lease.wasEvicted.Store(true) }), append(leases, lease)
			testutil.RequireNoError(t, lease.TryAcquire(amount))
			return lease
		})
		for _, lease := range leases {
			lease.Release()
		}
		if usage := pool.GetUsage(); usage.Used != 0 || len(pool.accounts)+len(pool.blockedAccounts) != 0 {
			t.Errorf("after every release, usage = %+v with %d accounts", usage, len(pool.accounts))
		}
	})
}

func requireEviction(t *testing.T, lease *testLease, expected bool) {
	t.Helper()
	if synctest.Wait(); lease.wasEvicted.Load() != expected {
		t.Fatalf("wasEvicted = %t, expected %t", !expected, expected)
	}
}

func TestSharesAndCapacityAreEnforced(t *testing.T) {
	runWithPool(t, func(t *testing.T, _ *Pool, acquire func(Owner, int64) *testLease) {
		for _, lease := range []*testLease{acquire(Anonymous, 10), acquire(firstOwner, 60)} {
			testutil.RequireCode(t, lease.TryAcquire(1), entry.CodeOverloaded)
		}
		testutil.RequireCode(t, acquire(secondOwner, 30).TryAcquire(1), entry.CodeOverloaded)
	})
}

func TestWaiterEvictsOnlyAStallingLeaseAfterItsGracePeriod(t *testing.T) {
	runWithPool(t, func(t *testing.T, _ *Pool, acquire func(Owner, int64) *testLease) {
		working, stalling, start := acquire(firstOwner, 30), acquire(firstOwner, 30), time.Now()
		stalling.RestartDeadline()
		testutil.RequireNoError(t, acquire(secondOwner, 0).Acquire(t.Context(), 60))
		if elapsed := time.Since(start); elapsed < testDeadline.Grace || elapsed > testDeadline.Grace+sweepInterval {
			t.Errorf("Acquire took %s, expected the grace period of %s", elapsed, testDeadline.Grace)
		}
		requireEviction(t, stalling, true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if acquire(firstOwner, 0).Acquire(ctx, 30) == nil {
			t.Error("Acquire exceeded the capacity")
		}
		requireEviction(t, working, false)
	})
}

func TestTimeoutEvictsOnlyATransferBelowTheMinimumRate(t *testing.T) {
	runWithPool(t, func(t *testing.T, _ *Pool, acquire func(Owner, int64) *testLease) {
		steady, slow := acquire(firstOwner, 1), acquire(firstOwner, 1)
		slow.RestartDeadline()
		slow.ExtendDeadline(1 << 30)
		for range testDeadline.Timeout/time.Second + 2 {
			steady.ExtendDeadline(MinBytesPerSecond)
			slow.ExtendDeadline(1)
			time.Sleep(time.Second)
		}
		requireEviction(t, steady, false)
		requireEviction(t, slow, true)
	})
}

func TestLargeRecordIsSentOverALinkOf64Kilobits(t *testing.T) {
	const recordBytes, bytesPerSecond = 900_000, 8000
	runWithPool(t, func(t *testing.T, _ *Pool, acquire func(Owner, int64) *testLease) {
		response := acquire(firstOwner, 1)
		var err error
		for sentBytes := 0; sentBytes < recordBytes && err == nil; sentBytes += bytesPerSecond {
			response.ExtendDeadline(bytesPerSecond)
			if time.Sleep(time.Second); response.wasEvicted.Load() {
				err = fmt.Errorf("a progressing response was evicted after %d bytes", sentBytes)
			}
		}
		testutil.ExpectFailure(t, "a progressing response was evicted", err)
	})
}

func TestNewAnonymousLeaseReplacesTheOldest(t *testing.T) {
	runWithPool(t, func(t *testing.T, _ *Pool, acquire func(Owner, int64) *testLease) {
		oldest := acquire(Anonymous, 5)
		time.Sleep(time.Second)
		newer := acquire(Anonymous, 5)
		time.Sleep(time.Minute)
		acquire(Anonymous, 5)
		requireEviction(t, oldest, true)
		requireEviction(t, newer, false)
	})
}

func TestAmountAboveTheShareIsEvictedOnceItStalls(t *testing.T) {
	runWithPool(t, func(t *testing.T, _ *Pool, acquire func(Owner, int64) *testLease) {
		granted, anonymous := acquire(firstOwner, 0), acquire(Anonymous, 0)
		granted.SetAmount(70)
		anonymous.SetAmount(11)
		requireEviction(t, anonymous, true)
		time.Sleep(time.Minute)
		requireEviction(t, granted, false)
		granted.RestartDeadline()
		time.Sleep(testDeadline.Grace + sweepInterval)
		requireEviction(t, granted, true)
	})
}

func TestTransfersOfOneConnectionNeedTheMinimumRateOnlyTogether(t *testing.T) {
	runWithPool(t, func(t *testing.T, pool *Pool, _ func(Owner, int64) *testLease) {
		var connectionBytes atomic.Int64
		waiting := &testLease{}
		waiting.Lease = pool.NewLease(firstOwner, testDeadline, func() { waiting.wasEvicted.Store(true) })
		waiting.ShareProgress(&connectionBytes)
		testutil.RequireNoError(t, waiting.TryAcquire(1))
		defer waiting.Release()
		waiting.ExtendDeadline(0)
		for range 2 * testDeadline.Timeout / time.Second {
			connectionBytes.Add(2 * MinBytesPerSecond)
			time.Sleep(time.Second)
		}
		requireEviction(t, waiting, false)
		connectionBytes.Add(1 << 30)
		time.Sleep(testDeadline.Timeout + 2*sweepInterval + time.Second)
		requireEviction(t, waiting, true)
	})
}
