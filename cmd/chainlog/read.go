package main

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// formatChunkSize is the number of records that one goroutine formats.
const formatChunkSize = 256

type readOptions struct {
	from, to    uint64
	after       client.Cursor
	minPosition uint64
	isFollowing bool
	node        string
}

func newReadCommand(app *application) *cobra.Command {
	var options readOptions
	var afterText string
	command := &cobra.Command{
		Use:   "read SHARD",
		Short: "Print verified entries",
		Long: `Prints a shard's entries in order, each after checking its hashes, signature and authority against a
head that a majority of the replicas signed. It covers every entry acknowledged before the call.
Without a majority it stops at the latest signed head, and says so on standard error.

To resume, give the position and chain hash of the last entry that you have processed to --after. If a
restore has lost that entry, it exits with 5.`,
		Example: `  chainlog read nl/rtm
  chainlog read NLRTM --from 1000 --follow --json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.to != 0 && options.to < options.from {
				return newUsageError("--to is %d, below --from %d", options.to, options.from)
			}
			if command.Flags().Changed("after") {
				if command.Flags().Changed("from") {
					return newUsageError("--after and --from exclude each other")
				}
				var err error
				if options.after, err = client.ParseCursor(afterText); err != nil {
					return err
				}
				options.from = 0
			}
			shard, err := app.resolveShard(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			err = app.readShard(command.Context(), shard, options)
			if options.isFollowing && entry.GetCode(err) == entry.CodeCanceled {
				return nil
			}
			return err
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&options.from, "from", entry.GenesisPosition, "first `POSITION` to print")
	flags.StringVar(&afterText, "after", "", "resume after the entry with `POSITION:CHAIN_HASH`")
	flags.Uint64Var(&options.to, "to", 0, "last `POSITION` to print (default: the head)")
	flags.BoolVar(&options.isFollowing, "follow", false, "keep printing new entries until interrupted")
	flags.StringVar(&options.node, "node", "", "read only from the replica on this `NODE`")
	addMinPositionFlag(command, &options.minPosition)
	return command
}

func addMinPositionFlag(command *cobra.Command, minPosition *uint64) {
	command.Flags().Uint64Var(minPosition, "min-position", 0, "wait until a majority confirms at least this `POSITION`, or be refused after --timeout")
}

func (app *application) readShard(ctx context.Context, shard entry.ShardName, options readOptions) error {
	from, to := max(options.from, options.after.Position+1), cmp.Or(options.to, math.MaxUint64)
	recordDelivery := func(client.Cursor) error { return nil }
	if app.proxyCursors != nil {
		var err error
		if recordDelivery, err = app.proxyCursors.BeginRead(ctx, shard, max(options.from, 1)-1, options.isFollowing); err != nil {
			return err
		}
	}
	total, consumerOptions := int64(-1), client.ConsumerOptions{From: options.from, After: options.after, Node: options.node}
	if !options.isFollowing || options.minPosition > 0 {
		head, err := app.getCurrentHead(ctx, shard, options.minPosition)
		if err != nil {
			return err
		}
		// An operator may read the old records of a named replica that lags.
		if options.node == "" || options.to == 0 || options.minPosition > 0 {
			consumerOptions.MinSourcePosition = head.Size
		}
		if consumerOptions.KnownHead = head; !options.isFollowing {
			if to = min(to, head.Size); from > to && options.after.Position != 0 {
				return app.logClient.CheckCursor(ctx, shard, options.after)
			} else if from > to {
				return nil
			}
			total = int64(to - from + 1)
		}
	}
	consumer, err := app.logClient.NewConsumer(ctx, shard, consumerOptions)
	if err != nil {
		return err
	}
	defer consumer.Close()
	if app.acceptSubscription != nil {
		if err := app.acceptSubscription(shard); err != nil {
			return err
		}
	}
	// A bar that cannot be drawn does not affect the result, so its errors are ignored.
	bar := app.newResultProgressBar(total, "reading")
	defer func() { _ = bar.Finish() }()

	for position := from - 1; position < to; {
		batch, err := app.readNextBatch(ctx, consumer, options.isFollowing)
		if err != nil {
			return err
		}
		records := batch.Records[:min(uint64(len(batch.Records)), to-position)]
		position += uint64(len(records))
		if err := recordDelivery(client.Cursor{Position: position, ChainHash: records[len(records)-1].ChainHash}); err != nil {
			return err
		}
		app.printRecords(records)
		if err := app.flushOutput(); err != nil {
			return err
		}
		_ = bar.Add(len(records))
	}
	return nil
}

// readNextBatch waits for ever if isFollowing, and otherwise until the consumer has made no
// progress for --timeout.
func (app *application) readNextBatch(ctx context.Context, consumer *client.Consumer, isFollowing bool) (*client.Batch, error) {
	if isFollowing {
		return consumer.Next(ctx)
	}
	for {
		// The entries between a checkpoint and --from are verified without being returned.
		startPosition, startCount := getVerifiedPosition(consumer), consumer.GetProgressCount()
		nextCtx, cancel := app.withTimeout(ctx)
		batch, err := consumer.Next(nextCtx)
		cancel()
		// At the deadline, err has the code of the last source's failure, if any.
		if err == nil || ctx.Err() != nil || getVerifiedPosition(consumer) == startPosition && consumer.GetProgressCount() == startCount {
			return batch, err
		}
	}
}

func getVerifiedPosition(consumer *client.Consumer) (position uint64) {
	consumer.InspectVerifier(func(state *verifier.Verifier) { position = state.GetPosition() })
	return position
}

// printRecords formats on all cores, as the consumer verifies.
func (app *application) printRecords(records []client.Record) {
	appendRecord := appendRecordText
	if app.isJSON {
		appendRecord = appendRecordJSON
	}
	chunks := slices.Collect(slices.Chunk(records, formatChunkSize))
	outputs := make([][]byte, len(chunks))
	var group sync.WaitGroup
	for chunkIndex, chunk := range chunks {
		group.Go(func() {
			const lineOverheadBytes = 128
			sizeBytes := 0
			for index := range chunk {
				sizeBytes += len(chunk[index].Data) + lineOverheadBytes
			}
			output := make([]byte, 0, sizeBytes)
			for index := range chunk {
				output = appendRecord(output, &chunk[index])
			}
			outputs[chunkIndex] = output
		})
	}
	group.Wait()
	for _, output := range outputs {
		app.writeOutput(output)
	}
}
