package bench

import "time"

const (
	// recoveryStep is the resolution of the recovery time.
	recoveryStep = 10 * time.Millisecond
	// Latency is normal in a window whose p99 is at most normalLatencyFactor times that before the fault.
	normalLatencyFactor = 2
	normalWindow        = time.Second
)

// Fault dates a failure of the busiest shard, from the start of the measurement. The zero value is none.
type Fault struct {
	Time time.Duration
	// IsLowerBound means that the fault may be later: where the latency last left its normal range
	// before the slowest event.
	IsLowerBound bool
}

// eventLatency stands for weight events that were scheduled at the same time.
type eventLatency struct {
	scheduledAt, latency time.Duration
	weight               uint64
}

// computeRecoveryTime returns the milliseconds from fault to the start of the first window whose
// events had normal latency, or nil if the measurement of the given duration has none.
func computeRecoveryTime(events []eventLatency, fault Fault, duration time.Duration) *float64 {
	baseline, slowest := histogram{}, eventLatency{scheduledAt: fault.Time}
	for _, event := range events {
		if event.scheduledAt < fault.Time {
			// The events that were in flight at the fault are not normal.
			if event.latency < fault.Time-event.scheduledAt {
				baseline.addLatency(event.latency, event.weight)
			}
		} else if fault.IsLowerBound && event.latency > slowest.latency {
			slowest = event
		}
	}
	normalP99 := baseline.getQuantile(0.99)
	if normalP99 == nil {
		return nil
	}
	stepCount, windowSteps := int(duration/recoveryStep), int(min(normalWindow, duration/4)/recoveryStep)
	totalCounts, slowCounts := make([]uint64, stepCount+1), make([]uint64, stepCount+1)
	for _, event := range events {
		step := event.scheduledAt / recoveryStep
		if totalCounts[step] += event.weight; convertToMilliseconds(event.latency) > *normalP99*normalLatencyFactor {
			slowCounts[step] += event.weight
		}
	}
	isNormalFrom := func(firstStep int) bool {
		var totalCount, slowCount uint64
		for step := max(firstStep, 0); step < firstStep+windowSteps; step++ {
			totalCount, slowCount = totalCount+totalCounts[step], slowCount+slowCounts[step]
		}
		return 100*slowCount <= totalCount
	}
	firstStep := int(slowest.scheduledAt / recoveryStep)
	for endStep := firstStep; endStep+windowSteps <= stepCount; endStep++ {
		if isNormalFrom(endStep) {
			for firstStep > int(fault.Time/recoveryStep) && !isNormalFrom(firstStep-windowSteps) {
				firstStep--
			}
			return new(convertToMilliseconds(time.Duration(endStep-firstStep) * recoveryStep))
		}
	}
	return nil
}
