package harness

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
)

// LatestRelease is the commit whose nodes can run beside this one's. It is the last that serves the feature levels below 4.
const LatestRelease = "8709d7a4c5f1"

// BuildRelease returns the chainlog binary of commit. It needs a checkout with that commit, unlike a source archive.
func BuildRelease(t testing.TB, commit string) string {
	t.Helper()
	testutil.SkipIfShort(t)
	git := []string{"-C", GetModuleRoot()}
	testutil.RequirePrerequisite(t, "git and commit "+commit, exec.Command("git", append(git, "cat-file", "-e", commit)...).Run())
	return BuildOnce(t, "chainlog-"+commit, func(path string) error {
		directory := t.TempDir()
		for _, command := range []*exec.Cmd{
			exec.Command("git", append(git, "archive", "--output", filepath.Join(directory, "source.tar"), commit)...),
			exec.Command("tar", "-xf", "source.tar"),
			exec.Command("go", "build", "-trimpath", "-buildvcs=false", "-o", path, "./cmd/chainlog"),
		} {
			command.Dir = directory
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("%s: %w\n%s", command, err, output)
			}
		}
		return nil
	})
}

// StartReleasedCluster is StartCluster with LatestRelease as the Executable of every process and command.
// options.FeatureLevel must be one that this release supports.
func StartReleasedCluster(t testing.TB, options devcluster.Options) *Cluster {
	t.Helper()
	executable := BuildRelease(t, LatestRelease)
	cluster := CreateCluster(t, options)
	cluster.SetExecutable(executable)
	// That release refuses the write-ahead logs of this one. A new log does not name its node.
	emptyLog := os.DirFS(createEmptyLog(t, executable))
	for _, process := range cluster.Nodes {
		directory := filepath.Join(process.DataDirectory, "wal")
		testutil.RequireNoError(t, os.RemoveAll(directory))
		testutil.RequireNoError(t, os.CopyFS(directory, emptyLog))
	}
	if err := cluster.StartProcesses(NewContext(t)); err != nil {
		t.Fatalf("start the cluster: %v", err)
	}
	return cluster
}

// createEmptyLog returns the directory of a write-ahead log that `init` of executable has written.
func createEmptyLog(t testing.TB, executable string) string {
	directory := t.TempDir()
	topology := provision.Topology{Country: "nl", ReplicaCount: 1, Shards: []string{"nl"}, Nodes: []provision.NodeSpec{{Name: "nl-1", Address: "127.0.0.1:1", FailureDomain: "a"}}}
	topologyPath := filepath.Join(directory, "topology.json")
	testutil.RequireNoError(t, os.WriteFile(topologyPath, testutil.Must(json.Marshal(topology)), 0o600))
	rootKey := logtest.NewSigner("root").GetPublicKey().String()
	runExecutable(t, executable, "", "init", topologyPath, "--directory", filepath.Join(directory, "exchange"), "--root-keys", rootKey, "--threshold", "1").RequireExitCode(t, 0)
	return filepath.Join(provision.GetNodeDirectory(filepath.Join(directory, "exchange"), "nl", "nl-1"), provision.DataDirectoryName, "wal")
}

// SetExecutable selects the binary of later commands, and of each process from its next start.
func (c *Cluster) SetExecutable(executable string) {
	c.Executable = executable
	for _, process := range slices.Concat(c.Nodes, c.Views) {
		process.Command[0] = executable
	}
}

// Migrate runs `upgrade migrate --adopt-holders` of this commit for each country, and then calls UpgradeProcesses. It returns the last command's result.
func (c *Cluster) Migrate(flags ...string) (result Result) {
	c.t.Helper()
	c.SetExecutable(GetExecutable(c.t))
	for _, country := range c.Client.ListCountries() {
		result = c.MustRun("", append([]string{"upgrade", "migrate", country, "--adopt-holders"}, flags...)...)
	}
	c.UpgradeProcesses()
	return result
}

// UpgradeProcesses restarts the nodes, and then the views, one at a time with the binary of this commit.
func (c *Cluster) UpgradeProcesses() {
	c.t.Helper()
	c.SetExecutable(GetExecutable(c.t))
	for _, process := range slices.Concat(c.Nodes, c.Views) {
		process.Stop()
		c.MustStart(process)
		testutil.RequireNoError(c.t, c.WaitUntilHealthy(NewContext(c.t)))
	}
}

// UpgradeStoppedCountry stops all running nodes, and then starts them with the binary of this commit. It migrates nothing.
func (c *Cluster) UpgradeStoppedCountry() {
	c.t.Helper()
	running := slices.DeleteFunc(slices.Clone(c.Nodes), func(process *devcluster.Process) bool { return process.GetPID() == 0 })
	for _, process := range running {
		process.Stop()
	}
	c.SetExecutable(GetExecutable(c.t))
	c.MustStart(running...)
}
