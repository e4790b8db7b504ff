package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// shardChange is a command that appends entries other than events to one or more shards.
type shardChange struct {
	shards []entry.ShardName
	// scope is saved with a proposal for a wildcard, a port or a key. Its Shards are ignored.
	scope client.ProposalScope
	// planEntries returns the entries that one shard needs. Calls are concurrent.
	planEntries func(ctx context.Context, logClient *client.Client, shard entry.ShardName) ([]entry.Entry, error)
	// appendEntries, if set, replaces Client.AppendEntries. It is also called without entries.
	appendEntries func(ctx context.Context, logClient *client.Client, shard entry.ShardName, entries []entry.Entry) []client.Result
	// preparePath, if set, receives the entries for the root keys to sign, and nothing is appended.
	preparePath string
	// emptyErr is the command's error if no shard needs an entry.
	emptyErr error
	// checkResult, if set, establishes that the change is complete. It runs unless an entry failed.
	checkResult func(ctx context.Context) error
}

func addPrepareFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "prepare", "", "write the entries to `FILE` for the root keys to sign, and append nothing")
}

// runShardChange changes each shard independently, and prints a result for each of its entries.
func (app *application) runShardChange(ctx context.Context, change shardChange) error {
	err := app.applyShardChange(ctx, change)
	if change.checkResult == nil || (err != nil && !errors.Is(err, change.emptyErr)) {
		return err
	}
	return cmp.Or(change.checkResult(ctx), err)
}

func (app *application) applyShardChange(ctx context.Context, change shardChange) error {
	logClient, err := app.openClient()
	if err != nil {
		return err
	}
	if change.preparePath != "" {
		return app.prepareShardChange(ctx, logClient, change)
	}
	// A bar that cannot be drawn does not affect the result, so its errors are ignored.
	bar := app.newProgressBar(int64(len(change.shards)), "shards")
	resultsByShard := client.MapShards(change.shards, func(shard entry.ShardName) []client.Result {
		defer func() { _ = bar.Add(1) }()
		switch entries, err := change.planEntries(ctx, logClient, shard); {
		case err != nil:
			return []client.Result{{Outcome: client.Refused, Err: err}}
		case change.appendEntries != nil:
			return change.appendEntries(ctx, logClient, shard, entries)
		default:
			return logClient.AppendEntries(ctx, shard, entries...)
		}
	})
	return app.printShardResults(change.shards, resultsByShard, change.emptyErr)
}

// printShardResults returns the command's error, which is emptyErr if no shard has a result.
func (app *application) printShardResults(shards []entry.ShardName, resultsByShard [][]client.Result, emptyErr error) error {
	if len(slices.Concat(resultsByShard...)) == 0 {
		return emptyErr
	}
	var tally resultTally
	for index, results := range resultsByShard {
		shard := shards[index]
		if len(results) == 0 && !shard.IsRegistry() {
			app.printResult(map[string]any{"outcome": "unchanged", "shard": shard}, "unchanged %s: there is nothing to do", shard)
		}
		for _, result := range results {
			app.printResultLine(shard, result, &tally)
		}
	}
	return tally.getError("Once the cause is fixed, run the command again.")
}

func (app *application) printResultLine(shard entry.ShardName, result client.Result, tally *resultTally) {
	line := newResultLine(shard, result)
	app.printResult(line, "%s", line)
	tally.add(result)
}

// prepareShardChange writes a proposal for all shards, or none.
func (app *application) prepareShardChange(ctx context.Context, logClient *client.Client, change shardChange) error {
	if _, err := os.Stat(change.preparePath); err == nil {
		return asUsageError(entry.Errorf(entry.CodeAlreadyExists, "%s exists and may hold signatures; choose another path", change.preparePath))
	}
	var proposal client.Proposal
	others := client.ListProposedEntries(filepath.Dir(change.preparePath))
	// A wildcard, or a port without its own shard, can resolve to another shard by the time of the submission.
	isIndirect := func(name string) bool { return name != "" && !slices.Contains(change.shards, entry.ShardName(name)) }
	needsScope := slices.ContainsFunc(strings.Split(change.scope.Pattern, ","), isIndirect) || change.scope.OldKey != (entry.PublicKey{})
	for _, shard := range change.shards {
		entries, err := change.planEntries(ctx, logClient, shard)
		if err != nil {
			return err
		}
		if len(entries) == 0 {
			// The check of an erasure also covers the named shards that get no tombstone.
			needsScope = needsScope || change.scope.Pattern != ""
			continue
		}
		proposed, err := logClient.PrepareBeside(ctx, shard, others, entries...)
		if err != nil {
			return err
		}
		proposal.Entries = append(proposal.Entries, proposed...)
	}
	if len(proposal.Entries) == 0 {
		return change.emptyErr
	}
	if needsScope {
		proposal.Scope = change.scope
		proposal.Scope.Shards = change.shards
	}
	if err := client.SaveProposal(change.preparePath, &proposal); err != nil {
		return err
	}
	app.printProposal(&proposal)
	app.printNotice("Wrote %[1]s. Each root key's holder runs 'chainlog sign %[1]s --key-file KEY'; then run 'chainlog submit %[1]s'.", change.preparePath)
	return nil
}
