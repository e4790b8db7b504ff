package main

import (
	"encoding/json"
	"time"

	"github.com/ridgeway-exchange/chainlog/view"
)

// parcel is the state of one key.
type parcel struct {
	Depot     string `json:"depot"`
	ScanCount int    `json:"scan_count"`
}

var definition = view.Definition{
	Name:    "parcels",
	Version: 1,
	Reduce: view.NewJSONReducer(func(state *parcel, event *view.Event) error {
		if event.Type != "scanned" {
			return nil
		}
		var scan struct{ Depot string }
		if err := json.Unmarshal(event.Payload, &scan); err != nil {
			return err
		}
		state.Depot, state.ScanCount = scan.Depot, state.ScanCount+1
		return nil
	}),
	Expiry:   map[string]time.Duration{"delivered": 24 * time.Hour},
	NewIndex: view.NewJSONIndex(func(state *parcel) []string { return []string{state.Depot} }),
}

var byDepot = view.OrderedIndex{Name: "depot", GetTerms: func(_, state []byte) ([]string, error) {
	decoded, err := view.DecodeJSON[parcel](state)
	return []string{decoded.Depot}, err
}}
