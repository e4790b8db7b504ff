package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// HeldGrant is a live grant of a key, as a replica reports it.
type HeldGrant struct {
	// Position identifies the grant. It is entry.RootGrant for a root key that may sign alone.
	Position uint64
	entry.Grant

	streams []*api.StreamState
}

// writerState is what a key needs to sign entries for one shard.
type writerState struct {
	shard       entry.ShardName
	shardID     entry.Hash
	publicKey   entry.PublicKey
	grants      []HeldGrant
	rootStreams []*api.StreamState
	fetchTime   time.Time
	// endedGrant is why the key's newest ended grant is not live, and revokedAt the position of its
	// revocation. Both are zero if the shard knows no such grant.
	endedGrant *entry.Error
	revokedAt  uint64
}

// session is a run of consecutive sequence numbers that one writer uses on one stream.
type session struct {
	shardID       entry.Hash
	grant         HeldGrant
	stream        uint8
	id            uint32
	firstSequence uint64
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
	s := &session{shardID: shardID, grant: grant, stream: uint8(counter.(*atomic.Uint32).Add(1)), id: rand.Uint32(), firstSequence: 1}
	for _, stream := range grant.streams {
		if stream.GetStream() == uint32(s.stream) {
			s.firstSequence = stream.GetNextSequence()
		}
	}
	return s
}

func (s *session) addHeader(content entry.Entry, sequence uint64) entry.Entry {
	content.Grant, content.Stream, content.Sequence = s.grant.Position, s.stream, sequence
	content.Session, content.Continues = s.id, sequence != s.firstSequence
	return content
}

// allows reports whether pending can be signed in this session, which may be nil.
func (s *session) allows(pending *pendingEntry) bool {
	return s != nil && s.grant.checkContent(&pending.content) == nil
}

var requiredPermissions = map[entry.Kind]entry.Permissions{
	entry.KindGrant:     entry.PermissionGrant,
	entry.KindTombstone: entry.PermissionErase,
	entry.KindAttest:    entry.PermissionAttest,
	entry.KindConfigure: entry.PermissionConfigure,
}

// checkContent returns the reason why the shard would refuse content under g, as far as the grant
// alone shows it. It only selects a grant and saves a round trip: the shard decides.
func (g *HeldGrant) checkContent(content *entry.Entry) *entry.Error {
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
	switch content.Kind {
	case entry.KindGrant:
		if g.Depth == 0 {
			return entry.Errorf(entry.CodeGrantTooWide, "grant %d has depth 0 and cannot issue grants", g.Position)
		}
		limit := g.Grant
		limit.Depth--
		return content.NewGrant.CheckWithin(&limit)
	case entry.KindRevoke:
		return g.checkTarget(content.Revoke.Grant)
	case entry.KindRotate:
		return g.checkTarget(content.Rotate.Grant)
	}
	return nil
}

// checkTarget fails unless g is the grant at target, or could be its ancestor.
func (g *HeldGrant) checkTarget(target uint64) *entry.Error {
	if g.Position == target || (g.Position < target && g.CanDelegate()) {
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

// selectGrant returns the oldest grant that allows content and has not ended. A renewed grant
// therefore takes over when its predecessor ends, and a root key is the last choice. onlyGrant, if
// not 0, excludes all others.
func (s *writerState) selectGrant(content *entry.Entry, onlyGrant uint64, ended endedGrants) (HeldGrant, *entry.Error) {
	var refusal *entry.Error
	for _, grant := range s.grants {
		if grant.Position == cmp.Or(onlyGrant, grant.Position) && !slices.Contains(ended.positions, grant.Position) {
			err := grant.checkContent(content)
			if err == nil {
				return grant, nil
			}
			if refusal == nil || refusal.Code == entry.CodePermissionDenied {
				refusal = err
			}
		}
	}
	return HeldGrant{}, cmp.Or(refusal, ended.latestVerdict, s.endedGrant, entry.Errorf(entry.CodeUnknownGrant,
		"key %s has no usable grant in shard %s: it was never granted, or its grant is revoked or expired; ask for one with 'chainlog grant'",
		s.publicKey, s.shard))
}

// fetchWriterState asks endpoint for the grants and streams of publicKey.
func (c *Client) fetchWriterState(ctx context.Context, endpoint Endpoint, shard entry.ShardName, publicKey entry.PublicKey) (*writerState, error) {
	return c.callWriterState(ctx, shard, publicKey, endpoint.newAppendService().GetWriterState)
}

type writerStateCall func(context.Context, *connect.Request[api.GetWriterStateRequest]) (*connect.Response[api.GetWriterStateResponse], error)

func (c *Client) callWriterState(ctx context.Context, shard entry.ShardName, publicKey entry.PublicKey, call writerStateCall) (*writerState, error) {
	route, err := c.cluster.resolveForAppends(ctx, shard)
	if err != nil {
		return nil, err
	}
	response, err := fetchWriterStatePages(ctx, call, &api.GetWriterStateRequest{Shard: string(shard), PublicKey: publicKey[:]})
	if err != nil {
		return nil, err
	}
	state := &writerState{shard: shard, shardID: route.shardID, publicKey: publicKey, rootStreams: response.GetRootStreams(), fetchTime: time.Now()}
	if ended := response.GetEndedGrant(); ended != nil {
		state.endedGrant = entry.Errorf(entry.Code(ended.GetCode()), "%s; ask for a new one with 'chainlog grant'", ended.GetMessage())
		state.revokedAt = response.GetRevokedAt()
	}
	for _, grant := range response.GetGrants() {
		state.grants = append(state.grants, HeldGrant{Position: grant.GetPosition(), streams: grant.GetStreams(), Grant: entry.Grant{
			PublicKey: publicKey, Subject: grant.GetSubject(), Permissions: entry.Permissions(grant.GetPermissions()),
			TypePrefixes: grant.GetTypePrefixes(), ExpiresAt: grant.GetExpiry(), Depth: uint8(grant.GetDepth()),
		}})
	}
	if roots := route.roots; roots.Threshold == 1 && slices.Contains(roots.Keys, publicKey) {
		state.grants = append(state.grants, state.getRootGrant())
	}
	return state, nil
}

// fetchWriterStatePages returns the first response, with the grants of all pages.
func fetchWriterStatePages(ctx context.Context, call writerStateCall, request *api.GetWriterStateRequest) (merged *api.GetWriterStateResponse, err error) {
	// maxPageCount limits what a faulty node can make the client hold.
	const maxPageCount = 512
	for range maxPageCount {
		response, err := call(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		if merged == nil {
			merged = response.Msg
		} else {
			merged.Grants = append(merged.Grants, response.Msg.GetGrants()...)
		}
		if request.FromGrant = response.Msg.GetNextGrant(); request.FromGrant == 0 {
			return merged, nil
		}
	}
	return nil, entry.Errorf(entry.CodeLimitExceeded, "a node lists more than %d pages of grants for key %x", maxPageCount, request.PublicKey)
}

func (s *writerState) getRootGrant() HeldGrant {
	return HeldGrant{Position: entry.RootGrant, Grant: entry.NewRootState(entry.Roots{}).Grant, streams: s.rootStreams}
}

// getWriterState fetches the state of publicKey from a replica, with retries.
func (c *Client) getWriterState(ctx context.Context, shard entry.ShardName, publicKey entry.PublicKey) (*writerState, error) {
	return callOneReplica(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (*writerState, error) {
		return c.fetchWriterState(ctx, endpoint, shard, publicKey)
	})
}
