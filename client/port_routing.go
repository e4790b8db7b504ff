package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
)

// No outcome depends on a route being current: a country's shard refuses a port's entries after the
// port's split, and the port refuses all entries until it has inherited the grants. isOpenWithoutSplit covers the exception.

var errPortHasNoShard = entry.Errorf(entry.CodeUnknownShard, "the port has no open shard, and only events go to its country's")

// ResolveWriteShard returns the shard that takes the events of port: its own if that is open, and otherwise
// its country's, once a majority confirms that. With an error it returns port.
//
// Give NewWriter the port, and not this result. A Writer of the country's shard does not follow the port's split.
func (c *Client) ResolveWriteShard(ctx context.Context, port entry.ShardName) (entry.ShardName, error) {
	route, err := c.cluster.resolveForAppends(ctx, port)
	if err == nil {
		err = c.checkOpen(ctx, route)
	}
	return c.findCountryShard(ctx, port, err)
}

// resolveReadShard is ResolveWriteShard, except that a registered port whose replicas do not answer counts as open.
func (c *Client) resolveReadShard(ctx context.Context, port entry.ShardName) (entry.ShardName, error) {
	route, err := c.cluster.resolveShard(ctx, port)
	if err == nil {
		checkCtx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		if err = c.checkOpen(checkCtx, route); entry.GetCode(err) != entry.CodePortPending {
			return port, nil
		}
	}
	return c.findCountryShard(ctx, port, err)
}

// findCountryShard returns the country's shard if there is one, and cause says that port has no open shard.
// Otherwise it returns port and cause, which may be nil.
func (c *Client) findCountryShard(ctx context.Context, port entry.ShardName, cause error) (entry.ShardName, error) {
	if code := entry.GetCode(cause); !port.IsPort() || code != entry.CodeUnknownShard && code != entry.CodePortPending {
		return port, cause
	}
	route, err := c.cluster.resolveForAppends(ctx, entry.ShardName(port.GetCountry()))
	if entry.GetCode(err) == entry.CodeUnknownShard {
		return port, cause
	} else if err != nil {
		return port, err
	}
	return route.shard, nil
}

// checkOpen fails with entry.CodePortPending while the shard of route has not inherited its country's grants.
func (c *Client) checkOpen(ctx context.Context, route route) error {
	shared := c.cluster.getShard(route.shard)
	if definition, _ := route.state.GetShard(route.shard); !definition.Inherits || shared.isOpen.Load() {
		return nil
	}
	pendingErr, err := CallReplicas(ctx, c, route.shard, func(ctx context.Context, endpoint Endpoint) (*entry.Error, error) {
		_, err := endpoint.newAppendService().GetLeader(ctx, connect.NewRequest(&api.GetLeaderRequest{Shard: string(route.shard), RequireOpen: true}))
		if entry.GetCode(err) == entry.CodePortPending {
			return entry.AsError(err), nil
		}
		return nil, err
	})
	if pendingErr != nil {
		return pendingErr
	} else if err == nil {
		shared.isOpen.Store(true)
	}
	return err
}

// isOpenWithoutSplit reports whether port has a shard that inherited nothing, so that its country's may still take its entries.
// Only the previous release opens such a port, so the registry needs confirming only below entry.FeatureLevelRecordedFacts.
func (c *Client) isOpenWithoutSplit(ctx context.Context, port entry.ShardName) (bool, error) {
	snapshot, err := c.cluster.confirmRegistry(ctx, port.GetCountry(), func(state *Registry) bool {
		_, isRegistered := state.GetShard(port)
		return isRegistered || state.GetFeatureLevel() >= entry.FeatureLevelRecordedFacts
	})
	if err != nil {
		return false, err
	}
	definition, isRegistered := snapshot.state.GetShard(port)
	return isRegistered && !definition.Inherits, nil
}

func (w *Writer) getTarget() *sharedShard { return w.target.Load() }

// getForPort returns the Writer's port while it signs for the country's shard, and otherwise an empty name.
func (w *Writer) getForPort() entry.ShardName {
	if w.getTarget().name == w.shard {
		return ""
	}
	return w.shard
}

func (w *Writer) mayUseCountry() bool { return !w.options.isDirect && w.options.Grant == 0 }

// followRoute changes the target if failure says that the port's events belong in the other shard.
// It returns the failure that remains, or nil.
func (s *sender) followRoute(failure *entry.Error) *entry.Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.leaveLostShard():
		return nil
	case len(s.pipeline.numbered) > 0:
	case s.pipeline.isInCountry:
		if failure.Code == entry.CodeMoved {
			s.moveToPort()
			return nil
		}
	// An unknown shard is final from the registry, but not from a node.
	case s.mayUseCountry() && !s.isSplit && (failure.Code == entry.CodePortPending || !s.hasRoute):
		s.mutex.Unlock()
		countryShard, err := s.client.findCountryShard(s.ctx, s.shard, failure)
		s.mutex.Lock()
		if err != nil {
			return retry.ConvertError(err)
		}
		s.setTarget(countryShard)
		return nil
	}
	return failure
}

// leaveFailedCountry tries a registered port after a failure of its country's shard, since the port may have opened.
func (s *sender) leaveFailedCountry() {
	if s.getForPort() == "" {
		return
	}
	snapshot, err := s.client.cluster.loadRegistry(s.ctx, s.shard.GetCountry(), 0)
	if err != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isRegistered := snapshot.state.GetShard(s.shard); isRegistered && len(s.pipeline.numbered) == 0 {
		s.setTarget(s.shard)
	}
}

// leaveCountryForOpenPort moves to the port, and returns true, if that is open and the country's shard has saved nothing
// since a failure. Every numbered entry must have its result: it then precedes the split, or is never saved.
// The caller holds the mutex, which this releases meanwhile.
func (s *sender) leaveCountryForOpenPort() bool {
	p := &s.pipeline
	if !p.isInCountry || p.lastFailure == nil || p.inFlightCount > 0 || !p.hasAllNumberedResults() {
		return false
	}
	s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(s.ctx, connectTimeout)
	defer cancel()
	snapshot, err := s.client.cluster.loadRegistry(ctx, s.shard.GetCountry(), 0)
	isOpen := false
	if err == nil {
		port, _ := snapshot.state.GetShard(s.shard)
		isOpen = port.Inherits && s.client.checkOpen(ctx, route{snapshot, s.shard, port.ID}) == nil
	}
	if s.mutex.Lock(); isOpen {
		p.numbered, p.sendIndex, p.hasFailed = nil, 0, false
		s.moveToPort()
	} else {
		s.client.cluster.requestRegistryCheck(s.shard.GetCountry())
	}
	return isOpen
}

// leaveLostShard starts the routing again, and returns true, if a recovery has removed or replaced the target.
// Nothing that is signed for that shard can be saved any more. The caller holds the mutex.
func (s *sender) leaveLostShard() bool {
	target := s.getTarget()
	if s.pipeline.inFlightCount > 0 || target == s.client.cluster.getShard(target.name) {
		return false
	}
	cause := entry.Errorf(entry.CodeUnknownShard, "a recovery has lost the shard %s for which the entry was made", target.name)
	s.pipeline.endSession(cause)
	s.pipeline.hasFailed, s.pipeline.sendIndex, s.isSplit = false, 0, false
	for _, pending := range s.pipeline.waiting {
		// Other kinds name positions of the lost shard.
		if pending.unresolveCondition(); !pending.isProbe && pending.content.Kind != entry.KindEvents {
			s.pipeline.abandon(pending, cause)
		}
	}
	s.setTarget(s.shard)
	s.startDelivery()
	return true
}

// moveToPort leaves the country's shard for good. The caller holds the mutex.
func (s *sender) moveToPort() {
	s.isSplit = true
	s.backoff.Reset()
	s.setTarget(s.shard)
}

// setTarget discards all that belongs to the previous target. The caller holds the mutex, and no entry is numbered.
func (s *sender) setTarget(shard entry.ShardName) {
	s.endTurn()
	if connection := s.connection; connection != nil {
		if connection.Close(); connection.successor != nil {
			connection.successor.Close()
		}
	}
	s.target.Store(s.client.cluster.getShard(shard))
	s.connection, s.pipeline.isDraining, s.pipeline.isStalled = nil, false, false
	s.pipeline.session, s.pipeline.isInCountry = nil, shard != s.shard
	s.state, s.endedGrants, s.previousGrant, s.idleSessions, s.hasYielded = nil, endedGrants{}, 0, nil, false
}

// fenceMovedEntry returns refusal, a majority's entry.CodeMoved for moved, once a filler of another session has taken that
// entry's sequence number. for_port is not signed, so a faulty replica could otherwise still save the entry and its successors.
func (c *Client) fenceMovedEntry(ctx context.Context, shard entry.ShardName, moved signedEntry, refusal Result) Result {
	header, err := entry.DecodeHeader(moved.data)
	if err != nil {
		return Result{Outcome: Unknown, Err: err}
	}
	route, err := c.cluster.resolveForAppends(ctx, shard)
	if err == nil && moved.forPort == "" {
		err = entry.Errorf(entry.CodeUnavailable, "shard %s answered %s to an entry without for_port", shard, entry.CodeMoved)
	}
	if err != nil {
		return Result{Outcome: Unknown, Err: err}
	}
	filler := entry.Entry{Kind: entry.KindEvents, Grant: header.Grant, Stream: header.Stream, Sequence: header.Sequence, Session: header.Session + 1}
	filler.Sign(route.shardID, c.signer)
	result := c.confirmRefusal(ctx, shard, signedEntry{data: filler.Encode()}, false)
	if result.Outcome == Saved {
		return refusal
	} else if entry.GetCode(result.Err) == entry.CodeWrongKey {
		return Result{Outcome: Unknown, Err: entry.Errorf(entry.CodeWrongKey, "an entry for %s was signed under grant %d of shard %s before that port opened, and a copy could still be saved there; "+
			"upload with that grant's key, or revoke the grant", moved.forPort, header.Grant, shard)}
	}
	// If the grant has ended or the number is taken, the entry's next attempt gets that verdict, or its receipt.
	return Result{Outcome: Unknown, Err: entry.Errorf(entry.CodeUnavailable, "shard %s did not save the filler of a moved entry: %v", shard, result.Err)}
}
