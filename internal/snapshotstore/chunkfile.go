package snapshotstore

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// stubChunkFile durably replaces the rows that erasures match, in the chunk file at path,
// by stubs. It reads only the key hashes of a chunk without a match. It removes
// a file that does not decode, since that may hold erased content too.
func stubChunkFile(path string, erasures *snapshot.Erasures) error {
	err := stubRows(path, erasures)
	if errors.Is(err, snapshot.ErrMalformed) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.Join(os.Remove(path), fileutil.SyncDirectory(filepath.Dir(path)))
	}
	return err
}

func stubRows(path string, erasures *snapshot.Erasures) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	filter, err := snapshot.ReadKeyFilter(file)
	if err != nil || !filter.MayMatch(erasures) {
		return err
	}
	chunk, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	stubbed, newStubCount, err := snapshot.StubChunk(chunk, erasures)
	if err != nil || newStubCount == 0 {
		return err
	}
	return fileutil.WriteFile(path, stubbed, 0o600)
}
