package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

type eraseOptions struct {
	keys      []string
	inputPath string
	position  uint64
	index     int
	// hasPosition and hasIndex report that the flags were given.
	hasPosition, hasIndex bool
	preparePath           string
}

func newEraseCommand(app *application) *cobra.Command {
	var options eraseOptions
	command := &cobra.Command{
		Use:   "erase SHARD (--key KEY | --position N [--index I] | --from-file FILE)",
		Short: "Erase the content of a key's events, or of one event",
		Long: `Appends a tombstone and prints its receipt. Views and key histories drop the content at once, and the
nodes delete it within their erasure deadline, or when you run 'chainlog compact'. The chain still
verifies. Erasure cannot be undone.

--key erases every earlier event of the key; a GS1 identifier is also erased in the form that
'append --format epcis' gives it. --from-file reads one key a line, as text, as a JSON string or as
a JSON object with a "key", and prints a receipt for each 1,000 keys.`,
		Example: `  chainlog erase nl/rtm --key RCXU1234565
  chainlog erase nl/rtm --position 4711 --index 2
  chainlog erase 'nl/*' --from-file keys.txt`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.hasPosition, options.hasIndex = command.Flags().Changed("position"), command.Flags().Changed("index")
			return app.runErase(command.Context(), arguments[0], options)
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.keys, "key", nil, "erase every earlier event of `KEY`; may be repeated")
	flags.StringVar(&options.inputPath, "from-file", "", "erase every key in `FILE`")
	flags.Uint64Var(&options.position, "position", 0, "erase an event of the entry at position `N`")
	flags.IntVar(&options.index, "index", 0, "index `I` of the event in that entry, from 0; required if it has several")
	addPrepareFlag(command, &options.preparePath)
	command.MarkFlagsOneRequired("key", "from-file", "position")
	command.MarkFlagsMutuallyExclusive("key", "from-file", "position")
	return command
}

func (app *application) runErase(ctx context.Context, pattern string, options eraseOptions) error {
	if options.hasIndex && !options.hasPosition {
		return newUsageError("--index needs --position")
	}
	change := shardChange{preparePath: options.preparePath, planEntries: options.planEventErasure}
	if options.hasPosition {
		shard, err := app.resolveShard(ctx, pattern)
		if err != nil {
			return err
		}
		change.shards = []entry.ShardName{shard}
		return app.runShardChange(ctx, change)
	}
	keys, err := app.readErasureKeys(options)
	if err != nil {
		return err
	}
	if change.shards, err = app.resolveShards(ctx, pattern); err != nil {
		return err
	}
	change.planEntries = func(ctx context.Context, logClient *client.Client, shard entry.ShardName) ([]entry.Entry, error) {
		return logClient.PlanErasure(ctx, shard, keys...)
	}
	return app.runShardChange(ctx, change)
}

func (options eraseOptions) planEventErasure(ctx context.Context, logClient *client.Client, shard entry.ShardName) ([]entry.Entry, error) {
	entries, err := logClient.PlanEventErasure(ctx, shard, options.position, options.index)
	if err != nil || options.hasIndex {
		return entries, err
	}
	record, err := logClient.GetRecord(ctx, shard, options.position)
	if err == nil && len(record.Entry.Events) > 1 {
		err = newUsageError("the entry at position %d has %d events; choose one with --index", options.position, len(record.Entry.Events))
	}
	return entries, err
}

func (app *application) readErasureKeys(options eraseOptions) (keys [][]byte, err error) {
	addKey := func(key string) error {
		if key == "" || len(key) > entry.MaxKeyBytes {
			return newUsageError("the key has %d bytes; expected 1 to %d", len(key), entry.MaxKeyBytes)
		}
		keys = append(keys, listKeySpellings(key)...)
		return nil
	}
	for _, key := range options.keys {
		if err := addKey(key); err != nil {
			return nil, err
		}
	}
	if len(options.keys) == 0 {
		err = app.forEachLine(options.inputPath, func(line []byte) error {
			key, err := parseKeyLine(line)
			if err != nil {
				return err
			}
			return addKey(key)
		})
	}
	return keys, err
}

// parseKeyLine is strict because a misread key would match nothing, and leave its content in place.
func parseKeyLine(line []byte) (key string, err error) {
	switch {
	case !utf8.Valid(line):
		return "", errors.New("it is not valid UTF-8; save the file as UTF-8")
	case line[0] == '"':
		err = json.Unmarshal(line, &key)
	case line[0] == '{':
		err = json.Unmarshal(line, &struct {
			Key *string `json:"key"`
		}{&key})
	case bytes.ContainsRune(line, '\r'):
		return "", errors.New("it has a bare CR; save the file with LF or CRLF line endings")
	case bytes.ContainsAny(line, ",;\t"):
		return "", errors.New("it has a comma, semicolon or tab, like a row of a table; keep only the key, or write it as a JSON string")
	default:
		key = string(line)
	}
	return key, err
}
