package viewsource

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/relay"
	"github.com/ridgeway-exchange/chainlog/internal/staleness"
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
	Relayed *relay.RelayedShard
	// Staleness, if not nil, receives each confirmed head.
	Staleness *staleness.Tracker
	// OnAlarm receives evidence of misbehavior. isLogged tells whether the Client has logged it.
	OnAlarm func(alarm *entry.Error, isLogged bool)
	Logger  *slog.Logger

	mutex sync.Mutex
	// headPosition is the highest size of a head seen so far.
	headPosition uint64

	// lacksMajority is whether the last result of GetHeadPosition was unconfirmed, or a search has found no majority since.
	lacksMajority atomic.Bool

	tombstonesOnce sync.Once
	tombstones     batch.Tombstones
	grants         client.GrantCache
	// rejectedTombstones has the positions of those that ReadRange has found invalid.
	rejectedTombstones sync.Map
}

// GetShardID implements Source.
func (c *Cluster) GetShardID() entry.Hash { return c.ShardID }

// GetPublicKey implements Source.
func (c *Cluster) GetPublicKey() entry.PublicKey { return c.Client.GetSigner().GetPublicKey() }

// GetHeadPosition implements Source. Without a majority it returns the latest head
// that it can reach, and never one below an earlier result.
func (c *Cluster) GetHeadPosition(ctx context.Context) (uint64, error) {
	requestedAt := time.Now()
	head, isConfirmed, err := c.Client.GetHead(ctx, c.Shard, 0)
	if isConfirmed {
		c.Staleness.AddConfirmation(requestedAt, head.Size)
	}
	c.lacksMajority.Store(err == nil && !isConfirmed)
	return c.raiseHeadPosition(head.Size), err
}

// GetConfirmedHeadPosition implements Source.
func (c *Cluster) GetConfirmedHeadPosition(ctx context.Context) (uint64, error) {
	head, isConfirmed, err := c.Client.GetHead(ctx, c.Shard, 0)
	if err == nil && !isConfirmed {
		return 0, entry.Errorf(entry.CodeNoQuorum, "no majority of the replicas of shard %s confirms its head at position %d", c.Shard, head.Size)
	}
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
	mac := hmac.New(sha256.New, deriveMasterSecret(c.Client.GetSigner()))
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// deriveMasterSecret returns the key's seed, or for an external key its signature of a message that has no other use.
// If that key fails, the secret is random, so no saved state authenticates and the view starts from a snapshot.
func deriveMasterSecret(signer *entry.Signer) []byte {
	if !signer.IsExternal() {
		return signer.GetPrivateKey().Seed()
	}
	value, err := signer.TrySign([]byte("chainlog secret of a view's external key\x00"))
	if err != nil {
		rand.Read(value[:])
	}
	return value[:]
}

func (c *Cluster) getTombstones() *batch.Tombstones {
	c.tombstonesOnce.Do(func() {
		c.tombstones.Fetch = func(ctx context.Context, positions []uint64) ([]*entry.Tombstone, error) {
			return c.Client.GetTombstones(ctx, c.Shard, positions, c.raiseHeadPosition(0))
		}
	})
	return &c.tombstones
}

// GetTombstone implements Source.
func (c *Cluster) GetTombstone(ctx context.Context, position uint64) (*entry.Tombstone, error) {
	found, err := c.getTombstones().FindAll(ctx, []uint64{position})
	if err == nil && found[position] == nil {
		return nil, entry.Errorf(entry.CodeInvalidStub, "a stub cites position %d, at which shard %s has no validly signed tombstone", position, c.Shard)
	}
	return found[position], err
}

// OpenStream implements Source.
func (c *Cluster) OpenStream(ctx context.Context, options StreamOptions) (Stream, error) {
	consumerOptions := client.ConsumerOptions{
		Start: options.Start, HeadFile: c.HeadFile, Relays: c.Relays,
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
	consumer, err := c.Client.NewConsumer(c.Relayed.AttachTo(ctx), c.Shard, consumerOptions)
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
