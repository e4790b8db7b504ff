package bench

import (
	"math"
	"testing"
	"time"
)

// reportSlowIntervals returns the report of 10 s with an event in each millisecond. An event takes
// 5 ms, unless it is in one of intervals, which are in milliseconds: then it fails or takes 50 ms.
func reportSlowIntervals(fault Fault, isFailing bool, intervals ...[2]int64) *Report {
	plan := newPlan(Workload{Connections: 1, Rate: 1000, Duration: 10 * time.Second, EventsPerEntry: 1}, nameShards(1, countryCodes))
	plan.addLocalWorkers(0)
	writer := &writerResult{FailuresByStep: map[time.Duration]uint64{}}
	for millisecond := range int64(10000) {
		event := sample{Index: uint64(millisecond), ScheduledMicroseconds: 1000 * millisecond, AckMicroseconds: 5000}
		for _, interval := range intervals {
			if millisecond >= interval[0] && millisecond < interval[1] {
				event.AckMicroseconds = 50000
			}
		}
		if isFailing && event.AckMicroseconds > 5000 {
			writer.FailuresByStep[(time.Duration(millisecond)*time.Millisecond).Truncate(recoveryStep)]++
		} else {
			writer.Samples = append(writer.Samples, event)
		}
	}
	return mergeResults(plan, ReportOptions{Fault: fault}, []*workerResult{{Writers: []*writerResult{writer}}})
}

func TestRecoveryEndsWithTheFirstNormalSecond(t *testing.T) {
	exact, lowerBound := Fault{Time: 5 * time.Second}, Fault{Time: 2 * time.Second, IsLowerBound: true}
	for name, testCase := range map[string]struct {
		report   *Report
		expected *float64
	}{
		"no fault":           {reportSlowIntervals(Fault{}, false, [2]int64{5000, 5400}), nil},
		"no effect":          {reportSlowIntervals(exact, false), new(0.0)},
		"slow events":        {reportSlowIntervals(exact, false, [2]int64{5000, 5400}), new(400.0)},
		"failed events":      {reportSlowIntervals(exact, true, [2]int64{5000, 7000}), new(2000.0)},
		"second stall":       {reportSlowIntervals(exact, false, [2]int64{5000, 5400}, [2]int64{6000, 6200}), new(1200.0)},
		"unrelated stall":    {reportSlowIntervals(exact, false, [2]int64{5000, 5400}, [2]int64{8000, 8200}), new(400.0)},
		"no recovery":        {reportSlowIntervals(exact, true, [2]int64{5000, 10000}), nil},
		"unknown fault time": {reportSlowIntervals(lowerBound, true, [2]int64{5000, 5400}, [2]int64{6000, 6200}), new(1200.0)},
	} {
		// A normal window may have 1% of slow events, which is one step at each end.
		actual := testCase.report.RecoveryTime
		if (actual == nil) != (testCase.expected == nil) {
			t.Errorf("%s: a recovery time is present: %t, expected the opposite", name, actual != nil)
		} else if actual != nil && math.Abs(*actual-*testCase.expected) > 20 {
			t.Errorf("%s: the recovery took %.0f ms, expected %.0f", name, *actual, *testCase.expected)
		}
	}
}
