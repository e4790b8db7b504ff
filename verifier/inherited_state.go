package verifier

import (
	"bytes"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// maxStatePartBytes is the size of the parts into which BuildInheritance divides the predecessor's state.
const maxStatePartBytes = 16 << 10

// provesFacts reports whether the genesis of a pending port has entry.Genesis.ProvesFacts. Such a port accepts no
// backfill entry, so only its genesis can have recorded the final one.
func (v *Verifier) provesFacts() bool { return v.authority.HasFinalBackfill() }

// needsFactProof reports whether the verdict on the end of the partial import includes checkFacts.
func (v *Verifier) needsFactProof() bool { return v.provesFacts() || len(v.partialImport.state) != 0 }

// UnprovedImport is an import whose verdicts do not prove its facts.
type UnprovedImport struct {
	Predecessor        entry.ShardName
	CheckpointPosition uint64
	StateHash          entry.Hash

	partial     *partialImport
	epochNumber uint64
}

// GetUnprovedImport returns the import that end would complete, or nil if there is none or its verdict proves the facts.
func (v *Verifier) GetUnprovedImport(end *entry.InheritEnd) *UnprovedImport {
	if v.partialImport == nil || v.needsFactProof() {
		return nil
	}
	return &UnprovedImport{entry.ShardName(v.name.GetCountry()), v.inheritance.CheckpointPosition, v.partialImport.checkpoint.StateHash, v.partialImport, end.EpochNumber}
}

// CheckFacts checks the import against state, the predecessor's encoded state with StateHash.
func (i *UnprovedImport) CheckFacts(state []byte) *entry.Error {
	return i.partial.checkFacts(state, i.epochNumber)
}

// checkFacts checks that state is that of the import's checkpoint, and has its facts and epochNumber.
func (p *partialImport) checkFacts(state []byte, epochNumber uint64) *entry.Error {
	if entry.ComputeStateHash(state) != p.checkpoint.StateHash {
		return newInheritanceError("the %d inherited bytes of state do not have the checkpoint's state hash %s", len(state), p.checkpoint.StateHash)
	}
	sections, expectedEpochNumber, err := readInheritedState(state)
	switch {
	case err != nil:
		return newInheritanceError("inherited state does not decode: %v", err)
	case p.hasRecordAfterFact || !bytes.Equal(encodeFacts(p.facts), sections[keyFactsTag]):
		return newInheritanceError("the %d inherited facts differ from those of the predecessor's checkpoint, or precede a record", len(p.facts))
	case epochNumber != expectedEpochNumber:
		return newInheritanceError("import ends with epoch number %d, expected %d", epochNumber, expectedEpochNumber)
	}
	return nil
}

// readInheritedState returns the sections of an encoded state by tag, and its epoch number. Unlike Restore it checks only
// the framing, on which every implementation has to agree.
func readInheritedState(state []byte) (sections map[int][]byte, epochNumber uint64, _ error) {
	const hashBytes, int64Bytes, streamHeaderBytes = len(entry.Hash{}), 8, 5
	reader := codec.NewReader(state)
	skipList := func(skipElement func()) {
		for count := reader.ReadUvarint(); count > 0 && reader.GetError() == nil; count-- {
			skipElement()
		}
	}
	reader.ReadRaw(1 + hashBytes) // version, shard ID
	reader.ReadBytes()            // shard name
	reader.ReadRaw(hashBytes)     // chain hash
	reader.ReadBytes()            // frontier
	reader.ReadRaw(int64Bytes)    // highest timestamp
	reader.ReadUvarint()          // checkpoint count
	reader.ReadUvarint()          // last checkpoint position
	reader.ReadRaw(int64Bytes)    // pending since
	skipList(func() {             // grants and their streams
		reader.ReadBytes()
		skipList(func() { reader.ReadRaw(streamHeaderBytes); reader.ReadUvarint() })
	})
	skipList(func() { reader.ReadUvarint(); reader.ReadBytes() }) // registry entries
	for sections = map[int][]byte{}; reader.GetError() == nil && reader.HasMore(); {
		tag := int(reader.ReadUint8())
		sections[tag] = reader.ReadBytes()
	}
	if err := reader.GetError(); err != nil {
		return nil, 0, err
	}
	for epochs := codec.NewReader(sections[epochsTag]); epochs.HasMore(); {
		epoch, err := entry.DecodeEpoch(epochs.ReadBytes())
		if err != nil {
			return nil, 0, err
		}
		epochNumber = epoch.Number
	}
	return sections, epochNumber, nil
}

// CountImported returns the number of entries, a result of BuildInheritance, that the pending port has applied. It is 0 if
// the port's partial import is of another state, or has an entry that differs, so that only a new start can complete it.
func (v *Verifier) CountImported(entries [][]byte) int {
	if v.partialImport == nil || len(v.partialImport.records) >= len(entries) {
		return 0
	}
	for index, record := range v.partialImport.records {
		proposed, err := entry.Decode(entries[index])
		if err != nil || proposed.Inherit.StateHash != v.partialImport.checkpoint.StateHash ||
			index > 0 && !bytes.Equal(v.resolveGrants(*proposed.Inherit).Data, record.Data) {
			return 0
		}
	}
	return len(v.partialImport.records)
}
