package main

import (
	"fmt"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

// usage is what the process has consumed until time.
type usage struct {
	time                            time.Time
	resources                       unix.Rusage
	allocatedBytes, allocationCount uint64
}

func readUsage() (result usage) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/allocs:objects"}}
	metrics.Read(samples)
	requireNoError(unix.Getrusage(unix.RUSAGE_SELF, &result.resources))
	result.time, result.allocatedBytes, result.allocationCount = time.Now(), samples[0].Value.Uint64(), samples[1].Value.Uint64()
	return result
}

// formatUsage divides the usage from start to end among groupCount groups. Linux counts a page that is populated ahead as a fault.
func formatUsage(start, end usage, groupCount, eventsPerGroup int) string {
	before, after := &start.resources, &end.resources
	groups, events := float64(groupCount), float64(groupCount*eventsPerGroup)
	user, system := float64(after.Utime.Nano()-before.Utime.Nano())/1e3/events, float64(after.Stime.Nano()-before.Stime.Nano())/1e3/events
	return fmt.Sprintf("us/event %5.2f system %4.2f faults %5.3f events/s %6.0f | per group: switches %4.1f allocations %4.0f kB %3.0f",
		user+system, system, float64(after.Minflt-before.Minflt)/events, events/end.time.Sub(start.time).Seconds(),
		float64(after.Nvcsw+after.Nivcsw-before.Nvcsw-before.Nivcsw)/groups,
		float64(end.allocationCount-start.allocationCount)/groups, float64(end.allocatedBytes-start.allocatedBytes)/1e3/groups)
}
