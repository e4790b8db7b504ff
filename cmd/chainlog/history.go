package main

import (
	"context"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

func newHistoryCommand(app *application) *cobra.Command {
	var minPosition uint64
	command := &cobra.Command{
		Use:   "history SHARD KEY",
		Short: "Print the events of one key",
		Long: `Prints a key's events in order, one a line, each proved into a signed head. An erased event shows only
its type and the position of its tombstone. A GS1 identifier that has no events as written is looked
up in the form that 'append --format epcis' gives it.

The proofs show that these events are in the log. To show that there are no others, use 'audit --key'.`,
		Example: `  chainlog history nl/rtm RCXU1234565
  chainlog history 'nl/*' urn:epc:id:sscc:9521234.1000000001`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, key := command.Context(), arguments[1]
			if key == "" {
				return newUsageError("the key is empty")
			}
			shards, err := app.resolveShards(ctx, arguments[0])
			if err != nil {
				return err
			}
			eventCount := 0
			for _, shard := range shards {
				shardEventCount, err := app.printHistory(ctx, shard, key, minPosition, len(shards) > 1)
				if err != nil {
					return err
				}
				eventCount += shardEventCount
			}
			if eventCount == 0 {
				app.printNotice("%s has no event with key %q", arguments[0], key)
			}
			return nil
		},
	}
	addMinPositionFlag(command, &minPosition)
	return command
}

func (app *application) printHistory(ctx context.Context, shard entry.ShardName, key string, minPosition uint64, hasShardPrefix bool) (eventCount int, err error) {
	head, err := app.getCurrentHead(ctx, shard, minPosition)
	if err != nil {
		return 0, err
	}
	shardID, err := app.logClient.GetShardID(ctx, shard)
	if err != nil {
		return 0, err
	}
	for _, spelling := range listKeySpellings(key) {
		keyHash := entry.HashKey(shardID, spelling)
		for record, err := range app.logClient.FindRecords(ctx, shard, client.Query{Key: spelling, To: head.Size}) {
			if err != nil {
				return eventCount, err
			}
			for index := range record.Entry.Events {
				if record.Entry.Events[index].KeyHash == keyHash {
					app.printHistoryEvent(shard, &record, index, hasShardPrefix)
					eventCount++
				}
			}
		}
		if eventCount > 0 {
			break
		}
	}
	return eventCount, nil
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
