package promises

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/test/promises/checker"
)

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// README.md names a test as `DIRECTORY.TestName`, or as `TestName` if it is in this package.
func TestDocumentsNameEveryPromiseAndOnlyTestsThatExist(t *testing.T) {
	guarantees := readFile(t, filepath.Join(harness.GetModuleRoot(), "docs", "reference", "guarantees.md"))
	document := readFile(t, "README.md")
	for _, promise := range checker.Promises {
		if !strings.Contains(guarantees, "(`"+string(promise)+"`)\n") {
			t.Errorf("docs/reference/guarantees.md has no section for %s", promise)
		}
		_, section, _ := strings.Cut(document, "### `"+string(promise)+"`\n")
		if section, _, _ = strings.Cut(section, "\n#"); !strings.Contains(section, "Test") {
			t.Errorf("README.md has no section for %s that names a test", promise)
		}
	}
	for _, match := range regexp.MustCompile(`(?:([\w/]+)\.)?(Test[A-Z]\w+)`).FindAllStringSubmatch(document, -1) {
		directory, name := "test/promises", match[2]
		if match[1] != "" {
			directory = match[1]
		}
		paths, _ := filepath.Glob(filepath.Join(harness.GetModuleRoot(), directory, "*_test.go")) // No match fails the test.
		var sources strings.Builder
		for _, path := range paths {
			sources.WriteString(readFile(t, path))
		}
		if !strings.Contains(sources.String(), "\nfunc "+name+"(") {
			t.Errorf("README.md names %s, which is not a test in %s", name, directory)
		}
	}
}

func TestCheckerImportsNoPackageOfTheProduct(t *testing.T) {
	const modulePath = "github.com/ridgeway-exchange/chainlog/"
	output, err := exec.Command("go", "list", "-deps", "./checker").Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	for _, path := range strings.Fields(string(output)) {
		if strings.HasPrefix(path, modulePath) && !strings.HasPrefix(path, modulePath+"test/promises/") {
			t.Errorf("the checker depends on %s", path)
		}
	}
}
