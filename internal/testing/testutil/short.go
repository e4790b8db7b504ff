package testutil

import "testing"

// SkipIfShort omits a test from `go test -short`. It is for tests that take about a second or more.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too slow for -short")
	}
}
