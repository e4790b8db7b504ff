package storage

import (
	"errors"
	"fmt"
	"sync/atomic"
)

// failingFileStore makes the first failed fsync permanent. The kernel may have
// dropped the pages, and would report a second fsync of them as a success.
type failingFileStore struct {
	FileStore
	failure atomic.Pointer[error]
}

// setFailure records a non-nil cause and returns the first failure, which wraps
// only ErrFailed: an fsync that failed with ENOSPC must not be retried as ErrNoSpace.
func (s *failingFileStore) setFailure(cause error) error {
	if cause != nil {
		failure := cause
		if !errors.Is(cause, ErrFailed) {
			failure = fmt.Errorf("%w: %s", ErrFailed, cause.Error())
		}
		s.failure.CompareAndSwap(nil, &failure)
	}
	return s.getFailure()
}

func (s *failingFileStore) getFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (s *failingFileStore) OpenForWrite(name string) (File, error) {
	if err := s.getFailure(); err != nil {
		return nil, err
	}
	file, err := s.FileStore.OpenForWrite(name)
	return failingFile{file, s}, err
}

func (s *failingFileStore) SyncDirectory(directory string) error {
	return s.setFailure(s.FileStore.SyncDirectory(directory))
}

type failingFile struct {
	File
	store *failingFileStore
}

func (f failingFile) Sync() error { return f.store.setFailure(f.File.Sync()) }
