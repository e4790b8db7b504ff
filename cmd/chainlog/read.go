package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

type readOptions struct {
	from, to    uint64
	after       client.Cursor
	minPosition uint64
	isFollowing bool
	isOwn       bool
	node        string
	times       timeRange
	// typePrefixes, unless it is empty, selects the entries with an event whose type has one of them.
	typePrefixes []string
	cursors      *cursorFile
	// printsShard starts each line with the shard's name.
	printsShard bool
}

func newReadCommand(app *application) *cobra.Command {
	var options readOptions
	var afterText, cursorPath string
	command := &cobra.Command{
		Use:   "read SHARDS",
		Short: "Print verified entries",
		Long: `Prints a shard's entries in order, each after checking its hashes, signature and authority against a
head that a majority of the replicas signed. It covers every entry acknowledged before the call.
Without a majority it stops at the latest signed head, and says so on standard error.
With 'nl/*' it prints one shard after the other, and with --follow all at once.

To resume, use --cursor-file, or give the position and chain hash of the last entry that you have
processed to --after. If a restore has lost that entry, it exits with 5.`,
		Example: `  chainlog read nl/rtm
  chainlog read NLRTM --from 1000 --follow --json
  chainlog read 'nl/*' --since 8h --types customs_ --cursor-file shift.cursor
  chainlog read 'nl/*' --own --key-file broker.key`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			_, options.printsShard = parseWildcard(arguments[0])
			if err := checkReadFlags(command.Flags(), &options); err != nil {
				return err
			} else if options.printsShard && app.acceptSubscription != nil {
				return newUsageError("a subscription takes one shard, since a cursor belongs to one")
			}
			if command.Flags().Changed("after") {
				if options.after, err = client.ParseCursor(afterText); err != nil {
					return err
				}
			}
			if cursorPath != "" {
				if options.cursors, err = openCursorFile(cursorPath, options.times.since.instant); err != nil {
					return err
				}
				defer options.cursors.lock.Close()
				options.times.since = timeValue{instant: options.cursors.content.Since}
			}
			err = readShards(command.Context(), app, arguments[0], options)
			if options.isFollowing && entry.GetCode(err) == entry.CodeCanceled {
				return nil
			}
			return err
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&options.from, "from", entry.GenesisPosition, "first `POSITION` to print")
	flags.StringVar(&afterText, "after", "", "resume after the entry with `POSITION:CHAIN_HASH`")
	flags.StringVar(&cursorPath, "cursor-file", "", "resume after the entries in `FILE`, and store each shard's progress there")
	flags.Uint64Var(&options.to, "to", 0, "last `POSITION` to print (default: the head)")
	flags.StringSliceVar(&options.typePrefixes, "types", nil, "print only entries with an event whose type starts with one of these `PREFIXES`; --json adds tombstones")
	flags.BoolVar(&options.isFollowing, "follow", false, "keep printing new entries until interrupted")
	flags.StringVar(&options.node, "node", "", "read only from the replica on this `NODE`")
	addOwnFlag(command, &options.isOwn)
	options.times.addFlags(flags)
	addMinPositionFlag(command, &options.minPosition)
	return command
}

func checkReadFlags(flags *pflag.FlagSet, options *readOptions) error {
	for _, pair := range [][2]string{{"after", "from"}, {"after", "cursor-file"}, {"from", "cursor-file"}, {"follow", "until"}, {"own", "node"}} {
		if flags.Changed(pair[0]) && flags.Changed(pair[1]) {
			return newUsageError("--%s and --%s exclude each other", pair[0], pair[1])
		}
	}
	for _, name := range []string{"from", "after", "to", "min-position", "node"} {
		if options.printsShard && flags.Changed(name) {
			return newUsageError("--%s needs one shard, not a wildcard", name)
		}
	}
	if options.to != 0 && options.to < options.from {
		return newUsageError("--to is %d, below --from %d", options.to, options.from)
	} else if flags.Changed("types") && (len(options.typePrefixes) == 0 || slices.Contains(options.typePrefixes, "")) {
		return newUsageError("--types has an empty prefix")
	}
	for index, prefix := range options.typePrefixes {
		options.typePrefixes[index] = cmp.Or(strings.TrimSpace(prefix), prefix)
	}
	return options.times.checkOrder()
}

func readShards(ctx context.Context, app *application, pattern string, options readOptions) error {
	shards, err := app.resolveShards(ctx, pattern)
	if err != nil {
		return err
	}
	readShard := func(ctx context.Context, shard entry.ShardName) error { return app.readShard(ctx, shard, options) }
	if options.isFollowing {
		permission := entry.PermissionRead
		if options.isOwn {
			permission = entry.PermissionReadOwn
		}
		return followShards(ctx, app.logClient, pattern, shards, permission, readShard)
	}
	for _, shard := range shards {
		if err := readShard(ctx, shard); err != nil {
			return err
		}
	}
	return nil
}

// selectsRecord reports whether the filters let record pass. A program that keeps copies needs every tombstone.
func (o *readOptions) selectsRecord(record *client.Record, isJSON bool) bool {
	if !o.times.containsTimestamp(record.Timestamp) {
		return false
	}
	return len(o.typePrefixes) == 0 || record.Rejected == nil && (isJSON && record.Entry.Kind == entry.KindTombstone ||
		slices.ContainsFunc(record.Entry.Events, func(event entry.Event) bool {
			return slices.ContainsFunc(o.typePrefixes, func(prefix string) bool { return strings.HasPrefix(event.Type, prefix) })
		}))
}

// findPositions returns the range that o selects in a shard whose head has size.
func (o *readOptions) findPositions(size uint64, findFirstPosition func(minTime time.Time, lastPosition uint64) (uint64, error)) (from, to uint64, err error) {
	from, to = max(o.from, o.after.Position+1), cmp.Or(o.to, math.MaxUint64)
	if !o.isFollowing {
		to = min(to, size)
	}
	if until := o.times.until.instant; until != nil {
		if to, err = findFirstPosition(*until, to); err != nil {
			return 0, 0, err
		}
		to--
	}
	if o.searchesStart() {
		first, err := findFirstPosition(*o.times.since.instant, min(to, size))
		return max(from, first), to, err
	}
	return from, to, nil
}

// searchesStart reports whether --since selects the first position. After a cursor, it only filters.
func (o *readOptions) searchesStart() bool {
	return o.times.since.instant != nil && o.after.Position == 0
}

func addMinPositionFlag(command *cobra.Command, minPosition *uint64) {
	command.Flags().Uint64Var(minPosition, "min-position", 0, "wait until a majority confirms at least this `POSITION`, or be refused after --timeout")
}

func (app *application) readShard(ctx context.Context, shard entry.ShardName, options readOptions) error {
	if options.after = cmp.Or(options.cursors.getCursor(shard), options.after); options.after.Position != 0 {
		options.from = 0
		// An age would move on between a subscriber's attempts, and skip entries.
		if options.times.since.isAge {
			options.times.since = timeValue{}
		}
	}
	recordDelivery := func(client.Cursor) error { return nil }
	if app.proxyCursors != nil {
		var err error
		if recordDelivery, err = app.proxyCursors.BeginRead(ctx, shard, max(options.from, 1)-1, options.isFollowing); err != nil {
			return err
		}
	}
	if options.isOwn {
		return readOwnEntries(ctx, app, shard, options, recordDelivery)
	}
	total, consumerOptions := int64(-1), client.ConsumerOptions{After: options.after, Node: options.node}
	if !options.isFollowing || options.minPosition > 0 || options.searchesStart() {
		head, err := app.getCurrentHead(ctx, shard, options.minPosition)
		if err != nil {
			return err
		}
		// An operator may read the old records of a named replica that lags.
		if consumerOptions.KnownHead = head; options.node == "" || options.to == 0 || options.minPosition > 0 {
			consumerOptions.MinSourcePosition = head.Size
		}
	}
	from, to, err := options.findPositions(consumerOptions.KnownHead.Size, func(minTime time.Time, lastPosition uint64) (uint64, error) {
		return client.FindFirstPosition(ctx, app.logClient, shard, minTime, lastPosition)
	})
	switch {
	case err != nil:
		return err
	case from > to && options.after.Position != 0:
		return app.logClient.CheckCursor(ctx, shard, options.after)
	case from > to:
		return nil
	case !options.isFollowing:
		total = int64(to - from + 1)
	}
	if options.after.Position == 0 {
		consumerOptions.From = from
	}
	consumer, err := app.logClient.NewConsumer(ctx, shard, consumerOptions)
	if err != nil {
		return err
	}
	defer consumer.Close()
	if app.acceptSubscription != nil {
		if err := app.acceptSubscription(shard, false); err != nil {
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
		cursor := client.Cursor{Position: position, ChainHash: records[len(records)-1].ChainHash}
		if records, err = app.expandTombstones(ctx, shard, records, &options); err != nil {
			return err
		}
		if err := recordDelivery(cursor); err != nil {
			return err
		}
		app.printRecords(shard, records, &options)
		if err := app.flushOutput(); err != nil {
			return err
		} else if err := options.cursors.storeCursor(shard, cursor); err != nil {
			return err
		}
		_ = bar.Add(len(records))
	}
	return nil
}

// expandTombstones replaces the bounded targets in records for --json, since a subscriber's copies are deleted by key or by event.
func (app *application) expandTombstones(ctx context.Context, shard entry.ShardName, records []client.Record, options *readOptions) ([]client.Record, error) {
	isBounded := func(record client.Record) bool {
		return record.Rejected == nil && record.Entry.Tombstone != nil && record.Entry.Tombstone.GetBound() != 0
	}
	if !app.isJSON || !slices.ContainsFunc(records, isBounded) {
		return records, nil
	}
	records = slices.Clone(records)
	for index, record := range records {
		if isBounded(record) {
			targets, err := client.ExpandBoundedTargets(ctx, app.logClient, shard, &record, client.Query{AllowIncomplete: options.node != ""})
			if err != nil {
				return nil, fmt.Errorf("list the events that the tombstone at position %d of %s erases: %w", record.Position, shard, err)
			}
			expanded := *record.Entry
			expanded.Tombstone = &entry.Tombstone{Targets: append([]entry.Target{}, targets...), HasLinks: record.Entry.Tombstone.HasLinks}
			records[index].Entry = &expanded
		}
	}
	return records, nil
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
