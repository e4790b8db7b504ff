package ingest

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// runState is how the latest run of an input ended.
type runState string

const (
	// runOpen means that it has not succeeded.
	runOpen runState = "open"
	// runStopped is runOpen for a run that stopped at an ambiguous line.
	runStopped   runState = "stopped"
	runSucceeded runState = "succeeded"
)

// inputRecord is what the outbox has recorded about the lines without an "id" of one input, in all its versions.
// The exported fields are stored as the annotation of id. They are zero for an input of c66c6c6 or earlier.
type inputRecord struct {
	// RunNumber orders the inputs by their latest run.
	RunNumber     uint64      `json:"run_number"`
	State         runState    `json:"state"`
	FirstLineHash entry.Hash  `json:"first_line_hash"`
	File          fileVersion `json:"file,omitzero"`
	// StopID is the chain ID of the ambiguous line, if State is runStopped.
	StopID []byte `json:"stop_id,omitempty"`
	// IsReadToEnd reports that the latest run queued all of the input before it failed, so that a run without input can finish it.
	IsReadToEnd bool `json:"is_read_to_end,omitempty"`
	// MayBeEdited reports that a line was refused, or that the user has called another version a repeat.
	MayBeEdited bool `json:"may_be_edited,omitempty"`
	// Adopted are other inputs of which the user has called this one a repeat.
	Adopted []inputID `json:"adopted,omitempty"`

	id inputID
	// The other fields summarize its entries.
	entryCount                     uint64
	bestState                      entryState
	hasRefused, hasQueued, hasLost bool
}

// isUnfinished reports whether the user has a reason to send a corrected copy of the input.
func (r *inputRecord) isUnfinished() bool {
	if r.State == "" {
		return r.hasRefused || r.hasQueued
	}
	return r.State != runSucceeded
}

// retryReason is why the user may send an input again. A run that fits several inputs repeats one with the highest value.
type retryReason uint8

const (
	reasonNone retryReason = iota
	// reasonFailed means that a run without input can finish the input too.
	reasonFailed
	// reasonInterrupted means that the input may have lines that the outbox has not seen.
	reasonInterrupted
	// reasonLost means that a restore has lost entries of the input.
	reasonLost
)

func (r *inputRecord) getRetryReason() retryReason {
	switch {
	case r.hasLost:
		return reasonLost
	case !r.isUnfinished():
		return reasonNone
	case r.IsReadToEnd:
		return reasonFailed
	}
	return reasonInterrupted
}

// inputTable holds the inputs of one outbox.
type inputTable struct {
	outbox  *client.Outbox
	records map[inputID]*inputRecord
	// latest has the highest RunNumber.
	latest *inputRecord
	// annotations also has those of c66c6c6, which map an input's first entry to the IDs of related inputs.
	annotations map[string][]byte
}

func loadInputs(outbox *client.Outbox) (*inputTable, error) {
	annotations, err := outbox.ListAnnotations()
	if err != nil {
		return nil, err
	}
	table := &inputTable{outbox: outbox, records: map[inputID]*inputRecord{}, latest: &inputRecord{}, annotations: annotations}
	for name, annotation := range annotations {
		if len(name) != inputIDBytes {
			continue
		}
		record := &inputRecord{id: inputID(binary.BigEndian.Uint32([]byte(name)))}
		if json.Unmarshal(annotation, record) != nil {
			// The entries of a damaged record make equal lines ambiguous.
			*record = inputRecord{id: record.id, State: runOpen}
		}
		if table.records[record.id] = record; record.RunNumber > table.latest.RunNumber {
			table.latest = record
		}
	}
	return table, nil
}

// migrateQueue records what an upload would make unknowable about the entries that c66c6c6 or earlier has
// queued: their fingerprints, and that their inputs are unfinished.
func (t *inputTable) migrateQueue() error {
	var entries []client.OutboxEntry
	annotations := map[string][]byte{}
	err := t.outbox.VisitEntries(nil, func(stored client.OutboxSummary) {
		id, _, isValid := parseID(stored.ID)
		if !isValid || stored.Outcome != client.Unknown {
			return
		}
		if t.records[id] == nil {
			t.records[id] = &inputRecord{id: id, State: runOpen}
			annotations[string(id.encodePrefix())] = t.records[id].encodeAnnotation()
		}
		if stored.Fingerprint == nil {
			entries = append(entries, client.OutboxEntry{ID: bytes.Clone(stored.ID)})
		}
	})
	if err != nil || len(annotations)+len(entries) == 0 {
		return err
	}
	for index := range entries {
		stored, err := t.outbox.GetResult(entries[index].ID)
		if err != nil {
			return err
		}
		entries[index].Fingerprint = computeFingerprints(stored.Events, stored.IfLastPosition)
	}
	return errors.Join(t.outbox.SetAnnotations(annotations), t.outbox.Enqueue(entries...))
}

// summarizeEntries sets the unexported fields of all records. It removes the inputs whose entries are all pruned.
func (t *inputTable) summarizeEntries() error {
	err := t.outbox.VisitEntries(nil, func(stored client.OutboxSummary) {
		id, count, isValid := parseID(stored.ID)
		if !isValid {
			return
		}
		if t.records[id] == nil {
			t.records[id] = &inputRecord{id: id}
		}
		record, state := t.records[id], getEntryState(stored)
		record.entryCount, record.bestState = max(record.entryCount, count), max(record.bestState, state)
		record.hasRefused, record.hasQueued = record.hasRefused || state == entryRefused, record.hasQueued || stored.Outcome == client.Unknown
		record.hasLost = record.hasLost || stored.IsLost
	})
	if err != nil {
		return err
	}
	hasEntries := func(id inputID) bool { return t.records[id] != nil && t.records[id].entryCount > 0 }
	deletions := map[string][]byte{}
	for id, record := range t.records {
		if !hasEntries(id) && !slices.ContainsFunc(record.Adopted, hasEntries) {
			deletions[string(id.encodePrefix())] = nil
			delete(t.records, id)
		}
	}
	if len(deletions) > 0 {
		_ = t.outbox.SetAnnotations(deletions) // The next run tries again.
	}
	return nil
}

func getEntryState(stored client.OutboxSummary) entryState {
	switch {
	case stored.IsLost:
		return entryLost
	case stored.Outcome == client.Refused:
		return entryRefused
	}
	return entryAccepted
}

// findLatest returns the record with the highest RunNumber among those that isCandidate accepts, or nil.
func (t *inputTable) findLatest(isCandidate func(*inputRecord) bool) (latest *inputRecord) {
	for _, record := range t.records {
		if isCandidate(record) && (latest == nil || record.RunNumber > latest.RunNumber) {
			latest = record
		}
	}
	return latest
}

// createRecord returns an input with the first unused ID from id on.
func (t *inputTable) createRecord(id inputID) *inputRecord {
	for t.records[id] != nil || id == namedLines {
		id++
	}
	t.records[id] = &inputRecord{id: id}
	return t.records[id]
}

func (r *inputRecord) encodeAnnotation() []byte {
	annotation, _ := json.Marshal(r) // Its fields always encode.
	return annotation
}

func (t *inputTable) storeRecord(record *inputRecord) error {
	return t.outbox.SetAnnotations(map[string][]byte{string(record.id.encodePrefix()): record.encodeAnnotation()})
}

// mapAdoptedInputs maps each adopted input to one that has adopted it.
func (t *inputTable) mapAdoptedInputs() map[inputID]inputID {
	owners := map[inputID]inputID{}
	for _, id := range slices.Sorted(maps.Keys(t.records)) {
		for _, adopted := range t.records[id].Adopted {
			owners[adopted] = id
		}
	}
	return owners
}

// recordSuccess ends the latest input, which belongs to the successful run if isOwnInput is set.
func (t *inputTable) recordSuccess(isOwnInput bool) error {
	if !isOwnInput && t.latest.State != runStopped {
		return nil
	}
	if t.latest.State = runOpen; isOwnInput {
		t.latest.State = runSucceeded
	}
	return t.storeRecord(t.latest)
}
