package verifier

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/authority"
)

// authorityTracer holds the grants that a genesis and a subset of the later grants and rotations define.
type authorityTracer struct {
	*Verifier
	lastPosition uint64
	// inherited is not nil while only inherit entries have followed the genesis of a port with a predecessor.
	inherited *authority.Import
}

func newAuthorityTracer(shardID entry.Hash, genesis *Prepared, record entry.Record) (*authorityTracer, error) {
	if record.Position != entry.GenesisPosition {
		return nil, newProofError("authority records start at position %d, expected the genesis", record.Position)
	}
	tracer := &authorityTracer{Verifier: New(shardID), lastPosition: record.Position}
	if verdict := tracer.Apply(genesis, record.Timestamp); verdict.Err != nil {
		return nil, newRejectionError(record.Position, verdict.Err)
	}
	if tracer.inheritance.IsPending {
		tracer.inherited = authority.NewImport(tracer.inheritance.Predecessor)
		tracer.authority = tracer.inherited.State
	}
	return tracer, nil
}

// authorizeRecord returns the grant that authorizes record, which must follow the applied records.
func (t *authorityTracer) authorizeRecord(prepared *Prepared, record entry.Record) (*Grant, error) {
	grant, err := authorizeUnsequenced(t.authority, prepared, record)
	if err != nil {
		return nil, newRejectionError(record.Position, err)
	}
	if record.Position <= t.lastPosition {
		return nil, newProofError("authority record at position %d is out of order", t.lastPosition)
	}
	return grant, nil
}

// applyRecord applies an authorized grant, rotation or hold rule, or an inherited record.
func (t *authorityTracer) applyRecord(prepared *Prepared, record entry.Record) error {
	if inherit := prepared.Entry.Inherit; inherit != nil && inherit.Record != nil && prepared.Err == nil {
		return t.applyInheritedRecord(&prepared.Entry, record.Position)
	}
	t.inherited = nil
	grant, err := t.authorizeRecord(prepared, record)
	if err != nil {
		return err
	}
	if kind := prepared.Entry.Kind; kind != entry.KindGrant && kind != entry.KindRotate && kind != entry.KindHoldRule {
		return newProofError("authority record at position %d is not a grant, rotation or hold rule", record.Position)
	}
	t.authority.Apply(grant, &prepared.Entry, record.Position)
	t.lastPosition = record.Position
	return nil
}

func (t *authorityTracer) applyInheritedRecord(e *entry.Entry, position uint64) error {
	if t.inherited == nil || position <= t.lastPosition {
		return newProofError("inherit entry at position %d is out of order, or in a shard without a predecessor", position)
	}
	apply, err := t.inherited.PrepareRecord(e, position)
	if err != nil {
		return newRejectionError(position, err)
	}
	apply()
	t.lastPosition = position
	return nil
}
