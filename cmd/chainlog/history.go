package main

import (
	"cmp"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

func newHistoryCommand(app *application) *cobra.Command {
	var minPosition uint64
	var allowIncomplete, isOwn bool
	var times timeRange
	command := &cobra.Command{
		Use:   "history SHARDS KEY",
		Short: "Print the events of one key",
		Long: `Prints all of a key's events by the time at which they were saved, one a line. Each is proved into a
signed head, and a majority has signed that there are no others; 'prove --key' writes that to a file.
An erased event shows only its type and the position of its tombstone.` + shardsHelp,
		Example: `  chainlog history nl/rtm RCXU1234565
  chainlog history 'nl/*' urn:epc:id:sscc:9521234.1000000001`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, key := command.Context(), arguments[1]
			if key == "" {
				return newUsageError("the key is empty")
			} else if err := cmp.Or(epcis.CheckQueryKey(key), times.checkOrder()); err != nil {
				return err
			}
			named, covered, err := app.resolveReadShards(command, arguments[0])
			if err != nil {
				return err
			}
			minPositions := make([]custody.Query, len(covered))
			for index, shard := range covered {
				minPositions[index] = custody.Query{Shard: shard, MinPosition: minPosition}
			}
			if minPosition != 0 {
				if err := custody.AssignMinPosition(ctx, app.logClient, minPositions, len(named), key); err != nil {
					return err
				}
			}
			queries := map[entry.ShardName]client.Query{}
			for index, shard := range covered {
				head, err := app.getCurrentHead(ctx, shard, minPositions[index].MinPosition)
				if err != nil {
					return err
				}
				queries[shard] = client.Query{To: head.Size, AllowIncomplete: allowIncomplete}
			}
			eventCount, readHistory, noun := 0, custody.ReadHistory, "event"
			if isOwn {
				readHistory, noun = client.ReadOwnHistory, "own event"
			}
			for event, err := range readHistory(ctx, app.logClient, queries, key) {
				if err != nil {
					return err
				}
				if eventCount++; times.containsTimestamp(event.Timestamp) {
					app.printHistoryEvent(event.Shard, &event.Record, event.Index, len(covered) > 1)
				}
			}
			if eventCount == 0 {
				app.printNotice("%s has no %s with key %q", arguments[0], noun, key)
			}
			return nil
		},
	}
	addOwnFlag(command, &isOwn)
	times.addFlags(command.Flags())
	addMinPositionFlag(command, &minPosition)
	command.Flags().BoolVar(&allowIncomplete, "allow-incomplete", false, "accept one replica's list, which can omit events, while a shard has no majority")
	return command
}

func (app *application) printHistoryEvent(shard entry.ShardName, record *client.Record, index int, hasShardPrefix bool) {
	var line []byte
	if app.isJSON {
		line = appendJSONString(append(line, `{"shard":`...), string(shard))
		line = appendRecordMembers(append(line, ','), record)
		line = strconv.AppendInt(append(line, `,"index":`...), int64(index), 10)
		line = append(appendEventMembers(append(line, ','), &record.Entry.Events[index]), "}\n"...)
	} else {
		if hasShardPrefix {
			line = append(append(line, shard...), ' ')
		}
		line = appendEventText(line, record, index)
	}
	app.writeOutput(line)
}
