package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const restorePageBytes = 4 << 20

// ReadShard calls read with the records of a shard, and the head at which its last
// complete run ended. It verifies neither.
func (b *Backup) ReadShard(name entry.ShardName, shardID entry.Hash, read func(records *storage.Shard, head proof.Head) error) (err error) {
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

// readPage ignores the tombstones of an interrupted run, which nothing up to head would justify.
func readPage(source *storage.Shard, head proof.Head, from, to uint64) ([]entry.Record, error) {
	page, _, err := source.ReadRecordsAsOf(head.Size, from, to, restorePageBytes)
	if err != nil {
		return nil, err
	}
	return entry.DecodeRecords(from, page)
}

// VerifyRegistry verifies the backup of a country's registry from the genesis with registryID.
func (b *Backup) VerifyRegistry(country string, registryID entry.Hash) (state *registry.State, err error) {
	err = b.ReadShard(entry.GetRegistryName(country), registryID, func(source *storage.Shard, head proof.Head) error {
		log := verifier.RegistryLog{Head: head}
		for uint64(len(log.Records)) < head.Size {
			records, err := readPage(source, head, uint64(len(log.Records))+1, head.Size)
			if err != nil {
				return err
			}
			log.Records = append(log.Records, records...)
		}
		state, err = log.Verify(country, verifier.Trust{RegistryIDs: map[string]entry.Hash{country: registryID}})
		return err
	})
	return state, err
}

// RestoreShard fills target from the backup of a shard in state, which VerifyRegistry
// returned. It trusts nothing in the backup: it checks the head's signatures, every
// entry from the genesis, and every stub. It returns the verifier at that head.
//
// target must have no apply point, and gets none, so the caller's Sync completes the
// restore. After an error, calling RestoreShard again continues.
func (b *Backup) RestoreShard(ctx context.Context, state *registry.State, name entry.ShardName, target *storage.Shard, onProgress func(recordCount int)) (restored *verifier.Verifier, err error) {
	err = b.ReadShard(name, target.GetShardID(), func(source *storage.Shard, head proof.Head) error {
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
		restored, err = target.BackfillAndRestoreVerifier(ctx, func(_ context.Context, from, to uint64) ([]entry.Record, error) {
			records, err := readPage(source, head, from, to)
			onProgress(len(records))
			return records, err
		}, head.Size)
		return err
	})
	return restored, err
}
