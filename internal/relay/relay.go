package relay

import (
	"cmp"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

// DefaultRetentionBytes holds about four seconds of a busy shard.
const DefaultRetentionBytes = 128 << 20

// localRetentionDivisor reduces the retention of a relay whose source is on its own machine. No
// subscriber is redirected to it unless that source fails, and then only the machine's other views.
const localRetentionDivisor = 16

// maxLiveAge is the age of its latest record above which a relay counts as replaying.
const maxLiveAge = time.Second

// Options configures a Relay. A zero field selects its default.
type Options struct {
	// EgressBytesPerSecond is the rate of tail streams above which subscribers are redirected.
	EgressBytesPerSecond int64
	// RetentionBytes limits the recent pages, and the recent chunks, of each shard.
	RetentionBytes int
}

// Relay passes on the pages and chunks that its process has verified, to keys
// with the read permission. Subscribers verify them again and trust it for nothing.
type Relay struct {
	client   *client.Client
	listener net.Listener
	options  Options
	id       uint64
	tails    *Server

	sentChunkBytes atomic.Uint64

	mutex  sync.Mutex
	shards map[entry.ShardName]*Shard
}

// New returns a relay that presents the client's key on listener, a TCP listener that Serve closes.
func New(logClient *client.Client, listener net.Listener, options Options) *Relay {
	options.RetentionBytes = cmp.Or(options.RetentionBytes, DefaultRetentionBytes)
	return &Relay{
		client: logClient, listener: listener, options: options, id: rand.Uint64(),
		tails:  NewServer(options.EgressBytesPerSecond),
		shards: map[entry.ShardName]*Shard{},
	}
}

// Serve serves subscribers until ctx is cancelled. Other HTTP requests go to handler, which may be nil.
func (r *Relay) Serve(ctx context.Context, handler http.Handler) error {
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewSnapshotServiceHandler(chunkHandler{relay: r}, transport.HandlerOptions))
	if handler != nil {
		mux.Handle("/", handler)
	}
	server := transport.Server{
		GetCertificate: func() *tls.Certificate { return r.client.GetCertificate() },
		Handler:        mux,
		Streams:        map[transport.Protocol]transport.StreamHandler{transport.ProtocolTail: r.serveTail},
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go r.tails.Run(ctx)
	return server.Serve(ctx, r.listener)
}

func (r *Relay) serveTail(ctx context.Context, conn *transport.Conn) error {
	return r.tails.ServeTail(ctx, conn, func(name string) (*Feed, error) {
		shard, err := r.findShard(name)
		if err != nil {
			return nil, err
		}
		return shard.feed, nil
	})
}

// GetStatistics returns the relay's counters. SentBytes includes chunks.
func (r *Relay) GetStatistics() Statistics {
	statistics := r.tails.GetStatistics()
	statistics.SentBytes += r.sentChunkBytes.Load()
	return statistics
}

func (r *Relay) findShard(name string) (*Shard, error) {
	parsed, err := entry.ParseShardName(name)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if shard := r.shards[parsed]; shard != nil {
		return shard, nil
	}
	return nil, entry.Errorf(entry.CodeRangeUnavailable, "this relay does not carry shard %s; read it from a replica", parsed)
}

// Shard is one shard of a Relay. A nil *Shard relays nothing, so that a caller without a relay needs no branch.
type Shard struct {
	relay   *Relay
	name    entry.ShardName
	feed    *Feed
	readers *readerCheck
	chunks  *recentChunks
	// readCachedChunk may be nil.
	readCachedChunk func(hash entry.Hash) []byte

	mutex sync.Mutex
	// download is the latest one; subscribers' requests for its chunks share it.
	download *Download
}

// AddShard starts to relay a shard. readCachedChunk, if not nil, returns a chunk
// from the caller's disk, or nil. On a nil Relay, AddShard returns nil.
func (r *Relay) AddShard(name entry.ShardName, readCachedChunk func(hash entry.Hash) []byte) *Shard {
	if r == nil {
		return nil
	}
	shard := &Shard{relay: r, name: name, readers: newReaderCheck(r.client, name), chunks: newRecentChunks(r.options.RetentionBytes), readCachedChunk: readCachedChunk}
	shard.feed = r.tails.AddFeed(name, FeedOptions{Admit: shard.readers.authorizeCall, Authorize: shard.readers.checkStream, RetentionBytes: r.options.RetentionBytes})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.shards[name] = shard
	return shard
}

// GetOffer returns the RelayOffer for the Consumer that feeds the shard.
func (s *Shard) GetOffer() *client.RelayOffer {
	if s == nil {
		return nil
	}
	return &client.RelayOffer{
		Port: uint16(s.relay.listener.Addr().(*net.TCPAddr).Port), RetentionBytes: uint64(s.relay.options.RetentionBytes), ID: s.relay.id,
		OnUpstreamPath: func(path []uint64, isLocal bool) {
			s.feed.SetUpstreamPath(append(slices.Clone(path), s.relay.id))
			retentionBytes := s.relay.options.RetentionBytes
			if isLocal {
				retentionBytes /= localRetentionDivisor
			}
			s.feed.setRetentionBytes(retentionBytes)
		},
		OnBatch: s.publishBatch, CountDescendants: func() int { return int(s.feed.descendantCount.Load()) },
	}
}

// FollowShard relays a shard from its current head on, until ctx is cancelled or
// the shard's consumer stops. It calls onFollowing once it has reached that head.
func (r *Relay) FollowShard(ctx context.Context, name entry.ShardName, onFollowing func()) error {
	head, _, err := r.client.GetHead(ctx, name, 0)
	if err != nil {
		return err
	}
	shard := r.AddShard(name, nil)
	consumer, err := r.client.NewConsumer(ctx, name, client.ConsumerOptions{From: head.Size, RelayOffer: shard.GetOffer()})
	if err != nil {
		return err
	}
	defer consumer.Close()
	for onFollowing = sync.OnceFunc(onFollowing); ; onFollowing() {
		if _, err := consumer.Next(ctx); err != nil {
			return err
		}
	}
}

func (s *Shard) publishBatch(consumer *client.Consumer, batch *client.Batch) {
	s.readers.consumer.Store(consumer)
	hasTombstone := slices.ContainsFunc(batch.Records, func(record client.Record) bool { return record.Entry.Kind == entry.KindTombstone })
	if hasTombstone {
		s.chunks.clear()
	}
	lastTime := time.UnixMicro(batch.Records[len(batch.Records)-1].Timestamp)
	s.feed.isReplaying.Store(time.Since(lastTime) > maxLiveAge)
	for _, page := range batch.Pages {
		s.feed.Publish(page, hasTombstone)
	}
}
