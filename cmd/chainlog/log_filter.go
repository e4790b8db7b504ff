package main

import (
	"bytes"
	"io"
)

// unsolicitedResponseMessage begins the line in which net/http logs the bytes that follow a response's end.
const unsolicitedResponseMessage = "Unsolicited response received on idle HTTP channel"

// responseLogFilter removes those bytes from the lines of package log. From an object store that
// states too short a Content-Length, they are records, whose payloads no erasure would remove there.
type responseLogFilter struct{ output io.Writer }

// Write implements io.Writer.
func (f responseLogFilter) Write(line []byte) (int, error) {
	prefix, _, isFound := bytes.Cut(line, []byte(unsolicitedResponseMessage))
	if !isFound {
		return f.output.Write(line)
	}
	_, err := io.WriteString(f.output, string(prefix)+unsolicitedResponseMessage+"\n")
	return len(line), err
}
