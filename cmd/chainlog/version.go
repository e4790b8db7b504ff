package main

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

type buildInfo struct {
	Version   string `json:"version"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

// getBuildInfo returns the module version that the Go toolchain derived from the tag or commit.
func getBuildInfo() buildInfo {
	info := buildInfo{Version: "(devel)", GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		info.Version = build.Main.Version
	}
	return info
}

func newVersionCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		Example: "  chainlog version --json",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			info := getBuildInfo()
			app.printResult(info, "chainlog %s (%s, %s)", info.Version, info.GoVersion, info.Platform)
			return nil
		},
	}
}
