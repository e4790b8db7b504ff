package simd

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// mapEntries returns entryCount entries in transparent huge pages, or nil if the kernel refuses the
// mapping. Pages take memory from their first use, and are never unmapped.
func mapEntries(entryCount int) []tableEntry {
	// One extra page aligns the start, and another completes the last.
	mapping, err := unix.Mmap(-1, 0, entryCount*int(unsafe.Sizeof(tableEntry{}))+2*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil
	}
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // A kernel without transparent huge pages rejects the advice.
	start := -uintptr(unsafe.Pointer(&mapping[0])) % hugePageBytes
	return unsafe.Slice((*tableEntry)(unsafe.Pointer(&mapping[start])), entryCount)
}
