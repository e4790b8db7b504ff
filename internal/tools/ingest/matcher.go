package ingest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// matcher gives outbox IDs to the entries without an "id". It collects evidence, and decideLine judges it.
type matcher struct {
	outbox     *client.Outbox
	inputs     *inputTable
	source     sourceFile
	assumption Assumption

	// input is the run's, once selectInput has chosen it. isChanged reports that it has to be stored.
	input     *inputRecord
	isChanged bool
	chain     lineChain
	// awaitedStopID is the StopID of the input that this run continues under AssumeNew, until it has reached that line.
	awaitedStopID []byte
	// isInputComplete reports that no batch follows the current one.
	isInputComplete bool
	// isRepeatExplained reports that the run begins like its own input, which is reason enough for AssumeRepeat.
	// That assumption then says nothing about the lines of other inputs, except at answeredStopID.
	isRepeatExplained bool
	// previousInput is that of the previous run. answeredStopID is its StopID, if it stopped and this run has AssumeRepeat.
	previousInput  *inputRecord
	answeredStopID []byte
	// equalInputs are those that the run may repeat under AssumeRepeat, by its lines so far. See followEqualInputs.
	equalInputs []*inputRecord
	// suspects are the other inputs of which this one may be a corrected copy.
	suspects []inputID
	// candidates maps an event's fingerprint to the earlier entries that have it. It is nil until an entry's chain ID is unknown.
	candidates map[[fingerprintBytes]byte][]*candidate
	// isTaken has the hash of each earlier ID that an entry of this run has got.
	isTaken map[uint64]bool
	seed    maphash.Seed

	omissions omissions
}

// candidate is an earlier entry. 85b67b1 stored no fingerprints, so its saved entries are listed under zeros.
type candidate struct {
	id, fingerprints []byte
	state            entryState
}

// ambiguityError reports a line that may be either a repeat or a new event.
type ambiguityError struct{ error }

func (e ambiguityError) Unwrap() error { return e.error }

// findEarlierInput returns the input that a run which starts with entries would repeat, or nil, and the ID for a new one.
func (m *matcher) findEarlierInput(entries []Entry) (_ *inputRecord, _ relation, newID inputID) {
	first := entries[0]
	var chain lineChain
	chain.addEntry(first)
	newID, firstLineHash := chain.deriveInputID(), hashFirstLine(first)
	earlier := m.inputs.findLatest(func(record *inputRecord) bool { return record.FirstLineHash == firstLineHash })
	ofFile := m.inputs.findLatest(func(record *inputRecord) bool { return record.File.Path == m.source.Path })
	fileRelation := relationNone
	if ofFile != nil && ofFile.FirstLineHash == firstLineHash {
		fileRelation = m.source.compareVersion(ofFile.File)
	}
	switch {
	case earlier == m.inputs.latest && earlier.State == runStopped &&
		(m.assumption == AssumeRepeat || m.assumption == AssumeNew && earlier.mayReachStop(entries, m.isInputComplete)):
		// The assumption is about the line at which that run stopped.
		return earlier, relationCurrent, newID
	case fileRelation != relationNone:
		return ofFile, fileRelation, newID
	case earlier == nil && m.hasRecord(chain.encodeID(newID)):
		// Releases up to c66c6c6 recorded no runs.
		m.inputs.records[newID] = cmp.Or(m.inputs.records[newID], &inputRecord{id: newID})
		for related := m.inputs.annotations[string(chain.encodeID(newID))]; len(related) >= inputIDBytes; related = related[inputIDBytes:] {
			m.suspects = append(m.suspects, inputID(binary.BigEndian.Uint32(related)))
		}
		return m.inputs.records[newID], relationNone, newID
	}
	return earlier, relationNone, newID
}

// selectInput sets m.input from the run's first entries. It calls confirmReceipts before it relies on a receipt.
func (m *matcher) selectInput(entries []Entry, confirmReceipts func()) error {
	earlier, relation, newID := m.findEarlierInput(entries)
	if earlier != nil && m.assumption != AssumeNew {
		confirmReceipts()
	}
	if err := m.inputs.summarizeEntries(); err != nil {
		return err
	}
	if m.previousInput = m.inputs.latest; m.assumption == AssumeRepeat && m.previousInput.State == runStopped {
		m.answeredStopID = m.previousInput.StopID
	}
	if earlier != nil && m.assumption == AssumeRepeat && (relation == relationNone || relation == relationCurrent) {
		if m.equalInputs = m.listEqualInputs(entries); len(m.equalInputs) > 0 {
			earlier, relation = m.equalInputs[0], relationNone
		}
	}
	if earlier != nil && m.inputs.records[earlier.id] != nil {
		found := evidence{relation: relation, state: earlier.bestState}
		if len(earlier.Adopted) > 0 {
			found.state = entryAccepted
		}
		found.isEdited = relation != relationCurrent && !earlier.MayBeEdited && !earlier.hasRefused && m.differsFromInput(entries, earlier)
		switch decideLine(found, m.assumption) {
		case verdictAmbiguous:
			firstID, err := m.outbox.FindID(earlier.id.encodePrefix())
			return cmp.Or(err, m.newAmbiguityError(firstID, found))
		case verdictRepeat:
			m.input, earlier.MayBeEdited = earlier, earlier.MayBeEdited || earlier.hasRefused || found.isEdited
			if m.assumption == AssumeNew {
				m.awaitedStopID = earlier.StopID
			}
		case verdictNew:
		}
	}
	m.isRepeatExplained = m.input != nil && !m.differsFromInput(entries, m.input)
	// A retry or a grown file continues its own input, which the user may have declared distinct from the others with its first line.
	isContinuation := m.isRepeatExplained && (m.input.getRetryReason() != reasonNone || relation == relationLongerFile)
	if m.input == nil {
		m.input = m.inputs.createRecord(newID)
	}
	m.input.FirstLineHash = hashFirstLine(entries[0])
	m.activateInput(m.input)
	for _, id := range slices.Sorted(maps.Keys(m.inputs.records)) {
		other := m.inputs.records[id]
		isSuspect := other.isUnfinished()
		if m.assumption == AssumeRepeat && other.FirstLineHash == m.input.FirstLineHash {
			isSuspect = !isContinuation || other.getRetryReason() != reasonNone
		}
		if isSuspect {
			m.suspects = append(m.suspects, id)
		}
	}
	return nil
}

// differsFromInput reports whether entries has another line than earlier at some index that both have.
func (m *matcher) differsFromInput(entries []Entry, earlier *inputRecord) bool {
	return !m.hasRecord(encodeLastID(earlier.id, entries[:min(uint64(len(entries)), earlier.entryCount)]))
}

func (m *matcher) hasRecord(id []byte) bool {
	found, err := m.outbox.FindID(id)
	// Enqueue reports an outbox that cannot be read.
	return err != nil || bytes.Equal(found, id)
}

// assignID returns the outbox ID of the input's next entry, and whether an earlier run has used it.
func (m *matcher) assignID(input Entry, fingerprints []byte) (id []byte, isRepeat bool, _ error) {
	m.chain.addEntry(input)
	if ambiguousID := m.followEqualInputs(); ambiguousID != nil {
		m.recordStop()
		return nil, false, m.newAmbiguityError(ambiguousID, evidence{})
	}
	if id = m.chain.encodeID(m.input.id); bytes.Equal(id, m.awaitedStopID) {
		m.awaitedStopID = nil
	}
	for m.isTaken[maphash.Bytes(m.seed, id)] {
		id = append(id, 0)
	}
	if m.input.entryCount == 0 || !m.hasRecord(id) {
		earlier, err := m.findRepeatedEntry(fingerprints)
		if earlier == nil && err == nil && m.awaitedStopID != nil {
			err = newMissedStopError()
		}
		if earlier == nil {
			return id, false, err
		}
		id = earlier.id
	}
	m.isTaken[maphash.Bytes(m.seed, id)] = true
	return id, true, nil
}

// findRepeatedEntry returns the earlier entry that an entry with fingerprints repeats after other lines, or nil.
func (m *matcher) findRepeatedEntry(fingerprints []byte) (*candidate, error) {
	if err := m.loadCandidates(); err != nil || len(m.candidates) == 0 {
		return nil, err
	}
	var ambiguityErr error
	for fingerprint := range slices.Chunk(slices.Concat(fingerprints, make([]byte, fingerprintBytes)), fingerprintBytes) {
		key := [fingerprintBytes]byte(fingerprint)
		for _, earlier := range m.candidates[key] {
			input, _, _ := parseID(earlier.id)
			found := evidence{state: earlier.state, isEdited: !m.input.MayBeEdited, isPartial: !bytes.Equal(earlier.fingerprints, fingerprints)}
			assumption := m.assumption
			if m.isOwnInput(input) {
				found.relation = relationCurrent
			} else if assumption == AssumeRepeat && m.isRepeatExplained && !m.isAtAnsweredStop() {
				assumption = AssumeNothing
			}
			switch verdict := decideLine(found, assumption); {
			case m.isTaken[maphash.Bytes(m.seed, earlier.id)] || verdict == verdictNew && !found.isPartial:
				// Without this, equal lines would take quadratic time.
				if earlier == m.candidates[key][0] {
					m.candidates[key] = m.candidates[key][1:]
				}
			case verdict == verdictRepeat:
				m.adoptInput(input)
				return earlier, nil
			case verdict == verdictAmbiguous && ambiguityErr == nil:
				ambiguityErr = m.newAmbiguityError(earlier.id, found)
			}
		}
	}
	if ambiguityErr != nil {
		m.recordStop()
	}
	return nil, ambiguityErr
}

// recordStop lets the next run's assumption apply to the chain's latest line.
func (m *matcher) recordStop() {
	m.input.State, m.input.StopID, m.isChanged = runStopped, m.chain.encodeID(m.input.id), true
}

func (m *matcher) isOwnInput(input inputID) bool {
	return input == m.input.id || slices.Contains(m.input.Adopted, input)
}

// adoptInput records that the run's input is an edited copy of input, so that its later runs need no assumption.
func (m *matcher) adoptInput(input inputID) {
	if !m.isOwnInput(input) {
		m.input.Adopted, m.isChanged = append(m.input.Adopted, input), true
	}
	m.input.MayBeEdited, m.isChanged = true, m.isChanged || !m.input.MayBeEdited
}

// loadCandidates must first be called before the run queues a new entry.
func (m *matcher) loadCandidates() error {
	if m.candidates != nil {
		return nil
	}
	var loaded []*candidate
	isLoaded := map[inputID]bool{}
	for _, input := range slices.Concat([]inputID{m.input.id}, m.input.Adopted, m.suspects) {
		if isLoaded[input] {
			continue
		}
		isLoaded[input] = true
		if err := m.outbox.VisitEntries(input.encodePrefix(), func(stored client.OutboxSummary) {
			if !m.isTaken[maphash.Bytes(m.seed, stored.ID)] {
				loaded = append(loaded, &candidate{bytes.Clone(stored.ID), bytes.Clone(stored.Fingerprint), getEntryState(stored)})
			}
		}); err != nil {
			return err
		}
	}
	m.candidates = map[[fingerprintBytes]byte][]*candidate{}
	for _, earlier := range loaded {
		if len(earlier.fingerprints) == 0 {
			stored, _ := m.outbox.GetResult(earlier.id) // A damaged record has no events, like a saved one.
			earlier.fingerprints = computeFingerprints(stored.Events, stored.IfLastPosition)
		}
		listed := earlier.fingerprints
		if input, _, _ := parseID(earlier.id); len(listed) == 0 && input == m.input.id {
			listed = make([]byte, fingerprintBytes)
		}
		for ; len(listed) >= fingerprintBytes; listed = listed[fingerprintBytes:] {
			m.candidates[[fingerprintBytes]byte(listed)] = append(m.candidates[[fingerprintBytes]byte(listed)], earlier)
		}
	}
	return nil
}

func (m *matcher) newAmbiguityError(earlierID []byte, found evidence) error {
	state := "is queued or unconfirmed"
	if earlier, _ := m.outbox.GetResult(earlierID); earlier.Outcome == client.Saved {
		state = fmt.Sprintf("is saved at position %d of %s", earlier.Receipt.Position, earlier.Receipt.Shard)
	} else if earlier.Outcome == client.Refused {
		state = "was refused, or lost in a restore"
	}
	repeatAdvice := "run the command again with --assume-repeat"
	if found.isPartial {
		repeatAdvice = "remove the repeated events from the input"
	}
	return ambiguityError{entry.Errorf(entry.CodeInvalidArgument, "this may be a new event, or a repeat of one from an earlier input, which %s. "+
		`For a repeat, %s. For a new event, add --assume-new. An "id" in each line avoids the question`, state, repeatAdvice)}
}
