package replica

import "slices"

// findReplayBase returns the entry that the WAL records must continue. No leader has term 1, so a point
// of that term comes from newInitialPoint, and is in no log but one that began there. For any other
// log it returns the zero ID, to which no entry links.
func findReplayBase(records [][]byte, point entryID) entryID {
	continuesPoint := func(data []byte) bool {
		record, err := decodeRecord(data)
		return err == nil && record.previous == point
	}
	if point.term == 1 && point.index > 1 && !slices.ContainsFunc(records, continuesPoint) {
		return entryID{}
	}
	return point
}
