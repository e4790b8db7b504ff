package view

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/crypto/batchhash"
	"github.com/ridgeway-exchange/chainlog/internal/prefetch"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/storedpayload"
)

const (
	payloadTag      = "chainlog/v1/snapshot/payload\x00"
	payloadHashSize = storedpayload.HashSize
	// maxInlinePayloadSize is the largest payload that a snapshot keeps within its state. Snapshots and digests depend on the value.
	maxInlinePayloadSize = 96
	// maxPayloadFieldSize bounds an encoded StoredPayload: an entry's signature alone is longer than the field's varint.
	maxPayloadFieldSize = entry.MaxEntryBytes
)

// StoredPayload is the field of a state that keeps the payload of one of the row's events. See Definition.LocatePayload.
// Its Data is nil while IsMissing reports that the view has yet to fetch it. AppendEncoding appends it to a buffer:
//
//	field = varint(len(data) + 1) data | varint(0) hash:32
type StoredPayload = storedpayload.Field

// DecodeStoredPayload returns the field at the start of encoded, and the bytes after it. Both alias encoded.
func DecodeStoredPayload(encoded []byte) (_ StoredPayload, rest []byte, _ error) {
	return storedpayload.Decode(encoded)
}

// payloadField is a state, split around its StoredPayload. Its slices alias the state.
type payloadField struct {
	StoredPayload
	prefix, suffix []byte
	// position is that of the payload's event.
	position uint64
}

// findPayloadField returns the zero value if state has no StoredPayload.
func (d *Definition) findPayloadField(state []byte) payloadField {
	if d.LocatePayload == nil || len(state) == 0 {
		return payloadField{}
	}
	offset, position := d.LocatePayload(state)
	if position == 0 || offset < 0 || offset > len(state) {
		return payloadField{}
	}
	payload, suffix, err := DecodeStoredPayload(state[offset:])
	if err != nil {
		return payloadField{}
	}
	return payloadField{payload, state[:offset], suffix, position}
}

// checkStateSize fails if state exceeds MaxStateSize. A StoredPayload counts as maxPayloadFieldSize, so that
// the result is the same in a view that lacks it.
func (d *Definition) checkStateSize(state []byte) error {
	if len(state) <= MaxStateSize-maxPayloadFieldSize {
		return nil
	} else if len(state) > MaxStateSize {
		return fmt.Errorf("state has %d bytes, the maximum is %d", len(state), MaxStateSize)
	}
	field := d.findPayloadField(state)
	if size := len(field.prefix) + len(field.suffix); size > MaxStateSize-maxPayloadFieldSize {
		return fmt.Errorf("state has %d bytes besides its StoredPayload, the maximum is %d", size, MaxStateSize-maxPayloadFieldSize)
	}
	return nil
}

// isCompletedBy reports whether the payload is missing, and data has its hash.
func (f *payloadField) isCompletedBy(data []byte) bool {
	if !f.IsMissing() {
		return false
	}
	hash := codec.HashTagged(payloadTag, data)
	return bytes.Equal(storedpayload.GetHash(f.StoredPayload), hash[:])
}

// appendState appends the state with payload in place of the field.
func (f *payloadField) appendState(buffer []byte, payload StoredPayload) []byte {
	return append(payload.AppendEncoding(append(buffer, f.prefix...)), f.suffix...)
}

// payloadSplitter divides rows into the two parts of a snapshot, in memory that it reuses. The zero value is ready for one goroutine.
type payloadSplitter struct {
	// payloadRows has a row for each large payload of the last call, with the payload as its State. That is nil for missingCount of them.
	payloadRows  []snapshot.Row
	missingCount int

	fields []payloadField
	states []byte
}

// splitRows replaces each large payload in the states of rows by its hash. The result is the same whichever were missing.
func (s *payloadSplitter) splitRows(definition *Definition, rows []snapshot.Row, yield func()) {
	s.payloadRows, s.missingCount, s.fields = s.payloadRows[:0], 0, s.fields[:0]
	if definition.LocatePayload == nil {
		return
	}
	const prefetchDistance, cacheLineSize = 8, 64
	size := 0
	for index := range rows {
		// The rows are sorted by key hash, so their states are in random order in memory.
		next := rows[min(index+prefetchDistance, len(rows)-1)].State
		prefetch.RequestBytes(next[:min(len(next), cacheLineSize)])
		field := definition.findPayloadField(rows[index].State)
		s.fields, size = append(s.fields, field), size+len(field.prefix)+1+payloadHashSize+len(field.suffix)
	}
	// The batch writes each hash into states, which therefore must not move.
	s.states = slices.Grow(s.states[:0], size)
	batch := batchhash.Acquire()
	defer batch.Release()
	placeholder := storedpayload.NewMissing(make([]byte, payloadHashSize))
	const rowsPerYield = 256
	for index := range rows {
		prefetch.RequestBytes(rows[min(index+2, len(rows)-1)].State)
		row, field := &rows[index], &s.fields[index]
		switch start := len(s.states); {
		case field.IsMissing():
			s.missingCount++
		case len(field.Data) <= maxInlinePayloadSize:
			continue
		default:
			s.states = field.appendState(s.states, placeholder)
			row.State = s.states[start:]
			batch.AddMessage(row.State[len(field.prefix)+1:][:payloadHashSize], []byte(payloadTag), field.Data)
		}
		// The positions let a replica match tombstones and deltas, and the salt hides an erased payload.
		s.payloadRows = append(s.payloadRows, snapshot.Row{
			KeyHash: row.KeyHash, FirstPosition: row.FirstPosition, LastPosition: row.LastPosition, Salt: row.Salt, State: field.Data,
		})
		if yield != nil && len(s.payloadRows)%rowsPerYield == 0 {
			yield()
		}
	}
	batch.Flush()
}
