package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

func newCheckpointsCommand(app *application) *cobra.Command {
	var minPosition uint64
	command := &cobra.Command{
		Use:     "checkpoints SHARD",
		Short:   "List a shard's checkpoints",
		Example: "  chainlog checkpoints nl/rtm",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx := command.Context()
			shards, err := app.resolveShards(ctx, arguments[0])
			if err != nil {
				return err
			}
			rows := [][]string{{"SHARD", "POSITION", "TIME", "CHAIN HASH"}}
			for _, shard := range shards {
				head, err := app.getCurrentHead(ctx, shard, minPosition)
				if err != nil {
					return err
				}
				for record, err := range app.logClient.FindRecords(ctx, shard, client.Query{Kind: entry.KindCheckpoint, To: head.Size}) {
					if err != nil {
						return err
					}
					timestamp := string(appendTimestamp(nil, record.Timestamp))
					app.printJSON(map[string]any{
						"shard": shard, "position": record.Position, "chain_hash": record.ChainHash,
						"timestamp": timestamp, "state_hash": record.Entry.Checkpoint.StateHash,
					})
					rows = append(rows, []string{string(shard), fmt.Sprint(record.Position), timestamp, record.ChainHash.String()})
				}
			}
			app.printTable(rows)
			return nil
		},
	}
	addMinPositionFlag(command, &minPosition)
	return command
}
