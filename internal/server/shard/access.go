package shard

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// permissionCacheDuration is how long a cached permission is used if authority does not change.
const permissionCacheDuration = 10 * time.Second

type permissionKey struct {
	publicKey  entry.PublicKey
	permission entry.Permissions
}

// CheckServing fails while the replica's disk is not known to be current.
func (s *Runner) CheckServing() error {
	if current := s.status.Load(); !current.CanServe {
		return entry.Errorf(entry.CodeNotReady, "this replica of shard %s is %s and serves nothing yet; use another replica", s.name, current.State)
	}
	return nil
}

// Authorize fails unless caller holds permission in the latest applied state and connects from a
// permitted network. The country's nodes may read.
func (s *Runner) Authorize(caller transport.Peer, permission entry.Permissions) error {
	if caller.PublicKey == (entry.PublicKey{}) {
		return entry.Errorf(entry.CodeUnauthenticated, "the %s permission of shard %s needs a TLS client certificate with an Ed25519 key", permission, s.name)
	}
	if !s.HasPermission(caller.PublicKey, permission) {
		if permission == entry.PermissionRead && s.env.AuthenticateNode(caller) == nil {
			return s.CheckNetwork(caller)
		}
		return entry.Errorf(entry.CodePermissionDenied, "key %s has no live grant with the %s permission in shard %s; issue one with `chainlog grant`",
			caller.PublicKey, permission, s.name)
	}
	if permission != entry.PermissionRead {
		return nil
	}
	if err := s.CheckNetwork(caller); err != nil {
		return err
	}
	if err := s.staleness.CheckServing(); err != nil {
		return err
	}
	return s.compactions.CheckServing()
}

// CheckNetwork fails if the allowlist keeps the shard's records from caller's address. A registry's are public.
func (s *Runner) CheckNetwork(caller transport.Peer) error {
	if !s.name.IsRegistry() && !s.env.GetRegistry().AllowsAddress(caller.Address) {
		return entry.Errorf(entry.CodeNetworkNotAllowed, "address %s is outside the networks to which the records of shard %s are served", caller.Address, s.name)
	}
	return nil
}

// HasPermission reports whether key holds a live grant with permission. It takes no lock while the
// answer is cached, because every write to a subscriber asks.
func (s *Runner) HasPermission(key entry.PublicKey, permission entry.Permissions) bool {
	now, cacheKey := time.Now().UnixMicro(), permissionKey{key, permission}
	if validUntil, found := s.permissions.Load().Load(cacheKey); found && now < validUntil.(int64) {
		return true
	}
	s.verifierMutex.Lock()
	defer s.verifierMutex.Unlock()
	state, validUntil := s.applier.GetVerifier(), now+permissionCacheDuration.Microseconds()
	if state.HasPermission(key, permission, validUntil) {
		s.permissions.Load().Store(cacheKey, validUntil)
		return true
	}
	return state.HasPermission(key, permission, now)
}

// ListGrants returns the positions of the unpruned grants that key holds with permission.
func (s *Runner) ListGrants(key entry.PublicKey, permission entry.Permissions) (positions []uint64) {
	s.verifierMutex.Lock()
	defer s.verifierMutex.Unlock()
	for _, grant := range s.applier.GetVerifier().ListGrantsOf(key) {
		if grant.Permissions&permission != 0 {
			positions = append(positions, grant.Position)
		}
	}
	return positions
}

// GetWriterState returns the live grants and the streams of key, as of a position that covers every
// entry acknowledged before the call. Another caller than the key's holder needs the read permission.
func (s *Runner) GetWriterState(ctx context.Context, caller transport.Peer, key entry.PublicKey, fromGrant uint64) (*api.GetWriterStateResponse, error) {
	if _, err := s.ConfirmPosition(ctx); err != nil {
		return nil, err
	}
	if key != caller.PublicKey && !s.name.IsRegistry() {
		if err := s.Authorize(caller, entry.PermissionRead); err != nil {
			return nil, err
		}
	}
	if err := transport.ReserveResponse(ctx); err != nil {
		return nil, err
	}
	s.verifierMutex.Lock()
	defer s.verifierMutex.Unlock()
	state := s.applier.GetVerifier()
	roots, _ := state.GetGrant(entry.RootGrant)
	response := &api.GetWriterStateResponse{ShardId: s.id[:], Position: state.GetPosition(), RootStreams: encodeStreams(roots)}
	now := max(time.Now().UnixMicro(), state.GetTimestamp())
	// Anyone who may delegate can give key any number of grants.
	const maxPageBytes = 2 << 20
	pageBytes := 0
	for _, grant := range state.ListGrantsOf(key) {
		switch {
		case !grant.IsLive(now):
			response.EndedGrant, response.RevokedAt = transport.EncodeError(grant.CheckLive(now)), grant.RevokedAt
		case pageBytes >= maxPageBytes:
			response.NextGrant = cmp.Or(response.NextGrant, grant.Position)
		case grant.Position >= fromGrant:
			encoded := &api.WriterGrant{
				Position: grant.Position, Permissions: uint32(grant.Permissions), TypePrefixes: grant.TypePrefixes,
				Expiry: grant.ExpiresAt, Depth: uint32(grant.Depth), Streams: encodeStreams(grant), Subject: grant.Subject,
			}
			response.Grants, pageBytes = append(response.Grants, encoded), pageBytes+proto.Size(encoded)
		}
	}
	return response, nil
}

func encodeStreams(grant verifier.Grant) []*api.StreamState {
	streams := make([]*api.StreamState, len(grant.Streams))
	for i, stream := range grant.Streams {
		streams[i] = &api.StreamState{Stream: uint32(stream.Number), NextSequence: stream.LastSequence + 1}
	}
	return streams
}
