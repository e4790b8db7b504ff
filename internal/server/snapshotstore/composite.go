package snapshotstore

import (
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// compositeChunk stands for a chunk that has no file of its own. Its rows are in layers: ordinary
// chunk files, which hold a base and the deltas since. It has no erasable content itself.
type compositeChunk struct {
	Layers []layerSelection `json:"layers"`
}

type layerSelection struct {
	Hash entry.Hash `json:"hash"`
	// Rows is a big-endian integer with one bit set for the index of each selected row.
	Rows []byte `json:"rows"`
}

func readComposite(path string) (composite compositeChunk, _ error) {
	data, err := os.ReadFile(path)
	if err == nil && fileutil.DecodeCheckedJSON(data, &composite) != nil {
		return compositeChunk{}, snapshot.ErrMalformed
	}
	return composite, err
}

func (s *shardStore) getCompositePath(hash entry.Hash) string {
	return filepath.Join(s.directory, compositeDirectoryName, hash.String())
}

func (s *shardStore) getComposite(hash entry.Hash) (compositeChunk, bool) {
	value, found := s.composites.Load(hash)
	composite, _ := value.(compositeChunk)
	return composite, found
}

// addFileHashes adds the chunks of manifest and their layers to hashes.
func (s *shardStore) addFileHashes(hashes map[entry.Hash]struct{}, manifest *storedManifest) {
	for hash := range manifest.chunkPages {
		hashes[hash] = struct{}{}
		composite, _ := s.getComposite(hash)
		for _, layer := range composite.Layers {
			hashes[layer.Hash] = struct{}{}
		}
	}
}

func (s *shardStore) hasChunkFile(hash entry.Hash) bool {
	_, err := os.Stat(s.getChunkPath(hash))
	_, isUnreadable := s.unreadableChunks.Load(hash)
	return err == nil && !isUnreadable
}

func (s *shardStore) hasChunk(hash entry.Hash) bool {
	composite, isComposite := s.getComposite(hash)
	return s.hasChunkFile(hash) ||
		isComposite && !slices.ContainsFunc(composite.Layers, func(layer layerSelection) bool { return !s.hasChunkFile(layer.Hash) })
}

// readChunk returns the encoding of a chunk. One that cannot be assembled does not exist.
func (s *shardStore) readChunk(hash entry.Hash) ([]byte, error) {
	_, data, err := s.readChunkFile(hash)
	if !errors.Is(err, fs.ErrNotExist) {
		return data, err
	}
	composite, isLoaded := s.getComposite(hash)
	if !isLoaded {
		// The file may have been unreadable at the start.
		var readErr error
		if composite, readErr = readComposite(s.getCompositePath(hash)); readErr != nil {
			return nil, err
		}
	}
	var rows []snapshot.RowReference
	for _, selection := range composite.Layers {
		layer, _, err := s.readChunkFile(selection.Hash)
		if err != nil {
			return nil, err
		}
		selected := new(big.Int).SetBytes(selection.Rows)
		for index := range layer.Rows {
			if selected.Bit(index) == 1 {
				rows = append(rows, snapshot.RowReference{Chunk: layer, Index: index})
			}
		}
	}
	chunk, err := snapshot.AssembleChunk(rows)
	if err != nil {
		return nil, err
	}
	return chunk.Encode(), nil
}

// readChunkFile removes a damaged file, so that the chunks that need it count as missing and are stored again.
func (s *shardStore) readChunkFile(hash entry.Hash) (*snapshot.Chunk, []byte, error) {
	chunk, data, err := readVerifiedChunk(s.getChunkPath(hash), hash)
	if errors.Is(err, syscall.EIO) {
		s.unreadableChunks.Store(hash, nil)
		return nil, nil, fmt.Errorf("%w: %w", fs.ErrNotExist, err)
	}
	if s.unreadableChunks.Delete(hash); isDamage(err) {
		return nil, nil, errors.Join(fmt.Errorf("%w: %w", fs.ErrNotExist, err), removeDurably(s.getChunkPath(hash)))
	}
	return chunk, data, err
}
