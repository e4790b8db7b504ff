package operator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
)

// AddNode writes a new node's directory and adds the node to the registry. It holds no replica
// until one is moved to it. If directory is from an earlier attempt, its key is used, unless it is a removed node's.
func (o *Operator) AddNode(ctx context.Context, spec provision.NodeSpec, ca *provision.CA, directory string) (entry.Node, error) {
	if err := spec.Validate(); err != nil {
		return entry.Node{}, err
	}
	files := provision.NodeFiles{Spec: spec, Signer: entry.GenerateSigner(), CA: ca}
	keyPath := filepath.Join(directory, provision.NodeKeyFileName)
	_, err := os.Stat(keyPath)
	hasKey := err == nil
	if hasKey {
		// The lock precedes the read of the registry, which then has the entry of any concurrent call with this key.
		lock, err := lockNodeKey(keyPath)
		if err != nil {
			return entry.Node{}, err
		}
		defer lock.Close()
		if files.Signer, err = client.LoadKey(keyPath); err != nil {
			return entry.Node{}, err
		}
	}
	state, err := o.Client.GetConfirmedRegistry(ctx, o.Country)
	if err != nil {
		return entry.Node{}, err
	}
	if err := checkRegisteredCA(state, ca); err != nil {
		return entry.Node{}, err
	}
	if err := spec.CheckNetworks(state.ListNetworks()); err != nil {
		return entry.Node{}, err
	}
	registryShard, _ := state.GetShard(state.GetName())
	files.RegistryGenesis = registryShard.Genesis
	for _, other := range state.ListNodes() {
		if other == files.Describe(other.Number) {
			return other, nil
		}
		if other.Name == spec.Name || other.Address == spec.Address || other.PublicKey == files.Signer.GetPublicKey() {
			return entry.Node{}, entry.Errorf(entry.CodeAlreadyExists, "node %s at %s has the same name, address or key; choose others, or remove it first", other.Name, other.Address)
		}
		files.SeedAddresses = append(files.SeedAddresses, other.Address)
	}
	if _, err := os.Stat(filepath.Join(directory, provision.DataDirectoryName)); err == nil {
		return entry.Node{}, entry.Errorf(entry.CodeAlreadyExists, "%s holds the data of an earlier node; choose a new directory", directory)
	}
	// The removed node's machine may still have its key.
	if state.IsRemovedKey(files.Signer.GetPublicKey()) {
		if err := os.Remove(keyPath); err != nil {
			return entry.Node{}, err
		}
		files.Signer, hasKey = entry.GenerateSigner(), false
	}
	if !hasKey {
		if err := files.WriteKey(directory); err != nil {
			return entry.Node{}, err
		}
		lock, err := lockNodeKey(keyPath)
		if err != nil {
			return entry.Node{}, err
		}
		defer lock.Close()
	}
	files.ConfigureNode = o.fetchStoreSettings(ctx, state).configureNode
	if err := files.Write(directory); err != nil {
		return entry.Node{}, err
	}
	node := files.Describe(state.GetNextNodeNumber())
	return node, o.registerNode(ctx, node)
}

// lockNodeKey excludes other calls of AddNode from the key's directory.
func lockNodeKey(path string) (*os.File, error) {
	lock, err := fileutil.Lock(path)
	if errors.Is(err, fileutil.ErrLocked) {
		return nil, entry.Errorf(entry.CodeAlreadyExists, "another command is adding the node of %s", path)
	}
	return lock, err
}

// DrainNode marks a node as draining and moves each of its replicas to the node named successor,
// or to any if that is empty. It changes nothing unless every replica has somewhere safe to go.
// The node itself may be down.
func (o *Operator) DrainNode(ctx context.Context, name, successor string) error {
	cluster, err := o.fetchStateAfterElections(ctx, func(state *registry.State, shard registry.ShardDefinition) bool {
		return slices.Contains(listNames(state.ListReplicaNodes(shard.Name)), name)
	})
	if err != nil {
		return err
	}
	node, err := FindNode(cluster.registry, name)
	if err != nil {
		return err
	}
	moves, abandonedShards, err := cluster.planDrain(node, successor)
	if err != nil {
		return err
	}
	if err := o.SetDraining(ctx, name, true); err != nil {
		return err
	}
	for _, shard := range abandonedShards {
		if err := o.CancelMove(ctx, shard); err != nil {
			return err
		}
	}
	if err := o.RunMoves(ctx, moves); err != nil {
		return err
	}
	state, err := o.Client.GetRegistry(ctx, o.Country)
	if err != nil {
		return err
	}
	return checkDrained(state, node)
}

func checkDrained(state *registry.State, node entry.Node) error {
	for _, shard := range state.ListShards() {
		if shard.HasReplicaOn(node.Number) {
			return newUnsafeChangeError("node %s holds a replica of %s; run 'chainlog node drain %s %s' first", node.Name, shard.Name, state.GetCountry(), node.Name)
		}
	}
	return nil
}

// planDrain also returns the shards with an open move that cannot finish because its new node is down.
func (s *clusterState) planDrain(node entry.Node, successor string) (moves []Move, abandonedShards []entry.ShardName, err error) {
	placer := s.newPlacer()
	candidates := removeNode(placer.Nodes, node)
	for _, shard := range s.registry.ListShards() {
		openMove, isOpen := findOpenMove(s.registry, shard)
		destination, _ := s.registry.FindNodeByName(openMove.To)
		isStalled := isOpen && !isRollingBack(shard) && s.reports[destination.Number] == nil
		switch {
		case !shard.HasReplicaOn(node.Number):
		case isStalled && openMove.From == node.Name && successor != "" && successor != openMove.To:
			if _, err := s.findAvailableNode(successor, s.registry.ListReplicaNodes(shard.Name)); err != nil {
				return nil, nil, err
			}
			abandonedShards, moves = append(abandonedShards, shard.Name), append(moves, Move{shard.Name, node.Name, successor})
		case isOpen && openMove.From == node.Name:
			moves = append(moves, openMove)
		case isStalled && openMove.To == node.Name:
			abandonedShards = append(abandonedShards, shard.Name)
		default:
			move := Move{shard.Name, node.Name, successor}
			if successor == "" {
				current := listMembers(s.registry, shard)
				placer.Nodes = s.selectSupportedNodes(shard, candidates)
				members, err := placer.Place(removeNode(current, node), len(current))
				if err != nil {
					return nil, nil, fmt.Errorf("move %s from %s: %w", shard.Name, node.Name, err)
				}
				move.To = members[len(members)-1].Name
			}
			if _, _, err := s.planMembers(shard, move); err != nil {
				return nil, nil, err
			}
			moves = append(moves, move)
		}
	}
	return moves, abandonedShards, nil
}

// SetDraining sets or clears a node's draining flag. A draining node receives no new replica.
func (o *Operator) SetDraining(ctx context.Context, name string, isDraining bool) error {
	_, node, err := o.findNode(ctx, name)
	if err != nil || node.Draining == isDraining {
		return err
	}
	node.Draining = isDraining
	_, err = o.Client.Configure(ctx, o.Country, entry.PutNode{Node: node})
	return err
}

// RemoveNode removes a node that holds no replica. Its certificate gives no access once WaitForRemoval succeeds.
func (o *Operator) RemoveNode(ctx context.Context, name string) (entry.Node, error) {
	state, node, err := o.findNode(ctx, name)
	if err != nil {
		return node, err
	}
	if err := checkDrained(state, node); err != nil {
		return node, err
	}
	cluster := fetchNodeStates(ctx, o.Client, state, removeNode(state.ListNodes(), node))
	cluster.compareHistories(ctx, o.Client, state.ListShards()...)
	if err := cluster.checkHistoryOutlives(node); err != nil {
		return node, err
	}
	_, err = o.Client.Configure(ctx, o.Country, entry.RemoveNode{Number: node.Number})
	return node, err
}
