package replica

import (
	"bytes"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// EncodeCopy returns p for DecodePointCopy. Unlike [Applier.EncodeState], it omits what the records determine.
func (p ApplyPoint) EncodeCopy() []byte {
	return appendNumbers(appendPoint([]byte{formatVersion}, p), uint64(p.minTimestamp))
}

// LinkedPoint is a copy of an apply point, with the proposals that follow it in the write-ahead log.
type LinkedPoint struct {
	Point         ApplyPoint
	proposals     [][]byte
	hasLostWrites bool
}

// DecodePointCopy decodes the result of [ApplyPoint.EncodeCopy], and returns it if walRecords are a complete log of its
// generation that continues its entry with a proposal.
// The point may be outdated, so a lower index alone, which a start accepts of a stored point, is no link.
func DecodePointCopy(data []byte, walRecords [][]byte, hasLostWrites bool) (LinkedPoint, error) {
	d := newDecoder(data)
	point := d.readPoint()
	point.minTimestamp = int64(d.ReadUvarint())
	if err := d.Finish(); err != nil {
		return LinkedPoint{}, entry.Errorf(entry.CodeInvalidState, "decode the copy of the apply point: %v", err)
	}
	recovered, isComplete, err := replayRecords(walRecords, point.id)
	if err != nil {
		return LinkedPoint{}, err
	}
	linked := LinkedPoint{Point: point, hasLostWrites: hasLostWrites || recovered.state.hasLostWrites}
	for _, e := range recovered.log.entries {
		if isProposal(e) {
			linked.proposals = append(linked.proposals, e.GetData())
		}
	}
	if !isComplete || recovered.log.base != point.id || recovered.state.generation != point.membership.generation || len(linked.proposals) == 0 {
		return LinkedPoint{}, entry.Errorf(entry.CodeInvalidState, "the write-ahead log does not continue position %d with a proposal", point.Position)
	}
	return linked, nil
}

// CheckRecords fails unless the proposals have, in order, the entry of each record after the point through lastPosition.
// pointTimestamp is that of the record at the point.
func (l LinkedPoint) CheckRecords(pointTimestamp int64, lastPosition uint64, readRecord func(position uint64) (entry.Record, error)) error {
	proposed, maxTimestamp := decodeProposedEntries(slices.Values(l.proposals)), pointTimestamp
	for _, candidate := range proposed {
		maxTimestamp = max(maxTimestamp, candidate.Timestamp)
	}
	for position := l.Point.Position + 1; position <= lastPosition; position++ {
		record, err := readRecord(position)
		if err != nil {
			return err
		}
		header, _ := entry.DecodeHeader(record.Data)
		isDerived := header.Kind == entry.KindCheckpoint || header.Kind == entry.KindEpoch || header.Kind == entry.KindInherit
		isProposed := record.Timestamp <= maxTimestamp
		if position == lastPosition && (isDerived || l.hasLostWrites) {
			// No proposal has a derived entry, and one that was rejected may have been repeated among the lost writes.
			// Whatever the clocks do, a proposal with a greater timestamp than a record follows it.
			isProposed = record.Timestamp < maxTimestamp
		}
		if !isDerived {
			index := slices.IndexFunc(proposed, func(candidate ProposedEntry) bool { return bytes.Equal(candidate.Data, record.Data) })
			isProposed, proposed = isProposed && index >= 0 && len(record.Data) > 0, proposed[index+1:]
		}
		if !isProposed {
			return entry.Errorf(entry.CodeInvalidState, "the write-ahead log has no proposal for the stored record at position %d", position)
		}
	}
	return nil
}

// EncodeStateAt returns the Applier state at point. It fails unless v has the position and chain hash of point.
func EncodeStateAt(point ApplyPoint, v *verifier.Verifier) ([]byte, error) {
	applier := &Applier{verifier: v}
	if err := applier.Install(Snapshot{Point: point}, v); err != nil {
		return nil, err
	}
	return applier.EncodeState(), nil
}
