package index

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/derived"
)

// A stored run keeps TableKey and TableSequence in the object store, as blocks in the page encoding, which
// are concatenated to parts. For each block it has a local page with its blockReference and a summary.
// journal/decisions/index-in-the-object-store.md gives the sizes.

const (
	blockPostingCount = 2048
	fullPartBytes     = 2 << 20
	// A Bloom filter has filterBitsPerPosting, or maxFilterBitsPerTerm if that is less.
	filterBitsPerPosting = 10
	maxFilterBitsPerTerm = 24
)

// isRemote reports whether stored runs keep the table in the object store. The others have few postings,
// and a start and the erasure of local records need them.
func (t Table) isRemote() bool { return t == TableKey || t == TableSequence }

// blockReference locates and authenticates a block.
type blockReference struct {
	PartHash                [16]byte
	PartBytes, Offset, Size uint32
	Hash                    [sha256.Size]byte
}

func hashPart(part []byte) [16]byte { return [16]byte(new(sha256.Sum256(part))[:]) }

func (r run) formatPartName(partHash [16]byte) string {
	return fmt.Sprintf("index/%016d-%016d/%x", r.First, r.Last, partHash)
}

// visitFilterBits calls visit with the bits of term in a Bloom filter, whose first byte is their number,
// and reports whether it always returned true.
func visitFilterBits(filter []byte, term Term, visit func(cell *byte, mask byte) bool) bool {
	random := rand.NewPCG(term.High, term.Low)
	for range filter[0] {
		if bit, _ := bits.Mul64(random.Uint64(), uint64(len(filter)-1)*8); !visit(&filter[1+bit/8], 1<<(bit%8)) {
			return false
		}
	}
	return true
}

// buildFilter returns the summary of a block of TableKey.
func buildFilter(postings []Posting) []byte {
	distinct := slices.CompactFunc(slices.Clone(postings), func(a, b Posting) bool { return a.Term == b.Term })
	bitCount := min(filterBitsPerPosting*len(postings), maxFilterBitsPerTerm*len(distinct))
	filter := make([]byte, 1+(bitCount+7)/8)
	filter[0] = byte(bitCount * 7 / (10 * len(distinct))) // ln 2 times the bits for each term
	for _, posting := range distinct {
		visitFilterBits(filter, posting.Term, func(cell *byte, mask byte) bool {
			*cell |= mask
			return true
		})
	}
	return filter
}

// summarizeSequences returns the summary of a block of TableSequence. It omits each posting whose
// neighbors have the adjacent sequence numbers, unless one of the sorted boundaries is between or at them.
func summarizeSequences(postings []Posting, boundaries []uint64) []byte {
	var kept []Posting
	for i, posting := range postings {
		if i > 0 && i+1 < len(postings) && postings[i-1].Term == (Term{posting.High, posting.Low - 1}) && postings[i+1].Term == (Term{posting.High, posting.Low + 1}) {
			if next, _ := slices.BinarySearch(boundaries, postings[i-1].Position); next == len(boundaries) || boundaries[next] > postings[i+1].Position {
				continue
			}
		}
		kept = append(kept, posting)
	}
	return appendPage(nil, kept)
}

// estimateInSummary returns the position of term, or of the next posting in summary if it omits term, or 0.
func estimateInSummary(summary []byte, term Term) (uint64, error) {
	kept, err := decodePage(nil, summary)
	next, _ := slices.BinarySearchFunc(kept, Posting{Term: term}, comparePostings)
	if next < len(kept) && (kept[next].Term == term || next > 0 && kept[next-1].High == kept[next].High) {
		return kept[next].Position, err
	}
	return 0, err
}

func decodeStoredPage(content []byte) (reference blockReference, summary []byte, _ error) {
	length, err := binary.Decode(content, binary.BigEndian, &reference)
	if err != nil || length == len(content) {
		return reference, nil, errMalformedPage
	}
	return reference, content[length:], nil
}

// readSummary returns the summary of the block that would have the first posting of term, or nil.
func (c *cursor) readSummary(term Term) (summary []byte, _ error) {
	value, err := c.findPage(Posting{Term: term})
	if err == nil && len(value) > postingKeyBytes {
		_, summary, err = decodeStoredPage(value[postingKeyBytes:])
	}
	return summary, err
}

// mayHaveTerm returns false if the local summaries show that the table lacks term.
func (c *cursor) mayHaveTerm(term Term) (bool, error) {
	if !c.isRemote() {
		return true, nil
	}
	summary, err := c.readSummary(term)
	if summary == nil {
		return false, err
	}
	if c.table == TableSequence {
		position, err := estimateInSummary(summary, term)
		return position != 0, err
	}
	return visitFilterBits(summary, term, func(cell *byte, mask byte) bool { return *cell&mask != 0 }), nil
}

// EstimateSequence is FindLast in TableSequence up to position to, without the object store. For a posting of a
// stored run, it may return the position of a later one with the same Term.High. Then none of the boundaries
// of OffloadOptions is between or at the two positions. The values of Term.Low must have no gaps.
func (x *Index) EstimateSequence(term Term, to uint64) (position uint64, _ error) {
	err := x.readSnapshot(TableSequence, to, func(view *snapshot) error {
		for _, source := range view.runs[:view.storedRunCount] {
			if !source.hasTable(TableSequence) {
				continue
			}
			summary, err := view.newCursor(view.iterator, source).readSummary(term)
			if err == nil {
				position, err = estimateInSummary(summary, term)
			}
			if position != 0 || err != nil {
				return err
			}
		}
		positions := []uint64{0}
		err := view.findLast([]Term{term}, view.storedPosition+1, to, positions)
		position = positions[0]
		return err
	})
	return position, err
}

// partWriter uploads the blocks of one remote table, and writes their pages once the store has them.
type partWriter struct {
	*runWriter
	store      derived.Store
	table      Table
	boundaries []uint64
	part       []byte
	blocks     []pendingBlock
}

type pendingBlock struct {
	reference blockReference
	last      Posting
	summary   []byte
}

func (w *partWriter) writeBlock(ctx context.Context, postings []Posting) error {
	offset := len(w.part)
	w.part = appendPage(w.part, postings)
	block := pendingBlock{
		reference: blockReference{Offset: uint32(offset), Size: uint32(len(w.part) - offset), Hash: sha256.Sum256(w.part[offset:])},
		last:      postings[len(postings)-1],
	}
	if w.table == TableSequence {
		block.summary = summarizeSequences(postings, w.boundaries)
	} else {
		block.summary = buildFilter(postings)
	}
	if w.blocks = append(w.blocks, block); len(w.part) < fullPartBytes {
		return nil
	}
	return w.finishPart(ctx)
}

func (w *partWriter) finishPart(ctx context.Context) error {
	if len(w.blocks) == 0 {
		return nil
	}
	partHash := hashPart(w.part)
	if err := w.store.EnsureObject(ctx, w.run.formatPartName(partHash), w.part); err != nil {
		return storeError{err}
	}
	w.run.TableMask |= 1 << w.table
	for _, block := range w.blocks {
		block.reference.PartHash, block.reference.PartBytes = partHash, uint32(len(w.part))
		err := w.writePage(w.table, block.last, func(page []byte) []byte {
			page, _ = binary.Append(page, binary.BigEndian, &block.reference) // Every field has a fixed size.
			return append(page, block.summary...)
		})
		if err != nil {
			return err
		}
	}
	w.part, w.blocks = nil, nil
	return nil
}
