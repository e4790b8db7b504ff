package entry

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// Tombstone authorizes the erasure of earlier events. A target that matches nothing has no effect.
type Tombstone struct {
	Targets []Target `json:"targets"`
	// HasLinks is the signer's statement that each event which this tombstone is the first to cover has an earlier
	// event of LinkType under the same grant, or stated nothing about custody. It needs FeatureLevelCustodyControls.
	HasLinks bool `json:"has_links,omitempty"`
	// Condition, if not nil, is sent beside the entry. It is neither encoded, signed nor stored.
	Condition *ErasureCondition `json:"-"`
}

// LinkType is the type of an event that keeps what another event stated about custody, once a tombstone with HasLinks has erased that event.
const LinkType = "chainlog.link"

// Erasure describes the tombstone that is the first to cover an event. The zero value stands for none.
type Erasure struct {
	// Position and Grant are those of the tombstone's entry.
	Position, Grant uint64
	HasLinks        bool
}

// MaxWatchedKeys limits ErasureCondition.WatchedKeyHashes.
const MaxWatchedKeys = 16384

// ErasureCondition lets a tombstone be saved only if no event after Position has the key hash
// of one of its whole-key targets, or one of WatchedKeyHashes.
type ErasureCondition struct {
	Position         uint64
	WatchedKeyHashes []KeyHash
}

// AnyTombstone is the hash of no key. From FeatureLevelProvedFacts, a condition that watches it also fails on every tombstone after its Position.
var AnyTombstone = KeyHash{len(KeyHash{}) - 1: 1}

// WatchesTombstones reports whether c, which may be nil, watches AnyTombstone.
func (c *ErasureCondition) WatchesTombstones() bool {
	return c != nil && slices.Contains(c.WatchedKeyHashes, AnyTombstone)
}

// VisitConditionHashes yields the hashes under which a condition finds e: those of its events' keys, or AnyTombstone.
func (e *Entry) VisitConditionHashes(yield func(KeyHash) bool) {
	if e.Kind == KindTombstone {
		yield(AnyTombstone)
		return
	}
	for i := range e.Events {
		if !yield(e.Events[i].KeyHash) {
			return
		}
	}
}

// Target selects events with KeyHash that precede its tombstone: all if Position is 0, those at or
// before Position if Index is BoundedIndex, and otherwise only the one at (Position, Index).
type Target struct {
	KeyHash  KeyHash `json:"key_hash"`
	Position uint64  `json:"position,omitempty"`
	Index    int     `json:"index,omitempty"`
}

// BoundedIndex is the Index of a bounded Target, which needs FeatureLevelCustodyControls.
// The bounded targets of one tombstone have one Position.
const BoundedIndex = 65535

// IsBounded reports whether the target covers the key's events up to Position.
func (t Target) IsBounded() bool { return t.Index == BoundedIndex }

// GetLastPosition returns the last position that the target can cover in a tombstone at tombstonePosition.
func (t Target) GetLastPosition(tombstonePosition uint64) uint64 {
	return min(cmp.Or(t.Position, tombstonePosition), tombstonePosition-1)
}

// ErasesKey reports whether target, one of t.Targets, erases its key as a whole, so that a view also drops the holds and
// other permanent fields of the covered events. A bounded target with links instead stands for many single targets.
func (t *Tombstone) ErasesKey(target Target) bool {
	return target.Position == 0 || target.IsBounded() && !t.HasLinks
}

// GetKeyBound returns the last position up to which the tombstone at position erases the whole key with keyHash, or 0.
func (t *Tombstone) GetKeyBound(position uint64, keyHash KeyHash) (bound uint64) {
	for _, target := range t.Targets {
		if target.KeyHash == keyHash && t.ErasesKey(target) {
			bound = max(bound, target.GetLastPosition(position))
		}
	}
	return bound
}

// GetBound returns the Position of the tombstone's bounded targets, or 0 if it has none.
func (t *Tombstone) GetBound() uint64 {
	if index := slices.IndexFunc(t.Targets, Target.IsBounded); index >= 0 {
		return t.Targets[index].Position
	}
	return 0
}

// NewTombstones returns the entries that erase targets. Each but the last has MaxTargets of them.
func NewTombstones(targets []Target) (entries []Entry) {
	for chunk := range slices.Chunk(targets, MaxTargets) {
		entries = append(entries, Entry{Kind: KindTombstone, Tombstone: &Tombstone{Targets: chunk}})
	}
	return entries
}

// Covers reports whether the target, in a tombstone at tombstonePosition, erases the event with
// keyHash at (eventPosition, index).
func (t Target) Covers(tombstonePosition, eventPosition uint64, index int, keyHash KeyHash) bool {
	return t.KeyHash == keyHash && eventPosition < tombstonePosition &&
		(t.Position == 0 || t.Position == eventPosition && t.Index == index || t.IsBounded() && eventPosition <= t.Position)
}

// Covers reports whether any target covers the event.
func (t *Tombstone) Covers(tombstonePosition, eventPosition uint64, index int, keyHash KeyHash) bool {
	for _, target := range t.Targets {
		if target.Covers(tombstonePosition, eventPosition, index, keyHash) {
			return true
		}
	}
	return false
}

func (t *Tombstone) appendEncoding(buffer []byte) []byte {
	if t.HasLinks {
		buffer = append(buffer, 0)
	}
	return codec.AppendList(buffer, t.Targets, func(buffer []byte, target Target) []byte {
		buffer = binary.AppendUvarint(append(buffer, target.KeyHash[:]...), target.Position)
		return binary.BigEndian.AppendUint16(buffer, uint16(target.Index))
	})
}

// readTombstone takes an empty list for the mark of HasLinks.
func readTombstone(reader *codec.Reader) *Tombstone {
	if targets := codec.ReadList(reader, MaxTargets, readTarget); len(targets) != 0 {
		return &Tombstone{Targets: targets}
	}
	return &Tombstone{Targets: codec.ReadList(reader, MaxTargets, readTarget), HasLinks: true}
}

func readTarget(reader *codec.Reader) (target Target) {
	reader.ReadInto(target.KeyHash[:])
	target.Position = reader.ReadUvarint()
	target.Index = int(reader.ReadUint16())
	return target
}

func (t *Tombstone) validate() error {
	bound := t.GetBound()
	for i, target := range t.Targets {
		if target.IsBounded() && target.Position != 0 {
			if target.Position != bound {
				return newMalformedError("target %d is bounded at position %d, and an earlier one at %d: expected one bound", i, target.Position, bound)
			}
		} else if target.Index < 0 || target.Index >= MaxEvents || (target.Position == 0 && target.Index != 0) {
			return newMalformedError("target %d has index %d at position %d: expected 0 to %d, and 0 without a position",
				i, target.Index, target.Position, MaxEvents-1)
		}
	}
	return validateCount("tombstone target", len(t.Targets), 1, MaxTargets)
}

// EraseEvents calls getErasedBy for each event of the encoded entry that has a body, and replaces
// the body with a stub if the result, a tombstone's position, is not 0. It returns a new encoding
// and true if it replaced any. Otherwise, and for other kinds and undecodable bytes, it returns
// data and false. It never modifies data.
func EraseEvents(shardID Hash, data []byte, getErasedBy func(index int, keyHash KeyHash) uint64) ([]byte, bool) {
	var decoded Entry
	if DecodeInto(&decoded, data) != nil {
		return data, false
	}
	isChanged := false
	for i := range decoded.Events {
		event := &decoded.Events[i]
		if event.IsStub() {
			continue
		}
		if erasedBy := getErasedBy(i, HashKey(shardID, event.Key)); erasedBy != 0 {
			event.DeriveHashes(shardID)
			event.ErasedBy, isChanged = erasedBy, true
		}
	}
	if !isChanged {
		return data, false
	}
	return decoded.Encode(), true
}

// ScanEvents calls visit for each event of an encoded entry, without allocating or hashing.
// data[start:end] is the event's encoding, which ends with its body: the salt, the length-prefixed
// key and the length-prefixed payload. Other kinds have no events. It does not validate the entry.
func ScanEvents(data []byte, visit func(index int, event Event, start, end int)) error {
	var header Entry
	reader := codec.NewReader(data)
	if header.readHeader(&reader); header.Kind == KindEvents {
		for index := range reader.ReadCount(MaxEvents) {
			var event Event
			start := reader.GetOffset()
			if event.read(&reader); reader.GetError() != nil {
				break
			}
			visit(index, event, start, reader.GetOffset())
		}
	}
	if err := reader.GetError(); err != nil {
		return newDecodeError(err)
	}
	return nil
}

// EventAddress is the position of an entry, and the index of an event in it.
type EventAddress struct {
	Position uint64
	Index    int
}

// GroupEventTargets returns the distinct key hashes of the targets of each single event. Only a hold reference makes them several.
func (t *Tombstone) GroupEventTargets() map[EventAddress][]KeyHash {
	groups := map[EventAddress][]KeyHash{}
	for _, target := range t.Targets {
		if address := (EventAddress{target.Position, target.Index}); target.Position != 0 && !target.IsBounded() && !slices.Contains(groups[address], target.KeyHash) {
			groups[address] = append(groups[address], target.KeyHash)
		}
	}
	return groups
}
