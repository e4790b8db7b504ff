package staleness

import (
	"context"
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// Cluster is a Monitor's access to the nodes.
type Cluster interface {
	// GetRegistry returns the process's copy of a country's registry.
	GetRegistry(ctx context.Context, country string) (*registry.State, error)
	// GetPositions calls node over a connection that authenticates its registered key.
	GetPositions(ctx context.Context, country string, node entry.Node, request *api.GetPositionsRequest) (*api.GetPositionsResponse, error)
}

// GetIDPrefix returns the value by which a GetPositionsRequest names a shard.
func GetIDPrefix(shardID entry.Hash) uint64 { return binary.BigEndian.Uint64(shardID[:]) }

// NewClientMonitor returns a Monitor that uses the registries and connections of logClient.
func NewClientMonitor(logClient *client.Client) *Monitor { return NewMonitor(clientCluster{logClient}) }

type clientCluster struct{ client *client.Client }

func (c clientCluster) GetRegistry(ctx context.Context, country string) (*registry.State, error) {
	return c.client.GetCachedRegistry(ctx, country)
}

func (c clientCluster) GetPositions(ctx context.Context, country string, node entry.Node, request *api.GetPositionsRequest) (*api.GetPositionsResponse, error) {
	endpoint, err := c.client.GetEndpoint(ctx, country, node.Name)
	if err != nil {
		return nil, err
	}
	return transport.Call(ctx, transport.NewReadClient(endpoint.HTTPClient, endpoint.URL).GetPositions, request)
}
