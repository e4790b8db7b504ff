// Package readservice serves a node's stored shards to consumers: the read API,
// tail streams and hash tiles. It serves nothing above a majority-signed head.
package readservice

import (
	"cmp"
	"context"
	"net/http"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/feed"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/admission"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

// DefaultBulkBytesPerSecond is the default of Options.BulkBytesPerSecond.
const DefaultBulkBytesPerSecond = 1 << 30

// minObjectReadCount bulk reads of the object store may overlap, since each mostly waits.
const minObjectReadCount = 4

// Backend is the node that hosts a Service.
type Backend interface {
	// GetRegistryPosition returns the position of the node's copy of the registry.
	GetRegistryPosition() uint64
	// CheckRegistryReader fails if the caller cannot verify the registry's records.
	CheckRegistryReader(caller transport.Peer) error
	// GetSetIndex returns the size of the shard's newest replica set and the node's index in it, or -1.
	GetSetIndex(name entry.ShardName) (index, replicaCount int)
	// GetFeatureLevel returns the level in the node's copy of the registry.
	GetFeatureLevel() entry.FeatureLevel
	// GetSigner returns the node's key, which signs position lists.
	GetSigner() *entry.Signer
	// ReportPositions answers ReadService.GetPositions.
	ReportPositions(request *api.GetPositionsRequest) *api.GetPositionsResponse
	// ExplainMissingShard returns the coded error for a shard that the service does not have.
	ExplainMissingShard(name entry.ShardName) error
}

// Replica is the node's replica, or verified copy, of one shard.
type Replica interface {
	// CheckServing fails with a coded error while the replica must answer no read.
	CheckServing() error
	// Authorize fails with a coded error unless peer holds permission in the
	// latest applied state, from a permitted network. The country's nodes may
	// read. It runs before every write to a subscriber, so it must be cheap.
	Authorize(peer transport.Peer, permission entry.Permissions) error
	// ConfirmPosition asks a majority, and returns a position that covers every
	// entry acknowledged before the call.
	ConfirmPosition(ctx context.Context) (uint64, error)
	// ReportError receives the storage errors that reads meet, so that damage is repaired.
	ReportError(err error)
}

// Options configures a Service. A zero field selects its default.
type Options struct {
	// EgressBytesPerSecond is the rate of a shard's tail streams above which its subscribers relay for each other.
	EgressBytesPerSecond int64
	// BulkBytesPerSecond limits reads of history and of snapshots.
	BulkBytesPerSecond int64
	// Admission, if not nil, slows searches and bulk work while appends are delayed.
	Admission *admission.Node
}

// Service serves the shards that were added to it. It is safe for concurrent use.
type Service struct {
	backend   Backend
	tails     *feed.Server
	admission *admission.Node

	// bulkRate and bulkSlots bound the bandwidth and the processors of bulk reads,
	// so that they starve neither appends nor live tails.
	bulkRate  *rate.Limiter
	bulkSlots *semaphore.Weighted
	// objectSlots replaces bulkSlots for evicted records, so that a slow object store delays no other read.
	objectSlots *semaphore.Weighted

	mutex  sync.RWMutex
	shards map[entry.ShardName]*ServedShard
}

// New returns a service without shards. Call Run to start its background work.
func New(backend Backend, options Options) *Service {
	bulkBytesPerSecond := cmp.Or(options.BulkBytesPerSecond, DefaultBulkBytesPerSecond)
	return &Service{
		backend:     backend,
		admission:   options.Admission,
		tails:       feed.NewServer(options.EgressBytesPerSecond),
		bulkRate:    rate.NewLimiter(rate.Limit(bulkBytesPerSecond), transport.MaxMessageBytes),
		objectSlots: semaphore.NewWeighted(int64(max(minObjectReadCount, runtime.GOMAXPROCS(0)/2))),
		bulkSlots:   semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2))),
		shards:      map[entry.ShardName]*ServedShard{},
	}
}

// Run enforces the egress budget until ctx is cancelled.
func (s *Service) Run(ctx context.Context) { s.tails.Run(ctx) }

// RegisterHandlers adds the read API and the tiles to mux.
func (s *Service) RegisterHandlers(mux *http.ServeMux) {
	mux.Handle(apiconnect.NewReadServiceHandler(readHandler{s}, transport.HandlerOptions))
	mux.HandleFunc("GET "+TilesPathPrefix, s.serveTiles)
}

// ServeTail is the transport.StreamHandler of the tail protocol.
func (s *Service) ServeTail(ctx context.Context, conn *transport.Conn) error {
	return s.tails.ServeTail(ctx, conn, func(name string) (*feed.Feed, error) {
		shard, err := s.FindShard(name)
		if err != nil {
			return nil, err
		}
		return shard.feed, nil
	})
}

// GetStatistics returns the counters of the tail streams.
func (s *Service) GetStatistics() feed.Statistics { return s.tails.GetStatistics() }

// AddShard serves store under name, from the first call of PublishHead on.
func (s *Service) AddShard(name entry.ShardName, store *storage.ShardStore, replica Replica) *ServedShard {
	shard := newShard(s, name, store, replica)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.shards[name] = shard
	return shard
}

// RemoveShard ends the shard's streams and waiting calls.
func (s *Service) RemoveShard(shard *ServedShard) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.shards[shard.name] == shard {
		delete(s.shards, shard.name)
		close(shard.removed)
		s.tails.RemoveFeed(shard.feed)
	}
}

// FindShard returns the shard with a name as a caller spelled it, if it is serving.
func (s *Service) FindShard(name string) (*ServedShard, error) {
	parsed, err := entry.ParseShardName(name)
	if err != nil {
		return nil, err
	}
	s.mutex.RLock()
	shard := s.shards[parsed]
	s.mutex.RUnlock()
	if shard == nil {
		return nil, s.backend.ExplainMissingShard(parsed)
	}
	return shard, shard.replica.CheckServing()
}

// AuthorizeCaller returns the named shard if the caller of the HTTP request
// whose context is ctx holds permission in it.
func (s *Service) AuthorizeCaller(ctx context.Context, name string, permission entry.Permissions) (*ServedShard, error) {
	shard, err := s.FindShard(name)
	if err != nil {
		return nil, err
	}
	return shard, shard.authorize(ctx, transport.GetPeer(ctx), permission)
}

// RunBulk runs read, which returns how many bytes it produced, within the bulk budget.
func (s *Service) RunBulk(ctx context.Context, read func() (int, error)) error {
	return s.runInSlot(ctx, s.bulkSlots, read)
}

// RunUpload is RunBulk for store, which takes an upload of byteCount bytes. While appends queue, it delays the response, and so the next upload.
func (s *Service) RunUpload(ctx context.Context, byteCount int, store func() error) error {
	err := s.RunBulk(ctx, func() (int, error) { return byteCount, store() })
	s.admission.Yield(ctx, byteCount)
	return err
}

// runSmallRead runs read, which needs no slot, within the share of the CPU that appends leave.
func (s *Service) runSmallRead(ctx context.Context, read func() (int, error)) error {
	_, err := s.runInBackground(ctx, false, read)
	return err
}

func (s *Service) runInBackground(ctx context.Context, isBulk bool, read func() (int, error)) (byteCount int, err error) {
	waitErr := s.admission.RunInBackground(ctx, isBulk, func() { byteCount, err = read() })
	return byteCount, cmp.Or(waitErr, err)
}

// RunBulkFrom is RunBulk for a read of store whose lowest position is from.
func (s *Service) RunBulkFrom(ctx context.Context, store *storage.ShardStore, from uint64, read func() (int, error)) error {
	if from <= store.GetEvictedPosition() {
		return s.runInSlot(ctx, s.objectSlots, read)
	}
	return s.RunBulk(ctx, read)
}

func (s *Service) runInSlot(ctx context.Context, slots *semaphore.Weighted, read func() (int, error)) error {
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	byteCount, err := s.runInBackground(ctx, true, read)
	if err != nil {
		return err
	}
	return s.bulkRate.WaitN(ctx, min(byteCount, s.bulkRate.Burst()))
}
