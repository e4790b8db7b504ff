package main

import (
	"errors"
	"io"
	"os"

	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/tools/jsonlines"
)

// openInput opens the file at path, or standard input if path is empty or "-".
func (app *application) openInput(path string) (io.ReadCloser, error) {
	if path == "" || path == "-" {
		return io.NopCloser(app.stdin), nil
	}
	file, err := os.Open(path)
	return file, asUsageError(err)
}

// forEachLine calls visit for each line of a file that is not blank, with its surrounding white space.
// It stops at the first error, and refuses a file without any line.
func (app *application) forEachLine(path string, visit func(line []byte) error) error {
	source, err := app.openInput(path)
	if err != nil {
		return err
	}
	defer source.Close()
	scanner := jsonlines.NewLineScanner(source)
	for lineCount := 0; ; lineCount++ {
		line, err := scanner.ReadRawLine()
		switch {
		case errors.Is(err, io.EOF) && lineCount == 0:
			return newUsageError("%s is empty", path)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return newUsageError("%s: %s; nothing was saved", path, describeError(err).Message)
		}
		if err := visit(line); err != nil {
			return newUsageError("%s: line %d: %s; nothing was saved", path, scanner.GetLineNumber(), describeError(err).Message)
		}
	}
}

// listKeySpellings is epcis.ListSpellings for byte slices.
func listKeySpellings(key string) (spellings [][]byte) {
	for _, spelling := range epcis.ListSpellings(key) {
		spellings = append(spellings, []byte(spelling))
	}
	return spellings
}

// listProvedSpellings returns the spellings that a proof or an audit of key covers. Those of a link with a misplaced qualifier
// name another object, so it stands only for itself. Its caller refuses it unless an earlier release has stored events under it.
func listProvedSpellings(key string) [][]byte {
	if epcis.CheckQueryKey(key) != nil {
		return [][]byte{[]byte(key)}
	}
	return listKeySpellings(key)
}
