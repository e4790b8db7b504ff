// Package fileutil writes files so that they survive a power loss whole or not at all.
package fileutil

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// ErrLocked reports that another process holds a lock.
var ErrLocked = errors.New("locked by another process")

// WriteFile replaces the file at path atomically, and returns once the data and
// the directory entry are durable. A crash can leave a temporary file, whose
// name starts with a dot, in the same directory.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	directory := filepath.Dir(path)
	if err := renameio.WriteFile(path, data, mode, renameio.WithTempDir(directory), renameio.IgnoreUmask()); err != nil {
		return err
	}
	return SyncDirectory(directory)
}

// WriteJSON is WriteFile for value as indented JSON, with a final newline.
func WriteJSON(path string, value any, mode fs.FileMode) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(path, append(data, '\n'), mode)
}

// SyncDirectory makes the creations, renames and removals in a directory durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

// CreateDirectory durably creates path and its missing parents with mode 0700.
func CreateDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDirectory(parent)
}

// Lock takes an exclusive lock on the file at path, which it creates. The lock
// ends when the returned file is closed or the process exits. If the lock is
// held, the error wraps ErrLocked.
func Lock(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return file, nil
}
