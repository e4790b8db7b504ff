package view

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
	"github.com/ridgeway-exchange/chainlog/internal/keyreplay"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// The first byte of each link of a row's history hash.
const (
	historyEventTag     = 'E'
	historyTombstoneTag = 'T'
	// historyLinksTag is that of a tombstone with links.
	historyLinksTag = 'L'
)

const spareStateBytes = 256

// rowBuilder defines how events and tombstones change a row. The tail and the
// rebuild after an erasure share it, so they agree. It serves one goroutine.
type rowBuilder struct {
	definition *Definition
	// onSkip, if set, is called when Reduce fails.
	onSkip func(event *Event, err error)
	// findErasure is the Event.FindErasure of the next events.
	findErasure func(position uint64, index int) entry.Erasure

	event Event
	// stateBuffers alternate, so that a failed Reduce cannot damage the row's state.
	stateBuffers [2][]byte
	link         []byte
}

// addEvent applies the permanent fields of the event at index in record, and also
// its body if hasBody. The row's key and state may then alias the record, and the
// builder until the second call after this one.
func (b *rowBuilder) addEvent(row *snapshot.Row, record *client.Record, index int, hasBody bool) {
	source := &record.Entry.Events[index]
	link := append(append(b.link[:0], historyEventTag), row.HistoryHash[:]...)
	link = append(link, source.Commitment[:]...)
	link = binary.AppendUvarint(binary.AppendUvarint(link, record.Position), uint64(index))
	link = binary.AppendUvarint(binary.BigEndian.AppendUint64(link, uint64(record.Timestamp)), record.Entry.Grant)
	b.link = codec.AppendBytes(codec.AppendBytes(link, source.Type), record.Subject)
	row.HistoryHash, row.LastPosition = sha256.Sum256(b.link), record.Position
	if hasBody || b.definition.ReduceErased && !row.IsStub() {
		b.event = Event{
			Type: source.Type, Position: record.Position, Index: index, Timestamp: time.UnixMicro(record.Timestamp).UTC(),
			Grant: record.Entry.Grant, Subject: record.Subject, Issuers: record.Issuers, IsErased: !hasBody,
			FollowsRetention:    b.definition.isPastDeadline(row, record.Timestamp),
			LacksHoldPermission: record.LacksHoldPermission && holdtype.IsPlainRelease(source.Type),
			FindErasure:         b.findErasure,
		}
		if hasBody {
			row.Key, b.event.Key, b.event.Payload = source.Key, source.Key, source.Payload
			subtle.XORBytes(row.Salt[:], row.Salt[:], source.Salt[:])
		}
		b.reduceEvent(row)
	}
	if row.IsStub() && b.definition.GetRetention != nil {
		// This is a lower bound, since a stub has no state. See table.rebuildExpiringStubs.
		row.Expiry = b.definition.encodePin(nil, convertToUnixSeconds(record.Timestamp+max(b.definition.MinRetention, time.Second).Microseconds()))
		return
	}
	row.Expiry = b.definition.getExpiry(row.State, source.Type, record.Timestamp)
}

func (b *rowBuilder) addReplayedEvent(row *snapshot.Row, event keyreplay.Event) {
	b.findErasure = event.FindErasure
	b.addEvent(row, event.Record, event.Index, event.HasBody)
}

// reduceEvent applies b.event to the row's state.
func (b *rowBuilder) reduceEvent(row *snapshot.Row) {
	// The spare capacity lets Reduce build a new state behind the old one without allocating.
	b.stateBuffers[0] = slices.Grow(b.stateBuffers[0][:0], 2*len(row.State)+len(b.event.Payload)+spareStateBytes)
	state, err := b.callReduce(append(b.stateBuffers[0], row.State...))
	if err != nil {
		row.SkippedCount++
		if b.onSkip != nil {
			b.onSkip(&b.event, err)
		}
		return
	}
	// Reduce may return memory that it does not own, such as the payload, which must not become a buffer.
	if row.State = state; !isPartOf(state, b.stateBuffers[0]) {
		b.stateBuffers[0] = append(b.stateBuffers[0][:0], state...)
		row.State = b.stateBuffers[0]
	}
	b.stateBuffers[0], b.stateBuffers[1] = b.stateBuffers[1], b.stateBuffers[0]
}

// isPartOf reports whether part extends to the end of buffer's capacity, as a slice of buffer does.
func isPartOf(part, buffer []byte) bool {
	return cap(part) > 0 && &part[:cap(part)][cap(part)-1] == &buffer[:cap(buffer)][cap(buffer)-1]
}

func (b *rowBuilder) callReduce(oldState []byte) (state []byte, err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic in Reduce: %v", value)
		}
	}()
	if state, err = b.definition.Reduce(oldState, &b.event); err == nil {
		err = b.definition.checkStateSize(state)
	}
	return state, err
}

// addTombstone records the single and bounded targets, of the tombstone at position,
// that match row. It returns them, and changes neither key nor state.
func (b *rowBuilder) addTombstone(row *snapshot.Row, position uint64, tombstone *entry.Entry) (matches []entry.Target) {
	link := binary.AppendUvarint(append(append(b.link[:0], historyTombstoneTag), row.HistoryHash[:]...), position)
	if tombstone.Tombstone.HasLinks {
		link[0] = historyLinksTag
		link = binary.AppendUvarint(link, tombstone.Grant)
	}
	for _, target := range tombstone.Tombstone.Targets {
		if target.KeyHash == row.KeyHash && target.Position != 0 && row.IsMatchedBy(position, target) {
			matches = append(matches, target)
			link = binary.AppendUvarint(binary.AppendUvarint(link, target.Position), uint64(target.Index))
		}
	}
	if b.link = link; matches != nil {
		row.HistoryHash, row.LastPosition = sha256.Sum256(link), position
	}
	return matches
}

// clearBuffers overwrites the content that the builder still holds.
func (b *rowBuilder) clearBuffers() {
	b.event = Event{}
	for _, buffer := range b.stateBuffers {
		clear(buffer[:cap(buffer)])
	}
}

// eventAddress identifies an event together with its key hash.
type eventAddress struct {
	keyHash  entry.KeyHash
	position uint64
	index    int
}
