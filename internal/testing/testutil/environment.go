package testutil

import (
	"os"
	"testing"
)

const (
	// BuildDirectoryVariable names the environment variable with a directory in which test processes share
	// their builds of chainlog.
	BuildDirectoryVariable = "CHAINLOG_TEST_BUILD_DIRECTORY"
	// RaceDetectorOptions is the value of GORACE. By default, a program sleeps for a second before it exits.
	RaceDetectorOptions = "atexit_sleep_ms=0"
)

// IsCI reports whether the environment variable CI is set.
func IsCI() bool { return os.Getenv("CI") != "" }

// RequirePrerequisite ends the test if err, from using a tool or a kernel feature, is not nil.
// In CI the test fails, and elsewhere it is skipped.
func RequirePrerequisite(t testing.TB, prerequisite string, err error) {
	t.Helper()
	if err == nil {
		return
	}
	if IsCI() {
		t.Fatalf("the test needs %s: %v", prerequisite, err)
	}
	t.Skipf("the test needs %s: %v", prerequisite, err)
}
