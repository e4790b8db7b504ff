// Package rowfile keeps the records of a row store in shared memory, where they outlive the process.
//
// A directory holds three files. "blocks" is mapped, and is the store's memory. "commit" has the last
// commit, and the previous content of each record that has changed since. "attachment" has the caller's
// larger metadata. Nothing is synced: a commit authenticates the checksum of all its records, so a
// directory that is damaged, foreign or partly written back is refused. See journal/decisions/attached-rows.md.
package rowfile

import (
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

const (
	blocksName     = "blocks"
	commitName     = "commit"
	attachmentName = "attachment"

	// maxBlocksBytes and maxCommitBytes are the address ranges of the two mappings.
	maxBlocksBytes = min(64<<30, math.MaxInt/2+1)
	maxCommitBytes = maxBlocksBytes / 16
)

// ErrUnauthentic reports files that are not a commit under the given secret.
var ErrUnauthentic = errors.New("the rows in shared memory are damaged, or belong to another key, shard or view version")

// File is an open, locked directory. One goroutine at a time may use it, except where a method says otherwise.
type File struct {
	// OnFailure is called once if the shared memory is exhausted. The files are then deleted, and the allocated blocks stay usable.
	OnFailure func(error)
	// OnStep, if set, is called before and after each store that changes what Open recovers. Tests use it as a kill point.
	OnStep func()
	// Checksum must cover exactly the stored records at each Commit.
	Checksum Checksum

	directory      string
	lock           io.Closer
	blocks, commit mapping
	isRemoved      atomic.Bool

	// isAllocated has an element for each block of the file. None below firstFreeIndex is false.
	isAllocated    []bool
	firstFreeIndex int
	prepared       []preparedBlock
	// commitBytes is the allocated size of the commit file.
	commitBytes int
}

func openFiles(directory string, secret []byte, flags int) (*File, error) {
	lock, err := fileutil.Lock(filepath.Join(directory, lockName))
	if err != nil {
		return nil, err
	}
	f := &File{OnFailure: func(error) {}, directory: directory, lock: lock}
	if f.Checksum, err = newChecksum(secret, filepath.Base(directory)); err == nil {
		err = errors.Join(
			f.blocks.mapFile(filepath.Join(directory, blocksName), flags, maxBlocksBytes),
			f.commit.mapFile(filepath.Join(directory, commitName), flags, maxCommitBytes))
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// Close unmaps all blocks and unlocks the directory, which keeps the last commit.
func (f *File) Close() {
	f.releasePreparedBlocks()
	f.blocks.unmapFile()
	f.commit.unmapFile()
	f.lock.Close()
}

// Remove deletes the directory. The allocated blocks stay usable until Close. It is safe for concurrent use.
func (f *File) Remove() error {
	f.isRemoved.Store(true)
	return removeDirectory(f.directory)
}

// IsShared reports whether the commits of f, which may be nil, outlive the process. It is safe for concurrent use.
func (f *File) IsShared() bool { return f != nil && !f.isRemoved.Load() }

func (f *File) reportFailure(err error) {
	if f.IsShared() {
		f.OnFailure(errors.Join(err, f.Remove()))
	}
}

// WriteAttachment atomically replaces the result of ReadAttachment. It may be concurrent with the other methods.
func (f *File) WriteAttachment(data []byte) error {
	if !f.IsShared() {
		return nil
	}
	path, tag := filepath.Join(f.directory, attachmentName), f.NewChecksum().computeTag(attachmentDomain, data)
	if err := os.WriteFile(path+".new", append(tag[:], data...), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// ReadAttachment returns the authenticated data of the last WriteAttachment.
func (f *File) ReadAttachment() ([]byte, error) {
	data, err := os.ReadFile(filepath.Join(f.directory, attachmentName))
	if err != nil {
		return nil, err
	}
	if len(data) < tagSize || !f.Checksum.hasTag(attachmentDomain, data[tagSize:], data[:tagSize]) {
		return nil, ErrUnauthentic
	}
	return data[tagSize:], nil
}
