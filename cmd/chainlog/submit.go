package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

func newSubmitCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "submit FILE",
		Short: "Append entries that the root keys have signed",
		Long: `Appends the entries of a file from --prepare and 'sign', and prints a receipt for each. Submitting it
again is safe: entries that are saved give their original receipts. It then fails if the entries miss
a shard of their wildcard or port, or a grant of their key.`,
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
			var tally resultTally
			if err := checkProposedAttesters(command.Context(), logClient, proposal.Entries); entry.GetCode(err) == entry.CodeAlreadyExists {
				return fmt.Errorf("this run sent no entry: %w", err)
			} else if err != nil {
				for _, proposed := range proposal.Entries {
					app.printResultLine(proposed.Shard, client.Result{Outcome: client.Unknown, Err: err}, &tally)
				}
				return tally.getError("This run sent no entry, but an earlier one may have. Submit the file again.")
			}
			for index, result := range logClient.SubmitProposalFile(command.Context(), arguments[0], proposal) {
				app.printResultLine(proposal.Entries[index].Shard, result, &tally)
			}
			if entry.GetCode(tally.cause) == entry.CodeSequenceConflict {
				return tally.getError("Another proposal has taken the stream; prepare the refused entries again.")
			}
			if err := tally.getError("Once the cause is fixed, submit the file again."); err != nil {
				return err
			}
			if err := app.checkProposalScope(command.Context(), proposal.Scope); err != nil {
				return fmt.Errorf("the entries are saved, but may not cover %s: %w", proposal.Scope.Pattern, err)
			}
			return nil
		},
	}
}

// checkProposedAttesters repeats the check of --prepare for the attesters' grants that an earlier submission has not saved.
func checkProposedAttesters(ctx context.Context, logClient *client.Client, entries []client.ProposedEntry) error {
	grantsByShard := map[entry.ShardName][]client.GrantRequest{}
	for _, proposed := range entries {
		grant := proposed.Entry.NewGrant
		if grant == nil || !grant.Permissions.Contains(entry.PermissionAttest) || grant.CanDelegate() {
			continue
		}
		isUsed, err := logClient.IsSequenceUsed(ctx, proposed)
		if operator.IgnoreReadRefusal(err) != nil {
			return err
		}
		if !isUsed {
			grantsByShard[proposed.Shard] = append(grantsByShard[proposed.Shard], client.GrantRequest{Grant: *grant})
		}
	}
	for shard, grants := range grantsByShard {
		if err := operator.CheckNewAttesters(ctx, logClient, shard, grants); operator.IgnoreReadRefusal(err) != nil {
			return err
		}
	}
	return nil
}

// checkProposalScope fails if a grant or a shard within scope was added after the proposal was prepared.
func (app *application) checkProposalScope(ctx context.Context, scope client.ProposalScope) error {
	if scope.Pattern == "" {
		return nil
	}
	if selector := (grantSelector{publicKey: scope.OldKey}); scope.OldKey != (entry.PublicKey{}) {
		return errors.Join(selector.checkCoverage(ctx, app, scope.Pattern, shardChange{}, scope.NewKey), selector.checkDerivedGrants(ctx, app, scope.Pattern, scope.NewKey))
	}
	shards, err := app.logClient.ResolveShardList(ctx, scope.Pattern)
	if omitted := slices.DeleteFunc(shards, func(shard entry.ShardName) bool { return slices.Contains(scope.Shards, shard) }); len(omitted) > 0 {
		return entry.Errorf(entry.CodeUnsafeChange, "%v were created after --prepare; prepare the change again for each", omitted)
	}
	return err
}
