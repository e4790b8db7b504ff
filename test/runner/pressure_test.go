package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestSaturatedQueueUsesHalfOfItsCores(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		startTime := time.Now()
		var endSeconds []float64
		q := queue{
			coreCount:   4,
			isSaturated: func() bool { return time.Since(startTime) < 3*time.Second },
			onResult:    func(result) { endSeconds = append(endSeconds, time.Since(startTime).Seconds()) },
			executeJob: func(_ context.Context, j job) result {
				time.Sleep(10 * time.Second)
				return result{job: j}
			},
		}
		q.runJobs(t.Context(), slices.Repeat([]job{{kind: kindUnitTest}}, 4))
		if expected := []float64{10, 10, 13, 13}; !slices.Equal(endSeconds, expected) {
			t.Errorf("the jobs ended after %v seconds, expected %v", endSeconds, expected)
		}
	})
}

func TestGaugeReportsThePressureOfTheLastInterval(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		gauge := pressureGauge{path: filepath.Join(t.TempDir(), "cpu")}
		if gauge.isSaturated() {
			t.Error("isSaturated returned true without a file")
		}
		for index, total := range []int{50_000_000, 50_900_000, 51_000_000} {
			testutil.RequireNoError(t, os.WriteFile(gauge.path, fmt.Appendf(nil, "some avg10=0.00 avg60=0.00 avg300=0.00 total=%d\n", total), 0o600))
			time.Sleep(time.Second)
			if expected := index == 1; gauge.isSaturated() != expected {
				t.Errorf("isSaturated returned %v at total=%d", !expected, total)
			}
		}
	})
}
