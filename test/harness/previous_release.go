package harness

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
)

// PreviousRelease is the commit whose nodes and writers can run beside this one's.
const PreviousRelease = "c66c6c60ddc0"

// BuildPreviousRelease returns that commit's executable of packagePath. It needs a checkout with that commit, unlike a source archive.
func BuildPreviousRelease(t *testing.T, packagePath string) string {
	testutil.SkipIfShort(t)
	name, directory, git := filepath.Base(packagePath), t.TempDir(), []string{"-C", GetModuleRoot()}
	testutil.RequirePrerequisite(t, "git and commit "+PreviousRelease, exec.Command("git", append(git, "cat-file", "-e", PreviousRelease)...).Run())
	for _, command := range []*exec.Cmd{
		exec.Command("git", append(git, "archive", "--output", filepath.Join(directory, "source.tar"), PreviousRelease)...),
		exec.Command("tar", "-xf", "source.tar"),
		exec.Command("go", "build", "-trimpath", "-buildvcs=false", "-o", name, packagePath),
	} {
		command.Dir = directory
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", command, err, output)
		}
	}
	return filepath.Join(directory, name)
}

// StartPreviousCluster starts a country that executable has created, with that program on each node and view.
func StartPreviousCluster(t *testing.T, executable string) *Cluster {
	LockFixedPorts(t, PreviousRelease)
	directory := t.TempDir()
	dev := exec.CommandContext(NewContext(t), executable, "dev", "--directory", directory, "--shards", "nl,nl/rtm", "--base-port", "9740")
	output := testutil.Must(dev.StdoutPipe())
	testutil.RequireNoError(t, dev.Start())
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if lines.Text() == "ready" {
			testutil.RequireNoError(t, dev.Process.Signal(syscall.SIGTERM))
		}
	}
	testutil.RequireNoError(t, dev.Wait())
	cluster := CreateCluster(t, devcluster.Options{Directory: directory})
	for _, process := range slices.Concat(cluster.Nodes, cluster.Views) {
		process.Command[0] = executable
	}
	testutil.RequireNoError(t, cluster.StartProcesses(NewContext(t)))
	return cluster
}
