package blockpool

import "golang.org/x/sys/unix"

// disableHugePages keeps the kernel from backing a sparsely used arena with 2 MiB pages.
func disableHugePages(arena []byte) {
	// A kernel without transparent huge pages rejects the advice and does not need it.
	_ = unix.Madvise(arena, unix.MADV_NOHUGEPAGE)
}
