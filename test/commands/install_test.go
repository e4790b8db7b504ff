package commands

import (
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// runTool runs a program in directory with further environment variables, and returns its standard output.
func runTool(t *testing.T, directory string, environment []string, argv ...string) string {
	t.Helper()
	var stderr strings.Builder
	command := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), environment...), &stderr
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%q: %v\n%s%s", argv, err, output, &stderr)
	}
	return string(output)
}

// publishWorkingTree commits the module's files to a new git repository, and returns the commit
// and the environment in which the go command fetches the module from there.
func publishWorkingTree(t *testing.T) (commit string, environment []string) {
	repository := filepath.Join(t.TempDir(), "chainlog.git")
	environment = []string{
		"GOPRIVATE=" + path.Dir(harness.ModulePath), "GOWORK=off",
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://" + repository + ".insteadOf", "GIT_CONFIG_VALUE_0=https://" + harness.ModulePath,
		"GIT_ALLOW_PROTOCOL=file",
	}
	git := []string{"git", "-c", "user.name=test", "-c", "user.email=test@example.com", "-c", "commit.gpgsign=false", "--git-dir", repository, "--work-tree", "."}
	runTool(t, "", nil, "git", "init", "--quiet", "--bare", repository)
	runTool(t, harness.GetModuleRoot(), nil, append(git, "add", "--all")...)
	runTool(t, harness.GetModuleRoot(), nil, append(git, "commit", "--quiet", "--message", "Snapshot")...)
	return strings.TrimSpace(runTool(t, "", nil, append(git, "rev-parse", "HEAD")...)), environment
}

// useTemporaryModuleCache keeps the throwaway version out of the user's module cache, which then
// serves the dependencies as a proxy, so that the test uses no network.
func useTemporaryModuleCache(t *testing.T) []string {
	moduleCache := strings.TrimSpace(runTool(t, "", nil, "go", "env", "GOMODCACHE"))
	return []string{
		"GOMODCACHE=" + t.TempDir(), "GOFLAGS=-mod=mod -modcacherw -trimpath", "GOSUMDB=off",
		"GOPROXY=file://" + filepath.Join(moduleCache, "cache", "download"),
	}
}

func TestInstalledBinaryAndASeparateModuleRunTheMainJob(t *testing.T) {
	testutil.SkipIfShort(t)
	if !testutil.IsCI() {
		t.Skip("it compiles every dependency again; set CI=true to run it")
	}
	t.Parallel()
	commit, environment := publishWorkingTree(t)
	binaryDirectory, directory := t.TempDir(), t.TempDir()
	environment = append(append(environment, useTemporaryModuleCache(t)...), "GOBIN="+binaryDirectory)
	runTool(t, directory, environment, "go", "install", harness.ModulePath+"/cmd/chainlog@"+commit)
	executable := filepath.Join(binaryDirectory, "chainlog")
	if version := runTool(t, directory, nil, executable, "version"); !strings.Contains(version, commit[:12]) {
		t.Errorf("the version is %q, expected it to name commit %s", version, commit)
	}
	if err := os.CopyFS(directory, os.DirFS(filepath.Join(harness.GetModuleRoot(), "examples", "parcels"))); err != nil {
		t.Fatal(err)
	}
	runTool(t, directory, environment, "go", "mod", "init", "example.com/application")
	runTool(t, directory, environment, "go", "get", harness.ModulePath+"@"+commit)
	runTool(t, directory, environment, "go", "build", "-o", "application", ".")

	startDev(t, executable, directory)
	if output := runTool(t, directory, nil, "./application"); !strings.Contains(output, "in depot north: [parcel-1]") {
		t.Errorf("the application printed %q, expected its own event", output)
	}
	if err := os.WriteFile(filepath.Join(directory, "events.jsonl"), []byte(harness.FormatEvents("parcel", 2)), 0o600); err != nil {
		t.Fatal(err)
	}
	runTool(t, directory, nil, executable, "append", "NLRTM", "events.jsonl")
	if row := runTool(t, directory, nil, executable, "get", "NLRTM", "parcel-1", "--json"); !strings.Contains(row, `"event_count":2`) {
		t.Errorf("the custody view answered %s, expected the application's event and the command's", row)
	}
}
