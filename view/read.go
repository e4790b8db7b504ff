package view

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Row is a copy of what a view holds for one key.
type Row struct {
	// Position is the position of the shard that the read reflects.
	Position uint64
	// Found reports whether the key has a state.
	Found bool
	Key   []byte
	State []byte
	// SkippedCount is the number of the key's events for which Reduce failed.
	SkippedCount int
	// FirstPosition is that of the row's first event, or 0 without a row.
	FirstPosition uint64
	// LastPosition is that of the row's last event, or of a later tombstone that has erased one of its events.
	LastPosition uint64
}

// Positions maps shards to positions.
type Positions map[entry.ShardName]uint64

// RefusalError reports that a view did not reach a read's minimum position by its
// deadline. It wraps an *entry.Error with CodePositionNotReached, or with
// CodeNotReady if the view serves no position at all.
type RefusalError struct {
	Shard       entry.ShardName
	MinPosition uint64
	// Position is the position that the view serves, or 0.
	Position uint64

	cause *entry.Error
}

// Error implements error.
func (e *RefusalError) Error() string { return e.cause.Error() }

// Unwrap returns the coded error.
func (e *RefusalError) Unwrap() error { return e.cause }

// Get returns the row of key as of at least minPosition, such as the position of
// a receipt. If the view is behind, it waits until ctx ends and then returns a *RefusalError.
// It also waits while this key is reduced again after the erasure of one of its events, and for a missing payload.
func (v *View) Get(ctx context.Context, shardName entry.ShardName, key []byte, minPosition uint64) (Row, error) {
	for {
		row, err := v.getStoredRow(ctx, shardName, key, minPosition)
		if err != nil || !v.definition.findPayloadField(row.State).IsMissing() {
			return row, err
		}
		rows := map[string]Row{string(key): row}
		if mustRepeat, err := v.LoadPayloads(ctx, shardName, rows); err != nil {
			return Row{}, err
		} else if !mustRepeat {
			return rows[string(key)], nil
		}
	}
}

// getStoredRow is Get of a row that may lack its payload.
func (v *View) getStoredRow(ctx context.Context, shardName entry.ShardName, key []byte, minPosition uint64) (Row, error) {
	shard, err := v.getShard(ctx, shardName)
	if err != nil {
		return Row{}, err
	}
	keyHash := entry.HashKey(shard.id, key)
	if shard.staleness.CheckLocalRead() == nil {
		if row, rebuilt := shard.readVisibleRow(keyHash); rebuilt == nil && isReached(row.Position, minPosition) {
			return row, nil
		}
	}
	ctx, cancel := v.withReadTimeout(ctx)
	defer cancel()
	for {
		if err := shard.waitForPosition(ctx, minPosition); err != nil {
			return Row{}, err
		}
		if row, rebuilt := shard.readVisibleRow(keyHash); rebuilt != nil {
			if err := shard.waitForRebuild(ctx, rebuilt, minPosition); err != nil {
				return Row{}, err
			}
		} else if isReached(row.Position, minPosition) {
			return row, nil
		}
	}
}

// readVisibleRow returns the row of keyHash, or else a channel that the end of its rebuild closes.
func (s *shardView) readVisibleRow(keyHash entry.KeyHash) (Row, <-chan struct{}) {
	for hidden := &s.table.hidden; ; {
		removalCount := hidden.removalCount.Load()
		row := s.readRow(keyHash)
		if rebuilt := hidden.requestRow(keyHash); rebuilt != nil {
			return Row{}, rebuilt
		} else if hidden.removalCount.Load() == removalCount {
			return row, nil
		}
	}
}

// isReached reports whether a served position, which is 0 for none, satisfies minPosition.
func isReached(servedPosition, minPosition uint64) bool { return servedPosition >= max(minPosition, 1) }

func (s *shardView) readRow(keyHash entry.KeyHash) Row {
	row, _, position := s.table.store.ReadRow(keyHash)
	return convertRow(&row, position)
}

func convertRow(row *snapshot.Row, position uint64) Row {
	return Row{Position: position, Found: len(row.State) != 0, Key: row.Key, State: row.State, SkippedCount: int(row.SkippedCount), FirstPosition: row.FirstPosition, LastPosition: row.LastPosition}
}

func (v *View) withReadTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, v.options.ReadTimeout)
}

// ReadAt calls read once, with the rows and indexes of the shards in minPositions
// frozen at or after those positions; 0 accepts any. It returns the positions, and
// read's error. It waits and is refused like Get.
//
// Those shards apply no entry until read returns, so keep it short, and do not
// call the View from it. It also waits while any of their keys is reduced again after an erasure,
// and while their indexes still list rows that have expired.
func (v *View) ReadAt(ctx context.Context, minPositions Positions, read func(*Reader) error) (Positions, error) {
	return v.ReadRows(ctx, minPositions, func(reader *Reader) error {
		for name := range minPositions {
			reader.GetIndex(name)
		}
		if reader.rebuilt != nil {
			return nil
		}
		reader.isComplete = true
		return read(reader)
	})
}

// ReadRows is ReadAt that waits only for the keys that read uses. If it gets a key that is being
// reduced again, or uses GetIndex or FindRows while any is, its result is discarded, and read is
// called again afterwards. So read must overwrite the results of an earlier call.
func (v *View) ReadRows(ctx context.Context, minPositions Positions, read func(*Reader) error) (Positions, error) {
	// One lock order for all readers avoids a deadlock through waiting writers.
	var shards []*shardView
	for _, name := range slices.Sorted(maps.Keys(minPositions)) {
		shard, err := v.getShard(ctx, name)
		if err != nil {
			return nil, err
		}
		shards = append(shards, shard)
	}
	ctx, cancel := v.withReadTimeout(ctx)
	defer cancel()
	for {
		for _, shard := range shards {
			if err := shard.waitForPosition(ctx, minPositions[shard.name]); err != nil {
				return nil, err
			}
		}
		reader := &Reader{view: v}
		positions, err := reader.readFrozen(shards, minPositions, read)
		if shard := reader.rebuildingShard; shard != nil {
			if err := shard.waitForRebuild(ctx, reader.rebuilt, minPositions[shard.name]); err != nil {
				return nil, err
			}
		} else if positions != nil {
			return positions, err
		}
	}
}

// readFrozen returns nil without calling read if a shard has stopped serving since the wait.
func (r *Reader) readFrozen(shards []*shardView, minPositions Positions, read func(*Reader) error) (Positions, error) {
	positions := make(Positions, len(shards))
	for _, shard := range shards {
		shard.table.indexMutex.RLock()
		defer shard.table.indexMutex.RUnlock()
		positions[shard.name] = shard.table.servedPosition
		if !isReached(shard.table.servedPosition, minPositions[shard.name]) {
			return nil, nil
		}
	}
	r.positions = positions
	defer func() { r.positions = nil }()
	return positions, read(r)
}

// Reader reads the shards of one call of [View.ReadAt] or [Version.ReadRows]. Its methods panic for
// another shard, and after that call.
type Reader struct {
	view      *View
	positions Positions
	// isComplete is set once no row is known to be hidden at positions.
	isComplete bool
	// isVersion is set in a call of Version.ReadRows, which freezes no shard.
	isVersion bool
	// rebuilt is set if the call has used a hidden row of rebuildingShard, and is closed when that is visible.
	rebuilt         <-chan struct{}
	rebuildingShard *shardView
}

// addDependency takes a result of hiddenRows, and reports whether the call must be repeated for it.
func (r *Reader) addDependency(shard *shardView, rebuilt <-chan struct{}) bool {
	if rebuilt == nil || r.isComplete {
		return false
	}
	r.rebuilt, r.rebuildingShard = rebuilt, shard
	return true
}

func (r *Reader) getShard(name entry.ShardName) *shardView {
	if _, isFrozen := r.positions[name]; !isFrozen {
		panic(fmt.Sprintf("view: shard %q is not in the minPositions of a running ReadAt", name))
	}
	return r.view.shards.Load().byName[name]
}

// Get returns the row of key.
func (r *Reader) Get(shard entry.ShardName, key []byte) Row {
	frozen := r.getShard(shard)
	return r.getRow(frozen, entry.HashKey(frozen.id, key))
}

// GetByKeyHash returns the row of a Change's KeyHash.
func (r *Reader) GetByKeyHash(shard entry.ShardName, keyHash entry.KeyHash) Row {
	frozen := r.getShard(shard)
	row := r.getRow(frozen, keyHash)
	if len(row.Key) == 0 && !r.isVersion {
		// GetKeyIndex may have listed a row that has expired.
		r.addDependency(frozen, frozen.table.sweep.done)
	}
	return row
}

func (r *Reader) getRow(frozen *shardView, keyHash entry.KeyHash) Row {
	for r.isVersion {
		if row, isHidden := frozen.readVersionRow(keyHash, r.positions[frozen.name]); !isHidden {
			return row
		} else if r.addDependency(frozen, frozen.table.hidden.requestRow(keyHash)) {
			return Row{}
		}
	}
	if r.addDependency(frozen, frozen.table.hidden.requestRow(keyHash)) {
		return Row{}
	}
	return frozen.readRow(keyHash)
}

// GetIndex returns the shard's result of Definition.NewIndex, or nil.
func (r *Reader) GetIndex(shard entry.ShardName) Index {
	frozen := r.getShard(shard)
	r.addDependency(frozen, frozen.table.hidden.findAny())
	if !r.isVersion {
		r.addDependency(frozen, frozen.table.sweep.done)
	}
	return r.GetPartialIndex(shard)
}

// GetKeyIndex is GetIndex for what the index derives from keys alone. [View.ReadRows] does not wait
// for it, so a key that is being reduced again is listed as before the erasure, and one that has
// just expired may be listed: get each row that it names.
// It does wait for a row that an erasure has removed from the view's snapshot, whose key is unknown.
func (r *Reader) GetKeyIndex(shard entry.ShardName) Index {
	frozen := r.getShard(shard)
	r.addDependency(frozen, frozen.table.hiddenStubs.findAny())
	return r.GetPartialIndex(shard)
}

// GetPartialIndex is GetKeyIndex that never waits, so the index may lack any row that is being reduced again.
func (r *Reader) GetPartialIndex(shard entry.ShardName) Index {
	return *r.getShard(shard).table.sharedIndex.Load()
}

// HasUnknownKeys reports whether GetKeyIndex may wait.
func (r *Reader) HasUnknownKeys(shard entry.ShardName) bool {
	return r.getShard(shard).table.hiddenStubs.findAny() != nil
}

// MayHaveUnlistedSpellings is [client.Client.MayHaveUnlistedSpellings]. If it is false, the shard has only canonical keys.
func (r *Reader) MayHaveUnlistedSpellings(shard entry.ShardName) bool {
	return r.getShard(shard).source.MayHaveUnlistedSpellings()
}

// GetShardID returns the ID with which entry.HashKey gives the shard's key hashes.
func (r *Reader) GetShardID(shard entry.ShardName) entry.Hash { return r.getShard(shard).id }

// Creation names a row and its FirstPosition.
type Creation struct {
	KeyHash  entry.KeyHash
	Position uint64
}

// ListCreationsAfter returns the next rows whose FirstPosition is after position, in ascending order:
// up to about 8,000, with all or none of one entry's. It may list a row that has just expired.
func (r *Reader) ListCreationsAfter(shard entry.ShardName, position uint64) (creations []Creation) {
	for _, creation := range r.getShard(shard).table.store.ListCreationsAfter(position) {
		creations = append(creations, Creation(creation))
	}
	return creations
}

// FindRows yields the rows under term, in no particular order. It panics unless
// the view's index embeds TermIndex or comes from NewJSONIndex.
func (r *Reader) FindRows(shard entry.ShardName, term string) iter.Seq[Row] {
	index, hasTerms := r.GetIndex(shard).(interface {
		ListKeyHashes(term string) iter.Seq[entry.KeyHash]
	})
	if !hasTerms {
		panic(fmt.Sprintf("view: FindRows needs an index that embeds TermIndex, but Definition.NewIndex gave %T", r.GetIndex(shard)))
	}
	return func(yield func(Row) bool) {
		for keyHash := range index.ListKeyHashes(term) {
			if !yield(r.GetByKeyHash(shard, keyHash)) {
				return
			}
		}
	}
}

// CheckReadPermission fails unless key may read the shard, by the view's verified
// log. A server in front of a View calls it for each request. While the view is
// starting or in PhaseStale, it waits and is refused like Get.
func (v *View) CheckReadPermission(ctx context.Context, shardName entry.ShardName, key entry.PublicKey) error {
	shard, err := v.getShard(ctx, shardName)
	if err != nil {
		return err
	}
	ctx, cancel := v.withReadTimeout(ctx)
	defer cancel()
	for {
		shard.mutex.Lock()
		stream := shard.trustedStream
		shard.mutex.Unlock()
		if stream != nil {
			if err := shard.waitForConfirmation(ctx, 0, shard.staleness.CheckServing); err != nil {
				return err
			}
			stream.InspectVerifier(func(state *verifier.Verifier) {
				canReadAt := func(timestamp int64) bool { return state.HasPermission(key, entry.PermissionRead, timestamp) }
				if canReadAt(shard.staleness.GetLatestTime()) {
					return
				}
				if err = shard.staleness.CheckExpired(canReadAt); err == nil {
					err = entry.Errorf(entry.CodePermissionDenied, "key %s has no read permission in shard %s at position %d; ask for a grant", key, shardName, state.GetPosition())
				}
			})
			return err
		}
		if err := shard.waitForPosition(ctx, 0); err != nil {
			return err
		}
	}
}

// GetCursor returns the last record that the view has verified, which covers every answer so far. A server in front of a View
// sends it with each answer, so that its callers can notice a restore with client.Client.CheckCursor.
func (v *View) GetCursor(ctx context.Context, shardName entry.ShardName) (cursor client.Cursor, err error) {
	err = v.inspectVerifier(ctx, shardName, func(state *verifier.Verifier) {
		cursor = client.Cursor{Position: state.GetPosition(), ChainHash: state.GetChainHash()}
	})
	return cursor, err
}

// GetEpochNumber returns the argument of client.Client.CheckCursorInEpoch for the result of an earlier GetCursor.
func (v *View) GetEpochNumber(ctx context.Context, shardName entry.ShardName) (number uint64, err error) {
	err = v.inspectVerifier(ctx, shardName, func(state *verifier.Verifier) { number = state.GetEpochNumber() })
	return number, err
}

func (v *View) inspectVerifier(ctx context.Context, shardName entry.ShardName, inspect func(*verifier.Verifier)) error {
	shard, err := v.getShard(ctx, shardName)
	if err != nil {
		return err
	}
	shard.mutex.Lock()
	stream := shard.trustedStream
	shard.mutex.Unlock()
	if stream == nil {
		return entry.Errorf(entry.CodeNotReady, "the view of shard %s is not following the log", shardName)
	}
	stream.InspectVerifier(inspect)
	return nil
}
