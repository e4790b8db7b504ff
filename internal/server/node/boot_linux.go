package node

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// uptimeClock counts from the boot, including suspensions.
const uptimeClock = unix.CLOCK_BOOTTIME

// DefaultMarkerDirectory is the default of Config.MarkerDirectory.
const DefaultMarkerDirectory = "/dev/shm"

// readBootID returns a value that changes at every boot.
func readBootID() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content)), err
}
