package main

import (
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/jsonlines"
)

const (
	// maxConsecutiveBadLines ends the reading of a file that is evidently not JSON lines.
	maxConsecutiveBadLines = 100
	// eventOverheadBytes exceeds what an event adds to an entry beyond its type, key and payload,
	// even if it is the only one to share the entry's header and signature.
	eventOverheadBytes = 160
)

// inputEntry is the events of one entry to append, or the reason why part of the input is invalid.
type inputEntry struct {
	// number is that of the line, or of the event in an EPCIS document, from 1.
	number int
	events []entry.Event
	err    error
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
				input.events, badLineCount = []entry.Event{event}, 0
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
				eventBytes := len(mapped.Type) + len(mapped.Key) + len(mapped.Payload) + eventOverheadBytes
				if len(input.events) == entry.MaxEvents || (sizeBytes > 0 && sizeBytes+eventBytes > entry.MaxEntryBytes) {
					if !yield(input) {
						return
					}
					input.events, sizeBytes = nil, 0
				}
				input.events = append(input.events, entry.Event{Type: mapped.Type, Key: []byte(mapped.Key), Payload: mapped.Payload})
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
func mergeEntries(inputs iter.Seq[inputEntry]) (events []entry.Event, numbers []int, err error) {
	for input := range inputs {
		events, numbers = append(events, input.events...), append(numbers, input.number)
		if input.err == nil {
			input.err = (&entry.Entry{Kind: entry.KindEvents, Events: events}).ValidateFields()
		}
		if input.err != nil {
			return nil, numbers, fmt.Errorf("%w; with --atomic, nothing was saved", input.err)
		}
	}
	return events, numbers, nil
}
