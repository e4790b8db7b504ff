package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"strconv"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	ownEventsNote = "the key has read-own, so this covers only its own events, and is not proved complete"
	// ownScope marks a result for a key with read-own.
	ownScope = "own"
)

// retryAsOwn returns the result of readOwn if err is a refusal that precedes all output, and otherwise err.
func (app *application) retryAsOwn(err error, readOwn func() error) error {
	if entry.GetCode(err) != entry.CodePermissionDenied || app.hasOutput {
		return err
	}
	return readOwn()
}

// readOwnEntries is readShard for a key with read-own.
func (app *application) readOwnEntries(ctx context.Context, shard entry.ShardName, options readOptions) error {
	head, err := app.getCurrentHead(ctx, shard, options.minPosition)
	if err != nil {
		return err
	}
	// This checks the permission, since no own entry precedes the first grant.
	for _, err := range app.logClient.FindOwnRecords(ctx, shard, client.Query{To: entry.GenesisPosition}) {
		return err
	}
	if options.node != "" {
		return newUsageError("--node needs the read permission")
	}
	printer := ownPrinter{app: app, shard: shard, times: options.times, last: options.after, next: max(options.from, options.after.Position+1)}
	if err := printer.checkCursor(ctx); err != nil {
		return err
	}
	if app.proxyCursors != nil {
		if printer.recordDelivery, err = app.proxyCursors.BeginRead(ctx, shard, max(options.from, 1)-1, options.isFollowing); err != nil {
			return err
		}
	}
	app.printNotice(ownEventsNote)
	if app.acceptSubscription != nil {
		if err := app.acceptSubscription(shard, true); err != nil {
			return err
		}
	}
	to := cmp.Or(options.to, math.MaxUint64)
	if err := printer.printEntries(ctx, min(to, head.Size)); err != nil || !options.isFollowing {
		return err
	}
	return printer.followEntries(ctx, to)
}

// ownPrinter prints a key's own entries in order.
type ownPrinter struct {
	app    *application
	shard  entry.ShardName
	grants client.GrantCache
	times  timeRange
	// last is the latest printed entry, and next the first position that has not been searched.
	last client.Cursor
	next uint64
	// recordDelivery is set for a request of the proxy.
	recordDelivery func(client.Cursor) error
}

// checkCursor fails if a restore has lost the last printed entry.
func (p *ownPrinter) checkCursor(ctx context.Context) error {
	if p.last.Position == 0 {
		return nil
	}
	return p.app.logClient.CheckCursor(ctx, p.shard, p.last)
}

func (p *ownPrinter) printEntries(ctx context.Context, to uint64) error {
	logClient := p.app.logClient
	for record, err := range p.grants.DescribeRecords(ctx, logClient, p.shard, logClient.FindOwnRecords(ctx, p.shard, client.Query{From: p.next, To: to})) {
		if err != nil {
			return err
		}
		p.last, p.next = client.Cursor{Position: record.Position, ChainHash: record.ChainHash}, record.Position+1
		if p.recordDelivery != nil {
			if err := p.recordDelivery(p.last); err != nil {
				return err
			}
		}
		if p.times.containsTimestamp(record.Timestamp) {
			p.app.printRecords([]client.Record{record})
		}
	}
	p.next = max(p.next, to+1)
	return p.app.flushOutput()
}

// followEntries outlasts idle periods and outages, like a client.Consumer.
func (p *ownPrinter) followEntries(ctx context.Context, to uint64) error {
	for delays := (retry.Backoff{}); p.next <= to; {
		head, _, err := p.app.logClient.GetHead(ctx, p.shard, p.next)
		if err == nil {
			err = p.checkCursor(ctx)
		}
		if err == nil {
			err = p.printEntries(ctx, min(to, head.Size))
		}
		switch code := entry.GetCode(err); {
		case err == nil:
			delays = retry.Backoff{}
		case ctx.Err() != nil:
			return ctx.Err()
		case retry.IsRetriable(code), code == entry.CodeTimeout, code == entry.CodePositionNotReached:
			wait.Sleep(ctx, delays.GetNextDelay(nil))
		default:
			return err
		}
	}
	return nil
}

// ownShipmentState is the part of a shipmentState that a key with read-own gets.
type ownShipmentState struct {
	// Holder and CustomsHold are absent unless the key's party has received and holds the shipment.
	// CustomsHold is also absent if it depends on a container whose holds that party may not read.
	Holder      string `json:"holder,omitempty"`
	CustomsHold *bool  `json:"customs_hold,omitempty"`
	// The remaining fields cover the key's own events that are not erased.
	EventCount        uint64          `json:"event_count"`
	LastShard         entry.ShardName `json:"last_shard,omitempty"`
	LastPosition      uint64          `json:"last_position,omitempty"`
	LastType          string          `json:"last_type,omitempty"`
	LastPayload       json.RawMessage `json:"last_payload,omitempty"`
	LastPayloadBase64 []byte          `json:"last_payload_base64,omitempty"`
}

type ownGetResult struct {
	answerPositions
	Scope string            `json:"scope"`
	Found bool              `json:"found"`
	State *ownShipmentState `json:"state"`
}

// describeOwnCustody returns the results of viewservice.Source.GetOwnShipment as a table.
func describeOwnCustody(holder string, isOnHold *bool) [][]string {
	if holder == "" {
		return [][]string{{"  holder, customs hold", "shown only to the party that has received the shipment"}}
	}
	holdText := "unknown: it is in a container whose holds this party may not read"
	if isOnHold != nil {
		holdText = strconv.FormatBool(*isOnHold)
	}
	return [][]string{{"  holder", quoteUnprintable(holder)}, {"  customs hold", holdText}}
}

// printOwnShipment is the get command for a key with read-own.
func (app *application) printOwnShipment(ctx context.Context, reader *custody.Reader, key string) error {
	holder, isOnHold, err := reader.Source.(viewservice.Source).GetOwnShipment(ctx, reader.Queries, key)
	if err != nil {
		return err
	}
	state, table := &ownShipmentState{Holder: holder, CustomsHold: isOnHold}, describeOwnCustody(holder, isOnHold)
	queries := map[entry.ShardName]client.Query{}
	for _, query := range reader.Queries {
		queries[query.Shard] = client.Query{To: query.MinPosition}
	}
	var payload []byte
	for event, err := range custody.ReadOwnHistory(ctx, app.logClient, queries, key) {
		if err != nil {
			return err
		}
		if content := &event.Entry.Events[event.Index]; !content.IsStub() {
			state.EventCount++
			state.LastShard, state.LastPosition, state.LastType, payload = event.Shard, event.Position, content.Type, content.Payload
		}
	}
	if isEmbeddableJSON(payload) {
		state.LastPayload = payload
	} else {
		state.LastPayloadBase64 = payload
	}
	result := ownGetResult{answerPositions: newAnswerPositions(reader), Scope: ownScope}
	if table = append(table, []string{"  own events", strconv.FormatUint(state.EventCount, 10)}); state.EventCount != 0 {
		table = append(table,
			[]string{"  last own event", fmt.Sprintf("%s at position %d of %s", quoteUnprintable(state.LastType), state.LastPosition, state.LastShard)},
			[]string{"  last own payload", quoteUnprintable(string(payload))})
	}
	if holder != "" || state.EventCount != 0 {
		result.Found, result.State = true, state
	}
	app.printResult(result, "%s at %s", quoteUnprintable(key), result.text)
	app.printTable(table)
	return nil
}

// checkGrantFeatureLevel refuses at once the grants that the nodes would defer until the upgrade is finalized.
func (app *application) checkGrantFeatureLevel(ctx context.Context, shards []entry.ShardName, grants []client.GrantRequest) error {
	level := entry.FeatureLevelInitial
	for index := range grants {
		level = max(level, (&entry.Entry{Kind: entry.KindGrant, NewGrant: &grants[index].Grant}).GetFeatureLevel())
	}
	for index := 0; level > entry.FeatureLevelInitial && index < len(shards); index++ {
		state, err := app.logClient.GetRegistry(ctx, shards[index].GetCountry())
		if err != nil {
			return err
		}
		if err := state.RequireFeatureLevel(level, "a grant with a party or read-own"); err != nil {
			return err
		}
	}
	return nil
}
