package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// maxSearchRequests bounds the responses that one search awaits or holds.
const maxSearchRequests = 8

// Query selects records by key or by kind.
type Query struct {
	// Key selects the entries with an event of this key or of its canonical spelling, and the tombstones that name either.
	// Without ExactSpelling, it must pass epcis.CheckQueryKey.
	Key []byte
	// ExactSpelling omits the canonical spelling of Key.
	ExactSpelling bool
	// Keys selects the entries of any of up to proof.MaxSelectorKeys keys, exactly as they are spelled, if Key is empty.
	Keys [][]byte
	// KeyHashes is Keys for a caller that has only their hashes.
	KeyHashes []entry.KeyHash
	// isOwn makes a history read only the entries of an OwnReader.
	isOwn bool
	// Kind selects the entries of a kind other than entry.KindEvents, if Key and Keys are empty.
	Kind entry.Kind
	// From and To are inclusive bounds on the position. If To is 0, the search covers every entry
	// acknowledged before the call; otherwise it waits for a head that covers To.
	From, To uint64
	// AllowIncomplete accepts the matches that one replica lists, and an unconfirmed head, so that
	// the search works while the shard has no majority. That replica can omit any of them.
	AllowIncomplete bool
	// RequiresAliases makes the search fail with entry.CodeNotReady unless the shard has the marker of `chainlog upgrade migrate`
	// up to the search's last position. Set it only if MayHaveUnlistedSpellings is true.
	RequiresAliases bool
}

// FindRecords yields all accepted records that match query in order of position: those that
// FindPositions lists, each proved into a signed head. An error ends the sequence.
func (c *Client) FindRecords(ctx context.Context, shard entry.ShardName, query Query) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for list, err := range c.FindPositions(ctx, shard, query) {
			if err != nil {
				yield(Record{}, err)
				return
			}
			for record, err := range c.streamRecords(ctx, shard, list.Positions, list.TreeSize) {
				if err == nil && (record.Rejected != nil || !list.Selector.MatchesEntry(record.Entry)) {
					record, err = Record{}, entry.Errorf(entry.CodeInvalidProof, "the listed record at position %d is invalid or not a match", record.Position)
				}
				if !yield(record, err) || err != nil {
					return
				}
			}
		}
	}
}

// recordsRequest is one call of fetchRecords. The fields after done are final once it is closed.
type recordsRequest struct {
	positions []uint64
	done      chan struct{}
	records   []Record
	err       error
	duration  time.Duration
}

// StreamRecords yields the records at positions in order. If they do not fit in one response, it
// fetches consecutive parts of the rest concurrently. An error ends the sequence.
func (c *Client) StreamRecords(ctx context.Context, shard entry.ShardName, positions []uint64) iter.Seq2[Record, error] {
	return c.streamRecords(ctx, shard, positions, 0)
}

// streamRecords reads from replicas that have reached minPosition and all of positions, so that each part reflects their tombstones.
func (c *Client) streamRecords(ctx context.Context, shard entry.ShardName, positions []uint64, minPosition uint64) iter.Seq2[Record, error] {
	minPosition = max(minPosition, findMaxPosition(positions))
	return func(yield func(Record, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		startRequests := func(parts [][]uint64) (requests []*recordsRequest) {
			for _, part := range parts {
				request := &recordsRequest{positions: part, done: make(chan struct{})}
				requests = append(requests, request)
				go func() {
					defer close(request.done)
					startTime := time.Now()
					request.records, request.err = c.fetchRecords(ctx, shard, part, minPosition, true)
					request.duration = time.Since(startTime)
				}()
			}
			return requests
		}
		for requests := startRequests(splitPositions(positions, len(positions), 1)); len(requests) > 0; {
			request := requests[0]
			if <-request.done; request.err != nil {
				yield(Record{}, request.err)
				return
			}
			// Even on a link that carries one response at a time, none should be late enough to be hedged.
			maxCount := min(int(retry.HedgeDelay/max(request.duration, 1)), maxSearchRequests+1-len(requests))
			// A part should fit in one response even if its records are somewhat larger than these.
			recordCount := len(request.records)
			requests = slices.Concat(startRequests(splitPositions(request.positions[recordCount:], recordCount-recordCount/8, maxCount)), requests[1:])
			for _, record := range request.records {
				if !yield(record, nil) {
					return
				}
			}
		}
	}
}

// splitPositions returns at most max(maxCount, 1) non-empty parts. All but the last have partLength.
func splitPositions(positions []uint64, partLength, maxCount int) (parts [][]uint64) {
	for len(positions) > 0 {
		if len(parts)+1 >= maxCount || len(positions) < partLength {
			partLength = len(positions)
		}
		parts, positions = append(parts, positions[:partLength]), positions[partLength:]
	}
	return parts
}

// GetHistory returns all records that FindRecords yields for the spellings of key in shard.
func (c *Client) GetHistory(ctx context.Context, shard entry.ShardName, key []byte) (records []Record, _ error) {
	if err := epcis.CheckQueryKey(string(key)); err != nil {
		return nil, err
	}
	spellings, err := findAllSpellings(ctx, c, shard, []string{string(key)}, Query{})
	if err != nil {
		return nil, err
	}
	for part := range slices.Chunk(spellings, proof.MaxSelectorKeys) {
		found, err := collectRecords(c.FindRecords(ctx, shard, selectSpellings(Query{}, part)))
		if records = append(records, found...); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(records, func(a, b Record) int { return cmp.Compare(a.Position, b.Position) })
	return slices.CompactFunc(records, func(a, b Record) bool { return a.Position == b.Position }), nil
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
