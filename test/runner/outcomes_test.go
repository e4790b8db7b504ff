package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// runModule runs the tests of a module that has one passing test, and source as the file fileName of another package.
func runModule(t *testing.T, fileName, source string) (report string, err error) {
	t.Chdir(t.TempDir())
	for path, content := range map[string]string{
		"go.mod":                  "module example.test\n\ngo 1.26\n",
		"passing/passing_test.go": `package passing; import "testing"; func TestPasses(*testing.T) {}`,
		"other/" + fileName:       "package other\n" + source,
	} {
		testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	jobs, err := planner{options{packagePatterns: []string{"./..."}}, t.TempDir()}.listInitialJobs(t.Context())
	testutil.RequireNoError(t, err)
	results := queue{coreCount: 2, executeJob: executeJob, onResult: func(result) {}}.runJobs(t.Context(), jobs)
	var output strings.Builder
	err = printReport(&output, results, 0)
	return output.String(), err
}

func TestEveryKindOfFailureFailsTheRun(t *testing.T) {
	testutil.SkipIfShort(t)
	const testFile = "other_test.go"
	const timeoutSource = `import ("flag"; "testing"; "time")
		func TestMain(m *testing.M) { flag.Parse(); flag.Set("test.timeout", "1ms"); m.Run() }
		func TestA(*testing.T) { time.Sleep(time.Hour) }`
	for name, test := range map[string]struct{ fileName, source, failedJob string }{
		"failed test":       {testFile, `import "testing"; func TestA(t *testing.T) { t.Fail() }`, "other TestA"},
		"panic":             {testFile, `import "testing"; func TestA(*testing.T) { panic(1) }`, "other TestA"},
		"timeout":           {testFile, timeoutSource, "other TestA"},
		"exit code 0":       {testFile, `import ("os"; "testing"); func TestA(*testing.T) { os.Exit(0) }`, "other TestA"},
		"fuzz seed":         {testFile, `import "testing"; func FuzzA(f *testing.F) { f.Add(1); f.Fuzz(func(t *testing.T, _ int) { t.Fail() }) }`, "other FuzzA"},
		"example":           {testFile, "func Example() {\n// Output: 1\n}", "other Example"},
		"panic in init":     {testFile, `func init() { panic(1) }`, "list other"},
		"invalid test":      {testFile, `var _ = undefined`, "link other"},
		"invalid, untested": {"other.go", `var _ = undefined`, "compile the packages without tests"},
	} {
		t.Run(name, func(t *testing.T) {
			report, err := runModule(t, test.fileName, test.source)
			if err == nil || !strings.Contains(report, "FAIL "+test.failedJob+":") || !strings.Contains(report, "\n1 tests passed") {
				t.Errorf("the run returned %v, expected one passed test and a failure of %q:\n%s", err, test.failedJob, report)
			}
		})
	}
}
