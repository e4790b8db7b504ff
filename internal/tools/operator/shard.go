package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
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

// CreateShard registers a shard, unless it exists, and waits until it is open and its replicas vote. A port inherits the
// grants of its country's shard, if there is one. In any other shard, the client's key gets the grant that it holds in the registry.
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
		changes, err := o.planCreation(ctx, cluster.registry, options.Name, members)
		if err != nil {
			return ShardStatus{}, err
		}
		if err := o.waitForFounder(ctx, cluster, members); err != nil {
			return ShardStatus{}, err
		}
		if err := o.waitUntilMembersReachPeers(ctx, cluster.registry, members); err != nil {
			return ShardStatus{}, err
		}
		if _, err := o.Client.Configure(ctx, o.Country, changes...); err != nil {
			return ShardStatus{}, err
		}
	}
	if err := o.waitUntilSplit(ctx, options.Name); err != nil {
		return ShardStatus{}, err
	}
	var status ShardStatus
	err = o.WaitUntil(ctx, func() (_ string, err error) {
		if status, err = GetShardStatus(ctx, o.Client, options.Name); !status.IsFullyReplicated() {
			return fmt.Sprintf("every replica of %s to vote", options.Name), err
		}
		return "", nil
	})
	return status, err
}

// IsInheritingPort reports whether the shard with name inherits the grants of its country's shard, or would if it were created now.
func (o *Operator) IsInheritingPort(ctx context.Context, name entry.ShardName) (bool, error) {
	state, err := o.Client.GetRegistry(ctx, o.Country)
	if err != nil {
		return false, err
	}
	if definition, exists := state.GetShard(name); exists {
		return definition.Inherits, nil
	}
	_, hasCountryShard := state.GetShard(entry.ShardName(o.Country))
	return hasCountryShard, nil
}

// planCreation returns the changes of the one registry entry that creates the shard with name.
func (o *Operator) planCreation(ctx context.Context, state *registry.State, name entry.ShardName, members []entry.Node) ([]entry.Change, error) {
	if err := state.RequireFeatureLevel(entry.FeatureLevelProvedFacts, "creating a shard"); err != nil {
		return nil, err
	}
	countryShard, inherits := state.GetShard(entry.ShardName(o.Country))
	if inherits {
		if err := o.waitForFinalBackfill(ctx); err != nil {
			return nil, err
		}
		if err := o.checkGrantsAreReadable(ctx); err != nil {
			return nil, err
		}
	}
	genesis, err := o.buildGenesis(ctx, name, countryShard.ID)
	changes := []entry.Change{entry.CreateShard{Genesis: genesis, Nodes: provision.ListNodeNumbers(members)}}
	if err != nil || !inherits {
		return changes, err
	}
	plan, err := o.Client.PlanSplit(ctx, name, entry.ComputeShardID(genesis))
	return append(changes, plan), err
}

// waitForFinalBackfill returns once no replica of the country's shard that is at the highest reported position lacks its
// backfill. A port inherits that lack, and would accept unsigned keys although its genesis has ProvesFacts.
func (o *Operator) waitForFinalBackfill(ctx context.Context) error {
	return o.WaitUntil(ctx, func() (string, error) {
		status, err := GetShardStatus(ctx, o.Client, entry.ShardName(o.Country))
		var position uint64
		for _, replica := range status.Replicas {
			position = max(position, replica.report.GetPosition())
		}
		if slices.ContainsFunc(status.Replicas, func(replica ReplicaStatus) bool {
			return replica.report.GetPosition() == position && lacksBackfill(replica.report.GetProblems())
		}) {
			return fmt.Sprintf("the backfill of shard %s, which needs a majority of each shard", o.Country), err
		}
		return "", err
	})
}

// checkGrantsAreReadable fails if the country's shard cannot serve the records of its live grants, as after a restore from the
// object store. The split cannot be undone, and the port would refuse every writer until it has them.
func (o *Operator) checkGrantsAreReadable(ctx context.Context) error {
	countryShard := entry.ShardName(o.Country)
	status, err := GetShardStatus(ctx, o.Client, countryShard)
	if err != nil || slices.ContainsFunc(status.Replicas, func(replica ReplicaStatus) bool {
		return replica.report.GetPosition() > 0 && len(replica.report.GetProblems()) == 0
	}) || status.Leader == "" {
		return err
	}
	review, err := o.reviewNodeGrants(ctx, status.Leader, &api.ListLiveGrantsRequest{Shard: o.Country})
	if err != nil {
		return err
	}
	positions := []uint64{entry.GenesisPosition}
	for _, grant := range review.Grants {
		if grant.Position > entry.GenesisPosition {
			positions = append(positions, grant.Position)
		}
	}
	for _, err := range o.Client.StreamRecords(ctx, countryShard, positions) {
		if err != nil {
			return fmt.Errorf("shard %s cannot serve the grants that the port would inherit, so the port was not created; see 'chainlog status %[1]s': %w", countryShard, err)
		}
	}
	return nil
}

// waitUntilSplit returns once the predecessor of port, if it has one, has the split, and the port is open.
func (o *Operator) waitUntilSplit(ctx context.Context, port entry.ShardName) error {
	state, err := o.Client.GetRegistry(ctx, o.Country)
	if err != nil {
		return err
	}
	if _, found := state.FindPredecessor(port); !found {
		return nil
	}
	if err := state.RequireFeatureLevel(entry.FeatureLevelProvedFacts, "splitting a port"); err != nil {
		return err
	}
	isFounded, isSplit := false, false
	return o.WaitUntil(ctx, func() (string, error) {
		// The port must have a majority before the split. An answer shows that, but only after the port's founding.
		if !isFounded {
			var err error
			if isFounded, err = o.hasGenesis(ctx, port); !isFounded {
				return fmt.Sprintf("the founding of %s, which needs each of its nodes", port), err
			}
		}
		writeShard, err := o.Client.ResolveWriteShard(ctx, port)
		if err == nil && !isSplit {
			err = o.Client.EnsureSplit(ctx, port)
			isSplit = err == nil
		}
		if retry.IsRetriable(entry.GetCode(err)) || err == nil && writeShard != port {
			return fmt.Sprintf("%s to inherit the grants of %s", port, o.Country), nil
		}
		return "", err
	})
}

// pendingProbeTimeout lets a caller pass over a silent replica of a port.
const pendingProbeTimeout = 5 * probeTimeout

// hasGenesis reports whether a replica of shard answers that it has a record.
func (o *Operator) hasGenesis(ctx context.Context, shard entry.ShardName) (bool, error) {
	status, err := GetShardStatus(ctx, o.Client, shard)
	return slices.ContainsFunc(status.Replicas, func(replica ReplicaStatus) bool { return replica.report.GetPosition() >= entry.GenesisPosition }), err
}

// awaitsFounding reports whether a majority confirms that port is pending, and no replica has its genesis. Such a port
// has lost no split, and one would stop its writers. It saves its own after its founding.
func (o *Operator) awaitsFounding(ctx context.Context, port entry.ShardName) bool {
	if hasGenesis, err := o.hasGenesis(ctx, port); hasGenesis || err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, pendingProbeTimeout)
	defer cancel()
	writeShard, err := o.Client.ResolveWriteShard(ctx, port)
	return err == nil && writeShard != port
}

// RepeatLostSplits appends the split of each inheriting port that a recovery of the country's shard has lost.
func (o *Operator) RepeatLostSplits(ctx context.Context) error {
	state, err := o.Client.GetCachedRegistry(ctx, o.Country)
	if err != nil {
		return err
	}
	for _, port := range state.ListShards() {
		if !port.Inherits || o.hasSplit(ctx, port.Name) || o.awaitsFounding(ctx, port.Name) {
			continue
		}
		if splitErr := o.Client.EnsureSplit(ctx, port.Name); splitErr != nil {
			err = errors.Join(err, fmt.Errorf("%s has resumed, but may lack the split of %[2]s: %w; run 'chainlog shard create %[2]s' with an operator's key", o.Country, port.Name, splitErr))
		}
	}
	return err
}

// hasSplit reports whether the country's shard redirects the writers of port. Unlike a resend of the split, that needs no history.
func (o *Operator) hasSplit(ctx context.Context, port entry.ShardName) bool {
	key := o.Client.GetSigner().GetPublicKey()
	request := &api.GetWriterStateRequest{Shard: o.Country, ForPort: string(port), PublicKey: key[:]}
	isMoved, _ := client.CallReplicas(ctx, o.Client, entry.ShardName(o.Country), func(ctx context.Context, endpoint client.Endpoint) (bool, error) {
		_, err := transport.Call(ctx, transport.NewAppendClient(endpoint.HTTPClient, endpoint.URL).GetWriterState, request)
		if entry.GetCode(err) == entry.CodeMoved {
			return true, nil
		}
		return false, err
	})
	return isMoved
}

// waitForFounder returns once one of members can tell a new shard from one that it has lost, or none answers.
func (o *Operator) waitForFounder(ctx context.Context, cluster *clusterState, members []entry.Node) error {
	return o.WaitUntil(ctx, func() (missing string, _ error) {
		for _, node := range members {
			if report := cluster.reports[node.Number]; report.GetIsAwaitingRegistry() {
				missing = fmt.Sprintf("node %s to reach a majority of the registry", node.Name)
			} else if report != nil {
				return "", nil
			}
		}
		cluster = fetchNodeStates(ctx, o.Client, cluster.registry, members)
		return missing, nil
	})
}

// waitUntilMembersReachPeers returns once each of members that has a replica of the registry or of the country's shard confirms
// its head. A new port needs each member once, and its writers cannot use the country's shard until then.
func (o *Operator) waitUntilMembersReachPeers(ctx context.Context, state *registry.State, members []entry.Node) error {
	countryShard := entry.ShardName(o.Country)
	if _, inherits := state.GetShard(countryShard); !inherits {
		return nil
	}
	shards := []entry.ShardName{state.GetName(), countryShard}
	for _, node := range members {
		index := slices.IndexFunc(shards, func(shard entry.ShardName) bool { return containsNode(state.ListReplicaNodes(shard), node) })
		err := o.WaitUntil(ctx, func() (string, error) {
			if index < 0 || o.isHeadConfirmed(ctx, node, shards[index]) {
				return "", nil
			}
			return fmt.Sprintf("node %s to reach a majority of %s", node.Name, shards[index]), nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// isHeadConfirmed reports whether node's replica of shard answers with a head that a majority has confirmed.
func (o *Operator) isHeadConfirmed(ctx context.Context, node entry.Node, shard entry.ShardName) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	endpoint, err := o.Client.GetEndpoint(ctx, o.Country, node.Name)
	if err != nil {
		return false
	}
	response, err := transport.Call(ctx, transport.NewReadClient(endpoint.HTTPClient, endpoint.URL).GetHead, &api.GetHeadRequest{Shard: string(shard), Confirm: true})
	return err == nil && response.Confirmed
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

// GetCreatorGrant returns the grant that the client's key receives in a shard that it creates.
func (o *Operator) GetCreatorGrant(ctx context.Context) (entry.Grant, error) {
	registryName, key := entry.GetRegistryName(o.Country), o.Client.GetSigner().GetPublicKey()
	grants, err := o.Client.ListAcceptedGrants(ctx, registryName, key)
	if err != nil {
		return entry.Grant{}, err
	}
	// A writer signs under the first grant that allows the entry.
	index := slices.IndexFunc(grants, func(grant client.HeldGrant) bool { return grant.Permissions.Contains(entry.PermissionConfigure) })
	if index < 0 {
		return entry.Grant{}, entry.Errorf(entry.CodePermissionDenied, "key %s has no live grant with the configure permission in %s", key, registryName)
	}
	if err := verifier.CheckShardCreator(grants[index].Position, grants[index].Parent); err != nil {
		return entry.Grant{}, err
	}
	return grants[index].Grant, nil
}

func (o *Operator) buildGenesis(ctx context.Context, name entry.ShardName, predecessor entry.Hash) ([]byte, error) {
	creator, err := o.GetCreatorGrant(ctx)
	if err != nil {
		return nil, err
	}
	state, err := o.Client.GetVerifier(ctx, entry.GetRegistryName(o.Country))
	if err != nil {
		return nil, err
	}
	root, _ := state.GetGrant(entry.RootGrant)
	genesis, _, err := entry.BuildGenesis(entry.Genesis{
		Name: name, Roots: root.Roots, Creator: creator, Predecessor: predecessor, ProvesFacts: true, HasHoldRule: state.HasHoldRule(),
	}, o.Client.GetSigner())
	return genesis, err
}
