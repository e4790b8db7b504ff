package snapshotstore

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// isDamage reports whether err means that a file's content is wrong or unreadable.
func isDamage(err error) bool {
	return errors.Is(err, snapshot.ErrMalformed) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.EIO)
}

// readVerifiedChunk returns the content of a chunk file, which must have the expected hash.
func readVerifiedChunk(path string, expected entry.Hash) (*snapshot.Chunk, []byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	chunk, err := snapshot.DecodeChunk(data)
	if err == nil && chunk.Hash != expected {
		err = fmt.Errorf("%w: chunk %s has hash %s", snapshot.ErrMalformed, expected, chunk.Hash)
	}
	return chunk, data, err
}

func removeDurably(path string) error {
	return errors.Join(os.Remove(path), fileutil.SyncDirectory(filepath.Dir(path)))
}

// stubChunkFile durably replaces the rows of a chunk that erasures match by stubs. It removes a
// damaged file, since that may hold an erased row under another key hash.
func (s *shardStore) stubChunkFile(hash entry.Hash, erasures *snapshot.Erasures) error {
	path := s.getChunkPath(hash)
	err := s.stubRows(path, hash, erasures)
	if isDamage(err) {
		return removeDurably(path)
	}
	return err
}

// stubRows reads only the key hashes of a chunk without a match, once it has verified them.
func (s *shardStore) stubRows(path string, hash entry.Hash, erasures *snapshot.Erasures) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	filter, checksum, err := readKeyFilter(file)
	if expected, isVerified := s.filterChecksums[hash]; err != nil || isVerified && checksum == expected && !filter.MayMatch(erasures) {
		return err
	}
	_, chunk, err := readVerifiedChunk(path, hash)
	if err != nil {
		return err
	}
	_, s.filterChecksums[hash], _ = readKeyFilter(bytes.NewReader(chunk)) // The chunk has decoded.
	stubbed, newStubCount, err := snapshot.StubChunk(chunk, erasures)
	if err != nil || newStubCount == 0 {
		return err
	}
	return fileutil.WriteFile(path, stubbed, 0o600)
}

func readKeyFilter(chunk io.Reader) (snapshot.KeyFilter, uint32, error) {
	hasher := crc32.NewIEEE()
	filter, err := snapshot.ReadKeyFilter(io.TeeReader(chunk, hasher))
	return filter, hasher.Sum32(), err
}
