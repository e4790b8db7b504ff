package index

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

const diskFullRetryInterval = 100 * time.Millisecond

// spaceWaitingFileSystem retries operations that fail with a space error until they
// succeed, because Pebble cannot continue after a failed write to its log or manifest.
//
// Pebble would panic after any other failed write or sync, so only the Database learns of it. From then on, every
// modification by Pebble succeeds without effect: the files stay as after a crash at the failed call.
type spaceWaitingFileSystem struct {
	vfs.FS
	monitor *fileutil.WriteMonitor
	// failure ends, with the cause, at the first failed write or sync.
	failure context.Context
	fail    context.CancelCauseFunc

	mutex       sync.Mutex
	waiterCount int
	diskFull    chan struct{} // closed while waiterCount is positive
}

func newSpaceWaitingFileSystem(inner vfs.FS, monitor *fileutil.WriteMonitor) *spaceWaitingFileSystem {
	s := &spaceWaitingFileSystem{FS: inner, monitor: monitor, diskFull: make(chan struct{})}
	s.failure, s.fail = context.WithCancelCause(context.Background())
	return s
}

func (s *spaceWaitingFileSystem) hasFailed() bool { return s.failure.Err() != nil }

// runUnlessFailed makes an error of operation the cause of failure.
func (s *spaceWaitingFileSystem) runUnlessFailed(operation func() error) {
	if !s.hasFailed() {
		if err := operation(); err != nil {
			s.fail(err)
		}
	}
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
	err := s.monitor.RunWrite(operation)
	if !fileutil.IsSpaceError(err) {
		return err
	}
	s.addWaiters(1)
	defer s.addWaiters(-1)
	for fileutil.IsSpaceError(err) {
		time.Sleep(diskFullRetryInterval)
		err = s.monitor.RunWrite(operation)
	}
	return err
}

func (s *spaceWaitingFileSystem) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	if s.hasFailed() {
		open = func() (vfs.File, error) { return vfs.NewMem().Create("discarded", vfs.WriteCategoryUnspecified) }
	}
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

func (s *spaceWaitingFileSystem) OpenDir(name string) (vfs.File, error) {
	return s.openFile(func() (vfs.File, error) { return s.FS.OpenDir(name) })
}

func (s *spaceWaitingFileSystem) Rename(oldName, newName string) error {
	s.runUnlessFailed(func() error { return s.retry(func() error { return s.FS.Rename(oldName, newName) }) })
	return nil
}

func (s *spaceWaitingFileSystem) Remove(name string) error {
	if s.hasFailed() {
		return nil
	}
	return s.FS.Remove(name)
}

type spaceWaitingFile struct {
	vfs.File
	fileSystem *spaceWaitingFileSystem
}

func (f *spaceWaitingFile) Write(data []byte) (int, error) {
	writtenCount := 0
	f.fileSystem.runUnlessFailed(func() error {
		return f.fileSystem.retry(func() error {
			count, err := f.File.Write(data[writtenCount:])
			writtenCount += count
			return err
		})
	})
	return len(data), nil
}

func (f *spaceWaitingFile) Sync() error {
	f.fileSystem.runUnlessFailed(func() error { return f.fileSystem.monitor.RunWrite(f.File.Sync) })
	return nil
}

func (f *spaceWaitingFile) SyncData() error {
	f.fileSystem.runUnlessFailed(func() error { return f.fileSystem.monitor.RunWrite(f.File.SyncData) })
	return nil
}

func (f *spaceWaitingFile) SyncTo(length int64) (isFullSync bool, _ error) {
	f.fileSystem.runUnlessFailed(func() (err error) { isFullSync, err = f.File.SyncTo(length); return err })
	return isFullSync, nil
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

// runUntilDiskFull returns the result of operation, or an error as soon as a write
// fails or waits for disk space. In that case operation may continue in the background.
func (d *Database) runUntilDiskFull(operation func() error) error {
	if err := d.CheckSpace(); err != nil {
		return err
	}
	diskFull, result := d.getDiskFullChannel(), make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		if d.fileSystem.hasFailed() {
			return d.GetFailure()
		}
		return err
	case <-diskFull:
		return d.makeDiskFullError()
	case <-d.fileSystem.failure.Done():
		return d.GetFailure()
	}
}
