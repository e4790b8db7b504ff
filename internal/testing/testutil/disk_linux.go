package testutil

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

const namespaceVariable = "CHAINLOG_TEST_HAS_MOUNT_NAMESPACE"

// MountSmallDisk returns an empty file system of diskBytes. That needs a mount namespace, so the first
// call runs the test again in a process that has one, and returns "".
func MountSmallDisk(t *testing.T, diskBytes int) (directory string) {
	if os.Getenv(namespaceVariable) != "" {
		directory = t.TempDir()
		RequirePrerequisite(t, "a tmpfs mount", syscall.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprintf("size=%d", diskBytes)))
		t.Cleanup(func() { RequireNoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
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
		RequirePrerequisite(t, "a user namespace", err)
	}
	t.Logf("%s", output)
	RequireNoError(t, err)
	return ""
}

// FillDisk writes a file until disk has 0 bytes free, and returns its path.
func FillDisk(t *testing.T, disk string) string {
	t.Helper()
	file := Must(os.CreateTemp(disk, "filler"))
	defer file.Close()
	var err error
	for block := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(block)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("filling the disk returned %v, expected ENOSPC", err)
	}
	return file.Name()
}
