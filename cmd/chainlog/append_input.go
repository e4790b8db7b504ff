package main

import (
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/tools/jsonlines"
)

const (
	// maxConsecutiveBadLines ends the reading of a file that is evidently not JSON lines.
	maxConsecutiveBadLines = 100
	// eventOverheadBytes allows for what an event adds to an entry beyond its source type, key and
	// source payload. It must not change, because outbox IDs depend on where entries end.
	eventOverheadBytes = 160
)

// inputEntry is the events of one entry to append, or the reason why part of the input is invalid.
type inputEntry struct {
	// number is that of the line, or of the event in an EPCIS document, from 1.
	number int
	events []entry.Event
	// ifLastPosition is the entry's condition, or nil.
	ifLastPosition *uint64
	// sourceEvents, if set, stand for events in the entry's outbox ID.
	sourceEvents []entry.Event
	err          error
}

// readJSONLines yields one entry for each line that is not blank.
func readJSONLines(source io.Reader) iter.Seq[inputEntry] {
	return func(yield func(inputEntry) bool) {
		reader := jsonlines.NewReader(source)
		for badLineCount := 0; badLineCount < maxConsecutiveBadLines; {
			event, err := reader.ReadEvent()
			if errors.Is(err, io.EOF) {
				return
			}
			input := inputEntry{number: reader.GetLineNumber(), err: err}
			if err == nil {
				input.events, input.ifLastPosition, badLineCount = []entry.Event{event.Event}, event.IfLastPosition, 0
			} else {
				badLineCount++
			}
			if !yield(input) {
				return
			}
		}
		if _, err := reader.ReadLine(); !errors.Is(err, io.EOF) {
			yield(inputEntry{number: reader.GetLineNumber(), err: newUsageError(
				"line %d and the rest were not read, because the %d lines before it are invalid", reader.GetLineNumber(), maxConsecutiveBadLines)})
		}
	}
}

// mapEPCISDocument yields one entry for each EPCIS event, or several if it exceeds an entry's limits.
func mapEPCISDocument(document *epcis.Document) iter.Seq[inputEntry] {
	return func(yield func(inputEntry) bool) {
		for index := range document.CountEvents() {
			input, sizeBytes := inputEntry{number: index + 1}, 0
			for mapped := range document.MapEvent(index) {
				eventBytes := len(mapped.SourceType) + len(mapped.SourceKey) + len(mapped.SourcePayload) + eventOverheadBytes
				if len(input.events) == entry.MaxEvents || (sizeBytes > 0 && sizeBytes+eventBytes > entry.MaxEntryBytes) {
					if !yield(input) {
						return
					}
					input.events, input.sourceEvents, sizeBytes = nil, nil, 0
				}
				input.events = append(input.events, entry.Event{Type: mapped.Type, Key: []byte(mapped.Key), Payload: mapped.Payload})
				input.sourceEvents = append(input.sourceEvents, entry.Event{Type: mapped.SourceType, Key: []byte(mapped.SourceKey), Payload: mapped.SourcePayload})
				sizeBytes += eventBytes
			}
			if !yield(input) {
				return
			}
		}
	}
}

// mergeEntries joins all of the input into one entry, and returns the numbers of its parts. It
// stops with an error at the first invalid part, and as soon as the entry exceeds a limit.
func mergeEntries(inputs iter.Seq[inputEntry]) (merged inputEntry, numbers []int) {
	for input := range inputs {
		if len(numbers) == 0 {
			merged.ifLastPosition = input.ifLastPosition
		} else if input.ifLastPosition != nil {
			input.err = newUsageError("line %d: %v", input.number, jsonlines.ErrLaterCondition)
		}
		merged.events, numbers = append(merged.events, input.events...), append(numbers, input.number)
		merged.sourceEvents = append(merged.sourceEvents, input.sourceEvents...)
		if input.err == nil {
			input.err = (&entry.Entry{Kind: entry.KindEvents, Events: merged.events}).ValidateFields()
		}
		if input.err != nil {
			return inputEntry{err: fmt.Errorf("%w; with --atomic, nothing was saved", input.err)}, numbers
		}
	}
	return merged, numbers
}
