package fanout

import (
	"fmt"
	"testing"
	"time"
)

// measureViewEgress publishes pages for duration, and returns their positions and the bytes that all views sent.
func (s *simulation) measureViewEgress(duration time.Duration) (positions []uint64, byteCount int) {
	for _, view := range s.views {
		byteCount -= view.GetSentBytes()
	}
	positions = s.publishPages(duration)
	for _, view := range s.views {
		byteCount += view.GetSentBytes()
	}
	return positions, byteCount
}

func TestReturningReplicaDelaysNoView(t *testing.T) {
	const window = 500 * time.Millisecond
	for _, count := range []int{19, viewCount} {
		t.Run(fmt.Sprint(count, " views"), func(t *testing.T) {
			runSimulation(t, count, func(s *simulation) {
				_, normalBytes := s.measureViewEgress(window)
				s.replicas[0].stop()
				s.publishPages(12 * time.Second)
				returned := s.startProcess(s.replicas[0].Machine, 0, true)
				defer returned.stop()
				var positions []uint64
				var maxEgressRatio float64
				for range 10 {
					published, byteCount := s.measureViewEgress(window)
					positions, maxEgressRatio = append(positions, published...), max(maxEgressRatio, float64(byteCount)/float64(normalBytes))
				}
				if t.Logf("peak egress of the views: %.2f times normal", maxEgressRatio); maxEgressRatio > 1.25 {
					t.Error("expected a peak egress of at most 1.25 times normal")
				}
				// The returned replica's stripes must now replace those of another.
				s.replicas[1].stop()
				s.requireUnnoticedFault()
				s.requireMaxDelay(stripedDelay, positions)
			})
		})
	}
}
