package replica

import (
	"iter"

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

// CountProposedRecords returns an upper bound for the positions that the proposals of walRecords have filled.
func CountProposedRecords(walRecords [][]byte) (count uint64) {
	for proposal := range listRecordProposals(walRecords) {
		derived, _, entryCount := newDecoder(proposal).readProposalHeader()
		count += uint64(entryCount) + 1 // a checkpoint may follow
		if derived.epoch != nil {
			count++
		}
	}
	return count
}

// ListProposedEntries yields the encoded entries of walRecords, and the fallbacks of the conditional ones,
// each with the timestamp of its proposal. They need not have been committed or accepted.
func ListProposedEntries(walRecords [][]byte) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for proposal := range listRecordProposals(walRecords) {
			d := newDecoder(proposal)
			var previous []byte
			for _, timestamp, count := d.readProposalHeader(); count > 0; count-- {
				encoded := d.ReadBytes()
				if !yield(timestamp, encoded) {
					return
				}
				if condition, isCondition := decodeCondition(&verifier.Prepared{Data: previous, Err: errPrefixElement}); isCondition {
					decoded, err := entry.Decode(encoded)
					if err == nil && len(decoded.Events) > 0 && len(decoded.Signatures) > 0 && !yield(timestamp, condition.encodeFallback(decoded)) {
						return
					}
				}
				previous = encoded
			}
		}
	}
}
