package testutil

import (
	"strings"
	"testing"
)

// ExpectFailure marks the test of a known issue in docs/known-issues.md. err is the result of checking the
// correct behavior. The test passes only if err contains expectedText, so it fails for any other
// error, and once the issue is fixed.
func ExpectFailure(t testing.TB, expectedText string, err error) {
	t.Helper()
	switch {
	case err == nil:
		t.Fatalf("the expected failure %q did not occur; assert the correct behavior and remove the known issue from the README", expectedText)
	case !strings.Contains(err.Error(), expectedText):
		t.Fatalf("the error does not contain the expected failure %q: %v", expectedText, err)
	}
	t.Logf("expected failure: %v", err)
}
