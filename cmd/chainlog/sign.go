package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

func newSignCommand(app *application) *cobra.Command {
	var isDryRun bool
	command := &cobra.Command{
		Use:   "sign FILE --key-file ROOT_KEY",
		Short: "Show prepared entries and add one root signature, without a network",
		Long: `Prints the entries that a command wrote with --prepare, and adds the key's signature to the file. It
needs no network and no configuration. The file then goes to the next official, and finally to 'submit'.
Use --dry-run to read the entries before you sign.`,
		Example: `  chainlog sign rotation.json --dry-run
  chainlog sign rotation.json --key-file /media/token/root.key`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			proposal, err := client.LoadProposal(arguments[0])
			if err != nil {
				return err
			}
			if !isDryRun {
				// The configuration's key is not a root key, and its signature would invalidate the entries.
				if app.keyFile == "" {
					return newUsageError("give the root key with --key-file, or use --dry-run")
				}
				signer, err := app.loadSigner()
				if err != nil {
					return err
				}
				proposal.Sign(signer)
				if err := client.SaveProposal(arguments[0], proposal); err != nil {
					return err
				}
			}
			app.printProposal(proposal)
			return nil
		},
	}
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "show the entries, and sign nothing")
	return command
}

func (app *application) printProposal(proposal *client.Proposal) {
	for _, proposed := range proposal.Entries {
		content := &proposed.Entry
		signers := []entry.PublicKey{}
		for _, signature := range content.Signatures {
			signers = append(signers, signature.PublicKey)
		}
		result := map[string]any{"shard_id": proposed.ShardID, "kind": content.Kind, "details": getEntryDetails(content), "signers": signers}
		name := "a shard whose name the file does not prove"
		if len(proposed.Genesis) > 0 {
			name, result["shard"] = string(proposed.Shard), proposed.Shard
		}
		app.printResult(result, "%s (shard ID %s)\n  %s\n  signed by %v", name, proposed.ShardID, describeEntry(content), signers)
		if content.Tombstone != nil {
			for _, target := range content.Tombstone.Targets {
				app.printText("  erases %s", describeTarget(target))
			}
		}
	}
}

func describeTarget(target entry.Target) string {
	if target.Position == 0 {
		return fmt.Sprintf("every event with key hash %s", target.KeyHash)
	} else if target.IsBounded() {
		return fmt.Sprintf("every event with key hash %s up to position %d", target.KeyHash, target.Position)
	}
	return fmt.Sprintf("event %d at position %d", target.Index, target.Position)
}
