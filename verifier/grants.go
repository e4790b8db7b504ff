package verifier

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/authority"
)

// Grant is a grant, or the root keys, with the state of its streams. The next sequence number of a
// stream is GetStream(number).LastSequence+1.
type Grant = authority.Grant

// Stream is the last accepted entry of one of a grant's streams.
type Stream = authority.Stream

// GetGrant returns a copy of the unpruned grant at position, or of the root keys for RootGrant.
func (v *Verifier) GetGrant(position uint64) (Grant, bool) {
	grant := v.authority.GetGrant(position)
	if grant == nil {
		return Grant{}, false
	}
	return grant.Clone(), true
}

// FindLiveGrant is GetGrant for a live grant. It judges expiry by the time of the last entry, so it never misses one.
func (v *Verifier) FindLiveGrant(position uint64) (_ Grant, isLive bool) {
	grant, found := v.GetGrant(position)
	return grant, found && grant.IsLive(v.timestamp)
}

// GetStream returns the state of one stream of an unpruned grant, without allocating.
func (v *Verifier) GetStream(grantPosition uint64, number uint8) (Stream, bool) {
	grant := v.authority.GetGrant(grantPosition)
	if grant == nil {
		return Stream{}, false
	}
	return grant.GetStream(number), true
}

// ListGrants returns copies of all unpruned grants, dead ones included, in ascending order of
// position. The first is the root keys.
func (v *Verifier) ListGrants() []Grant { return cloneGrants(v.authority.ListGrants()) }

// ListGrantsOf is ListGrants for the grants that key holds. A root key holds none as such.
func (v *Verifier) ListGrantsOf(key entry.PublicKey) []Grant {
	return cloneGrants(v.authority.ListGrantsOf(key))
}

// ListRotatedGrants returns the unpruned grants, other than the root keys, whose key has been replaced.
func (v *Verifier) ListRotatedGrants() (rotated []entry.GrantState) {
	for _, grant := range v.authority.ListGrants() {
		if len(grant.Rotations) > 0 && grant.Position != entry.RootGrant {
			rotated = append(rotated, grant.Clone().GrantState)
		}
	}
	return rotated
}

// GetEarliestExpiry returns the first timestamp at which one of ListGrants has expired, or 0 if none expires.
func (v *Verifier) GetEarliestExpiry() int64 { return v.authority.GetEarliestExpiry() }

func cloneGrants(grants []*Grant) []Grant {
	clones := make([]Grant, len(grants))
	for i, grant := range grants {
		clones[i] = grant.Clone()
	}
	return clones
}

// HasPermission reports whether key holds a live grant with permission. It judges expiry at the
// later of timestamp and the shard's own, so a caller passes the present time to have grants expire
// in a shard that is idle.
func (v *Verifier) HasPermission(key entry.PublicKey, permission entry.Permissions, timestamp int64) bool {
	return v.authority.HasPermission(key, permission, max(timestamp, v.timestamp))
}

// ListAuthorityPositions returns, in ascending order, the positions of the records that
// TraceAuthority needs for an entry at entryPosition under the grant at grantPosition: the genesis,
// the grant and its ancestors, their earlier rotations, and an earlier hold rule. It returns nil for an unknown grant.
func (v *Verifier) ListAuthorityPositions(grantPosition, entryPosition uint64) []uint64 {
	var positions []uint64
	for _, grant := range v.authority.ListPath(grantPosition) {
		positions = append(positions, max(grant.Position, entry.GenesisPosition))
		earlierCount, _ := slices.BinarySearch(grant.Rotations, entryPosition)
		positions = append(positions, grant.Rotations[:earlierCount]...)
		if grant.HoldRulePosition != 0 && grant.HoldRulePosition < entryPosition {
			positions = append(positions, grant.HoldRulePosition)
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// TraceAuthority checks by signatures alone that the signers of record derive their authority for
// it from the shard's genesis, through authorityRecords (see ListAuthorityPositions). No verifier
// state takes part, so a grant that was forged into a checkpoint fails. It returns the record's
// grant and its ancestors as they were at the record, ending with the root keys.
//
// It cannot see a revocation or a rotation that is not in authorityRecords.
func TraceAuthority(shardID entry.Hash, authorityRecords []entry.Record, record entry.Record) ([]entry.GrantState, error) {
	prepared := &Prepare(shardID, [][]byte{record.Data})[0]
	tracer, err := replayAuthority(shardID, authorityRecords, record, prepared)
	if err != nil {
		return nil, err
	}
	return tracer.listPath(prepared.Entry.Grant), nil
}

// replayAuthority returns a verifier whose grants are those that authorityRecords define, after
// checking that they authorize record.
func replayAuthority(shardID entry.Hash, authorityRecords []entry.Record, record entry.Record, preparedRecord *Prepared) (*Verifier, error) {
	if len(authorityRecords) == 0 {
		return nil, newProofError("authority records of position %d do not start at the genesis", record.Position)
	}
	prepared := PrepareRecords(shardID, authorityRecords)
	tracer, err := newAuthorityTracer(shardID, &prepared[0], authorityRecords[0])
	for i := 1; i < len(authorityRecords) && err == nil; i++ {
		err = tracer.applyRecord(&prepared[i], authorityRecords[i])
	}
	if err != nil {
		return nil, err
	}
	if _, err := tracer.authorizeRecord(preparedRecord, record); err != nil {
		return nil, err
	}
	return tracer.Verifier, nil
}

// HasHoldRule reports whether only a grant with entry.PermissionHold places or releases a customs hold.
func (v *Verifier) HasHoldRule() bool { return v.authority.GetHoldRulePosition() != 0 }

// GetCreatorGrant returns the position of the grant of the shard's creator: 1, or in a port that has inherited its
// grants, that of the country's grant 1.
func (v *Verifier) GetCreatorGrant() uint64 {
	if v.inheritance.OpenedAt == 0 {
		return entry.GenesisPosition
	}
	return v.authority.GetGrant(entry.RootGrant).Rotations[0]
}

// listPath returns the grant at position and its ancestors, ending with the root keys.
func (v *Verifier) listPath(position uint64) []entry.GrantState {
	var path []entry.GrantState
	for _, grant := range v.authority.ListPath(position) {
		path = append(path, grant.GrantState)
	}
	return path
}

// authorizeUnsequenced judges a record without its sequence number, which a subset of the log
// cannot confirm.
func authorizeUnsequenced(state *authority.State, prepared *Prepared, record entry.Record) (*Grant, *entry.Error) {
	if prepared.Err != nil {
		return nil, prepared.Err
	}
	grant, err := state.Authenticate(&prepared.Entry, record.Timestamp)
	if err != nil {
		return nil, err
	}
	if prepared.Entry.Kind == entry.KindRevokeKey {
		return grant, state.CheckRevocation(&prepared.Entry, prepared.Digest, record.Timestamp)
	}
	return grant, state.CheckAction(grant, &prepared.Entry, record.Position, record.Timestamp)
}
