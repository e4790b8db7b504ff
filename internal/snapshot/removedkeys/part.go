package removedkeys

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// A part is Contents as the chunks of a snapshot: the descriptor, and then each run in pieces of pieceSize.
// A chunk has one row, whose state is the piece. A run that has not changed keeps its chunks.
const pieceSize = 1 << 20

func (h *runHeader) getPieceCount() int { return int((h.size + pieceSize - 1) / pieceSize) }

func newChunk(piece []byte) *snapshot.Chunk {
	// With this LastPosition, no tombstone matches the row and no delta omits it.
	return snapshot.NewChunk([]snapshot.Row{{LastPosition: math.MaxUint64, State: piece}})
}

func (r *run) readPiece(index int) (piece []byte, _ error) {
	err := r.readData(func() bool {
		piece = slices.Clone(r.data[index*pieceSize : min((index+1)*pieceSize, int(r.size))])
		return true
	})
	return piece, err
}

// PartBuilder lists the chunks of successive Contents of one Set. The zero value is ready.
type PartBuilder struct {
	// chunkHashes has those of each run of the last part, by digest.
	chunkHashes map[entry.Hash][]entry.Hash
}

// ListChunks returns the chunks of the part of contents. It reads only the runs that the previous part
// lacks, verifies them, and passes their chunks to stage. Its calls must not overlap.
func (b *PartBuilder) ListChunks(contents *Contents, stage func(snapshot.ChunkReference, *snapshot.Chunk) error) ([]snapshot.ChunkReference, error) {
	previous := b.chunkHashes
	b.chunkHashes = map[entry.Hash][]entry.Hash{}
	for _, r := range contents.runs {
		b.chunkHashes[r.digest] = previous[r.digest]
	}
	references := []snapshot.ChunkReference{{RowCount: 1, Hash: newChunk(contents.appendDescriptor(nil)).Hash}}
	for _, r := range contents.runs {
		if b.chunkHashes[r.digest] == nil {
			hashes, err := stageRun(r, uint32(len(references)), stage)
			if err != nil {
				return nil, err
			}
			b.chunkHashes[r.digest] = hashes
		}
		for _, hash := range b.chunkHashes[r.digest] {
			references = append(references, snapshot.ChunkReference{Page: uint32(len(references)), RowCount: 1, Hash: hash})
		}
	}
	return references, nil
}

// EncodeChunk returns the chunk of a reference that ListChunks has returned for c.
func (c *Contents) EncodeChunk(reference snapshot.ChunkReference) ([]byte, error) {
	index := int(reference.Page) - 1
	for _, r := range c.runs {
		if index >= 0 && index < r.getPieceCount() {
			piece, err := r.readPiece(index)
			if chunk := newChunk(piece); err == nil && chunk.Hash == reference.Hash {
				return chunk.Encode(), nil
			}
			return nil, r.reportDamage()
		}
		index -= r.getPieceCount()
	}
	return newChunk(c.appendDescriptor(nil)).Encode(), nil
}

func stageRun(r *run, firstPage uint32, stage func(snapshot.ChunkReference, *snapshot.Chunk) error) (hashes []entry.Hash, _ error) {
	hasher := sha256.New()
	for index := range r.getPieceCount() {
		piece, err := r.readPiece(index)
		if err != nil {
			return nil, err
		}
		hasher.Write(piece)
		chunk := newChunk(piece)
		if err := stage(snapshot.ChunkReference{Page: firstPage + uint32(index), RowCount: 1, Hash: chunk.Hash}, chunk); err != nil {
			return nil, err
		}
		hashes = append(hashes, chunk.Hash)
	}
	if entry.Hash(hasher.Sum(nil)) != r.digest {
		return nil, r.reportDamage()
	}
	return hashes, nil
}

// ChunkFetcher returns a chunk that has the hash and the row count of reference.
type ChunkFetcher func(reference snapshot.ChunkReference) (*snapshot.Chunk, error)

// LoadPart completes the Set from an attested part, whose checkpoint the view has applied. It fetches only the runs
// that the Set and its directory lack. A part before Status.MinCheckpoint can only replace damaged runs.
func (s *Set) LoadPart(ctx context.Context, manifest *snapshot.Manifest, fetch ChunkFetcher) error {
	if err := s.workLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.workLock.Release(1)
	// Only the holder of workLock changes these.
	base, position := s.base, s.basePosition
	if base == nil && manifest.Checkpoint < position {
		return nil
	}
	part, references, err := fetchDescriptor(manifest, fetch)
	if err != nil {
		return err
	}
	loaded := &Contents{tail: part.tail}
	if manifest.Checkpoint < position {
		loaded.tail, part.headers = base.tail, nil
		for _, r := range base.runs {
			part.headers = append(part.headers, r.runHeader)
		}
	}
	for _, header := range part.headers {
		r := s.findRun(base, header)
		if r.isDamaged.Load() && references[header] != nil {
			if r, err = s.fetchRun(ctx, header, references[header], fetch); err != nil {
				return err
			}
		}
		loaded.runs = append(loaded.runs, r)
	}
	s.mutex.Lock()
	s.replaceBase(loaded, max(position, manifest.Checkpoint))
	s.mutex.Unlock()
	s.syncFiles(true)
	s.queued.Notify()
	return nil
}

// fetchDescriptor returns the descriptor of a part, and the chunks of each of its runs.
func fetchDescriptor(manifest *snapshot.Manifest, fetch ChunkFetcher) (descriptor, map[runHeader][]snapshot.ChunkReference, error) {
	if len(manifest.Chunks) == 0 || slices.ContainsFunc(manifest.Chunks, func(reference snapshot.ChunkReference) bool { return reference.RowCount != 1 }) {
		return descriptor{}, nil, fmt.Errorf("%w: a part of removed keys needs chunks of 1 row each", snapshot.ErrMalformed)
	}
	chunk, err := fetch(manifest.Chunks[0])
	if err != nil {
		return descriptor{}, nil, err
	}
	input := codec.NewReader(chunk.Rows[0].State)
	part, references, remaining := readDescriptor(&input), map[runHeader][]snapshot.ChunkReference{}, manifest.Chunks[1:]
	for _, header := range part.headers {
		if header.size == 0 || header.size > uint64(len(remaining))*pieceSize {
			input.Fail("%d chunks remain for a run of %d bytes", len(remaining), header.size)
			break
		}
		references[header], remaining = remaining[:header.getPieceCount()], remaining[header.getPieceCount():]
	}
	if err := input.Finish(); err != nil {
		return descriptor{}, nil, fmt.Errorf("%w: descriptor of removed keys: %w", snapshot.ErrMalformed, err)
	}
	return part, references, nil
}

// findRun returns the run with header from base, which may be nil, or else from its file.
func (s *Set) findRun(base *Contents, header runHeader) *run {
	if base != nil {
		if index := slices.IndexFunc(base.runs, func(r *run) bool { return r.runHeader == header }); index >= 0 {
			return base.runs[index]
		}
	}
	return s.store.openRun(header)
}

func (s *Set) fetchRun(ctx context.Context, header runHeader, references []snapshot.ChunkReference, fetch ChunkFetcher) (*run, error) {
	return s.store.createRun(ctx, func(output io.Writer) (runHeader, error) {
		hasher, size := sha256.New(), uint64(0)
		for _, reference := range references {
			chunk, err := fetch(reference)
			if err == nil {
				size += uint64(len(chunk.Rows[0].State))
				_, err = io.MultiWriter(output, hasher).Write(chunk.Rows[0].State)
			}
			if s.options.Yield(); err != nil {
				return header, err
			}
		}
		if digest := entry.Hash(hasher.Sum(nil)); digest != header.digest || size != header.size {
			return header, fmt.Errorf("%w: the chunks of run %s, of %d bytes, have digest %s and %d bytes", snapshot.ErrMalformed, header.digest, header.size, digest, size)
		}
		return header, nil
	})
}
