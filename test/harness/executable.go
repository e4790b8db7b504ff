package harness

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

// Result is what a command printed, and how it exited.
type Result struct {
	Arguments      []string
	ExitCode       int
	Stdout, Stderr string
}

// String describes the result for a failure message.
func (r Result) String() string {
	return fmt.Sprintf("chainlog %s exited with %d\nstdout: %.4000s\nstderr: %.4000s", strings.Join(r.Arguments, " "), r.ExitCode, r.Stdout, r.Stderr)
}

// Run runs chainlog with stdin as its standard input. It may be called from any goroutine.
func Run(t testing.TB, stdin string, arguments ...string) Result {
	t.Helper()
	return runExecutable(t, GetExecutable(t), stdin, arguments...)
}

func runExecutable(t testing.TB, executable, stdin string, arguments ...string) Result {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(stdin), &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		t.Errorf("run chainlog %q: %v", arguments, err)
	}
	result := Result{arguments, command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
	if strings.Contains(result.Stderr, dataRaceWarning) {
		t.Errorf("data race: %s", result)
	}
	return result
}

// RequireExitCode ends the test unless the command exited with expected.
func (r Result) RequireExitCode(t testing.TB, expected int) Result {
	t.Helper()
	if r.ExitCode != expected {
		t.Fatalf("expected exit code %d: %s", expected, r)
	}
	return r
}

// DecodeLines decodes each line of the command's standard output as JSON.
func DecodeLines[T any](t testing.TB, result Result) []T {
	t.Helper()
	var values []T
	for line := range strings.Lines(result.Stdout) {
		var value T
		if err := json.Unmarshal([]byte(line), &value); err != nil {
			t.Fatalf("line %q is not the expected JSON: %v\n%s", line, err, result)
		}
		values = append(values, value)
	}
	return values
}

// DecodeLine decodes the only line of the command's standard output as JSON.
func DecodeLine[T any](t testing.TB, result Result) T {
	t.Helper()
	values := DecodeLines[T](t, result)
	if len(values) != 1 {
		t.Fatalf("expected one line of output: %s", result)
	}
	return values[0]
}
