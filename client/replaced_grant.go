package client

import (
	"context"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// An entry names its grant by position. After a recovery, another grant can have that position.

// isDeniedByGrant reports whether code can mean that the entry's grant does not allow it.
func isDeniedByGrant(code entry.Code) bool {
	return code == entry.CodePermissionDenied || code == entry.CodeTypeNotAllowed
}

// isGrantReplaced reports whether a replica lists a grant at signed.Grant that signed would not have been signed under.
func (c *Client) isGrantReplaced(ctx context.Context, shard entry.ShardName, signed *entry.Entry) bool {
	if _, hasTarget := getTarget(signed); hasTarget {
		return false
	}
	state, err := c.queryWriterState(ctx, shard, stateQuery{publicKey: signed.Signatures[0].PublicKey, includeUnaccepted: true, ignoreAcceptance: true})
	return err == nil && slices.ContainsFunc(state.grants, func(grant HeldGrant) bool { return grant.Position == signed.Grant && grant.checkContent(signed) != nil })
}

// isGrantForeign reports whether a majority confirms that the key of signed has never held the grant at signed.Grant.
func (c *Client) isGrantForeign(ctx context.Context, shard entry.ShardName, signed *entry.Entry) bool {
	// maxFormerGrants is the limit of api.GetWriterStateResponse.FormerGrants.
	const maxFormerGrants = 1000
	query := stateQuery{publicKey: signed.Signatures[0].PublicKey, includeUnaccepted: true, ignoreAcceptance: true, includeFormer: true}
	areForeign, err := callMajority(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (bool, error) {
		state, err := c.callWriterState(ctx, shard, query, endpoint.newAppendService().GetWriterState)
		if err != nil {
			return false, err
		}
		isForeign := signed.Grant != entry.RootGrant && len(state.formerGrants) < maxFormerGrants
		for _, grant := range state.formerGrants {
			isForeign = isForeign && grant.GetPosition() != signed.Grant
		}
		return isForeign && !slices.ContainsFunc(state.grants, func(grant HeldGrant) bool { return grant.Position == signed.Grant }), nil
	}, func(a, b bool) bool { return a == b })
	return err == nil && areForeign[0]
}

// newReplacedGrantResult ends the session of an entry whose refusal a majority has confirmed, so that it is signed again.
func newReplacedGrantResult(position uint64) Result {
	return Result{Outcome: Refused, Err: entry.Errorf(entry.CodeSessionMismatch, "a recovery has given position %d to another grant", position)}
}

// isGrantUnpinned reports whether a majority confirms that the pins of the Client's key reject its grant at first.Grant,
// and that the grant lacks the sequence number of first. Only a session's first entry is valid under such a grant.
func (c *Client) isGrantUnpinned(ctx context.Context, shard, forPort entry.ShardName, first *entry.Entry) (bool, error) {
	query := stateQuery{publicKey: c.signer.GetPublicKey(), includeUnaccepted: true, forPort: forPort}
	state, err := c.GetCachedRegistry(ctx, shard.GetCountry())
	if err != nil || len(c.listRequestPins(state, shard, query)) == 0 {
		return false, err
	}
	checkGrant := func(ctx context.Context, endpoint Endpoint) (bool, error) {
		state, err := c.callWriterState(ctx, shard, query, endpoint.newAppendService().GetWriterState)
		if entry.GetCode(err) == entry.CodeMoved {
			return false, nil // The shard saves no more entries of the port.
		} else if err != nil {
			return false, err
		}
		return slices.ContainsFunc(state.grants, func(grant HeldGrant) bool {
			next := session{grant: grant}
			next.setStream(first.Stream)
			return grant.Position == first.Grant && grant.IsUnaccepted && next.firstSequence <= first.Sequence
		}), nil
	}
	// One replica suffices to use a grant, as when it was selected. Only signing again, which could double first, needs a majority.
	if isUnpinned, err := callOneReplica(ctx, c, shard, checkGrant); err != nil || !isUnpinned {
		return false, err
	}
	areUnpinned, err := callMajority(ctx, c, shard, checkGrant, func(a, b bool) bool { return a == b })
	return err == nil && areUnpinned[0], err
}

// needsPinCheck reports whether the session's first entry is the next to be sent, and a recovery may lie between it and the
// last check: the entry or the connection is newer than that. The caller holds the mutex.
func (s *sender) needsPinCheck() bool {
	p := &s.pipeline
	if len(s.client.cluster.pins) == 0 || s.options.Grant != 0 || p.session == nil || p.firstSequence != p.session.firstSequence || p.sendIndex != 0 {
		return false
	}
	unsent := p.numbered
	if len(unsent) == 0 {
		unsent = p.waiting
	}
	return s.connection != s.checkedConnection || len(unsent) > 0 && unsent[0].queueTime.After(s.checkTime)
}

// checkPinsAndUnlock ends the session if isGrantUnpinned.
func (s *sender) checkPinsAndUnlock() error {
	connection, first := s.connection, s.pipeline.session.addHeader(entry.Entry{}, s.pipeline.firstSequence)
	checkTime := time.Now()
	s.mutex.Unlock()
	isUnpinned, err := s.client.isGrantUnpinned(s.ctx, s.getTarget().name, s.getForPort(), &first)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.checkedConnection, s.checkTime = connection, checkTime; isUnpinned {
		s.pipeline.endSession(entry.AsError(newReplacedGrantResult(first.Grant).Err))
		s.state, s.idleSessions = nil, nil
	}
	return nil
}
