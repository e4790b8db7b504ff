package main

import (
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/internal/tools/shipments"
)

type holdingsResult struct {
	answerPositions
	Keys      []string `json:"keys"`
	Truncated bool     `json:"truncated"`
}

func newHoldingsResult(reader *shipments.Reader, holdings shipments.Holdings) holdingsResult {
	return holdingsResult{newAnswerPositions(reader), append([]string{}, holdings.Keys...), holdings.IsTruncated}
}

func newHoldingsCommand(app *application) *cobra.Command {
	var limit uint32
	var afterKey string
	command := &cobra.Command{
		Use:     "holdings SHARDS PARTY",
		Short:   "List the shipments that a party holds, from the custody view",
		Long:    "Lists the keys whose holder is PARTY in ascending order, with the contents of its containers." + shardsHelp + viewQueryHelp,
		Example: "  chainlog holdings 'nl/*' urn:epc:id:pgln:4000001.00000",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			party := arguments[1]
			if party == "" || !utf8.ValidString(party) {
				return newUsageError("PARTY is %q; it must be non-empty UTF-8", party)
			}
			reader, err := app.newShipmentReader(command, arguments[0])
			if err != nil {
				return err
			}
			holdings, err := reader.ListHoldings(command.Context(), party, afterKey, int(limit))
			if err != nil {
				return err
			}
			result, keys := newHoldingsResult(reader, holdings), holdings.Keys
			app.printResult(result, "%s at %s: %d listed", quoteUnprintable(party), result.text, len(keys))
			for _, key := range keys {
				app.printText("  %s", quoteUnprintable(key))
			}
			if holdings.IsTruncated {
				app.printNotice("the party holds more than these %d keys; continue with --after %q", len(keys), keys[len(keys)-1])
			}
			return nil
		},
	}
	addViewQueryFlags(command)
	command.Flags().Uint32Var(&limit, "limit", 0, "list at most `COUNT` keys (default: all)")
	command.Flags().StringVar(&afterKey, "after", "", "list only the keys after `KEY`")
	return command
}
