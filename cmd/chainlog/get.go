package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

const missingRowNote = "it has no event, or its row has expired; 'chainlog history' lists all its events"

type getResult struct {
	answerPositions
	Found bool                 `json:"found"`
	State *shipmentState       `json:"state"`
	Rows  []custody.RowAddress `json:"rows,omitempty"`
	Note  string               `json:"note,omitempty"`
	// IfLastPosition is the condition that the answer is still current. It is nil unless SHARDS names one shard, and a majority has answered.
	IfLastPosition *uint64 `json:"if_last_position,omitempty"`
}

// openHold is a custody.Hold.
type openHold struct {
	Name     string          `json:"name"`
	Key      string          `json:"key"`
	Shard    entry.ShardName `json:"shard"`
	Position uint64          `json:"position"`
	Time     time.Time       `json:"timestamp"`
	Grant    uint64          `json:"grant"`
	Subject  string          `json:"subject"`
	Issuers  []entry.Issuer  `json:"issuers"`
	// IsInherited reports that Key is a present or former container. ReleaseType then lifts the hold for this shipment alone.
	IsInherited bool   `json:"inherited,omitempty"`
	ReleaseType string `json:"release_type,omitempty"`
}

func newOpenHold(shipmentKey string, hold custody.Hold) openHold {
	converted := openHold{
		Name: hold.Name, Key: hold.Key, Shard: hold.Shard, Position: hold.Position, Time: hold.Time,
		Grant: hold.Grant, Subject: hold.Subject, Issuers: hold.Issuers,
	}
	if epcis.NormalizeIdentifier(hold.Key) != epcis.NormalizeIdentifier(shipmentKey) {
		converted.IsInherited, converted.ReleaseType = true, hold.FormatInheritedReleaseType()
	}
	return converted
}

type shipmentState struct {
	Holder       string          `json:"holder,omitempty"`
	CustomsHold  bool            `json:"customs_hold"`
	Holds        []openHold      `json:"holds"`
	HolderTime   time.Time       `json:"holder_time,omitzero"`
	Container    string          `json:"container,omitempty"`
	EventCount   uint64          `json:"event_count"`
	LastShard    entry.ShardName `json:"last_shard"`
	LastPosition uint64          `json:"last_position"`
	LastType     string          `json:"last_type"`
	// LastPayload is null, and LastPayloadBase64 is set, if the payload is not JSON.
	LastPayload       json.RawMessage `json:"last_payload"`
	LastPayloadBase64 []byte          `json:"last_payload_base64,omitempty"`
}

func newGetCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "get SHARDS KEY",
		Short:   "Print who holds a shipment, from the custody view",
		Long:    "Prints a key's holder, open customs holds and latest event. Exits with 0 also if the key has no row." + shardsHelp + viewQueryHelp,
		Example: "  chainlog get nl/rtm CSQU3054383 --min-position 42\n  chainlog get 'nl/*,de/ham' CSQU3054383",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			key := arguments[1]
			if key == "" || len(key) > entry.MaxKeyBytes || !utf8.ValidString(key) {
				return newUsageError("KEY has %d bytes; it must be 1 to %d bytes of UTF-8", len(key), entry.MaxKeyBytes)
			}
			named, covered, err := app.resolveReadShards(command, arguments[0])
			if err != nil {
				return err
			}
			reader, err := app.newReaderOfShards(command, named, covered, key)
			if err != nil {
				return err
			}
			shipment, err := reader.GetShipment(command.Context(), key)
			var condition *uint64
			if err == nil && len(named) == 1 {
				condition = new(uint64)
				if *condition, err = reader.GetCondition(command.Context(), key, shipment); errors.Is(err, custody.ErrConditionUnknown) {
					app.printNotice("warning: the answer has no if_last_position: %v", err)
					condition, err = nil, nil
				}
			}
			if err == nil {
				app.printShipment(key, shipment, newAnswerPositions(reader), condition)
			}
			return err
		},
	}
	addViewQueryFlags(command)
	return command
}

func (app *application) printShipment(key string, shipment *custody.Shipment, positions answerPositions, condition *uint64) {
	if shipment == nil {
		app.printResult(getResult{answerPositions: positions, Note: missingRowNote, IfLastPosition: condition}, "%s has no row at %s: %s", quoteUnprintable(key), positions.text, missingRowNote)
		return
	}
	state := &shipmentState{
		Holder: shipment.Holder, HolderTime: shipment.HolderTime, CustomsHold: shipment.IsOnCustomsHold, Holds: []openHold{}, Container: shipment.Container, LastShard: shipment.Shard,
		EventCount: shipment.EventCount, LastPosition: shipment.LastPosition, LastType: shipment.LastType,
	}
	if isEmbeddableJSON(shipment.LastPayload) {
		state.LastPayload = shipment.LastPayload
	} else {
		state.LastPayloadBase64 = shipment.LastPayload
	}
	table := [][]string{
		{"  holder", quoteUnprintable(cmp.Or(state.Holder, "unknown"))},
		{"  customs hold", strconv.FormatBool(state.CustomsHold)},
	}
	for _, hold := range shipment.Holds {
		converted, origin := newOpenHold(key, hold), "on"
		if state.Holds = append(state.Holds, converted); converted.IsInherited {
			origin = "inherited from"
		}
		table = append(table, []string{"    " + quoteUnprintable(cmp.Or(hold.Name, "(no name)")), fmt.Sprintf("%s %s at position %d of %s, by %s",
			origin, quoteUnprintable(hold.Key), hold.Position, hold.Shard, appendAuthority(nil, hold.Grant, hold.Subject, hold.Issuers))})
	}
	table = append(table, [][]string{
		{"  container", quoteUnprintable(cmp.Or(state.Container, "none"))},
		{"  events", strconv.FormatUint(state.EventCount, 10)},
		{"  last event", fmt.Sprintf("%s at position %d of %s", quoteUnprintable(state.LastType), state.LastPosition, state.LastShard)},
		{"  last payload", quoteUnprintable(string(shipment.LastPayload))},
	}...)
	if condition != nil && *condition != state.LastPosition {
		table = append(table, []string{"  if_last_position", strconv.FormatUint(*condition, 10)})
	}
	for _, row := range shipment.Rows {
		table = append(table, []string{"  stored in " + string(row.Shard), quoteUnprintable(row.Key)})
	}
	app.printResult(getResult{answerPositions: positions, Found: true, State: state, Rows: shipment.Rows, IfLastPosition: condition}, "%s at %s", quoteUnprintable(key), positions.text)
	app.printTable(table)
}
