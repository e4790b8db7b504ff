package rowfile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

const (
	// DefaultRoot is the shared memory of Linux.
	DefaultRoot = "/dev/shm"

	ownerName = "owner"
	lockName  = "lock"
)

// Location names the File of one shard. The File exists for as long as the reference file has the path of
// its directory, and the directory's owner file has a path of that file. So a cache directory that is
// emptied, moved or copied has no File.
type Location struct {
	// Root is a directory in shared memory. It has a subdirectory for each user.
	Root string
	// ReferencePath is an absolute path in the cache directory.
	ReferencePath string
	// Secret authenticates the content.
	Secret []byte
}

func getUserDirectory(root string) string {
	return filepath.Join(root, fmt.Sprint("chainlog-", os.Geteuid()))
}

// checkUserDirectory fails if another user controls the directory, which anyone can create in /dev/shm.
func checkUserDirectory(root string) error {
	info, err := os.Lstat(getUserDirectory(root))
	if err != nil {
		return err
	}
	if !info.IsDir() || info.Mode().Perm()&0o077 != 0 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return fmt.Errorf("%s must be a directory of user %d with mode 0700", getUserDirectory(root), os.Geteuid())
	}
	return nil
}

// readReference returns the directory that the reference file names, and its Root.
func (l Location) readReference() (directory, root string, _ error) {
	reference, err := os.ReadFile(l.ReferencePath)
	return string(reference), filepath.Dir(filepath.Dir(string(reference))), err
}

// FindDirectory returns the directory of the File, which may be in an earlier Root. Without one, the error is fs.ErrNotExist.
func (l Location) FindDirectory() (string, error) {
	directory, root, err := l.readReference()
	if err != nil {
		return "", err
	} else if filepath.Dir(directory) != getUserDirectory(root) {
		return "", fs.ErrNotExist
	}
	if err := checkUserDirectory(root); err != nil {
		return "", err
	}
	owner, err := os.ReadFile(filepath.Join(directory, ownerName))
	if err == nil && !isSamePath(string(owner), l.ReferencePath) {
		err = fs.ErrNotExist
	}
	return directory, err
}

// isSamePath compares the parent directories, since a copy of a cache directory may consist of hard links.
func isSamePath(first, second string) bool {
	firstParent, firstErr := os.Stat(filepath.Dir(first))
	secondParent, secondErr := os.Stat(filepath.Dir(second))
	return firstErr == nil && secondErr == nil && os.SameFile(firstParent, secondParent) && filepath.Base(first) == filepath.Base(second)
}

// FindForeignDirectory returns the directory that the reference file names, if it may
// exist and Remove cannot delete it, because another user controls its parent.
func (l Location) FindForeignDirectory() (_ string, isFound bool) {
	directory, root, err := l.readReference()
	if err != nil || !filepath.IsAbs(directory) || filepath.Dir(directory) == getUserDirectory(root) && checkUserDirectory(root) == nil {
		return "", false
	}
	_, err = os.Lstat(directory)
	return directory, !errors.Is(err, fs.ErrNotExist)
}

// writeOwner atomically makes ReferencePath the owner of directory.
func (l Location) writeOwner(directory string) error {
	path := filepath.Join(directory, ownerName)
	if err := os.WriteFile(path+".new", []byte(l.ReferencePath), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// Create replaces the File by one that has no record and zero metadata.
func (l Location) Create() (_ *File, err error) {
	if err := l.Remove(); err != nil {
		return nil, err
	}
	if err := os.Mkdir(getUserDirectory(l.Root), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := checkUserDirectory(l.Root); err != nil {
		return nil, err
	}
	directory := filepath.Join(getUserDirectory(l.Root), rand.Text())
	defer func() {
		if err != nil {
			err = errors.Join(err, removeDirectory(directory))
		}
	}()
	// The reference precedes the owner file, so RemoveOrphans never takes the directory for an orphan.
	if err := errors.Join(os.WriteFile(l.ReferencePath, []byte(directory), 0o600), os.Mkdir(directory, 0o700), l.writeOwner(directory)); err != nil {
		return nil, err
	}
	f, err := openFiles(directory, l.Secret, os.O_CREATE|os.O_EXCL)
	if err != nil {
		return nil, err
	}
	if err := f.growCommitFile(undoOffset); err != nil {
		f.Close()
		return nil, err
	}
	f.Commit(Metadata{})
	return f, nil
}

// Open locks the File and undoes the changes since its last commit. Without a File in Root, the error is fs.ErrNotExist.
func (l Location) Open() (*File, error) {
	directory, err := l.FindDirectory()
	if err != nil {
		return nil, err
	} else if filepath.Dir(directory) != getUserDirectory(l.Root) {
		return nil, fs.ErrNotExist
	}
	f, err := openFiles(directory, l.Secret, 0)
	if err != nil {
		return nil, err
	}
	size, err := f.blocks.getFileSize()
	if err == nil {
		err = f.undoChanges(size)
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	// The cache directory may have another path now. After a failure, the earlier path still owns the directory.
	_ = l.writeOwner(directory)
	f.isAllocated = make([]bool, size/blockSize)
	return f, nil
}

// Remove deletes the File, if there is one.
func (l Location) Remove() (err error) {
	if directory, findErr := l.FindDirectory(); findErr == nil {
		err = removeDirectory(directory)
	} else if directory, root, readErr := l.readReference(); readErr == nil && filepath.Dir(directory) == getUserDirectory(root) && checkUserDirectory(root) == nil {
		// The cache directory was moved here, or it is a copy and the original still owns the File.
		err = removeIfOrphan(directory)
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(l.ReferencePath)
}

// ReplaceWith deletes the File, and takes over that of source if there is one. The latter may be open.
func (l Location) ReplaceWith(source Location) error {
	if err := l.Remove(); err != nil {
		return err
	}
	if directory, err := source.FindDirectory(); err == nil {
		// After a kill, the owner file decides which of the two references counts.
		if err := os.WriteFile(l.ReferencePath, []byte(directory), 0o600); err != nil {
			return err
		} else if err := l.writeOwner(directory); err != nil {
			return err
		}
	}
	return source.Remove()
}

// removeDirectory deletes the content before the owner file, so that RemoveOrphans finds what a kill leaves.
func removeDirectory(directory string) error {
	return errors.Join(os.RemoveAll(filepath.Join(directory, commitName)), os.RemoveAll(filepath.Join(directory, blocksName)), os.RemoveAll(directory))
}

// RemoveOrphans deletes each of the user's Files in root that is not open and has lost its reference file.
func RemoveOrphans(root string) (err error) {
	if checkUserDirectory(root) != nil {
		return nil //nolint:nilerr // Create puts no File there.
	}
	children, err := os.ReadDir(getUserDirectory(root))
	for _, child := range children {
		err = errors.Join(err, removeIfOrphan(filepath.Join(getUserDirectory(root), child.Name())))
	}
	return err
}

// removeIfOrphan deletes a File that is not open and has lost its reference file.
func removeIfOrphan(directory string) (err error) {
	if !isOrphan(directory) {
		return nil
	}
	if lock, lockErr := fileutil.Lock(filepath.Join(directory, lockName)); lockErr == nil {
		// After ENOTEMPTY, a concurrent call has created the lock file again, and that call deletes the directory.
		if removeErr := removeDirectory(directory); !errors.Is(removeErr, syscall.ENOTEMPTY) {
			err = removeErr
		}
		err = errors.Join(err, lock.Close())
	}
	return err
}

func isOrphan(directory string) bool {
	owner, err := os.ReadFile(filepath.Join(directory, ownerName))
	if err != nil || len(owner) == 0 {
		return false
	}
	reference, err := os.ReadFile(string(owner))
	return errors.Is(err, fs.ErrNotExist) || err == nil && string(reference) != directory
}
