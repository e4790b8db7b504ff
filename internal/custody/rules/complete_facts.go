package rules

import "slices"

// HasAllFacts reports whether a row's list gives the same answers as a HistoryReducer with KeepsAllFacts gives for that row's events.
func (l FactList) HasAllFacts() bool {
	for f := range l.VisitFacts {
		if f.GetKind()&evictedFlag != 0 || f.GetKind() == lastRepeatedPacking {
			return false
		}
	}
	return true
}

// HasKindWith reports whether the list has at least minCount facts of one kind.
func (l FactList) HasKindWith(minCount int) bool {
	var counts [256]int
	for f := range l.VisitFacts {
		if counts[f.GetKind()]++; counts[f.GetKind()] >= minCount {
			return true
		}
	}
	return false
}

// IsOnlyKeyErasure reports whether the state has no event since the erasure of its whole key.
func (s *State) IsOnlyKeyErasure() bool {
	return !s.HasEvents() && !s.MayBeParent && len(s.Holds) == 0 && len(s.Facts.omitKind(keyErasure)) == 0
}

// ContinueState returns the HistoryReducer with KeepsAllFacts that follows the events of a row with HasAllFacts. It keeps the slices of row.
func ContinueState(row State) HistoryReducer {
	row.Facts = slices.Clip(row.Facts)
	return HistoryReducer{KeepsAllFacts: true, complete: row}
}

// GetUnmergedBytes returns the size of the facts so far. With KeepsAllFacts, only a change of the facts changes it, until EraseKey.
func (r *HistoryReducer) GetUnmergedBytes() int { return len(r.complete.Facts) }

// EncodeStateWith is EncodeState with KeepsAllFacts, for the facts of an earlier result with the same GetUnmergedBytes.
func (r *HistoryReducer) EncodeStateWith(facts FactList) []byte {
	return append(r.complete.AppendHeader(nil), facts...)
}
