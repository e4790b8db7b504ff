package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
)

const viewQueryHelp = `

The answer covers every entry acknowledged before the call, or with --min-position N
at least position N (0 accepts any). Exits with 3 if no view gets there within --timeout.`

// addViewQueryFlags adds the flags that queryView reads.
func addViewQueryFlags(command *cobra.Command) {
	command.Flags().Uint64("min-position", 0, "wait until the view reflects `POSITION`")
	command.Flags().String("view", "", "`ADDRESS` of the view (default: those of the country in the configuration)")
}

// queryView makes call on a view of the shard named shardText.
func queryView[Response any](app *application, command *cobra.Command, shardText string, call viewservice.Call[Response]) (*Response, error) {
	ctx, flags := command.Context(), command.Flags()
	query := viewservice.Query{Deadline: time.Now().Add(app.timeout)}
	var err error
	if query.Shard, err = app.resolveShard(ctx, shardText); err != nil {
		return nil, err
	}
	addresses := []string{flags.Lookup("view").Value.String()}
	if addresses[0] == "" {
		config, err := app.loadConfig()
		if err != nil {
			return nil, err
		}
		if addresses = config.Countries[query.Shard.GetCountry()].Views; len(addresses) == 0 {
			return nil, newUsageError("%s lists no view of country %s; give --view ADDRESS", app.getConfigPath(), query.Shard.GetCountry())
		}
	}
	if query.MinPosition, err = flags.GetUint64("min-position"); err != nil {
		return nil, err
	}
	if !flags.Changed("min-position") {
		head, err := app.getCurrentHead(ctx, query.Shard, 0)
		if err != nil {
			return nil, err
		}
		query.MinPosition = head.Size
	}
	return viewservice.CallViews(ctx, app.logClient, addresses, query, call)
}
