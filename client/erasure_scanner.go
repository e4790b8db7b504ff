package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
)

// erasureScanner reads the records that an erasure touches, and fills in its matches and copies.
type erasureScanner struct {
	logClient    *Client
	shard        entry.ShardName
	lastPosition uint64
	// keys are the erased ones of spellings, in ascending order of key hash.
	spellings spellingList
	keys      []hashedKey
	// checksLinks sets ErasureMatch.mayHaveLink.
	checksLinks bool
	// matches has the targets with an event, and matchIndexes the index of each.
	matches      []ErasureMatch
	matchIndexes map[entry.Target]int
	// erasedContent holds the covered EPCIS events.
	erasedContent epcis.EventSet
	// candidates are the events with that content, covered or not.
	candidates []copyCandidate
}

type copyCandidate struct {
	RemainingCopy
	content   epcis.SharedContent
	isCovered bool
	// stored is set only if content has an eventID.
	stored epcis.StoredCopy
}

func newErasureScanner(ctx context.Context, c *Client, shard entry.ShardName) (*erasureScanner, error) {
	head, err := c.GetConfirmedHead(ctx, shard, 0)
	return &erasureScanner{logClient: c, shard: shard, lastPosition: head.Size, matchIndexes: map[entry.Target]int{}, erasedContent: epcis.EventSet{}}, err
}

// scanPositions reads the records at positions, which ascend. A large EPCIS event spans several
// entries, so it also reads the neighbors of each record with erased content.
func (s *erasureScanner) scanPositions(ctx context.Context, positions []uint64) error {
	listed, isQueued := positions, map[uint64]bool{0: true, s.lastPosition + 1: true}
	// parts has the records with erased content.
	parts := map[uint64]eventPart{}
	for len(positions) > 0 {
		records := s.logClient.StreamRecords(ctx, s.shard, positions)
		positions = nil
		for record, err := range records {
			if err != nil {
				return err
			}
			if record.Rejected != nil || record.Entry == nil {
				continue
			}
			remainingIndexes := s.countCoveredEvents(&record)
			if len(s.erasedContent) == 0 {
				continue
			}
			part := eventPart{epcis.MeasureEntry(record.Entry.Events), hashFirstPayload(record.Entry.Events)}
			previous, hasPrevious := parts[record.Position-1]
			next, hasNext := parts[record.Position+1]
			if !s.addCopies(&record, part.size, remainingIndexes, !isQueued[record.Position] || (hasPrevious && previous.isLinkedTo(part)) || (hasNext && part.isLinkedTo(next))) {
				continue
			}
			parts[record.Position] = part
			for _, neighbor := range []uint64{record.Position - 1, record.Position + 1} {
				if _, isListed := slices.BinarySearch(listed, neighbor); !isListed && !isQueued[neighbor] {
					isQueued[neighbor], positions = true, append(positions, neighbor)
				}
			}
		}
	}
	return nil
}

// eventPart describes an entry with copies of an EPCIS event.
type eventPart struct {
	size             epcis.EntrySize
	firstPayloadHash [sha256.Size]byte
}

func hashFirstPayload(events []entry.Event) (sum [sha256.Size]byte) {
	if len(events) == 0 || events[0].IsStub() {
		return sum
	}
	return sha256.Sum256(events[0].Payload)
}

// isLinkedTo reports whether next, which follows p, can continue or repeat the event of p.
func (p eventPart) isLinkedTo(next eventPart) bool {
	return p.size.MayContinueIn(next.size) || (p.firstPayloadHash == next.firstPayloadHash && p.firstPayloadHash != [sha256.Size]byte{})
}

// countCoveredEvents adds the covered events of record to their matches, and returns the indexes of the others.
func (s *erasureScanner) countCoveredEvents(record *Record) (remainingIndexes []int) {
	for index := range record.Entry.Events {
		event := &record.Entry.Events[index]
		if match := s.findMatch(entry.Target{KeyHash: event.KeyHash, Position: record.Position, Index: index}); match != nil {
			s.countEvent(match, &rules.Event{Key: event.Key, Type: event.Type, Payload: event.Payload, Position: record.Position, Index: index, IsErased: event.IsStub()})
		} else {
			remainingIndexes = append(remainingIndexes, index)
		}
	}
	return remainingIndexes
}

// addCopies reports whether record has the content of an EPCIS event that is erased. Writers reuse eventIDs
// by mistake, so an event with one counts only if isLinked: record has a target, or continues or repeats such a record.
func (s *erasureScanner) addCopies(record *Record, size epcis.EntrySize, remainingIndexes []int, isLinked bool) (hasErasedContent bool) {
	for index, event := range record.Entry.Events {
		if content, isEPCIS := epcis.ParseSharedContent(event.Payload); isEPCIS && (isLinked || !content.HasEventID) && s.erasedContent.Contains(content) {
			hasErasedContent = true
			_, remains := slices.BinarySearch(remainingIndexes, index)
			candidate := copyCandidate{RemainingCopy: RemainingCopy{string(event.Key), record.Position, index}, content: content, isCovered: !remains}
			if content.HasEventID {
				candidate.stored = epcis.DescribeCopy(record.Position, index, size, event.Key, event.Payload)
			}
			if remains || content.HasEventID {
				s.candidates = append(s.candidates, candidate)
			}
		}
	}
	return hasErasedContent
}

// listCopies returns the candidates that stay, and that are of the same event as a covered one, in the order of the log.
// possibleCopies are those that may also be of another event.
func (s *erasureScanner) listCopies() (copies, possibleCopies []RemainingCopy) {
	type eventIdentity struct {
		content epcis.SharedContent
		objects epcis.ObjectsID
		// isUncertain is a result of AssignCopy.
		isUncertain bool
	}
	slices.SortStableFunc(s.candidates, func(a, b copyCandidate) int { return cmp.Compare(a.Position, b.Position) })
	groupers, identities, isErased := map[epcis.SharedContent]*epcis.CopyGrouper{}, make([]eventIdentity, len(s.candidates)), map[eventIdentity]bool{}
	for index, candidate := range s.candidates {
		if !candidate.content.HasEventID {
			continue
		} else if groupers[candidate.content] == nil {
			groupers[candidate.content] = &epcis.CopyGrouper{}
		}
		objects, isUncertain := groupers[candidate.content].AssignCopy(candidate.stored)
		identities[index] = eventIdentity{candidate.content, objects, isUncertain}
		isErased[identities[index]] = isErased[identities[index]] || candidate.isCovered
	}
	for index, candidate := range s.candidates {
		switch identity := identities[index]; {
		case candidate.isCovered:
		case !candidate.content.HasEventID, isErased[identity] && !identity.isUncertain:
			copies = append(copies, candidate.RemainingCopy)
		case isErased[identity], isErased[eventIdentity{identity.content, identity.objects, !identity.isUncertain}]:
			possibleCopies = append(possibleCopies, candidate.RemainingCopy)
		}
	}
	return copies, possibleCopies
}

// findMatch returns the match that covers event, which is valid until the next call. It adds that of an erased key if necessary.
func (s *erasureScanner) findMatch(event entry.Target) *ErasureMatch {
	target := event
	if len(s.keys) > 0 {
		target = entry.Target{KeyHash: event.KeyHash}
	}
	matchIndex, isMatched := s.matchIndexes[target]
	if !isMatched {
		keyIndex, isErased := slices.BinarySearchFunc(s.keys, target.KeyHash, compareKeyHash)
		if !isErased {
			return nil
		}
		id := s.keys[keyIndex].id
		matchIndex, s.matches = len(s.matches), append(s.matches, ErasureMatch{Key: string(s.spellings.getSpelling(id)), id: id, target: target, holdScope: allHolds, isPlain: true})
		s.matchIndexes[target] = matchIndex
	}
	return &s.matches[matchIndex]
}

func (s *erasureScanner) buildPlan() ErasurePlan {
	plan := ErasurePlan{Targets: make([]entry.Target, 0, len(s.matches)), Matches: s.matches, Position: s.lastPosition}
	plan.Copies, plan.PossibleCopies = s.listCopies()
	for index := range s.matches {
		plan.Targets = append(plan.Targets, s.matches[index].target)
	}
	return plan
}

func (s *erasureScanner) countEvent(match *ErasureMatch, event *rules.Event) {
	match.isPlain = match.isPlain && !mayHaveHolds(event)
	if match.mayHaveLink = s.checksLinks && (match.mayHaveLink || mayHaveLink(event)); event.IsErased {
		match.ErasedCount++
		return
	}
	match.Key, match.EventCount = string(event.Key), match.EventCount+1
	if match.target.Position != 0 {
		match.holdScope = getHoldScope(event)
		match.ChangesPacking = match.holdScope != noHolds
	}
	if content, isEPCIS := epcis.ParseSharedContent(event.Payload); isEPCIS {
		s.erasedContent.Add(content)
	}
}
