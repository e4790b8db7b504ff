package node

import "golang.org/x/sys/unix"

// DefaultMarkerDirectory is the default of Config.MarkerDirectory.
const DefaultMarkerDirectory = "/tmp"

// readBootID returns a value that changes at every boot.
func readBootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }
