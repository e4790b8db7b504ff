package node

import (
	"runtime"
	"syscall"
	"time"
)

// ReadCPUTime returns the CPU time that the process has used. A simulation in virtual time replaces it.
var ReadCPUTime = func() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// cpuMeter holds the clocks at the last measurement.
type cpuMeter struct {
	measuredAt time.Time
	cpuTime    time.Duration
}

// measureUtilization returns the share of its cores, from 0 to 1, that the process has used since the last measurement.
func (m *cpuMeter) measureUtilization() float64 {
	previous := *m
	*m = cpuMeter{time.Now(), ReadCPUTime()}
	availableTime := max(m.measuredAt.Sub(previous.measuredAt), 1) * time.Duration(runtime.GOMAXPROCS(0))
	return min(float64(m.cpuTime-previous.cpuTime)/float64(availableTime), 1)
}
