package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/lastevent"
	"github.com/ridgeway-exchange/chainlog/internal/tools/shipments"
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

func (app *application) newViewClient() *viewservice.Client {
	return &viewservice.Client{Log: app.logClient, Timeout: app.timeout}
}

// newViewQuery returns the query of one shard.
func (app *application) newViewQuery(command *cobra.Command, shard entry.ShardName) (query viewservice.Query, err error) {
	flags := command.Flags()
	query = viewservice.Query{Shard: shard, Addresses: []string{flags.Lookup("view").Value.String()}}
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

// assignMinPosition handles a --min-position that may be from the receipt of a port, or of its predecessor,
// which takes the events of writers that started before the port had a shard. It is in all queries, and
// remains in those that can have issued it. It may also be the sum from a failed condition on key, unless key is empty.
// The first namedCount queries are not those of predecessors.
func (app *application) assignMinPosition(ctx context.Context, queries []viewservice.Query, namedCount int, key string) error {
	for index := namedCount; index < len(queries); index++ {
		predecessor := &queries[index]
		head, err := app.logClient.GetConfirmedHead(ctx, predecessor.Shard, 0)
		if err != nil {
			return err
		}
		isBeyondPredecessor := head.Size < predecessor.MinPosition
		if isBeyondPredecessor {
			predecessor.MinPosition = 0
		}
		for portIndex, port := range queries[:namedCount] {
			if port.Shard.GetCountry() != predecessor.Shard.GetCountry() {
				continue
			}
			if !isBeyondPredecessor {
				portHead, err := app.logClient.GetConfirmedHead(ctx, port.Shard, 0)
				if err != nil {
					return err
				}
				queries[portIndex].MinPosition = min(port.MinPosition, portHead.Size)
				continue
			}
			// Without a confirmed head the position remains the port's, which its view may have reached.
			portHead, isConfirmed, err := app.logClient.GetHead(ctx, port.Shard, 0)
			if key == "" || err != nil || !isConfirmed || port.MinPosition <= portHead.Size {
				continue
			}
			var sum uint64
			for _, shard := range []entry.ShardName{port.Shard, predecessor.Shard} {
				position, err := lastevent.FindLastEvent(ctx, app.logClient, shard, client.Query{Key: []byte(key)})
				if err != nil {
					return err
				}
				sum += position
			}
			if port.MinPosition <= min(sum, portHead.Size+head.Size) {
				queries[portIndex].MinPosition, predecessor.MinPosition = portHead.Size, head.Size
			}
		}
	}
	return nil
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
func (app *application) newShipmentReader(command *cobra.Command, patterns string) (*shipments.Reader, error) {
	named, covered, err := app.resolveReadShards(command, patterns)
	if err != nil {
		return nil, err
	}
	return app.newReaderOfShards(command, named, covered, "")
}

// newReaderOfShards is newShipmentReader for the results of resolveReadShards. key is that of assignMinPosition.
func (app *application) newReaderOfShards(command *cobra.Command, named, covered []entry.ShardName, key string) (_ *shipments.Reader, err error) {
	reader := &shipments.Reader{Views: cmp.Or(app.sharedViewClient, app.newViewClient()), Queries: make([]viewservice.Query, len(covered))}
	for index, shard := range covered {
		if reader.Queries[index], err = app.newViewQuery(command, shard); err != nil {
			return nil, err
		}
		if reader.Queries[index].MinPosition != 0 {
			shards, err := app.logClient.AddPredecessors(command.Context(), []entry.ShardName{shard})
			if err != nil {
				return nil, err
			}
			reader.Predecessors = append(reader.Predecessors, shards[1:]...)
		}
	}
	reader.RequiresCurrentRows = !command.Flags().Changed("min-position")
	if command.Flags().Changed("min-position") && reader.Queries[0].MinPosition != 0 {
		err = app.assignMinPosition(command.Context(), reader.Queries, len(named), key)
	}
	return reader, err
}

// answerPositions are the positions that an answer reflects. Position is that of the first shard.
type answerPositions struct {
	Position  uint64                     `json:"position"`
	Positions map[entry.ShardName]uint64 `json:"positions"`
	text      string
}

func newAnswerPositions(reader *shipments.Reader) answerPositions {
	answer := answerPositions{Position: reader.Queries[0].MinPosition, Positions: map[entry.ShardName]uint64{}}
	var parts []string
	for _, query := range reader.Queries {
		answer.Positions[query.Shard] = query.MinPosition
		parts = append(parts, fmt.Sprintf("%d of %s", query.MinPosition, query.Shard))
	}
	answer.text = "position " + strings.Join(parts, ", ")
	return answer
}
