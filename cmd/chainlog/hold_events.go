package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
)

// holdNamePattern has one case, so that two spellings of a name are not two holds.
var holdNamePattern = regexp.MustCompile(`^([a-z0-9][a-z0-9_-]{0,63})?$`)

const inheritedFromFlag = "inherited-from"

// holdRequest is the validated input of `hold place` and `hold release`.
type holdRequest struct {
	// Port is the shard that the user has named. Port and Reason are the event's payload.
	Port   entry.ShardName `json:"port,omitempty"`
	Reason string          `json:"reason,omitempty"`

	country, key, name string
	// containerKey, unless empty, selects the hold that key has inherited from that container.
	containerKey string
	// shards are all of the country's, without its registry.
	shards []entry.ShardName
}

// holdResult is the output of `hold place` and `hold release`.
type holdResult struct {
	Key           string           `json:"key"`
	Type          string           `json:"type"`
	InheritedFrom string           `json:"inherited_from,omitempty"`
	Receipts      []client.Receipt `json:"receipts"`
}

func newHoldPlaceCommand(app *application) *cobra.Command {
	command := newHoldEventCommand(app, app.placeHold)
	command.Use, command.Short = "place PORT KEY [--name NAME]", "Place a customs hold that every port of the country shows"
	command.Long = `Appends the hold to the country's shard, and to each port that does not include that shard. The key needs the
permission hold in those. PORT is an existing shard, which the event records, or 'nl/*'. A container number
may be in any case, and needs its check digit. Placing an open hold again changes nothing.`
	command.Example = `  chainlog hold place nl/rtm MSKU9070323 --name vet --reason "health certificate"`
	return command
}

func newHoldReleaseCommand(app *application) *cobra.Command {
	command := newHoldEventCommand(app, app.releaseHold)
	command.Use, command.Short = "release PORT KEY [--name NAME] [--inherited-from CONTAINER]", "Release a customs hold in every shard of the country that has it"
	command.Long = `Reads the shipment's holds from the views of all of the country's shards, and appends a release wherever the
hold is open. A container's release also lifts the hold for all that inherited it. With --inherited-from, the
release lifts that container's hold for KEY alone, and not for KEY's contents. It fails with not_found if the
shipment has no such hold. PORT and KEY are as for 'hold place'. The key needs the permissions read and hold.`
	command.Example = "  chainlog hold release nl/ams MSKU9070323 --name vet\n  chainlog hold release nl/ams pallet-7 --name vet --inherited-from MSKU9070323"
	command.Flags().String(inheritedFromFlag, "", "release for KEY alone the hold that it has from this `CONTAINER`")
	command.Flags().String("view", "", "`ADDRESS` of the view (default: those of the country in the configuration)")
	return command
}

func newHoldEventCommand(app *application, run func(*cobra.Command, *holdRequest) error) *cobra.Command {
	var request holdRequest
	command := &cobra.Command{
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := request.parseKeys(command, arguments[1]); err != nil {
				return err
			}
			if err := app.resolveHoldPort(command.Context(), &request, arguments[0]); err != nil {
				return err
			}
			return run(command, &request)
		},
	}
	command.Flags().StringVar(&request.name, "name", "", "the hold's `NAME`, such as vet (default: the hold without a name)")
	command.Flags().StringVar(&request.Reason, "reason", "", "`TEXT` for the event's payload")
	return command
}

func (r *holdRequest) parseKeys(command *cobra.Command, keyText string) (err error) {
	if !utf8.ValidString(r.Reason) {
		return newUsageError("the reason is not valid UTF-8")
	}
	if r.key, err = parseHoldKey("KEY", keyText); err != nil || !command.Flags().Changed(inheritedFromFlag) {
		return err
	}
	if r.containerKey, err = parseHoldKey("CONTAINER", command.Flag(inheritedFromFlag).Value.String()); r.containerKey == r.key {
		return newUsageError("CONTAINER is KEY itself; omit --%s to release its own hold", inheritedFromFlag)
	}
	return err
}

func parseHoldKey(argumentName, text string) (string, error) {
	if text == "" || len(text) > entry.MaxKeyBytes || !utf8.ValidString(text) || text != strings.TrimSpace(text) {
		return "", newUsageError("%s is %.80q; expected 1 to %d bytes of UTF-8, without surrounding space", argumentName, text, entry.MaxKeyBytes)
	}
	key, err := epcis.ParseTypedIdentifier(text)
	if err != nil {
		return "", newUsageError("%v", err)
	}
	return key, nil
}

// resolveHoldPort refuses a port without a shard. An append would go to its country's, so no error would show a misspelled name.
func (app *application) resolveHoldPort(ctx context.Context, request *holdRequest, text string) (err error) {
	var isWildcard bool
	if request.country, isWildcard = parseWildcard(text); !isWildcard {
		if request.Port, err = entry.ParseShardName(text); err != nil {
			return err
		}
		request.country = request.Port.GetCountry()
	}
	logClient, err := app.openClient()
	if err != nil {
		return err
	}
	// An unconfirmed registry could lack a port, which would then not show the hold or keep it.
	registry, err := logClient.GetConfirmedRegistry(ctx, request.country)
	if err != nil {
		return err
	}
	for _, shard := range registry.ListShards() {
		if !shard.Name.IsRegistry() {
			request.shards = append(request.shards, shard.Name)
		}
	}
	if len(request.shards) == 0 || !isWildcard && !slices.Contains(request.shards, request.Port) {
		return entry.Errorf(entry.CodeUnknownShard, "%s is not a shard with events; 'chainlog status' lists them. For a port without its own shard, give %s", text, request.country)
	}
	return nil
}

func (app *application) placeHold(command *cobra.Command, request *holdRequest) error {
	if !holdNamePattern.MatchString(request.name) || request.name == holdtype.OverflowName {
		return newUsageError("the name is %.80q; expected up to 64 lowercase letters, digits, _ and -, and not %s", request.name, holdtype.OverflowName)
	}
	eventTypes := map[entry.ShardName][]string{}
	for _, shard := range request.shards {
		covered, err := app.logClient.AddPredecessors(command.Context(), []entry.ShardName{shard})
		if err != nil {
			return err
		}
		if len(covered) == 1 {
			eventTypes[shard] = []string{holdtype.FormatType(request.name)}
		}
	}
	return app.appendHoldEvents(command.Context(), request, holdtype.FormatType(request.name), eventTypes)
}

// listOpenHolds returns the holds that `get` shows for the key in any of the request's shards. The merged answer omits a
// hold of the country's shard that one port has released, although the other ports show it. So that shard is also read alone.
// An inherited hold also depends on packings, which differ between ports, so each port is then read as `get` reads it.
func (app *application) listOpenHolds(command *cobra.Command, request *holdRequest) (holds []custody.Hold, _ error) {
	shardLists := [][]entry.ShardName{request.shards}
	for _, shard := range request.shards {
		if string(shard) != request.country && request.containerKey == "" {
			continue
		}
		covered, err := app.logClient.AddPredecessors(command.Context(), []entry.ShardName{shard})
		if err != nil {
			return nil, err
		} else if len(covered) < len(request.shards) {
			shardLists = append(shardLists, covered)
		}
	}
	for _, shards := range shardLists {
		reader, err := app.newReaderOfShards(command, shards, shards, request.key)
		if err != nil {
			return nil, err
		}
		shipment, err := reader.GetShipment(command.Context(), request.key)
		if err != nil {
			return nil, err
		} else if shipment == nil {
			continue
		}
		for _, hold := range shipment.Holds {
			if !slices.ContainsFunc(holds, func(listed custody.Hold) bool {
				return listed.Name == hold.Name && listed.Key == hold.Key && listed.Shard == hold.Shard && listed.Position == hold.Position
			}) {
				holds = append(holds, hold)
			}
		}
	}
	return holds, nil
}

func (app *application) releaseHold(command *cobra.Command, request *holdRequest) error {
	holds, err := app.listOpenHolds(command, request)
	if err != nil {
		return err
	}
	eventTypes := map[entry.ShardName][]string{}
	for _, hold := range holds {
		eventType := holdtype.FormatReleaseType(request.name)
		if request.containerKey != "" {
			eventType = hold.FormatInheritedReleaseType()
		}
		isSelected := hold.Name == request.name && epcis.NormalizeIdentifier(hold.Key) == cmp.Or(request.containerKey, request.key)
		if isSelected && !slices.Contains(eventTypes[hold.Shard], eventType) {
			eventTypes[hold.Shard] = append(eventTypes[hold.Shard], eventType)
		}
	}
	if len(eventTypes) == 0 {
		return newMissingHoldError(request, holds)
	}
	return app.appendHoldEvents(command.Context(), request, holdtype.FormatReleaseType(request.name), eventTypes)
}

func newMissingHoldError(request *holdRequest, holds []custody.Hold) error {
	const maxListedCount = 5
	description := "it has no open hold"
	if len(holds) > 0 {
		var listed []string
		for _, hold := range holds[:min(len(holds), maxListedCount)] {
			listed = append(listed, fmt.Sprintf("%q on %.80q in %s", hold.Name, hold.Key, hold.Shard))
		}
		description = fmt.Sprintf("its %d open holds include %s. A container's hold is released under the container's key, or for one shipment with --%s",
			len(holds), strings.Join(listed, ", "), inheritedFromFlag)
	}
	origin := "of its own"
	if request.containerKey != "" {
		origin = fmt.Sprintf("from %.80q", request.containerKey)
	}
	return entry.Errorf(entry.CodeNotFound, "%.80q has no hold %s with the name %.80q in %s; %s", request.key, origin, request.name, request.country, description)
}

// appendHoldEvents appends one entry to each shard of eventTypes, and prints the receipts only if all are saved.
// It reports them under eventType, which the types of inherited releases only start with.
func (app *application) appendHoldEvents(ctx context.Context, request *holdRequest, eventType string, eventTypes map[entry.ShardName][]string) error {
	shards := slices.Sorted(maps.Keys(eventTypes))
	payload, err := json.Marshal(request)
	if err != nil {
		return err
	}
	results := client.MapShards(shards, func(shard entry.ShardName) client.Result {
		var events []entry.Event
		for _, shardType := range eventTypes[shard] {
			events = append(events, entry.NewEvent(shardType, []byte(request.key), payload))
		}
		return app.logClient.AppendEntries(ctx, shard, entry.Entry{Kind: entry.KindEvents, Events: events})[0]
	})
	output, failedIndex := holdResult{Key: request.key, Type: eventType, InheritedFrom: request.containerKey}, -1
	lines := []string{fmt.Sprintf("%s of %s", quoteUnprintable(eventType), quoteUnprintable(request.key))}
	if request.containerKey != "" {
		lines[0] += ", inherited from " + quoteUnprintable(request.containerKey)
	}
	for index, result := range results {
		if result.Outcome == client.Saved {
			output.Receipts, lines = append(output.Receipts, result.Receipt), append(lines, newResultLine(shards[index], result).String())
		} else if failedIndex < 0 || result.Outcome == client.Unknown {
			failedIndex = index
		}
	}
	if failedIndex >= 0 {
		failure := describeError(results[failedIndex].Err)
		if results[failedIndex].Outcome == client.Unknown {
			failure.Code = entry.CodeOutcomeUnknown
		}
		return entry.Errorf(failure.Code, "%s in %s: %s. %d of %d shards have saved it; once the cause is fixed, run the command again",
			lines[0], shards[failedIndex], failure.Message, len(output.Receipts), len(shards))
	}
	app.printResult(output, "%s", strings.Join(lines, "\n  "))
	return nil
}
