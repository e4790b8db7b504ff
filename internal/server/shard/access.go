package shard

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/staleness"
	"github.com/ridgeway-exchange/chainlog/internal/writerstate"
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
	// A pending port's state would pass for one without grants. Its creator may still configure it.
	if err := s.checkOpen(); err != nil && permission != entry.PermissionConfigure && s.env.AuthenticateNode(caller) != nil {
		return err
	}
	if err := s.migration.checkCaller(caller.PublicKey); err != nil && s.env.AuthenticateNode(caller) != nil {
		return err
	}
	if !s.HasPermission(caller.PublicKey, permission) {
		if permission.IsReadOnly() && s.env.AuthenticateNode(caller) == nil {
			return s.CheckNetwork(caller)
		}
		isPermittedAt := func(timestamp int64) bool { return s.hasPermissionAt(caller.PublicKey, permission, timestamp) }
		if err := s.getClock().CheckTime(); err != nil && isPermittedAt(0) {
			return err
		}
		if err := s.getClock().CheckExpired(isPermittedAt); err != nil {
			return err
		}
		return newPermissionError(s, caller.PublicKey, permission)
	}
	if !permission.IsReadOnly() {
		return nil
	}
	// An abandoned registry lacks the current allowlist.
	if err := s.env.CheckRegistry(); err != nil {
		return entry.Errorf(entry.CodeNotReady, "this replica of shard %s does not know the allowlist: %s; use another replica", s.name, entry.AsError(err).Message)
	}
	if err := s.CheckNetwork(caller); err != nil {
		return err
	}
	if err := s.CheckSupersession(); err != nil {
		return err
	}
	if err := s.staleness.CheckServing(); err != nil {
		return err
	}
	return s.compactions.CheckServing()
}

func newPermissionError(s *Runner, key entry.PublicKey, permission entry.Permissions) error {
	required, remedy := permission.String(), "issue one with `chainlog grant`"
	if permission == entry.PermissionReadOwn {
		required = "read-own or read"
	} else if permission == entry.PermissionRead && s.HasPermission(key, entry.PermissionReadOwn) {
		remedy = "its read-own allows only `chainlog read --own` and `chainlog history --own`"
	}
	return entry.Errorf(entry.CodePermissionDenied, "key %s has no live grant with the %s permission in shard %s; %s", key, required, s.name, remedy)
}

// ReadReplica is the readservice.Replica of a shard with events.
type ReadReplica struct{ *Runner }

// ListReadOwnGrants returns the positions of the grants by which key passes Authorize with entry.PermissionReadOwn.
func (r ReadReplica) ListReadOwnGrants(key entry.PublicKey) (positions []uint64) {
	now := r.getClock().GetLatestTime()
	r.verifierMutex.Lock()
	defer r.verifierMutex.Unlock()
	return writerstate.ListReadOwnGrants(r.applier.GetVerifier(), key, now)
}

// CheckNetwork fails if the allowlist keeps the shard's records from caller's address. A registry's are public.
func (s *Runner) CheckNetwork(caller transport.Peer) error {
	if !s.name.IsRegistry() && !s.env.AllowsAddress(caller.Address) {
		return entry.Errorf(entry.CodeNetworkNotAllowed, "address %s is outside the networks to which the records of shard %s are served", caller.Address, s.name)
	}
	return nil
}

// AllowsAddress applies the registry's allowlist, and any later one that the node's copy has lost.
func (e *Environment) AllowsAddress(address netip.Addr) bool {
	state := e.GetRegistry()
	return state.AllowsAddress(address) && e.Log.GetRestrictionsAfter(state.GetPosition()).AllowsAddress(address)
}

// getClock returns the source of the time by which the shard's grants expire.
func (s *Runner) getClock() *staleness.Tracker { return cmp.Or(s.staleness, s.env.RegistryClock) }

// hasPermissionAt judges expiry by the later of timestamp and the log's time.
func (s *Runner) hasPermissionAt(key entry.PublicKey, permission entry.Permissions, timestamp int64) bool {
	s.verifierMutex.Lock()
	defer s.verifierMutex.Unlock()
	return s.applier.GetVerifier().HasPermission(key, permission, timestamp)
}

// HasPermission reports whether key holds a live grant with permission. It takes no lock while the
// answer is cached, because every write to a subscriber asks.
func (s *Runner) HasPermission(key entry.PublicKey, permission entry.Permissions) bool {
	now, cacheKey := s.getClock().GetLatestTime(), permissionKey{key, permission}
	if validUntil, found := s.permissions.Load().Load(cacheKey); found && now < validUntil.(int64) {
		return true
	}
	s.verifierMutex.Lock()
	defer s.verifierMutex.Unlock()
	state, validUntil := s.applier.GetVerifier(), now+permissionCacheDuration.Microseconds()
	// The margin keeps the log's time from passing the expiry while the answer is cached.
	if state.HasPermission(key, permission, max(now, state.GetTimestamp())+2*permissionCacheDuration.Microseconds()) {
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
// entry acknowledged before the call. Another caller than the key's holder needs the read permission, or read-own for its descendants.
func (s *Runner) GetWriterState(ctx context.Context, caller transport.Peer, key entry.PublicKey, request *api.GetWriterStateRequest) (*api.GetWriterStateResponse, error) {
	if err := s.confirmPositionOrPending(ctx); err != nil {
		return nil, err
	}
	if err := s.checkRoute(entry.ShardName(request.GetForPort())); err != nil {
		return nil, err
	}
	var isRestricted bool
	if (key != caller.PublicKey || request.GetIncludeMissedGrants()) && !s.name.IsRegistry() {
		if err := s.Authorize(caller, entry.PermissionRead); err != nil {
			if isRestricted = entry.GetCode(err) == entry.CodePermissionDenied && writerstate.AllowsRestriction(request) &&
				s.Authorize(caller, entry.PermissionReadOwn) == nil; !isRestricted {
				return nil, err
			}
		}
	}
	if err := transport.ReserveResponse(ctx); err != nil {
		return nil, err
	}
	now := s.getClock().GetLatestTime()
	s.verifierMutex.Lock()
	query, err := writerstate.NewQuery(s.applier.GetVerifier(), key, request)
	if err == nil && isRestricted {
		query.RestrictToDescendants(s.applier.GetVerifier(), caller.PublicKey, now)
	} else if err == nil {
		query.AddPooledRevocations(s.applier.GetVerifier(), s.env.Revocations.ListRevocationsOf)
	}
	s.verifierMutex.Unlock()
	if err != nil {
		return nil, err
	}
	// An idle shard's time stands still, and only a committed timestamp makes an expiry final.
	if query.HasExpiryBy(s.getClock().GetTime()) {
		timestamp, err := (*commitTarget)(s).ConfirmTimestamp(ctx)
		if err != nil {
			return nil, entry.Errorf(entry.CodeNoQuorum, "this replica of shard %s cannot confirm the log time: %v", s.name, err)
		}
		query.AdvanceTime(timestamp)
	}
	response, err := query.BuildResponse(writerstate.History{Store: &appliedStore{runner: s}, Index: &s.assignments, FetchCountryPins: s.newCountryPinFetcher(ctx, key, request.GetPins())})
	if err == nil {
		if request.GetIncludeMissedGrants() {
			response.MissedGrants = s.listMissedGrants()
		}
		return response, nil
	}
	if errors.Is(err, storage.ErrNotStored) {
		s.lacksHistory.Notify()
	} else {
		s.ReportError(err)
	}
	return nil, entry.Errorf(entry.CodeUnavailable, "this replica of shard %s cannot read the history of the grants: %v", s.name, err)
}

// appliedStore is a writerstate.Store with every record that was applied before its first call.
type appliedStore struct {
	runner    *Runner
	hasWaited bool
}

func (s *appliedStore) waitForStore() *storage.ShardStore {
	if !s.hasWaited {
		s.runner.applyMutex.Lock()
		s.hasWaited = true
		s.runner.applyMutex.Unlock()
	}
	return s.runner.store
}

// GetRecords implements writerstate.Store.
func (s *appliedStore) GetRecords(positions []uint64, maxBytes int) ([]entry.Record, error) {
	return s.waitForStore().GetRecords(positions, maxBytes)
}

// FindKind implements writerstate.Store.
func (s *appliedStore) FindKind(kind entry.Kind, from, to uint64, limit int) ([]uint64, error) {
	return s.waitForStore().FindKind(kind, from, to, limit)
}

// FindSequence implements writerstate.Store.
func (s *appliedStore) FindSequence(grant uint64, stream uint8, sequence uint64) (uint64, error) {
	return s.waitForStore().EstimateSequence(grant, stream, sequence)
}
