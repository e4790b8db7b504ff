//go:build !linux

package blockpool

// disableHugePages does nothing: only Linux has transparent huge pages.
func disableHugePages([]byte) {}
