package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/authority"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// HeldGrant is a live grant of a key, as a replica reports it.
type HeldGrant struct {
	// Position identifies the grant. It is entry.RootGrant for a root key that may sign alone.
	Position uint64
	entry.Grant
	// Parent is the position of the issuer's grant.
	Parent uint64
	// IsUnaccepted marks a grant that matches none of the key's pins or, without any, of the grants that it has used.
	// A Writer signs under it only if WriterOptions.Grant selects it.
	IsUnaccepted bool

	streams []*api.StreamState
	// targets are those of stateQuery.targets that the key revokes or rotates under this grant.
	targets   []uint64
	issuerKey []byte
	// isExpiring reports that the grant was within renewalMargin of its expiry when it was fetched.
	isExpiring bool
	// isDeniedHolds reports that the shard has the hold rule, and that the grant lacks its permission.
	isDeniedHolds bool
}

// renewalMargin is how long before a grant's expiry a renewal takes over. Replicas whose clocks disagree on an expiry take no entry under the grant.
const renewalMargin = time.Minute

// isRenewalDue reports whether the grant has come within renewalMargin of its expiry since it was fetched.
func (g *HeldGrant) isRenewalDue() bool {
	return g.ExpiresAt != 0 && !g.isExpiring && g.IsExpired(time.Now().Add(renewalMargin).UnixMicro())
}

// stateQuery selects a writerState. api.GetWriterStateRequest describes the fields.
type stateQuery struct {
	publicKey         entry.PublicKey
	includeUnaccepted bool
	ignoreAcceptance  bool
	includeIssuers    bool
	includeFormer     bool
	includeSuccessors bool
	includeMissed     bool
	// allowDescendantsOnly accepts the partial answer about another key that read-own gets.
	allowDescendantsOnly bool
	targets              []uint64
	previousGrant        uint64
	forPort              entry.ShardName
	revokedKey           []byte
	// isSufficient, if set, ends the paging early.
	isSufficient func(*writerState) bool
}

// writerState is what a key needs to sign entries for one shard.
type writerState struct {
	shard       entry.ShardName
	shardID     entry.Hash
	publicKey   entry.PublicKey
	grants      []HeldGrant
	rootStreams []*api.StreamState
	// endedGrant is why the key's newest ended grant is not live, and revokedAt the position of its
	// revocation. Both are zero if the shard knows no such grant.
	endedGrant *entry.Error
	revokedAt  uint64
	// unacceptedGrants are the first live grants that the key has not accepted.
	unacceptedGrants []*api.UnacceptedGrant
	successors       *api.Successors
	formerGrants     []*api.FormerGrant
	revokedKey       *api.RevokedKey
	inheritedCreator uint64
	missedGrants     []uint64
	parentKeys       map[uint64][]byte
	// isPartial reports that the key has further grants.
	isPartial bool
	// incompleteAcceptance is not nil if a port could not learn from its country's shard whether the key has accepted further grants.
	incompleteAcceptance *entry.Error
}

// session is a run of consecutive sequence numbers that one writer uses on one stream.
type session struct {
	shardID       entry.Hash
	grant         HeldGrant
	stream        uint8
	id            uint32
	firstSequence uint64
	// candidates are the key's grants from which grant was selected.
	candidates []HeldGrant
}

// streamCounters maps a grantKey to the *atomic.Uint32 that selects the stream of this process's next session.
var streamCounters sync.Map

type grantKey struct {
	shardID  entry.Hash
	position uint64
}

// newSession takes a grant's streams in turn. It starts at a random one, so that processes that share a key rarely collide.
func newSession(shardID entry.Hash, grant HeldGrant) *session {
	initial := new(atomic.Uint32)
	initial.Store(rand.Uint32())
	counter, _ := streamCounters.LoadOrStore(grantKey{shardID, grant.Position}, initial)
	s := &session{shardID: shardID, grant: grant, id: rand.Uint32()}
	s.setStream(uint8(counter.(*atomic.Uint32).Add(1)))
	return s
}

// setStream starts the session after the stream's last entry in the state of its grant.
func (s *session) setStream(number uint8) {
	s.stream, s.firstSequence = number, 1
	for _, stream := range s.grant.streams {
		if stream.GetStream() == uint32(number) {
			s.firstSequence = stream.GetNextSequence()
		}
	}
}

func (s *session) addHeader(content entry.Entry, sequence uint64) entry.Entry {
	content.Grant, content.Stream, content.Sequence = s.grant.Position, s.stream, sequence
	content.Session, content.Continues = s.id, sequence != s.firstSequence
	return content
}

// allows reports whether pending can be signed in this session, which may be nil.
func (s *session) allows(pending *pendingEntry) bool { return s.allowsContent(&pending.content) }

// allowsContent reports whether the session's grant is the one that findAllowingGrant selects for content.
func (s *session) allowsContent(content *entry.Entry) bool {
	if s == nil || s.grant.isRenewalDue() || s.grant.checkContent(content) != nil {
		return false
	}
	if len(s.candidates) <= 1 {
		return true
	}
	selected := findAllowingGrant(s.candidates, content)
	return selected == nil || selected.Position == s.grant.Position
}

// findAllowingGrant returns the first of candidates that allows content, or nil. For a plain release, it prefers a grant under which that lifts the hold.
func findAllowingGrant(candidates []HeldGrant, content *entry.Entry) (first *HeldGrant) {
	for index := range candidates {
		if grant := &candidates[index]; grant.checkContent(content) == nil {
			if !grant.isDeniedHolds || !authority.HasPlainRelease(content.Events) {
				return grant
			}
			first = cmp.Or(first, grant)
		}
	}
	return first
}

var requiredPermissions = map[entry.Kind]entry.Permissions{
	entry.KindGrant:        entry.PermissionGrant,
	entry.KindReinstate:    entry.PermissionGrant,
	entry.KindTombstone:    entry.PermissionErase,
	entry.KindLegalHold:    entry.PermissionLegalHold,
	entry.KindLegalRelease: entry.PermissionLegalHold,
	entry.KindAttest:       entry.PermissionAttest,
	entry.KindSplit:        entry.PermissionConfigure,
	entry.KindConfigure:    entry.PermissionConfigure,
}

// checkContent returns the reason why the shard would refuse content under g, as far as the grant
// alone shows it. It only selects a grant and saves a round trip: the shard decides.
func (g *HeldGrant) checkContent(content *entry.Entry) *entry.Error {
	if target, hasTarget := getTarget(content); hasTarget {
		return g.checkTarget(target)
	}
	if g.IsUnaccepted {
		return entry.Errorf(entry.CodePermissionDenied, "the key has not accepted grant %d; see 'chainlog accept'", g.Position)
	}
	required := entry.PermissionAppend
	if len(content.Events) == 0 {
		required = requiredPermissions[content.Kind]
	}
	if !g.Permissions.Contains(required) {
		return entry.Errorf(entry.CodePermissionDenied, "grant %d allows %s, and the entry needs %s", g.Position, g.Permissions, required)
	}
	for i := range content.Events {
		if eventType := content.Events[i].Type; !g.AllowsType(eventType) {
			return entry.Errorf(entry.CodeTypeNotAllowed, "event type %q matches none of the prefixes %q of grant %d", eventType, g.TypePrefixes, g.Position)
		}
	}
	if content.Kind == entry.KindHoldRule && g.Position != entry.RootGrant {
		return entry.Errorf(entry.CodePermissionDenied, "the root keys must sign the hold rule, not grant %d; use --prepare", g.Position)
	}
	if g.isDeniedHolds && len(content.Events) > 0 {
		return authority.CheckHoldTypes(g.Position, content.Events)
	}
	if content.Kind == entry.KindSplit && g.Parent != entry.RootGrant {
		return entry.Errorf(entry.CodePermissionDenied, "a split needs a grant from the root keys, and grant %d is from grant %d", g.Position, g.Parent)
	}
	if content.Kind == entry.KindGrant {
		if g.Depth == 0 {
			return entry.Errorf(entry.CodeGrantTooWide, "grant %d has depth 0 and cannot issue grants", g.Position)
		}
		limit := g.Grant
		limit.Depth--
		return cmp.Or(content.NewGrant.CheckTypePrefixes(), content.NewGrant.CheckWithin(&limit))
	}
	return nil
}

// getTarget returns the grant that content revokes or rotates.
func getTarget(content *entry.Entry) (target uint64, hasTarget bool) {
	switch content.Kind {
	case entry.KindRevoke:
		return content.Revoke.Grant, true
	case entry.KindRotate:
		return content.Rotate.Grant, true
	}
	return 0, false
}

// checkTarget fails unless g is known to be the grant at target or its ancestor.
func (g *HeldGrant) checkTarget(target uint64) *entry.Error {
	if g.Position == entry.RootGrant || slices.Contains(g.targets, target) {
		return nil
	}
	return entry.Errorf(entry.CodePermissionDenied, "grant %d is neither grant %d nor one of its ancestors", g.Position, target)
}

// endedGrants holds the shard's verdicts on grants that a key can no longer use. A replica can
// still list such a grant, because an idle shard's time stands still.
type endedGrants struct {
	positions     []uint64
	latestVerdict *entry.Error
}

func (e *endedGrants) add(position uint64, verdict *entry.Error) {
	e.positions, e.latestVerdict = append(e.positions, position), verdict
}

// listCandidates returns the grants that have not ended, in the order in which the key received them.
// A root key follows, and then those that are about to expire. onlyGrant, if not 0, excludes all others and counts as accepted.
func (s *writerState) listCandidates(onlyGrant uint64, ended endedGrants) (candidates []HeldGrant) {
	var expiring []HeldGrant
	for _, grant := range s.grants {
		if grant.Position == cmp.Or(onlyGrant, grant.Position) && !slices.Contains(ended.positions, grant.Position) {
			grant.IsUnaccepted = grant.IsUnaccepted && onlyGrant == 0
			if grant.isExpiring {
				expiring = append(expiring, grant)
			} else {
				candidates = append(candidates, grant)
			}
		}
	}
	return append(candidates, expiring...)
}

// selectGrant returns the result of findAllowingGrant. A renewed grant therefore takes over
// shortly before its predecessor expires.
func (s *writerState) selectGrant(content *entry.Entry, onlyGrant uint64, ended endedGrants) (HeldGrant, *entry.Error) {
	usable := s.listCandidates(onlyGrant, ended)
	if selected := findAllowingGrant(usable, content); selected != nil {
		return *selected, nil
	}
	var refusal *entry.Error
	for _, grant := range usable {
		if refusal == nil || refusal.Code == entry.CodePermissionDenied {
			refusal = grant.checkContent(content)
		}
	}
	refusal = cmp.Or(s.checkAcceptanceKnown(content), refusal, ended.latestVerdict, s.endedGrant, entry.Errorf(entry.CodeUnknownGrant,
		"key %s has no usable grant in shard %s: it was never granted, or its grant is revoked or expired; ask for one with 'chainlog grant'",
		s.publicKey, s.shard))
	var candidates []string
	for _, grant := range s.unacceptedGrants {
		candidates = append(candidates, fmt.Sprintf("grant %d (subject %q, issued under grant %d)", grant.GetPosition(), grant.GetSubject(), grant.GetParent()))
	}
	if len(candidates) > 0 {
		refusal = entry.Errorf(refusal.Code, "%s; or select with 'chainlog accept' one that the key has not accepted: %s", refusal.Message, strings.Join(candidates, ", "))
	}
	return HeldGrant{}, refusal
}

// checkAcceptanceKnown returns entry.CodeUnavailable if the key may have accepted a grant for content that s lacks.
func (s *writerState) checkAcceptanceKnown(content *entry.Entry) *entry.Error {
	if _, hasTarget := getTarget(content); hasTarget {
		return nil
	}
	return s.incompleteAcceptance
}

type writerStateCall func(context.Context, *connect.Request[api.GetWriterStateRequest]) (*connect.Response[api.GetWriterStateResponse], error)

// callWriterState returns the state of the first response, with the grants of all pages.
func (c *Client) callWriterState(ctx context.Context, shard entry.ShardName, query stateQuery, call writerStateCall) (*writerState, error) {
	// maxPageCount limits what a faulty node can make the client hold.
	const maxPageCount = 512
	route, err := c.cluster.resolveForAppends(ctx, shard)
	if err != nil {
		return nil, err
	}
	request := &api.GetWriterStateRequest{
		Shard: string(shard), ForPort: string(query.forPort), PublicKey: query.publicKey[:], IncludeUnaccepted: query.includeUnaccepted, IncludeFormer: query.includeFormer,
		Targets: query.targets, PreviousGrant: query.previousGrant, IgnoreAcceptance: query.ignoreAcceptance, IncludeSuccessors: query.includeSuccessors,
		RevokedKey: query.revokedKey, IncludeIssuers: query.includeIssuers, IncludeMissedGrants: query.includeMissed, Pins: c.listRequestPins(route.state, shard, query),
		OmitUncomparedCopies: query.includeMissed, AllowDescendantsOnly: query.allowDescendantsOnly,
	}
	state := &writerState{shard: shard, shardID: route.shardID, publicKey: query.publicKey}
	for pageIndex := range maxPageCount {
		response, err := call(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		state.addPage(response.Msg, pageIndex == 0)
		if request.FromGrant = response.Msg.GetNextGrant(); request.FromGrant == 0 {
			if roots := route.roots; roots.Threshold == 1 && slices.Contains(roots.Keys, query.publicKey) {
				state.grants = append(state.grants, state.getRootGrant())
			}
			return state, nil
		}
		if state.isPartial = query.isSufficient != nil && query.isSufficient(state); state.isPartial {
			return state, nil
		}
	}
	return nil, entry.Errorf(entry.CodeLimitExceeded, "a node lists more than %d pages of grants for key %s", maxPageCount, query.publicKey)
}

func (s *writerState) addPage(response *api.GetWriterStateResponse, isFirst bool) {
	if isFirst {
		s.rootStreams, s.unacceptedGrants = response.GetRootStreams(), response.GetUnacceptedGrants()
		s.formerGrants, s.successors, s.missedGrants = response.GetFormerGrants(), response.GetSuccessors(), response.GetMissedGrants()
		s.revokedKey, s.inheritedCreator, s.parentKeys = response.GetRevokedKey(), response.GetInheritedCreator(), response.GetParentKeys()
		if ended := response.GetEndedGrant(); ended != nil {
			s.endedGrant = entry.Errorf(entry.Code(ended.GetCode()), "%s; ask for a new one with 'chainlog grant'", ended.GetMessage())
			s.revokedAt = response.GetRevokedAt()
		}
	}
	if response.GetIsAcceptanceIncomplete() {
		s.incompleteAcceptance = entry.Errorf(entry.CodeUnavailable, "shard %s reaches no majority of shard %s, which knows the grants that key %s has accepted",
			s.shard, s.shard.GetCountry(), s.publicKey)
	}
	for _, grant := range response.GetGrants() {
		s.grants = append(s.grants, HeldGrant{
			Position: grant.GetPosition(), Parent: grant.GetParent(), IsUnaccepted: grant.GetIsUnaccepted(), streams: grant.GetStreams(), targets: grant.GetTargets(),
			issuerKey: grant.GetIssuerKey(),
			Grant: entry.Grant{
				PublicKey: s.publicKey, Subject: grant.GetSubject(), Permissions: entry.Permissions(grant.GetPermissions()),
				TypePrefixes: grant.GetTypePrefixes(), ExpiresAt: grant.GetExpiry(), Depth: uint8(grant.GetDepth()),
			},
		})
		added := &s.grants[len(s.grants)-1]
		added.isExpiring = added.isRenewalDue()
		added.isDeniedHolds = response.GetHasHoldRule() && !added.Permissions.Contains(entry.PermissionHold)
	}
}

// listDelegatedGrants returns a copy of the grants without that of a root key.
func (s *writerState) listDelegatedGrants() []HeldGrant {
	return slices.DeleteFunc(slices.Clone(s.grants), func(grant HeldGrant) bool { return grant.Position == entry.RootGrant })
}

func (s *writerState) getRootGrant() HeldGrant {
	return HeldGrant{Position: entry.RootGrant, Grant: entry.NewRootState(entry.Roots{}).Grant, streams: s.rootStreams}
}

// getWriterState fetches the state of publicKey from a replica, with retries.
func (c *Client) getWriterState(ctx context.Context, shard entry.ShardName, publicKey entry.PublicKey) (*writerState, error) {
	return c.queryWriterState(ctx, shard, stateQuery{publicKey: publicKey})
}

func (c *Client) queryWriterState(ctx context.Context, shard entry.ShardName, query stateQuery) (*writerState, error) {
	return callOneReplica(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (*writerState, error) {
		return c.callWriterState(ctx, shard, query, endpoint.newAppendService().GetWriterState)
	})
}
