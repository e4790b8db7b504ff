package ingest

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// inputID is the prefix that the outbox IDs of one input's entries share.
type inputID uint32

const (
	// namedLines is the prefix of all lines that have an "id".
	namedLines inputID = 0xffffffff

	inputIDBytes     = 4
	countBytes       = 8
	runningHashBytes = 16
	fingerprintBytes = 8
)

func (id inputID) encodePrefix() []byte { return binary.BigEndian.AppendUint32(nil, uint32(id)) }

// lineChain names the entries without an "id". A name depends on the entry and on all before it, so a
// repeated input gets the same names, also if it has grown, while its equal lines stay distinct.
type lineChain struct {
	count       uint64
	runningHash entry.Hash
}

func (c *lineChain) addEntry(input Entry) {
	hash := sha256.New()
	hash.Write(c.runningHash[:])
	for _, event := range input.getSourceEvents() {
		for _, field := range [][]byte{[]byte(event.Type), event.Key, event.Payload} {
			hash.Write(binary.AppendUvarint(nil, uint64(len(field))))
			hash.Write(field)
		}
	}
	if input.IfLastPosition != nil {
		hash.Write(binary.BigEndian.AppendUint64(nil, *input.IfLastPosition))
	}
	hash.Sum(c.runningHash[:0])
	c.count++
}

// deriveInputID returns the ID that an input gets if it is unused. Call it after the first entry.
func (c *lineChain) deriveInputID() inputID {
	return inputID(binary.BigEndian.Uint32(c.runningHash[:]))
}

// encodeID returns the outbox ID of the latest entry. Those of one input ascend, which is cheapest to store.
func (c *lineChain) encodeID(input inputID) []byte {
	return append(binary.BigEndian.AppendUint64(input.encodePrefix(), c.count), c.runningHash[:runningHashBytes]...)
}

// encodeLastID returns the outbox ID of the last of an input's first entries.
func encodeLastID(input inputID, entries []Entry) []byte {
	var chain lineChain
	for _, next := range entries {
		chain.addEntry(next)
	}
	return chain.encodeID(input)
}

// parseID is the inverse of encodeID. It reports false for the ID of a named line, or a shorter one of another program.
func parseID(id []byte) (input inputID, count uint64, isValid bool) {
	if len(id) < inputIDBytes+countBytes+runningHashBytes {
		return 0, 0, false
	}
	input = inputID(binary.BigEndian.Uint32(id))
	return input, binary.BigEndian.Uint64(id[inputIDBytes:]), input != namedLines
}

// hashFirstLine is equal for inputs with the same first event, whether or not they are atomic.
func hashFirstLine(first Entry) entry.Hash {
	var chain lineChain
	chain.addEntry(Entry{Events: first.getSourceEvents()[:1], IfLastPosition: first.IfLastPosition})
	return chain.runningHash
}

// computeFingerprints returns fingerprintBytes for each of events.
func computeFingerprints(events []entry.Event, ifLastPosition *uint64) (fingerprints []byte) {
	for _, event := range events {
		content := codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(nil, event.Type), epcis.NormalizeKey(event.Key)), event.Payload)
		if ifLastPosition != nil {
			content = binary.BigEndian.AppendUint64(content, *ifLastPosition)
		}
		hash := sha256.Sum256(content)
		fingerprints = append(fingerprints, hash[:fingerprintBytes]...)
	}
	return fingerprints
}
