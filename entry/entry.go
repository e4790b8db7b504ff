// Package entry defines the signed entries of a shard: their canonical encoding, hashes and
// signatures, and the error codes of the whole system. It performs no I/O. docs/reference/format.md is the
// specification.
package entry

import (
	"crypto/rand"
	"fmt"
)

// FormatVersion is the first byte of every encoded entry.
const FormatVersion = 1

// Limits of the format.
const (
	// MaxEntryBytes limits an encoded entry, not counting its stubs.
	MaxEntryBytes = 1 << 20
	// MaxEncodedBytes limits an encoded entry with its stubs, which can be longer than the bodies
	// that they replace.
	MaxEncodedBytes = MaxEntryBytes + MaxEvents*maxStubBytes
	MaxEvents       = 1000 // events in one entry
	MaxKeyBytes     = 1024 // an event's key
	MaxTypeBytes    = 128  // an event's type, or a grant's type prefix
	MaxTargets      = 1000 // targets in one tombstone
	MaxChanges      = 1000 // registry changes in one entry
	MaxRootKeys     = 16   // root keys, and signatures on one entry
	MaxTypePrefixes = 64   // type prefixes in one grant
	MaxTextBytes    = 256  // a subject, name, address or URL
	MaxDepth        = 32   // a grant's remaining delegation depth
	MaxReplicas     = 7    // nodes in one replica set

	maxStubBytes = 10 + 16 + 32
)

// RootGrant is the value of Entry.Grant for an entry signed by the root keys.
const RootGrant = 0

// GenesisPosition is the position of a shard's genesis, and so of its creator's grant.
const GenesisPosition = 1

// Kind selects an entry's fields.
type Kind uint8

// The kinds of entry.
const (
	KindEvents Kind = iota + 1
	KindGenesis
	KindGrant
	KindRevoke
	KindRotate
	KindTombstone
	KindAttest
	KindCheckpoint
	KindConfigure
	KindSplit
	KindInherit
)

var kindNames = [...]string{
	KindEvents: "events", KindGenesis: "genesis", KindGrant: "grant", KindRevoke: "revoke",
	KindRotate: "rotate", KindTombstone: "tombstone", KindAttest: "attest",
	KindRevokeKey: "revoke_key", KindReinstate: "reinstate", KindTrackKeys: "track_keys",
	KindCheckpoint: "checkpoint", KindConfigure: "configure",
	KindSplit: "split", KindInherit: "inherit", KindEpoch: "epoch", KindBackfill: "backfill",
	KindHoldRule: "hold_rule", KindLegalHold: "legal_hold", KindLegalRelease: "legal_release",
}

// String returns the kind's name. The zero Kind, that of an undecodable entry, is "malformed".
func (k Kind) String() string {
	switch {
	case k == 0:
		return "malformed"
	case int(k) < len(kindNames) && kindNames[k] != "":
		return kindNames[k]
	}
	return fmt.Sprintf("kind(%d)", uint8(k))
}

// IsDerived reports whether replicas derive entries of the kind, which nobody signs or submits.
func (k Kind) IsDerived() bool {
	return k == KindCheckpoint || k == KindInherit || k == KindEpoch || k == KindBackfill
}

// NeedsGrant reports whether a grant, or the root keys, must authorize entries of the kind.
func (k Kind) NeedsGrant() bool {
	return k != KindGenesis && k != KindRevokeKey && k != KindTrackKeys && !k.IsDerived()
}

// MarshalText implements encoding.TextMarshaler.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// Entry is one signed append. Exactly the field that Kind selects is set. A kind that needs
// no grant has zero in Grant, Stream, Sequence, Session and Continues.
type Entry struct {
	Kind Kind
	// Grant is the position of the authorizing grant, or RootGrant.
	Grant uint64
	// Stream separates the sequence numbers of processes that share a grant.
	Stream uint8
	// Sequence counts the entries of (Grant, Stream) from 1, without gaps.
	Sequence uint64
	// Session identifies the writer instance. A stream remembers the session of its last entry.
	Session uint32
	// Continues makes the entry valid only if the stream's previous entry has the same Session,
	// so that a pipelined entry cannot follow another process's entry.
	Continues bool

	Events     []Event
	Genesis    *Genesis
	NewGrant   *Grant
	Revoke     *Revoke
	Rotate     *Rotate
	Tombstone  *Tombstone
	Attest     *Attest
	Epoch      *Epoch
	Checkpoint *Checkpoint
	Configure  *Configure
	Split      *Split
	Inherit    *Inherit
	RevokeKey  *RevokeKey
	Reinstate  *Reinstate
	Backfill   *Backfill
	HoldRule   *HoldRule

	LegalHold    *LegalHold
	LegalRelease *LegalRelease

	// Signatures are in ascending order of key: none on a derived kind, one or more under
	// RootGrant, and otherwise exactly one.
	Signatures []Signature
}

// Event is one event of an events entry. Its body (Salt, Key, Payload) is erasable; an event
// without its body is a stub.
type Event struct {
	Type    string
	Key     []byte
	Payload []byte
	// Salt must be random, or the commitment confirms a guess of an erased payload.
	Salt [16]byte
	// KeyHash and Commitment are encoded only in a stub. Entry.ComputeDigest derives them for an
	// event with a body.
	KeyHash    KeyHash
	Commitment Hash
	// ErasedBy is the position of the tombstone that a stub cites, or 0 for an event with a body.
	ErasedBy uint64
}

// NewEvent returns an event with a random salt. It does not copy key or payload.
func NewEvent(eventType string, key, payload []byte) Event {
	event := Event{Type: eventType, Key: key, Payload: payload}
	rand.Read(event.Salt[:])
	return event
}

// IsStub reports whether the event's body is absent.
func (e *Event) IsStub() bool { return e.ErasedBy != 0 }

// HasStubs reports whether any of the entry's events is a stub.
func (e *Entry) HasStubs() bool {
	for i := range e.Events {
		if e.Events[i].IsStub() {
			return true
		}
	}
	return false
}

// fields is the part of an entry that depends on its kind, for every kind but KindEvents.
type fields interface {
	appendEncoding(buffer []byte) []byte
	validate() error
}

// getFields returns the fields that e.Kind selects, or nil if they are not set.
func (e *Entry) getFields() fields {
	switch {
	case e.Kind == KindGenesis && e.Genesis != nil:
		return e.Genesis
	case e.Kind == KindGrant && e.NewGrant != nil:
		return e.NewGrant
	case e.Kind == KindRevoke && e.Revoke != nil:
		return e.Revoke
	case e.Kind == KindRotate && e.Rotate != nil:
		return e.Rotate
	case e.Kind == KindTombstone && e.Tombstone != nil:
		return e.Tombstone
	case e.Kind == KindAttest && e.Attest != nil:
		return e.Attest
	case e.Kind == KindEpoch && e.Epoch != nil:
		return e.Epoch
	case e.Kind == KindCheckpoint && e.Checkpoint != nil:
		return e.Checkpoint
	case e.Kind == KindConfigure && e.Configure != nil:
		return e.Configure
	case e.Kind == KindSplit && e.Split != nil:
		return e.Split
	case e.Kind == KindInherit && e.Inherit != nil:
		return e.Inherit
	case e.Kind == KindRevokeKey && e.RevokeKey != nil:
		return e.RevokeKey
	case e.Kind == KindReinstate && e.Reinstate != nil:
		return e.Reinstate
	case e.Kind == KindBackfill && e.Backfill != nil:
		return e.Backfill
	case e.Kind == KindHoldRule && e.HoldRule != nil:
		return e.HoldRule
	case e.Kind == KindLegalHold && e.LegalHold != nil:
		return e.LegalHold
	case e.Kind == KindLegalRelease && e.LegalRelease != nil:
		return e.LegalRelease
	case e.Kind == KindTrackKeys:
		return emptyFields{}
	}
	return nil
}
