package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/erasure"
	"github.com/ridgeway-exchange/chainlog/internal/tools/jsonlines"
)

type eraseOptions struct {
	keys      []string
	inputPath string
	position  uint64
	index     int
	keyHash   string
	// hasPosition and hasIndex report that the flags were given.
	hasPosition, hasIndex bool
	isDryRun              bool
	preparePath           string
	// pattern is the SHARD argument of an erasure by key.
	pattern string
}

func newEraseCommand(app *application) *cobra.Command {
	var options eraseOptions
	command := &cobra.Command{
		Use:   "erase SHARD (--key KEY | --position N [--index I] | --from-file FILE)",
		Short: "Erase the content of a key's events, or of one event",
		Long: `Appends a tombstone and prints its receipt. Views and key histories drop the content at once, and the
nodes delete it within their erasure deadline, or when you run 'chainlog compact'. The chain still
verifies. Erasure cannot be undone.

--key erases every earlier event of the key, in each spelling that 'chainlog get' merges, and for a port
also in its country's shard if that is older. --from-file reads one key a line, as text, as a JSON
string or as a JSON object with a "key", and prints a receipt for each 1,000 keys.

It prints how many events each stored key matched, which needs the read permission. It warns of a key
without events, of an open hold, and of each other key that keeps a copy of an erased EPCIS event.
If no key matches, it appends nothing and exits with 3.`,
		Example: `  chainlog erase nl/rtm --key RCXU1234565
  chainlog erase nl/rtm --position 4711 --index 2
  chainlog erase 'nl/*' --from-file keys.txt`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.hasPosition, options.hasIndex = command.Flags().Changed("position"), command.Flags().Changed("index")
			return app.runErase(command, arguments[0], options)
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.keys, "key", nil, "erase every earlier event of `KEY`; may be repeated")
	flags.StringVar(&options.inputPath, "from-file", "", "erase every key in `FILE`")
	flags.Uint64Var(&options.position, "position", 0, "erase an event of the entry at position `N`")
	flags.IntVar(&options.index, "index", 0, "index `I` of the event in that entry, from 0; required if it has several")
	flags.StringVar(&options.keyHash, "key-hash", "", "the event's key `HASH`, which status names if the entry cannot be read")
	addPrepareFlag(command, &options.preparePath)
	flags.BoolVar(&options.isDryRun, "dry-run", false, "print what would be erased, and append nothing")
	command.MarkFlagsMutuallyExclusive("dry-run", "prepare")
	command.MarkFlagsOneRequired("key", "from-file", "position")
	command.MarkFlagsMutuallyExclusive("key", "from-file", "position")
	return command
}

func (app *application) runErase(command *cobra.Command, pattern string, options eraseOptions) error {
	ctx := command.Context()
	if options.hasIndex && !options.hasPosition {
		return newUsageError("--index needs --position")
	}
	if options.keyHash != "" && !options.hasIndex {
		return newUsageError("--key-hash needs --position and --index")
	}
	if options.hasPosition {
		return app.eraseEvent(ctx, pattern, options)
	}
	keys, err := app.readErasureKeys(options)
	if err != nil {
		return err
	}
	_, shards, err := app.resolveReadShards(command, pattern)
	if err != nil {
		return err
	}
	options.pattern = pattern
	links, err := app.findOtherHostLinks(ctx, shards, keys)
	if err != nil {
		return err
	}
	// A failed search must not prevent the erasure of the known spellings.
	unlisted, searchErr := app.findUnlistedSpellings(ctx, shards, nil, keys)
	spellings := erasure.ListSpellings(slices.Concat(keys, links, unlisted))
	planErrors := make([]error, len(shards))
	plans := client.MapShards(shards, func(shard entry.ShardName) erasure.Plan {
		plan, err := erasure.PlanKeys(ctx, app.logClient, shard, spellings)
		plan.ResolveHolds(ctx, app.logClient, shards)
		if err == nil && options.preparePath != "" {
			// Any spelling may get events before the proposal is submitted.
			plan.Tombstones, err = app.logClient.PlanErasure(ctx, shard, spellings.ListDistinct()...)
		}
		planErrors[slices.Index(shards, shard)] = err
		return plan
	})
	if err := cmp.Or(planErrors...); err != nil {
		return err
	}
	unmatchedKeys := erasure.ListUnmatchedKeys(keys, plans)
	for _, key := range unmatchedKeys {
		app.printNotice("warning: key %q matches no event in %s", key, pattern)
	}
	if len(unmatchedKeys) == len(keys) {
		return cmp.Or[error](searchErr, entry.Errorf(entry.CodeNotFound, "0 events matched in %s; nothing was erased", pattern))
	}
	if err := app.applyErasure(ctx, shards, plans, options); err != nil || searchErr == nil {
		return err
	}
	return fmt.Errorf("the erasure may be incomplete, so repeat it once this is fixed: %w", searchErr)
}

func (app *application) eraseEvent(ctx context.Context, shardText string, options eraseOptions) error {
	shard, err := app.resolveShard(ctx, shardText)
	if err != nil {
		return err
	}
	if options.keyHash != "" {
		target := entry.Target{Position: options.position, Index: options.index}
		if err := target.KeyHash.UnmarshalText([]byte(options.keyHash)); err != nil {
			return asUsageError(err)
		}
		plan, err := erasure.PlanTarget(ctx, app.logClient, shard, target)
		if err != nil {
			return err
		}
		return app.applyErasure(ctx, []entry.ShardName{shard}, []erasure.Plan{plan}, options)
	}
	plan, err := erasure.PlanEvent(ctx, app.logClient, shard, options.position, options.index)
	if err != nil {
		return err
	}
	if !options.hasIndex {
		record, err := app.logClient.GetRecord(ctx, shard, options.position)
		if err != nil {
			return err
		}
		if len(record.Entry.Events) > 1 {
			return newUsageError("the entry at position %d has %d events; choose one with --index", options.position, len(record.Entry.Events))
		}
	}
	return app.applyErasure(ctx, []entry.ShardName{shard}, []erasure.Plan{plan}, options)
}

// applyErasure reports plans, which is parallel to shards, and appends or prepares their tombstones.
func (app *application) applyErasure(ctx context.Context, shards []entry.ShardName, plans []erasure.Plan, options eraseOptions) error {
	for index, plan := range plans {
		if options.isDryRun {
			if plan.SearchErr != nil {
				return plan.SearchErr
			}
			app.printJSON(erasureLine{resultLine{Outcome: "dry_run", Shard: shards[index]}, plan.Matches, plan.Copies})
		}
		app.printErasurePlan(shards[index], plan)
	}
	getTombstones := func(shard entry.ShardName) []entry.Entry { return plans[slices.Index(shards, shard)].Tombstones }
	switch {
	case options.isDryRun:
		app.printText("dry run: nothing was erased")
		return nil
	case options.preparePath != "":
		return app.runShardChange(ctx, shardChange{shards: shards, scope: client.ProposalScope{Pattern: options.pattern}, preparePath: options.preparePath,
			planEntries: func(_ context.Context, _ *client.Client, shard entry.ShardName) ([]entry.Entry, error) {
				return getTombstones(shard), nil
			}})
	}
	resultsByShard := client.MapShards(shards, func(shard entry.ShardName) []client.Result {
		return app.logClient.AppendEntries(ctx, shard, getTombstones(shard)...)
	})
	var tally resultTally
	for index, results := range resultsByShard {
		app.printErasureResults(shards[index], plans[index], results, &tally)
	}
	return tally.getError("Once the cause is fixed, run the command again.")
}

func (app *application) readErasureKeys(options eraseOptions) (keys []string, err error) {
	addKey := func(key string) error {
		if key == "" || len(key) > entry.MaxKeyBytes {
			return newUsageError("the key has %d bytes; expected 1 to %d", len(key), entry.MaxKeyBytes)
		}
		keys = append(keys, key)
		return nil
	}
	for _, key := range options.keys {
		if err := addKey(key); err != nil {
			return nil, err
		}
	}
	if len(options.keys) == 0 {
		err = app.forEachLine(options.inputPath, func(line []byte) error {
			key, err := jsonlines.ParseKey(line)
			if err != nil {
				return err
			}
			return addKey(key)
		})
	}
	return keys, err
}
