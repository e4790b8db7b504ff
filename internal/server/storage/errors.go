package storage

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
)

var (
	// ErrNotStored means that an answer needs positions that this replica does not
	// hold: above GetPosition, or below GetFirstPosition. Another replica may hold them.
	ErrNotStored = errors.New("not stored on this replica")
	// ErrWrongShard means that a shard's directory holds another shard of that name.
	ErrWrongShard = errors.New("another shard has this name")
	// ErrNoSpace means that the disk is full. Nothing is lost, and the operation
	// can be repeated when there is space.
	ErrNoSpace error = syscall.ENOSPC
	// ErrFailed means that a write or fsync failed, so the content of the files is
	// unknown. The store accepts no more writes; the process must restart and recover.
	ErrFailed = index.ErrFailed
	// ErrClosed means that the shard was closed, or replaced its files during the call.
	ErrClosed = index.ErrClosed
)

// Range is the positions From to To, inclusive.
type Range struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}

// CorruptionError reports stored bytes that are missing or fail their checksum.
type CorruptionError struct {
	File string
	// Position is the first record that is affected, or 0 if File holds no records.
	Position uint64
	Reason   string
}

func (e *CorruptionError) Error() string {
	if e.Position == 0 {
		return fmt.Sprintf("file %s is corrupt: %s", e.File, e.Reason)
	}
	return fmt.Sprintf("file %s is corrupt at position %d: %s", e.File, e.Position, e.Reason)
}

// IsCorruption reports whether err wraps a *CorruptionError.
func IsCorruption(err error) bool {
	_, isCorrupt := errors.AsType[*CorruptionError](err)
	return isCorrupt
}

// ReadError reports a read that failed with EIO. The stored bytes may be intact, so only a verified
// copy may replace them.
type ReadError struct {
	File string
	// Position is the first record that may be affected, or 0 if File holds no records.
	Position uint64
	Err      error
}

func (e *ReadError) Error() string { return fmt.Sprintf("read file %s: %v", e.File, e.Err) }

func (e *ReadError) Unwrap() error { return e.Err }

// wrapReadError returns a *ReadError if err is EIO, and otherwise err.
func wrapReadError(err error, name string, position uint64) error {
	if errors.Is(err, syscall.EIO) {
		return &ReadError{File: name, Position: position, Err: syscall.EIO}
	}
	return err
}

// FindDamage returns the Position of the *CorruptionError or *ReadError in err. Scrub and Repair handle both.
func FindDamage(err error) (position uint64, isFound bool) {
	if corruption, isCorrupt := errors.AsType[*CorruptionError](err); isCorrupt {
		return corruption.Position, true
	}
	if failure, hasFailed := errors.AsType[*ReadError](err); hasFailed {
		return failure.Position, true
	}
	return 0, false
}

func isDamage(err error) bool {
	_, isFound := FindDamage(err)
	return isFound
}

// errStoredAsRejected stands for the reason of a rejection, which the files do not keep.
var errStoredAsRejected = entry.Errorf(entry.CodeRejectedEntry, "the entry is stored as rejected")
