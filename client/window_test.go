package client

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

func TestWindowGrowsAgainAfterTheLatencyHasRisen(t *testing.T) {
	const timeout = 300 * time.Millisecond
	w := window{size: restartWindow}
	w.observeSaved(time.Millisecond, timeout, 0)
	for range 100 {
		w.observeSaved(timeout/3, timeout, int(w.size)-1)
	}
	if w.size < restartWindow {
		t.Fatalf("size is %.1f at a constant latency, expected at least %d", w.size, restartWindow)
	}
}

func TestWindowFollowsTheCreditOfEachResponse(t *testing.T) {
	w := window{size: DefaultMaxPendingEntries, minLatency: 100 * time.Millisecond}
	results := []*api.AppendResult{{}}
	if w.setCredit(&api.AppendResponse{Results: results, CreditEntries: 20, CreditEntriesPerSecond: 500}); w.getLimit() != 70 {
		t.Errorf("the limit is %d, expected 70", w.getLimit())
	}
	if w.setCredit(&api.AppendResponse{IsSlow: true, MoveTo: "nl-2"}); w.getLimit() != 70 {
		t.Errorf("the limit after a slow replica's answer to a ping is %d, expected 70", w.getLimit())
	}
	if w.setCredit(&api.AppendResponse{Results: results}); w.getLimit() != DefaultMaxPendingEntries {
		t.Errorf("the limit without a credit is %d, expected %d", w.getLimit(), DefaultMaxPendingEntries)
	}
}

// measureRateWithJitter returns the entries a second of a backlog on an idle path that keeps their order. Each burst takes 20 ms and up to maxJitter.
func measureRateWithJitter(maxJitter, timeout time.Duration) int {
	const duration = 120 * time.Second
	type attempt struct{ sendTime, receiptTime time.Duration }
	var inFlight []attempt
	var now, lastReceiptTime time.Duration
	w, random, savedCount := window{size: restartWindow, credit: initialCredit}, rand.New(rand.NewPCG(1, 1)), 0
	for now < duration {
		latency := 20*time.Millisecond + time.Duration(random.Int64N(int64(maxJitter)))
		for len(inFlight) < w.getLimit() {
			lastReceiptTime = max(lastReceiptTime, now+latency)
			inFlight = append(inFlight, attempt{now, lastReceiptTime})
		}
		for now = inFlight[0].receiptTime; len(inFlight) > 0 && inFlight[0].receiptTime == now; savedCount++ {
			w.observeSaved(now-inFlight[0].sendTime, timeout, len(inFlight)-1)
			inFlight = inFlight[1:]
		}
	}
	return savedCount / int(duration.Seconds())
}

func TestJitterWithinTheTimeoutKeepsTheWindowOpen(t *testing.T) {
	const timeout, minRate = 750 * time.Millisecond, 300
	for _, maxJitter := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond} {
		rate := measureRateWithJitter(maxJitter, timeout)
		if t.Logf("a jitter of %s allows %d entries a second", maxJitter, rate); rate < minRate {
			t.Errorf("expected at least %d", minRate)
		}
	}
}
