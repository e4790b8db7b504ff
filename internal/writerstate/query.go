// Package writerstate answers GetWriterState: which grants a key holds, has accepted, and has lost
// by rotation. It also derives the Scope of read-own. Nothing here is part of a verdict.
package writerstate

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// MaxTargets bounds the targets of one request.
	MaxTargets = 64
	// maxPageBytes bounds the grants of one response. Anyone who may delegate can give a key any number.
	maxPageBytes        = 2 << 20
	maxFormerGrants     = 1000
	maxUnacceptedGrants = 10
	maxSuccessorKeys    = 10
)

// Query is a request with copies of the grants that its answer needs, so that no I/O holds the state.
type Query struct {
	request  *api.GetWriterStateRequest
	key      entry.PublicKey
	shardID  entry.Hash
	position uint64
	// timestamp is the log time by which grants have expired.
	timestamp int64
	// held has the key's unpruned grants, in the order of their assignment.
	held []verifier.Grant
	// ancestors has their issuers and the root keys, by position.
	ancestors map[uint64]verifier.Grant
	// targetIssuers has the issuers of each target that exists.
	targetIssuers map[uint64][]entry.Issuer
	rotated       []entry.GrantState
	pendingCopies []verifier.Grant
	// parentKeys has the parents' keys of held, rotated and pendingCopies, by the parent's position.
	parentKeys       map[uint64]entry.PublicKey
	openedAt         uint64
	inheritedCreator uint64
	revokedKey       *api.RevokedKey
	// restriction is nil unless RestrictToDescendants was called.
	restriction *restriction
}

// NewQuery copies from state what request asks about key.
func NewQuery(state *verifier.Verifier, key entry.PublicKey, request *api.GetWriterStateRequest) (*Query, error) {
	if len(request.Targets) > MaxTargets {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "targets has %d positions, expected at most %d", len(request.Targets), MaxTargets)
	}
	if err := checkPins(request.Pins); err != nil {
		return nil, err
	}
	q := &Query{
		request: request, key: key, shardID: state.GetShardID(), position: state.GetPosition(), timestamp: state.GetTimestamp(),
		held: state.ListGrantsOf(key), ancestors: map[uint64]verifier.Grant{}, targetIssuers: map[uint64][]entry.Issuer{},
	}
	slices.SortFunc(q.held, func(a, b verifier.Grant) int { return cmp.Compare(a.GetAssignedAt(), b.GetAssignedAt()) })
	q.ancestors[entry.RootGrant], _ = state.GetGrant(entry.RootGrant)
	if q.openedAt = state.GetInheritance().OpenedAt; q.openedAt != 0 {
		q.inheritedCreator = state.GetCreatorGrant()
	}
	for i := range q.held {
		for _, issuer := range q.held[i].Issuers {
			if _, found := q.ancestors[issuer.Grant]; !found {
				q.ancestors[issuer.Grant], _ = state.GetGrant(issuer.Grant)
			}
		}
	}
	for _, position := range request.Targets {
		if target, found := state.GetGrant(position); found {
			q.targetIssuers[position] = target.Issuers
		}
	}
	switch len(request.RevokedKey) {
	case 0:
	case len(key):
		q.revokedKey = q.describeRevokedKey(state.GetRevocations(), entry.PublicKey(request.RevokedKey))
	default:
		return nil, entry.Errorf(entry.CodeInvalidArgument, "revoked_key has %d bytes, expected %d", len(request.RevokedKey), len(key))
	}
	if request.IncludeFormer {
		// A pending copy cannot be rotated to a barred key.
		recorded := state.GetRevocations()
		q.rotated, q.pendingCopies = state.ListRotatedGrants(), slices.DeleteFunc(state.ListGrantsOf(key.DerivePendingKey()), func(grant verifier.Grant) bool {
			return recorded.CheckBars(recorded.ListRevocationsOf(key), grant.Parent) != nil
		})
		q.parentKeys = map[uint64]entry.PublicKey{}
		addParent := func(position uint64) {
			parent, _ := state.GetGrant(position)
			q.parentKeys[position] = parent.PublicKey
		}
		for _, grant := range slices.Concat(q.held, q.pendingCopies) {
			addParent(grant.Parent)
		}
		for i := range q.rotated {
			addParent(q.rotated[i].Parent)
		}
	}
	return q, nil
}

// HasExpiryBy reports whether a grant that may be in the response expires between the log's time and timestamp.
func (q *Query) HasExpiryBy(timestamp int64) bool {
	expires := func(grant entry.GrantState) bool { return grant.IsLive(q.timestamp) && grant.IsExpired(timestamp) }
	return slices.ContainsFunc(q.rotated, expires) || slices.ContainsFunc(q.held, func(grant verifier.Grant) bool { return expires(grant.GrantState) })
}

// AdvanceTime judges expiry by timestamp, which no later entry of the shard may precede.
func (q *Query) AdvanceTime(timestamp int64) { q.timestamp = max(q.timestamp, timestamp) }

// BuildResponse answers the request. It reads no history for a key that has used its only grant, unless that was rotated or
// the request is for former grants or successors.
func (q *Query) BuildResponse(history History) (*api.GetWriterStateResponse, error) {
	isAccepted, isIncomplete, err := q.findAccepted(history)
	if err != nil {
		return nil, err
	}
	response := &api.GetWriterStateResponse{ShardId: q.shardID[:], Position: q.position, RootStreams: encodeStreams(q.ancestors[entry.RootGrant].Streams), IsAcceptanceIncomplete: isIncomplete}
	response.HasHoldRule = q.ancestors[entry.RootGrant].HoldRulePosition != 0
	pageBytes := 0
	for i := range q.held {
		grant := &q.held[i]
		if err := grant.CheckLive(q.timestamp); err != nil {
			if isAccepted[i] {
				response.EndedGrant, response.RevokedAt = transport.EncodeError(err), grant.RevokedAt
			}
			continue
		}
		if !isAccepted[i] {
			response.UnacceptedGrant = cmp.Or(response.UnacceptedGrant, grant.Position)
			if len(response.UnacceptedGrants) < maxUnacceptedGrants {
				response.UnacceptedGrants = append(response.UnacceptedGrants, &api.UnacceptedGrant{Position: grant.Position, Subject: grant.Subject, Parent: grant.Parent})
			}
		}
		switch targets := q.listTargets(grant, isAccepted[i]); {
		case !isAccepted[i] && !q.request.IncludeUnaccepted && len(targets) == 0, !q.restriction.allowsGrant(grant.Position):
		case pageBytes >= maxPageBytes:
			response.NextGrant = cmp.Or(response.NextGrant, grant.GetAssignedAt())
		case grant.GetAssignedAt() >= q.request.FromGrant:
			encoded := &api.WriterGrant{
				Position: grant.Position, Permissions: uint32(grant.Permissions), TypePrefixes: grant.TypePrefixes,
				Expiry: grant.ExpiresAt, Depth: uint32(grant.Depth), Streams: encodeStreams(grant.Streams), Subject: grant.Subject,
				Parent: grant.Parent, IsUnaccepted: !isAccepted[i], Targets: targets,
			}
			if q.request.IncludeIssuers {
				issued, err := history.readAssignment(grant.Position)
				if err != nil {
					return nil, err
				}
				encoded.IssuerKey = issued.signerKey[:]
			}
			response.Grants, pageBytes = append(response.Grants, encoded), pageBytes+proto.Size(encoded)
		}
	}
	if q.request.IncludeSuccessors {
		if response.Successors, err = q.listSuccessors(history); err != nil {
			return nil, err
		}
	}
	response.RevokedKey, response.InheritedCreator = q.completeRevokedKey(history), q.inheritedCreator
	if response.FormerGrants, err = q.listFormerGrants(history); q.request.IncludeFormer {
		response.ParentKeys = q.listParentKeys(response.FormerGrants)
	}
	return q.restriction.filterResponse(response), err
}

// listParentKeys maps the positions of former and of the first live held grants to the keys of their parents.
// It omits all if former may be incomplete.
func (q *Query) listParentKeys(former []*api.FormerGrant) map[uint64][]byte {
	if len(former) == maxFormerGrants {
		return nil
	}
	keys, isFormer := map[uint64][]byte{}, map[uint64]bool{}
	for _, grant := range former {
		isFormer[grant.Position] = true
	}
	addGrant := func(grant *entry.GrantState, isListed bool) {
		if key := q.parentKeys[grant.Parent]; isListed && q.restriction.allowsGrant(grant.Position) {
			keys[grant.Position] = key[:]
		}
	}
	for i := range q.held {
		addGrant(&q.held[i].GrantState, len(keys) < maxFormerGrants && q.held[i].IsLive(q.timestamp))
	}
	for i := range q.pendingCopies {
		addGrant(&q.pendingCopies[i].GrantState, isFormer[q.pendingCopies[i].Position])
	}
	for i := range q.rotated {
		addGrant(&q.rotated[i], isFormer[q.rotated[i].Position])
	}
	return keys
}

func (q *Query) listSuccessors(history History) (*api.Successors, error) {
	tenures, err := history.listTenures(q.key, q.position)
	successors, isListed, isVisited := &api.Successors{}, map[entry.PublicKey]bool{q.key: true}, map[uint64]bool{}
	for _, held := range tenures {
		if isVisited[held.grant] {
			continue
		}
		isVisited[held.grant] = true
		if isVisible, err := q.restriction.allowsPastGrant(history, held.grant); err != nil {
			return nil, err
		} else if !isVisible {
			continue
		}
		for _, position := range held.laterRotations {
			assigned, err := history.readAssignment(position)
			if err != nil || len(successors.PublicKeys) == maxSuccessorKeys {
				return successors, err
			}
			if !isListed[assigned.key] {
				isListed[assigned.key], successors.PublicKeys = true, append(successors.PublicKeys, assigned.key[:])
			}
		}
	}
	return successors, err
}

// listTargets returns the targets for which the key should sign under grant. The shard refuses one that does not exist.
func (q *Query) listTargets(grant *verifier.Grant, isAccepted bool) (targets []uint64) {
	for _, target := range q.request.Targets {
		issuers, exists := q.targetIssuers[target]
		if target == grant.Position || (!exists && isAccepted) || slices.ContainsFunc(issuers, func(issuer entry.Issuer) bool { return issuer.Grant == grant.Position }) {
			targets = append(targets, target)
		}
	}
	return targets
}

// listFormerGrants returns the live grants that the key has lost by rotation, and the pending copies that it may yet receive.
func (q *Query) listFormerGrants(history History) (former []*api.FormerGrant, _ error) {
	for _, grant := range q.pendingCopies {
		if grant.IsLive(q.timestamp) && len(former) < maxFormerGrants && q.restriction.allowsGrant(grant.Position) {
			former = append(former, &api.FormerGrant{Position: grant.Position, PublicKey: grant.PublicKey[:], RotatedAt: grant.GetAssignedAt()})
		}
	}
	for _, grant := range q.rotated {
		if grant.PublicKey == q.key || !grant.IsLive(q.timestamp) || len(former) == maxFormerGrants || !q.restriction.allowsGrant(grant.Position) {
			continue
		}
		for _, position := range append([]uint64{grant.Position}, grant.Rotations[:len(grant.Rotations)-1]...) {
			assigned, err := history.readAssignment(position)
			if err != nil {
				return nil, err
			}
			if assigned.key == q.key {
				former = append(former, &api.FormerGrant{Position: grant.Position, PublicKey: grant.PublicKey[:], RotatedAt: grant.GetAssignedAt()})
				break
			}
		}
	}
	return former, nil
}

func encodeStreams(streams []verifier.Stream) []*api.StreamState {
	encoded := make([]*api.StreamState, len(streams))
	for i, stream := range streams {
		encoded[i] = &api.StreamState{Stream: uint32(stream.Number), NextSequence: stream.LastSequence + 1}
	}
	return encoded
}
