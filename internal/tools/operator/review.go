package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// GrantReview is the authority with which a shard would resume. A revocation or rotation that only
// lost disks held is missing from it.
type GrantReview struct {
	Position uint64
	// Grants are live at Position. The root keys come first.
	Grants []entry.GrantState
	// AdvancedNode, if not empty, has applied more records than the reviewed node, whose key the Client has.
	AdvancedNode string
}

// ReviewGrants asks the most advanced replica that answers. It returns no grants if the shard has a leader.
// If prefixPosition is not 0, it prefers a damaged replica whose intact records end there, unless another has applied more.
func (o *Operator) ReviewGrants(ctx context.Context, name entry.ShardName, prefixPosition uint64) (review GrantReview, err error) {
	status, err := GetShardStatus(ctx, o.Client, name)
	if err != nil || status.Leader != "" {
		return review, err
	}
	candidates, err := o.listRecoveryCandidates(ctx, status)
	if err != nil {
		return review, err
	}
	for _, candidate := range o.selectAuthorizingCandidates(candidates) {
		if prefixPosition == 0 || candidate.report.GetPosition() <= prefixPosition && candidate.report.GetSalvagedPosition() < prefixPosition ||
			slices.ContainsFunc(candidates, func(peer ReplicaStatus) bool {
				return peer.Name != candidate.Name && peer.report.GetPosition() > prefixPosition
			}) {
			continue
		}
		review, err = o.reviewNodeGrants(ctx, candidate.Name, &api.ListLiveGrantsRequest{Shard: string(name), PrefixPosition: prefixPosition})
		if err != nil || review.Position == prefixPosition {
			return review, err
		}
	}
	comparePositions := func(a, b ReplicaStatus) int { return cmp.Compare(a.report.GetPosition(), b.report.GetPosition()) }
	best := slices.MaxFunc(o.selectAuthorizingCandidates(candidates), comparePositions)
	if best.report != nil {
		review, err = o.reviewNodeGrants(ctx, best.Name, &api.ListLiveGrantsRequest{Shard: string(name)})
	}
	if advanced := slices.MaxFunc(candidates, comparePositions); comparePositions(advanced, best) > 0 {
		review.AdvancedNode = advanced.Name
	}
	return review, err
}

// ReviewResumedGrants returns the grants that are live at the end of the log with which the shard has resumed on nodeName.
func (o *Operator) ReviewResumedGrants(ctx context.Context, name entry.ShardName, nodeName string) (GrantReview, error) {
	review, err := o.reviewNodeGrants(ctx, nodeName, &api.ListLiveGrantsRequest{Shard: string(name), WaitUntilResumed: true})
	if err == nil && review.Position == 0 { // Earlier releases ignore WaitUntilResumed.
		err = entry.Errorf(entry.CodeNotReady, "node %s has not applied the genesis of %s", nodeName, name)
	}
	return review, err
}

// reviewNodeGrants returns all pages of request from nodeName. It advances request.FromPosition.
func (o *Operator) reviewNodeGrants(ctx context.Context, nodeName string, request *api.ListLiveGrantsRequest) (review GrantReview, _ error) {
	service, err := getAdminService(ctx, o.Client, o.Country, nodeName)
	if err != nil {
		return review, err
	}
	for {
		response, err := service.ListLiveGrants(ctx, connect.NewRequest(request))
		if err != nil {
			return review, fmt.Errorf("list the grants of %s on %s: %w", request.Shard, nodeName, err)
		}
		if review.Position = response.Msg.Position; len(response.Msg.Grants) == 0 {
			return review, nil
		}
		for _, encoded := range response.Msg.Grants {
			grant, err := entry.DecodeGrantState(encoded)
			if err != nil || grant.Position < request.FromPosition {
				return review, entry.Errorf(entry.CodeInvalidState, "node %s listed an invalid grant of %s from position %d", nodeName, request.Shard, request.FromPosition)
			}
			review.Grants, request.FromPosition = append(review.Grants, grant), grant.Position+1
		}
	}
}
