package index

import "slices"

// StreamBits is the width of a stream's number. In TableSequence, Term.High is a grant's position followed by that number,
// and Term.Low a sequence number. Those have no gaps, and a stream's positions ascend with them.
const StreamBits = 8

// grantSearch collects the lowest positions of the postings of some grants in TableSequence.
type grantSearch struct {
	grants []uint64
	// to decreases as positions fills.
	from, to  uint64
	limit     int
	positions []uint64
}

// FindGrantEntries returns the first limit positions in [from, to] of the postings in TableSequence of grants, which must ascend.
// It costs a logarithmic number of pages for each stream of grants in each run, up to the run that completes the result.
func (x *Index) FindGrantEntries(grants []uint64, from, to uint64, limit int) ([]uint64, error) {
	search := grantSearch{grants: grants, to: to, limit: limit}
	if len(grants) == 0 || limit <= 0 {
		return nil, nil
	}
	from = max(from, grants[0])
	err := x.readSnapshot(TableSequence, to, func(view *snapshot) error {
		for _, source := range view.runs {
			if len(search.positions) == limit || !view.overlaps(source, from, to) {
				continue
			}
			search.from, search.to = max(from, view.getFirstPosition(source)), min(to, source.Last)
			if err := search.addRun(view.newCursor(view.iterator, source)); err != nil {
				return err
			}
			search.keepLowest()
		}
		search.from, search.to = from, to
		search.addChunks(view.postings)
		return nil
	})
	return search.positions, err
}

func (s *grantSearch) keepLowest() {
	if slices.Sort(s.positions); len(s.positions) >= s.limit {
		s.positions, s.to = s.positions[:s.limit], s.positions[s.limit-1]
	}
}

func (s *grantSearch) addChunks(chunks postingChunks) {
	for _, chunk := range chunks {
		if chunk.postings[len(chunk.postings)-1].Position < s.from {
			continue
		}
		for _, posting := range chunk.postings {
			if len(s.positions) == s.limit || posting.Position > s.to {
				return
			}
			if _, found := slices.BinarySearch(s.grants, posting.High>>StreamBits); found && posting.Position >= s.from {
				s.positions = append(s.positions, posting.Position)
			}
		}
	}
}

// addRun alternates between the run's streams and s.grants, so it skips the longer gaps of both.
func (s *grantSearch) addRun(reader *cursor) error {
	for high := s.grants[0] << StreamBits; ; {
		first, found, err := findStreamStart(reader, high)
		if !found || err != nil {
			return err
		}
		next, isSelected := slices.BinarySearch(s.grants, first.High>>StreamBits)
		switch {
		case isSelected:
			if err := s.addStream(reader, first); err != nil {
				return err
			}
			high = first.High + 1
		case next == len(s.grants):
			return nil
		default:
			high = s.grants[next] << StreamBits
		}
	}
}

// findStreamStart returns the first posting whose Term.High is at least high. It needs no object store.
func findStreamStart(reader *cursor, high uint64) (_ Posting, found bool, err error) {
	target := Posting{Term: Term{High: high}}
	var candidates []Posting
	if reader.isRemote() {
		// A summary has the first posting of each stream in its block.
		var summary []byte
		if summary, err = reader.readSummary(target.Term); err == nil {
			candidates, err = decodePage(nil, summary)
		}
	} else {
		err = moveCursor(reader, target)
		candidates = reader.remaining
	}
	index, _ := slices.BinarySearchFunc(candidates, target, comparePostings)
	if err != nil || index == len(candidates) {
		return Posting{}, false, err
	}
	return candidates[index], true, nil
}

// moveCursor is cursor.seek in either direction.
func moveCursor(reader *cursor, target Posting) error {
	if reader.remaining = nil; reader.previous.isBefore(target) {
		reader.remaining = reader.page
	}
	return reader.seek(target)
}

// addStream adds the postings in the search's range of the stream whose first posting in the run is first.
func (s *grantSearch) addStream(reader *cursor, first Posting) error {
	if first.Position > s.to {
		return nil
	}
	isInStream := func() bool { return len(reader.remaining) > 0 && reader.remaining[0].High == first.High }
	// Each sequence number takes a position, which bounds the first one at or after s.from.
	low, high := first.Low, first.Low+s.from-min(s.from, first.Position)
	for low < high {
		probe := low + (high-low)/2
		if err := moveCursor(reader, Posting{Term: Term{first.High, probe}}); err != nil {
			return err
		}
		if isInStream() && reader.remaining[0].Position < s.from {
			low = probe + 1
		} else {
			high = probe
		}
	}
	err := moveCursor(reader, Posting{Term: Term{first.High, low}})
	for ; err == nil && isInStream() && reader.remaining[0].Position <= s.to; err = reader.advance() {
		if s.positions = append(s.positions, reader.remaining[0].Position); len(s.positions) >= 2*s.limit {
			s.keepLowest()
		}
	}
	return err
}
