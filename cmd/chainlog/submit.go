package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

func newSubmitCommand(app *application) *cobra.Command {
	var removableHolds []string
	command := &cobra.Command{
		Use:   "submit FILE",
		Short: "Append entries that the root keys have signed",
		Long: `Appends the entries of a file from --prepare and 'sign', and prints a receipt for each. Submitting it
again is safe: entries that are saved give their original receipts. It then fails if the entries miss
a shard of their wildcard or port, or a grant of their key. Tombstones pass the check for open holds
of 'chainlog erase' again.`,
		Example: "  chainlog submit rotation.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			proposal, err := client.LoadProposal(arguments[0])
			if err != nil {
				return err
			}
			logClient, err := app.openClient()
			if err != nil {
				return err
			}
			results, checkErr := logClient.SubmitCheckedProposal(command.Context(), proposal, removableHolds, func() []client.Result { return logClient.SubmitProposal(command.Context(), proposal) })
			if checkErr != nil && results == nil {
				return checkErr
			}
			var tally resultTally
			var tombstones []client.Result
			for index, result := range results {
				if app.printResultLine(proposal.Entries[index].Shard, result, &tally); proposal.Entries[index].Entry.Tombstone != nil {
					tombstones = append(tombstones, result)
				}
			}
			app.storeTombstones(command.Context(), tombstones)
			if entry.GetCode(tally.cause) == entry.CodeSequenceConflict {
				return tally.getError("Another proposal has taken the stream; prepare the refused entries again.")
			}
			if err := errors.Join(tally.getError("Once the cause is fixed, submit the file again."), checkErr); err != nil {
				return err
			}
			if err := app.checkProposalScope(command.Context(), proposal.Scope); err != nil {
				return fmt.Errorf("the entries are saved, but may not cover %s: %w", proposal.Scope.Pattern, err)
			}
			return nil
		},
	}
	addRemoveHoldFlag(command, &removableHolds)
	return command
}

// checkProposalScope fails if a grant or a shard within scope was added after the proposal was prepared.
func (app *application) checkProposalScope(ctx context.Context, scope client.ProposalScope) error {
	if scope.Pattern == "" {
		return nil
	}
	if pattern := entry.ShardName(scope.Pattern); scope.NewKey != (entry.PublicKey{}) && scope.OldKey != (entry.PublicKey{}) {
		return app.logClient.CheckRotated(ctx, pattern, scope.OldKey, scope.NewKey)
	} else if scope.OldKey != (entry.PublicKey{}) {
		return app.logClient.CheckRevoked(ctx, pattern, scope.OldKey)
	}
	shards, err := app.logClient.ResolveShardList(ctx, scope.Pattern)
	if omitted := slices.DeleteFunc(shards, func(shard entry.ShardName) bool { return slices.Contains(scope.Shards, shard) }); len(omitted) > 0 {
		return entry.Errorf(entry.CodeUnsafeChange, "%v were created after --prepare; prepare the change again for each", omitted)
	}
	return err
}
