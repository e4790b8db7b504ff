package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/view"
)

// watchHeader starts each line of the watch command.
type watchHeader struct {
	Update    custody.UpdateKind `json:"update"`
	Shard     entry.ShardName    `json:"shard"`
	Position  uint64             `json:"position"`
	Positions view.Positions     `json:"positions"`
	Scope     string             `json:"scope,omitempty"`
}

type shipmentUpdate struct {
	watchHeader
	Found bool `json:"found"`
	// State is nil, a *shipmentState or an ownCustodyState.
	State any `json:"state"`
}

// ownCustodyState is the part of an ownShipmentState that a view gives.
type ownCustodyState struct {
	Holder      string `json:"holder"`
	CustomsHold *bool  `json:"customs_hold,omitempty"`
}

type holdingsUpdate struct {
	watchHeader
	Added   []string `json:"added"`
	Removed []string `json:"removed"`
	// These are set like holdingsResult.KeysBase64.
	AddedBase64   [][]byte `json:"added_base64,omitempty"`
	RemovedBase64 [][]byte `json:"removed_base64,omitempty"`
}

func newWatchCommand(app *application) *cobra.Command {
	var watcher viewservice.Watcher
	command := &cobra.Command{
		Use:   "watch SHARDS (--key KEY | --party PARTY)",
		Short: "Print a shipment's custody or a party's holdings, and then each change",
		Long: `Prints what 'get' or 'holdings' would, and then each change, until interrupted. One change can cover several entries.
It continues on another view after a failure, and fails if none serves for --timeout. The shards must be of one country.` + shardsHelp,
		Example: "  chainlog watch nl/rtm --key CSQU3054383\n  chainlog watch 'nl/*' --party maas --json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			switch flags := command.Flags(); {
			case flags.Changed("key") == flags.Changed("party"):
				err = newUsageError("give either a key or a party")
			case flags.Changed("key"):
				err = checkShipmentKey(watcher.Key)
			default:
				err = checkParty(watcher.Party)
			}
			if err == nil {
				_, err = app.openClient()
			}
			if err != nil {
				return err
			}
			watcher.Client, watcher.Shards = cmp.Or(app.sharedViewClient, app.newViewClient()), arguments[0]
			watcher.ListAddresses = func(shard entry.ShardName) ([]string, error) { return app.listViewAddresses(command, shard) }
			err = watcher.Run(command.Context(), func(update custody.Update) error {
				app.printUpdate(&watcher, update)
				return app.flushOutput()
			})
			if command.Context().Err() != nil {
				return nil //nolint:nilerr // An interrupt is the normal end.
			}
			return err
		},
	}
	command.Flags().StringVar(&watcher.Key, "key", "", "watch the custody of the shipment with `KEY`")
	command.Flags().StringVar(&watcher.Party, "party", "", "watch the holdings of `PARTY`")
	addViewFlag(command)
	return command
}

func (app *application) printUpdate(watcher *viewservice.Watcher, update custody.Update) {
	header := watchHeader{Update: update.Kind, Shard: update.Shard, Position: update.Positions[update.Shard], Positions: update.Positions}
	if watcher.IsOwn() {
		header.Scope = ownScope
	}
	title := fmt.Sprintf("%s at position %d of %s: %s", quoteUnprintable(watcher.Key+watcher.Party), header.Position, header.Shard, header.Update)
	if watcher.Party != "" {
		added, removed := append([]string{}, update.AddedKeys...), append([]string{}, update.RemovedKeys...)
		app.printResult(holdingsUpdate{header, added, removed, listRawKeys(added), listRawKeys(removed)}, "%s", title)
		for _, key := range added {
			app.printText("  + %s", quoteUnprintable(key))
		}
		for _, key := range removed {
			app.printText("  - %s", quoteUnprintable(key))
		}
		return
	}
	result, table := shipmentUpdate{watchHeader: header, Found: update.Shipment != nil}, [][]string{{"  no row"}}
	switch shipment := update.Shipment; {
	case shipment == nil && watcher.IsOwn():
		table = describeOwnCustody("", nil)
	case watcher.IsOwn():
		state := ownCustodyState{Holder: shipment.Holder}
		if !shipment.OmitsContainerHolds {
			state.CustomsHold = &shipment.IsOnCustomsHold
		}
		result.State, table = state, describeOwnCustody(state.Holder, state.CustomsHold)
	case shipment != nil:
		result.State, table = describeShipment(shipment)
	}
	app.printResult(result, "%s", title)
	app.printTable(table)
}
