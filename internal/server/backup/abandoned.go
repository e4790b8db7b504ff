package backup

import (
	"context"
	"encoding/json"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

// No restore reads the records that an interrupted run has left after a shard's last complete one. If the country
// has lost them since, they would block every later run, and no tombstone would reach them.

// discardAbandonedRecords deletes the records after u.previous, unless u.head extends them.
func (b *Backup) discardAbandonedRecords(ctx context.Context, u *update) error {
	name, position, completePosition := u.result.Shard, u.shard.GetPosition(), uint64(0)
	if u.previous != nil {
		completePosition = u.previous.Size
	}
	if position <= completePosition {
		return nil
	}
	if position <= u.head.Size {
		stored, err := u.shard.GetChainHash(position)
		if err != nil {
			return nil //nolint:nilerr // The copy reports the damage, or repairs it.
		}
		if record, err := u.client.GetRecord(ctx, name, position); err != nil || record.ChainHash == stored {
			return err
		}
	}
	if !u.result.IsConfirmed {
		return entry.Errorf(entry.CodeNoQuorum, "the replicas of %s that answer lack position %d of its backup; keep this backup, and check `chainlog status`", name, position)
	}
	b.logger.Warn("deleting the records of an interrupted run, which the shard has lost", "shard", name, "from", completePosition+1, "to", position)
	start := storage.Start{ChainHash: u.shard.GetShardID()}
	if completePosition > 0 {
		var err error
		if start, err = u.shard.GetStart(completePosition); err != nil {
			return err
		}
	}
	u.progress.LastCitedPosition = min(u.progress.LastCitedPosition, completePosition)
	applyPoint, err := json.Marshal(u.progress)
	if err != nil {
		return err
	}
	return u.shard.StartAt(start, applyPoint)
}

// removeOtherShard deletes the incomplete copy of an earlier shard with the name of u's. It fails for a complete one.
func (b *Backup) removeOtherShard(ctx context.Context, u *update) error {
	name := u.result.Shard
	isRemoved, err := b.removeIfIncomplete(ctx, u.client, name)
	if err == nil && !isRemoved {
		err = entry.Errorf(entry.CodeForkDetected, "the backup has an earlier shard named %s, which the country has lost; keep this backup, and use a new directory", name)
	}
	return err
}

// removeLostShards deletes each incomplete copy of a shard that b.registry lacks.
func (b *Backup) removeLostShards(ctx context.Context, logClient *client.Client) error {
	names, err := b.store.ListShards()
	for _, name := range names {
		if _, isListed := b.registry.GetShard(name); !isListed && err == nil {
			_, err = b.removeIfIncomplete(ctx, logClient, name)
		}
	}
	return err
}

func (b *Backup) removeIfIncomplete(ctx context.Context, logClient *client.Client, name entry.ShardName) (isRemoved bool, _ error) {
	if name.IsRegistry() || hasHeadFile(b.directory, name) {
		return false, nil
	}
	// No shard's run completes before the registry's first.
	if err := b.loadRegistry(ctx, logClient, name.GetCountry()); err == nil {
		if head, err := b.readStoredHead(b.registry, name); head != nil || err != nil {
			return false, err
		}
	} else if entry.GetCode(err) != entry.CodeNotFound {
		return false, err
	}
	b.logger.Warn("deleting the incomplete copy of a shard that the country has lost", "shard", name)
	return true, b.store.RemoveShard(name)
}
