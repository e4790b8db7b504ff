package main

import (
	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
)

func newExportCommand(app *application) *cobra.Command {
	var flags rangeFlags
	command := &cobra.Command{
		Use:   "export SHARD DIRECTORY",
		Short: "Copy a shard to a directory, for an audit without the cluster",
		Long: `Verifies the shard as 'chainlog audit' does, and writes its records, heads and checkpoints to DIRECTORY.
Run it again to resume an interrupted export, or to extend a finished one.

An export holds event content. Keep it in the shard's country; later erasures do not reach it.`,
		Example: "  chainlog export nl/rtm rtm-export\n  chainlog audit --export rtm-export --trust trust.json",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			options, err := flags.buildOptions()
			if err != nil {
				return err
			}
			source, err := app.openClusterSource(command.Context(), arguments[0], flags.trust, flags.minPosition)
			if err != nil {
				return err
			}
			if options.FirstPosition, err = app.findAuditStart(command.Context(), source.Shard, flags); err != nil {
				return err
			}
			return app.runRanges(flags, options, func(options audit.Options) (*audit.Report, error) {
				return audit.Export(command.Context(), source, arguments[1], options)
			})
		},
	}
	flags.addFlags(command.Flags())
	addTimeFlag(command.Flags(), &flags.times.since, "since", "start at the last checkpoint before `TIME`: RFC 3339, or a date in UTC")
	return command
}
