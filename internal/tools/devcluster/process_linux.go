package devcluster

import (
	"fmt"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// markerRoot is a tmpfs, so markers survive a process but not a reboot.
const markerRoot = "/dev/shm"

// startChild starts command on cpus, or on all if there are none. The caller's goroutine must stay
// locked to its thread until the child exits, because the end of that thread kills the child.
func startChild(command *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		var set unix.CPUSet
		for _, cpu := range cpus {
			set.Set(cpu)
		}
		if err := unix.SchedSetaffinity(0, &set); err != nil {
			return fmt.Errorf("pin to CPUs %v: %w", cpus, err)
		}
	}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command.Start()
}
