package client

import (
	"testing"
	"time"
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
