package fileutil

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

// replaceFile ignores the mode: the file inherits its directory's access control list.
func replaceFile(path string, data []byte, _ fs.FileMode) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	_, writeErr := file.Write(data)
	source, sourceErr := windows.UTF16PtrFromString(file.Name())
	target, targetErr := windows.UTF16PtrFromString(path)
	if err = errors.Join(writeErr, file.Sync(), file.Close(), sourceErr, targetErr); err == nil {
		err = windows.MoveFileEx(source, target, windows.MOVEFILE_REPLACE_EXISTING|windows.MOVEFILE_WRITE_THROUGH)
	}
	if err != nil {
		return &os.PathError{Op: "replace", Path: path, Err: errors.Join(err, os.Remove(file.Name()))}
	}
	return nil
}

// SyncDirectory does nothing, because os.File cannot sync a directory on Windows.
func SyncDirectory(string) error { return nil }
