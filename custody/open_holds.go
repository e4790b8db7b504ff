package custody

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/view"
)

// OpenHold is a hold, under the stored spelling of the key that it was placed on. Key is empty if all of that spelling's events are erased.
type OpenHold struct {
	Hold
	// MayBeReleased reports that Key is empty, and that a release of it may be in a port or under another spelling.
	// Only GetShipment, whose caller supplies the key, can find that release.
	MayBeReleased bool
}

// HoldSource is a Source that also serves [Reader.ListHolds].
type HoldSource interface {
	// ListRowsOnHold is [ListRowsOnHold].
	ListRowsOnHold(ctx context.Context, query Query, afterKeyHash []byte) (RowsOnHold, error)
}

// RowsOnHold is a page of one shard's rows that have an open hold. Their states have nothing but the holds.
type RowsOnHold struct {
	Position uint64
	Rows     []StoredRow
	// NextKeyHash continues the list, and is empty on its last page.
	NextKeyHash []byte
}

// maxRowsOnHold bounds a page, during whose read the shard applies no entry.
const maxRowsOnHold = 10_000

// updateHoldTerm lists a row while it has an open hold. Such a row never expires, so the list needs no history.
func (i *index) updateHoldTerm(keyHash entry.KeyHash, hasHold bool) {
	if hasHold {
		i.AddKey([]byte(openHoldTerm), keyHash)
	} else {
		i.RemoveKey([]byte(openHoldTerm), keyHash)
	}
}

// ListRowsOnHold returns the next rows with an open hold, in ascending order of key hash. It stops after the row with which they reach maxBytes.
func ListRowsOnHold(ctx context.Context, v *view.View, query Query, afterKeyHash []byte, maxBytes int) (page RowsOnHold, _ error) {
	positions, err := v.ReadRows(ctx, view.Positions{query.Shard: query.MinPosition}, func(reader *view.Reader) error {
		var keyHashes []entry.KeyHash
		for keyHash := range reader.GetIndex(query.Shard).(*index).ListKeyHashes(openHoldTerm) {
			if bytes.Compare(keyHash[:], afterKeyHash) > 0 {
				keyHashes = append(keyHashes, keyHash)
			}
		}
		slices.SortFunc(keyHashes, func(a, b entry.KeyHash) int { return bytes.Compare(a[:], b[:]) })
		page = RowsOnHold{}
		for rowIndex, byteCount := 0, 0; rowIndex < len(keyHashes); rowIndex++ {
			if rowIndex == maxRowsOnHold || rowIndex > 0 && byteCount >= maxBytes {
				page.NextKeyHash = keyHashes[rowIndex-1][:]
				break
			}
			row := reader.GetByKeyHash(query.Shard, keyHashes[rowIndex])
			decoded, err := decodeState(row.State)
			if err != nil {
				return err
			}
			stored := StoredRow{Key: string(row.Key), State: (&state{holds: decoded.holds}).appendHeader(nil)}
			page.Rows, byteCount = append(page.Rows, stored), byteCount+stored.getSize()
		}
		return nil
	})
	page.Position = positions[query.Shard]
	return page, err
}

// ListRowsOnHold implements HoldSource.
func (s viewSource) ListRowsOnHold(ctx context.Context, query Query, afterKeyHash []byte) (RowsOnHold, error) {
	const maxPageBytes = 2 << 20
	return ListRowsOnHold(ctx, s.view, query, afterKeyHash, maxPageBytes)
}

// ListHolds is [Reader.ListHolds] of shard and its predecessor. It waits and is refused like [GetShipment].
func ListHolds(ctx context.Context, v *view.View, shard entry.ShardName, openedBefore time.Time, minPosition uint64) (holds []OpenHold, position uint64, _ error) {
	reader, err := newViewReader(ctx, v, shard, "", minPosition)
	if err != nil {
		return nil, 0, err
	}
	holds, err = reader.ListHolds(ctx, openedBefore)
	return holds, reader.Queries[0].MinPosition, err
}

// ListHolds returns each open hold once, oldest first. Unless openedBefore is zero, it omits those that the log dates at or after it.
// The Source must be a HoldSource.
func (r *Reader) ListHolds(ctx context.Context, openedBefore time.Time) ([]OpenHold, error) {
	r.unpinPositions()
	lists, err := queryShards(ctx, r, r.listStoredHolds)
	if err != nil {
		return nil, err
	}
	isTooRecent := func(hold OpenHold) bool { return !openedBefore.IsZero() && !hold.Time.Before(openedBefore) }
	// A hold that was released elsewhere and opened again resolves to a later time, never an earlier one.
	holds := slices.DeleteFunc(slices.Concat(lists...), isTooRecent)
	if r.Log != nil {
		if holds, err = r.resolveHolds(ctx, holds); err != nil {
			return nil, err
		}
	}
	holds = slices.DeleteFunc(holds, isTooRecent)
	slices.SortFunc(holds, func(a, b OpenHold) int {
		return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Position, b.Position), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Name, b.Name))
	})
	return holds, nil
}

// listStoredHolds returns the holds in the rows of one shard, and raises query.MinPosition to the position of their last page.
func (r *Reader) listStoredHolds(ctx context.Context, query *Query) (holds []OpenHold, _ error) {
	source, isHoldSource := r.Source.(HoldSource)
	if !isHoldSource {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "the Source, of type %T, is not a HoldSource", r.Source)
	}
	for afterKeyHash := []byte(nil); ; {
		page, err := source.ListRowsOnHold(ctx, *query, afterKeyHash)
		if err != nil {
			return nil, err
		}
		for _, row := range page.Rows {
			decoded, err := decodeStoredRow(query.Shard, row)
			if err != nil {
				return nil, err
			}
			for _, hold := range decodeHolds(decoded.holds, row.Key) {
				hold.Shard = query.Shard
				holds = append(holds, OpenHold{Hold: hold})
			}
		}
		if query.MinPosition, afterKeyHash = page.Position, page.NextKeyHash; len(afterKeyHash) == 0 {
			return holds, nil
		}
	}
}

// resolveHolds applies the releases in other rows as GetShipment does, and returns the holds that stay open.
func (r *Reader) resolveHolds(ctx context.Context, holds []OpenHold) ([]OpenHold, error) {
	log, bounds, rules := &splitCache{holdLog: replicaLog{r.Log}}, map[entry.ShardName]client.Query{}, map[entry.ShardName]spellingRule{}
	for _, query := range r.Queries {
		rule, err := getSpellingRule(ctx, r.Log, query.Shard)
		if err != nil {
			return nil, err
		}
		bounds[query.Shard], rules[query.Shard] = client.Query{To: query.MinPosition}, rule
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSearches)
	for index := range holds {
		group.Go(func() (err error) {
			var isOpen bool
			hold := &holds[index]
			hasOneSpelling := rules[hold.Shard] != anySpelling
			if hold.Key == "" {
				hold.MayBeReleased, err = mayHavePortRelease(ctx, log, bounds, hold.Hold)
				hold.MayBeReleased = hold.MayBeReleased || !hasOneSpelling
			} else if hold.Hold, isOpen, err = resolveHold(ctx, log, bounds, hold.Hold, hasOneSpelling); !isOpen {
				*hold = OpenHold{}
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(holds, func(hold OpenHold) bool { return hold.Shard == "" }), err
}

// mayHavePortRelease reports whether a release in a port of bounds can lift hold.
func mayHavePortRelease(ctx context.Context, log holdLog, bounds map[entry.ShardName]client.Query, hold Hold) (bool, error) {
	registry, registryLog, err := log.getRegistry(ctx, hold.Shard)
	if err != nil {
		return false, err
	}
	cutoffs, err := findPortCutoffs(ctx, log, registry, registryLog.Records, bounds, hold)
	return len(cutoffs) != 0, err
}

// splitCache is a holdLog for one set of bounds, which fetches each shard's splits once.
type splitCache struct {
	holdLog
	// getters maps a shard's name to a func() (countrySplits, error).
	getters sync.Map
}

func (c *splitCache) fetchSplits(ctx context.Context, shard entry.ShardName, bound client.Query) (countrySplits, error) {
	getSplits, _ := c.getters.LoadOrStore(shard, sync.OnceValues(func() (countrySplits, error) { return c.holdLog.fetchSplits(ctx, shard, bound) }))
	return getSplits.(func() (countrySplits, error))()
}
