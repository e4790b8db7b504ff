package storage

import (
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FileStore holds the segments, checkpoint states and state files of shards,
// under slash-separated names. Missing files are reported with fs.ErrNotExist.
type FileStore interface {
	OpenForRead(name string) (File, error)
	// OpenForWrite creates the file if it is missing, and keeps its content otherwise.
	OpenForWrite(name string) (File, error)
	// Truncate sets the size of a file. It is durable after the file's next Sync.
	Truncate(name string, size int64) error
	// Rename atomically replaces newName, which is in the directory of oldName.
	Rename(oldName, newName string) error
	// RemoveAll removes a file or a directory tree, if it exists.
	RemoveAll(name string) error
	List(directory string) ([]string, error)
	// CreateDirectory creates a directory, if it is missing.
	CreateDirectory(directory string) error
	// SyncDirectory makes creations, renames and removals in directory durable.
	SyncDirectory(directory string) error
}

// File is an open file of a FileStore.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	GetSize() (int64, error)
	Sync() error
	// WriteUncached is WriteAt for bytes beyond the end of the file that will not be
	// read soon. offset, and the address and length of data, are multiples of 4,096.
	WriteUncached(data []byte, offset int64) error
	// StartWriteback hints that the bytes written so far should go to the device before Sync.
	StartWriteback()
	// FreeIfRemoved hints that the blocks of a file whose last name is durably gone should be
	// freed in steps, and not all at once by Close. It does nothing to a file that has a name.
	FreeIfRemoved()
	// DropCache hints that the file will not be read soon.
	DropCache()
}

// localFileStore is a FileStore in a directory of a file system.
type localFileStore struct {
	fileSystem vfs.FS
	root       string
}

func (s localFileStore) getPath(name string) string {
	return filepath.Join(s.root, filepath.FromSlash(name))
}

func (s localFileStore) OpenForRead(name string) (File, error) {
	file, err := s.fileSystem.Open(s.getPath(name))
	return localFile{file}, err
}

func (s localFileStore) OpenForWrite(name string) (File, error) {
	file, err := s.fileSystem.OpenReadWrite(s.getPath(name), vfs.WriteCategoryUnspecified)
	return localFile{file}, err
}

func (s localFileStore) Truncate(name string, size int64) error {
	if s.fileSystem == vfs.Default {
		return os.Truncate(s.getPath(name), size)
	}
	// A vfs.FS in memory cannot truncate.
	data := make([]byte, size)
	if err := readOrZero(s, name, data, 0); err != nil {
		return err
	}
	file, err := createFile(s, name+temporarySuffix)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(data, 0); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := s.Rename(name+temporarySuffix, name); err != nil {
		return err
	}
	return syncParent(s, name)
}

func (s localFileStore) Rename(oldName, newName string) error {
	return s.fileSystem.Rename(s.getPath(oldName), s.getPath(newName))
}

func (s localFileStore) RemoveAll(name string) error { return s.fileSystem.RemoveAll(s.getPath(name)) }

func (s localFileStore) List(directory string) ([]string, error) {
	return s.fileSystem.List(s.getPath(directory))
}

func (s localFileStore) CreateDirectory(directory string) error {
	return s.fileSystem.MkdirAll(s.getPath(directory), 0o700)
}

func (s localFileStore) SyncDirectory(directory string) error {
	file, err := s.fileSystem.OpenDir(s.getPath(directory))
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}

type localFile struct{ vfs.File }

func (f localFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f localFile) Sync() error { return f.SyncData() }
