package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// pollInterval is the time between two checks of a condition that an operation waits for.
	pollInterval = 100 * time.Millisecond
	// electionTimeout outlasts several elections on a busy machine.
	electionTimeout = 5 * time.Second
)

// Operator changes one country. Its client's key needs the configure permission in the registry.
type Operator struct {
	Client  *client.Client
	Country string
	// OnWait, if set, is told what an operation waits for. Calls can be concurrent.
	OnWait func(description string)
	// OnMove, if set, is told of each finished move. Calls can be concurrent.
	OnMove func(Move)
}

// WaitUntil polls check, which describes what is still missing, until it returns "" or an error.
func (o *Operator) WaitUntil(ctx context.Context, check func() (string, error)) error {
	lastMissing := "the first check"
	for {
		missing, err := check()
		if ctx.Err() != nil {
			return fmt.Errorf("%w while waiting for %s; run the command again to continue", ctx.Err(), lastMissing)
		}
		if err != nil || missing == "" {
			return err
		}
		if lastMissing = missing; o.OnWait != nil {
			o.OnWait(missing)
		}
		wait.Sleep(ctx, pollInterval)
	}
}

// fetchStateAfterElections queries the country, and again for up to electionTimeout while a selected
// shard has no leader. A leadership transfer must not pass for a lost majority.
func (o *Operator) fetchStateAfterElections(ctx context.Context, isSelected func(*registry.State, registry.ShardDefinition) bool) (result *clusterState, _ error) {
	deadline := time.Now().Add(electionTimeout)
	err := o.WaitUntil(ctx, func() (_ string, err error) {
		if result, err = fetchCountryState(ctx, o.Client, o.Country); err != nil || time.Now().After(deadline) {
			return "", err
		}
		for _, shard := range result.registry.ListShards() {
			if isSelected(result.registry, shard) && result.getShardStatus(shard).Leader == "" {
				return fmt.Sprintf("a leader of %s", shard.Name), nil
			}
		}
		return "", nil
	})
	return result, err
}

// fetchShardStateAfterElections is fetchStateAfterElections for one shard, which must exist.
func (o *Operator) fetchShardStateAfterElections(ctx context.Context, name entry.ShardName) (*clusterState, registry.ShardDefinition, error) {
	cluster, err := o.fetchStateAfterElections(ctx, func(_ *registry.State, shard registry.ShardDefinition) bool { return shard.Name == name })
	if err != nil {
		return nil, registry.ShardDefinition{}, err
	}
	shard, err := findShard(cluster.registry, name)
	return cluster, shard, err
}

// findNode returns the current registry, and its node with name.
func (o *Operator) findNode(ctx context.Context, name string) (*registry.State, entry.Node, error) {
	state, err := o.Client.GetRegistry(ctx, o.Country)
	if err != nil {
		return nil, entry.Node{}, err
	}
	node, err := FindNode(state, name)
	return state, node, err
}

// FindNode returns the node with name, or an error that lists the names.
func FindNode(state *registry.State, name string) (entry.Node, error) {
	node, found := state.FindNodeByName(name)
	if !found {
		return node, entry.Errorf(entry.CodeNotFound, "country %s has no node %q; its nodes are %v", state.GetCountry(), name, listNames(state.ListNodes()))
	}
	return node, nil
}

func listNames(nodes []entry.Node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	return names
}

// listMembers returns the nodes of the shard's newest open replica set.
func listMembers(state *registry.State, shard registry.ShardDefinition) []entry.Node {
	openSets := shard.ListOpenSets()
	return slices.DeleteFunc(state.ListNodes(), func(node entry.Node) bool {
		return !slices.Contains(openSets[len(openSets)-1].Nodes, node.Number)
	})
}

func removeNode(nodes []entry.Node, removed entry.Node) []entry.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node entry.Node) bool { return node.Number == removed.Number })
}

func containsNode(nodes []entry.Node, expected entry.Node) bool {
	return slices.ContainsFunc(nodes, func(node entry.Node) bool { return node.Number == expected.Number })
}

// newPlacer returns a placer over all nodes, with the replicas that they hold now.
func newPlacer(state *registry.State) *provision.Placer {
	placer := &provision.Placer{Nodes: state.ListNodes(), ReplicaCounts: make(map[uint16]int)}
	for _, shard := range state.ListShards() {
		for _, node := range listMembers(state, shard) {
			placer.ReplicaCounts[node.Number]++
		}
	}
	return placer
}

// newPlacer returns a placer over the nodes that answered and have free space.
func (s *clusterState) newPlacer() *provision.Placer {
	placer := newPlacer(s.registry)
	placer.Nodes = slices.DeleteFunc(placer.Nodes, func(node entry.Node) bool { return s.reports[node.Number] == nil || s.hasFullDisk(node) })
	return placer
}

func (s *clusterState) hasFullDisk(node entry.Node) bool {
	return slices.ContainsFunc(s.reports[node.Number].GetProblems(), func(problem *api.Problem) bool { return problem.Code == "disk_full" })
}

func newUnsafeChangeError(format string, arguments ...any) error {
	return entry.Errorf(entry.CodeUnsafeChange, format, arguments...)
}
