// Package harness builds the chainlog binary once, starts clusters of real processes, and runs
// commands against them. The package's TestMain must call Main.
package harness

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/rogpeppe/go-internal/lockedfile"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// ModulePath starts the import path of every package of the project.
const ModulePath = "github.com/ridgeway-exchange/chainlog"

var buildDirectory string

// Main runs the package's tests. Unless testutil.BuildDirectoryVariable is set, their binaries go to a
// temporary directory.
func Main(m *testing.M) {
	if buildDirectory = os.Getenv(testutil.BuildDirectoryVariable); buildDirectory == "" {
		buildDirectory = testutil.Must(os.MkdirTemp("", "chainlog-build-"))
		defer os.RemoveAll(buildDirectory) //nolint:errcheck // A leftover temporary file harms no test.
	}
	if err := os.Setenv("GORACE", testutil.RaceDetectorOptions); err != nil {
		panic(err)
	}
	m.Run()
}

// GetModuleRoot returns the directory of go.mod.
func GetModuleRoot() string {
	_, file, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(file), "..", "..")
}

// IsRaceEnabled reports whether the tests, and so the binary, use the race detector.
func IsRaceEnabled() bool { return testutil.IsRaceEnabled() }

// listSources makes a change to any source file invalidate a cached test result, since the test cache
// sees only what this process reads.
var listSources = sync.OnceValue(func() error {
	return filepath.WalkDir(GetModuleRoot(), func(_ string, file fs.DirEntry, err error) error {
		if err == nil && file.IsDir() && (strings.HasPrefix(file.Name(), ".") || file.Name() == "node_modules") {
			return fs.SkipDir
		}
		return err
	})
})

// BuildOnce returns the path of the file called name in the build directory. It first calls build, unless
// a test of any process that shares this directory has already created the file. With -short it skips the test.
func BuildOnce(t testing.TB, name string, build func(path string) error) string {
	t.Helper()
	testutil.SkipIfShort(t)
	if buildDirectory == "" {
		t.Fatal("TestMain did not call harness.Main")
	}
	testutil.RequireNoError(t, listSources())
	path := filepath.Join(buildDirectory, name)
	unlock, err := lockedfile.MutexAt(path + ".lock").Lock()
	testutil.RequireNoError(t, err)
	defer unlock()
	if _, err = os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		err = build(path)
	}
	if err != nil {
		t.Fatalf("build %s: %v", name, err)
	}
	return path
}

// BuildExecutable builds the chainlog binary at path, with further flags of go build.
func BuildExecutable(path string, flags ...string) error {
	build := exec.Command("go", slices.Concat([]string{"build", "-buildvcs=false", fmt.Sprintf("-race=%t", IsRaceEnabled()), "-o", path}, flags, []string{"./cmd/chainlog"})...)
	build.Dir = GetModuleRoot()
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	return nil
}

// GetExecutable is BuildOnce for the chainlog binary.
func GetExecutable(t testing.TB) string {
	t.Helper()
	return BuildOnce(t, "chainlog", func(path string) error { return BuildExecutable(path) })
}
