package verifier

import (
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// Retention is a shard's retention policy and its progress. It is zero before the first policy.
type Retention struct {
	PolicyPosition uint64
	EraseAfter     entry.RetentionPeriod
	// Clock is the time by which ages are measured.
	Clock int64
	// LastPosition is that of the latest retention entry, cutoff or retention tombstone.
	LastPosition uint64
	// CutoffPosition is the last one that a retention tombstone may erase.
	CutoffPosition uint64
	// SweptPosition and CheckedPosition are those of the latest cutoff, even of an earlier policy.
	SweptPosition, CheckedPosition uint64
}

// GetRetention returns the shard's retention policy and its progress.
func (v *Verifier) GetRetention() Retention { return v.retention }

// IsRetentionSuspended reports whether an epoch follows the retention policy. The recovery may have lost a legal hold
// or a longer policy, so nothing is erased until a policy is signed again.
func (v *Verifier) IsRetentionSuspended() bool {
	return v.retention.EraseAfter != 0 && len(v.epochs) > 0 && v.epochs[len(v.epochs)-1].BaseSize >= v.retention.PolicyPosition
}

// IsRetentionStep reports whether e is an entry that a leader derives from the retention policy.
func IsRetentionStep(e *entry.Entry) bool {
	return e.Kind == entry.KindCutoff || e.IsRetentionTombstone()
}

// checkRetentionStep judges a cutoff or a retention tombstone.
func (v *Verifier) checkRetentionStep(e *entry.Entry, timestamp int64) *entry.Error {
	if v.IsRetentionSuspended() {
		return entry.Errorf(entry.CodeInvalidTarget, "epoch %d has suspended the retention policy at position %d", v.GetEpochNumber(), v.retention.PolicyPosition)
	}
	if e.Kind == entry.KindCutoff {
		return v.checkCutoff(e.Cutoff, timestamp)
	}
	if err := v.retention.checkPrevious(e.Tombstone.PreviousPosition); err != nil {
		return err
	}
	for _, target := range e.Tombstone.Targets {
		if target.Position == 0 || target.Position > v.retention.CutoffPosition {
			return entry.Errorf(entry.CodeInvalidTarget, "retention tombstone has a target at position %d, expected 1 to the cutoff %d", target.Position, v.retention.CutoffPosition)
		}
	}
	return v.legalHolds.CheckTargets(e.Tombstone.Targets...)
}

// checkPrevious rejects a step that is repeated, or was planned before another step or policy.
func (r *Retention) checkPrevious(position uint64) *entry.Error {
	if r.EraseAfter == 0 || position != r.LastPosition {
		return entry.Errorf(entry.CodeInvalidTarget, "retention step follows position %d, but the policy %q was last changed or applied at %d", position, r.EraseAfter, r.LastPosition)
	}
	return nil
}

func (v *Verifier) checkCutoff(cutoff *entry.Cutoff, timestamp int64) *entry.Error {
	if err := v.retention.checkPrevious(cutoff.PreviousPosition); err != nil {
		return err
	}
	maxTimestamp := min(cutoff.Clock, timestamp) - v.retention.EraseAfter.GetMicroseconds()
	switch age := cutoff.Proof; {
	case cutoff.CheckedPosition > v.GetPosition():
		return entry.Errorf(entry.CodeInvalidTarget, "cutoff has checked position %d, expected at most %d", cutoff.CheckedPosition, v.GetPosition())
	case age == nil && cutoff.Position == v.retention.CutoffPosition:
		return nil
	case age == nil || !v.isAgeProved(cutoff.Position, age):
		return entry.Errorf(entry.CodeInvalidTarget, "cutoff does not prove the timestamp of position %d in the tree of size %d", cutoff.Position, v.GetPosition())
	case age.Timestamp > maxTimestamp:
		return entry.Errorf(entry.CodeInvalidTarget, "cutoff position %d has timestamp %d, expected at most %d", cutoff.Position, age.Timestamp, maxTimestamp)
	}
	return nil
}

func (v *Verifier) isAgeProved(position uint64, age *entry.AgeProof) bool {
	if position == 0 || position > v.GetPosition() {
		return false
	}
	level := proof.FindFrontierLevel(position, v.GetPosition())
	root, _ := v.chain.frontier.GetSubtree(level)
	chainHash := entry.ComputeChainHash(age.PreviousChainHash, position, age.Timestamp, age.Digest, age.Signatures)
	return proof.CheckInclusion(age.Path, (position-1)%(1<<level)+1, chainHash, 1<<level, root) == nil
}

// applyEntry applies an accepted retention entry or step.
func (r *Retention) applyEntry(e *entry.Entry, position uint64, timestamp int64) {
	switch r.LastPosition = position; e.Kind {
	case entry.KindRetention:
		r.PolicyPosition, r.EraseAfter = position, e.Retention.EraseAfter
		r.Clock, r.CutoffPosition = min(e.Retention.SignerTime, timestamp), 0
	case entry.KindCutoff:
		r.Clock, r.CutoffPosition = min(e.Cutoff.Clock, timestamp), e.Cutoff.Position
		r.SweptPosition, r.CheckedPosition = e.Cutoff.SweptPosition, e.Cutoff.CheckedPosition
	}
}

func (v *Verifier) encodeRetention() (content []byte) {
	r := v.retention
	if r.PolicyPosition == 0 {
		return nil
	}
	content = binary.BigEndian.AppendUint64(nil, uint64(r.Clock))
	for _, value := range []uint64{r.PolicyPosition, uint64(r.EraseAfter), r.LastPosition, r.CutoffPosition, r.SweptPosition, r.CheckedPosition} {
		content = binary.AppendUvarint(content, value)
	}
	return content
}

func (v *Verifier) readRetention(reader *codec.Reader) {
	v.retention = Retention{
		Clock: reader.ReadInt64(), PolicyPosition: reader.ReadUvarint(), EraseAfter: entry.RetentionPeriod(reader.ReadUvarint()),
		LastPosition: reader.ReadUvarint(), CutoffPosition: reader.ReadUvarint(), SweptPosition: reader.ReadUvarint(), CheckedPosition: reader.ReadUvarint(),
	}
	if r := v.retention; r.PolicyPosition == 0 || r.EraseAfter > entry.MaxRetentionPeriod {
		reader.Fail("retention policy at position %d has period %d", r.PolicyPosition, uint64(r.EraseAfter))
	}
}

// BuildAgeProof returns the proof of the timestamp of record, which is proved in the tree of the given size.
func BuildAgeProof(shardID entry.Hash, record ProvedRecord, size uint64) *entry.AgeProof {
	prepared := &Prepare(shardID, [][]byte{record.Data})[0]
	return &entry.AgeProof{
		PreviousChainHash: record.PreviousChainHash, Timestamp: record.Timestamp, Digest: prepared.Digest, Signatures: prepared.Entry.Signatures,
		Path: record.InclusionPath[:proof.FindFrontierLevel(record.Position, size)],
	}
}
