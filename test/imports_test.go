package test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const modulePath = "github.com/ridgeway-exchange/chainlog"

// importOrder lists every package. Outside its tests, a package imports only packages before it.
// A package that is not listed has the rank of its nearest listed parent, and may import it.
var importOrder = []string{
	"internal/signature/ifma",
	"internal/signature",
	"internal/batchhash",
	"internal/codec",
	"entry",
	"proof",
	"internal/authority",
	"internal/registry",
	"verifier",
	"epcis",
	"internal/testutil",
	"internal/logtest",
	"internal/fileutil",
	"internal/wait",
	"internal/api",
	"internal/transport",
	"internal/snapshot",
	"internal/tombstonecache",
	"client",
	"internal/fakecluster",
	"internal/relay",
	"internal/rowstore",
	"internal/viewsource",
	"view",
	"custody",
	"internal/viewservice",
	"internal/wal",
	"internal/storage/index",
	"internal/storage",
	"internal/backup",
	"internal/replica",
	"internal/simulation",
	"internal/readservice",
	"internal/snapshotstore",
	"internal/witness",
	"internal/node",
	"internal/audit",
	"internal/jsonlines",
	"internal/provision",
	"internal/operator",
	"internal/devcluster",
	"internal/bench",
	"cmd/chainlog",
	"examples",
	"test",
}

// purePackages compute verdicts, which must not depend on a file, a socket or another process.
var purePackages = []string{"entry", "proof", "internal/authority", "internal/registry", "verifier", "internal/snapshot", "internal/replica"}

var inputOutputPackages = []string{"os", "os/exec", "net", "net/http", "syscall"}

// listImports returns the imports of each package, by its path within the module.
func listImports(t *testing.T) map[string][]string {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, modulePath+"/...").Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	imports := make(map[string][]string)
	for line := range strings.Lines(string(output)) {
		fields := strings.Fields(line)
		if name, found := strings.CutPrefix(fields[0], modulePath+"/"); found {
			imports[name] = fields[1:]
		}
	}
	return imports
}

func getImportRank(name string) int {
	return slices.IndexFunc(importOrder, func(listed string) bool { return name == listed || strings.HasPrefix(name, listed+"/") })
}

func TestPackagesImportOnlyEarlierPackages(t *testing.T) {
	for name, imports := range listImports(t) {
		rank := getImportRank(name)
		if rank < 0 {
			t.Errorf("package %s is missing from importOrder", name)
			continue
		}
		for _, path := range imports {
			if imported, found := strings.CutPrefix(path, modulePath+"/"); found && getImportRank(imported) > rank {
				t.Errorf("%s imports %s, which follows it in importOrder", name, imported)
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
