//go:build !linux

package storage

// DropCache does nothing, because only Linux has POSIX_FADV_DONTNEED.
func (f localFile) DropCache(int64) {}
