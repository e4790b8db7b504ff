package custody

import (
	"bytes"
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
	"github.com/ridgeway-exchange/chainlog/view"
)

// rowSet holds copies of one shard's rows at one position.
type rowSet struct {
	shard   entry.ShardName
	options ReadOptions
	// links is nil without options.ListsChildren.
	links *keyIndex
	// keyCount is the expected number of keys.
	keyCount int

	shardID  entry.Hash
	position uint64
	index    *index
	removed  view.RemovedKeys
	// hadLevel1 is view.Reader.MayHaveUnlistedSpellings, and hasRemovedKeys the negation of removed.IsEmpty.
	hadLevel1, hasRemovedKeys bool
	// spellings maps each added key to the keys of rows and childKeys that are its shipment's.
	spellings map[string][]string
	rows      map[string]view.Row
	childKeys map[string][][]byte
	// fetchedAliases has the spellings of each alias key whose row is incomplete. unfetchedAliases are those that it lacks.
	fetchedAliases   map[string][]string
	unfetchedAliases []factRequest
	// missingFacts are the rows that do not satisfy options, and whose states the fact cache lacks.
	missingFacts []factRequest
	// searchedSpellings may have had a row expire only because the view lacks its set of removed keys.
	searchedSpellings []string
	// isFromHistory reports that a row was completed after the call of readVersion's argument.
	isFromHistory bool
}

// readVersion calls read, which adds keys, like [view.Version.ReadRows]. It then adds to their rows
// what expired ones had, and replaces those that do not satisfy s.options.
func (s *rowSet) readVersion(ctx context.Context, v *view.View, read func(*view.Reader) error) error {
	for {
		if err := s.readStates(ctx, v, read); err != nil || !s.options.needsPayloads {
			return err
		}
		// The caller lists the rows again, with their payloads.
		s.isFromHistory = s.isFromHistory || s.lacksPayload()
		if mustRepeat, err := v.LoadPayloads(ctx, s.shard, s.rows); err != nil || !mustRepeat {
			return err
		}
	}
}

func (s *rowSet) lacksPayload() bool {
	for _, row := range s.rows {
		if decoded, _ := rules.DecodeState(row.State); decoded.LastPayload.IsMissing() {
			return true
		}
	}
	return false
}

// readStates is readVersion without fetching payloads.
func (s *rowSet) readStates(ctx context.Context, v *view.View, read func(*view.Reader) error) error {
	for {
		if err := s.readLocalRows(ctx, v, read); err != nil {
			return err
		} else if len(s.unfetchedAliases) == 0 {
			break
		} else if err := s.fetchAliases(ctx, v); err != nil {
			return err
		}
	}
	s.isFromHistory = false
	if err := s.searchExpiredRows(ctx, v); err != nil || len(s.missingFacts) == 0 {
		return err
	}
	states, err := s.index.readStates(ctx, v, s.shard, s.missingFacts, s.position)
	for spelling, encoded := range states {
		s.replaceState(spelling, encoded)
	}
	s.isFromHistory = true
	return err
}

// readLocalRows calls read with the rows at the position that s.options selects.
func (s *rowSet) readLocalRows(ctx context.Context, v *view.View, read func(*view.Reader) error) (err error) {
	version := s.options.version
	if version == nil {
		if version, err = pinVersion(ctx, v, view.Positions{s.shard: s.options.MinPosition}); err != nil {
			return err
		}
		defer version.Release()
	}
	if s.removed, err = v.GetRemovedKeys(ctx, s.shard); err != nil {
		return err
	}
	if s.position = version.GetPosition(s.shard); s.options.IsExactPosition {
		s.position = max(s.options.MinPosition, entry.GenesisPosition)
	}
	return version.ReadEarlierRows(ctx, view.Positions{s.shard: s.position}, func(reader *view.Reader) error {
		s.spellings, s.rows, s.childKeys = make(map[string][]string, s.keyCount), make(map[string]view.Row, s.keyCount), map[string][][]byte{}
		s.unfetchedAliases, s.missingFacts, s.searchedSpellings, s.hasRemovedKeys = nil, nil, nil, false
		s.shardID, s.hadLevel1, s.index = reader.GetShardID(s.shard), reader.MayHaveUnlistedSpellings(s.shard), getIndex(reader, s.shard)
		return read(reader)
	})
}

// pinVersion is view.View.PinVersion that refuses a shard that is not migrated.
func pinVersion(ctx context.Context, v *view.View, minPositions view.Positions) (*view.Version, error) {
	for shard, minPosition := range minPositions {
		if err := view.RequireMigration(ctx, v, shard, minPosition); err != nil {
			return nil, err
		}
	}
	return v.PinVersion(ctx, minPositions)
}

// searchExpiredRows completes searchedSpellings. It reads no event of a row that is the only one of its key, which may be evicted.
func (s *rowSet) searchExpiredRows(ctx context.Context, v *view.View) error {
	if len(s.searchedSpellings) == 0 {
		return nil
	}
	completed := map[string]view.Row{}
	for _, spelling := range s.searchedSpellings {
		row := s.rows[spelling]
		row.Position = s.position
		completed[spelling] = row
	}
	if err := v.CompleteRows(ctx, s.shard, completed); err != nil {
		return err
	}
	for spelling, row := range completed {
		if !bytes.Equal(row.State, s.rows[spelling].State) {
			s.rows[spelling], s.isFromHistory = row, true
		}
	}
	return nil
}

// replaceState gives a row the state from its history. The row has no key if all its events are erased there.
func (s *rowSet) replaceState(spelling string, encoded []byte) {
	row := s.rows[spelling]
	decoded, _ := rules.DecodeState(encoded)
	if row.State = encoded; max(decoded.LastPosition, decoded.LastLinkPosition) < row.FirstPosition {
		row.Key = nil
	}
	if !s.options.HasAllFacts && decoded.IsOnlyKeyErasure() {
		row.State = nil
	}
	s.rows[spelling] = row
}

// addKey adds the rows of every spelling of key.
func (s *rowSet) addKey(reader *view.Reader, key string) {
	normalized := epcis.NormalizeIdentifier(key)
	spellings := s.listSpellings(reader, normalized)
	for _, spelling := range spellings {
		s.rows[spelling] = s.getRow(reader, spelling)
	}
	// A key enters the set before its row leaves, so the set is read after the rows.
	s.hasRemovedKeys = s.hasRemovedKeys || !s.removed.IsEmpty(s.position)
	if s.hadLevel1 {
		spellings = s.addDerivedSpellings(reader, key, spellings)
	}
	for _, spelling := range spellings {
		s.completeRow(spelling)
	}
	s.spellings[key] = spellings
	s.addChildKeys(reader, key)
}

// addDerivedSpellings appends those that the index does not list, such as one whose row has expired.
func (s *rowSet) addDerivedSpellings(reader *view.Reader, key string, spellings []string) []string {
	// A row whose events are all erased can have a hold, or the release that Merger.hasAllReleases relies on.
	normalized := epcis.NormalizeIdentifier(key)
	needsKeylessRows := s.options.HasAllFacts || s.index.keylessHoldCount.Load() != 0 ||
		(rules.HasOpenHold(s.rows[normalized].State) || s.options.IsExactPosition) && !epcis.HasUnlistedSpellings(normalized)
	if !needsKeylessRows && !s.hasRemovedKeys {
		return spellings
	}
	for _, derived := range spelling.ListDerived(key, true) {
		if slices.Contains(spellings, derived) {
			continue
		}
		spellings = append(spellings, derived)
		if s.rows[derived] = (view.Row{Position: s.position}); needsKeylessRows {
			s.rows[derived] = s.getRow(reader, derived)
		}
	}
	return spellings
}

// getRow returns the row of a stored key. A read without replicas reports a row that is being reduced again, and does not wait for it.
func (s *rowSet) getRow(reader *view.Reader, spelling string) view.Row {
	if !s.options.report.isLocal() {
		return reader.Get(s.shard, []byte(spelling))
	}
	row, isPending := reader.GetPendingRow(s.shard, entry.HashKey(s.shardID, []byte(spelling)))
	if isPending {
		s.options.report.addGap(spelling, gapPendingRow)
	}
	return row
}

// completeRow gives a row all facts of its key from the cache, or requests them, if the row does not satisfy s.options.
func (s *rowSet) completeRow(spelling string) {
	row := s.rows[spelling]
	// Merger.AddRows reports a state that does not decode.
	decoded, _ := rules.DecodeState(row.State)
	if len(row.Key) != 0 && !decoded.HasEvents() {
		// A link gives a row its key, and must not revive a shipment that has expired.
		row.Key = nil
		s.rows[spelling] = row
	}
	isLater, lacksFacts := decoded.LastPosition > s.position, s.options.HasAllFacts && !decoded.Facts.HasAllFacts()
	if !isLater && !lacksFacts && !s.hasRemovedKeys {
		return
	}
	request := factRequest{spelling: spelling, keyHash: entry.HashKey(s.shardID, []byte(spelling))}
	mayHaveExpired := s.hasRemovedKeys && s.removed.MayHaveExpired(request.keyHash, s.position)
	if !isLater && !mayHaveExpired && !s.options.HasAllFacts {
		return
	}
	if request.mayBeRemoved = mayHaveExpired || s.hasRemovedKeys && s.removed.MayContain([]byte(spelling), s.position); !isLater && !lacksFacts && !request.mayBeRemoved {
		return
	}
	report := s.options.report
	report.addHistory(s.shard, request, mayHaveExpired)
	switch encoded, found := s.index.findState(request, s.position); {
	case found:
		s.replaceState(spelling, encoded)
	case report.isLocal() && (isLater || mayHaveExpired):
		report.addGap(spelling, gapUnknownFacts)
	case report.isLocal():
		report.addGap(spelling, gapDroppedFacts)
	case report == nil && !isLater && !s.options.HasAllFacts && !s.removed.IsComplete():
		s.searchedSpellings = append(s.searchedSpellings, spelling)
	default:
		s.missingFacts = append(s.missingFacts, request)
	}
}

// hasLastEvents returns the StoredRows.HasLastEvents of all added keys.
func (s *rowSet) hasLastEvents() bool {
	for spelling, row := range s.rows {
		decoded, _ := rules.DecodeState(row.State)
		if row.Position != s.position || row.LastPosition != decoded.LastPosition || row.LastPosition == 0 && s.removed.MayContain([]byte(spelling), s.position) {
			return false
		}
	}
	// A condition also counts aliases, and the spellings that have only erased events.
	return !s.hadLevel1
}

func (s *rowSet) hasKey(key string) bool { return s.spellings[key] != nil }

// listRows returns the rows of those of keys that were added.
func (s *rowSet) listRows(keys []string) StoredRows {
	result := StoredRows{Shard: s.shard}
	for _, key := range keys {
		result.Rows = s.appendRows(result.Rows, key)
	}
	return result
}

func (s *rowSet) appendRows(rows []StoredRow, key string) []StoredRow {
	for _, spelling := range s.spellings[key] {
		if row := s.rows[spelling]; len(row.State) > 0 || len(s.childKeys[spelling]) > 0 {
			rows = append(rows, StoredRow{Key: spelling, State: row.State, IsExpired: len(row.Key) == 0, ChildKeys: s.childKeys[spelling]})
		}
	}
	return rows
}
