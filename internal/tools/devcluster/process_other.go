//go:build !linux

package devcluster

import (
	"fmt"
	"os/exec"
)

// markerRoot is cleared by a reboot.
const markerRoot = "/tmp"

func startChild(command *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		return fmt.Errorf("pin to CPUs %v: only Linux supports this", cpus)
	}
	return command.Start()
}
