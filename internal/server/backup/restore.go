package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// ReadShard calls read with the records of a shard, and the head at which its last
// complete run ended. It verifies neither. It first rebuilds the damaged rows, which derive from the records.
func (b *Backup) ReadShard(name entry.ShardName, shardID entry.Hash, read func(records *storage.ShardStore, head proof.Head) error) error {
	var isRebuilt bool
	err := b.readStoredShard(name, shardID, func(records *storage.ShardStore, head proof.Head) (err error) {
		if isRebuilt, err = records.RebuildDamagedRows(); isRebuilt || err != nil {
			return err
		}
		return read(records, head)
	})
	if err != nil || !isRebuilt {
		return err
	}
	return b.readStoredShard(name, shardID, read)
}

// readStoredShard is ReadShard without the rebuild, whose time grows with the history.
func (b *Backup) readStoredShard(name entry.ShardName, shardID entry.Hash, read func(records *storage.ShardStore, head proof.Head) error) (err error) {
	defer func() { err = b.describeDamage(err, "restore from another copy") }()
	missing := entry.Errorf(entry.CodeNotFound, "%s has no complete backup of shard %s", b.directory, name)
	if names, err := b.store.ListShards(); err != nil {
		return err
	} else if !slices.Contains(names, name) {
		return missing
	}
	shard, saved, err := b.openShard(name, shardID)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, shard.Close()) }()
	if saved.Head == nil {
		return missing
	}
	return read(shard, *saved.Head)
}

// VerifyRegistry verifies the backup of a country's registry from the genesis with registryID.
func (b *Backup) VerifyRegistry(ctx context.Context, country string, registryID entry.Hash, trustedSets ...entry.Hash) (state *registry.State, err error) {
	err = b.ReadShard(entry.GetRegistryName(country), registryID, func(source *storage.ShardStore, head proof.Head) (err error) {
		state, err = replayRegistry(ctx, source, head, trustedSets)
		return err
	})
	return state, err
}

// replayRegistry verifies the records of a registry from its genesis up to head.
func replayRegistry(ctx context.Context, records *storage.ShardStore, head proof.Head, trustedSets []entry.Hash) (*registry.State, error) {
	replay := verifier.New(records.GetShardID())
	copies := &batch.Copies{ShardID: records.GetShardID(), Head: head, List: []batch.Copy{storage.Copy{Records: records}}}
	if _, err := copies.NewReader().ReadRegistry(ctx, replay, head, trustedSets); err != nil {
		return nil, err
	}
	return replay.GetRegistry(), nil
}

// RestoreShard fills target from the backup of a shard in state, which VerifyRegistry
// returned. It trusts nothing in the backup: it checks the head's signatures, every
// entry from the genesis, and every stub. It returns the verifier at that head.
//
// target must have no apply point, and gets none, so the caller's Sync completes the
// restore. After an error, calling RestoreShard again continues.
func (b *Backup) RestoreShard(ctx context.Context, state *registry.State, name entry.ShardName, target *storage.ShardStore, onProgress func(recordCount int)) (restored *verifier.Verifier, err error) {
	err = b.ReadShard(name, target.GetShardID(), func(source *storage.ShardStore, head proof.Head) error {
		if err := state.VerifyHead(name, head); err != nil {
			return fmt.Errorf("the head of the backup of %s: %w", name, err)
		}
		start, err := source.GetStart(head.Size)
		if err != nil {
			return err
		}
		if root := start.Frontier.ComputeRoot(); root != head.Root {
			return entry.Errorf(entry.CodeChainMismatch, "the backup of %s has root %s at position %d, but its signed head has %s", name, root, head.Size, head.Root)
		}
		if err := target.StartAt(start, nil); err != nil {
			return err
		}
		copies := []batch.Copy{observedCopy{storage.Copy{Records: source}, onProgress}}
		// If the records that target had reach the head, no backfill checks them.
		if target.GetFirstPosition() == entry.GenesisPosition {
			damage, err := target.Scrub(ctx, storage.Range{From: entry.GenesisPosition, To: head.Size})
			if err == nil {
				err = target.Repair(ctx, damage, batch.ListRotations(copies)...)
			}
			if err != nil {
				return err
			}
		}
		restored, err = target.BackfillAndRestoreVerifier(ctx, head.Size, copies...)
		return err
	})
	return restored, err
}

// observedCopy reports the number of records in each page that is read.
type observedCopy struct {
	batch.Copy
	onProgress func(recordCount int)
}

// ReadPage implements batch.Copy.
func (c observedCopy) ReadPage(ctx context.Context, from, to, treeSize uint64) ([]byte, []entry.Hash, error) {
	page, consistencyPath, err := c.Copy.ReadPage(ctx, from, to, treeSize)
	records, _ := entry.DecodeRecords(from, page) // The reader refuses a page that does not decode.
	c.onProgress(len(records))
	return page, consistencyPath, err
}
