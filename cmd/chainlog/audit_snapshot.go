package main

import (
	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
)

func newAuditSnapshotCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "snapshot SHARD CHECKPOINT",
		Short: "Recompute an attested snapshot of the custody view",
		Long: `Replays the shard from its genesis up to the checkpoint at position CHECKPOINT, and compares the result
with every attestation. It needs the view's memory, and a checkpoint after the last erasure.`,
		Example: "  chainlog snapshots nl/rtm\n  chainlog audit snapshot nl/rtm 1048577",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			checkpoint, err := parsePositionArgument("CHECKPOINT", arguments[1])
			if err != nil {
				return err
			}
			source, err := app.openClusterSource(command.Context(), arguments[0], trustFlags{}, 0)
			if err != nil {
				return err
			}
			spinner := app.newProgressBar(-1, "replaying")
			report, err := audit.RecomputeSnapshot(command.Context(), source, custody.NewDefinition(), checkpoint)
			_ = spinner.Finish() // A failure to draw it must not hide the result.
			if err != nil {
				return err
			}
			app.printResult(report, "%s at checkpoint %d gives manifest %s", report.Shard, report.Checkpoint, report.ManifestHash)
			for _, attestation := range report.Attestations {
				app.printText("  position %d: grant %d attested %s", attestation.Position, attestation.Grant, attestation.ManifestHash)
			}
			if err := report.GetError(); err != nil {
				return markReported(err, exitIntegrity)
			}
			return nil
		},
	}
}
