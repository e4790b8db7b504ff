package storage

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

// failingFileStore makes the first failed fsync permanent. The kernel may have
// dropped the pages, and would report a second fsync of them as a success.
type failingFileStore struct {
	FileStore
	failure atomic.Pointer[error]
	monitor fileutil.WriteMonitor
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

// runWrite monitors write, and reports an exceeded quota as ErrNoSpace too.
func (s *failingFileStore) runWrite(write func() error) error {
	err := s.monitor.RunWrite(write)
	if fileutil.IsSpaceError(err) && !errors.Is(err, ErrNoSpace) {
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	return err
}

func (s *failingFileStore) CreateDirectory(directory string) error {
	return s.runWrite(func() error { return s.FileStore.CreateDirectory(directory) })
}

func (s *failingFileStore) Rename(oldName, newName string) error {
	return s.runWrite(func() error { return s.FileStore.Rename(oldName, newName) })
}

func (s *failingFileStore) OpenForWrite(name string) (file File, err error) {
	if err := s.getFailure(); err != nil {
		return nil, err
	}
	err = s.runWrite(func() error {
		file, err = s.FileStore.OpenForWrite(name)
		return err
	})
	return failingFile{file, s}, err
}

func (s *failingFileStore) SyncDirectory(directory string) error {
	return s.setFailure(s.monitor.RunWrite(func() error { return s.FileStore.SyncDirectory(directory) }))
}

type failingFile struct {
	File
	store *failingFileStore
}

func (f failingFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.store.runWrite(func() error {
		count, err = f.File.WriteAt(data, offset)
		return err
	})
	return count, err
}

func (f failingFile) WriteUncached(data []byte, offset int64) error {
	return f.store.runWrite(func() error { return f.File.WriteUncached(data, offset) })
}

func (f failingFile) Sync() error { return f.store.setFailure(f.store.monitor.RunWrite(f.File.Sync)) }

// GetFailure returns an error that wraps ErrFailed once a write or sync of any file has failed.
func (s *Store) GetFailure() error { return cmp.Or(s.files.getFailure(), s.indexes.GetFailure()) }

// GetWriteMonitor returns the monitor of the writes to segments and indexes.
func (s *Store) GetWriteMonitor() *fileutil.WriteMonitor { return &s.files.monitor }
