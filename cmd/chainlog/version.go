package main

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/internal/buildversion"
)

type buildInfo struct {
	Version   string `json:"version"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func getBuildInfo() buildInfo {
	return buildInfo{Version: buildversion.GetVersion(), GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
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
