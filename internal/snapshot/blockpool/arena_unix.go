//go:build unix

package blockpool

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func mapArena() []byte {
	arena, err := unix.Mmap(-1, 0, arenaSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		panic(fmt.Sprintf("blockpool: map %d bytes: %v", arenaSize, err))
	}
	disableHugePages(arena)
	return arena
}

func releasePages(pages []byte) {
	// The call fails only for locked memory, which then stays resident.
	_ = unix.Madvise(pages, unix.MADV_DONTNEED)
}
