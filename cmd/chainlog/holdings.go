package main

import (
	"context"
	"unicode/utf8"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
)

type holdingsResult struct {
	Position  uint64   `json:"position"`
	Keys      []string `json:"keys"`
	Truncated bool     `json:"truncated"`
}

func newHoldingsCommand(app *application) *cobra.Command {
	var limit uint32
	command := &cobra.Command{
		Use:     "holdings SHARD PARTY",
		Short:   "List the shipments that a party holds, from the custody view",
		Long:    "Lists the keys whose holder is PARTY, with the contents of its containers." + viewQueryHelp,
		Example: "  chainlog holdings nl/rtm urn:epc:id:pgln:4000001.00000",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			party := arguments[1]
			if party == "" || !utf8.ValidString(party) {
				return newUsageError("PARTY is %q; it must be non-empty UTF-8", party)
			}
			response, err := queryView(app, command, arguments[0], func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.ListHoldingsResponse], error) {
				return service.ListHoldings(ctx, connect.NewRequest(&api.ListHoldingsRequest{Query: query, Party: party, Limit: limit}))
			})
			if err != nil {
				return err
			}
			app.printResult(holdingsResult{response.Position, append([]string{}, response.Keys...), response.Truncated},
				"%s at position %d: %d listed", quoteUnprintable(party), response.Position, len(response.Keys))
			for _, key := range response.Keys {
				app.printText("  %s", quoteUnprintable(key))
			}
			if response.Truncated {
				app.printNotice("warning: the party holds more than these %d keys; --limit goes up to %d", len(response.Keys), viewservice.MaxHoldingsLimit)
			}
			return nil
		},
	}
	addViewQueryFlags(command)
	command.Flags().Uint32Var(&limit, "limit", viewservice.DefaultHoldingsLimit, "list at most `COUNT` keys")
	return command
}
