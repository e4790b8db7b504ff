package operator

import (
	"context"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// RecoveryPlan holds the fields of an [api.RecoveryPlan].
type RecoveryPlan struct {
	Position  uint64     `json:"position"`
	ChainHash entry.Hash `json:"chain_hash"`
	Steps     []string   `json:"steps"`
	// CommittedPosition is the position through which every receipt is kept. Earlier releases report 0.
	CommittedPosition uint64 `json:"committed_position"`
}

func decodeRecoveryPlan(message *api.RecoveryPlan) RecoveryPlan {
	plan := RecoveryPlan{Position: message.GetPosition(), CommittedPosition: message.GetCommittedPosition(), Steps: append([]string{}, message.GetSteps()...)}
	copy(plan.ChainHash[:], message.GetChainHash())
	return plan
}

// RecoveryPreview is what RecoverShard would do.
type RecoveryPreview struct {
	// NodeName is "" if the shard has a leader.
	NodeName string
	Plan     RecoveryPlan
	Review   GrantReview
	// Refusal is why the node would not apply Plan, or "".
	Refusal string
	// MovedShards are those to which the Plan of a registry gives other nodes.
	MovedShards []string
}

// PlanRecovery returns the plan of the node that would resume the shard. If each would refuse, it returns
// the longest plan. It changes nothing.
func (o *Operator) PlanRecovery(ctx context.Context, name entry.ShardName, options RecoveryOptions) (best RecoveryPreview, _ error) {
	if err := o.requireRunningRegistry(ctx, name, &options); err != nil {
		return best, err
	}
	status, err := GetShardStatus(ctx, o.Client, name)
	if err != nil || status.Leader != "" {
		return best, err
	}
	candidates, err := o.listRecoveryCandidates(ctx, status)
	if err != nil {
		return best, err
	}
	asked := o.selectAuthorizingCandidates(candidates)
	if advanced := slices.MaxFunc(candidates, comparePositions); len(asked) == 1 && comparePositions(advanced, asked[0]) > 0 && asked[0].report.GetSalvagedPosition() == 0 {
		return best, entry.Errorf(entry.CodeNotLeader, "node %s has applied more records of %s; to list their grants, give its key_file as --key-file", advanced.Name, name)
	}
	var failure error = entry.Errorf(entry.CodeNoQuorum, "no replica of %s answers; start a majority of its nodes, even with empty disks", name)
	// A node defers to a log with unapplied entries until that log's node has been asked.
	for range 2 {
		for _, candidate := range asked {
			if candidate.report == nil || candidate.Name == best.NodeName {
				continue
			}
			preview, err := o.planRecoveryOnNode(ctx, candidate.Name, options.buildRequest(name))
			if releaseErr := options.checkRelease(name, candidate.Name, candidate.maxFeatureLevel); releaseErr != nil && preview.Refusal == "" {
				preview.Refusal = releaseErr.Error()
			}
			switch {
			case entry.GetCode(err) == entry.CodeNotLeader || entry.GetCode(err) == entry.CodeNoQuorum || entry.GetCode(err) == entry.CodeUnsafeChange:
				failure = err
			case err != nil:
				return best, fmt.Errorf("plan the recovery of %s on %s: %w", name, candidate.Name, err)
			case preview.Refusal == "":
				return preview, nil
			case best.NodeName == "" || preview.Plan.Position > best.Plan.Position:
				best = preview
			}
		}
	}
	if best.NodeName == "" {
		return best, fmt.Errorf("plan the recovery of %s: %w", name, failure)
	}
	return best, nil
}

func (o *Operator) planRecoveryOnNode(ctx context.Context, nodeName string, recovery *api.RecoverRequest) (preview RecoveryPreview, _ error) {
	service, err := getAdminService(ctx, o.Client, o.Country, nodeName)
	if err != nil {
		return preview, err
	}
	for request := (&api.PlanRecoveryRequest{Recovery: recovery}); ; {
		response, err := transport.Call(ctx, service.PlanRecovery, request)
		if err != nil {
			return preview, err
		}
		preview.NodeName, preview.Plan, preview.Review.Position = nodeName, decodeRecoveryPlan(response.Plan), response.Plan.GetPosition()
		preview.Refusal, preview.MovedShards = response.Refusal, response.MovedShards
		request.FromPosition, err = preview.Review.addPage(nodeName, response.Grants, request.FromPosition)
		if err != nil || !response.HasMoreGrants || len(response.Grants) == 0 {
			return preview, err
		}
	}
}
