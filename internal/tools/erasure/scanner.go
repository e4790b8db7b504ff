package erasure

import (
	"context"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// scanner reads the records that an erasure touches, and fills in its matches and copies.
type scanner struct {
	logClient    *client.Client
	shard        entry.ShardName
	lastPosition uint64
	// keys are the erased ones of spellings, in ascending order of key hash.
	spellings Spellings
	keys      []hashedKey
	// matches has the keys with an event, and matchIndexes the index of each.
	matches      []Match
	matchIndexes map[entry.KeyHash]int
	// singleEvent is zero if whole keys are erased.
	singleEvent entry.Target
	// erasedContent holds the epcis.HashSharedContent of each covered event.
	erasedContent map[uint64]bool
	copies        []Copy
}

func newScanner(ctx context.Context, logClient *client.Client, shard entry.ShardName) (*scanner, error) {
	head, err := logClient.GetConfirmedHead(ctx, shard, 0)
	return &scanner{logClient: logClient, shard: shard, lastPosition: head.Size, matchIndexes: map[entry.KeyHash]int{}, erasedContent: map[uint64]bool{}}, err
}

// scanPositions reads the records at positions, which ascend. A large EPCIS event spans several
// entries, so it also reads the neighbors of each record with erased content.
func (s *scanner) scanPositions(ctx context.Context, positions []uint64) error {
	listed, isQueued := positions, map[uint64]bool{0: true, s.lastPosition + 1: true}
	for len(positions) > 0 {
		records := s.logClient.StreamRecords(ctx, s.shard, positions)
		positions = nil
		for record, err := range records {
			if err != nil {
				return err
			}
			if !s.scanRecord(&record) {
				continue
			}
			for _, neighbor := range []uint64{record.Position - 1, record.Position + 1} {
				if _, isListed := slices.BinarySearch(listed, neighbor); !isListed && !isQueued[neighbor] {
					isQueued[neighbor], positions = true, append(positions, neighbor)
				}
			}
		}
	}
	return nil
}

// scanRecord reports whether record has the content of an EPCIS event that is erased.
func (s *scanner) scanRecord(record *client.Record) (hasErasedContent bool) {
	if record.Rejected != nil || record.Entry == nil {
		return false
	}
	if tombstone := record.Entry.Tombstone; tombstone != nil {
		for _, target := range tombstone.Targets {
			if matchIndex, isMatched := s.matchIndexes[target.KeyHash]; isMatched && target.Position == 0 {
				s.matches[matchIndex].holds = nil
			}
		}
	}
	var remainingIndexes []int
	for index := range record.Entry.Events {
		event := &record.Entry.Events[index]
		if match := s.findMatch(event.KeyHash); match != nil && (s.singleEvent.Position == 0 || s.singleEvent.Covers(s.lastPosition+1, record.Position, index, event.KeyHash)) {
			s.countEvent(match, event, time.UnixMicro(record.Timestamp))
		} else {
			remainingIndexes = append(remainingIndexes, index)
		}
	}
	if len(s.erasedContent) == 0 {
		return false
	}
	for index, event := range record.Entry.Events {
		if hash, isEPCIS := epcis.HashSharedContent(event.Payload); isEPCIS && s.erasedContent[hash] {
			hasErasedContent = true
			if _, remains := slices.BinarySearch(remainingIndexes, index); remains {
				s.copies = append(s.copies, Copy{string(event.Key), record.Position, index})
			}
		}
	}
	return hasErasedContent
}

// findMatch returns the match of an erased key, which is valid until the next call, and adds it if necessary.
func (s *scanner) findMatch(keyHash entry.KeyHash) *Match {
	matchIndex, isMatched := s.matchIndexes[keyHash]
	if !isMatched {
		keyIndex, isErased := slices.BinarySearchFunc(s.keys, keyHash, compareKeyHash)
		if !isErased {
			return nil
		}
		id := s.keys[keyIndex].id
		matchIndex, s.matches = len(s.matches), append(s.matches, Match{Key: string(s.spellings.getSpelling(id)), id: id})
		s.matchIndexes[keyHash] = matchIndex
	}
	return &s.matches[matchIndex]
}

func (s *scanner) countEvent(match *Match, event *entry.Event, logTime time.Time) {
	// The type of an erased event still opens or releases its hold.
	if name, change := custody.ParseHoldType(event.Type); change != 0 && s.singleEvent.Position == 0 {
		match.applyHoldChange(custody.Hold{Name: name, Key: match.Key, Shard: s.shard, Time: logTime}, change)
	}
	if event.IsStub() {
		match.ErasedCount++
		return
	}
	match.Key, match.EventCount = string(event.Key), match.EventCount+1
	if s.singleEvent.Position != 0 {
		facts, _ := epcis.ParseFacts(event.Key, event.Payload)
		match.ChangesPacking = facts.Packing != 0 || facts.UnpacksAll
	}
	if hash, isEPCIS := epcis.HashSharedContent(event.Payload); isEPCIS {
		s.erasedContent[hash] = true
	}
}
