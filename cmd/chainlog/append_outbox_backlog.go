package main

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// fingerprintBytes can be small, because a collision causes only a refusal.
const fingerprintBytes = 8

// outboxBacklog holds the events of which the input may be a corrected copy: those that earlier runs have left queued,
// including any uploaded since, those of inputs with the same first line, and the next after a refused first line.
// A line that repeats one under a new ID may also be another event with equal content. Queuing it would
// double a copy, and skipping it would lose another event.
type outboxBacklog struct {
	app              *application
	matcher          *outboxIDMatcher
	idsByFingerprint map[[fingerprintBytes]byte][]string
	// isMatched has the hash of each stored ID that an entry of this run's input has had.
	isMatched map[uint64]bool
	seed      maphash.Seed
	// pendingInputs and isInputSeen hold the first hashes of those IDs. Only a new entry needs their events.
	pendingInputs [][4]byte
	isInputSeen   map[[4]byte]bool
	hasNewEntry   bool
	// firstID names the input's first entry. Its annotation is relatedHashes: the concatenated first hashes
	// of the other inputs with which one that begins so has shared an event.
	firstID, relatedHashes []byte
}

// computeFingerprints returns fingerprintBytes for each event of queued.
func computeFingerprints(queued client.OutboxEntry) (fingerprints []byte) {
	for _, event := range queued.Events {
		content := codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(nil, event.Type), epcis.NormalizeIdentifier(string(event.Key))), event.Payload)
		if queued.IfLastPosition != nil {
			content = binary.BigEndian.AppendUint64(content, *queued.IfLastPosition)
		}
		hash := sha256.Sum256(content)
		fingerprints = append(fingerprints, hash[:fingerprintBytes]...)
	}
	return fingerprints
}

// loadBacklog must precede the run's first upload.
func loadBacklog(app *application, matcher *outboxIDMatcher) (*outboxBacklog, error) {
	fingerprintsByID, err := matcher.outbox.RecordBacklog(computeFingerprints)
	if fingerprintsByID == nil {
		return nil, err
	} else if err != nil {
		// On a full disk, only the upload makes room.
		app.printNotice("warning: a later run will not detect a corrected copy of the queued input: %v", err)
	}
	backlog := &outboxBacklog{
		app: app, matcher: matcher, idsByFingerprint: map[[fingerprintBytes]byte][]string{},
		isMatched: map[uint64]bool{}, seed: maphash.MakeSeed(), isInputSeen: map[[4]byte]bool{},
	}
	for id, fingerprints := range fingerprintsByID {
		backlog.addEntry(id, fingerprints)
	}
	return backlog, nil
}

func (b *outboxBacklog) addEntry(id string, fingerprints []byte) {
	if b.isMatched[maphash.String(b.seed, id)] {
		return
	}
	for fingerprint := range slices.Chunk(fingerprints, fingerprintBytes) {
		var key [fingerprintBytes]byte
		copy(key[:], fingerprint)
		b.idsByFingerprint[key] = append(b.idsByFingerprint[key], id)
	}
}

// loadInput adds the entries of the inputs with firstHash, or only the first that is not refused.
func (b *outboxBacklog) loadInput(firstHash [4]byte, loadsAll bool) error {
	return b.matcher.outbox.VisitFingerprints(firstHash[:], func(id, fingerprints []byte) bool {
		b.addEntry(string(id), fingerprints)
		return loadsAll
	})
}

// addInput reports whether firstHash is new to this run.
func (b *outboxBacklog) addInput(firstHash [4]byte) bool {
	if b.isInputSeen[firstHash] {
		return false
	}
	b.pendingInputs, b.isInputSeen[firstHash] = append(b.pendingInputs, firstHash), true
	return true
}

// linkInput makes this and later runs with the same first entry check their lines against the input that has id.
func (b *outboxBacklog) linkInput(id []byte) {
	if firstHash := parseOffset(id).firstHash; b.addInput(firstHash) {
		b.relatedHashes = append(b.relatedHashes, firstHash[:]...)
		if err := b.matcher.outbox.SetAnnotation(b.firstID, b.relatedHashes); err != nil {
			b.app.printNotice("warning: a later run may not detect a corrected copy of this input: %v", err)
		}
	}
}

// observeMatch must get the match of each entry of the input, before checkEntry does.
func (b *outboxBacklog) observeMatch(match outboxMatch) (err error) {
	if b.firstID == nil {
		b.firstID = match.id
		b.addInput(parseOffset(match.id).firstHash)
		if b.relatedHashes, err = b.matcher.outbox.GetAnnotation(match.id); err != nil {
			return err
		}
		for hashes := b.relatedHashes; len(hashes) >= 4; hashes = hashes[4:] {
			b.addInput([4]byte(hashes))
		}
	}
	b.linkInput(match.id)
	if match.hasRecord {
		b.isMatched[maphash.Bytes(b.seed, match.id)] = true
		return nil
	}
	if !b.hasNewEntry {
		for _, refused := range b.matcher.refused[inputOffset{}] {
			err = cmp.Or(err, b.loadInput(parseOffset(refused.ID).firstHash, false))
		}
	}
	for _, firstHash := range b.pendingInputs {
		err = cmp.Or(err, b.loadInput(firstHash, true))
	}
	b.pendingInputs, b.hasNewEntry = nil, true
	return err
}

// checkEntry fails if the entry is new, and has one of the fingerprints of an unmatched entry.
func (b *outboxBacklog) checkEntry(match outboxMatch, fingerprints []byte) error {
	if match.hasRecord || len(fingerprints) == 0 {
		return nil
	}
	if parseOffset(match.id).count == 1 {
		// With --atomic, inputs with the same first line can have different first entries.
		if err := b.matcher.outbox.VisitFingerprints(nil, func(id, earlier []byte) bool {
			if parseOffset(id).count == 1 && bytes.HasPrefix(earlier, fingerprints[:fingerprintBytes]) {
				b.addEntry(string(id), earlier)
			}
			return true
		}); err != nil {
			return err
		}
	}
	for fingerprint := range slices.Chunk(fingerprints, fingerprintBytes) {
		key := [fingerprintBytes]byte(fingerprint)
		for _, id := range b.idsByFingerprint[key] {
			if b.isMatched[maphash.String(b.seed, id)] {
				continue
			}
			if earlier, err := b.matcher.outbox.GetResult([]byte(id)); entry.GetCode(err) != entry.CodeNotFound && earlier.Outcome != client.Refused {
				b.linkInput([]byte(id))
				return newRepeatedEventError(earlier.Result)
			}
		}
		delete(b.idsByFingerprint, key) // Further equal lines need no lookup.
	}
	return nil
}

func newRepeatedEventError(earlier client.Result) error {
	state := "is still queued or unconfirmed"
	if earlier.Outcome == client.Saved {
		state = fmt.Sprintf("is now saved at position %d of %s", earlier.Receipt.Position, earlier.Receipt.Shard)
	}
	return entry.Errorf(entry.CodeInvalidArgument, "an earlier input had an equal event after other lines, which %s, so this one may be a duplicate. "+
		"If it is, remove the repeated events from the input; if you corrected only types that no grant allows, first upload the queue with an empty input and --refuse-unauthorized. "+
		"If it is another event, give it distinct content, such as a time in the payload, or use another --outbox-directory", state)
}
