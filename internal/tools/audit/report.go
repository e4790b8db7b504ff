package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// maxFailures bounds the failures that a report lists. The counts are always complete.
const maxFailures = 100

// Counts puts each audited entry into exactly one of five classes.
type Counts struct {
	// VerifiedCount counts accepted entries without a stub.
	VerifiedCount uint64 `json:"verified_count"`
	// ErasedCount counts accepted entries with stubs, each covered by its tombstone.
	ErasedCount uint64 `json:"erased_count"`
	// RejectedCount counts invalid entries under a validly signed head.
	RejectedCount uint64 `json:"rejected_count"`
	// TamperedCount counts the entries at which the data stopped matching the signed history.
	TamperedCount uint64 `json:"tampered_count"`
	// UnavailableCount counts entries that could not be read, or that lie between a tampered
	// entry's page and the next starting point.
	UnavailableCount uint64 `json:"unavailable_count"`

	// EventCount counts the events of accepted entries, and ErasedEventCount the stubs among them.
	EventCount       uint64 `json:"event_count"`
	ErasedEventCount uint64 `json:"erased_event_count"`
}

// Failure is a problem at one position.
type Failure struct {
	Position uint64     `json:"position"`
	Code     entry.Code `json:"code"`
	Message  string     `json:"message"`
}

// Error returns the position, the code and the message.
func (f *Failure) Error() string {
	return fmt.Sprintf("position %d: %s: %s", f.Position, f.Code, f.Message)
}

// Unwrap gives the failure its code.
func (f *Failure) Unwrap() error {
	return entry.Errorf(f.Code, "position %d: %s", f.Position, f.Message)
}

// newFailure returns cause as a Failure, at position unless it already has one.
func newFailure(position uint64, cause error) *Failure {
	if failure, hasPosition := errors.AsType[*Failure](cause); hasPosition {
		return failure
	}
	coded := entry.AsError(cause)
	return &Failure{Position: position, Code: coded.Code, Message: coded.Message}
}

// Findings are the counts and failures of a range of positions.
type Findings struct {
	Counts
	// Retention has each policy that was set or applied, in order.
	Retention []PolicyErasure `json:"retention,omitempty"`
	// Failures are those at the lowest positions, in ascending order.
	Failures []Failure `json:"failures,omitempty"`
}

// isComplete reports whether every entry and head was matched to one signed history. A rejected entry
// is part of that history, so it is the only failure that every rerun repeats.
func (f *Findings) isComplete() bool {
	return f.TamperedCount+f.UnavailableCount == 0 &&
		!slices.ContainsFunc(f.Failures, func(failure Failure) bool { return failure.Code != entry.CodeRejectedEntry })
}

func (f *Findings) clone() Findings {
	return Findings{f.Counts, slices.Clone(f.Retention), slices.Clone(f.Failures)}
}

func (f *Findings) addFailure(failure *Failure) {
	index, _ := slices.BinarySearchFunc(f.Failures, failure.Position+1, func(listed Failure, position uint64) int {
		return cmp.Compare(listed.Position, position)
	})
	f.Failures = slices.Insert(f.Failures, index, *failure)
	f.Failures = f.Failures[:min(len(f.Failures), maxFailures)]
}

func (f *Findings) add(other Findings) {
	f.VerifiedCount += other.VerifiedCount
	f.ErasedCount += other.ErasedCount
	f.RejectedCount += other.RejectedCount
	f.TamperedCount += other.TamperedCount
	f.UnavailableCount += other.UnavailableCount
	f.EventCount += other.EventCount
	f.ErasedEventCount += other.ErasedEventCount
	for _, erasure := range other.Retention {
		f.addPolicyErasure(erasure)
	}
	for i := range other.Failures {
		f.addFailure(&other.Failures[i])
	}
}

// Report is the result of an audit.
type Report struct {
	Shard         entry.ShardName `json:"shard"`
	FirstPosition uint64          `json:"first_position"`
	LastPosition  uint64          `json:"last_position"`
	Findings
	// Head is the signed head at LastPosition. Keep it for the next audit.
	Head proof.Head `json:"head"`
}

// GetFirstFailure returns nil if the audit passed. Otherwise it returns the first integrity failure,
// or the first unavailable position if there is none.
func (r *Report) GetFirstFailure() *Failure {
	if len(r.Failures) == 0 {
		return nil
	}
	index := slices.IndexFunc(r.Failures, func(failure Failure) bool { return failure.Code.IsIntegrityFailure() })
	return &r.Failures[max(index, 0)]
}

// GetError returns GetFirstFailure as a coded error.
func (r *Report) GetError() error {
	failure := r.GetFirstFailure()
	if failure == nil {
		return nil
	}
	return entry.Errorf(failure.Code, "audit of %s failed at position %d: %s", r.Shard, failure.Position, failure.Message)
}
