package logtest

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Writer signs entries for one log under one grant and stream. It is not safe for concurrent use.
type Writer struct {
	Log     *Log
	Grant   uint64
	Stream  uint8
	Signers []*entry.Signer

	saltCount int
}

// NewWriter returns a writer on stream 0 for any grant and signers, valid or not.
func (l *Log) NewWriter(grant uint64, signers ...*entry.Signer) *Writer {
	return &Writer{Log: l, Grant: grant, Signers: signers}
}

// AddWriter has the administrator grant permissions to NewSigner(subject).
func (l *Log) AddWriter(subject string, permissions entry.Permissions) *Writer {
	l.t.Helper()
	return l.Admin.Delegate(entry.Grant{Subject: subject, Permissions: permissions})
}

// Delegate appends a grant to NewSigner(grant.Subject) and returns the holder's writer.
func (w *Writer) Delegate(grant entry.Grant) *Writer {
	w.Log.t.Helper()
	signer := NewSigner(grant.Subject)
	grant.PublicKey = signer.GetPublicKey()
	return w.Log.NewWriter(w.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &grant}), signer)
}

// NewEvent returns an event with a salt that is deterministic and unique to the writer.
func (w *Writer) NewEvent(eventType, key, payload string) entry.Event {
	w.saltCount++
	salt := sha256.Sum256(fmt.Appendf(nil, "%d %d %d", w.Grant, w.Stream, w.saltCount))
	return entry.Event{Type: eventType, Key: []byte(key), Payload: []byte(payload), Salt: [16]byte(salt[:16])}
}

// Sign returns the encoding of e under the writer's grant and stream, without appending it. If
// e.Sequence is 0 it uses the stream's next sequence number in the log.
func (w *Writer) Sign(e entry.Entry) []byte {
	e.Grant, e.Stream = w.Grant, w.Stream
	if e.Sequence == 0 {
		w.Log.mutex.Lock()
		stream, _ := w.Log.verifier.GetStream(w.Grant, w.Stream)
		w.Log.mutex.Unlock()
		e.Sequence = stream.LastSequence + 1
	}
	for _, signer := range w.Signers {
		e.Sign(w.Log.ID, signer)
	}
	return e.Encode()
}

// AppendUnchecked signs and appends e, and returns its verdict, which may be a rejection.
func (w *Writer) AppendUnchecked(e entry.Entry) verifier.Verdict { return w.Log.AppendData(w.Sign(e)) }

// Append signs and appends e, and returns its position. It fails the test if e is rejected.
func (w *Writer) Append(e entry.Entry) uint64 {
	w.Log.t.Helper()
	return w.Log.requireAccepted(w.AppendUnchecked(e))
}

// AppendEvents appends one entry with the events.
func (w *Writer) AppendEvents(events ...entry.Event) uint64 {
	w.Log.t.Helper()
	return w.Append(entry.Entry{Kind: entry.KindEvents, Events: events})
}

// AppendEvent appends an entry with one event.
func (w *Writer) AppendEvent(eventType, key, payload string) uint64 {
	w.Log.t.Helper()
	return w.AppendEvents(w.NewEvent(eventType, key, payload))
}

// EraseKey appends a tombstone for all earlier events of key. Log.Compact removes the bodies.
func (w *Writer) EraseKey(key string) uint64 {
	w.Log.t.Helper()
	return w.EraseEvent(key, 0, 0)
}

// EraseEvent appends a tombstone for the event of key at (position, index).
func (w *Writer) EraseEvent(key string, position uint64, index int) uint64 {
	w.Log.t.Helper()
	target := entry.Target{KeyHash: entry.HashKey(w.Log.ID, []byte(key)), Position: position, Index: index}
	return w.Append(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{target}}})
}

// EraseThrough appends a tombstone for the events of key up to bound.
func (w *Writer) EraseThrough(key string, bound uint64, hasLinks bool) uint64 {
	w.Log.t.Helper()
	target := entry.Target{KeyHash: entry.HashKey(w.Log.ID, []byte(key)), Position: bound, Index: entry.BoundedIndex}
	return w.Append(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{target}, HasLinks: hasLinks}})
}

// Revoke appends a revocation of target's grant.
func (w *Writer) Revoke(target *Writer) uint64 {
	w.Log.t.Helper()
	return w.Append(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: target.Grant}})
}

// Rotate appends a rotation of target's grant to signer, with which target signs from then on.
func (w *Writer) Rotate(target *Writer, signer *entry.Signer) uint64 {
	w.Log.t.Helper()
	position := w.Append(entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Grant: target.Grant, PublicKey: signer.GetPublicKey()}})
	target.Signers = []*entry.Signer{signer}
	return position
}

// StartHoldRule appends the hold rule under the root keys, and gives its permission to the grants of writers.
func (l *Log) StartHoldRule(writers ...*Writer) uint64 {
	l.t.Helper()
	rule := new(entry.HoldRule)
	for _, writer := range writers {
		rule.Grants = append(rule.Grants, writer.Grant)
	}
	slices.Sort(rule.Grants)
	return l.Root.Append(entry.Entry{Kind: entry.KindHoldRule, HoldRule: rule})
}
