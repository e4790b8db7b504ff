//go:build !unix

package blockpool

// mapArena uses the Go heap on a system without mmap, where freed blocks are reused but stay resident.
func mapArena() []byte { return make([]byte, arenaSize) }

func releasePages([]byte) {}
