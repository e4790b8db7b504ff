package backup

import (
	"context"
	"errors"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// listTrustedSets returns the replica sets of the client's registry, some of which may have no endorsement.
func listTrustedSets(ctx context.Context, logClient *client.Client, country string) ([]entry.Hash, error) {
	accepted, err := logClient.GetCachedRegistry(ctx, country)
	if err != nil {
		return nil, err
	}
	return accepted.ListSetDigests(), nil
}

// loadRegistry sets b.registry, if it is nil. The registry must not be open.
func (b *Backup) loadRegistry(ctx context.Context, logClient *client.Client, country string) error {
	if b.registry != nil {
		return nil
	}
	registryID, err := logClient.GetShardID(ctx, entry.GetRegistryName(country))
	if err != nil {
		return err
	}
	trustedSets, err := listTrustedSets(ctx, logClient, country)
	if err == nil {
		b.registry, err = b.VerifyRegistry(ctx, country, registryID, trustedSets...)
	}
	return err
}

// updateRegistryFor makes the backup's registry verify u.head, before that replaces a head which it does verify.
func (b *Backup) updateRegistryFor(ctx context.Context, u *update) (err error) {
	name := u.result.Shard
	// The registry's update reports what it cannot correct.
	if b.loadRegistry(ctx, u.client, name.GetCountry()) == nil && b.registry.VerifyHead(name, u.head) == nil {
		return nil
	}
	if b.registryResult, err = b.updateShard(ctx, u.client, entry.GetRegistryName(name.GetCountry()), u.options, u); err != nil {
		return err
	}
	return b.registry.VerifyHead(name, u.head)
}

// acceptRegistry sets u.registry for the registry's update u, whose records reach u.head. It fails unless that state
// verifies each stored head that the previous one does, since a restore has only one registry for all shards.
func (b *Backup) acceptRegistry(ctx context.Context, u, dependent *update) error {
	trustedSets, err := listTrustedSets(ctx, u.client, u.result.Shard.GetCountry())
	if err == nil {
		u.registry, err = replayRegistry(ctx, u.shard, u.head, trustedSets)
	}
	if err != nil || u.previous == nil || u.previous.Size == u.head.Size {
		return err
	}
	previous, err := replayRegistry(ctx, u.shard, *u.previous, trustedSets)
	if err != nil {
		return err
	}
	for _, shard := range previous.ListShards() {
		var head *proof.Head
		if dependent != nil && dependent.result.Shard == shard.Name {
			head = dependent.previous
		} else if !shard.Name.IsRegistry() {
			head, err = b.readStoredHead(previous, shard.Name)
		}
		if err != nil {
			return err
		}
		if head != nil && previous.VerifyHead(shard.Name, *head) == nil && u.registry.VerifyHead(shard.Name, *head) != nil {
			return entry.Errorf(entry.CodeForkDetected, "the present registry rejects the backup of %s at position %d, so the backup's registry stays at position %d; "+
				"keep this backup, which may have the only copy of those entries, and use a new directory", shard.Name, head.Size, u.previous.Size)
		}
	}
	return nil
}

// readStoredHead returns the head at which the last complete run of a closed shard ended, or nil if there was none.
// state is the stored registry.
func (b *Backup) readStoredHead(state *registry.State, name entry.ShardName) (stored *proof.Head, err error) {
	if definition, isListed := state.GetShard(name); isListed {
		err = b.readStoredShard(name, definition.ID, func(_ *storage.ShardStore, head proof.Head) error {
			stored = &head
			return nil
		})
	}
	switch code := entry.GetCode(err); {
	case stored != nil:
		return stored, err
	case err != nil && code != entry.CodeNotFound && code != entry.CodeCorruptData && !errors.Is(err, storage.ErrWrongShard):
		return nil, err
	case !hasHeadFile(b.directory, name):
		return nil, nil
	}
	// Damage loses the progress, but not the head file.
	head, err := readHeadFile(b.directory, name)
	return &head, err
}
