package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// shardEpochKey maps, in shardBucket, to the ID of a registry and the big-endian number of an epoch in which it listed the
// outbox's shard under the stored ID. It distinguishes a recovery from another cluster, and from a registry that lags.
var shardEpochKey = []byte("shard epoch")

// encodeEpoch returns the value of shardEpochKey for state.
func (u *upload) encodeEpoch(state *Registry) []byte {
	registryID := u.client.cluster.countries[u.shard.GetCountry()].registryID
	return binary.BigEndian.AppendUint64(registryID[:], state.GetEpochNumber())
}

// recordShardEpoch stores shardEpochKey once the outbox is bound to its own shard.
func (u *upload) recordShardEpoch(ctx context.Context) error {
	if stored, err := u.readShardValue(shardEpochKey); err != nil || stored != nil || u.writeShard != u.shard {
		return err
	}
	state, err := u.client.GetCachedRegistry(ctx, u.shard.GetCountry())
	if err != nil {
		return err
	}
	// A full disk must not stop the upload, and the next one tries again.
	_ = u.database.Update(func(tx *bbolt.Tx) error {
		values := tx.Bucket(shardBucket)
		if definition, _ := state.GetShard(u.shard); !bytes.Equal(definition.ID[:], values.Get([]byte(u.shard))) {
			return nil
		}
		return values.Put(shardEpochKey, u.encodeEpoch(state))
	})
	return nil
}

// leaveLostShard unbinds the outbox from its shard if a majority confirms that a later epoch of the same registry lacks that shard.
func (u *upload) leaveLostShard(ctx context.Context) error {
	storedID, idErr := u.readShardValue([]byte(u.shard))
	storedEpoch, epochErr := u.readShardValue(shardEpochKey)
	if err := cmp.Or(idErr, epochErr); err != nil || storedID == nil || storedEpoch == nil {
		return err
	}
	hasShard := func(state *Registry) bool {
		definition, _ := state.GetShard(u.shard)
		return bytes.Equal(definition.ID[:], storedID)
	}
	snapshot, err := u.client.cluster.confirmRegistry(ctx, u.shard.GetCountry(), hasShard)
	if err != nil || hasShard(snapshot.state) {
		return err
	}
	if epoch := u.encodeEpoch(snapshot.state); !bytes.HasPrefix(storedEpoch, epoch[:len(entry.Hash{})]) || bytes.Compare(epoch, storedEpoch) <= 0 {
		return nil // checkShardID reports it.
	}
	saved, err := u.listSavedRecords(u.shard, math.MaxUint64)
	if err != nil {
		return u.convertError(err)
	}
	u.client.cluster.logger.Warn("a recovery has lost the outbox's shard", "shard", u.shard, "lost_count", len(saved))
	u.session, u.endedGrants, u.isSplit = nil, endedGrants{}, false
	return u.convertError(u.database.Update(func(tx *bbolt.Tx) error {
		values := tx.Bucket(shardBucket)
		return cmp.Or(markShardReceiptsLost(tx, saved), unsignQueued(tx), deleteDeferred(tx, u.shard, 0, math.MaxUint64),
			values.Delete(lastReceiptKey), values.Delete(shardEpochKey), values.Delete([]byte(u.shard)))
	}))
}

// markShardReceiptsLost refuses saved as withdrawLostReceipts does.
func markShardReceiptsLost(tx *bbolt.Tx, saved []savedRecord) (err error) {
	for _, record := range slices.Backward(saved) {
		err = cmp.Or(err, markLost(tx, record, "the entry was saved, but a recovery has lost its shard; queue it again"))
	}
	return err
}

// unsignQueued removes the signatures of the queued entries that were signed for the outbox's own shard.
func unsignQueued(tx *bbolt.Tx) error {
	records := tx.Bucket(entriesBucket)
	return getQueue(tx).ForEach(func(_, id []byte) error {
		// Upload reports a damaged record.
		record, _ := decodeOutboxRecord(id, records.Get(id))
		if content, err := decodeQueued(record.data); err == nil && !record.isInCountry && content.Signatures[0] != (entry.Signature{}) {
			record.data = encodeUnsigned(content.Events)
			return cmp.Or(keepStoredSignature(tx, id), records.Put(id, record.encode()))
		}
		return nil
	})
}
