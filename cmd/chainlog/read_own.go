package main

import (
	"context"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

func addOwnFlag(command *cobra.Command, isOwn *bool) {
	command.Flags().BoolVar(isOwn, "own", false, "print only what was signed under the key's grants, their renewals and their descendants; this needs only read-own")
}

// readOwnEntries is application.readShard for --own.
func readOwnEntries(ctx context.Context, app *application, shard entry.ShardName, options readOptions, recordDelivery func(client.Cursor) error) error {
	head, err := app.logClient.GetConfirmedHead(ctx, shard, options.minPosition)
	if err != nil {
		return err
	}
	reader := client.NewOwnReader(app.logClient, shard)
	from, to, err := options.findPositions(head.Size, func(minTime time.Time, lastPosition uint64) (uint64, error) {
		return reader.FindFirstPosition(ctx, minTime, lastPosition)
	})
	if err != nil {
		return err
	}
	if to == 0 { // No entry precedes --until, and 0 would select the head.
		from, to = math.MaxUint64, entry.GenesisPosition
	}
	acceptSubscription := app.acceptSubscription
	for batch, err := range reader.ReadBatches(ctx, client.OwnRange{From: from, After: options.after, To: to, Follow: options.isFollowing}) {
		if count := len(batch.Records); err == nil && count > 0 {
			err = recordDelivery(client.Cursor{Position: batch.Records[count-1].Position, ChainHash: batch.Records[count-1].ChainHash})
		}
		if err == nil && acceptSubscription != nil {
			err, acceptSubscription = acceptSubscription(shard, true), nil
		}
		if err != nil {
			return err
		}
		app.printRecords(shard, batch.Records, &options)
		if err := app.flushOutput(); err != nil {
			return err
		}
		if batch.Cursor.Position == 0 {
			continue
		}
		if err := options.cursors.storeCursor(shard, batch.Cursor); err != nil {
			return err
		}
	}
	return nil
}
