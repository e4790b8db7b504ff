package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/view"
)

// attestationTimeout bounds --wait-attested without --timeout.
const attestationTimeout = 10 * time.Minute

func newCheckpointCommand(app *application) *cobra.Command {
	var waitsForAttestation bool
	command := &cobra.Command{
		Use:   "checkpoint SHARD",
		Short: "Append a checkpoint now",
		Long: `Appends a checkpoint, from which consumers and audits can start, and prints its receipt. Attesting
views then publish a snapshot of it. Replicas also append checkpoints by themselves.`,
		Example: "  chainlog checkpoint nl/rtm --wait-attested",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx := command.Context()
			shards, err := app.resolveShards(ctx, arguments[0])
			if err != nil {
				return err
			}
			results := client.MapShards(shards, func(shard entry.ShardName) client.Result {
				receipt, err := app.logClient.CreateCheckpoint(ctx, shard)
				return client.Result{Outcome: client.GetOutcome(err), Receipt: receipt, Err: err}
			})
			var tally resultTally
			for index, result := range results {
				app.printResultLine(shards[index], result, &tally)
			}
			if err := tally.getError("Once the cause is fixed, run the command again."); err != nil || !waitsForAttestation {
				return err
			}
			return app.waitUntilAttested(ctx, results)
		},
	}
	command.Flags().BoolVar(&waitsForAttestation, "wait-attested", false, "return only when a view can start from a snapshot at or after the checkpoint")
	return command
}

func (app *application) waitUntilAttested(ctx context.Context, checkpoints []client.Result) error {
	if err := app.flushOutput(); err != nil {
		return err
	}
	ctx, cancel := app.withLongTimeout(ctx, attestationTimeout)
	defer cancel()
	bar := app.newProgressBar(-1, "waiting for attestations")
	defer bar.Finish() //nolint:errcheck // A bar that cannot be drawn does not affect the result.
	for _, checkpoint := range checkpoints {
		filter := view.SnapshotFilter{MinCheckpoint: checkpoint.Receipt.Position}
		if _, err := view.WaitForSnapshot(ctx, app.logClient, checkpoint.Receipt.Shard, filter, view.DefaultMinAttestationCount); err != nil {
			return err
		}
	}
	return nil
}
