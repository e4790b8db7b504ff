package main

import (
	"context"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/internal/audit"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

type proveFlags struct {
	trust       trustFlags
	outputPath  string
	omitContent bool
}

func newProveCommand(app *application) *cobra.Command {
	var flags proveFlags
	command := &cobra.Command{
		Use:   "prove SHARD POSITION --output FILE",
		Short: "Write a proof of one entry that can be checked offline",
		Long: `Writes a JSON file with the entry, its delegation path to the country's root keys, evidence that
the grant was live, and the signed head. For erased content it has the tombstone and its authority.

The evidence comes from a checkpoint after the entry. If there is none yet, the shard writes one.`,
		Example: "  chainlog prove nl/rtm 42 --output proof.json\n  chainlog verify proof.json --trust trust.json",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.writeProof(command.Context(), arguments[0], arguments[1], flags)
		},
	}
	command.Flags().StringVar(&flags.outputPath, "output", "", "proof `FILE` to write")
	command.Flags().BoolVar(&flags.omitContent, "omit-content", false, "leave out event keys and payloads, so that the proof may leave the country")
	flags.trust.addWitnessFlags(command.Flags())
	return command
}

func parsePositionArgument(name, text string) (uint64, error) {
	position, err := strconv.ParseUint(text, 10, 64)
	if err != nil || position == 0 {
		return 0, newUsageError("%s is %q; it must be a number from 1", name, text)
	}
	return position, nil
}

func (app *application) writeProof(ctx context.Context, shardText, positionText string, flags proveFlags) error {
	position, err := parsePositionArgument("POSITION", positionText)
	if err != nil {
		return err
	}
	if flags.outputPath == "" {
		return newUsageError("--output FILE is required")
	}
	source, err := app.openClusterSource(ctx, shardText, flags.trust, 0)
	if err != nil {
		return err
	}
	file, err := audit.BuildProof(ctx, source, source.Trust, position, flags.omitContent)
	if err != nil {
		return err
	}
	if err := fileutil.WriteJSON(flags.outputPath, file, 0o600); err != nil {
		return err
	}
	app.printResult(map[string]any{"shard": file.Shard, "position": position, "head_size": file.Head.Size, "file": flags.outputPath},
		"Wrote the proof of %s position %d, under a head of size %d, to %s", file.Shard, position, file.Head.Size, flags.outputPath)
	return nil
}
