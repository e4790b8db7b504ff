package storage

import "golang.org/x/sys/unix"

func (f localFile) DropCache() {
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) // Only a hint.
}

// StartWriteback does not wait, so it leaves write errors for Sync to report.
func (f localFile) StartWriteback() {
	_ = unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) // Only a hint.
}

// FreeIfRemoved keeps each step short, since a file system that discards freed blocks delays the
// write-ahead log meanwhile.
func (f localFile) FreeIfRemoved() {
	const stepBytes = 2 << 20
	var status unix.Stat_t
	if unix.Fstat(int(f.Fd()), &status) != nil || status.Nlink != 0 {
		return
	}
	for size := status.Size - stepBytes; size > 0; size -= stepBytes {
		_ = unix.Ftruncate(int(f.Fd()), size) // Only a hint.
	}
}

// WriteUncached uses direct I/O; see journal/decisions/segment-format.md. A file system
// without it refuses the flag, and the write goes through the page cache.
func (f localFile) WriteUncached(data []byte, offset int64) error {
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT)
	defer unix.FcntlInt(f.Fd(), unix.F_SETFL, 0) //nolint:errcheck // Clearing the flag is never refused.
	_, err := f.WriteAt(data, offset)
	return err
}
