package ingest

// Assumption is what the user says about lines that equal those of an earlier input.
type Assumption uint8

// With AssumeNothing, a run stops at an ambiguous line.
const (
	AssumeNothing Assumption = iota
	AssumeRepeat
	AssumeNew
)

// relation is what the outbox has recorded about a run and an earlier input. A higher value is stronger evidence.
type relation uint8

const (
	// relationNone means that only their content links them.
	relationNone relation = iota
	// relationLongerFile means that the run reads that input's file, which has more at its end. Neither its
	// inode nor its timestamps show whether it was appended to, or truncated and written again.
	relationLongerFile
	// relationSameFile means that the run reads that input's file, which is untouched.
	relationSameFile
	// relationCurrent means that the run has already been found to continue that input.
	relationCurrent
)

// entryState is what became of an earlier entry. A higher value is closer to the log.
type entryState uint8

const (
	entryRefused entryState = iota
	// entryLost means that it was saved, and a restore has lost it.
	entryLost
	// entryAccepted means that it is queued or saved.
	entryAccepted
)

// evidence describes an earlier entry that has an event of a line without an ID.
type evidence struct {
	relation relation
	state    entryState
	// isEdited reports that the two inputs differ by more than their length, and no refusal explains that.
	isEdited bool
	// isPartial reports that the entries may differ in other events, so that neither can stand for the other.
	isPartial bool
}

type verdict uint8

const (
	verdictAmbiguous verdict = iota
	// verdictRepeat gives the line the earlier entry's ID, and so its result.
	verdictRepeat
	verdictNew
)

// decideLine is the only place where equal content makes a line a repeat.
func decideLine(earlier evidence, assumption Assumption) verdict {
	switch {
	case earlier.isPartial && earlier.state == entryAccepted && assumption != AssumeNew:
		return verdictAmbiguous
	case earlier.isPartial, assumption == AssumeNew && (earlier.relation != relationCurrent || earlier.isEdited):
		return verdictNew
	case earlier.state != entryAccepted && earlier.relation == relationCurrent:
		// The user may move a line of its own input that is not in the log. That of another input may still be repeated.
		return verdictRepeat
	case assumption == AssumeRepeat, earlier.relation >= relationSameFile && !earlier.isEdited:
		return verdictRepeat
	}
	return verdictAmbiguous
}
