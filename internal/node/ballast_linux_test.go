package node

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testutil"
)

const namespaceVariable = "CHAINLOG_TEST_HAS_MOUNT_NAMESPACE"

// mountSmallDisk returns an empty file system of 64 MiB. That needs a mount namespace, so the first
// call runs the test again in a process that has one, and returns "".
func mountSmallDisk(t *testing.T) (directory string) {
	if os.Getenv(namespaceVariable) != "" {
		directory = t.TempDir()
		if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=64m"); err != nil {
			t.Skipf("mount a tmpfs: %v", err)
		}
		t.Cleanup(func() { testutil.RequireNoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
		return directory
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.v")
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Skipf("create a user namespace: %v", err)
	}
	t.Logf("%s", output)
	testutil.RequireNoError(t, err)
	return ""
}

func TestNodeStartsAndServesOnACompletelyFullDisk(t *testing.T) {
	disk := mountSmallDisk(t)
	if disk == "" {
		return
	}
	c := startCluster(t, 1, func(config *Config) {
		config.DataDirectory, config.ReserveBytes = filepath.Join(disk, "data"), 8<<20
	})
	node, writer := c.nodes[0], c.writers[testShard]
	testutil.RequireNoError(t, writer.appendEvents(100))
	testutil.RequireNoError(t, node.running.createBallast())
	c.stopNodes(node)
	filler := filepath.Join(disk, "filler")
	if err := os.WriteFile(filler, make([]byte, 64<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("filling the disk returned %v, expected ENOSPC", err)
	}
	c.startNodes(node)
	c.checkReceipts(c.nodes, writer)
	testutil.RequireNoError(t, os.Remove(filler))
	testutil.RequireNoError(t, writer.appendEvents(3))
}
