package jsonlines

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	firstLine  = `{"key":"RCXU1234565","type":"loaded","payload":{"z": 1.50,  "a":"<\u00e9>"}}`
	secondLine = `{ "payload" : [1e2, null] , "type":"gate\u002din", "key":"Malmö 7" }`
)

func readAll(source io.Reader) (events []string, errs error) {
	reader := NewReader(source)
	for {
		event, err := reader.ReadEvent()
		if errors.Is(err, io.EOF) {
			return events, errs
		} else if err != nil {
			errs = errors.Join(errs, err)
			continue
		}
		events = append(events, fmt.Sprintf("%s|%s|%s", event.Key, event.Type, event.Payload))
	}
}

func TestFilesAsPeopleSaveThemGiveTheSameEvents(t *testing.T) {
	expected := []string{`RCXU1234565|loaded|{"z": 1.50,  "a":"<\u00e9>"}`, `Malmö 7|gate-in|[1e2, null]`}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(firstLine + "\r\n" + secondLine)
	if err != nil {
		t.Fatal(err)
	}
	for name, input := range map[string]string{
		"clean":            firstLine + "\n" + secondLine + "\n",
		"no final newline": firstLine + "\n" + secondLine,
		"CRLF":             firstLine + "\r\n" + secondLine + "\r\n",
		"blank lines":      "\n \t\r\n  " + firstLine + " \n\n" + secondLine + "\n\n",
		"byte order marks": "\uFEFF" + firstLine + "\n\uFEFF" + secondLine,
		"UTF-16":           utf16,
	} {
		if actual, err := readAll(strings.NewReader(input)); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%s: got %q, %v; expected %q", name, actual, err, expected)
		}
	}
}

func TestMissingPayloadIsNull(t *testing.T) {
	actual, err := readAll(strings.NewReader(`{"key":"k","type":"t"}` + "\n" + `{"key":"k","type":"t","payload":null}`))
	if expected := []string{"k|t|null", "k|t|null"}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("got %q, %v; expected %q", actual, err, expected)
	}
}

func TestBadLineIsReportedByNumberAndSkipped(t *testing.T) {
	for _, testCase := range []struct {
		line, cause string
		code        entry.Code
	}{
		{`key,type,payload`, "not a JSON object", entry.CodeInvalidArgument},
		{`{"key":"k","type":`, "incomplete", entry.CodeInvalidArgument},
		{`{'key':'k'}`, "invalid character", entry.CodeInvalidArgument},
		{firstLine + ",", "text follows", entry.CodeInvalidArgument},
		{firstLine + "\r" + firstLine, "bare CR", entry.CodeInvalidArgument},
		{firstLine + firstLine, "text follows", entry.CodeInvalidArgument},
		{`{"key":"k","type":"t","paylod":1}`, `unknown member "paylod"`, entry.CodeInvalidArgument},
		{`{"key":"k","type":"t","if_last_position":null}`, `"if_last_position" is null`, entry.CodeInvalidArgument},
		{`{"key":"k","type":"t","if_last_position":"7"}`, "without quotes", entry.CodeInvalidArgument},
		{`{"key":"k","type":"t","if_last_position":-1}`, "is -1", entry.CodeInvalidArgument},
		{`{"key":"k","type":"t","if_last_position":1.5}`, "is 1.5", entry.CodeInvalidArgument},
		{`{"type":"t","payload":1}`, `"key" is missing`, entry.CodeInvalidArgument},
		{`{"key":7,"type":"t"}`, `"key" is 7`, entry.CodeInvalidArgument},
		{`{"key":"k","type":""}`, `"type" is ""`, entry.CodeInvalidArgument},
		{`{"key":"k","key":"l","type":"t"}`, "twice", entry.CodeInvalidArgument},
		{`{"key":"k","type":"t","payload":1,"payload":2}`, "twice", entry.CodeInvalidArgument},
		{`{"key":"\ud800","type":"t"}`, "Unicode escape", entry.CodeInvalidArgument},
		{"{\"key\":\"Malm\xf6\",\"type\":\"t\"}", "UTF-8", entry.CodeInvalidArgument},
		{`{"key":"` + strings.Repeat("k", entry.MaxKeyBytes+1) + `","type":"t"}`, "1025 bytes", entry.CodeEntryTooLarge},
		{`{"key":"k","type":"t","payload":"` + strings.Repeat("p", entry.MaxEntryBytes) + `"}`, "limit is", entry.CodeEntryTooLarge},
		{strings.Repeat("x", 2*MaxLineBytes+1), "exceeds", entry.CodeEntryTooLarge},
	} {
		events, err := readAll(strings.NewReader(firstLine + "\n\n" + testCase.line + "\n" + secondLine))
		if len(events) != 2 || entry.GetCode(err) != testCase.code || !strings.Contains(err.Error(), "line 3") || !strings.Contains(err.Error(), testCase.cause) {
			t.Errorf("%.60s: got %d events and %v; expected 2 and %s at line 3 with %q", testCase.line, len(events), err, testCase.code, testCase.cause)
		}
	}
}

func TestReadErrorYieldsNoPartialLine(t *testing.T) {
	scanner := NewLineScanner(io.MultiReader(strings.NewReader("whole\npart"), iotest.ErrReader(errors.New("device failed"))))
	if line, err := scanner.ReadLine(); err != nil || string(line) != "whole" {
		t.Fatalf("got %q, %v; expected the first line", line, err)
	}
	if line, err := scanner.ReadLine(); err == nil || !strings.Contains(err.Error(), "line 2: device failed") {
		t.Errorf("got %q, %v; expected the read error at line 2", line, err)
	}
}

func FuzzReaderAgreesWithTheStandardLibrary(f *testing.F) {
	f.Add(firstLine)
	f.Add(secondLine)
	f.Add(`{"k\u0065y":"a\u0000\/","payload":-0.1E+2 ,"type":"\ud83d\udea2"}`)
	f.Add(`{"key":"k","type":"t","payload":` + strings.Repeat("[", 10001) + strings.Repeat("]", 10001) + `}`)
	f.Fuzz(func(t *testing.T, line string) {
		if expected := utf8.ValidString(line) && json.Valid([]byte(line)); IsValid([]byte(line)) != expected {
			t.Fatalf("IsValid(%q) is %t", line, !expected)
		}
		if line = strings.TrimSpace(line); line == "" {
			return
		}
		event, err := parseEvent([]byte(line))
		if err != nil {
			return
		}
		expected := struct {
			Key, Type string
			Payload   json.RawMessage
		}{Payload: []byte("null")}
		if err := json.Unmarshal([]byte(line), &expected); err != nil || string(event.Key) != expected.Key || event.Type != expected.Type || !bytes.Equal(event.Payload, expected.Payload) {
			t.Errorf("%q gave %q, %q and %q; expected %q (%v)", line, event.Key, event.Type, event.Payload, expected, err)
		}
	})
}

func BenchmarkReadEvent(b *testing.B) {
	line := `{"key":"RCXU1234565","type":"loaded","payload":{"note":"` + strings.Repeat("x", 700) + `"}}` + "\n"
	reader := NewReader(strings.NewReader(strings.Repeat(line, b.N)))
	b.SetBytes(int64(len(line)))
	b.ResetTimer()
	for range b.N {
		if _, err := reader.ReadEvent(); err != nil {
			b.Fatal(err)
		}
	}
}
