package main

import (
	"context"
	"encoding/hex"
	"fmt"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
)

type digestResult struct {
	Position     uint64  `json:"position"`
	StateDigest  string  `json:"state_digest"`
	RowCount     uint64  `json:"row_count"`
	RestoredFrom *uint64 `json:"restored_from"`
}

func newDigestCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "digest SHARD",
		Short:   "Print a view's state digest, to compare views",
		Long:    "Prints a hash of all rows, which is equal in all views at one position." + viewQueryHelp,
		Example: "  chainlog digest nl/rtm --view 10.0.0.21:7500",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			shard, err := app.resolveShard(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			query, err := app.newViewQuery(command, shard)
			if err != nil {
				return err
			}
			response, err := viewservice.CallViews(command.Context(), app.newViewClient(), query, func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.GetDigestResponse], error) {
				return service.GetDigest(ctx, connect.NewRequest(&api.GetDigestRequest{Query: query}))
			})
			if err != nil {
				return err
			}
			result := digestResult{Position: response.Position, StateDigest: hex.EncodeToString(response.StateDigest), RowCount: response.RowCount}
			origin := "replayed from the genesis"
			if response.RestoredFrom != 0 {
				result.RestoredFrom, origin = &response.RestoredFrom, fmt.Sprintf("restored from checkpoint %d", response.RestoredFrom)
			}
			app.printResult(result, "position %d: digest %s, row count %d, %s", result.Position, result.StateDigest, result.RowCount, origin)
			return nil
		},
	}
	addViewQueryFlags(command)
	return command
}
