package authority

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// The first byte of a fact.
const (
	factTracking byte = iota + 1
	factKeyHistory
	factRevocation
	factReinstater
	factIssuerKeys
	factFinalBackfill
	factAccount
)

// ListFacts returns the encoded parts of the state that AppendEncoding omits. A port inherits each in one entry.
func (s *State) ListFacts() (facts [][]byte) {
	if s.IsTrackingKeys() {
		facts = append(facts, []byte{factTracking})
	}
	for _, position := range slices.Sorted(maps.Keys(s.keyHistories)) {
		history := s.keyHistories[position]
		fact := binary.AppendUvarint(binary.AppendUvarint([]byte{factKeyHistory}, position), uint64(history.replacedCount))
		facts = append(facts, codec.AppendList(fact, history.keys, appendArray))
	}
	for _, revocation := range s.revocations {
		fact := codec.AppendBytes(binary.AppendUvarint([]byte{factRevocation}, revocation.Position), revocation.Data)
		facts = append(facts, codec.AppendList(fact, revocation.SignerPaths, appendArray))
		for _, identity := range slices.SortedFunc(maps.Keys(revocation.reinstaters), compareHashes) {
			facts = append(facts, slices.Concat([]byte{factReinstater}, revocation.Digest[:], identity[:]))
		}
	}
	for _, position := range slices.Sorted(maps.Keys(s.issuerKeys)) {
		facts = append(facts, codec.AppendList(binary.AppendUvarint([]byte{factIssuerKeys}, position), s.issuerKeys[position], appendArray))
	}
	if s.HasFinalBackfill() {
		facts = append(facts, []byte{factFinalBackfill})
	}
	for _, account := range slices.SortedFunc(maps.Keys(s.charges), compareHashes) {
		facts = append(facts, binary.AppendUvarint(appendArray([]byte{factAccount}, account), uint64(s.charges[account])))
	}
	return facts
}

func compareHashes(a, b entry.Hash) int { return bytes.Compare(a[:], b[:]) }

func appendArray[Array ~[32]byte](buffer []byte, value Array) []byte {
	return append(buffer, value[:]...)
}

func readArray[Array ~[32]byte](reader *codec.Reader) (value Array) {
	reader.ReadInto(value[:])
	return value
}

// RestoreFact adds an element of the same shard's ListFacts to the result of ReadState.
func (s *State) RestoreFact(fact []byte) error {
	reader := codec.NewReader(fact)
	apply := s.readFact(&reader, func(position uint64) (uint64, bool) { return position, true })
	err := reader.Finish()
	if err == nil {
		apply()
	}
	return err
}

// PrepareFact checks an element of a predecessor's ListFacts, and returns the function that adds it to s.
// mapPosition translates the position of a grant or rotation from the predecessor to the port, and any other to 0.
func (s *State) PrepareFact(fact []byte, mapPosition func(uint64) (uint64, bool)) (apply func(), _ *entry.Error) {
	reader := codec.NewReader(fact)
	apply = s.readFact(&reader, mapPosition)
	if err := reader.Finish(); err != nil {
		return nil, entry.Errorf(entry.CodeInvalidInheritance, "inherited fact is not valid: %v", err)
	}
	return apply, nil
}

// readFact returns the function that adds a fact to s. It reports errors through reader.
func (s *State) readFact(reader *codec.Reader, mapPosition func(uint64) (uint64, bool)) (apply func()) {
	switch factType := reader.ReadUint8(); {
	case factType == factTracking && !s.IsTrackingKeys():
		return s.StartTrackingKeys
	case factType == factKeyHistory && s.IsTrackingKeys():
		position, _ := mapPosition(reader.ReadUvarint())
		return s.readKeyHistory(reader, position)
	case factType == factRevocation:
		position, _ := mapPosition(reader.ReadUvarint())
		return s.readRevocation(reader, position)
	case factType == factReinstater:
		digest, identity := readArray[entry.Hash](reader), readArray[entry.Hash](reader)
		if s.revocationsByDigest[digest] == nil {
			reader.Fail("revocation %s does not precede its reinstatement", digest)
		}
		return func() { s.addReinstaters(s.revocationsByDigest[digest], identity) }
	case factType == factIssuerKeys && s.IsTrackingKeys():
		position, _ := mapPosition(reader.ReadUvarint())
		grant, keys := s.grants[position], codec.ReadList(reader, entry.MaxIssuerKeys, readArray[entry.PublicKey])
		if grant == nil || len(keys) == 0 || !s.AcceptsIssuerKeys(grant) {
			reader.Fail("grant %d does not lack %d issuer keys", position, len(keys))
		}
		return func() { s.addIssuerKeys(grant, keys) }
	case factType == factFinalBackfill && s.IsTrackingKeys() && !s.HasFinalBackfill():
		return s.startCharging
	case factType == factAccount && s.HasFinalBackfill():
		account, count := readArray[entry.Hash](reader), reader.ReadUvarint()
		if account == (entry.Hash{}) || s.charges[account] != 0 || count == 0 || count > math.MaxInt32 {
			reader.Fail("account %s with %d charges is zero, repeated or out of range", account, count)
		}
		return func() { s.chargeAccount(account, int(count)) }
	default:
		reader.Fail("fact of type %d is unknown or out of order", factType)
		return nil
	}
}

func (s *State) readKeyHistory(reader *codec.Reader, position uint64) (apply func()) {
	grant, replacedCount, keys := s.grants[position], reader.ReadUvarint(), codec.ReadList(reader, MaxRotations, readArray[entry.PublicKey])
	if grant == nil || position == entry.RootGrant || s.keyHistories[position] != nil || len(keys) == 0 || len(keys) > len(grant.Rotations) || replacedCount > uint64(len(keys)) {
		reader.Fail("%d former keys, of which %d are replaced, do not match the rotations of grant %d", len(keys), replacedCount, position)
	}
	return func() { s.prependFormerKeys(grant, keys, int(replacedCount)) }
}

func (s *State) readRevocation(reader *codec.Reader, position uint64) (apply func()) {
	decoded, err := entry.Decode(reader.ReadBytes())
	if err != nil || decoded.Kind != entry.KindRevokeKey {
		reader.Fail("revocation at position %d is not a revoke_key entry", position)
		return nil
	}
	revocation := newRevocation(decoded, position)
	revocation.SignerPaths = codec.ReadList(reader, maxSignerPaths, readArray[entry.Hash])
	if s.revocationsByDigest[revocation.Digest] != nil {
		reader.Fail("revocation %s is repeated", revocation.Digest)
	}
	return func() { s.addRevocation(revocation) }
}
