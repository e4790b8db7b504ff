package ingest

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
)

// AssumeRepeat does not say which input a run repeats. The matcher therefore follows all inputs that have the run's lines
// so far, and stops where one of them has the next line and another may continue with an equal one.
// Inputs with equal lines are interchangeable, so no other choice among them changes the log.

// listEqualInputs returns the inputs that have the same line as entries at each index that both have, in order of preference.
func (m *matcher) listEqualInputs(entries []Entry) []*inputRecord {
	firstLineHash := hashFirstLine(entries[0])
	records := slices.DeleteFunc(slices.Collect(maps.Values(m.inputs.records)), func(record *inputRecord) bool {
		return record.FirstLineHash != firstLineHash || m.differsFromInput(entries, record)
	})
	slices.SortFunc(records, func(a, b *inputRecord) int {
		return cmp.Or(cmp.Compare(b.getRetryReason(), a.getRetryReason()), cmp.Compare(b.RunNumber, a.RunNumber), cmp.Compare(a.id, b.id))
	})
	return records
}

// followEqualInputs selects among m.equalInputs the one that gets the chain's latest line.
// If two readings fit, it returns the ID of the entry that the line may repeat.
func (m *matcher) followEqualInputs() (ambiguousID []byte) {
	if len(m.equalInputs) < 2 {
		return nil
	}
	var holders, exhausted []*inputRecord
	for _, record := range m.equalInputs {
		if m.hasRecord(m.chain.encodeID(record.id)) {
			holders = append(holders, record)
		} else if record.entryCount+1 == m.chain.count {
			exhausted = append(exhausted, record)
		}
	}
	// Even an input that was read to its end may continue, since its source may have ended early.
	index := slices.IndexFunc(exhausted, func(record *inputRecord) bool {
		return len(holders) == 0 || record.getRetryReason() != reasonNone || record == m.previousInput
	})
	// The previous run has decided the lines before its stop.
	isAnswered := m.isAtAnsweredStop() || m.answeredStopID != nil && slices.Contains(holders, m.previousInput)
	switch {
	case len(holders) == 0 && index < 0:
		m.equalInputs = []*inputRecord{m.input}
	case index < 0, len(holders) > 0 && (holders[0].hasLost || isAnswered):
		m.equalInputs = holders
	case len(holders) == 0:
		m.equalInputs = exhausted[index : index+1]
	default:
		m.activateInput(exhausted[index])
		return m.chain.encodeID(holders[0].id)
	}
	if m.equalInputs[0] != m.input || len(m.equalInputs) == 1 {
		m.activateInput(m.equalInputs[0])
	}
	// If the run turns out to be that of another holder, none of its later lines may take this entry.
	for _, record := range m.equalInputs[1:] {
		m.isTaken[maphash.Bytes(m.seed, m.chain.encodeID(record.id))] = true
	}
	return nil
}

// isAtAnsweredStop reports whether the previous run stopped at the chain's latest line.
func (m *matcher) isAtAnsweredStop() bool {
	stopped, _, isValid := parseID(m.answeredStopID)
	return isValid && bytes.Equal(m.chain.encodeID(stopped), m.answeredStopID)
}

// activateInput makes record the run's input. Its state stays as it is while the run may be that of another input.
func (m *matcher) activateInput(record *inputRecord) {
	record.RunNumber, record.File = m.inputs.latest.RunNumber+1, m.source.fileVersion
	if len(m.equalInputs) < 2 {
		record.State, record.IsReadToEnd = runOpen, false
	} else if record.State == runStopped {
		record.State = runOpen
	}
	m.input, m.inputs.latest, m.isChanged = record, record, true
}

// finishInput follows the input's last line. If several inputs end there, it selects the one with the least reason for
// a retry, so that a success leaves the others' reasons.
func (m *matcher) finishInput() {
	if len(m.equalInputs) < 2 {
		m.input.IsReadToEnd = true
		return
	}
	var selected *inputRecord
	for _, record := range m.equalInputs {
		if record.entryCount == m.chain.count && (selected == nil || record.getRetryReason() != reasonNone) {
			selected = record
		}
	}
	m.activateInput(cmp.Or(selected, m.input))
}
