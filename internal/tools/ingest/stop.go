package ingest

import (
	"bytes"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// mayReachStop reports whether an input that begins with entries can be the one whose run stopped at StopID.
// isComplete says that it has no further entries.
func (r *inputRecord) mayReachStop(entries []Entry, isComplete bool) bool {
	_, stopCount, _ := parseID(r.StopID)
	if uint64(len(entries)) < stopCount {
		return !isComplete
	}
	return bytes.Equal(encodeLastID(r.id, entries[:stopCount]), r.StopID)
}

// newMissedStopError reports an input that differs from the stopped one only after its first batch. The run has
// queued no new entry without an ID, and has ended the state runStopped, so the next run takes all lines as new.
func newMissedStopError() error {
	return ambiguityError{entry.Errorf(entry.CodeInvalidArgument, "this input began like the one at which the previous run stopped, but is another, "+
		"so the results above are those of the earlier events. To append all of its lines, run the command again with --assume-new")}
}
