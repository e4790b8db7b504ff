package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/tools/jsonlines"
)

type eraseOptions struct {
	keys      []string
	inputPath string
	position  uint64
	index     int
	keyHash   string
	// hasPosition and hasIndex report that the flags were given.
	hasPosition, hasIndex  bool
	isDryRun               bool
	preparePath            string
	removableHolds         []string
	isPortOnly             bool
	keepsLinks, dropsLinks bool
}

func newEraseCommand(app *application) *cobra.Command {
	var options eraseOptions
	command := &cobra.Command{
		Use:   "erase SHARDS (--key KEY | --position N [--index I] | --from-file FILE)",
		Short: "Erase the content of a key's events, or of one event",
		Long: `Appends a tombstone and prints its receipt. Views and key histories drop the content at once, and the
nodes delete it within their erasure deadline, or when you run 'chainlog compact'. The chain still
verifies. Erasure cannot be undone.

--key erases every earlier event of the key in the named shards, in each spelling that 'chainlog get'
merges. If a port's key also has events in its country's shard, name that shard too or add --port-only.

--from-file reads one key a line, as text, as a JSON string or as a JSON object with a "key". Or it
reads one event a line, with "position" and "index" as 'chainlog history --json' prints them.

The erasure of single events keeps links: new events with only the holder, container and time, so that
custody stays as it was. That needs append for the type chainlog.link. Use --no-links if the holder or
container is the personal data.

An erasure without links is refused if 'chainlog get' shows a hold that it can remove, unless --remove-hold
names that hold. The check needs the read permission, and --remove-hold the permission hold.
Events that arrive after the check stay. If the command is interrupted, run it again.

It prints how many events each stored key matched, and a receipt for each tombstone. It warns of a
key without events, and of each other key that keeps a copy of an erased EPCIS event. If no key
matches, it appends nothing and exits with 3, unless a lost node may have events of it.`,
		Example: `  chainlog erase nl/rtm --key RCXU1234565
  chainlog erase nl/rtm --position 4711 --index 2
  chainlog erase 'nl/*' --from-file keys.txt
  chainlog erase nl/rtm,nl --key RCXU1234565 --remove-hold customs_hold.vet`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.hasPosition, options.hasIndex = command.Flags().Changed("position"), command.Flags().Changed("index")
			return app.runErase(command.Context(), arguments[0], options)
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.keys, "key", nil, "erase every earlier event of `KEY`; may be repeated")
	flags.StringVar(&options.inputPath, "from-file", "", "erase every key, or every event, in `FILE`")
	flags.Uint64Var(&options.position, "position", 0, "erase an event of the entry at position `N`")
	flags.IntVar(&options.index, "index", 0, "index `I` of the event in that entry, from 0; required if it has several")
	flags.StringVar(&options.keyHash, "key-hash", "", "the event's key `HASH`, which status names if the entry cannot be read")
	flags.BoolVar(&options.isPortOnly, "port-only", false, "keep the keys' events in the shard of a port's country")
	flags.BoolVar(&options.keepsLinks, "keep-links", false, "keep the keys with their holds, holders and containers; the default for single events")
	flags.BoolVar(&options.dropsLinks, "no-links", false, "also erase the holders and containers that the events name; the default for keys")
	command.MarkFlagsMutuallyExclusive("keep-links", "no-links")
	addRemoveHoldFlag(command, &options.removableHolds)
	addPrepareFlag(command, &options.preparePath)
	flags.BoolVar(&options.isDryRun, "dry-run", false, "print what would be erased, and append nothing")
	command.MarkFlagsMutuallyExclusive("dry-run", "prepare")
	command.MarkFlagsOneRequired("key", "from-file", "position")
	command.MarkFlagsMutuallyExclusive("key", "from-file", "position")
	return command
}

func addRemoveHoldFlag(command *cobra.Command, eventTypes *[]string) {
	command.Flags().StringArrayVar(eventTypes, "remove-hold", nil, "let the erasure remove open holds of event `TYPE`, such as customs_hold.vet, or all; may be repeated")
}

func (app *application) runErase(ctx context.Context, pattern string, options eraseOptions) error {
	request, keyShards, err := app.readErasureRequest(options)
	if err != nil {
		return err
	}
	logClient, err := app.openClient()
	if err != nil {
		return err
	}
	if request.Shards, err = resolveErasureShards(ctx, logClient, pattern); err != nil {
		return err
	}
	for shard := range keyShards {
		if !slices.Equal(request.Shards, []entry.ShardName{shard}) {
			return newUsageError(`a key in %s has "shard" %s, but the command erases each key in %v; name only that shard, or remove the member`, options.inputPath, shard, request.Shards)
		}
	}
	keys := request.Keys
	plans, err := logClient.PlanErasureRequest(ctx, request)
	if err != nil {
		return err
	}
	var searchErr error
	var coversAbandonedKeys bool
	for _, plan := range plans {
		searchErr = cmp.Or(searchErr, plan.SpellingErr)
		if coversAbandonedKeys = coversAbandonedKeys || plan.CoversAbandonedKeys; plan.CoversAbandonedKeys {
			app.printNotice("A node may keep records of %s that a recovery gave up, so the erasure there also covers the keys without events.", plan.Shard)
		}
	}
	unmatchedKeys := client.ListUnmatchedKeys(keys, plans)
	for _, key := range unmatchedKeys {
		app.printNotice("warning: key %q matches no event in %s", key, pattern)
	}
	if len(keys) > 0 && len(unmatchedKeys) == len(keys) && !coversAbandonedKeys {
		return cmp.Or[error](searchErr, entry.Errorf(entry.CodeNotFound, "0 events matched in %s; nothing was erased", pattern))
	}
	if err := app.applyErasure(ctx, pattern, &request, plans, options); err != nil || searchErr == nil {
		return err
	}
	return fmt.Errorf("the erasure may be incomplete, so repeat it once this is fixed: %w", searchErr)
}

// applyErasure reports plans, which is parallel to request.Shards, and appends or prepares their tombstones.
func (app *application) applyErasure(ctx context.Context, pattern string, request *client.ErasureRequest, plans []client.ErasurePlan, options eraseOptions) error {
	for _, plan := range plans {
		if options.isDryRun || options.preparePath != "" {
			if err := plan.CheckLegalHolds(ctx, app.logClient); err != nil {
				return err
			}
		}
	}
	for _, plan := range plans {
		if options.isDryRun {
			if plan.SearchErr != nil {
				return plan.SearchErr
			}
			app.printJSON(erasureLine{resultLine{Outcome: "dry_run", Shard: plan.Shard}, plan.Matches, plan.Copies, plan.PossibleCopies})
		}
		app.printErasurePlan(plan)
	}
	shards := request.Shards
	getPlan := func(shard entry.ShardName) *client.ErasurePlan { return &plans[slices.Index(shards, shard)] }
	switch {
	case options.isDryRun:
		app.printText("dry run: nothing was erased")
		return nil
	case options.preparePath != "":
		return app.runShardChange(ctx, shardChange{shards: shards, scope: client.ProposalScope{Pattern: pattern}, preparePath: options.preparePath,
			planEntries: func(_ context.Context, _ *client.Client, shard entry.ShardName) ([]entry.Entry, error) {
				return getPlan(shard).ListEntries(), nil
			}})
	}
	resultsByShard, appendErr := client.AppendErasures(ctx, app.logClient, plans)
	if resultsByShard == nil {
		return appendErr
	}
	var tally resultTally
	var tombstones []client.Result
	for index, results := range resultsByShard {
		app.printErasureResults(plans[index], results, &tally)
		for _, result := range results {
			tombstones = append(tombstones, result.Result)
		}
	}
	app.storeTombstones(ctx, tombstones)
	advice := "Once the cause is fixed, run the command again."
	if entry.GetCode(tally.cause) == entry.CodeConditionFailed {
		advice = "A key received an event after the check for holds. Run the command again. After 'chainlog upgrade finalize', such an event no longer prevents an erasure."
	}
	if appendErr != nil {
		return errors.Join(appendErr, tally.getError(advice))
	}
	return tally.getError(advice)
}

// storeTombstones only warns of a failure, because the tombstones are saved, and the nodes keep trying.
func (app *application) storeTombstones(ctx context.Context, results []client.Result) {
	if err := app.logClient.StoreTombstones(ctx, results); err != nil {
		app.printNotice("warning: %v", err)
	}
}

// readErasureRequest returns the request without its shards, and the "shard" members of the file's keys.
func (app *application) readErasureRequest(options eraseOptions) (request client.ErasureRequest, keyShards map[entry.ShardName]bool, err error) {
	request = client.ErasureRequest{RemovableHolds: options.removableHolds, IsPortOnly: options.isPortOnly, IsForRootKeys: options.preparePath != ""}
	if options.keepsLinks {
		request.Links = client.LinksKept
	} else if options.dropsLinks {
		request.Links = client.LinksDropped
	}
	keyShards = map[entry.ShardName]bool{}
	switch {
	case options.hasIndex && !options.hasPosition:
		err = newUsageError("--index needs --position")
	case options.keyHash != "" && !options.hasIndex:
		err = newUsageError("--key-hash needs --position and --index")
	case options.hasPosition:
		event := client.EventReference{Position: options.position}
		if options.hasIndex {
			event.Index = &options.index
		}
		if options.keyHash != "" {
			err = asUsageError(event.KeyHash.UnmarshalText([]byte(options.keyHash)))
		}
		request.Events = append(request.Events, event)
	case len(options.keys) > 0:
		for _, key := range options.keys {
			err = cmp.Or(err, addErasureReference(&request, jsonlines.Reference{Key: key}))
		}
	default:
		err = app.forEachLine(options.inputPath, func(line []byte) error {
			reference, err := jsonlines.ParseReference(line)
			if reference.Position == 0 && reference.Shard != "" {
				keyShards[reference.Shard] = true
			}
			return cmp.Or(err, addErasureReference(&request, reference))
		})
	}
	return request, keyShards, err
}

// addErasureReference adds a key or an event to r. It refuses a mixture, in which a key is probably an event that has lost its position.
func addErasureReference(r *client.ErasureRequest, reference jsonlines.Reference) error {
	switch {
	case reference.Position != 0:
		r.Events = append(r.Events, client.EventReference(reference))
	case reference.Key == "" || len(reference.Key) > entry.MaxKeyBytes:
		return entry.Errorf(entry.CodeInvalidArgument, "the key has %d bytes; expected 1 to %d", len(reference.Key), entry.MaxKeyBytes)
	default:
		// client.planErasure accepts such a key beside another spelling of the object that it names.
		if err := epcis.CheckQueryKey(reference.Key); err != nil {
			return err
		}
		r.Keys = append(r.Keys, reference.Key)
	}
	if len(r.Keys) > 0 && len(r.Events) > 0 {
		return entry.Errorf(entry.CodeInvalidArgument, "some lines name single events and others whole keys; erase them with separate files")
	}
	return nil
}

// resolveErasureShards is client.Client.ResolveShardList, but refuses a port without a shard.
func resolveErasureShards(ctx context.Context, logClient *client.Client, patterns string) ([]entry.ShardName, error) {
	for pattern := range strings.SplitSeq(patterns, ",") {
		port, err := entry.ParseShardName(strings.TrimSpace(pattern))
		if err != nil {
			continue
		}
		if shard, err := logClient.ResolveWriteShard(ctx, port); err != nil {
			return nil, err
		} else if shard != port {
			return nil, entry.Errorf(entry.CodeUnsafeChange, "%s has no shard, and its events in %[2]s cannot be told from those of other ports; nothing was erased. "+
				"Name %[2]s to erase a key for all of them, or to erase single events there", port, shard)
		}
	}
	return logClient.ResolveShardList(ctx, patterns)
}
