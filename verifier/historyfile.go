package verifier

import (
	"bytes"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const (
	// FormatHistory is the FileHeader.Format of a HistoryFile.
	FormatHistory = "chainlog-history"
	// MaxHistoryKeys is the most keys in one HistoryFile.
	MaxHistoryKeys = 64
)

// HistoryFile shows, to someone who has only the trust file, all events of some keys up to a head.
// It has no content of any other key.
type HistoryFile struct {
	FileHeader
	Head proof.Head `json:"head"`
	// Keys are in ascending order of hash. Several keys serve the spellings of one identifier.
	Keys []KeyHistory `json:"keys"`
	// Records are at the result of ListPositions, with the stubs that RedactRecords gives them.
	Records []ProvedRecord `json:"records"`
	// AuthorityRecords are the genesis, and the grants, rotations and hold rule that authorize Records, in
	// ascending order of position.
	AuthorityRecords []ProvedRecord `json:"authority_records"`
	// Predecessor is set for a port whose earlier events are in its country's shard.
	Predecessor *PredecessorHistory `json:"predecessor,omitempty"`
}

// KeyHistory is the positions of one key's events and tombstones.
type KeyHistory struct {
	// Key is nil, for all keys of a file, if the file omits content.
	Key     []byte        `json:"key,omitempty"`
	KeyHash entry.KeyHash `json:"key_hash"`
	// Lists cover consecutive ranges from position 1 to the head's size.
	Lists []SignedRange `json:"lists"`
}

// SignedRange is the fields of a proof.PositionList that the rest of a HistoryFile does not imply.
type SignedRange struct {
	LastPosition uint64   `json:"last_position"`
	Positions    []uint64 `json:"positions"`
	// Signatures are in ascending order of key.
	Signatures []proof.ListSignature `json:"signatures"`
}

// HistoryResult is what a valid HistoryFile shows.
type HistoryResult struct {
	// Coverage is CoverageComplete unless some of a port's earlier events may be missing.
	Coverage Coverage
	// Events are all events of the keys up to the heads, in order, the predecessor's first.
	Events []HistoryEvent
	// Tombstones are all those that name one of the keys, in order.
	Tombstones []*ProvedEntry
	// Witnesses are the names of the witnesses that cosigned the file's own head.
	Witnesses []string
}

// HistoryEvent is the event at Index of a proved entry. Its CheckpointPosition is 0: the position
// list shows that the entry was accepted.
type HistoryEvent struct {
	*ProvedEntry
	Index int
}

// ListPositions returns the distinct positions of all lists, in ascending order.
func (f *HistoryFile) ListPositions() []uint64 {
	var positions []uint64
	for _, key := range f.Keys {
		for _, list := range key.Lists {
			positions = append(positions, list.Positions...)
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// HasKey reports whether the file has the history of the key with keyHash.
func (f *HistoryFile) HasKey(keyHash entry.KeyHash) bool {
	return slices.ContainsFunc(f.Keys, func(key KeyHistory) bool { return key.KeyHash == keyHash })
}

// Verify checks the file without any other input than trust.
func (f *HistoryFile) Verify(trust Trust) (*HistoryResult, error) {
	state, err := f.VerifyHeader(FormatHistory, trust, f.Head)
	if err != nil {
		return nil, err
	}
	result := new(HistoryResult)
	if result.Coverage, err = f.verifyCoverage(state, trust); err != nil {
		return nil, err
	}
	for _, part := range f.ListParts() {
		if result.Witnesses, err = trust.VerifyCosignatures(part.Head, state); err != nil {
			return nil, err
		}
		if err := part.verifyEvents(state, result); err != nil {
			return nil, err
		}
	}
	return result, nil
}

// verifyEvents adds the events and tombstones of f's own shard to result. The caller has verified f.Head.
func (f *HistoryFile) verifyEvents(state *Registry, result *HistoryResult) error {
	shard, _ := state.GetShard(f.Shard)
	if err := f.verifyKeys(state, shard); err != nil {
		return err
	}
	if err := f.checkRecordPositions(); err != nil {
		return err
	}
	entries, err := f.verifyRecords(shard.ID)
	if err != nil {
		return err
	}
	stubs := f.newStubRule()
	for i := range entries {
		proved := &entries[i]
		if !slices.ContainsFunc(f.Keys, func(key KeyHistory) bool { return proof.Selector{KeyHash: key.KeyHash}.MatchesEntry(proved.Entry) }) {
			return newProofError("entry at position %d concerns none of the keys", proved.Position)
		}
		if proved.Entry.Kind == entry.KindTombstone {
			stubs.addTombstone(proved.Position, proved.Entry.Tombstone)
			result.Tombstones = append(result.Tombstones, proved)
		}
	}
	for i := range entries {
		proved := &entries[i]
		for index := range proved.Entry.Events {
			event := &proved.Entry.Events[index]
			if expected := stubs.getErasedBy(proved.Position, index, event.KeyHash); event.ErasedBy != expected {
				return entry.Errorf(entry.CodeInvalidStub, "event %d at position %d has erased_by %d, expected %d: its content is withheld, or must not be in the file",
					index, proved.Position, event.ErasedBy, expected)
			}
			if f.HasKey(event.KeyHash) {
				result.Events = append(result.Events, HistoryEvent{proved, index})
			}
		}
	}
	return nil
}

func (f *HistoryFile) verifyKeys(state *Registry, shard registry.ShardDefinition) error {
	if len(f.Keys) == 0 || len(f.Keys) > MaxHistoryKeys {
		return newProofError("history has %d keys, expected 1 to %d", len(f.Keys), MaxHistoryKeys)
	}
	for i, key := range f.Keys {
		if i > 0 && bytes.Compare(f.Keys[i-1].KeyHash[:], key.KeyHash[:]) >= 0 {
			return newProofError("key hash %s is out of order", key.KeyHash)
		}
		if (key.Key == nil) != (f.Keys[0].Key == nil) || (key.Key != nil && entry.HashKey(shard.ID, key.Key) != key.KeyHash) {
			return newProofError("key %.200q does not have the hash %s, or only some keys are omitted", key.Key, key.KeyHash)
		}
		list := proof.PositionList{ShardID: shard.ID, TreeSize: f.Head.Size, Root: f.Head.Root, Selector: proof.Selector{KeyHash: key.KeyHash}}
		for _, signed := range key.Lists {
			list.FirstPosition, list.LastPosition, list.Positions = list.LastPosition+1, signed.LastPosition, signed.Positions
			if err := verifyPositionList(state, shard, &list, signed.Signatures); err != nil {
				return err
			}
		}
		if list.LastPosition != f.Head.Size {
			return newProofError("position lists of key hash %s end at position %d, expected the head's size %d", key.KeyHash, list.LastPosition, f.Head.Size)
		}
	}
	return nil
}

// verifyPositionList requires a majority of a replica set that did not end below the list's tree
// size. A set that starts above that size counts, because its nodes hold the earlier entries too.
func verifyPositionList(state *Registry, shard registry.ShardDefinition, list *proof.PositionList, signatures []proof.ListSignature) error {
	if err := list.CheckBounds(); err != nil {
		return err
	}
	digest, signers := list.ComputeDigest(), map[entry.PublicKey]bool{}
	for i, signature := range signatures {
		if (i > 0 && signatures[i-1].PublicKey.Compare(signature.PublicKey) >= 0) || !signature.IsValidFor(digest) {
			return newProofError("signature %d of the list of positions %d to %d is invalid or out of order: an event may be missing", i, list.FirstPosition, list.LastPosition)
		}
		signers[signature.PublicKey] = true
	}
	for _, set := range shard.ReplicaSets {
		signerCount := 0
		for _, key := range state.ListReplicaKeys(set) {
			if signers[key] {
				signerCount++
			}
		}
		if signerCount > len(set.Nodes)/2 && (set.IsOpen() || set.EndPosition >= list.TreeSize) {
			return nil
		}
	}
	return newProofError("no majority of the replicas of %s at size %d signed the list of positions %d to %d", shard.Name, list.TreeSize, list.FirstPosition, list.LastPosition)
}

func (f *HistoryFile) checkRecordPositions() error {
	positions := f.ListPositions()
	for i, position := range positions {
		if i == len(f.Records) || f.Records[i].Position != position {
			return newProofError("history is incomplete: the entry at position %d is missing or out of order", position)
		}
	}
	if len(f.Records) > len(positions) {
		return newProofError("record at position %d is repeated or in no position list", f.Records[len(positions)].Position)
	}
	return nil
}

// verifyRecords checks that all records are in the head, and that each signer's authority derives
// from the genesis through f.AuthorityRecords.
func (f *HistoryFile) verifyRecords(shardID entry.Hash) ([]ProvedEntry, error) {
	records := slices.Concat(f.AuthorityRecords, f.Records)
	prepared, chainHashes, err := CheckInclusions(shardID, records, f.Head)
	if err != nil {
		return nil, err
	}
	authorityCount := len(f.AuthorityRecords)
	if authorityCount == 0 {
		return nil, newProofError("history has no authority records, expected at least the genesis")
	}
	tracer, err := newAuthorityTracer(shardID, &prepared[0], records[0].Record)
	if err != nil {
		return nil, err
	}
	entries := make([]ProvedEntry, 0, len(f.Records))
	for authorityIndex, index := 1, authorityCount; authorityIndex < authorityCount || index < len(records); {
		if authorityIndex < authorityCount && (index == len(records) || records[authorityIndex].Position < records[index].Position) {
			if err := tracer.applyRecord(&prepared[authorityIndex], records[authorityIndex].Record); err != nil {
				return nil, err
			}
			authorityIndex++
			continue
		}
		record, decoded := records[index].Record, &prepared[index].Entry
		if _, err := tracer.authorizeRecord(&prepared[index], record); err != nil {
			return nil, err
		}
		entries = append(entries, ProvedEntry{
			Shard: f.Shard, Position: record.Position, Timestamp: record.Timestamp, ChainHash: chainHashes[index], Entry: decoded, Authority: tracer.listPath(decoded.Grant),
		})
		index++
	}
	return entries, nil
}
