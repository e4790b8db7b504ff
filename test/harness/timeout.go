package harness

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// RepeatWithLongerTimeouts tests an operation that is expected to fail only when its timeout passes. On a
// busy machine a short timeout can pass at an earlier step, with another error. So an attempt that
// used most of its timeout and returned a mismatch is repeated with twice the timeout, up to Timeout.
// An attempt must end the test itself if the operation succeeds.
func RepeatWithLongerTimeouts(t testing.TB, initialTimeout time.Duration, attempt func(timeout time.Duration) (mismatch error)) {
	t.Helper()
	for timeout := initialTimeout; ; timeout *= 2 {
		startTime := time.Now()
		mismatch := attempt(timeout)
		if mismatch == nil {
			return
		}
		if time.Since(startTime) < timeout/2 || 2*timeout > Timeout {
			t.Fatalf("with a timeout of %s: %v", timeout, mismatch)
		}
	}
}

// Failure describes how a command must fail.
type Failure struct {
	ExitCode int
	// Texts must each be in the standard output or error, and ExcludedTexts in neither.
	Texts, ExcludedTexts []string
}

// RequireFailureAtTimeout runs a command with the --timeout values of RepeatWithLongerTimeouts.
func (c *Cluster) RequireFailureAtTimeout(initialTimeout time.Duration, expected Failure, stdin string, arguments ...string) {
	c.t.Helper()
	RepeatWithLongerTimeouts(c.t, initialTimeout, func(timeout time.Duration) error {
		result := c.Run(stdin, slices.Concat(arguments, []string{"--timeout", timeout.String()})...)
		if result.ExitCode == 0 {
			c.t.Fatalf("expected the failure %+v: %s", expected, result)
		}
		isPrinted := func(text string) bool { return strings.Contains(result.Stdout+result.Stderr, text) }
		isMissing := func(text string) bool { return !isPrinted(text) }
		if result.ExitCode != expected.ExitCode || slices.ContainsFunc(expected.Texts, isMissing) || slices.ContainsFunc(expected.ExcludedTexts, isPrinted) {
			return fmt.Errorf("expected the failure %+v: %s", expected, result)
		}
		return nil
	})
}

// NewRefusal returns the Failure of a command that exits with 3 and prints code.
func NewRefusal(code entry.Code) Failure {
	return Failure{ExitCode: 3, Texts: []string{fmt.Sprintf(`"code":%q`, code)}}
}
