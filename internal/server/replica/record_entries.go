package replica

import (
	"iter"
	"math"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// listRecordProposals yields the encoded proposals of those WAL records that decode.
func listRecordProposals(walRecords [][]byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, data := range walRecords {
			record, err := decodeRecord(data)
			for _, e := range record.entries {
				if err == nil && isProposal(e) && !yield(e.GetData()) {
					return
				}
			}
		}
	}
}

// ProposalBounds limits the records that the proposals of a write-ahead log can have produced.
type ProposalBounds struct {
	MaxRecordCount uint64
	MinTimestamp   int64
}

// ComputeProposalBounds returns the bounds for the proposals of walRecords.
func ComputeProposalBounds(walRecords [][]byte) ProposalBounds {
	bounds := ProposalBounds{MinTimestamp: math.MaxInt64}
	for proposal := range listRecordProposals(walRecords) {
		derived, timestamp, entryCount := newDecoder(proposal).readProposalHeader()
		bounds.MinTimestamp = min(bounds.MinTimestamp, timestamp)
		bounds.MaxRecordCount += uint64(entryCount) + 1 // a checkpoint may follow
		if derived.epoch != nil {
			bounds.MaxRecordCount++
		}
	}
	return bounds
}

// ProposedEntry is what a proposal gives for one record. It need not have been committed or accepted.
type ProposedEntry struct {
	// Timestamp is a lower bound for that of the record.
	Timestamp int64
	// Data is the encoded entry. If it is nil, the record is Epoch, or without that a checkpoint.
	Data  []byte
	Epoch *Epoch
}

// IsCheckpoint reports whether the record is a checkpoint, whose data is the same for every proposal.
func (p ProposedEntry) IsCheckpoint() bool { return p.Data == nil && p.Epoch == nil }

// IsDerived reports whether the record's data is that of DeriveData, and not Data.
func (p ProposedEntry) IsDerived() bool {
	if p.Data == nil {
		return true
	}
	header, _ := entry.DecodeHeader(p.Data)
	return header.Kind == entry.KindInherit
}

// DeriveData returns the entry that an Applier would append after state, or nil.
func (p ProposedEntry) DeriveData(state *verifier.Verifier) []byte {
	var derived *verifier.Prepared
	switch {
	case state.GetPosition() == 0:
	case p.IsCheckpoint():
		derived = state.BuildCheckpoint()
	case p.Epoch != nil:
		derived = state.BuildEpoch(p.Epoch.Number, p.Epoch.LostNodes)
	default:
		derived, _ = state.ResolveInherit(&verifier.Prepare(state.GetShardID(), [][]byte{p.Data})[0], max(p.Timestamp, state.GetTimestamp()))
	}
	if derived == nil {
		return nil
	}
	return derived.Data
}

// ListProposedEntries returns, in order, all that the proposals of walRecords can append, including the fallbacks of conditional entries.
func ListProposedEntries(walRecords [][]byte) []ProposedEntry {
	return decodeProposedEntries(listRecordProposals(walRecords))
}

func decodeProposedEntries(proposals iter.Seq[[]byte]) (proposed []ProposedEntry) {
	for proposal := range proposals {
		d := newDecoder(proposal)
		derived, timestamp, count := d.readProposalHeader()
		if derived.epoch != nil {
			proposed = append(proposed, ProposedEntry{Timestamp: timestamp, Epoch: derived.epoch})
		}
		var previous []byte
		for range count {
			encoded := d.ReadBytes()
			proposed = append(proposed, ProposedEntry{Timestamp: timestamp, Data: encoded})
			if condition, isCondition := decodeCondition(&verifier.Prepared{Data: previous, Err: errPrefixElement}); isCondition {
				if decoded, err := entry.Decode(encoded); err == nil && acceptsCondition(decoded) && len(decoded.Signatures) > 0 {
					proposed = append(proposed, ProposedEntry{Timestamp: timestamp, Data: condition.encodeFallback(decoded)})
				}
			}
			previous = encoded
		}
		proposed = append(proposed, ProposedEntry{Timestamp: timestamp})
	}
	return proposed
}
