package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// ShardOptions describe a new shard.
type ShardOptions struct {
	Name entry.ShardName
	// NodeNames selects the replicas' nodes. By default CreateShard places ReplicaCount replicas.
	NodeNames []string
	// ReplicaCount defaults to that of the registry.
	ReplicaCount int
}

// CreateShard registers a shard, unless it exists, and waits until its replicas vote. Its genesis
// gives the client's key the grant that it holds in the registry.
func (o *Operator) CreateShard(ctx context.Context, options ShardOptions) (ShardStatus, error) {
	cluster, err := fetchCountryState(ctx, o.Client, o.Country)
	if err != nil {
		return ShardStatus{}, err
	}
	if _, exists := cluster.registry.GetShard(options.Name); !exists {
		members, err := cluster.chooseMembers(options)
		if err != nil {
			return ShardStatus{}, err
		}
		genesis, err := o.buildGenesis(ctx, options.Name)
		if err != nil {
			return ShardStatus{}, err
		}
		if _, err := o.Client.Configure(ctx, o.Country, entry.CreateShard{Genesis: genesis, Nodes: provision.ListNodeNumbers(members)}); err != nil {
			return ShardStatus{}, err
		}
	}
	var status ShardStatus
	err = o.waitUntil(ctx, func() (_ string, err error) {
		if status, err = GetShardStatus(ctx, o.Client, options.Name); !status.IsFullyReplicated() {
			return fmt.Sprintf("every replica of %s to vote", options.Name), err
		}
		return "", nil
	})
	return status, err
}

func (s *clusterState) chooseMembers(options ShardOptions) ([]entry.Node, error) {
	if len(options.NodeNames) == 0 {
		registryShard, _ := s.registry.GetShard(s.registry.GetName())
		members, err := s.newPlacer().Place(nil, cmp.Or(options.ReplicaCount, len(listMembers(s.registry, registryShard))))
		if err != nil && len(s.errs) > 0 {
			err = fmt.Errorf("%w, or start the %d that do not answer", err, len(s.errs))
		}
		return members, err
	}
	var members []entry.Node
	for _, name := range options.NodeNames {
		node, err := s.findAvailableNode(name, members)
		if err != nil {
			return nil, err
		}
		members = append(members, node)
	}
	return members, provision.CheckPlacement(members)
}

func (o *Operator) buildGenesis(ctx context.Context, name entry.ShardName) ([]byte, error) {
	registryName, signer := entry.GetRegistryName(o.Country), o.Client.GetSigner()
	state, err := o.Client.GetVerifier(ctx, registryName)
	if err != nil {
		return nil, err
	}
	// A writer signs under the key's oldest live grant that allows the entry.
	grants := state.ListGrantsOf(signer.GetPublicKey())
	index := slices.IndexFunc(grants, func(grant verifier.Grant) bool {
		return isLive(state, grant) && grant.Permissions.Contains(entry.PermissionConfigure)
	})
	if index < 0 {
		return nil, entry.Errorf(entry.CodePermissionDenied, "key %s has no live grant with the configure permission in %s", signer.GetPublicKey(), registryName)
	}
	root, _ := state.GetGrant(entry.RootGrant)
	genesis, _, err := entry.BuildGenesis(entry.Genesis{Name: name, Roots: root.Roots, Creator: grants[index].Grant}, signer)
	return genesis, err
}
