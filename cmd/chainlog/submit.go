package main

import (
	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

func newSubmitCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "submit FILE",
		Short: "Append entries that the root keys have signed",
		Long: `Appends the entries of a file from --prepare and 'sign', and prints a receipt for each. Submitting it
again is safe: entries that are saved give their original receipts.`,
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
			for index, result := range logClient.SubmitProposal(command.Context(), proposal) {
				app.printResultLine(proposal.Entries[index].Shard, result, &tally)
			}
			if entry.GetCode(tally.cause) == entry.CodeSequenceConflict {
				return tally.getError("Another proposal has taken the stream; prepare the refused entries again.")
			}
			return tally.getError("Once the cause is fixed, submit the file again.")
		},
	}
}
