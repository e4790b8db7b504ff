package node

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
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

// CheckFormerMajorities fails if the nodes of state that may be running, other than lostNames, are a majority of a
// replica set. Only a refused connection shows that a node is stopped: a paused or partitioned one is silent too.
func CheckFormerMajorities(ctx context.Context, state *registry.State, lostNames []string) error {
	for _, name := range lostNames {
		if _, isListed := state.FindNodeByName(name); !isListed {
			return entry.Errorf(entry.CodeInvalidArgument, "--lost-node names %.80q, which the registry in the object store does not list", name)
		}
	}
	nodes := slices.DeleteFunc(state.ListNodes(), func(node entry.Node) bool { return slices.Contains(lostNames, node.Name) })
	dialErrors := make([]error, len(nodes))
	var dials sync.WaitGroup
	for i, node := range nodes {
		dials.Go(func() {
			var connection net.Conn
			if connection, dialErrors[i] = (&net.Dialer{Timeout: registryCopyTimeout}).DialContext(ctx, "tcp", node.Address); connection != nil {
				_ = connection.Close() // It has carried no data.
			}
		})
	}
	dials.Wait()
	var names []string
	var numbers []uint16
	for i, node := range nodes {
		if !errors.Is(dialErrors[i], syscall.ECONNREFUSED) {
			names, numbers = append(names, node.Name), append(numbers, node.Number)
		}
	}
	for _, shard := range state.ListShards() {
		for _, set := range shard.ListOpenSets() {
			running := slices.DeleteFunc(slices.Clone(set.Nodes), func(number uint16) bool { return !slices.Contains(numbers, number) })
			if len(running) > len(set.Nodes)/2 {
				return entry.Errorf(entry.CodeUnsafeChange, "former nodes %[1]s may still run, and issue receipts of %[2]s that this history would lack; "+
					"stop them first, or if they are stopped for good add --lost-node %[1]s", strings.Join(names, ","), shard.Name)
			}
		}
	}
	return nil
}
