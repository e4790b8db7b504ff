package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	"github.com/ridgeway-exchange/chainlog/internal/server/registrycopy"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

// CheckFormerNodes fails if one of formerNodes answers, and knows a leader among them. They would issue
// receipts that the history which replaces theirs lacks.
func CheckFormerNodes(ctx context.Context, formerNodes []entry.Node) error {
	ctx, cancel := context.WithTimeout(ctx, registryCopyTimeout)
	defer cancel()
	var probes errgroup.Group
	for _, former := range formerNodes {
		probes.Go(func() error {
			for _, shard := range fetchFormerStatus(ctx, former).GetShards() {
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

// fetchFormerStatus returns nil if former does not answer.
func fetchFormerStatus(ctx context.Context, former entry.Node) *api.GetStatusResponse {
	// The former nodes accept no certificate of a later CA.
	target := getTarget(former)
	httpClient := transport.NewHTTPClient(nil, target)
	defer httpClient.CloseIdleConnections()
	status, _ := transport.Call(ctx, transport.NewAdminClient(httpClient, target.GetURL()).GetStatus, &api.GetStatusRequest{ListStoredShards: true})
	return status
}

// checkRemovedNodes fails if a removed node outside lostNodes may have receipts that the recovery of the named shard gives up.
// If the recovery acceptsLoss, and the registry has been lost too, that includes each silent node: an older registry may have resumed there.
func (n *Node) checkRemovedNodes(ctx context.Context, version *registrycopy.Version, name entry.ShardName, lostNodes []uint16, acceptsLoss bool) error {
	ctx, cancel := context.WithTimeout(ctx, registryCopyTimeout)
	defer cancel()
	definition, _ := version.GetShard(name)
	removed := slices.DeleteFunc(version.ListRemovedNodes(), func(node entry.Node) bool {
		// A rehearsal has replaced all nodes of a country that keeps running.
		isRehearsed := objectstore.IsReadOnly(n.config.ObjectStore) && slices.Contains(version.ReplacedNodes, node.Number)
		return isRehearsed || !name.IsRegistry() && !definition.HadReplicaOn(node.Number) || slices.Contains(lostNodes, node.Number)
	})
	slices.SortFunc(removed, func(a, b entry.Node) int { return cmp.Compare(a.Number, b.Number) })
	statuses := make([]*api.GetStatusResponse, len(removed))
	var probes sync.WaitGroup
	for i, node := range removed {
		probes.Go(func() { statuses[i] = fetchFormerStatus(ctx, node) })
	}
	probes.Wait()
	mayHaveResumed := acceptsLoss && (name.IsRegistry() || version.GetEpochNumber() > 0)
	var runningNames, silentNames, numbers, shards []string
	for i, node := range removed {
		switch found := listConflictingReplicas(version, name, statuses[i]); {
		case len(found) > 0:
			runningNames, shards = append(runningNames, node.Name), append(shards, found...)
		// The root keys have given up a replaced node already.
		case statuses[i] == nil && mayHaveResumed && !slices.Contains(version.ReplacedNodes, node.Number):
			silentNames = append(silentNames, node.Name)
		default:
			continue
		}
		numbers = append(numbers, fmt.Sprint("#", node.Number))
	}
	if slices.Sort(shards); len(runningNames) > 0 {
		return entry.Errorf(entry.CodeUnsafeChange, "the removed nodes %s still run with a replica of %s, and may hold receipts that this history would lack; "+
			"copy their disks, and to give those receipts up add --lost-node '%s'", strings.Join(runningNames, ","), strings.Join(slices.Compact(shards), ","), strings.Join(numbers, ","))
	} else if len(silentNames) > 0 {
		return entry.Errorf(entry.CodeUnsafeChange, "the removed nodes %s do not answer, and hold receipts that this history would lack if an older backup has resumed on them; "+
			"in that case copy their disks, and in either case add --lost-node '%s'", strings.Join(silentNames, ","), strings.Join(numbers, ","))
	}
	return nil
}

// listConflictingReplicas returns the replicas in a removed node's status that refuse the recovery of the named shard. A data
// shard's may have resumed under a shorter registry. The registry's recovery is refused by every replica of a node that follows
// an epoch which version lacks: that node would abandon its registry and stop answering, so no data shard could ask it afterwards.
func listConflictingReplicas(version *registrycopy.Version, name entry.ShardName, status *api.GetStatusResponse) []string {
	return slices.DeleteFunc(slices.Clone(status.GetStoredShards()), func(stored string) bool {
		if name.IsRegistry() {
			return version.HasEpoch(status.GetRegistryEpoch()) || registrycopy.IsStorageName(entry.ShardName(stored), name)
		}
		return stored != string(name)
	})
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
