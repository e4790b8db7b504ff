package fileutil

import (
	"errors"
	"io/fs"
	"math"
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

// Lock is as on Unix. It locks the last possible byte, as bbolt does, so that the content stays accessible.
func Lock(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	lastByte := &windows.Overlapped{Offset: math.MaxUint32, OffsetHigh: math.MaxUint32}
	if err := windows.LockFileEx(windows.Handle(file.Fd()), windows.LOCKFILE_EXCLUSIVE_LOCK|windows.LOCKFILE_FAIL_IMMEDIATELY, 0, 1, 0, lastByte); err != nil {
		if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
			err = ErrLocked
		}
		return nil, errors.Join(&os.PathError{Op: "lock", Path: path, Err: err}, file.Close())
	}
	return file, nil
}
