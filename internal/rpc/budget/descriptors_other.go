//go:build !unix

package budget

// GetDescriptorLimit returns a fixed value, since this system has no RLIMIT_NOFILE.
func GetDescriptorLimit() int64 { return 1 << 16 }
