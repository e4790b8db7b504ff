package verifier

import (
	"bytes"
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/authority"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// Inheritance is a port's progress in importing the authority of its predecessor, the country's shard.
// It is zero for a shard whose genesis names no predecessor.
type Inheritance struct {
	// Predecessor is a shard ID.
	Predecessor entry.Hash
	// IsPending is true until the import is complete. A pending port accepts no entry under a grant.
	IsPending bool
	// SplitPosition and CheckpointPosition are in the predecessor. They are 0 before an import starts.
	SplitPosition, CheckpointPosition uint64
	// OpenedAt is the position of the entry that completed the import, or 0.
	OpenedAt uint64
	// NextIndex is the entry.Inherit.Index that continues a pending import.
	NextIndex int
}

// partialImport is an import that has started and is not complete.
type partialImport struct {
	*authority.Import
	checkpoint          *entry.Checkpoint
	checkpointTimestamp int64
	// records are the import's accepted entries, without timestamps. They are its encoding in the state.
	records []entry.Record
	// facts and state are the accepted parts of those two types, for checkFacts.
	facts              [][]byte
	state              []byte
	hasRecordAfterFact bool
	// holdRuleIndex is that of the inherited hold_rule entry, or 0.
	holdRuleIndex uint64
}

func isHoldRule(data []byte) bool {
	header, err := entry.DecodeHeader(data)
	return err == nil && header.Kind == entry.KindHoldRule
}

// addEntry follows the effects of an accepted inherit entry that does not end the import.
func (p *partialImport) addEntry(inherit *entry.Inherit, record entry.Record) {
	p.records, p.state = append(p.records, record), append(p.state, inherit.State...)
	p.hasRecordAfterFact = p.hasRecordAfterFact || inherit.Record != nil && len(p.facts) > 0
	if inherit.Record != nil && isHoldRule(inherit.Record.Data) {
		p.holdRuleIndex = inherit.Index
	}
	if len(inherit.Fact) != 0 {
		p.facts = append(p.facts, inherit.Fact)
	}
}

// GetInheritance returns the progress of the shard's import.
func (v *Verifier) GetInheritance() Inheritance { return v.inheritance }

// ResolveInherit is Check for a proposed element of BuildInheritance. It returns the entry to apply at the
// next position, which has the port's positions of the grants that the proposed one refers to.
func (v *Verifier) ResolveInherit(proposed *Prepared, timestamp int64) (*Prepared, *entry.Error) {
	if proposed.Err != nil {
		return nil, proposed.Err
	}
	if proposed.Entry.Kind != entry.KindInherit {
		return nil, newInheritanceError("entry is of kind %s, expected inherit", proposed.Entry.Kind)
	}
	resolved := v.resolveGrants(*proposed.Entry.Inherit)
	if _, err := v.judge(resolved, timestamp); err != nil {
		return nil, err
	}
	return resolved, nil
}

func (v *Verifier) resolveGrants(inherit entry.Inherit) *Prepared {
	if inherit.Record != nil && v.partialImport != nil {
		inherit.Record = new(v.partialImport.ResolveGrants(*inherit.Record))
	}
	built := entry.Entry{Kind: entry.KindInherit, Inherit: &inherit}
	return &Prepared{Data: built.Encode(), Entry: built, Digest: built.ComputeDigest(v.shardID)}
}

func (v *Verifier) newPendingError() *entry.Error {
	return entry.Errorf(entry.CodeNotReady, "port %s has not yet inherited the grants of shard %s", v.name, v.name.GetCountry())
}

// judgeInherit checks the inherit entry e, whose encoding is data, and returns the function that applies it.
func (v *Verifier) judgeInherit(e *entry.Entry, data []byte, position uint64) (apply func(), err *entry.Error) {
	var applyPart func()
	switch inherit, partial := e.Inherit, v.partialImport; {
	case !v.inheritance.IsPending:
		return nil, newInheritanceError("shard %s is not a pending port", v.name)
	case inherit.Start != nil && (partial == nil || inherit.StateHash != partial.checkpoint.StateHash || v.provesFacts()):
		applyPart, err = v.judgeImportStart(inherit)
	case partial == nil || inherit.StateHash != partial.checkpoint.StateHash || inherit.Index != uint64(len(partial.records)):
		return nil, newInheritanceError("entry %d of the import of state %s does not continue the port's import, which has %d entries", inherit.Index, inherit.StateHash, v.inheritance.NextIndex)
	case inherit.Record != nil:
		applyPart, err = partial.PrepareRecord(e, position)
	case inherit.End != nil:
		return v.judgeImportEnd(inherit.End, position)
	case len(inherit.State) != 0:
		applyPart = func() {}
	default:
		applyPart, err = partial.PrepareFact(inherit.Fact)
	}
	return func() {
		applyPart()
		v.partialImport.addEntry(e.Inherit, entry.Record{Position: position, Data: bytes.Clone(data)})
		v.inheritance.NextIndex = len(v.partialImport.records)
	}, err
}

// judgeImportStart checks the first entry of an import, which replaces any partial one. The shard does not know
// the predecessor's replicas, so the head's signatures are no part of the verdict: see VerifyInheritedHead.
func (v *Verifier) judgeImportStart(inherit *entry.Inherit) (apply func(), err *entry.Error) {
	start, predecessor := inherit.Start, v.inheritance.Predecessor
	head, headErr := proof.ParseHead([]byte(start.Head))
	if origin := proof.FormatOrigin(entry.ShardName(v.name.GetCountry()), predecessor); headErr != nil || head.Origin != origin {
		return nil, newInheritanceError("import does not start with a head of %s", origin)
	}
	prepared, _, inclusionErr := CheckInclusions(predecessor, []ProvedRecord{ProvedRecord(start.Split), ProvedRecord(start.Checkpoint)}, head)
	if inclusionErr != nil {
		return nil, newInheritanceError("positions %d and %d are not both in the predecessor's head of size %d", start.Split.Position, start.Checkpoint.Position, head.Size)
	}
	split, checkpoint := prepared[0].Entry.Split, prepared[1].Entry.Checkpoint
	switch {
	case prepared[0].Err != nil || split == nil || *split != entry.Split{Port: v.name, PortID: v.shardID}:
		return nil, newInheritanceError("position %d of the predecessor is not the split of %s with shard ID %s", start.Split.Position, v.name, v.shardID)
	case checkpoint == nil || start.Checkpoint.Position <= start.Split.Position || checkpoint.StateHash != inherit.StateHash:
		return nil, newInheritanceError("position %d of the predecessor is not a checkpoint of state %s after the split at %d", start.Checkpoint.Position, inherit.StateHash, start.Split.Position)
	}
	return func() {
		v.inheritance.SplitPosition, v.inheritance.CheckpointPosition = start.Split.Position, start.Checkpoint.Position
		v.partialImport = &partialImport{Import: authority.NewImport(predecessor), checkpoint: checkpoint, checkpointTimestamp: start.Checkpoint.Timestamp}
	}, nil
}

func (v *Verifier) judgeImportEnd(end *entry.InheritEnd, position uint64) (apply func(), err *entry.Error) {
	if end.SplitPosition != v.inheritance.SplitPosition {
		return nil, newInheritanceError("import ends with split position %d, expected %d", end.SplitPosition, v.inheritance.SplitPosition)
	}
	if end.HoldRuleIndex != v.partialImport.holdRuleIndex {
		return nil, newInheritanceError("import ends with hold rule index %d, expected %d", end.HoldRuleIndex, v.partialImport.holdRuleIndex)
	}
	if v.needsFactProof() {
		if err := v.partialImport.checkFacts(v.partialImport.state, end.EpochNumber); err != nil {
			return nil, err
		}
	}
	legalHolds, err := inheritLegalHolds(v.partialImport.state)
	if err != nil {
		return nil, err
	}
	return func() {
		v.legalHolds = legalHolds
		v.authority, v.partialImport = v.partialImport.Finish(v.partialImport.checkpointTimestamp), nil
		v.inheritance.IsPending, v.inheritance.OpenedAt, v.inheritance.NextIndex = false, position, 0
	}, v.partialImport.CheckComplete(v.partialImport.checkpoint)
}

// VerifyInheritedHead checks that a majority of one of the predecessor's replica sets signed the head of an accepted
// start. The set need not cover the head's size, since a recovery may have ended it earlier.
func VerifyInheritedHead(state *Registry, start *entry.InheritStart) error {
	head, err := proof.ParseHead([]byte(start.Head))
	if err != nil {
		return err
	}
	predecessor, _ := state.GetShard(entry.ShardName(state.GetCountry()))
	for _, set := range predecessor.ReplicaSets {
		if proof.VerifyHead(head, state.ListReplicaKeys(set)) == nil {
			return nil
		}
	}
	return entry.Errorf(entry.CodeInvalidHead, "the port inherits its grants under a head of size %d that no majority of the replicas of %s signed", head.Size, predecessor.Name)
}

// checkInheritedSignatures verifies the signatures of the record in an inherit entry, if it has one.
func checkInheritedSignatures(inherit *entry.Inherit) *entry.Error {
	if inherit.Record == nil {
		return nil
	}
	return Prepare(inherit.Record.ShardID, [][]byte{inherit.Record.Data})[0].Err
}

func (v *Verifier) encodeInheritance() []byte {
	inheritance := v.inheritance
	if inheritance == (Inheritance{}) {
		return nil
	}
	buffer := binary.AppendUvarint(bytes.Clone(inheritance.Predecessor[:]), inheritance.OpenedAt)
	if !inheritance.IsPending {
		return binary.AppendUvarint(binary.AppendUvarint(buffer, inheritance.SplitPosition), inheritance.CheckpointPosition)
	}
	var records []entry.Record
	if v.partialImport != nil {
		records = v.partialImport.records
	}
	return codec.AppendList(buffer, records, appendStateRecord)
}

func (v *Verifier) readInheritance(reader *codec.Reader) {
	inheritance := &v.inheritance
	reader.ReadInto(inheritance.Predecessor[:])
	if inheritance.OpenedAt = reader.ReadUvarint(); inheritance.OpenedAt != 0 {
		inheritance.SplitPosition, inheritance.CheckpointPosition = reader.ReadUvarint(), reader.ReadUvarint()
		return
	}
	inheritance.IsPending = true
	for count := reader.ReadCount(codec.NoLimit); count > 0 && reader.GetError() == nil; count-- {
		position, data := reader.ReadUvarint(), reader.ReadBytes()
		if decoded, err := entry.Decode(data); err != nil || decoded.Kind != entry.KindInherit {
			reader.Fail("entry at position %d of a partial import is not of kind inherit", position)
		} else if apply, err := v.judgeInherit(decoded, data, position); err != nil {
			reader.Fail("inherit entry at position %d: %v", position, err)
		} else {
			apply()
		}
	}
}

func newInheritanceError(format string, arguments ...any) *entry.Error {
	return entry.Errorf(entry.CodeInvalidInheritance, format, arguments...)
}
