package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/pagesource"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// syncBytes is the most work that an interrupted run loses.
	syncBytes = 256 << 20
	// maxBacklogTargetCount is the number of tombstone targets in memory that starts a compaction.
	maxBacklogTargetCount = 1 << 20
)

// UpdateOptions configures Update.
type UpdateOptions struct {
	// Scrub also reads the records of earlier runs, and replaces damaged ones.
	Scrub bool
	// OnProgress, if set, receives the number of records copied since its last call.
	OnProgress func(recordCount int)
}

// UpdateResult describes a shard's backup after Update.
type UpdateResult struct {
	Shard     entry.ShardName `json:"shard"`
	Position  uint64          `json:"position"`
	ChainHash entry.Hash      `json:"chain_hash"`
	// IsConfirmed means that the backup has every entry acknowledged before the call.
	IsConfirmed bool   `json:"confirmed"`
	CopiedCount uint64 `json:"copied_count"`
	// ErasedCount counts the records from which the run removed bodies.
	ErasedCount   int    `json:"erased_count"`
	RepairedCount uint64 `json:"repaired_count"`
}

// update is one run for one shard.
type update struct {
	client   *client.Client
	replicas pagesource.Replicas
	options  UpdateOptions
	shard    *storage.ShardStore
	progress progress
	previous *proof.Head // where the last complete run ended, or nil
	head     proof.Head  // where the run ends
	result   UpdateResult
	// registry is the state at head, if the shard is the registry.
	registry *registry.State
}

// Update copies the shard's new records up to its current head, and removes what
// their tombstones erase from the whole backup. After an error, the backup still
// restores to the end of the last complete run, and the next run keeps this one's progress.
func (b *Backup) Update(ctx context.Context, logClient *client.Client, name entry.ShardName, options UpdateOptions) (UpdateResult, error) {
	return b.updateShard(ctx, logClient, name, options, nil)
}

// updateShard is Update. If it updates the registry on behalf of an open shard, dependent is that shard's update.
func (b *Backup) updateShard(ctx context.Context, logClient *client.Client, name entry.ShardName, options UpdateOptions, dependent *update) (_ UpdateResult, err error) {
	defer func() { err = b.describeDamage(err, "run backup with --scrub, or else use a new directory") }()
	shardID, err := logClient.GetShardID(ctx, name)
	if err != nil {
		return UpdateResult{}, err
	}
	u := &update{client: logClient, replicas: pagesource.Replicas{Client: logClient, Shard: name, Logger: b.logger}, options: options, result: UpdateResult{Shard: name}}
	if name.IsRegistry() {
		u.result.CopiedCount, u.result.RepairedCount, b.registryResult = b.registryResult.CopiedCount, b.registryResult.RepairedCount, UpdateResult{}
	}
	if u.shard, u.progress, err = b.openShard(name, shardID); errors.Is(err, storage.ErrWrongShard) {
		if err = b.removeOtherShard(ctx, u); err == nil {
			u.shard, u.progress, err = b.openShard(name, shardID)
		}
	}
	// A salvage loses the progress, but not the head file.
	u.previous = u.progress.Head
	if head, readErr := readHeadFile(b.directory, name); u.previous == nil && readErr == nil {
		u.previous = &head
	}
	if storage.IsCorruption(err) && options.Scrub {
		// No file changes unless the shard still extends the backup.
		if err = u.chooseHead(ctx); err == nil {
			u.shard, err = b.salvageShard(ctx, name, shardID)
		}
	}
	if err != nil {
		return UpdateResult{}, err
	}
	defer func() { err = errors.Join(err, u.shard.Close()) }()
	if err := u.chooseHead(ctx); err != nil {
		return UpdateResult{}, err
	}
	if err := b.discardAbandonedRecords(ctx, u); err != nil {
		return UpdateResult{}, err
	}
	if err := u.copyAndRepair(ctx); err != nil {
		return UpdateResult{}, err
	}
	if name.IsRegistry() {
		err = b.acceptRegistry(ctx, u, dependent)
	} else if err = b.updateRegistryFor(ctx, u); err != nil {
		err = fmt.Errorf("back up the registry that verifies its head: %w", err)
	}
	if err != nil {
		return UpdateResult{}, err
	}
	u.progress.Head, u.result.Position = &u.head, u.head.Size
	if u.result.ChainHash, err = u.shard.GetChainHash(u.head.Size); err != nil {
		return UpdateResult{}, err
	}
	if err := u.compact(ctx); err != nil {
		return UpdateResult{}, err
	}
	if name.IsRegistry() {
		b.registry = u.registry
	}
	return u.result, b.recordCompletion(name, u.head)
}

// copyAndRepair runs each step again after the other, since a repair may need new tombstones, and the
// copy's final check needs intact chain hashes.
func (u *update) copyAndRepair(ctx context.Context) error {
	repairErr := u.repairRecords(ctx)
	err := u.copyRecords(ctx)
	if _, isDamage := storage.FindDamage(err); repairErr != nil && (err == nil || isDamage) {
		if err = u.sync(); err == nil {
			err = u.repairRecords(ctx)
		}
		if err == nil {
			err = u.copyRecords(ctx)
		}
	}
	if err != nil {
		return errors.Join(err, repairErr)
	}
	return u.sync()
}

// chooseHead gets the current head, and checks that it extends u.previous.
func (u *update) chooseHead(ctx context.Context) (err error) {
	name, previous := u.result.Shard, u.previous
	if u.head, u.result.IsConfirmed, err = u.client.GetHead(ctx, name, 0); err != nil || previous == nil {
		return err
	}
	if u.head.Size < previous.Size {
		code := entry.CodeNoQuorum
		if u.result.IsConfirmed {
			code = entry.CodeTruncated
		}
		return entry.Errorf(code, "shard %s ends at position %d, but its backup has %d; keep this backup, and check `chainlog status`", name, u.head.Size, previous.Size)
	}
	evidence, err := u.client.CompareHeads(ctx, name, *previous, u.head)
	if evidence != nil {
		return entry.Errorf(entry.CodeForkDetected, "shard %s no longer has the history of its backup at position %d; keep this backup as evidence, and use a new directory",
			name, previous.Size)
	}
	return err
}

func (u *update) repairRecords(ctx context.Context) error {
	if !u.options.Scrub {
		return nil
	}
	damage, err := u.shard.Scrub(ctx, storage.Range{From: 1, To: math.MaxUint64})
	if err != nil {
		return err
	}
	sources, err := u.replicas.ListSources(ctx)
	if err != nil {
		return err
	}
	if err := u.shard.Repair(ctx, damage, sources...); err != nil {
		return err
	}
	for _, damaged := range damage.Ranges {
		u.result.RepairedCount += damaged.To - damaged.From + 1
	}
	return nil
}

// fetchVerifier returns the verifier after the stored records, without reading any of them.
func (u *update) fetchVerifier(ctx context.Context, reader batch.Reader) (*verifier.Verifier, error) {
	state, position := verifier.New(u.shard.GetShardID()), u.shard.GetPosition()
	if checkpoint, err := u.client.GetCheckpoint(ctx, u.result.Shard, position); err == nil {
		state = checkpoint.Verifier
	} else if entry.GetCode(err) != entry.CodeNotFound {
		return nil, err
	}
	for verified, err := range reader.Advance(ctx, state, position) {
		if err != nil {
			return nil, err
		}
		verified.Recycle()
	}
	stored, err := u.shard.GetChainHash(position)
	if err == nil && stored != state.GetChainHash() {
		err = entry.Errorf(entry.CodeForkDetected, "the backup of shard %s has chain hash %s at position %d, but the shard has %s; keep this backup as evidence",
			u.result.Shard, stored, position, state.GetChainHash())
	}
	return state, err
}

// isComplete reports whether the records reach u.head. It moves u.head forward if
// a stub cites a later tombstone, without which the backup would not verify.
func (u *update) isComplete(ctx context.Context) (bool, error) {
	if u.shard.GetPosition() < u.head.Size {
		return false, nil
	}
	root, err := u.shard.GetRoot(u.head.Size)
	if err != nil {
		return false, err
	}
	if root != u.head.Root {
		return false, entry.Errorf(entry.CodeForkDetected, "the backup of shard %s has root %s at position %d, but the shard's head has %s; keep this backup as evidence",
			u.result.Shard, root, u.head.Size, u.head.Root)
	}
	if u.progress.LastCitedPosition <= u.head.Size {
		return true, nil
	}
	u.head, _, err = u.client.GetHead(ctx, u.result.Shard, u.progress.LastCitedPosition)
	return false, err
}

func (u *update) copyRecords(ctx context.Context) error {
	if isComplete, err := u.isComplete(ctx); isComplete || err != nil {
		return err
	}
	state, err := u.shard.RestoreVerifier(ctx, u.shard.GetPosition())
	tombstones := &batch.Tombstones{Fetch: func(ctx context.Context, positions []uint64) ([]*entry.Tombstone, error) {
		return u.client.GetTombstones(ctx, u.result.Shard, positions, u.head.Size)
	}}
	source, stopReadAhead := u.replicas.StartReadAhead(ctx, 1)
	defer stopReadAhead()
	reader := batch.Reader{ShardID: u.shard.GetShardID(), Source: source, Checks: batch.Checks{CheckStubs: tombstones.CheckStubs}}
	if _, isDamage := storage.FindDamage(err); isDamage && u.options.Scrub {
		state, err = u.fetchVerifier(ctx, reader)
	}
	for isComplete := false; !isComplete && err == nil; {
		if err = u.appendBatches(ctx, reader.Advance(ctx, state, u.head.Size)); err == nil {
			isComplete, err = u.isComplete(ctx)
		}
	}
	return err
}

func (u *update) appendBatches(ctx context.Context, batches iter.Seq2[batch.Verified, error]) error {
	unsyncedBytes := 0
	for verified, err := range batches {
		if err != nil {
			return err
		}
		byteCount, err := u.appendBatch(verified)
		if err != nil {
			return err
		}
		verified.Recycle()
		unsyncedBytes += byteCount
		// Compacting now would put stubs into the last complete run that cite tombstones beyond it.
		if u.progress.Head == nil && u.shard.GetErasureBacklog().TargetCount > maxBacklogTargetCount {
			unsyncedBytes, err = 0, u.compact(ctx)
		} else if unsyncedBytes >= syncBytes {
			unsyncedBytes, err = 0, u.sync()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (u *update) appendBatch(verified batch.Verified) (byteCount int, err error) {
	// Append would wait for space, with nobody to free it.
	if err := u.shard.CheckWritable(); err != nil {
		return 0, err
	}
	records := verified.GetRecords()
	u.progress.LastCitedPosition = slices.Max(append(batch.ListCitedPositions(records), u.progress.LastCitedPosition))
	for i := range records {
		byteCount += len(records[i].Data)
	}
	if u.result.CopiedCount += uint64(len(records)); u.options.OnProgress != nil {
		u.options.OnProgress(len(records))
	}
	return byteCount, u.shard.Append(verified)
}

func (u *update) sync() error {
	applyPoint, err := json.Marshal(u.progress)
	if err != nil {
		return err
	}
	return u.shard.Sync(u.shard.GetPosition(), applyPoint)
}

func (u *update) compact(ctx context.Context) error {
	if err := u.sync(); err != nil {
		return err
	}
	stats, err := u.shard.Compact(ctx)
	u.result.ErasedCount += stats.ErasedRecordCount
	return err
}
