package jsonlines

import (
	"bytes"
	"errors"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// ErrLaterCondition reports a condition that is not on an entry's first event.
var ErrLaterCondition = errors.New(`only the first event of an entry can have "if_last_position"`)

// ParseEvents returns the events of one entry and its condition or nil, from one JSON object or an array of them.
func ParseEvents(document []byte) (events []entry.Event, ifLastPosition *uint64, _ error) {
	if !IsValid(document) {
		return nil, nil, entry.Errorf(entry.CodeInvalidArgument, "expected %s or an array of them, as JSON in UTF-8", lineFormat)
	}
	if document = bytes.Trim(document, whiteSpace); document[0] != '[' {
		document = append(append([]byte{'['}, document...), ']')
	}
	parsed := jsonscan.Parse(document)
	defer parsed.Release()
	for _, value := range parsed.GetRoot().VisitChildren {
		event, err := parseEvent([]byte(value.GetRaw()))
		if len(events) == 0 {
			ifLastPosition = event.IfLastPosition
		} else if event.IfLastPosition != nil {
			err = ErrLaterCondition
		}
		if event.ID != "" {
			err = errors.New(`"id" belongs to the lines of 'chainlog append'; send an Idempotency-Key header`)
		}
		if err != nil {
			return nil, nil, entry.Errorf(entry.CodeInvalidArgument, "event %d: %v", len(events), err)
		}
		if events = append(events, event.Event); len(events) > entry.MaxEvents {
			return nil, nil, entry.Errorf(entry.CodeEntryTooLarge, "the array has more than %d events", entry.MaxEvents)
		}
	}
	if len(events) == 0 {
		return nil, nil, entry.Errorf(entry.CodeInvalidArgument, "the array has no event")
	}
	return events, ifLastPosition, (&entry.Entry{Kind: entry.KindEvents, Events: events}).ValidateFields()
}
