package verifier

import "github.com/ridgeway-exchange/chainlog/entry"

// authorityTracer holds the grants that a genesis and a subset of the later grants and rotations define.
type authorityTracer struct {
	*Verifier
	lastPosition uint64
}

func newAuthorityTracer(shardID entry.Hash, genesis *Prepared, record entry.Record) (*authorityTracer, error) {
	if record.Position != entry.GenesisPosition {
		return nil, newProofError("authority records start at position %d, expected the genesis", record.Position)
	}
	tracer := &authorityTracer{Verifier: New(shardID), lastPosition: record.Position}
	if verdict := tracer.Apply(genesis, record.Timestamp); verdict.Err != nil {
		return nil, newRejectionError(record.Position, verdict.Err)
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

// applyRecord applies an authorized grant or rotation.
func (t *authorityTracer) applyRecord(prepared *Prepared, record entry.Record) error {
	grant, err := t.authorizeRecord(prepared, record)
	if err != nil {
		return err
	}
	if kind := prepared.Entry.Kind; kind != entry.KindGrant && kind != entry.KindRotate {
		return newProofError("authority record at position %d is neither a grant nor a rotation", record.Position)
	}
	t.authority.Apply(grant, &prepared.Entry, record.Position)
	t.lastPosition = record.Position
	return nil
}
