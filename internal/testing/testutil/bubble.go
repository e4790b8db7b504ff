package testutil

import (
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

// processorLimit counts the tests that are under LimitProcessors.
var processorLimit struct {
	sync.Mutex
	testCount, originalCount int
}

// IsRaceEnabled reports whether the test binary uses the race detector.
func IsRaceEnabled() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// RunBubble is synctest.Test under LimitProcessors. Tests call it instead.
func RunBubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	LimitProcessors(t)
	synctest.Test(t, test)
}

// LimitProcessors sets GOMAXPROCS to 1 until t ends, if the race detector is enabled.
//
// In Go 1.26, the timers of a synctest bubble share one race context, and a goroutine runs an expired timer on its own
// thread. Two threads that do so at once crash the process. The detector finds races without parallel execution too.
func LimitProcessors(t *testing.T) {
	if !IsRaceEnabled() {
		return
	}
	processorLimit.Lock()
	defer processorLimit.Unlock()
	if processorLimit.testCount++; processorLimit.testCount == 1 {
		processorLimit.originalCount = runtime.GOMAXPROCS(1)
	}
	t.Cleanup(func() {
		processorLimit.Lock()
		defer processorLimit.Unlock()
		if processorLimit.testCount--; processorLimit.testCount == 0 {
			runtime.GOMAXPROCS(processorLimit.originalCount)
		}
	})
}
