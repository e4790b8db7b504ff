package snapshotstore

import (
	"bytes"
	"cmp"
	"math/big"
	"os"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

const (
	// maxLayerCount bounds the files that one composite chunk needs.
	maxLayerCount = 16
	// maxBaseFileCount and maxBaseBytes bound the files that are examined, and read, for one new chunk.
	maxBaseFileCount = 1024
	maxBaseBytes     = 4 * snapshot.MaxChunkSize
)

// findBase returns the latest attested snapshot that manifest succeeds, or nil.
func (s *shardStore) findBase(manifest *storedManifest) (base *storedManifest) {
	for _, other := range s.manifests {
		if manifest.isSuccessorOf(other) && s.getLevel(other) != unattested &&
			(base == nil || cmp.Or(cmp.Compare(other.Checkpoint, base.Checkpoint), cmp.Compare(s.getLevel(other), s.getLevel(base))) > 0) {
			base = other
		}
	}
	return base
}

// listBaseFiles returns the chunk files that hold a page of manifest's base.
func (s *shardStore) listBaseFiles(manifest *storedManifest, page uint32) map[entry.Hash]struct{} {
	base, hashes := s.findBase(manifest), map[entry.Hash]struct{}{}
	if base == nil {
		return nil
	}
	first, _ := slices.BinarySearchFunc(base.Chunks, page, func(reference snapshot.ChunkReference, page uint32) int { return cmp.Compare(reference.Page, page) })
	for _, reference := range base.Chunks[first:] {
		if reference.Page != page || len(hashes) >= maxBaseFileCount {
			break
		}
		hashes[reference.Hash] = struct{}{}
		composite, _ := s.getComposite(reference.Hash)
		for _, layer := range composite.Layers {
			hashes[layer.Hash] = struct{}{}
		}
	}
	return hashes
}

// baseRows holds the rows of a base's files within one range of key hashes.
type baseRows struct {
	// latest has the latest version of each row.
	latest map[entry.KeyHash]snapshot.RowReference
	// rowCounts has the number of each file's rows in the range, superseded ones included.
	rowCounts map[*snapshot.Chunk]int
}

// readBaseRows reads the key hashes from first to last. It passes over unreadable files, whose rows are then uploaded again.
func (s *shardStore) readBaseRows(manifest *storedManifest, page uint32, first, last entry.KeyHash) baseRows {
	base, byteCount := baseRows{map[entry.KeyHash]snapshot.RowReference{}, map[*snapshot.Chunk]int{}}, int64(0)
	for hash := range s.listBaseFiles(manifest, page) {
		size := s.measureIfOverlapping(hash, first, last)
		if byteCount += size; size == 0 || byteCount > maxBaseBytes {
			continue
		}
		layer, _, err := s.readChunkFile(hash)
		if err != nil {
			continue
		}
		for index := range layer.Rows {
			row := &layer.Rows[index]
			if compareKeyHashes(row.KeyHash, first) < 0 || compareKeyHashes(row.KeyHash, last) > 0 {
				continue
			}
			base.rowCounts[layer]++
			if other, found := base.latest[row.KeyHash]; !found || other.GetRow().LastPosition < row.LastPosition {
				base.latest[row.KeyHash] = snapshot.RowReference{Chunk: layer, Index: index}
			}
		}
	}
	return base
}

func compareKeyHashes(a, b entry.KeyHash) int { return bytes.Compare(a[:], b[:]) }

// measureIfOverlapping returns the size of a chunk file that may have key hashes from first to last, and otherwise 0.
func (s *shardStore) measureIfOverlapping(hash entry.Hash, first, last entry.KeyHash) int64 {
	file, err := os.Open(s.getChunkPath(hash))
	if err != nil {
		return 0
	}
	defer file.Close()
	info, err := file.Stat()
	if filter, _ := snapshot.ReadKeyFilter(file); err != nil || !filter.HasKeysBetween(first, last) {
		return 0
	}
	return info.Size()
}

// planComposite returns the layers that chunk reuses, and its remaining rows. It merges a layer into
// those once half of its rows are superseded, and the smallest layers when there are too many.
func (b baseRows) planComposite(chunk *snapshot.Chunk) (composite compositeChunk, remaining []snapshot.RowReference) {
	type reuse struct {
		layer    *snapshot.Chunk
		selected big.Int
		rows     []snapshot.RowReference
	}
	var reuses []*reuse
	for index := range chunk.Rows {
		row := snapshot.RowReference{Chunk: chunk, Index: index}
		stored, found := b.latest[row.GetRow().KeyHash]
		if !found || !stored.IsSameVersion(row) || stored.GetRow().ErasedBy != row.GetRow().ErasedBy {
			remaining = append(remaining, row)
			continue
		}
		reuseIndex := slices.IndexFunc(reuses, func(r *reuse) bool { return r.layer == stored.Chunk })
		if reuseIndex < 0 {
			reuseIndex, reuses = len(reuses), append(reuses, &reuse{layer: stored.Chunk})
		}
		r := reuses[reuseIndex]
		r.selected.SetBit(&r.selected, stored.Index, 1)
		r.rows = append(r.rows, row)
	}
	slices.SortStableFunc(reuses, func(a, b *reuse) int { return cmp.Compare(len(b.rows), len(a.rows)) })
	for _, r := range reuses {
		if 2*len(r.rows) > b.rowCounts[r.layer] && len(composite.Layers) < maxLayerCount-1 {
			composite.Layers = append(composite.Layers, layerSelection{r.layer.Hash, r.selected.Bytes()})
		} else {
			remaining = append(remaining, r.rows...)
		}
	}
	return composite, remaining
}
