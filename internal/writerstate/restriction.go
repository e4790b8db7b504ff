package writerstate

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// restriction limits an answer about another key to the grants that a caller with read-own can revoke or rotate.
// A nil one allows everything.
type restriction struct {
	// callerGrants are the caller's live grants with read-own.
	callerGrants []uint64
	// isVisible has the grants of the Query that are among those or descend from one.
	isVisible map[uint64]bool
}

// AllowsRestriction reports whether the caller accepts a restricted answer, and asks for nothing that such an answer lacks.
func AllowsRestriction(request *api.GetWriterStateRequest) bool {
	return request.GetAllowDescendantsOnly() && !request.GetIncludeMissedGrants() && len(request.GetRevokedKey()) == 0
}

// RestrictToDescendants limits the response to the grants at or below those with which caller has read-own at timestamp.
// state is that of NewQuery, unchanged.
func (q *Query) RestrictToDescendants(state *verifier.Verifier, caller entry.PublicKey, timestamp int64) {
	q.restriction = &restriction{callerGrants: ListReadOwnGrants(state, caller, timestamp), isVisible: map[uint64]bool{}}
	isCallerGrant := func(issuer entry.Issuer) bool { return slices.Contains(q.restriction.callerGrants, issuer.Grant) }
	addGrant := func(position uint64) {
		grant, _ := state.GetGrant(position)
		q.restriction.isVisible[position] = isCallerGrant(entry.Issuer{Grant: position}) || slices.ContainsFunc(grant.Issuers, isCallerGrant)
	}
	for _, grant := range slices.Concat(q.held, q.pendingCopies) {
		addGrant(grant.Position)
	}
	for i := range q.rotated {
		addGrant(q.rotated[i].Position)
	}
}

func (r *restriction) allowsGrant(position uint64) bool { return r == nil || r.isVisible[position] }

// allowsPastGrant is allowsGrant for a grant that a checkpoint may have pruned.
func (r *restriction) allowsPastGrant(history History, grant uint64) (bool, error) {
	for r != nil && !slices.Contains(r.callerGrants, grant) {
		if grant == entry.RootGrant {
			return false, nil
		}
		issued, err := history.readAssignment(grant)
		if err != nil {
			return false, err
		}
		grant = min(issued.signerGrant, grant-1)
	}
	return true, nil
}

// filterResponse keeps only the fields that are public or have passed allowsGrant, so it omits any that the response gains later.
func (r *restriction) filterResponse(full *api.GetWriterStateResponse) *api.GetWriterStateResponse {
	if r == nil {
		return full
	}
	return &api.GetWriterStateResponse{
		ShardId: full.ShardId, Position: full.Position, InheritedCreator: full.InheritedCreator, HasHoldRule: full.HasHoldRule,
		IsAcceptanceIncomplete: full.IsAcceptanceIncomplete, NextGrant: full.NextGrant, Successors: full.Successors, ParentKeys: full.ParentKeys,
		Grants: full.Grants, FormerGrants: full.FormerGrants,
	}
}
