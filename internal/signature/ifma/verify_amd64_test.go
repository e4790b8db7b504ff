package ifma

import (
	"encoding/binary"
	"testing"
)

// The lane of a malformed item computes a fixed point, which a forger can use as the commitment.
func TestMalformedItemsAreNotAcceptedWithTheUnusedLanesPoint(t *testing.T) {
	requireSupport(t)
	points := make([]point, 1)
	computeCommitments(&points[0], nil, nil, nil)
	normalizePoints(points)
	var encodings wordVectors
	encodePoints(&encodings, &points[0])
	var canonical [64]byte
	for i := range encodings {
		binary.LittleEndian.PutUint64(canonical[8*i:], encodings[i][0])
	}
	nonCanonical := canonical
	nonCanonical[63] = 0xff
	offCurveKey := &[32]byte{2}
	items := []Item{{PublicKey: signItems(1, 1)[0].PublicKey, Signature: &nonCanonical}, {PublicKey: offCurveKey, Signature: &canonical}}
	accepted := []bool{true, true}
	Accept(items, accepted)
	if accepted[0] || accepted[1] {
		t.Errorf("accepted = %v for a non-canonical s and for a key that is not on the curve", accepted)
	}
	tables := make([]*keyTable, 1)
	if resolveTables(items[1:], tables, new(pointBuffer)); tables[0] != nil {
		t.Error("a key that is not on the curve has a table")
	}
}
