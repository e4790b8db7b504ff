package client

import (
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
