// Package viewclient reads the custody views of other processes, as the commands get and holdings do.
// Each read goes to a view that has its position: a Client remembers which view last answered, and asks
// the next one when that view is late, far behind or down.
package viewclient

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/view"
)

// Options configures a Client.
type Options struct {
	// Addresses lists the views of each country, by its code, in the order in which to try them.
	Addresses map[string][]string
	// Timeout bounds a wait for a position. The default is view.DefaultReadTimeout.
	Timeout time.Duration
}

// Client keeps connections to views. Use one for a whole process; it is safe for concurrent use.
// Its key needs the read permission, as does the key of each view.
type Client struct {
	views     viewservice.Client
	addresses map[string][]string
}

// New returns a Client that reads under the key of logClient.
func New(logClient *client.Client, options Options) *Client {
	if options.Timeout <= 0 {
		options.Timeout = view.DefaultReadTimeout
	}
	return &Client{views: viewservice.Client{Log: logClient, Timeout: options.Timeout}, addresses: options.Addresses}
}

// GetShipment returns the custody of key as of at least minPosition, such as that of a receipt; 0 accepts any.
// It returns nil if the key has no row. A port's answer includes its country's shard if that took its earlier events.
func (c *Client) GetShipment(ctx context.Context, shard entry.ShardName, key string, minPosition uint64) (*custody.Shipment, error) {
	reader, err := c.newReader(ctx, []entry.ShardName{shard}, key, false, func(entry.ShardName) (uint64, error) { return minPosition, nil })
	if err != nil {
		return nil, err
	}
	return reader.GetShipment(ctx, key)
}

// NewReader returns a reader for one query, whose answer covers every entry that shards acknowledged before the call.
// It needs a majority of each shard's replicas.
func (c *Client) NewReader(ctx context.Context, shards ...entry.ShardName) (*custody.Reader, error) {
	if len(shards) == 0 {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "shards is empty; expected at least one shard")
	}
	return c.newReader(ctx, shards, "", true, func(shard entry.ShardName) (uint64, error) {
		head, err := c.views.Log.GetConfirmedHead(ctx, shard, 0)
		return head.Size, err
	})
}

func (c *Client) newReader(ctx context.Context, named []entry.ShardName, key string, requiresCurrentRows bool, getMinPosition func(entry.ShardName) (uint64, error)) (*custody.Reader, error) {
	covered, err := c.views.Log.AddPredecessors(ctx, named)
	if err != nil {
		return nil, err
	}
	return c.views.NewReader(ctx, viewservice.ReaderOptions{Shards: covered, NamedCount: len(named), Key: key, RequiresCurrentRows: requiresCurrentRows},
		func(shard entry.ShardName) (query viewservice.Query, err error) {
			if query.Addresses = c.addresses[shard.GetCountry()]; len(query.Addresses) == 0 {
				return query, entry.Errorf(entry.CodeInvalidArgument, "Options.Addresses lists no view of country %q", shard.GetCountry())
			}
			query.MinPosition, err = getMinPosition(shard)
			return query, err
		})
}
