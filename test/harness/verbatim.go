package harness

import (
	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// SignVerbatim returns the root keys' next entry of shard, with the keys of events as they are spelled.
func (c *Cluster) SignVerbatim(shard entry.ShardName, events ...entry.Event) []byte {
	ctx := NewContext(c.t)
	// Prepare would normalize the keys.
	proposed := testutil.Must(c.Client.Prepare(ctx, shard, entry.Entry{Kind: entry.KindEvents}))[0]
	proposed.Entry.Events = events
	for _, path := range c.RootKeyPaths {
		proposed.Entry.Sign(proposed.ShardID, testutil.Must(client.LoadKey(path)))
	}
	return proposed.Entry.Encode()
}

// AppendVerbatim saves the result of SignVerbatim, and returns its position. A key that is not canonical needs entry.FeatureLevelInitial.
func (c *Cluster) AppendVerbatim(shard entry.ShardName, events ...entry.Event) uint64 {
	c.t.Helper()
	result := c.Client.Submit(NewContext(c.t), shard, c.SignVerbatim(shard, events...))[0]
	testutil.RequireNoError(c.t, result.Err)
	return result.Receipt.Position
}

// NewKeyTombstones returns the tombstones of exactly the given spellings, without bounds and without any check.
func (c *Cluster) NewKeyTombstones(shard entry.ShardName, keys ...[]byte) []entry.Entry {
	shardID, targets := testutil.Must(c.Client.GetShardID(NewContext(c.t), shard)), make([]entry.Target, len(keys))
	for index, key := range keys {
		targets[index].KeyHash = entry.HashKey(shardID, key)
	}
	return entry.NewTombstones(targets)
}
