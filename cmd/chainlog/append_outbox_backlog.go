package main

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// fingerprintBytes can be small, because a collision causes only a refusal.
const fingerprintBytes = 8

// outboxBacklog holds the events that earlier runs have left queued, including those uploaded since. An input
// that repeats one under a new ID may be a corrected copy of the earlier input, or have another event with
// equal content. Queuing it would double the former, and skipping it would lose the latter.
type outboxBacklog struct {
	outbox           *client.Outbox
	idsByFingerprint map[[fingerprintBytes]byte][]string
	// unmatched has the IDs that no entry of this run's input has had.
	unmatched map[string][]byte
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
func loadBacklog(app *application, outbox *client.Outbox) (*outboxBacklog, error) {
	fingerprintsByID, err := outbox.RecordBacklog(computeFingerprints)
	if fingerprintsByID == nil {
		return nil, err
	} else if err != nil {
		// On a full disk, only the upload makes room.
		app.printNotice("warning: a later run will not detect a corrected copy of the queued input: %v", err)
	}
	backlog := &outboxBacklog{outbox: outbox, idsByFingerprint: map[[fingerprintBytes]byte][]string{}, unmatched: fingerprintsByID}
	for id, fingerprints := range fingerprintsByID {
		for fingerprint := range slices.Chunk(fingerprints, fingerprintBytes) {
			var key [fingerprintBytes]byte
			copy(key[:], fingerprint)
			backlog.idsByFingerprint[key] = append(backlog.idsByFingerprint[key], id)
		}
	}
	return backlog, nil
}

// checkEntry must get each entry of the input. It fails if input is new and repeats an event of an unmatched entry.
func (b *outboxBacklog) checkEntry(input inputEntry, match outboxMatch) error {
	if delete(b.unmatched, string(match.id)); match.hasRecord || len(b.unmatched) == 0 {
		return nil
	}
	for fingerprint := range slices.Chunk(computeFingerprints(client.OutboxEntry{Events: input.events, IfLastPosition: input.ifLastPosition}), fingerprintBytes) {
		key := [fingerprintBytes]byte(fingerprint)
		for _, id := range b.idsByFingerprint[key] {
			if _, isUnmatched := b.unmatched[id]; !isUnmatched {
				continue
			}
			if earlier, err := b.outbox.GetResult([]byte(id)); entry.GetCode(err) != entry.CodeNotFound && earlier.Outcome != client.Refused {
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
	return entry.Errorf(entry.CodeInvalidArgument, "an earlier run queued an equal event after other lines, which %s, so this one may be a duplicate. "+
		"If it is, remove the repeated events from the input; if you corrected only types that no grant allows, first upload the queue with an empty input and --refuse-unauthorized. "+
		"If it is another event, give it distinct content, such as a time in the payload, or use another --outbox-directory", state)
}
