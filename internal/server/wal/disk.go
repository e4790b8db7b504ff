package wal

import (
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

// SimulateWrite follows each synced write, and gets its size. Only a simulation replaces it, to delay the write.
var SimulateWrite = func(int64) {}

// disk is the log's directory. Tests substitute one that fails and loses unsynced writes.
type disk interface {
	listFiles() ([]string, error)
	readFile(name string) ([]byte, error)
	// openFile opens name for block-aligned writes, and creates it if it is missing.
	openFile(name string) (diskFile, error)
	renameFile(oldName, newName string) error
	removeFile(name string) error
	syncDirectory() error
	getFreeBytes() (int64, error)
}

type diskFile interface {
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	syncData() error
}

// systemDisk is the path of a directory of the operating system.
type systemDisk string

type systemFile struct{ *os.File }

func (d systemDisk) getPath(name string) string { return filepath.Join(string(d), name) }

func (d systemDisk) listFiles() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

func (d systemDisk) readFile(name string) ([]byte, error) { return os.ReadFile(d.getPath(name)) }

func (d systemDisk) openFile(name string) (diskFile, error) {
	file, err := openForWriting(d.getPath(name))
	if err != nil {
		return nil, err
	}
	return systemFile{file}, nil
}

func (d systemDisk) renameFile(oldName, newName string) error {
	return os.Rename(d.getPath(oldName), d.getPath(newName))
}

func (d systemDisk) removeFile(name string) error { return os.Remove(d.getPath(name)) }

func (d systemDisk) syncDirectory() error { return fileutil.SyncDirectory(string(d)) }

func (d systemDisk) getFreeBytes() (int64, error) { return fileutil.GetFreeBytes(string(d)) }

// waitingDisk waits for a free descriptor.
type waitingDisk struct{ disk }

func (d waitingDisk) openFile(name string) (file diskFile, err error) {
	err = fileutil.RetryWithoutDescriptors(func() error {
		file, err = d.disk.openFile(name)
		return err
	})
	return file, err
}

func (d waitingDisk) syncDirectory() error {
	return fileutil.RetryWithoutDescriptors(d.disk.syncDirectory)
}

// truncateFile durably cuts file at its endOffset.
func truncateFile(d disk, file logFile) error {
	handle, err := d.openFile(file.name.String())
	if err != nil {
		return err
	}
	defer func() { _ = handle.Close() }()
	if err := shrinkFile(handle, file.size, file.endOffset); err != nil {
		return err
	}
	return handle.syncData()
}

// shrinkFile frees the blocks from size down to newSize in steps, and leaves the device idle for as
// long as each step took. A file system that discards freed blocks keeps the device from syncing
// meanwhile: 17 ms for 64 MiB at once.
func shrinkFile(handle diskFile, size, newSize int64) error {
	const stepBytes = 2 << 20
	for {
		startTime := time.Now()
		size = max(size-stepBytes, newSize)
		if err := handle.Truncate(size); err != nil || size == newSize {
			return err
		}
		time.Sleep(time.Since(startTime))
	}
}
