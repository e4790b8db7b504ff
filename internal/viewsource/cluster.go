package viewsource

import (
	"context"
	"log/slog"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/relay"
	"github.com/ridgeway-exchange/chainlog/internal/tombstonecache"
)

// Cluster is a Source on a shard's replicas. Set the exported fields before its first use.
type Cluster struct {
	Client  *client.Client
	Shard   entry.ShardName
	ShardID entry.Hash
	// HeadFile and Relays are those of client.ConsumerOptions.
	HeadFile string
	Relays   []string
	// Relayed, if not nil, passes the pages and chunks on to other consumers.
	Relayed *relay.Shard
	// OnAlarm receives evidence of misbehavior. isLogged tells whether the Client has logged it.
	OnAlarm func(alarm *entry.Error, isLogged bool)
	Logger  *slog.Logger

	mutex sync.Mutex
	// headPosition is the highest size of a head seen so far.
	headPosition uint64

	tombstones tombstonecache.Cache
	// subjects maps the position of a grant to its subject.
	subjects sync.Map
}

// GetShardID implements Source.
func (c *Cluster) GetShardID() entry.Hash { return c.ShardID }

// GetPublicKey implements Source.
func (c *Cluster) GetPublicKey() entry.PublicKey { return c.Client.GetSigner().GetPublicKey() }

// GetHeadPosition implements Source. Without a majority it returns the latest head
// that it can reach, and never one below an earlier result.
func (c *Cluster) GetHeadPosition(ctx context.Context) (uint64, error) {
	head, _, err := c.Client.GetHead(ctx, c.Shard, 0)
	return c.raiseHeadPosition(head.Size), err
}

func (c *Cluster) raiseHeadPosition(position uint64) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.headPosition = max(c.headPosition, position)
	return c.headPosition
}

// ListOwnGrants implements Source.
func (c *Cluster) ListOwnGrants(ctx context.Context) ([]entry.Grant, error) {
	held, err := c.Client.ListGrants(ctx, c.Shard, c.GetPublicKey())
	grants := make([]entry.Grant, len(held))
	for index := range held {
		grants[index] = held[index].Grant
	}
	return grants, err
}

// GetRecords implements Source.
func (c *Cluster) GetRecords(ctx context.Context, positions []uint64) ([]entry.Record, error) {
	proved, err := c.Client.GetRecords(ctx, c.Shard, positions...)
	records := make([]entry.Record, len(proved))
	for index := range proved {
		records[index] = proved[index].Record
	}
	return records, err
}

// GetTombstone implements Source.
func (c *Cluster) GetTombstone(ctx context.Context, position uint64) (*entry.Tombstone, error) {
	if tombstone := c.tombstones.GetTombstone(position); tombstone != nil {
		return tombstone, nil
	}
	c.mutex.Lock()
	isAboveHead := position > c.headPosition
	c.mutex.Unlock()
	if isAboveHead {
		// Asking for a position beyond the head would wait for one that may never come.
		if headPosition, err := c.GetHeadPosition(ctx); err != nil {
			return nil, err
		} else if position > headPosition {
			return nil, entry.Errorf(entry.CodeInvalidStub, "a stub cites position %d, but the head is at %d", position, headPosition)
		}
	}
	record, err := c.Client.GetRecord(ctx, c.Shard, position)
	if err != nil {
		return nil, err
	}
	if record.Rejected != nil || record.Entry.Kind != entry.KindTombstone {
		return nil, entry.Errorf(entry.CodeInvalidStub, "a stub cites position %d, which is not a validly signed tombstone", position)
	}
	c.tombstones.PutTombstone(position, record.Entry.Tombstone)
	return record.Entry.Tombstone, nil
}

// OpenStream implements Source.
func (c *Cluster) OpenStream(ctx context.Context, options StreamOptions) (Stream, error) {
	consumerOptions := client.ConsumerOptions{
		HeadFile: c.HeadFile, Relays: c.Relays, RelayOffer: c.Relayed.GetOffer(),
		OnAlarm: func(alarm client.Alarm) { c.OnAlarm(alarm.Err, true) },
	}
	if options.Checkpoint != 0 {
		checkpoint, err := c.Client.GetCheckpoint(ctx, c.Shard, options.Checkpoint)
		if err != nil {
			return nil, entry.Errorf(entry.CodeUnavailable, "fetch the checkpoint at position %d: %v", options.Checkpoint, err)
		}
		if checkpoint.Position != options.Checkpoint {
			return nil, entry.Errorf(entry.CodeUnavailable, "a replica sent the checkpoint at position %d instead of %d", checkpoint.Position, options.Checkpoint)
		}
		if actual := checkpoint.Entry.Checkpoint.StateHash; actual != options.StateHash {
			return nil, entry.Errorf(entry.CodeInvalidState, "the checkpoint has state hash %s, and the manifest %s", actual, options.StateHash)
		}
		consumerOptions.Start = checkpoint.Verifier
	}
	consumer, err := c.Client.NewConsumer(ctx, c.Shard, consumerOptions)
	if err != nil {
		return nil, err
	}
	return &clusterStream{Consumer: consumer, cluster: c}, nil
}

type clusterStream struct {
	*client.Consumer
	cluster *Cluster
	// batch holds the records that ReadRecords returned last, or is nil.
	batch *client.Batch
}

func (s *clusterStream) ReadRecords(ctx context.Context) ([]client.Record, error) {
	if s.batch != nil {
		s.batch.Recycle()
	}
	var err error
	if s.batch, err = s.Next(ctx); err != nil {
		return nil, err
	}
	s.cluster.raiseHeadPosition(s.batch.Head.Size)
	return s.batch.Records, nil
}
