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

// errStoredAsRejected stands for the reason of a rejection, which the files do not keep.
var errStoredAsRejected = entry.Errorf(entry.CodeRejectedEntry, "the entry is stored as rejected")
