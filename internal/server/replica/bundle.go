package replica

import (
	"encoding/binary"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// maxBundleBytes bounds the cost of a bundle, except that one entry always fits.
const maxBundleBytes = maxProposalBytes / 4

// bundle is consecutive entries that one replica admitted. A proposal is a sequence of whole bundles.
type bundle struct {
	origin NodeID
	// data is the entries as a proposal encodes them.
	data       []byte
	entryCount int
	// recipients are the followers to which the origin sent the bundle. If there are any, hash is the SHA-256 of data.
	recipients []NodeID
	hash       entry.Hash

	once     sync.Once
	prepared []*verifier.Prepared
}

// newBundle returns the bundle of the leading submissions that fit into one.
func newBundle(origin NodeID, submissions []Submission) *bundle {
	count, byteCount := 1, len(submissions[0].Prepared.Data)
	// An entry stays in the bundle of its prefix elements.
	for ; count < len(submissions) && (submissions[count-1].isPrefixElement() || computeCost(count+1, byteCount+len(submissions[count].Prepared.Data)) <= maxBundleBytes); count++ {
		byteCount += len(submissions[count].Prepared.Data) + binary.MaxVarintLen32
	}
	b := &bundle{origin: origin, data: make([]byte, 0, byteCount+binary.MaxVarintLen32), entryCount: count, prepared: make([]*verifier.Prepared, count)}
	for i, submission := range submissions[:count] {
		b.data, b.prepared[i] = codec.AppendBytes(b.data, submission.Prepared.Data), submission.Prepared
	}
	return b
}

// readBundle decodes a bundle's data, which has a length prefix.
func (d *decoder) readBundle(origin NodeID) *bundle {
	b := &bundle{origin: origin, data: d.ReadBytes()}
	entries := codec.NewReader(b.data)
	for ; entries.GetOffset() < len(b.data) && entries.GetError() == nil && b.entryCount < maxProposalEntries; b.entryCount++ {
		entries.ReadBytes()
	}
	if entries.Finish() != nil || b.entryCount == 0 {
		d.Fail("a bundle of %d bytes does not hold 1 to %d entries", len(b.data), maxProposalEntries)
	}
	return b
}

// computeCost approximates the memory of entries with their decoded forms.
func computeCost(entryCount, byteCount int) int {
	return byteCount + entryCount*submissionOverheadBytes
}

func (b *bundle) getCost() int { return computeCost(b.entryCount, len(b.data)) }

// prepareEntries decodes the entries and checks their signatures, once. It is safe for concurrent use.
func (b *bundle) prepareEntries(shardID entry.Hash) []*verifier.Prepared {
	b.once.Do(func() {
		if b.prepared != nil {
			return
		}
		reader, encodings := codec.NewReader(b.data), make([][]byte, b.entryCount)
		for i := range encodings {
			encodings[i] = reader.ReadBytes()
		}
		b.prepared = prepareEncodings(shardID, encodings)
	})
	return b.prepared
}

func prepareEncodings(shardID entry.Hash, encodings [][]byte) []*verifier.Prepared {
	return listPointers(verifier.Prepare(shardID, encodings))
}

func listPointers(prepared []verifier.Prepared) []*verifier.Prepared {
	pointers := make([]*verifier.Prepared, len(prepared))
	for i := range prepared {
		pointers[i] = &prepared[i]
	}
	return pointers
}
