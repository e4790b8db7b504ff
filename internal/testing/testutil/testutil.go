// Package testutil holds the assertions and waits that the tests of several packages share.
package testutil

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// WaitTimeout bounds WaitUntil. Only a test that fails reaches it.
	WaitTimeout  = time.Minute
	pollInterval = 200 * time.Microsecond
)

// TB is the part of testing.TB that rapid.T has too.
type TB interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// RequireCode ends the test unless err has the expected code.
func RequireCode(t TB, err error, expected entry.Code) {
	t.Helper()
	if actual := entry.GetCode(err); actual != expected {
		t.Fatalf("code is %q (%v), expected %q", actual, err, expected)
	}
}

// Must returns value, and panics if err is not nil.
func Must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// WaitUntil polls condition, and ends the test if it is still false after WaitTimeout.
func WaitUntil(t TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(WaitTimeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %s waiting until %s", WaitTimeout, description)
		}
	}
}
