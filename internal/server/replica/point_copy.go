package replica

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// EncodeCopy returns p for DecodePointCopy. Unlike [Applier.EncodeState], it omits what the records determine.
func (p ApplyPoint) EncodeCopy() []byte {
	return appendNumbers(appendPoint([]byte{formatVersion}, p), uint64(p.minTimestamp))
}

// DecodePointCopy decodes the result of [ApplyPoint.EncodeCopy], and returns it if walRecords are a complete log of its
// generation that continues its entry, and ends with a proposal whose timestamp is at least minTimestamp.
// The point may be outdated, so a lower index alone, which a start accepts of a stored point, is no link.
func DecodePointCopy(data []byte, walRecords [][]byte, minTimestamp int64) (ApplyPoint, error) {
	d := newDecoder(data)
	point := d.readPoint()
	point.minTimestamp = int64(d.ReadUvarint())
	if err := d.Finish(); err != nil {
		return ApplyPoint{}, entry.Errorf(entry.CodeInvalidState, "decode the copy of the apply point: %v", err)
	}
	recovered, isComplete, err := replayRecords(walRecords, point.id)
	if err != nil {
		return ApplyPoint{}, err
	}
	if !isComplete || recovered.log.base != point.id || recovered.state.generation != point.membership.generation ||
		!slices.ContainsFunc(recovered.log.entries, isProposal) || recovered.log.findLastTimestamp() < minTimestamp {
		return ApplyPoint{}, entry.Errorf(entry.CodeInvalidState, "the write-ahead log does not continue position %d to a proposal at or after timestamp %d", point.Position, minTimestamp)
	}
	return point, nil
}

// EncodeStateAt returns the Applier state at point. It fails unless v has the position and chain hash of point.
func EncodeStateAt(point ApplyPoint, v *verifier.Verifier) ([]byte, error) {
	applier := &Applier{verifier: v}
	if err := applier.Install(Snapshot{Point: point}, v); err != nil {
		return nil, err
	}
	return applier.EncodeState(), nil
}
