package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/subscriber"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

const defaultLeaderLookupTimeout = 200 * time.Millisecond

func (c *Consumer) newSubscriberOptions(position uint64) subscriber.Options {
	getLeaderName := sync.OnceValue(c.findLeaderName)
	options := subscriber.Options{
		Shard: c.shard, Position: position, MinSourcePosition: c.options.MinSourcePosition, IsPinned: c.options.Node != "", Pacer: c.tuning.Pacer, OnAlarm: c.raiseAlarm, Logger: c.client.cluster.logger,
		ListReplicas: func(ctx context.Context) ([]subscriber.Source, error) { return c.listSources(ctx, getLeaderName) },
		Dial: func(ctx context.Context, target transport.Target) (*transport.Conn, error) {
			return transport.Dial(ctx, c.client.certificate, target, transport.ProtocolTail)
		},
	}
	if c.relay != nil {
		options.Offer, options.Stripes = c.relay.GetOffer()
	}
	if !options.IsPinned {
		for _, address := range c.options.Relays {
			// Pages are verified and a request holds no record, so the relay needs no authentication.
			options.Relays = append(options.Relays, subscriber.Source{Name: address, Target: transport.Target{Address: address, Unauthenticated: true}})
		}
	}
	return options
}

// findLeaderName returns the leader's name if it is quickly found, and otherwise "".
func (c *Consumer) findLeaderName() string {
	ctx, cancel := context.WithTimeout(c.ctx, c.client.cluster.leaderLookupTimeout)
	defer cancel()
	response, err := CallReplicas(ctx, c.client, c.shard, func(ctx context.Context, endpoint Endpoint) (*connect.Response[api.GetLeaderResponse], error) {
		return endpoint.newAppendService().GetLeader(ctx, connect.NewRequest(&api.GetLeaderRequest{Shard: string(c.shard)}))
	})
	if err != nil {
		return ""
	}
	return response.Msg.GetLeader().GetNode()
}

// listSources returns the eligible replicas: the followers in random order, and then the leader.
func (c *Consumer) listSources(ctx context.Context, getLeaderName func() string) (sources []subscriber.Source, err error) {
	route, err := c.client.cluster.resolveShard(ctx, c.shard)
	if err != nil {
		return nil, err
	}
	for _, replica := range shuffleNodes(route.listReplicas()) {
		switch source := (subscriber.Source{Name: replica.Name, Target: replica.target}); {
		case replica.Name == c.options.Node:
			return []subscriber.Source{source}, nil
		case c.options.Node != "":
		case replica.Name == getLeaderName():
			sources = append(sources, source)
		default:
			sources = slices.Insert(sources, 0, source)
		}
	}
	if len(sources) == 0 {
		return nil, entry.Errorf(entry.CodeNotFound, "node %s is no longer a replica of shard %s", c.options.Node, c.shard)
	}
	return sources, nil
}
