package replica

import (
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// History reads a replica's records, up to at least the last applied Batch.
type History interface {
	// FindSequence returns the position that holds a stream's sequence number, or 0.
	FindSequence(grant uint64, stream uint8, sequence uint64) (uint64, error)
	// FindLastEvents is a LastEventFinder.
	FindLastEvents(keyHashes []entry.KeyHash, from, to uint64) ([]uint64, error)
	// GetRecord returns the record at position, possibly with stubs, and its chain hash.
	GetRecord(position uint64) (entry.Record, entry.Hash, error)
	// GetRoot returns the Merkle root of the first size records.
	GetRoot(size uint64) (entry.Hash, error)
}

// ResolveDuplicate turns a refusal into the original receipt if the same entry was saved before,
// even if its grant has ended since, and likewise repeats the failure of condition, which may be nil.
// If another entry holds the sequence number, the code becomes
// CodeSequenceConflict. Any other result is returned as it is. After an error the outcome is
// unknown. It reads from disk and may run on any goroutine.
func ResolveDuplicate(history History, shardID entry.Hash, result Result, condition *Condition) (Result, error) {
	if result.Err == nil || result.Err.Code == entry.CodeSequenceGap || result.Err.Code == entry.CodeConditionFailed || result.Err.Code == entry.CodeMoved || result.Prepared == nil {
		return result, nil
	}
	submitted := &result.Prepared.Entry
	position, err := history.FindSequence(submitted.Grant, submitted.Stream, submitted.Sequence)
	if err != nil {
		return result, fmt.Errorf("find sequence number %d of grant %d, stream %d: %w", submitted.Sequence, submitted.Grant, submitted.Stream, err)
	}
	if position == 0 {
		if result.Err.Code == entry.CodeSequenceUsed {
			return result, entry.Errorf(entry.CodeUnavailable, "this replica does not hold sequence number %d of grant %d, stream %d yet",
				submitted.Sequence, submitted.Grant, submitted.Stream)
		}
		return result, nil
	}
	record, chainHash, err := history.GetRecord(position)
	if err != nil {
		return result, fmt.Errorf("read position %d: %w", position, err)
	}
	saved, err := entry.Decode(record.Data)
	if err != nil {
		return result, fmt.Errorf("decode position %d: %w", position, err)
	}
	conditionErr, err := findConditionFailure(history, shardID, condition, submitted, saved, position)
	if err != nil {
		return result, fmt.Errorf("find the key's latest event before position %d: %w", position, err)
	}
	if (conditionErr != nil || saved.ComputeDigest(shardID) == result.Prepared.Digest) && haveCommonSigner(saved, submitted) {
		result = Result{Tag: result.Tag, Prepared: result.Prepared, Position: position, Timestamp: record.Timestamp, ChainHash: chainHash, ConditionErr: conditionErr}
		if !slices.Equal(saved.Signatures, submitted.Signatures) {
			result.OtherSignatures = saved.Signatures
		}
		return result, nil
	}
	if result.Err.Code == entry.CodeSequenceUsed || haveCommonSigner(saved, submitted) {
		result.Err = entry.Errorf(entry.CodeSequenceConflict, "sequence number %d of grant %d, stream %d belongs to another entry, at position %d",
			submitted.Sequence, submitted.Grant, submitted.Stream, position)
	}
	return result, nil
}

func haveCommonSigner(a, b *entry.Entry) bool {
	return slices.ContainsFunc(a.Signatures, func(first entry.Signature) bool {
		return slices.ContainsFunc(b.Signatures, func(second entry.Signature) bool { return first.PublicKey == second.PublicKey })
	})
}
