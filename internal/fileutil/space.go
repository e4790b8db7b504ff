//go:build unix

package fileutil

import (
	"os"

	"golang.org/x/sys/unix"
)

// GetFreeBytes returns the space that an unprivileged process can still use on the file system of path.
func GetFreeBytes(path string) (int64, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	return int64(status.Bavail * uint64(status.Bsize)), nil
}
