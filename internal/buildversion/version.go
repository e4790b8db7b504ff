// Package buildversion identifies the running program.
package buildversion

import "runtime/debug"

// GetVersion returns the module version that the Go toolchain derived from the tag or commit.
func GetVersion() string {
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
}
