package custody

import (
	"cmp"
	"context"
	"math"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/view"
)

// IndexedKeys is one page of the keys whose expired rows in one shard [ListCandidatesAfter] and
// StoredRow.ChildKeys cover: those with a row in memory, and their past and present ancestors.
type IndexedKeys struct {
	Position uint64
	// Keys are normalized and in no order. Other pages may repeat some.
	Keys []string
	// CandidateKeys are the parents in packings that were withdrawn after minPosition, and the keys whose rows
	// had only erased events there. The caller must read their rows in every shard.
	CandidateKeys []string
	// NextPosition is the afterPosition of the next page, or 0 if there is none.
	NextPosition uint64
	// MayHaveExpiredRows reports that the shard's history may have other keys.
	MayHaveExpiredRows bool
}

// ListIndexedKeys returns a page of about maxBytes, for the rows that were created after afterPosition.
// Unless minPosition is 0, it omits the rows and packings after it, which the candidates at that position do not cover.
// It waits and fails like [ListHoldingsAfter].
func ListIndexedKeys(ctx context.Context, v *view.View, shard entry.ShardName, afterPosition, minPosition uint64, maxBytes int) (IndexedKeys, error) {
	history, err := refreshHistory(ctx, v, shard, minPosition)
	if err != nil {
		return IndexedKeys{}, err
	}
	page, isListed, byteCount := IndexedKeys{NextPosition: afterPosition, MayHaveExpiredRows: history != nil}, map[string]bool{}, 0
	maxPosition := cmp.Or(minPosition, math.MaxUint64)
	var addKey func(rows *shardRows, key string)
	addKey = func(rows *shardRows, key string) {
		if key == "" || isListed[key] {
			return
		}
		page.Keys, isListed[key], byteCount = append(page.Keys, key), true, byteCount+len(key)
		for f := range rows.GetState(key).Facts.VisitFacts {
			switch isLater := f.GetOrder().GetPosition() > maxPosition; {
			case f.StartsLink() && !isLater:
				addKey(rows, string(f.GetValue()))
			case f.GetKind() == rules.Withdrawal && isLater && len(f.GetValue()) != 0:
				page.CandidateKeys, byteCount = append(page.CandidateKeys, string(f.GetValue())), byteCount+len(f.GetValue())
			}
		}
	}
	var creations []view.Creation
	runStep := func(reader *view.Reader) error {
		current := reader.GetIndex(shard).(*index)
		rows := &shardRows{reader: reader, shard: shard, history: current.history.Load()}
		defer rows.history.lockForReading()()
		if len(creations) == 0 {
			if creations = reader.ListCreationsAfter(shard, page.NextPosition); len(creations) == 0 {
				page.NextPosition = 0
			}
		}
		// A step ends between two entries, so that NextPosition skips no row.
		for count := 0; len(creations) != 0 && (count < rowsPerStep || creations[0].Position == page.NextPosition); count++ {
			if creations[0].Position > maxPosition {
				page.NextPosition = 0
				break
			}
			key := epcis.NormalizeIdentifier(string(reader.GetByKeyHash(shard, creations[0].KeyHash).Key))
			if addKey(rows, key); current.keyRestoredAt[creations[0].KeyHash] > maxPosition {
				page.CandidateKeys, byteCount = append(page.CandidateKeys, key), byteCount+len(key)
			}
			page.NextPosition, creations = creations[0].Position, creations[1:]
		}
		return rows.err
	}
	for {
		positions, err := v.ReadAt(ctx, view.Positions{shard: minPosition}, runStep)
		if page.Position = positions[shard]; err != nil || page.NextPosition == 0 || byteCount >= maxBytes {
			return page, err
		}
	}
}
