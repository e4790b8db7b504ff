package node

import "golang.org/x/sys/unix"

// uptimeClock counts from the boot, including suspensions.
const uptimeClock = unix.CLOCK_MONOTONIC

// DefaultMarkerDirectory is the default of Config.MarkerDirectory.
const DefaultMarkerDirectory = "/tmp"

// readBootID returns a value that changes at every boot.
func readBootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }
