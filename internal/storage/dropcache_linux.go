package storage

import "golang.org/x/sys/unix"

// DropCache keeps the page cache from growing with the log; see journal/segment-format.md.
func (f localFile) DropCache(size int64) {
	_ = unix.Fadvise(int(f.Fd()), 0, size, unix.FADV_DONTNEED) // Only a hint.
}
