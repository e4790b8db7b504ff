package node

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// CheckFormerNodes fails if one of formerNodes answers, and knows a leader among them. They would issue
// receipts that the history which replaces theirs lacks.
func CheckFormerNodes(ctx context.Context, formerNodes []entry.Node) error {
	ctx, cancel := context.WithTimeout(ctx, registryCopyTimeout)
	defer cancel()
	var probes errgroup.Group
	for _, former := range formerNodes {
		probes.Go(func() error {
			// The former nodes accept no certificate of a later CA.
			target := getTarget(former)
			httpClient := transport.NewHTTPClient(nil, target)
			defer httpClient.CloseIdleConnections()
			status, _ := transport.Call(ctx, transport.NewAdminClient(httpClient, target.GetURL()).GetStatus, &api.GetStatusRequest{})
			for _, shard := range status.GetShards() {
				if slices.ContainsFunc(formerNodes, func(node entry.Node) bool { return node.Name == shard.Leader }) {
					return entry.Errorf(entry.CodeUnsafeChange, "former node %s still runs at %s, and %s has leader %s there, whose receipts this history would lack; "+
						"stop the former nodes first, or for a rehearsal add access=read-only to the object store's URL", former.Name, former.Address, shard.Shard, shard.Leader)
				}
			}
			return nil
		})
	}
	return probes.Wait()
}
