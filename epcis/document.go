// Package epcis maps GS1 EPCIS documents to log events, and reads custody facts back from their
// payloads. Events in EPCIS 1.2 or 2.0 XML are first converted to EPCIS 2.0 JSON.
//
// One EPCIS event becomes one log event for each object that it names. The key is the object's
// normalized identifier and the type is the business step. The first key's payload is the whole
// EPCIS event. The other payloads are the same event with its identifier lists narrowed to their
// own key, so that a packing list of n objects costs O(n) bytes. If the whole event does not fit
// in an entry, the first payload omits the elements that the others have. Every payload is a valid EPCIS
// event that carries the document's @context, and keeps its members' order and spelling.
//
// An error declaration is appended like any event. It corrects the views and erases nothing.
package epcis

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/transform"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec/textinput"
	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// MaxDocumentBytes is the size of the largest document that ReadDocument accepts.
const MaxDocumentBytes = 256 << 20

var (
	standardTypes = []string{"ObjectEvent", "AggregationEvent", "TransactionEvent", "AssociationEvent", "TransformationEvent"}
	actions       = []string{"ADD", "OBSERVE", "DELETE"}
)

// LogEvent is one event to append.
type LogEvent struct {
	// Key is the normalized identifier of one object.
	Key string
	// Type is the bare business step, such as "shipping", or the EPCIS type if there is no step.
	Type    string
	Payload []byte
	// SourceType is Type as if the event were no error declaration, and SourcePayload is Payload
	// without the members that narrowing adds, at most 195 bytes; for the first key it is always the
	// whole event. SourceKey is Key, except that short names, capitals and BIC URNs are unchanged. All
	// are stable across versions, so they can identify an input, as in an outbox.
	SourceKey     string
	SourceType    string
	SourcePayload []byte

	// isSupplement marks the copy for a class that a parent contains. Such copies come last, and the first key's SourcePayload covers them.
	isSupplement bool
}

// Document is a validated EPCIS document.
type Document struct {
	context json.RawMessage
	events  []json.RawMessage
	// checkErrs has the result of GetCheckError for each event up to the last that fails the check.
	checkErrs []error
}

// ReadDocument reads and validates an EPCISDocument or an EPCISQueryDocument in JSON or XML. An
// error names the line or the event that is invalid.
func ReadDocument(reader io.Reader) (*Document, error) {
	document, err := ReadUncheckedDocument(reader)
	if err == nil {
		err = document.GetCheckError(0)
	}
	if err != nil {
		return nil, err
	}
	return document, nil
}

// GetCheckError returns why the custody rules would misread the first such event from index on, or nil if there is none.
func (document *Document) GetCheckError(index int) error {
	if index >= len(document.checkErrs) {
		return nil
	}
	return document.checkErrs[index]
}

// ReadUncheckedDocument is ReadDocument that leaves the checks of CheckEvents to GetCheckError, for a document that may be saved already.
func ReadUncheckedDocument(reader io.Reader) (*Document, error) {
	buffered := bufio.NewReader(reader)
	prefix, err := buffered.Peek(utf8.UTFMax)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	hasByteOrderMark := textinput.HasByteOrderMark(prefix)
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(buffered, textinput.NewDecoder()), MaxDocumentBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > MaxDocumentBytes {
		return nil, fmt.Errorf("the document exceeds %d bytes; split its eventList", MaxDocumentBytes)
	}
	document, err := parseDocument(data, hasByteOrderMark)
	if err != nil {
		return nil, err
	}
	for index := range document.events {
		fields, err := document.validateEvent(index)
		if err != nil {
			return nil, fmt.Errorf("event %d of eventList: %w", index+1, err)
		} else if err := checkDocumentEvent(fields, document.events[index]); err != nil {
			err = fmt.Errorf("event %d of eventList: %w", index+1, err)
			document.checkErrs = append(document.checkErrs, slices.Repeat([]error{err}, index+1-len(document.checkErrs))...)
		}
	}
	parsed := jsonscan.Parse(data)
	defer parsed.Release()
	if listCount := countEventLists(parsed.GetRoot(), "epcisBody") + countEventLists(parsed.GetRoot(), "epcisBody", "queryResults", "resultsBody"); listCount > 1 {
		err := fmt.Errorf("the document has eventList %d times; expected one list with all events", listCount)
		if document.checkErrs = slices.Repeat([]error{err}, len(document.events)); len(document.events) == 0 {
			return nil, err
		}
	}
	return document, nil
}

// countEventLists counts the members eventList at path, with names in any case, as encoding/json matches them.
func countEventLists(object jsonscan.Value, path ...string) (listCount int) {
	for name, value := range object.VisitChildren {
		if len(path) == 0 && strings.EqualFold(name, "eventList") && value.IsArray() {
			listCount++
		} else if len(path) != 0 && strings.EqualFold(name, path[0]) {
			listCount += countEventLists(value, path[1:]...)
		}
	}
	return listCount
}

// checkDocumentEvent is CheckEvents for an EPCIS event with the keys that it names.
func checkDocumentEvent(fields *eventFields, event json.RawMessage) error {
	var keyErr error
	for _, subject := range fields.listSubjects() {
		keyErr = cmp.Or(keyErr, CheckKey([]byte(subject.identifier)))
	}
	if keyErr != nil && isDeclaration(event) {
		keyErr = nil
	}
	return cmp.Or(checkPayload("", event), keyErr)
}

// validateEvent fails unless the event at index parses, and each of its log events fits in an entry.
func (document *Document) validateEvent(index int) (*eventFields, error) {
	fields, members, err := parseEvent(document.events[index])
	if err != nil {
		return nil, err
	}
	for event := range document.mapParsedEvent(index, fields, members) {
		if err := event.checkLimits(); err != nil {
			return nil, fmt.Errorf("key %.80q: %w", event.Key, err)
		}
	}
	return fields, nil
}

func (event *LogEvent) checkLimits() error {
	events := []entry.Event{{Type: event.Type, Key: []byte(event.Key), Payload: event.Payload}}
	return (&entry.Entry{Kind: entry.KindEvents, Grant: math.MaxUint64, Sequence: math.MaxUint64, Events: events}).ValidateFields()
}

func parseDocument(data []byte, hasByteOrderMark bool) (*Document, error) {
	if bytes.HasPrefix(bytes.TrimSpace(data), []byte("<")) {
		return parseXMLDocument(data, hasByteOrderMark)
	}
	if !utf8.Valid(data) {
		return nil, errors.New("the document is not valid UTF-8; save it as UTF-8")
	}
	type eventList struct {
		Events []json.RawMessage `json:"eventList"`
	}
	var envelope struct {
		Context json.RawMessage `json:"@context"`
		Type    string          `json:"type"`
		Body    struct {
			eventList
			QueryResults struct {
				ResultsBody eventList `json:"resultsBody"`
			} `json:"queryResults"`
		} `json:"epcisBody"`
	}
	if err := json.Unmarshal(data, &envelope); err != nil {
		if syntaxErr, ok := errors.AsType[*json.SyntaxError](err); ok {
			return nil, fmt.Errorf("line %d: %w", 1+bytes.Count(data[:syntaxErr.Offset], []byte("\n")), err)
		}
		return nil, describeTypeError(err)
	}
	document := &Document{context: envelope.Context}
	switch envelope.Type {
	case "EPCISDocument":
		document.events = envelope.Body.Events
	case "EPCISQueryDocument":
		document.events = envelope.Body.QueryResults.ResultsBody.Events
	default:
		return nil, fmt.Errorf(`the document's type is %q; expected "EPCISDocument" or "EPCISQueryDocument"`, envelope.Type)
	}
	if document.events == nil {
		return nil, errors.New("the document's epcisBody has no eventList")
	}
	return document, nil
}

// describeTypeError rewords a JSON type mismatch without the names of Go types.
func describeTypeError(err error) error {
	if typeErr, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("%s is a JSON %s, which EPCIS 2.0 does not allow there", cmp.Or(typeErr.Field, "the value"), typeErr.Value)
	}
	return err
}

// CountEvents returns the number of EPCIS events.
func (document *Document) CountEvents() int { return len(document.events) }

// MapEvent yields the log events of the EPCIS event at index: at least one, each with another SourceKey.
func (document *Document) MapEvent(index int) iter.Seq[LogEvent] {
	return func(yield func(LogEvent) bool) {
		// ReadDocument has validated the event.
		fields, members, _ := parseEvent(document.events[index])
		document.mapParsedEvent(index, fields, members)(yield)
	}
}

// mapParsedEvent is MapEvent for the results of parseEvent. It modifies members, so its result can be used once.
func (document *Document) mapParsedEvent(index int, fields *eventFields, members []member) iter.Seq[LogEvent] {
	return func(yield func(LogEvent) bool) {
		// The repository that receives an event sets recordTime, so it is not the writer's to sign.
		members = slices.DeleteFunc(members, func(member member) bool { return member.name == "recordTime" })
		if document.context != nil && !slices.ContainsFunc(members, func(member member) bool { return member.name == "@context" }) {
			members = slices.Insert(members, 0, newMember("@context", document.context))
		}
		eventType, sourceType := fields.getLogTypes()
		subjects, sourceKeys := removeRepeatedSubjects(fields.listSubjects())
		parsed := jsonscan.Parse(document.events[index])
		addedMembers := append(buildSchemaMembers(parsed.GetRoot(), fields, members), buildIdentityMembers(parsed.GetRoot())...)
		parsed.Release()
		for subjectIndex, subject := range subjects {
			event := LogEvent{Key: NormalizeIdentifier(subject.identifier), SourceKey: sourceKeys[subjectIndex], Type: subject.getLogType(eventType), SourceType: sourceType, isSupplement: subject.isSupplement}
			if subjectIndex == 0 {
				event.Payload = encodeMembers(members)
				event.SourcePayload = event.Payload
				if event.checkLimits() != nil {
					event.Payload = encodeMembers(removeCopiedElements(members, addedMembers, subjects[1:]))
				}
			} else {
				narrowed := narrowMembers(members, subject)
				event.Payload, event.SourcePayload = encodeMembers(append(narrowed, addedMembers...)), encodeMembers(narrowed)
			}
			if !yield(event) {
				return
			}
		}
	}
}

// removeRepeatedSubjects returns the first subject for each LogEvent.SourceKey, and those keys.
func removeRepeatedSubjects(subjects []subject) (distinct []subject, sourceKeys []string) {
	seenKeys := make(map[string]bool)
	// firstIndexes locates each LogEvent.Key in distinct.
	firstIndexes := make(map[string]int)
	for _, subject := range subjects {
		key, sourceKey := NormalizeIdentifier(subject.identifier), cmp.Or(convertSpelling(subject.identifier, nil), subject.identifier)
		index, isRepeated := firstIndexes[key]
		switch {
		case isRepeated && subject.isSupplement:
			if distinct[index].isSupplement {
				distinct[index].repeatedIndexes = append(distinct[index].repeatedIndexes, subject.index)
			}
		case !seenKeys[sourceKey]:
			firstIndexes[key] = len(distinct)
			distinct, sourceKeys, seenKeys[sourceKey] = append(distinct, subject), append(sourceKeys, sourceKey), true
		}
	}
	return distinct, sourceKeys
}

func isEventType(name string) bool {
	return slices.Contains(standardTypes, name) || strings.Contains(name, ":")
}

func parseEvent(data json.RawMessage) (*eventFields, []member, error) {
	fields := new(eventFields)
	if err := json.Unmarshal(data, fields); err != nil {
		return nil, nil, describeTypeError(err)
	}
	// A misspelled type or action would change the meaning: "delete" would pack, not unpack.
	if !isEventType(fields.Type) {
		return nil, nil, fmt.Errorf("type is %q; expected one of %v, or the URI of an extension", fields.Type, standardTypes)
	}
	if fields.Action != "" && !slices.Contains(actions, fields.Action) {
		return nil, nil, fmt.Errorf("action is %q; expected one of %v", fields.Action, actions)
	}
	if _, err := ParseEventTime(fields.EventTime); err != nil {
		return nil, nil, fmt.Errorf("eventTime is %q; expected an RFC 3339 time, such as 2026-03-01T08:00:00Z", fields.EventTime)
	}
	subjects := fields.listSubjects()
	if len(subjects) == 0 {
		return nil, nil, errors.New("it names no object, class, business transaction or read point to use as a key")
	}
	for _, subject := range subjects {
		if subject.identifier == "" {
			return nil, nil, fmt.Errorf("element %d of %s has no identifier", subject.index+1, subject.listName)
		}
		// Decoding turns an unpaired surrogate into U+FFFD, which would merge distinct keys.
		if strings.ContainsRune(subject.identifier, utf8.RuneError) {
			return nil, nil, fmt.Errorf("identifier %.80q has an invalid Unicode escape or U+FFFD", subject.identifier)
		}
	}
	members, err := parseMembers(data)
	return fields, members, err
}
