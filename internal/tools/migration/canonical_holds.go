package migration

import (
	"context"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
)

// maxHoldAttempts limits how often a hold is sent while its key keeps receiving events.
const maxHoldAttempts = 32

// appendCanonicalHolds opens each hold of an erased spelling again under its shipment's canonical key.
func (s *keyScan) appendCanonicalHolds(ctx context.Context) (appended []ErasedHold, _ error) {
	writer := s.client.NewWriter(s.shard, client.WriterOptions{})
	defer writer.Close()
	for _, row := range s.listErasedRows() {
		for _, link := range row.links {
			for _, hold := range row.holds {
				isAppended, err := s.appendCanonicalHold(ctx, writer, link, hold)
				if err != nil {
					return appended, fmt.Errorf("open the hold of position %d in shard %s under the key %s: %w", hold.openings[0].Position, s.shard, link, err)
				} else if isAppended {
					appended = append(appended, hold.describe(link))
				}
			}
		}
	}
	return appended, nil
}

// appendCanonicalHold appends hold under link, unless a later event has released it, or has opened it under link.
// The condition keeps it from undoing a concurrent release.
func (s *keyScan) appendCanonicalHold(ctx context.Context, writer *client.Writer, link string, hold *openHold) (isAppended bool, _ error) {
	opening := hold.openings[len(hold.openings)-1]
	event := entry.NewEvent(holdtype.FormatType(hold.name), []byte(link), fmt.Appendf(nil, `{"migrated_from_position":%d}`, hold.openings[0].Position))
	// No key has a last position of 1, so the first attempt fails with the actual one. Each check follows the position that its attempt names.
	for lastPosition, attemptCount := uint64(entry.GenesisPosition), 1; ; attemptCount++ {
		if isSettled, err := s.isHoldSettled(ctx, link, hold.name, opening); err != nil || isSettled {
			return false, err
		}
		_, err := writer.AppendIf(ctx, lastPosition, event)
		if entry.GetCode(err) != entry.CodeConditionFailed || attemptCount == maxHoldAttempts {
			return err == nil, err
		}
		lastPosition = entry.AsError(err).LastPosition
	}
}

// isHoldSettled reports whether the hold with name has been released after opening, or opened under link and not erased with that whole key.
func (s *keyScan) isHoldSettled(ctx context.Context, link, name string, opening entry.EventAddress) (isOpened bool, _ error) {
	query, keyHashes := client.Query{From: opening.Position}, []entry.KeyHash(nil)
	for _, derived := range epcis.ListSpellings(link) {
		query.Keys, keyHashes = append(query.Keys, []byte(derived)), append(keyHashes, entry.HashKey(s.shardID, []byte(derived)))
	}
	linkHash := keyHashes[0]
	for record, err := range s.client.FindRecords(ctx, s.shard, query) {
		if err != nil {
			return false, err
		}
		if tombstone := record.Entry.Tombstone; tombstone != nil && slices.Contains(tombstone.Targets, entry.Target{KeyHash: linkHash}) {
			isOpened = false
		}
		for index, event := range record.Entry.Events {
			switch eventName, change := holdtype.ParseType(event.Type); {
			case eventName != name || record.Position == opening.Position && index < opening.Index:
			case change == holdtype.Released && slices.Contains(keyHashes, event.KeyHash):
				return true, nil
			case change == holdtype.Opened && event.KeyHash == linkHash:
				isOpened = true
			}
		}
	}
	return isOpened, nil
}
