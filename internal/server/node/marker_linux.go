package node

import (
	"errors"

	"golang.org/x/sys/unix"
)

// isMarkerRestorable reports whether an image of a volume or a machine can hold the restart marker
// together with the data. That is so unless the marker is in memory, on a file system of its own.
func isMarkerRestorable(config Config) (bool, error) {
	var fileSystem unix.Statfs_t
	var marker, data unix.Stat_t
	if err := errors.Join(unix.Statfs(config.MarkerDirectory, &fileSystem), unix.Stat(config.MarkerDirectory, &marker), unix.Stat(config.DataDirectory, &data)); err != nil {
		return true, err
	}
	isInMemory := uint32(fileSystem.Type) == unix.TMPFS_MAGIC || uint32(fileSystem.Type) == unix.RAMFS_MAGIC
	return !isInMemory || marker.Dev == data.Dev, nil
}
