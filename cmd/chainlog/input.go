package main

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/jsonlines"
)

// openInput opens the file at path, or standard input if path is empty or "-".
func (app *application) openInput(path string) (io.ReadCloser, error) {
	if path == "" || path == "-" {
		return io.NopCloser(app.stdin), nil
	}
	file, err := os.Open(path)
	return file, asUsageError(err)
}

// forEachLine calls visit for each line of a file that is not blank. It stops at the first error,
// and refuses a file without any line.
func (app *application) forEachLine(path string, visit func(line []byte) error) error {
	source, err := app.openInput(path)
	if err != nil {
		return err
	}
	defer source.Close()
	scanner := jsonlines.NewLineScanner(source)
	for lineCount := 0; ; lineCount++ {
		line, err := scanner.ReadLine()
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

// listKeySpellings returns key and, if it is a GS1 identifier in another form, the form that an
// EPCIS import gives it.
func listKeySpellings(key string) [][]byte {
	return slices.CompactFunc([][]byte{[]byte(key), []byte(epcis.NormalizeIdentifier(key))}, bytes.Equal)
}
