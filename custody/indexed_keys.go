package custody

import (
	"cmp"
	"context"
	"slices"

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
	hasRemoved, err := hasRemovedKeys(ctx, v, shard, minPosition)
	if err != nil {
		return IndexedKeys{}, err
	}
	version, err := v.PinVersion(ctx, view.Positions{shard: minPosition})
	if err != nil {
		return IndexedKeys{}, err
	}
	defer version.Release()
	list := &indexedKeyList{shard: shard, maxPosition: cmp.Or(minPosition, version.GetPosition(shard)), isListed: map[string]bool{}}
	list.IndexedKeys = IndexedKeys{Position: version.GetPosition(shard), NextPosition: afterPosition, MayHaveExpiredRows: hasRemoved}
	for isFirst := true; isFirst || list.NextPosition != 0 && list.byteCount < maxBytes; isFirst = false {
		keys, err := list.takeKeys(ctx, version)
		if err != nil {
			return IndexedKeys{}, err
		}
		merger, _, err := loadShipments(ctx, v, shard, keys, ReadOptions{version: version})
		if err != nil {
			return IndexedKeys{}, err
		}
		for _, key := range keys {
			list.addKey(merger, key)
		}
	}
	return list.IndexedKeys, nil
}

// indexedKeyList builds one page of ListIndexedKeys.
type indexedKeyList struct {
	IndexedKeys
	shard       entry.ShardName
	maxPosition uint64
	// creations are the next rows after NextPosition.
	creations []view.Creation
	isListed  map[string]bool
	byteCount int
}

// takeKeys returns the normalized keys of about rowsPerStep further rows, and advances NextPosition.
func (l *indexedKeyList) takeKeys(ctx context.Context, version *view.Version) (keys []string, _ error) {
	var taken []view.Creation
	var restoredKeys []string
	err := version.ReadRows(ctx, func(reader *view.Reader) error {
		if reader.GetKeyIndex(l.shard); len(l.creations) == 0 {
			l.creations = slices.DeleteFunc(reader.ListCreationsAfter(l.shard, l.NextPosition), func(creation view.Creation) bool { return creation.Position > l.maxPosition })
		}
		// A step ends between two entries, so that NextPosition skips no row.
		count := min(rowsPerStep, len(l.creations))
		for count < len(l.creations) && l.creations[count].Position == l.creations[count-1].Position {
			count++
		}
		taken, keys, restoredKeys = l.creations[:count], nil, nil
		for _, creation := range taken {
			if key := epcis.NormalizeIdentifier(string(reader.GetByKeyHash(l.shard, creation.KeyHash).Key)); key != "" {
				if keys = append(keys, key); getIndex(reader, l.shard).getKeyRestoredAt(creation.KeyHash) > l.maxPosition {
					restoredKeys = append(restoredKeys, key)
				}
			}
		}
		return nil
	})
	if l.NextPosition, l.creations = 0, l.creations[len(taken):]; len(taken) != 0 {
		l.NextPosition = taken[len(taken)-1].Position
	}
	for _, key := range restoredKeys {
		l.addCandidate(key)
	}
	return keys, err
}

func (l *indexedKeyList) addCandidate(key string) {
	l.CandidateKeys, l.byteCount = append(l.CandidateKeys, key), l.byteCount+len(key)
}

// addKey adds key and its ancestors, which merger has.
func (l *indexedKeyList) addKey(merger *Merger, key string) {
	if l.isListed[key] {
		return
	}
	l.Keys, l.isListed[key], l.byteCount = append(l.Keys, key), true, l.byteCount+len(key)
	for f := range merger.GetState(key).Facts.VisitFacts {
		switch isLater := f.GetOrder().GetPosition() > l.maxPosition; {
		case f.StartsLink() && !isLater:
			l.addKey(merger, string(f.GetValue()))
		case f.GetKind() == rules.Withdrawal && isLater && len(f.GetValue()) != 0:
			l.addCandidate(string(f.GetValue()))
		}
	}
}
