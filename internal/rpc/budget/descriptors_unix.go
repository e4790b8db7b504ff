//go:build unix

package budget

import "syscall"

// GetDescriptorLimit returns the process's limit on open files, which the Go runtime has raised to the hard limit.
func GetDescriptorLimit() int64 {
	const fallbackLimit, maxLimit = 1024, 1 << 30
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return fallbackLimit
	}
	return int64(min(limit.Cur, maxLimit))
}
