package wal

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// openForWriting bypasses the page cache where the file system can (journal/decisions/wal.md).
func openForWriting(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|unix.O_DIRECT, 0o600)
	if errors.Is(err, unix.EINVAL) {
		return os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	return file, err
}

func (f systemFile) syncData() error {
	for {
		if err := unix.Fdatasync(int(f.Fd())); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fdatasync "+f.Name(), err)
		}
	}
}
