package testutil

import (
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
)

// IsRaceEnabled reports whether the test binary uses the race detector.
func IsRaceEnabled() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// RunSimulations is the TestMain of a package whose tests fire many timers in testing/synctest.
// It sets GOMAXPROCS to 1 if the race detector is enabled.
//
// In Go 1.26, all timers of a bubble share one race context, and a goroutine runs an expired timer on its own thread.
// Two threads that do so at once corrupt that context and crash the process (https://go.dev/issue/78156).
// The detector still finds races, because it compares synchronization events and needs no parallel execution.
func RunSimulations(m *testing.M) {
	if IsRaceEnabled() {
		runtime.GOMAXPROCS(1)
	}
	m.Run()
}
