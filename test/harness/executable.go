// Package harness builds the chainlog binary once for a test package, starts clusters of real
// processes, and runs commands against them. The package's TestMain must call Main.
package harness

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// ModulePath starts the import path of every package of the project.
const ModulePath = "github.com/ridgeway-exchange/chainlog"

var buildDirectory string

// Main runs the package's tests and deletes the binary afterwards.
func Main(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "chainlog-build-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory) //nolint:errcheck // A leftover temporary file harms no test.
	m.Run()
}

// GetModuleRoot returns the directory of go.mod.
func GetModuleRoot() string {
	_, file, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(file), "..", "..")
}

// IsRaceEnabled reports whether the tests, and so the binary, use the race detector.
func IsRaceEnabled() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

var buildExecutable = sync.OnceValues(func() (string, error) {
	if buildDirectory == "" {
		return "", errors.New("TestMain did not call harness.Main")
	}
	// The test cache sees only what this process reads. Listing the sources makes a change to
	// any of them invalidate a cached result.
	err := filepath.WalkDir(GetModuleRoot(), func(_ string, file fs.DirEntry, err error) error {
		if err == nil && file.IsDir() && (strings.HasPrefix(file.Name(), ".") || file.Name() == "node_modules") {
			return fs.SkipDir
		}
		return err
	})
	if err != nil {
		return "", err
	}
	path := filepath.Join(buildDirectory, "chainlog")
	if err := BuildExecutable(path); err != nil {
		return "", err
	}
	// By default, a program with the race detector sleeps for a second before it exits.
	return path, os.Setenv("GORACE", "atexit_sleep_ms=0")
})

// BuildExecutable builds the chainlog binary at path, with further flags of go build.
func BuildExecutable(path string, flags ...string) error {
	build := exec.Command("go", slices.Concat([]string{"build", "-buildvcs=false", fmt.Sprintf("-race=%t", IsRaceEnabled()), "-o", path}, flags, []string{"./cmd/chainlog"})...)
	build.Dir = GetModuleRoot()
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	return nil
}

// GetExecutable returns the path of the chainlog binary, which the first call builds. With -short it
// skips the test.
func GetExecutable(t testing.TB) string {
	t.Helper()
	testutil.SkipIfShort(t)
	path, err := buildExecutable()
	if err != nil {
		t.Fatalf("build chainlog: %v", err)
	}
	return path
}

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
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), GetExecutable(t), arguments...)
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
