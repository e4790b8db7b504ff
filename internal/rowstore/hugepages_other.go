//go:build !linux

package rowstore

// disableHugePages does nothing: only Linux has transparent huge pages.
func disableHugePages([]byte) {}
