package harness

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// Failure describes how a command must fail.
type Failure struct {
	ExitCode int
	// Texts must each be in the standard output or error, and ExcludedTexts in neither.
	Texts, ExcludedTexts []string
}

// RequireFailureAtTimeout runs a command with --timeout, and ends the test unless it fails as expected.
func (c *Cluster) RequireFailureAtTimeout(timeout time.Duration, expected Failure, stdin string, arguments ...string) {
	c.t.Helper()
	result := c.Run(stdin, slices.Concat(arguments, []string{"--timeout", timeout.String()})...)
	isPrinted := func(text string) bool { return strings.Contains(result.Stdout+result.Stderr, text) }
	isMissing := func(text string) bool { return !isPrinted(text) }
	if result.ExitCode != expected.ExitCode || slices.ContainsFunc(expected.Texts, isMissing) || slices.ContainsFunc(expected.ExcludedTexts, isPrinted) {
		c.t.Fatalf("expected the failure %+v: %s", expected, result)
	}
}

// NewRefusal returns the Failure of a command that exits with 3 and prints code.
func NewRefusal(code entry.Code) Failure {
	return Failure{ExitCode: 3, Texts: []string{fmt.Sprintf(`"code":%q`, code)}}
}

// RunBeforeTimeout is Run for a command that has its answer at once. It fails the test if the command waits out Timeout.
func (c *Cluster) RunBeforeTimeout(stdin string, arguments ...string) Result {
	c.t.Helper()
	startTime := time.Now()
	result := c.Run(stdin, arguments...)
	if elapsed := time.Since(startTime); elapsed >= Timeout {
		c.t.Errorf("the command took %s, expected an answer before its timeout: %s", elapsed, result)
	}
	return result
}
