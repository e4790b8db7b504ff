package main

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/jsonlines"
)

// timestampLayout has a fixed width, so that timestamps also sort as text.
const timestampLayout = "2006-01-02T15:04:05.000000Z"

// The JSON here is assembled by hand: encoding/json would compact each payload, which must appear
// as it was signed, and would take longer than verifying the entry.

// appendRecordJSON appends one line of `read --json`.
func appendRecordJSON(line []byte, record *client.Record) []byte {
	line = appendRecordMembers(append(line, '{'), record)
	line = append(line, `,"events":[`...)
	if record.Rejected != nil {
		line = appendJSONString(append(line, `],"rejected":`...), string(record.Rejected.Code))
		line = appendJSONString(append(line, `,"message":`...), record.Rejected.Message)
		return append(line, "}\n"...)
	}
	for index := range record.Entry.Events {
		if index > 0 {
			line = append(line, ',')
		}
		line = append(appendEventMembers(append(line, '{'), &record.Entry.Events[index]), '}')
	}
	line = append(line, ']')
	if details := getEntryDetails(record.Entry); details != nil {
		encoded, _ := json.Marshal(details) // The entry types always encode.
		line = append(append(line, `,"details":`...), encoded...)
	}
	return append(line, "}\n"...)
}

// appendRecordMembers appends the members that every record has, without braces.
func appendRecordMembers(line []byte, record *client.Record) []byte {
	line = strconv.AppendUint(append(line, `"position":`...), record.Position, 10)
	line = hex.AppendEncode(append(line, `,"chain_hash":"`...), record.ChainHash[:])
	line = append(append(line, `","kind":"`...), record.Entry.Kind.String()...)
	line = appendTimestamp(append(line, `","timestamp":"`...), record.Timestamp)
	line = strconv.AppendUint(append(line, `","grant":`...), record.Entry.Grant, 10)
	if record.Subject != "" {
		line = appendJSONString(append(line, `,"subject":`...), record.Subject)
		line = append(line, `,"issuers":[`...)
		for index, issuer := range record.Issuers {
			if index > 0 {
				line = append(line, ',')
			}
			line = strconv.AppendUint(append(line, `{"grant":`...), issuer.Grant, 10)
			line = append(appendJSONString(append(line, `,"subject":`...), issuer.Subject), '}')
		}
		line = append(line, ']')
	}
	return line
}

// appendEventMembers appends an event's members, without braces. A key that is not UTF-8, or a
// payload that is not JSON, is null, and its bytes follow in base64.
func appendEventMembers(line []byte, event *entry.Event) []byte {
	line = appendJSONString(append(line, `"type":`...), event.Type)
	if !event.IsStub() {
		line = appendBodyMembers(line, event)
	}
	line = append(hex.AppendEncode(append(line, `,"key_hash":"`...), event.KeyHash[:]), '"')
	if event.IsStub() {
		line = strconv.AppendUint(append(line, `,"erased_by":`...), event.ErasedBy, 10)
	}
	return line
}

func appendBodyMembers(line []byte, event *entry.Event) []byte {
	if utf8.Valid(event.Key) {
		line = appendJSONString(append(line, `,"key":`...), string(event.Key))
	} else {
		line = append(base64.StdEncoding.AppendEncode(append(line, `,"key":null,"key_base64":"`...), event.Key), '"')
	}
	line = append(line, `,"payload":`...)
	switch payload := event.Payload; {
	case !isEmbeddableJSON(payload):
		return append(base64.StdEncoding.AppendEncode(append(line, `null,"payload_base64":"`...), payload), '"')
	case bytes.ContainsRune(payload, '\n') || bytes.ContainsRune(payload, '\r'):
		buffer := bytes.NewBuffer(line)
		_ = json.Compact(buffer, payload) // The payload is valid JSON.
		return buffer.Bytes()
	default:
		return append(line, payload...)
	}
}

// isEmbeddableJSON reports whether payload is JSON that stays within the limit of 10,000 nesting levels inside a line of output.
func isEmbeddableJSON(payload []byte) bool {
	const maxDepth, opening, closing = 10_000, "[[[[[", "]]]]]"
	return jsonlines.IsValid(payload) &&
		(len(payload) <= 2*(maxDepth-len(opening)) || jsonlines.IsValid(slices.Concat([]byte(opening), payload, []byte(closing))))
}

func appendJSONString(line []byte, text string) []byte {
	if strings.ContainsFunc(text, func(r rune) bool { return r == '"' || r == '\\' || r == utf8.RuneError || !strconv.IsGraphic(r) }) {
		encoded, _ := json.Marshal(text) // A string always encodes.
		return append(line, encoded...)
	}
	return append(append(append(line, '"'), text...), '"')
}

func appendTimestamp(line []byte, timestamp int64) []byte {
	return time.UnixMicro(timestamp).UTC().AppendFormat(line, timestampLayout)
}

// getEntryDetails returns the fields of an entry of any kind but events, for encoding as JSON.
func getEntryDetails(content *entry.Entry) any {
	switch content.Kind {
	case entry.KindGenesis:
		details := map[string]any{"name": content.Genesis.Name, "roots": content.Genesis.Roots, "creator": content.Genesis.Creator}
		if predecessor := content.Genesis.Predecessor; predecessor != (entry.Hash{}) {
			details["predecessor"] = predecessor
		}
		if content.Genesis.ProvesFacts {
			details["proves_facts"] = true
		}
		if content.Genesis.HasHoldRule {
			details["has_hold_rule"] = true
		}
		return details
	case entry.KindHoldRule:
		return content.HoldRule
	case entry.KindLegalHold:
		return content.LegalHold
	case entry.KindLegalRelease:
		return content.LegalRelease
	case entry.KindSplit:
		return content.Split
	case entry.KindInherit:
		details := struct {
			*entry.Inherit
			InheritedKind entry.Kind `json:"inherited_kind,omitzero"`
			Inherited     any        `json:"inherited,omitempty"`
		}{Inherit: content.Inherit}
		if inherited := content.GetAuthorityEntry(); inherited != content {
			details.InheritedKind, details.Inherited = inherited.Kind, getEntryDetails(inherited)
		}
		return details
	case entry.KindGrant:
		return content.NewGrant
	case entry.KindRevoke:
		return content.Revoke
	case entry.KindRevokeKey:
		return content.RevokeKey
	case entry.KindBackfill:
		return content.Backfill
	case entry.KindReinstate:
		return content.Reinstate
	case entry.KindRotate:
		return content.Rotate
	case entry.KindTombstone:
		return content.Tombstone
	case entry.KindAttest:
		return content.Attest
	case entry.KindEpoch:
		return content.Epoch
	case entry.KindCheckpoint:
		return content.Checkpoint
	case entry.KindConfigure:
		return map[string]any{"changes": describeChanges(content.Configure.Changes)}
	}
	return nil
}

// appendRecordText appends the form for people: one line for each event, or one for the entry.
func appendRecordText(line []byte, record *client.Record) []byte {
	switch {
	case record.Rejected != nil:
		return fmt.Appendf(appendRecordPrefix(line, record), "REJECTED %s\n", quoteUnprintable(record.Rejected.Error()))
	case len(record.Entry.Events) == 0:
		return fmt.Appendf(appendRecordPrefix(line, record), "(%s)\n", describeEntry(record.Entry))
	}
	for index := range record.Entry.Events {
		line = appendEventText(line, record, index)
	}
	return line
}

func appendRecordPrefix(line []byte, record *client.Record) []byte {
	line = append(appendTimestamp(fmt.Appendf(line, "%-6d ", record.Position), record.Timestamp), ' ')
	if record.Subject != "" {
		line = append(appendAuthority(line, record.Entry.Grant, record.Subject, record.Issuers), ": "...)
	}
	return line
}

// appendAuthority quotes each subject, because its issuer chose it and could imitate the rest.
func appendAuthority(line []byte, grant uint64, subject string, issuers []entry.Issuer) []byte {
	line = strconv.AppendUint(append(strconv.AppendQuoteToGraphic(line, subject), " (grant "...), grant, 10)
	for _, issuer := range issuers {
		if issuer.Grant != entry.RootGrant {
			line = strconv.AppendQuoteToGraphic(append(line, " from "...), issuer.Subject)
		}
	}
	return append(line, ')')
}

func appendEventText(line []byte, record *client.Record, index int) []byte {
	line = appendRecordPrefix(line, record)
	if len(record.Entry.Events) > 1 {
		line = fmt.Appendf(line, "[%d] ", index)
	}
	event := &record.Entry.Events[index]
	if event.IsStub() {
		return fmt.Appendf(line, "%s (erased by %d)\n", quoteUnprintable(event.Type), event.ErasedBy)
	}
	return fmt.Appendf(line, "%s %s %s\n", quoteUnprintable(event.Type), quoteUnprintable(string(event.Key)), quoteUnprintable(string(event.Payload)))
}

// quoteUnprintable quotes text that could break a line or control a terminal.
func quoteUnprintable(text string) string {
	if !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsGraphic(r) }) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}
