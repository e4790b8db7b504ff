package testutil

import (
	"sync"
	"testing"
	"time"
)

// Without LimitProcessors, this test crashes the race detector.
func TestConcurrentExpiredTimersOfABubbleAllFire(t *testing.T) {
	const goroutineCount, timerCount = 8, 2000
	RunBubble(t, func(t *testing.T) {
		var group sync.WaitGroup
		startTime := time.Now()
		for range goroutineCount {
			group.Go(func() {
				for range timerCount {
					fired := make(chan struct{})
					time.AfterFunc(0, func() { close(fired) })
					<-fired
					<-time.After(0)
				}
			})
		}
		if group.Wait(); time.Since(startTime) != 0 {
			t.Errorf("the timers took %s of virtual time, expected none", time.Since(startTime))
		}
	})
}
