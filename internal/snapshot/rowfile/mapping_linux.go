package rowfile

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// allocateRange makes the pages from start to end safe to access, and extends the file to them.
func (m *mapping) allocateRange(start, end int) error {
	var err error = unix.EINTR
	if end > len(m.data) {
		err = unix.EFBIG
	}
	for errors.Is(err, unix.EINTR) {
		err = unix.Fallocate(int(m.file.Fd()), 0, int64(start), int64(end-start))
	}
	if err != nil {
		return fmt.Errorf("allocate bytes %d to %d of %s: %w", start, end, m.file.Name(), err)
	}
	return nil
}

// growRange is allocateRange for new pages. It leaves an eighth of the file system to its other users.
func (m *mapping) growRange(start, end int) error {
	var usage unix.Statfs_t
	if unix.Fstatfs(int(m.file.Fd()), &usage) == nil && usage.Type == unix.TMPFS_MAGIC && usage.Bavail < usage.Blocks/8 {
		return fmt.Errorf("less than an eighth of the file system of %s is free: %w", m.file.Name(), unix.ENOSPC)
	}
	if err := m.allocateRange(start, end); err != nil {
		return err
	}
	// This saves a fault for each page. Kernels before 5.14 reject the advice.
	_ = unix.Madvise(m.data[start:end], unix.MADV_POPULATE_WRITE)
	return nil
}

// releaseRange frees the pages from start to end. If the file system cannot, they stay allocated.
func (m *mapping) releaseRange(start, end int) {
	_ = unix.Fallocate(int(m.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(start), int64(end-start))
}
