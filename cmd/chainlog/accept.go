package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

func newAcceptCommand(app *application) *cobra.Command {
	var position uint64
	command := &cobra.Command{
		Use:   "accept SHARD --grant POSITION",
		Short: "Let the signing key use a grant from another issuer",
		Long: `A key that has signed under a grant ignores the grants that unrelated issuers give it. This command
appends an empty entry under such a grant, after which every client of the key uses it.`,
		Example: "  chainlog accept nl/rtm --grant 1207 --key-file scanner.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if position == entry.RootGrant {
				return newUsageError("select a grant with a --grant above 0")
			}
			shard, err := app.resolveShard(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			var tally resultTally
			app.printResultLine(shard, acceptGrant(command.Context(), app.logClient, shard, position), &tally)
			return tally.getError("'chainlog grants' lists the positions and their keys.")
		},
	}
	command.Flags().Uint64Var(&position, "grant", 0, "the grant's `POSITION`")
	return command
}

func acceptGrant(ctx context.Context, logClient *client.Client, shard entry.ShardName, position uint64) client.Result {
	writer := logClient.NewWriter(shard, client.WriterOptions{Grant: position})
	defer writer.Close()
	receipt, err := writer.Append(ctx)
	return client.Result{Outcome: client.GetOutcome(err), Receipt: receipt, Err: err}
}
