// Package fileutil writes files so that they survive a power loss whole or not at all.
package fileutil

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// WriteFile replaces the file at path atomically, and returns once the data and
// the directory entry are durable. A crash can leave a temporary file, whose
// name starts with a dot, in the same directory.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	directory := filepath.Dir(path)
	if err := replaceFile(path, data, mode); err != nil {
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

// RetryInNewDirectory calls write, which creates the file at path. If the file's directory, which the
// process owns, was deleted, it creates that and calls write again.
func RetryInNewDirectory(path string, write func() error) error {
	if err := write(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return write()
}

// WriteOwnFile is WriteFile with RetryInNewDirectory.
func WriteOwnFile(path string, data []byte, mode fs.FileMode) error {
	return RetryInNewDirectory(path, func() error { return WriteFile(path, data, mode) })
}
