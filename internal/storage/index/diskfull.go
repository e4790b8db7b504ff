package index

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const diskFullRetryInterval = 100 * time.Millisecond

// spaceWaitingFileSystem retries operations that fail with ENOSPC until they
// succeed, because Pebble cannot continue after a failed write to its log or manifest.
type spaceWaitingFileSystem struct {
	vfs.FS

	mutex       sync.Mutex
	waiterCount int
	diskFull    chan struct{} // closed while waiterCount is positive
}

func newSpaceWaitingFileSystem(inner vfs.FS) *spaceWaitingFileSystem {
	return &spaceWaitingFileSystem{FS: inner, diskFull: make(chan struct{})}
}

func (s *spaceWaitingFileSystem) addWaiters(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waiterCount == 0 {
		close(s.diskFull)
	}
	if s.waiterCount += count; s.waiterCount == 0 {
		s.diskFull = make(chan struct{})
	}
}

func (s *spaceWaitingFileSystem) retry(operation func() error) error {
	err := operation()
	if !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	s.addWaiters(1)
	defer s.addWaiters(-1)
	for errors.Is(err, syscall.ENOSPC) {
		time.Sleep(diskFullRetryInterval)
		err = operation()
	}
	return err
}

func (s *spaceWaitingFileSystem) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if err := s.retry(func() (err error) { file, err = open(); return err }); err != nil {
		return nil, err
	}
	return &spaceWaitingFile{file, s}, nil
}

func (s *spaceWaitingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return s.openFile(func() (vfs.File, error) { return s.FS.Create(name, category) })
}

func (s *spaceWaitingFileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return s.openFile(func() (vfs.File, error) { return s.FS.ReuseForWrite(oldName, newName, category) })
}

func (s *spaceWaitingFileSystem) Rename(oldName, newName string) error {
	return s.retry(func() error { return s.FS.Rename(oldName, newName) })
}

type spaceWaitingFile struct {
	vfs.File
	fileSystem *spaceWaitingFileSystem
}

func (f *spaceWaitingFile) Write(data []byte) (writtenCount int, err error) {
	err = f.fileSystem.retry(func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return err
	})
	return writtenCount, err
}

// Preallocate does nothing: it is only a hint, and it would reserve megabytes for an idle node.
func (f *spaceWaitingFile) Preallocate(_, _ int64) error { return nil }

func (d *Database) getDiskFullChannel() <-chan struct{} {
	d.fileSystem.mutex.Lock()
	defer d.fileSystem.mutex.Unlock()
	return d.fileSystem.diskFull
}

// CheckSpace returns an error that wraps ENOSPC while a write waits for disk space.
func (d *Database) CheckSpace() error {
	select {
	case <-d.getDiskFullChannel():
		return d.makeDiskFullError()
	default:
		return nil
	}
}

func (d *Database) makeDiskFullError() error {
	return fmt.Errorf("write the index database %s: %w", d.directory, syscall.ENOSPC)
}

// runUntilDiskFull returns the result of operation, or ENOSPC as soon as a write
// waits for disk space. In that case operation may continue in the background.
func (d *Database) runUntilDiskFull(operation func() error) error {
	if err := d.CheckSpace(); err != nil {
		return err
	}
	diskFull, result := d.getDiskFullChannel(), make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return err
	case <-diskFull:
		return d.makeDiskFullError()
	}
}
