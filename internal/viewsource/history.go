package viewsource

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// historyPageLimit keeps one FindRecords call so short that no second replica is asked as well.
	historyPageLimit = 2000
	// requestTimeout bounds one request to a chosen replica.
	requestTimeout = 30 * time.Second
)

// NewBackoff returns the delays between a view's attempts at costly work, such as a start.
func NewBackoff() retry.Backoff {
	return retry.Backoff{MinDelay: 30 * time.Millisecond, MaxDelay: 2500 * time.Millisecond}
}

// findFunc makes one FindRecords call.
type findFunc func(context.Context, *api.FindRecordsRequest) (*api.FindRecordsResponse, error)

func findOnReplica(ctx context.Context, endpoint client.Endpoint, request *api.FindRecordsRequest) (*api.FindRecordsResponse, error) {
	return transport.CallWithTimeout(ctx, requestTimeout, transport.NewReadClient(endpoint.HTTPClient, endpoint.URL).FindRecords, request)
}

// listHistorySources returns the ways to read a history: first each page from the
// quickest replica, then everything from each replica in turn, so that a false one is left out.
func (c *Cluster) listHistorySources(ctx context.Context) []findFunc {
	sources := []findFunc{func(ctx context.Context, request *api.FindRecordsRequest) (*api.FindRecordsResponse, error) {
		return client.CallReplicas(ctx, c.Client, c.Shard, func(ctx context.Context, endpoint client.Endpoint) (*api.FindRecordsResponse, error) {
			return findOnReplica(ctx, endpoint, request)
		})
	}}
	// The first source fails in the same way if the replicas cannot be listed.
	endpoints, _ := c.Client.ListEndpoints(ctx, c.Shard)
	for _, endpoint := range endpoints {
		sources = append(sources, func(ctx context.Context, request *api.FindRecordsRequest) (*api.FindRecordsResponse, error) {
			return findOnReplica(ctx, endpoint, request)
		})
	}
	return sources
}

// ReadHistory implements Source. It retries until ctx ends or the key may no longer read.
func (c *Cluster) ReadHistory(ctx context.Context, keyHash entry.KeyHash, from, to uint64, consume func(History) error) error {
	for backoff := NewBackoff(); ctx.Err() == nil; wait.Sleep(ctx, backoff.GetNextDelay(nil)) {
		for index, find := range c.listHistorySources(ctx) {
			err := consume(c.newHistory(ctx, find, []entry.KeyHash{keyHash}, from, to))
			switch code := entry.GetCode(err); {
			case err == nil, ctx.Err() != nil, index == 0 && (code == entry.CodePermissionDenied || code == entry.CodeClosed):
				return err
			case code.IsIntegrityFailure():
				c.OnAlarm(entry.AsError(err), false)
			default:
				c.Logger.Warn("key history not read; the view waits for it", "error", err)
			}
		}
	}
	return ctx.Err()
}

// ReadHistories implements Source.
func (c *Cluster) ReadHistories(ctx context.Context, keyHashes []entry.KeyHash, from, to uint64, consume func(History) error) error {
	err := consume(c.newHistory(ctx, c.listHistorySources(ctx)[0], keyHashes, from, to))
	if entry.GetCode(err).IsIntegrityFailure() {
		c.OnAlarm(entry.AsError(err), false)
	}
	return err
}

func (c *Cluster) newHistory(ctx context.Context, find findFunc, keyHashes []entry.KeyHash, from, to uint64) History {
	var encodedKeys []byte
	for _, keyHash := range slices.SortedFunc(slices.Values(keyHashes), func(a, b entry.KeyHash) int { return bytes.Compare(a[:], b[:]) }) {
		encodedKeys = append(encodedKeys, keyHash[:]...)
	}
	return func(yield func(*client.Record, error) bool) {
		for next := from; next != 0 && next <= to; {
			var records []client.Record
			request := &api.FindRecordsRequest{
				Shard: string(c.Shard), Selector: &api.FindRecordsRequest_KeyHash{KeyHash: encodedKeys},
				FromPosition: next, ToPosition: to, Limit: historyPageLimit, OmitProofs: true,
			}
			if len(keyHashes) > 1 {
				request.Selector = &api.FindRecordsRequest_KeyHashes{KeyHashes: encodedKeys}
			}
			response, err := find(ctx, request)
			if err == nil {
				records, err = c.decodeHistoryPage(ctx, response, next, to)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for index := range records {
				if !yield(&records[index], nil) {
					return
				}
			}
			next = response.GetNextPosition()
		}
	}
}

// decodeHistoryPage checks that the page lies between from and to and advances the search.
func (c *Cluster) decodeHistoryPage(ctx context.Context, page *api.FindRecordsResponse, from, to uint64) ([]client.Record, error) {
	records, minPosition := make([]client.Record, len(page.GetRecords())), from
	for index, message := range page.GetRecords() {
		position := message.GetPosition()
		decoded, err := entry.Decode(message.GetEntry())
		if err != nil || position < minPosition || position > to || decoded.Grant >= position {
			return nil, entry.Errorf(entry.CodeChainMismatch, "the record at position %d of a key history is malformed or out of order", position)
		}
		minPosition = position + 1
		for index := range decoded.Events {
			decoded.Events[index].DeriveHashes(c.ShardID)
		}
		records[index] = client.Record{Record: entry.Record{Position: position, Timestamp: message.GetTimestamp()}, Entry: decoded}
		if decoded.Kind == entry.KindEvents {
			if err := c.grants.DescribeRecord(ctx, c.Client, c.Shard, &records[index]); err != nil {
				return nil, err
			}
		}
	}
	if next := page.GetNextPosition(); next != 0 && next < max(minPosition, from+1) {
		return nil, entry.Errorf(entry.CodeChainMismatch, "next_position %d does not advance a key history", next)
	}
	return records, nil
}

// FindKeyRecords implements Source.
func (c *Cluster) FindKeyRecords(ctx context.Context, keys [][]byte, to uint64) iter.Seq2[*client.Record, error] {
	return func(yield func(*client.Record, error) bool) {
		for record, err := range c.Client.FindRecords(ctx, c.Shard, client.Query{Keys: keys, To: to}) {
			if err == nil && record.Entry.Kind == entry.KindEvents {
				err = c.grants.DescribeRecord(ctx, c.Client, c.Shard, &record)
			}
			if !yield(&record, err) || err != nil {
				return
			}
		}
	}
}
