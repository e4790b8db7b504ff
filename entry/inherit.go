package entry

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// maxPathLength limits an inclusion path, which has at most one hash for each bit of a tree's size.
const maxPathLength = 64

// The byte that selects the part of an encoded Inherit.
const (
	inheritStart = iota + 1
	inheritRecord
	inheritFact
	inheritEnd
	inheritState
	inheritEndWithHoldRule
)

// Inherit is one step of a port's import of the authority in its country's shard, the predecessor.
// Replicas derive it and nobody signs it. An import is one Start, the Records, the Facts, any parts of the State
// and one End. Exactly one of those five fields is set.
type Inherit struct {
	// StateHash is that of the predecessor's checkpoint whose grants are imported. It identifies the import.
	StateHash Hash `json:"state_hash"`
	// Index counts the entries of the import from 0.
	Index uint64 `json:"index"`

	Start  *InheritStart    `json:"start,omitempty"`
	Record *InheritedRecord `json:"record,omitempty"`
	// Fact is an encoded part of the predecessor's authority that its grants and rotations do not define.
	Fact []byte `json:"fact,omitempty"`
	// State is the next part of the encoded state with StateHash, which proves the facts.
	State []byte      `json:"state,omitempty"`
	End   *InheritEnd `json:"end,omitempty"`
}

// InheritStart shows that the predecessor has the port's split, and a checkpoint after it.
type InheritStart struct {
	// Head is the note of a signed head of the predecessor.
	Head       string         `json:"head"`
	Split      IncludedRecord `json:"split"`
	Checkpoint IncludedRecord `json:"checkpoint"`
}

// IncludedRecord is a record with the proof that ties it to a head.
type IncludedRecord struct {
	Record
	// PreviousChainHash is the chain hash at the position before, or the shard ID at position 1.
	PreviousChainHash Hash   `json:"previous_chain_hash"`
	InclusionPath     []Hash `json:"inclusion_path"`
}

// InheritedRecord repeats the predecessor's genesis, its hold rule, or one of its grants or rotations, in the port.
// The position of the inherit entry identifies the resulting grant or rotation there.
type InheritedRecord struct {
	// ShardID is that of the predecessor, for which Record is signed.
	ShardID Hash `json:"shard_id"`
	Record
	// RevokedAt is the predecessor's position at which the grant that Record creates was revoked, or 0.
	// For the genesis, it can also be RevokedAtPruned.
	RevokedAt uint64 `json:"revoked_at"`
	// SignerGrant is the port's position of the grant under which Record is signed, and TargetGrant
	// that of the grant which it rotates. Each is RootGrant if there is no such grant.
	SignerGrant uint64 `json:"signer_grant"`
	TargetGrant uint64 `json:"target_grant"`
}

// RevokedAtPruned is the RevokedAt of a genesis whose creator's grant is no longer in the predecessor's state.
// No revocation has this position.
const RevokedAtPruned = GenesisPosition

// HasPrunedCreator reports whether r is a genesis that is inherited only for its root keys.
func (r *InheritedRecord) HasPrunedCreator() bool {
	return r.Position == GenesisPosition && r.RevokedAt == RevokedAtPruned
}

// InheritEnd completes an import, which opens the port.
type InheritEnd struct {
	// SplitPosition is the position of the port's split in the predecessor.
	SplitPosition uint64 `json:"split_position"`
	// EpochNumber is that of the predecessor's imported state. A verdict checks it only in an import with that State.
	EpochNumber uint64 `json:"epoch_number"`
	// HoldRuleIndex is the Index of the inherited hold_rule entry, or 0. It saves a reader a scan of the import.
	HoldRuleIndex uint64 `json:"hold_rule_index,omitempty"`
}

// GetAuthorityEntry returns the entry that an inherit entry repeats, with the port's positions in Grant and
// Rotate.Grant, and with its original signatures and HoldRule. For any other entry it returns e.
func (e *Entry) GetAuthorityEntry() *Entry {
	if e.Inherit == nil || e.Inherit.Record == nil {
		return e
	}
	inherited, err := Decode(e.Inherit.Record.Data)
	if err != nil {
		return e
	}
	if inherited.Grant = e.Inherit.Record.SignerGrant; inherited.Rotate != nil {
		inherited.Rotate.Grant = e.Inherit.Record.TargetGrant
	}
	return inherited
}

// GetCreatedGrant returns the grant that e creates at its own position, or nil.
func (e *Entry) GetCreatedGrant() *Grant {
	if e = e.GetAuthorityEntry(); e.Genesis != nil {
		return &e.Genesis.Creator
	}
	return e.NewGrant
}

func (i *Inherit) appendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, i.StateHash[:]...), i.Index)
	switch {
	case i.Start != nil:
		buffer = codec.AppendBytes(append(buffer, inheritStart), i.Start.Head)
		return appendIncludedRecord(appendIncludedRecord(buffer, i.Start.Split), i.Start.Checkpoint)
	case i.Record != nil:
		buffer = appendPositionedRecord(append(append(buffer, inheritRecord), i.Record.ShardID[:]...), i.Record.Record)
		buffer = binary.AppendUvarint(buffer, i.Record.RevokedAt)
		return binary.AppendUvarint(binary.AppendUvarint(buffer, i.Record.SignerGrant), i.Record.TargetGrant)
	case i.End != nil:
		if i.End.HoldRuleIndex == 0 {
			buffer = append(buffer, inheritEnd)
		} else {
			buffer = binary.AppendUvarint(append(buffer, inheritEndWithHoldRule), i.End.HoldRuleIndex)
		}
		return binary.AppendUvarint(binary.AppendUvarint(buffer, i.End.SplitPosition), i.End.EpochNumber)
	case len(i.State) != 0:
		return codec.AppendBytes(append(buffer, inheritState), i.State)
	}
	return codec.AppendBytes(append(buffer, inheritFact), i.Fact)
}

func readInherit(reader *codec.Reader) *Inherit {
	inherit := &Inherit{StateHash: readHash(reader), Index: reader.ReadUvarint()}
	switch part := reader.ReadUint8(); part {
	case inheritStart:
		inherit.Start = &InheritStart{Head: reader.ReadString(), Split: readIncludedRecord(reader), Checkpoint: readIncludedRecord(reader)}
	case inheritRecord:
		inherit.Record = &InheritedRecord{
			ShardID: readHash(reader), Record: readPositionedRecord(reader),
			RevokedAt: reader.ReadUvarint(), SignerGrant: reader.ReadUvarint(), TargetGrant: reader.ReadUvarint(),
		}
	case inheritFact:
		inherit.Fact = bytes.Clone(reader.ReadBytes())
	case inheritState:
		inherit.State = bytes.Clone(reader.ReadBytes())
	case inheritEnd:
		inherit.End = &InheritEnd{SplitPosition: reader.ReadUvarint(), EpochNumber: reader.ReadUvarint()}
	case inheritEndWithHoldRule:
		inherit.End = &InheritEnd{HoldRuleIndex: reader.ReadUvarint(), SplitPosition: reader.ReadUvarint(), EpochNumber: reader.ReadUvarint()}
		if inherit.End.HoldRuleIndex == 0 {
			reader.Fail("the index of the inherited hold rule is 0")
		}
	default:
		reader.Fail("unknown part %d of an inherit entry", part)
	}
	return inherit
}

func (i *Inherit) validate() error {
	partCount := 0
	for _, isSet := range []bool{i.Start != nil, i.Record != nil, len(i.Fact) != 0, len(i.State) != 0, i.End != nil} {
		if isSet {
			partCount++
		}
	}
	switch {
	case partCount != 1:
		return newMalformedError("inherit entry has %d of start, record, fact, state and end, expected 1", partCount)
	case (i.Start != nil) != (i.Index == 0):
		return newMalformedError("inherit entry has index %d: exactly the start has index 0", i.Index)
	case i.Start != nil:
		return cmp.Or(
			validateCount("inclusion path hash", len(i.Start.Split.InclusionPath), 0, maxPathLength),
			validateCount("inclusion path hash", len(i.Start.Checkpoint.InclusionPath), 0, maxPathLength))
	case i.Record != nil && !isAuthorityEntry(i.Record.Data):
		return newMalformedError("inherited record at position %d is not a well-formed genesis, grant, rotation or hold rule", i.Record.Position)
	}
	return nil
}

func isAuthorityEntry(data []byte) bool {
	// Reading the header first bounds the recursion of Decode.
	if header, err := DecodeHeader(data); err != nil || header.Kind == KindInherit {
		return false
	}
	decoded, err := Decode(data)
	return err == nil && (decoded.GetCreatedGrant() != nil || decoded.Rotate != nil || decoded.HoldRule != nil)
}

func appendPositionedRecord(buffer []byte, record Record) []byte {
	return AppendRecord(binary.AppendUvarint(buffer, record.Position), record)
}

func readPositionedRecord(reader *codec.Reader) Record {
	return Record{Position: reader.ReadUvarint(), Timestamp: reader.ReadInt64(), Data: bytes.Clone(reader.ReadBytes())}
}

func appendIncludedRecord(buffer []byte, record IncludedRecord) []byte {
	buffer = append(appendPositionedRecord(buffer, record.Record), record.PreviousChainHash[:]...)
	return codec.AppendList(buffer, record.InclusionPath, func(buffer []byte, hash Hash) []byte { return append(buffer, hash[:]...) })
}

func readIncludedRecord(reader *codec.Reader) IncludedRecord {
	return IncludedRecord{
		Record: readPositionedRecord(reader), PreviousChainHash: readHash(reader), InclusionPath: codec.ReadList(reader, maxPathLength, readHash),
	}
}

// setPredecessor is the change that encodes Genesis.Predecessor. It is valid nowhere else.
type setPredecessor struct{ shardID Hash }

const changeSetPredecessor = 14

func (c setPredecessor) appendEncoding(buffer []byte) []byte {
	return append(append(buffer, changeSetPredecessor), c.shardID[:]...)
}

func (setPredecessor) validate() error {
	return newMalformedError("change type %d must be the first change of a port's genesis, with a nonzero shard ID", changeSetPredecessor)
}
