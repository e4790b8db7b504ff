package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// RecoveryOptions holds the fields of an [api.RecoverRequest].
type RecoveryOptions struct {
	KnownHeads        []proof.Head
	LostNodes         []string
	AcceptLossAfter   *uint64
	IsRegistryRefused bool
	// SeedAddresses may belong to nodes that a restored registry lacks. LostNodes names those by address.
	SeedAddresses []string
	// OnApplied, if not nil, receives the plan with which a node has resumed the shard.
	OnApplied func(RecoveryPlan)
}

// RecoverShard makes a shard that cannot elect a leader continue from the most recent log on the
// nodes that answer, and returns the node that holds it. It returns "" if the shard has a leader.
// It fails if that may lose a receipt whose loss options does not accept.
func (o *Operator) RecoverShard(ctx context.Context, name entry.ShardName, options RecoveryOptions) (nodeName string, err error) {
	if nodeName, err = o.resumeShard(ctx, name, options); err != nil {
		return "", err
	}
	return nodeName, o.CoverPosition(ctx, name)
}

func (o *Operator) resumeShard(ctx context.Context, name entry.ShardName, options RecoveryOptions) (nodeName string, err error) {
	if err := o.requireRunningRegistry(ctx, name, &options); err != nil {
		return "", err
	}
	status, err := o.fetchStatusAfterElections(ctx, name)
	if err != nil || status.Leader != "" {
		return "", err
	}
	if err := o.waitForUnlistedSeeds(ctx, options); err != nil {
		return "", fmt.Errorf("recover %s: %w", name, err)
	}
	if err := o.rollBackMoveToLostNodes(ctx, status, options.LostNodes); err != nil {
		return "", fmt.Errorf("recover %s: cancel its move, which needs a leader of %s: %w", name, entry.GetRegistryName(o.Country), err)
	}
	if err := o.fenceOpenMove(ctx, name); err != nil {
		return "", fmt.Errorf("recover %s: fence its open move, which needs a leader of %s: %w", name, entry.GetRegistryName(o.Country), err)
	}
	candidates, err := o.listRecoveryCandidates(ctx, status)
	if err != nil {
		return "", err
	}
	candidates, releaseErr := options.excludeEarlierReleases(name, o.selectAuthorizingCandidates(candidates))
	err = entry.Errorf(entry.CodeNoQuorum, "no replica of %s answers; start a majority of its nodes, even with empty disks", name)
	if releaseErr != nil && !slices.ContainsFunc(candidates, func(candidate ReplicaStatus) bool { return candidate.report != nil }) {
		return "", fmt.Errorf("recover %s: %w", name, releaseErr)
	}
	// The other replicas take one with a damaged store for empty, so it is asked first, and its refusal is kept.
	nodeName, damage := o.recoverFromDamagedStore(ctx, name, candidates, options)
	if nodeName != "" {
		return nodeName, nil
	}
	candidates, exclusions := excludeUnsafeCandidates(candidates, options.LostNodes)
	// A restored replica defers to a log with unapplied entries until that log's node has been asked.
	for _, replica := range slices.Repeat(candidates, 2) {
		if replica.report == nil {
			continue
		}
		// Every replica but the one with the most recent log answers that it is not the leader.
		if err = o.recoverReplica(ctx, name, replica.Name, options); entry.GetCode(err) != entry.CodeNotLeader {
			nodeName = replica.Name
			break
		}
	}
	// A damaged store defers to such a log too.
	if err != nil && damage != nil {
		if nodeName, damage = o.recoverFromDamagedStore(ctx, name, candidates, options); nodeName != "" {
			return nodeName, nil
		}
	}
	if err != nil && damage != nil && !strings.Contains(err.Error(), damage.Error()) {
		err = errors.Join(err, errors.New(damage.Error())) // err alone decides the exit code
	}
	if err != nil {
		return "", fmt.Errorf("recover %s: %w", name, errors.Join(err, exclusions, releaseErr))
	}
	return nodeName, nil
}

// fetchStatusAfterElections is GetShardStatus, but waits for a shard that may only be between two leaders.
func (o *Operator) fetchStatusAfterElections(ctx context.Context, name entry.ShardName) (ShardStatus, error) {
	status, err := GetShardStatus(ctx, o.Client, name)
	if err != nil || status.Leader != "" ||
		slices.ContainsFunc(status.Problems, func(problem Problem) bool { return problem.Code == "needs_recover" || problem.Code == "unconfirmed" }) {
		return status, err
	}
	cluster, shard, err := o.fetchShardStateAfterElections(ctx, name)
	if err != nil {
		return ShardStatus{}, err
	}
	return cluster.getShardStatus(shard), nil
}

// rollBackMoveToLostNodes starts the rollback of an open move if lostNodes and empty replicas leave only its old set a majority. The recovered
// shard signs heads with the nodes of that set, and a command that saw the new set active may still be about to end it.
func (o *Operator) rollBackMoveToLostNodes(ctx context.Context, status ShardStatus, lostNodes []string) error {
	state, err := o.Client.GetCachedRegistry(ctx, o.Country)
	if err != nil {
		return err
	}
	shard, _ := state.GetShard(status.Shard)
	openSets := shard.ListOpenSets()
	if len(openSets) < 2 || isRollingBack(shard) || shard.Name.IsRegistry() {
		return nil
	}
	answeringOldCount, remainingNewCount := 0, len(openSets[1].Nodes)
	for _, replica := range status.Replicas {
		if replica.report != nil && slices.Contains(openSets[0].Nodes, replica.node.Number) {
			answeringOldCount++
		}
		isEmpty := replica.report != nil && replica.report.GetPosition() == 0
		if (isEmpty || slices.Contains(lostNodes, replica.Name)) && slices.Contains(openSets[1].Nodes, replica.node.Number) {
			remainingNewCount--
		}
	}
	if answeringOldCount <= len(openSets[0].Nodes)/2 || remainingNewCount > len(openSets[1].Nodes)/2 {
		return nil
	}
	if isApplied, err := o.changeSets(ctx, shard, status.listRollbackChanges(openSets)...); !isApplied {
		return cmp.Or(err, newUnsafeChangeError("another command has ended the move; run recover again"))
	}
	return nil
}

// recoverFromDamagedStore asks each of candidates that reports a damaged store. It returns the node that resumed the shard, or their refusals.
func (o *Operator) recoverFromDamagedStore(ctx context.Context, name entry.ShardName, candidates []ReplicaStatus, options RecoveryOptions) (nodeName string, damage error) {
	for _, replica := range candidates {
		if slices.ContainsFunc(replica.report.GetProblems(), func(problem *api.Problem) bool { return problem.Code == "store_damaged" }) {
			refusal := o.recoverReplica(ctx, name, replica.Name, options)
			if refusal == nil {
				return replica.Name, nil
			}
			damage = errors.Join(damage, refusal)
		}
	}
	return "", damage
}

// excludeUnsafeCandidates removes each node of e21c547 that is behind the salvaged records of a candidate outside
// lostNodes, since it would continue without them. exclusions names the removed nodes.
func excludeUnsafeCandidates(candidates []ReplicaStatus, lostNodes []string) (safe []ReplicaStatus, exclusions error) {
	for _, candidate := range candidates {
		index := slices.IndexFunc(candidates, func(peer ReplicaStatus) bool {
			return peer.report.GetSalvagedPosition() > candidate.report.GetPosition() && !slices.Contains(lostNodes, peer.Name)
		})
		if index < 0 || candidate.report == nil || candidate.report.SalvagedPosition != nil {
			safe = append(safe, candidate)
			continue
		}
		exclusions = errors.Join(exclusions, fmt.Errorf("node %[1]s runs an earlier release, which ignores the later records in the damaged store on node %[2]s; "+
			"upgrade %[1]s, or to discard them add --lost-node %[2]s", candidate.Name, candidates[index].Name))
	}
	return safe, exclusions
}

// listRecoveryCandidates returns status.Replicas, followed by the former replicas that their nodes still hold.
func (o *Operator) listRecoveryCandidates(ctx context.Context, status ShardStatus) ([]ReplicaStatus, error) {
	state, err := o.Client.GetCachedRegistry(ctx, o.Country)
	if err != nil {
		return nil, err
	}
	shard, _ := state.GetShard(status.Shard)
	nodes := slices.DeleteFunc(state.ListNodes(), func(node entry.Node) bool { return !shard.HadReplicaOn(node.Number) })
	cluster, candidates := fetchNodeStates(ctx, o.Client, state, nodes, string(status.Shard)), slices.Clone(status.Replicas)
	for _, node := range nodes {
		if report := findShardReport(cluster.reports[node.Number], status.Shard); report != nil {
			candidates = append(candidates, ReplicaStatus{Name: node.Name, State: report.State, node: node, report: report, maxFeatureLevel: cluster.reports[node.Number].MaxFeatureLevel})
		}
	}
	return candidates, nil
}

// selectAuthorizingCandidates returns the candidate whose node key the Client has, which no other accepts, or else all.
func (o *Operator) selectAuthorizingCandidates(candidates []ReplicaStatus) []ReplicaStatus {
	if signer := o.Client.GetSigner(); signer != nil {
		if index := slices.IndexFunc(candidates, func(candidate ReplicaStatus) bool { return candidate.node.PublicKey == signer.GetPublicKey() }); index >= 0 {
			return candidates[index : index+1]
		}
	}
	return candidates
}

func (o *Operator) recoverReplica(ctx context.Context, shard entry.ShardName, nodeName string, options RecoveryOptions) error {
	service, err := getAdminService(ctx, o.Client, o.Country, nodeName)
	if err != nil {
		return err
	}
	response, err := service.Recover(ctx, connect.NewRequest(options.buildRequest(shard)))
	if err == nil && response.Msg.Plan != nil && options.OnApplied != nil {
		options.OnApplied(decodeRecoveryPlan(response.Msg.Plan))
	}
	return err
}

func (options RecoveryOptions) buildRequest(shard entry.ShardName) *api.RecoverRequest {
	lostNodes := slices.DeleteFunc(slices.Clone(options.LostNodes), func(name string) bool { return slices.Contains(options.SeedAddresses, name) })
	request := &api.RecoverRequest{Shard: string(shard), LostNodes: lostNodes, AcceptLossAfter: options.AcceptLossAfter, IsRegistryRefused: options.IsRegistryRefused}
	for _, head := range options.KnownHeads {
		request.Heads = append(request.Heads, head.Encode())
	}
	return request
}

// CheckKnownHeads fails unless the chain of a shard that has a leader extends each of knownHeads.
func (o *Operator) CheckKnownHeads(ctx context.Context, name entry.ShardName, knownHeads []proof.Head) error {
	if len(knownHeads) == 0 {
		return nil
	}
	current, err := o.Client.GetConfirmedHead(ctx, name, 0)
	if err != nil {
		return err
	}
	for _, known := range knownHeads {
		if known.Size > current.Size {
			return entry.Errorf(entry.CodeTruncated, "shard %s runs, but ends at position %d, before the known head of size %d", name, current.Size, known.Size)
		}
		if evidence, err := o.Client.CompareHeads(ctx, name, known, current); evidence != nil {
			return entry.Errorf(entry.CodeForkDetected, "shard %s runs, but not on the history of the known head of size %d", name, known.Size)
		} else if err != nil {
			return err
		}
	}
	return nil
}
