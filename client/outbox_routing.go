package client

import (
	"bytes"
	"context"
	"slices"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// getShard returns the shard for which the record was last signed in the outbox of outboxShard.
func (r *outboxRecord) getShard(outboxShard entry.ShardName) entry.ShardName {
	if r.isInCountry {
		return entry.ShardName(outboxShard.GetCountry())
	}
	return outboxShard
}

// selectWriteShard sets u.writeShard, and checks the ID of each shard that the outbox has used.
// An outbox that has used its port's own shard returns to the country's only if a recovery loses that shard.
func (u *upload) selectWriteShard(ctx context.Context) error {
	if err := u.leaveLostShard(ctx); err != nil {
		return err
	}
	writeShard, countryShard := u.shard, entry.ShardName(u.shard.GetCountry())
	storedID, err := u.readShardValue([]byte(u.shard))
	if err == nil && storedID == nil && u.RoutesToCountry && !u.isSplit {
		writeShard, err = u.client.ResolveWriteShard(ctx, u.shard)
	}
	if err == nil {
		storedID, err = u.readShardValue([]byte(countryShard))
	}
	if err == nil && storedID != nil && writeShard != countryShard {
		err = u.checkShardID(ctx, countryShard)
	}
	if err != nil {
		return err
	}
	if writeShard != u.writeShard {
		u.writeShard, u.session, u.endedGrants = writeShard, nil, endedGrants{}
	}
	if err = u.checkShardID(ctx, writeShard); err == nil {
		u.shardMismatch.Store(nil)
		err = u.recordShardEpoch(ctx)
	}
	return err
}

// followUnsplitPort leaves the country's shard before a condition of batch, if the port has opened without a split.
func (u *upload) followUnsplitPort(ctx context.Context, batch []queuedEntry) error {
	if u.writeShard == u.shard || !slices.ContainsFunc(batch, hasCondition) {
		return nil
	}
	if isOpen, err := u.client.isOpenWithoutSplit(ctx, u.shard); err != nil || !isOpen {
		return err
	}
	return u.selectWriteShard(ctx)
}

// getForPort returns the outbox's port if shard is its country's, and otherwise an empty name.
func (u *upload) getForPort(shard entry.ShardName) entry.ShardName {
	if shard == u.shard {
		return ""
	}
	return u.shard
}

// fetchWriterState returns the key's state in u.writeShard, which it sets to the port once that is split from its country.
func (u *upload) fetchWriterState(ctx context.Context) (*writerState, error) {
	query := stateQuery{publicKey: u.client.signer.GetPublicKey(), forPort: u.getForPort(u.writeShard)}
	state, err := u.client.queryWriterState(ctx, u.writeShard, query)
	if entry.GetCode(err) != entry.CodeMoved || query.forPort == "" {
		return state, err
	}
	u.isSplit = true
	if err := u.selectWriteShard(ctx); err != nil {
		return nil, err
	}
	return u.fetchWriterState(ctx)
}

// shardMismatch is the failure of checkShardID for shard.
type shardMismatch struct {
	shard entry.ShardName
	err   *entry.Error
}

// checkShardID binds the outbox to shard, because its receipts and signatures mean nothing in
// another shard of the same name.
func (u *upload) checkShardID(ctx context.Context, shard entry.ShardName) error {
	shardID, err := u.client.GetShardID(ctx, shard)
	if err != nil {
		return err
	}
	storedID, err := u.readShardValue([]byte(shard))
	if err == nil && storedID == nil {
		err = u.convertError(u.database.Update(func(tx *bbolt.Tx) error { return tx.Bucket(shardBucket).Put([]byte(shard), shardID[:]) }))
	} else if err == nil && !bytes.Equal(storedID, shardID[:]) {
		mismatch := entry.Errorf(entry.CodeInvalidConfiguration, "outbox %s belongs to the shard with ID %x, but %s has ID %s in this cluster; use another directory for the entries that have no position in this cluster",
			u.database.Path(), storedID, shard, shardID)
		u.shardMismatch.Store(&shardMismatch{shard, mismatch})
		return mismatch
	}
	return err
}

func (o *Outbox) readShardValue(key []byte) (value []byte, err error) {
	err = o.runReadTransaction(func(tx *bbolt.Tx) error {
		value = bytes.Clone(tx.Bucket(shardBucket).Get(key))
		return nil
	})
	return value, o.convertError(err)
}
