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
}

// ReviewGrants asks the most advanced replica that answers. It returns no grants if the shard has a leader.
func (o *Operator) ReviewGrants(ctx context.Context, name entry.ShardName) (review GrantReview, err error) {
	status, err := GetShardStatus(ctx, o.Client, name)
	if err != nil || status.Leader != "" {
		return review, err
	}
	candidates, err := o.listRecoveryCandidates(ctx, status)
	if err != nil {
		return review, err
	}
	best := slices.MaxFunc(o.selectAuthorizingCandidates(candidates), comparePositions)
	if best.report != nil {
		review, err = o.reviewNodeGrants(ctx, best.Name, &api.ListLiveGrantsRequest{Shard: string(name)})
	}
	return review, err
}

func comparePositions(a, b ReplicaStatus) int {
	return cmp.Compare(a.report.GetPosition(), b.report.GetPosition())
}

// ReviewResumedGrants returns the grants that are live at the end of the log with which the shard has resumed on nodeName.
// resumedPosition is that end, or 0 if it is unknown.
func (o *Operator) ReviewResumedGrants(ctx context.Context, name entry.ShardName, nodeName string, resumedPosition uint64) (GrantReview, error) {
	review, err := o.reviewNodeGrants(ctx, nodeName, &api.ListLiveGrantsRequest{Shard: string(name), WaitUntilResumed: true, ResumedPosition: resumedPosition})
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
		if request.FromPosition, err = review.addPage(nodeName, response.Msg.Grants, request.FromPosition); err != nil {
			return review, err
		}
	}
}

// addPage adds the encoded grants that nodeName has listed from fromPosition on, and returns the start of the next page.
func (r *GrantReview) addPage(nodeName string, page [][]byte, fromPosition uint64) (uint64, error) {
	for _, encoded := range page {
		grant, err := entry.DecodeGrantState(encoded)
		if err != nil || grant.Position < fromPosition {
			return 0, entry.Errorf(entry.CodeInvalidState, "node %s listed an invalid grant from position %d", nodeName, fromPosition)
		}
		r.Grants, fromPosition = append(r.Grants, grant), grant.Position+1
	}
	return fromPosition, nil
}
