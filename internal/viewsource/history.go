package viewsource

import (
	"context"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// historyPageLimit keeps one FindRecords call so short that no second replica is asked as well.
	historyPageLimit = 2000
	// requestTimeout bounds one request to a chosen replica.
	requestTimeout = 30 * time.Second

	// MinRetryDelay is the first delay to pass to WaitToRetry.
	MinRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 4 * time.Second
)

// WaitToRetry sleeps for about delay, or until ctx ends, and returns the next delay.
func WaitToRetry(ctx context.Context, delay time.Duration) time.Duration {
	wait.Sleep(ctx, delay/2+rand.N(delay/2))
	return min(2*delay, maxRetryDelay)
}

// findFunc makes one FindRecords call.
type findFunc func(context.Context, *api.FindRecordsRequest) (*api.FindRecordsResponse, error)

func findOnReplica(ctx context.Context, endpoint client.Endpoint, request *api.FindRecordsRequest) (*api.FindRecordsResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := transport.NewReadClient(endpoint.HTTPClient, endpoint.URL).FindRecords(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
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
	for delay := MinRetryDelay; ctx.Err() == nil; delay = WaitToRetry(ctx, delay) {
		for index, find := range c.listHistorySources(ctx) {
			err := consume(c.newHistory(ctx, find, keyHash, from, to))
			switch code := entry.GetCode(err); {
			case err == nil, ctx.Err() != nil, index == 0 && (code == entry.CodePermissionDenied || code == entry.CodeClosed):
				return err
			case code.IsIntegrityFailure():
				c.OnAlarm(entry.AsError(err), false)
			default:
				c.Logger.Warn("key history not read; the view waits before its tombstone", "error", err)
			}
		}
	}
	return ctx.Err()
}

func (c *Cluster) newHistory(ctx context.Context, find findFunc, keyHash entry.KeyHash, from, to uint64) History {
	return func(yield func(*client.Record, error) bool) {
		for next := from; next != 0 && next <= to; {
			var records []client.Record
			response, err := find(ctx, &api.FindRecordsRequest{
				Shard: string(c.Shard), Selector: &api.FindRecordsRequest_KeyHash{KeyHash: keyHash[:]},
				FromPosition: next, ToPosition: to, Limit: historyPageLimit, OmitProofs: true,
			})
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
			if records[index].Subject, err = c.getSubject(ctx, decoded.Grant); err != nil {
				return nil, err
			}
		}
	}
	if next := page.GetNextPosition(); next != 0 && next < max(minPosition, from+1) {
		return nil, entry.Errorf(entry.CodeChainMismatch, "next_position %d does not advance a key history", next)
	}
	return records, nil
}

// getSubject reads a grant's subject from its entry, since the verifier prunes ended grants.
func (c *Cluster) getSubject(ctx context.Context, grant uint64) (string, error) {
	if grant == entry.RootGrant {
		return entry.RootSubject, nil
	}
	if subject, isCached := c.subjects.Load(grant); isCached {
		return subject.(string), nil
	}
	record, err := c.Client.GetRecord(ctx, c.Shard, grant)
	if err != nil {
		return "", err
	}
	var subject string
	switch record.Entry.Kind {
	case entry.KindGenesis:
		subject = record.Entry.Genesis.Creator.Subject
	case entry.KindGrant:
		subject = record.Entry.NewGrant.Subject
	default:
		return "", entry.Errorf(entry.CodeChainMismatch, "a key history names position %d as a grant, but it holds a %s entry", grant, record.Entry.Kind)
	}
	c.subjects.Store(grant, subject)
	return subject, nil
}
