// Package spec is a second implementation of the encodings and hashes in docs/reference/format.md. It imports
// only the standard library, so that a defect in the product cannot hide itself from the checker.
package spec

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// Hash is a SHA-256 hash.
type Hash = [32]byte

// KeyHash identifies an event key within a shard.
type KeyHash = [16]byte

// PublicKey is an Ed25519 public key.
type PublicKey = [32]byte

// The kinds of entry outside a registry.
const (
	KindEvents = iota + 1
	KindGenesis
	KindGrant
	KindRevoke
	KindRotate
	KindTombstone
	KindAttest
	KindCheckpoint
	KindSplit     = 10
	KindInherit   = 11
	KindRevokeKey = 12
	KindReinstate = 13
	KindEpoch     = 14
	KindTrackKeys = 15
	KindBackfill  = 16
	KindHoldRule  = 17
)

// The permission bits that entries need.
const (
	PermissionAppend    = 1
	PermissionGrant     = 4
	PermissionErase     = 8
	PermissionAttest    = 16
	PermissionConfigure = 32
	PermissionHold      = 64
)

// Event is a body, or a stub if ErasedBy is not 0.
type Event struct {
	Type         string
	ErasedBy     uint64
	Key, Payload []byte
	KeyHash      KeyHash
}

// BoundedIndex is the Index of a Target that covers the events of its key up to its Position.
const BoundedIndex = 65535

// Target is one target of a tombstone.
type Target struct {
	KeyHash  KeyHash
	Position uint64
	Index    int
}

// Grant holds the fields of a grant that decide whether it authorizes an entry.
type Grant struct {
	Key          PublicKey
	Permissions  uint64
	TypePrefixes []string
	ExpiresAt    int64
}

// Signature is one signature of an entry.
type Signature struct {
	Key   PublicKey
	Value []byte
}

// Entry is a decoded entry. Its slices alias the encoding.
type Entry struct {
	Kind            byte
	Grant, Sequence uint64
	Stream          byte

	Events  []Event
	Targets []Target
	// HasLinks belongs to a tombstone.
	HasLinks bool
	// NewGrant belongs to a genesis or a grant. A rotation of a grant sets only its Key.
	NewGrant Grant
	// TargetGrant belongs to a revocation or a rotation.
	TargetGrant uint64
	// RevokedKey and Revoker belong to a revoke_key entry.
	RevokedKey, Revoker PublicKey
	// RootThreshold and RootKeys belong to a genesis, or to a rotation of grant 0.
	RootThreshold int
	RootKeys      []PublicKey
	// HasPredecessor, ProvesFacts and HasHoldRule belong to a genesis.
	HasPredecessor, ProvesFacts, HasHoldRule bool
	// NamedGrants belong to a hold rule. Those of an inherited one are the predecessor's.
	NamedGrants []uint64
	Inherit     *Inherit

	Digest        Hash
	Signatures    []Signature
	signatureList []byte
}

func computeHash(tag string, parts ...[]byte) Hash {
	input := append(make([]byte, 0, 512), tag...)
	for _, part := range parts {
		input = append(input, part...)
	}
	return sha256.Sum256(input)
}

func appendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// ComputeShardID returns the ID of the shard with the encoded genesis entry.
func ComputeShardID(genesis []byte) Hash { return computeHash("CL1G", genesis) }

// HashKey returns the hash of an event key.
func HashKey(shardID Hash, key []byte) KeyHash {
	hash := computeHash("CL1K", shardID[:], key)
	return KeyHash(hash[:16])
}

// DecodeEntry decodes an entry of a shard that is not a registry, and computes its digest.
func DecodeEntry(shardID Hash, data []byte) (*Entry, error) {
	r := &reader{data: data}
	if version := r.readByte(); version != 1 {
		return nil, fmt.Errorf("entry has version %d, expected 1", version)
	}
	e := &Entry{Kind: r.readByte() &^ 0x80, Grant: r.readVarint(), Stream: r.readByte(), Sequence: r.readVarint()}
	r.readFixed(4) // session
	header := data[:r.offset]
	var permanentFields []byte
	if e.Kind == KindEvents {
		permanentFields = e.readEvents(r, shardID)
	} else {
		e.readFields(r)
		permanentFields = data[len(header):r.offset]
	}
	if e.Kind == KindGenesis || e.Kind == KindRevokeKey {
		shardID = Hash{}
	}
	e.Digest = computeHash("CL1D", shardID[:], header, permanentFields)
	e.signatureList = data[r.offset:]
	for range r.readCount() {
		e.Signatures = append(e.Signatures, Signature{PublicKey(r.readFixed(32)), r.readFixed(64)})
	}
	if r.isMalformed || r.offset != len(data) {
		return nil, fmt.Errorf("entry of kind %d is malformed at byte %d of %d", e.Kind, r.offset, len(data))
	}
	return e, nil
}

// readEvents returns the permanent fields of the events.
func (e *Entry) readEvents(r *reader, shardID Hash) []byte {
	e.Events = make([]Event, r.readCount())
	fields := binary.AppendUvarint(make([]byte, 0, 128), uint64(len(e.Events)))
	for index := range e.Events {
		event := Event{Type: string(r.readBytes()), ErasedBy: r.readVarint()}
		var commitment Hash
		if event.ErasedBy != 0 {
			event.KeyHash, commitment = KeyHash(r.readFixed(16)), Hash(r.readFixed(32))
		} else {
			salt := r.readFixed(16)
			event.Key, event.Payload = r.readBytes(), r.readBytes()
			event.KeyHash = HashKey(shardID, event.Key)
			commitment = computeHash("CL1B", salt, appendBytes(nil, event.Key), event.Payload)
		}
		fields = append(append(appendBytes(fields, []byte(event.Type)), event.KeyHash[:]...), commitment[:]...)
		e.Events[index] = event
	}
	return fields
}

func (e *Entry) readFields(r *reader) {
	switch e.Kind {
	case KindGenesis:
		r.readBytes()   // shard name
		r.readFixed(16) // nonce
		e.readRoots(r)
		e.readGrant(r)
		e.readPredecessor(r)
	case KindSplit:
		r.readBytes()   // port name
		r.readFixed(32) // port ID
	case KindInherit:
		e.Inherit = readInherit(r)
	case KindGrant:
		e.readGrant(r)
	case KindRevoke:
		e.TargetGrant = r.readVarint()
	case KindRevokeKey:
		if e.RevokedKey = PublicKey(r.readFixed(32)); e.RevokedKey == (PublicKey{}) {
			for range r.readCount() {
				r.readFixed(32) // former key
			}
			e.RevokedKey = PublicKey(r.readFixed(32))
		}
		e.Revoker = PublicKey(r.readFixed(32))
		r.readBytes()        // country
		r.readFixed(32 + 16) // scope and nonce
	case KindReinstate:
		r.readFixed(32) // digest
	case KindHoldRule:
		for range r.readCount() {
			e.NamedGrants = append(e.NamedGrants, r.readVarint())
		}
	case KindTrackKeys:
	case KindBackfill:
		for range r.readCount() {
			r.readVarint()                  // grant
			r.readVarint()                  // replaced count
			r.readFixed(32 * r.readCount()) // former keys
			r.readFixed(32 * r.readCount()) // issuer keys
		}
	case KindRotate:
		if e.TargetGrant = r.readVarint(); e.TargetGrant == 0 {
			e.readRoots(r)
		} else {
			e.NewGrant.Key = PublicKey(r.readFixed(32))
		}
	case KindTombstone:
		count := r.readCount()
		if e.HasLinks = count == 0; e.HasLinks {
			count = r.readCount()
		}
		for range count {
			e.Targets = append(e.Targets, Target{KeyHash(r.readFixed(16)), r.readVarint(), int(binary.BigEndian.Uint16(r.readFixed(2)))})
		}
	case KindAttest:
		r.readVarint()      // checkpoint position
		r.readBytes()       // view name
		r.readFixed(4 + 32) // view version and manifest hash
	case KindEpoch:
		r.readVarint()                 // number
		r.readVarint()                 // base size
		r.readFixed(32)                // base root
		r.readFixed(2 * r.readCount()) // lost nodes
	case KindCheckpoint:
		r.readFixed(32) // state hash
		r.readVarint()  // grant count
		r.readFixed(32) // grants root
	default:
		r.isMalformed = true
	}
}

func (e *Entry) readRoots(r *reader) {
	e.RootThreshold = int(r.readByte())
	for range r.readCount() {
		e.RootKeys = append(e.RootKeys, PublicKey(r.readFixed(32)))
	}
}

func (e *Entry) readGrant(r *reader) {
	e.NewGrant.Key = PublicKey(r.readFixed(32))
	r.readBytes() // subject
	if e.NewGrant.Permissions = uint64(r.readByte()); e.NewGrant.Permissions == 0 {
		e.NewGrant.Permissions = r.readVarint()
	}
	for range r.readCount() {
		e.NewGrant.TypePrefixes = append(e.NewGrant.TypePrefixes, string(r.readBytes()))
	}
	e.NewGrant.ExpiresAt = r.readInt64()
	r.readByte() // depth
}

// ComputeChainHash returns the chain hash of the entry at position.
func (e *Entry) ComputeChainHash(previous Hash, position uint64, timestamp int64) Hash {
	numbers := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, position), uint64(timestamp))
	return computeHash("CL1C", previous[:], numbers, e.Digest[:], e.signatureList)
}

// Covers reports whether the target, in a tombstone at tombstonePosition, erases an event.
func (t Target) Covers(tombstonePosition, position uint64, index int, keyHash KeyHash) bool {
	return t.KeyHash == keyHash && position < tombstonePosition && (t.Position == 0 || t.Position == position && t.Index == index || t.Index == BoundedIndex && position <= t.Position)
}
