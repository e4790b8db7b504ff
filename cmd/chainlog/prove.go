package main

import (
	"context"
	"encoding/json"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
)

// standardOutputPath, as the value of --output, prints the proof in place of the result.
const standardOutputPath = "-"

type proveFlags struct {
	trust       trustFlags
	key         string
	outputPath  string
	omitContent bool
	isPortOnly  bool
}

func newProveCommand(app *application) *cobra.Command {
	var flags proveFlags
	command := &cobra.Command{
		Use:   "prove SHARD (POSITION | --key KEY) --output FILE",
		Short: "Write an offline proof of one entry, or of a key's complete history",
		Long: `Writes a JSON file with the entry, its delegation path to the country's root keys, evidence that
the grant was live, and the signed head. For erased content it has the tombstone and its authority.

The evidence comes from a checkpoint after the entry. If there is none yet, the shard writes one.

With --key, the file has all of the key's events and tombstones up to the latest head, their delegation
paths, and a majority's signatures that there are no others. It has no other key's content. A port's
file also has the key's history in the country's shard, which took the port's earlier events.`,
		Example: "  chainlog prove nl/rtm 42 --output proof.json\n  chainlog prove nl/rtm --key CSQU3054383 --output proof.json\n  chainlog verify proof.json --trust trust.json",
		Args:    cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := fileutil.CheckOutputPath(flags.outputPath, nil); err != nil && flags.outputPath != standardOutputPath {
				return err
			}
			switch hasPosition := len(arguments) == 2; {
			case hasPosition == command.Flags().Changed("key"):
				return newUsageError("give either POSITION or --key KEY")
			case flags.outputPath == "":
				return newUsageError("--output FILE is required")
			case hasPosition && flags.isPortOnly:
				return newUsageError("--port-only goes with --key")
			case !hasPosition:
				return app.writeHistoryProof(command.Context(), arguments[0], flags)
			}
			return app.writeProof(command.Context(), arguments[0], arguments[1], flags)
		},
	}
	command.Flags().StringVar(&flags.key, "key", "", "prove the complete history of this event `KEY`")
	command.Flags().StringVar(&flags.outputPath, "output", "", "proof `FILE` to write, or - for standard output")
	command.Flags().BoolVar(&flags.omitContent, "omit-content", false, "leave out event keys and payloads, so that the proof may leave the country")
	command.Flags().BoolVar(&flags.isPortOnly, "port-only", false, "with --key, leave out a port's earlier events in its country's shard")
	flags.trust.addWitnessFlags(command.Flags())
	return command
}

// newProxyProveCommand is prove for a readRoute: it prints the proof, and takes POSITION as a flag.
func newProxyProveCommand(app *application) *cobra.Command {
	command := newProveCommand(app)
	position, runProve := command.Flags().String("position", "", ""), command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		hasPosition := command.Flags().Changed("position")
		if hasPosition == command.Flags().Changed("key") {
			return newUsageError("give either the parameter position or key")
		} else if hasPosition {
			arguments = append(arguments, *position)
		}
		if err := command.Flags().Set("output", standardOutputPath); err != nil {
			return err
		}
		return runProve(command, arguments)
	}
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
	source, err := app.openClusterSource(ctx, shardText, flags.trust, 0)
	if err != nil {
		return err
	}
	file, err := audit.BuildProof(ctx, source, source.Trust, position, flags.omitContent)
	if err != nil {
		return err
	}
	if flags.outputPath == standardOutputPath {
		return json.NewEncoder(app.stdout).Encode(file)
	} else if err := fileutil.WriteJSON(flags.outputPath, file, 0o600); err != nil {
		return err
	}
	app.printResult(map[string]any{"shard": file.Shard, "position": position, "head_size": file.Head.Size, "file": flags.outputPath},
		"Wrote the proof of %s position %d, under a head of size %d, to %s", file.Shard, position, file.Head.Size, flags.outputPath)
	return nil
}
