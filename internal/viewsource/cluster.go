package viewsource

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/subscriber"
	"github.com/ridgeway-exchange/chainlog/internal/relay"
	"github.com/ridgeway-exchange/chainlog/internal/staleness"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// Cluster is a Source on a shard's replicas. Set the exported fields before its first use.
type Cluster struct {
	Client  *client.Client
	Shard   entry.ShardName
	ShardID entry.Hash
	// HasCanonicalKeys is set if the shard has never existed at entry.FeatureLevelInitial.
	HasCanonicalKeys bool
	// HeadFile and Relays are those of client.ConsumerOptions.
	HeadFile string
	Relays   []string
	// Relayed, if not nil, passes the pages and chunks on to other consumers.
	Relayed *relay.RelayedShard
	// Pacer, if not nil, lets the streams take frequent pages in rounds.
	Pacer *subscriber.Pacer
	// Staleness, if not nil, receives each confirmed head.
	Staleness *staleness.Tracker
	// OnAlarm receives evidence of misbehavior. isLogged tells whether the Client has logged it.
	OnAlarm func(alarm *entry.Error, isLogged bool)
	Logger  *slog.Logger

	mutex sync.Mutex
	// headPosition is the highest size of a head seen so far.
	headPosition uint64
	// streamHead is the largest head under which a stream has returned records. Later streams must continue its history.
	streamHead proof.Head

	// lacksMajority is whether the last result of GetHeadPosition was unconfirmed, or a search has found no majority since.
	lacksMajority atomic.Bool

	// consumer is that of the latest stream.
	consumer atomic.Pointer[client.Consumer]

	tombstonesOnce sync.Once
	tombstones     batch.Tombstones
	grants         client.GrantCache
}

// GetShardID implements Source.
func (c *Cluster) GetShardID() entry.Hash { return c.ShardID }

// MayHaveUnlistedSpellings implements Source.
func (c *Cluster) MayHaveUnlistedSpellings() bool { return !c.HasCanonicalKeys }

// GetPublicKey implements Source.
func (c *Cluster) GetPublicKey() entry.PublicKey { return c.Client.GetSigner().GetPublicKey() }

// GetHeadPosition implements Source. Without a majority it returns the latest head
// that it can reach, and never one below an earlier result.
func (c *Cluster) GetHeadPosition(ctx context.Context) (uint64, error) {
	requestedAt := time.Now()
	head, isConfirmed, err := c.fetchHead(ctx)
	if isConfirmed {
		c.Staleness.AddConfirmation(requestedAt, head.Size)
	}
	c.lacksMajority.Store(err == nil && !isConfirmed)
	return c.raiseHeadPosition(head.Size), err
}

// GetConfirmedHeadPosition implements Source.
func (c *Cluster) GetConfirmedHeadPosition(ctx context.Context) (uint64, error) {
	head, isConfirmed, err := c.fetchHead(ctx)
	if err == nil && !isConfirmed {
		return 0, entry.Errorf(entry.CodeNoQuorum, "no majority of the replicas of shard %s confirms its head at position %d", c.Shard, head.Size)
	}
	return c.raiseHeadPosition(head.Size), err
}

// fetchHead is client.Client.GetHead that fails with entry.CodeTruncated if a majority confirms a head below an earlier one.
func (c *Cluster) fetchHead(ctx context.Context) (_ proof.Head, isConfirmed bool, _ error) {
	knownSize := c.raiseHeadPosition(0)
	head, isConfirmed, err := c.Client.GetHead(ctx, c.Shard, 0)
	if isConfirmed && head.Size < knownSize {
		return proof.Head{}, false, entry.Errorf(entry.CodeTruncated,
			"shard %s was rolled back: a majority confirms a head of size %d after signing one of size %d; restart the view to accept the loss", c.Shard, head.Size, knownSize)
	}
	return head, isConfirmed, err
}

// advanceStreamHead returns streamHead after replacing it with head, if that is larger.
func (c *Cluster) advanceStreamHead(head proof.Head) proof.Head {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.headPosition = max(c.headPosition, head.Size); head.Size > c.streamHead.Size {
		c.streamHead = head
	}
	return c.streamHead
}

func (c *Cluster) raiseHeadPosition(position uint64) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.headPosition = max(c.headPosition, position)
	return c.headPosition
}

// ListOwnGrants implements Source.
func (c *Cluster) ListOwnGrants(ctx context.Context) ([]entry.Grant, error) {
	held, err := c.Client.ListAcceptedGrants(ctx, c.Shard, c.GetPublicKey())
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

// GetChainHash implements Source.
func (c *Cluster) GetChainHash(ctx context.Context, position uint64) (entry.Hash, error) {
	record, err := c.Client.GetRecord(ctx, c.Shard, position)
	return record.ChainHash, err
}

// DeriveSecret implements Source.
func (c *Cluster) DeriveSecret(purpose string) []byte {
	mac := hmac.New(sha256.New, c.Client.GetSigner().GetPrivateKey().Seed())
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// GetTombstone implements Source.
func (c *Cluster) GetTombstone(ctx context.Context, position uint64) (*entry.Tombstone, error) {
	c.tombstonesOnce.Do(func() {
		c.tombstones.Fetch = func(ctx context.Context, positions []uint64) ([]*entry.Tombstone, error) {
			return c.Client.GetTombstones(ctx, c.Shard, positions, c.raiseHeadPosition(0))
		}
	})
	found, err := c.tombstones.FindAll(ctx, []uint64{position})
	if err == nil && found[position] == nil {
		return nil, entry.Errorf(entry.CodeInvalidStub, "a stub cites position %d, at which shard %s has no validly signed tombstone", position, c.Shard)
	}
	return found[position], err
}

// OpenStream implements Source.
func (c *Cluster) OpenStream(ctx context.Context, options StreamOptions) (Stream, error) {
	consumerOptions := client.ConsumerOptions{
		Start: options.Start, HeadFile: c.HeadFile, Relays: c.Relays, KnownHead: c.advanceStreamHead(proof.Head{}),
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
	ctx = subscriber.WithTuning(ctx, subscriber.Tuning{Pacer: c.Pacer, ReusesRecords: true})
	consumer, err := c.Client.NewConsumer(c.Relayed.AttachTo(ctx), c.Shard, consumerOptions)
	if err != nil {
		return nil, err
	}
	c.consumer.Store(consumer)
	return &clusterStream{Consumer: consumer, cluster: c}, nil
}

// GetStreamFailure returns the error that the latest stream is retrying, or nil.
func (c *Cluster) GetStreamFailure() *entry.Error {
	if consumer := c.consumer.Load(); consumer != nil {
		return consumer.GetLastFailure()
	}
	return nil
}

// IsBehind implements Source.
func (c *Cluster) IsBehind() bool {
	consumer := c.consumer.Load()
	return consumer != nil && consumer.IsBehind()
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
	s.cluster.advanceStreamHead(s.batch.Head)
	return s.batch.Records, nil
}
