package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/test/harness"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const architecturePath = "docs/architecture.md"

// purePackages compute verdicts, which must not depend on a file, a socket or another process.
var purePackages = []string{"entry", "proof", "internal/authority", "internal/registry", "verifier", "internal/snapshot", "internal/server/replica"}

var inputOutputPackages = []string{"os", "os/exec", "net", "net/http", "syscall"}

// listImports returns the imports of each package, by its path within the module.
func listImports(t *testing.T) map[string][]string {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, harness.ModulePath+"/...").Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	imports := make(map[string][]string)
	for line := range strings.Lines(string(output)) {
		fields := strings.Fields(line)
		if name, found := strings.CutPrefix(fields[0], harness.ModulePath+"/"); found {
			imports[name] = fields[1:]
		}
	}
	return imports
}

// readImportOrder returns the directories in the first column of the architecture's package table.
func readImportOrder(t *testing.T) (directories []string) {
	document, err := os.ReadFile(filepath.Join("..", architecturePath))
	testutil.RequireNoError(t, err)
	_, section, _ := strings.Cut(string(document), "## Packages")
	for line := range strings.Lines(section) {
		if row, isRow := strings.CutPrefix(line, "| `"); isRow {
			firstColumn, _, _ := strings.Cut(row, "` |")
			directories = append(directories, strings.Split(firstColumn, "`, `")...)
		}
	}
	return directories
}

func TestPackagesImportOnlyEarlierPackages(t *testing.T) {
	importOrder := readImportOrder(t)
	for _, directory := range importOrder {
		if _, err := os.Stat(filepath.Join("..", directory)); err != nil {
			t.Errorf("%s lists %s: %v", architecturePath, directory, err)
		}
	}
	getRank := func(name string) int {
		if rank := slices.Index(importOrder, name); rank >= 0 {
			return rank
		}
		return slices.IndexFunc(importOrder, func(listed string) bool { return strings.HasPrefix(name, listed+"/") })
	}
	for name, imports := range listImports(t) {
		rank := getRank(name)
		if rank < 0 {
			t.Errorf("package %s is missing from the table in %s", name, architecturePath)
			continue
		}
		for _, path := range imports {
			if imported, found := strings.CutPrefix(path, harness.ModulePath+"/"); found && getRank(imported) > rank {
				t.Errorf("%s imports %s, which follows it in %s", name, imported, architecturePath)
			}
		}
	}
}

func TestPurePackagesImportNoInputOrOutput(t *testing.T) {
	imports := listImports(t)
	for _, name := range purePackages {
		for _, path := range imports[name] {
			if slices.Contains(inputOutputPackages, path) {
				t.Errorf("%s imports %s", name, path)
			}
		}
	}
}
