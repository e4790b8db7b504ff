package client

import (
	"context"
	"iter"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// maxSearchRequests bounds the responses that one search awaits or holds.
const maxSearchRequests = 8

// Query selects records by key or by kind.
type Query struct {
	// Key selects the entries with an event of this key, and the tombstones that name it.
	Key []byte
	// Kind selects the entries of a kind other than entry.KindEvents, if Key is empty.
	Kind entry.Kind
	// From and To are inclusive bounds on the position. If To is 0, the search ends at the head
	// that GetHead returns; otherwise it waits for a head that covers To.
	From, To uint64
}

// FindRecords yields the accepted records that match query in order of position, each proved into
// a signed head. An error ends the sequence. Proofs cannot show that a replica omitted nothing:
// only a Consumer, which reads every entry, can.
func (c *Client) FindRecords(ctx context.Context, shard entry.ShardName, query Query) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		bounded := query
		shardID, err := c.GetShardID(ctx, shard)
		if bounded.From = max(query.From, 1); err == nil && query.To == 0 {
			var head proof.Head
			head, _, err = c.GetHead(ctx, shard, 0)
			bounded.To = head.Size
		}
		if err == nil && bounded.From <= bounded.To {
			err = c.searchRange(ctx, shard, shardID, bounded, func(record Record) bool { return yield(record, nil) })
		}
		if err != nil {
			yield(Record{}, err)
		}
	}
}

// searchRequest is one call of findNextRecords. The fields after done are final once it is closed.
type searchRequest struct {
	query    Query
	done     chan struct{}
	found    foundRecords
	err      error
	duration time.Duration
}

// searchRange passes the matches of query to visit in order, until that returns false. If they do
// not fit in one response, it searches consecutive parts of the rest concurrently.
func (c *Client) searchRange(ctx context.Context, shard entry.ShardName, shardID entry.Hash, query Query, visit func(Record) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startRequests := func(queries ...Query) (requests []*searchRequest) {
		for _, query := range queries {
			request := &searchRequest{query: query, done: make(chan struct{})}
			requests = append(requests, request)
			go func() {
				defer close(request.done)
				startTime := time.Now()
				request.found, request.err = c.findNextRecords(ctx, shard, shardID, query)
				request.duration = time.Since(startTime)
			}()
		}
		return requests
	}
	for requests := startRequests(query); len(requests) > 0; {
		request := requests[0]
		if <-request.done; request.err != nil {
			return request.err
		}
		// Even on a link that carries one response at a time, none should be late enough to be hedged.
		maxCount := min(int(hedgeDelay/max(request.duration, 1)), maxSearchRequests+1-len(requests))
		requests = slices.Concat(startRequests(splitRemainder(request.query, request.found.nextPosition, maxCount)...), requests[1:])
		for _, record := range request.found.records {
			if !visit(record) {
				return nil
			}
		}
	}
	return nil
}

// splitRemainder returns consecutive queries for the positions of query from nextPosition on, which
// is 0 if no match remains. There are at most max(maxCount, 1). All but the last should fill most of
// a response, if the matches are as dense as before nextPosition.
func splitRemainder(query Query, nextPosition uint64, maxCount int) (parts []Query) {
	if nextPosition == 0 || nextPosition > query.To {
		return nil
	}
	width := nextPosition - query.From
	width -= width / 8
	for query.From = nextPosition; len(parts)+1 < maxCount && query.To-query.From >= width; query.From += width {
		part := query
		part.To = query.From + width - 1
		parts = append(parts, part)
	}
	return append(parts, query)
}

// GetHistory returns all records that FindRecords yields for key.
func (c *Client) GetHistory(ctx context.Context, shard entry.ShardName, key []byte) ([]Record, error) {
	return collectRecords(c.FindRecords(ctx, shard, Query{Key: key}))
}

// ListCheckpoints returns the shard's checkpoint entries in order of position, without their states.
func (c *Client) ListCheckpoints(ctx context.Context, shard entry.ShardName) ([]Record, error) {
	return collectRecords(c.FindRecords(ctx, shard, Query{Kind: entry.KindCheckpoint}))
}

func collectRecords(sequence iter.Seq2[Record, error]) ([]Record, error) {
	var records []Record
	for record, err := range sequence {
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

type foundRecords struct {
	records      []Record
	nextPosition uint64
}

func (c *Client) findNextRecords(ctx context.Context, shard entry.ShardName, shardID entry.Hash, query Query) (foundRecords, error) {
	request := &api.FindRecordsRequest{Shard: string(shard), FromPosition: query.From, ToPosition: query.To}
	request.Selector = &api.FindRecordsRequest_Kind{Kind: uint32(query.Kind)}
	isMatch := func(e *entry.Entry) bool { return e.Kind == query.Kind }
	if len(query.Key) > 0 {
		keyHash := entry.HashKey(shardID, query.Key)
		request.Selector = &api.FindRecordsRequest_KeyHash{KeyHash: keyHash[:]}
		isMatch = func(e *entry.Entry) bool {
			return slices.ContainsFunc(e.Events, func(event entry.Event) bool { return event.KeyHash == keyHash }) ||
				(e.Tombstone != nil && slices.ContainsFunc(e.Tombstone.Targets, func(target entry.Target) bool { return target.KeyHash == keyHash }))
		}
	}
	return CallReplicas(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (foundRecords, error) {
		response, err := endpoint.newReadService().FindRecords(ctx, connect.NewRequest(request))
		if err != nil {
			return foundRecords{}, err
		}
		records, head, err := c.verifyRecords(ctx, shard, response.Msg, response.Msg.GetRecords())
		if err == nil {
			err = checkHeadSize(head, query.To)
		}
		if err != nil {
			return foundRecords{}, err
		}
		minPosition := query.From
		for _, record := range records {
			if record.Position < minPosition || record.Position > query.To || record.Rejected != nil || !isMatch(record.Entry) {
				return foundRecords{}, entry.Errorf(entry.CodeInvalidProof, "the record at position %d is out of order, invalid or not a match", record.Position)
			}
			minPosition = record.Position + 1
		}
		if next := response.Msg.GetNextPosition(); next != 0 && next < max(minPosition, query.From+1) {
			return foundRecords{}, entry.Errorf(entry.CodeInvalidProof, "next_position %d does not advance the search", next)
		}
		return foundRecords{records, response.Msg.GetNextPosition()}, c.newStubChecker(shard).checkRecords(ctx, records, head.Size)
	})
}
