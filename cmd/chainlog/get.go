package main

import (
	"cmp"
	"context"
	"encoding/json"
	"strconv"
	"unicode/utf8"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/api/apiconnect"
)

type getResult struct {
	Position uint64         `json:"position"`
	Found    bool           `json:"found"`
	State    *shipmentState `json:"state"`
}

type shipmentState struct {
	Holder       string `json:"holder,omitempty"`
	CustomsHold  bool   `json:"customs_hold"`
	Container    string `json:"container,omitempty"`
	EventCount   uint64 `json:"event_count"`
	LastPosition uint64 `json:"last_position"`
	LastType     string `json:"last_type"`
	// LastPayload is null, and LastPayloadBase64 is set, if the payload is not JSON.
	LastPayload       json.RawMessage `json:"last_payload"`
	LastPayloadBase64 []byte          `json:"last_payload_base64,omitempty"`
}

func newGetCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "get SHARD KEY",
		Short:   "Print who holds a shipment, from the custody view",
		Long:    "Prints a key's holder, customs hold and latest event. Exits with 0 also if the key is not found." + viewQueryHelp,
		Example: "  chainlog get nl/rtm CSQU3054383 --min-position 42",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			key := arguments[1]
			if key == "" || len(key) > entry.MaxKeyBytes || !utf8.ValidString(key) {
				return newUsageError("KEY has %d bytes; it must be 1 to %d bytes of UTF-8", len(key), entry.MaxKeyBytes)
			}
			response, err := queryView(app, command, arguments[0], func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.GetShipmentResponse], error) {
				return service.GetShipment(ctx, connect.NewRequest(&api.GetShipmentRequest{Query: query, Key: key}))
			})
			if err == nil {
				app.printShipment(key, response)
			}
			return err
		},
	}
	addViewQueryFlags(command)
	return command
}

func (app *application) printShipment(key string, response *api.GetShipmentResponse) {
	shipment := response.Shipment
	if shipment == nil {
		app.printResult(getResult{Position: response.Position}, "%s is not found at position %d", quoteUnprintable(key), response.Position)
		return
	}
	state := &shipmentState{
		Holder: shipment.Holder, CustomsHold: shipment.CustomsHold, Container: shipment.Container,
		EventCount: shipment.EventCount, LastPosition: shipment.LastPosition, LastType: shipment.LastType,
	}
	if utf8.Valid(shipment.LastPayload) && json.Valid(shipment.LastPayload) {
		state.LastPayload = shipment.LastPayload
	} else {
		state.LastPayloadBase64 = shipment.LastPayload
	}
	app.printResult(getResult{Position: response.Position, Found: true, State: state}, "%s at position %d", quoteUnprintable(key), response.Position)
	app.printTable([][]string{
		{"  holder", quoteUnprintable(cmp.Or(state.Holder, "unknown"))},
		{"  customs hold", strconv.FormatBool(state.CustomsHold)},
		{"  container", quoteUnprintable(cmp.Or(state.Container, "none"))},
		{"  events", strconv.FormatUint(state.EventCount, 10)},
		{"  last event", quoteUnprintable(state.LastType) + " at position " + strconv.FormatUint(state.LastPosition, 10)},
		{"  last payload", quoteUnprintable(string(shipment.LastPayload))},
	})
}
