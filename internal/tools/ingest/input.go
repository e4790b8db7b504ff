// Package ingest reads the input of append, paces it, and matches it with an outbox.
package ingest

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
	// eventOverheadBytes allows for what an event adds to an entry beyond its key and payload.
	eventOverheadBytes = 160
)

// Entry is the events of one entry to append, or the reason why part of the input is invalid.
type Entry struct {
	// Number is that of the line, or of the event in an EPCIS document, from 1.
	Number int
	// ID, unless it is empty, alone identifies the entry in an outbox.
	ID     string
	Events []entry.Event
	// IfLastPosition is the entry's condition, or nil.
	IfLastPosition *uint64
	Err            error
	// CheckErr is a failure of epcis.CheckEvents. It refuses the entry, unless an outbox has queued or saved that already.
	CheckErr error
	// sourceEvents, if set, stand for Events in the entry's outbox ID.
	sourceEvents []entry.Event
}

func (e Entry) getSourceEvents() []entry.Event {
	if e.sourceEvents != nil {
		return e.sourceEvents
	}
	return e.Events
}

// ReadJSONLines yields one entry for each line that is not blank.
func ReadJSONLines(source io.Reader) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		reader := jsonlines.NewReader(source)
		for badLineCount := 0; badLineCount < maxConsecutiveBadLines; {
			event, err := reader.ReadEvent()
			if errors.Is(err, io.EOF) {
				return
			}
			input := Entry{Number: reader.GetLineNumber(), Err: err}
			if err == nil {
				input.ID, input.Events, input.IfLastPosition, badLineCount = event.ID, []entry.Event{event.Event}, event.IfLastPosition, 0
				if err := epcis.CheckEvents(event.Event); err != nil {
					input.CheckErr = entry.Errorf(entry.CodeInvalidArgument, "line %d: %s", input.Number, entry.AsError(err).Message)
				}
			} else {
				badLineCount++
			}
			if !yield(input) {
				return
			}
		}
		if _, err := reader.ReadLine(); !errors.Is(err, io.EOF) {
			yield(Entry{Number: reader.GetLineNumber(), Err: entry.Errorf(entry.CodeInvalidArgument,
				"line %d and the rest were not read, because the %d lines before it are invalid", reader.GetLineNumber(), maxConsecutiveBadLines)})
		}
	}
}

// MapEPCISDocument yields one entry for each EPCIS event, or several if it exceeds an entry's limits.
func MapEPCISDocument(document *epcis.Document) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for index := range document.CountEvents() {
			// A document is refused as a whole, so no new entry may precede an event that fails the check.
			var checkErr error
			if err := document.GetCheckError(index); err != nil {
				checkErr = entry.Errorf(entry.CodeInvalidArgument, "%v", err)
			}
			for mapped := range document.MapEntries(index) {
				if !yield(Entry{Number: index + 1, Events: mapped.Events, CheckErr: checkErr, sourceEvents: mapped.SourceEvents}) {
					return
				}
			}
		}
	}
}

// MergeEntries joins all of the input into one entry, and returns the numbers of its parts. It
// stops with an error at the first invalid part, and as soon as the entry exceeds a limit.
func MergeEntries(inputs iter.Seq[Entry]) (merged Entry, numbers []int) {
	for input := range inputs {
		switch {
		case len(numbers) == 0:
			merged.ID, merged.IfLastPosition = input.ID, input.IfLastPosition
		case input.ID != "":
			input.Err = entry.Errorf(entry.CodeInvalidArgument, `line %d: only the first event of an entry can have an "id"`, input.Number)
		case input.IfLastPosition != nil:
			input.Err = entry.Errorf(entry.CodeInvalidArgument, "line %d: %v", input.Number, jsonlines.ErrLaterCondition)
		}
		merged.Events, numbers = append(merged.Events, input.Events...), append(numbers, input.Number)
		merged.sourceEvents = append(merged.sourceEvents, input.sourceEvents...)
		if merged.CheckErr == nil && input.CheckErr != nil {
			merged.CheckErr = fmt.Errorf("%w; with --atomic, nothing was saved", input.CheckErr)
		}
		if input.Err == nil {
			input.Err = (&entry.Entry{Kind: entry.KindEvents, Events: merged.Events}).ValidateFields()
		}
		if input.Err != nil {
			return Entry{Err: fmt.Errorf("%w; with --atomic, nothing was saved", input.Err)}, numbers
		}
	}
	return merged, numbers
}
