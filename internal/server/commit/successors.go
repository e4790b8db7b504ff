package commit

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// successorFilter recognizes the entries that a writer had pipelined behind one that was refused
// for overload. They would be checked and replicated only to be rejected for a sequence gap, so an
// overloaded shard would spend its capacity on entries that cannot be saved.
type successorFilter struct {
	grant, sequence uint64
	stream          uint8
	// expiresAt ends the filter even if the refused entry is resent over another connection. It is
	// zero while the filter is inactive.
	expiresAt time.Time
}

// recordRefusal starts to filter the successors of an encoded entry, unless it is one itself.
func (f *successorFilter) recordRefusal(data []byte, now time.Time) {
	if now.Before(f.expiresAt) {
		return
	}
	if header, err := entry.DecodeHeader(data); err == nil {
		*f = successorFilter{grant: header.Grant, stream: header.Stream, sequence: header.Sequence, expiresAt: now.Add(maxQueueDelay)}
	}
}

// isSuccessor reports whether an encoded entry follows the refused one. The resent entry, or an
// earlier one of its stream, ends the filter.
func (f *successorFilter) isSuccessor(data []byte, now time.Time) bool {
	if !now.Before(f.expiresAt) {
		return false
	}
	header, err := entry.DecodeHeader(data)
	if err != nil || header.Grant != f.grant || header.Stream != f.stream {
		return false
	}
	if header.Sequence <= f.sequence {
		f.expiresAt = time.Time{}
	}
	return header.Sequence > f.sequence
}
