package entry

import (
	"hash/maphash"
	"slices"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// Decode decodes and validates a canonical encoding. The events' keys and payloads alias data;
// nothing else does. The error has CodeEntryTooLarge or CodeMalformedEntry.
func Decode(data []byte) (*Entry, error) {
	decoded := new(Entry)
	if err := DecodeInto(decoded, data); err != nil {
		return nil, err
	}
	return decoded, nil
}

// DecodeInto is Decode into an existing entry. It reuses the capacity of e.Events and
// e.Signatures, and then allocates nothing for an events entry. After an error e is undefined.
func DecodeInto(e *Entry, data []byte) error {
	if len(data) > MaxEncodedBytes {
		return newEntrySizeError(len(data))
	}
	*e = Entry{Events: e.Events[:0], Signatures: e.Signatures[:0]}
	reader := codec.NewReader(data)
	e.readHeader(&reader)
	if e.Kind == KindEvents {
		count := reader.ReadCount(MaxEvents)
		// Every event has more than 16 bytes, which bounds the allocation for a false count.
		e.Events = slices.Grow(e.Events, min(count, len(data)/16))
		for ; count > 0 && reader.GetError() == nil; count-- {
			e.Events = append(e.Events, Event{})
			e.Events[len(e.Events)-1].read(&reader)
		}
	} else {
		reader = e.readFields(reader)
	}
	for count := reader.ReadCount(MaxRootKeys); count > 0; count-- {
		e.Signatures = append(e.Signatures, Signature{})
		added := &e.Signatures[len(e.Signatures)-1]
		reader.ReadInto(added.PublicKey[:])
		reader.ReadInto(added.Value[:])
	}
	if err := reader.Finish(); err != nil {
		return newDecodeError(err)
	}
	return e.Validate()
}

// DecodeHeader decodes only Kind, Grant, Stream, Sequence, Session and Continues.
func DecodeHeader(data []byte) (Entry, error) {
	var header Entry
	reader := codec.NewReader(data)
	header.readHeader(&reader)
	if err := reader.GetError(); err != nil {
		return Entry{}, newDecodeError(err)
	}
	return header, nil
}

func newDecodeError(cause error) error {
	return Errorf(CodeMalformedEntry, "entry does not decode: %v", cause)
}

func (e *Entry) readHeader(reader *codec.Reader) {
	if version := reader.ReadUint8(); version != FormatVersion {
		reader.Fail("format version is %d, expected %d", version, FormatVersion)
	}
	kind := reader.ReadUint8()
	e.Kind, e.Continues = Kind(kind&^continuesFlag), kind&continuesFlag != 0
	e.Grant = reader.ReadUvarint()
	e.Stream = reader.ReadUint8()
	e.Sequence = reader.ReadUvarint()
	e.Session = reader.ReadUint32()
}

// readFields takes and returns the reader by value because it escapes to the heap here, and the
// caller's must stay on the stack for events entries.
func (e *Entry) readFields(reader codec.Reader) codec.Reader {
	switch e.Kind {
	case KindGenesis:
		e.Genesis = readGenesis(&reader)
	case KindGrant:
		e.NewGrant = new(readGrant(&reader))
	case KindRevoke:
		e.Revoke = &Revoke{Grant: reader.ReadUvarint()}
	case KindRevokeKey:
		e.RevokeKey = readRevokeKey(&reader)
	case KindReinstate:
		e.Reinstate = new(Reinstate)
		reader.ReadInto(e.Reinstate.Revocation[:])
	case KindTrackKeys:
	case KindBackfill:
		e.Backfill = readBackfill(&reader)
	case KindHoldRule:
		e.HoldRule = readHoldRule(&reader)
	case KindLegalHold:
		e.LegalHold = ReadLegalHold(&reader, MaxLegalHoldKeys)
	case KindLegalRelease:
		e.LegalRelease = &LegalRelease{Case: reader.ReadString()}
	case KindRotate:
		e.Rotate = readRotate(&reader)
	case KindTombstone:
		e.Tombstone = readTombstone(&reader)
	case KindAttest:
		e.Attest = readAttest(&reader)
	case KindEpoch:
		e.Epoch = readEpoch(&reader)
	case KindCheckpoint:
		e.Checkpoint = readCheckpoint(&reader)
	case KindConfigure:
		e.Configure = &Configure{Changes: readChanges(&reader)}
	case KindSplit:
		e.Split = readSplit(&reader)
	case KindInherit:
		e.Inherit = readInherit(&reader)
	default:
		reader.Fail("unknown kind %d", uint8(e.Kind))
	}
	return reader
}

func (e *Event) read(reader *codec.Reader) {
	e.Type = internType(reader.ReadBytes())
	if e.ErasedBy = reader.ReadUvarint(); e.IsStub() {
		reader.ReadInto(e.KeyHash[:])
		reader.ReadInto(e.Commitment[:])
		return
	}
	reader.ReadInto(e.Salt[:])
	e.Key = reader.ReadBytes()
	e.Payload = reader.ReadBytes()
}

// typeCache is a direct-mapped cache of event types. It saves an allocation per event without
// aliasing the input, which would keep erased content reachable from a retained type.
var (
	typeCache     [1024]atomic.Pointer[string]
	typeCacheSeed = maphash.MakeSeed()
)

func internType(name []byte) string {
	if len(name) > MaxTypeBytes {
		return string(name)
	}
	slot := &typeCache[maphash.Bytes(typeCacheSeed, name)%uint64(len(typeCache))]
	if cached := slot.Load(); cached != nil && *cached == string(name) {
		return *cached
	}
	interned := string(name)
	slot.Store(&interned)
	return interned
}
