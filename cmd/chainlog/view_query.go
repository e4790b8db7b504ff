package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
)

const shardsHelp = `

SHARDS is a shard, 'nl/*', or a comma-separated list of those. A port includes its country's shard if
that took its earlier events. A GS1 identifier includes its URNs and its link on id.gs1.org.`

const viewQueryHelp = `

The answer covers every entry acknowledged before the call, or with --min-position N
at least position N (0 accepts any). Exits with 3 if no view gets there within --timeout.`

// addViewQueryFlags adds the flags that newViewQuery reads.
func addViewQueryFlags(command *cobra.Command) {
	command.Flags().Uint64("min-position", 0, "wait until the view reflects `POSITION`")
	command.Flags().String("view", "", "`ADDRESS` of the view (default: those of the country in the configuration)")
}

// newViewClient returns sharedViewClient if that is set, since nothing closes a client's connections before they are idle.
func (app *application) newViewClient() *viewservice.Client {
	return cmp.Or(app.sharedViewClient, &viewservice.Client{Log: app.logClient, Timeout: app.timeout})
}

func newHistoryCheck(command *cobra.Command) *viewservice.HistoryCheck {
	return &viewservice.HistoryCheck{AllowsOutage: command.Flags().Changed("min-position")}
}

// newViewQuery returns the query of one shard.
func (app *application) newViewQuery(command *cobra.Command, shard entry.ShardName) (query viewservice.Query, err error) {
	flags := command.Flags()
	query = viewservice.Query{Shard: shard, Addresses: []string{flags.Lookup("view").Value.String()}, History: newHistoryCheck(command)}
	if query.Addresses[0] == "" {
		config, err := app.loadConfig()
		if err != nil {
			return query, err
		}
		if query.Addresses = config.Countries[shard.GetCountry()].Views; len(query.Addresses) == 0 {
			return query, newUsageError("%s lists no view of country %s; give --view ADDRESS", app.getConfigPath(), shard.GetCountry())
		}
	}
	if !flags.Changed("min-position") {
		head, err := app.getCurrentHead(command.Context(), shard, 0)
		query.MinPosition = head.Size
		return query, err
	}
	query.MinPosition, err = flags.GetUint64("min-position")
	return query, err
}

// resolveReadShards opens the client, and returns the shards that patterns name, and all that they cover.
func (app *application) resolveReadShards(command *cobra.Command, patterns string) (named, covered []entry.ShardName, err error) {
	logClient, err := app.openClient()
	if err == nil {
		named, err = logClient.ResolveShardList(command.Context(), patterns)
	}
	if err == nil {
		covered, err = logClient.AddPredecessors(command.Context(), named)
	}
	return named, covered, err
}

// newShipmentReader returns a reader of the views of the shards that patterns cover.
func (app *application) newShipmentReader(command *cobra.Command, patterns string) (*custody.Reader, error) {
	named, covered, err := app.resolveReadShards(command, patterns)
	if err != nil {
		return nil, err
	}
	return app.newReaderOfShards(command, named, covered, "")
}

// newReaderOfShards is newShipmentReader for the results of resolveReadShards. key is that of custody.AssignMinPosition.
func (app *application) newReaderOfShards(command *cobra.Command, named, covered []entry.ShardName, key string) (*custody.Reader, error) {
	options := viewservice.ReaderOptions{Shards: covered, NamedCount: len(named), Key: key, RequiresCurrentRows: !command.Flags().Changed("min-position")}
	return app.newViewClient().NewReader(command.Context(), options, func(shard entry.ShardName) (viewservice.Query, error) { return app.newViewQuery(command, shard) })
}

// answerPositions are the positions that an answer reflects. Position is that of the first shard.
type answerPositions struct {
	Position  uint64                     `json:"position"`
	Positions map[entry.ShardName]uint64 `json:"positions"`
	text      string
}

func newAnswerPositions(reader *custody.Reader) answerPositions {
	answer := answerPositions{Position: reader.Queries[0].MinPosition, Positions: map[entry.ShardName]uint64{}}
	var parts []string
	for _, query := range reader.Queries {
		answer.Positions[query.Shard] = query.MinPosition
		parts = append(parts, fmt.Sprintf("%d of %s", query.MinPosition, query.Shard))
	}
	answer.text = "position " + strings.Join(parts, ", ")
	return answer
}
