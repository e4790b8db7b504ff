// Package relay serves the pages and snapshot chunks that a consumer has verified to other consumers.
package relay

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/feed"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/stripe"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/subscriber"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/staleness"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// DefaultRetentionBytes holds about a second of a busy shard, which covers a repair.
	DefaultRetentionBytes = 32 << 20
	// recentChunkBytes limits the snapshot chunks of each shard that are kept in memory.
	recentChunkBytes = 128 << 20
	// startRetryDelay separates the attempts to follow an unreachable shard.
	startRetryDelay = time.Second
)

// Options configures a Relay. A zero field selects its default.
type Options struct {
	// EgressBytesPerSecond is about the most that the relay sends of one shard.
	EgressBytesPerSecond int64
	// RetentionBytes limits the recent pages of each shard.
	RetentionBytes int
	// AdvertisedAddress is the result of ParseAdvertisedAddress.
	AdvertisedAddress netip.AddrPort
}

// ParseAdvertisedAddress parses IP:PORT, :PORT or "". Replicas replace an omitted IP with the
// one that the relay connects from, and the relay an omitted port with that of its listener.
func ParseAdvertisedAddress(text string) (netip.AddrPort, error) {
	if text == "" {
		return netip.AddrPort{}, nil
	}
	host, portText, splitErr := net.SplitHostPort(text)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	ip, _ := netip.ParseAddr(host) // An invalid address is not global.
	if splitErr != nil || portErr != nil || port == 0 || host != "" && !ip.IsGlobalUnicast() {
		return netip.AddrPort{}, entry.Errorf(entry.CodeInvalidArgument, "the advertised address is %q; expected :PORT or IP:PORT, with a unicast IP that is neither loopback nor link-local", text)
	}
	return netip.AddrPortFrom(ip, uint16(port)), nil
}

// Relay passes on the pages and chunks that its process has verified, to keys
// with the read permission. Subscribers verify them again and trust it for nothing.
type Relay struct {
	client    *client.Client
	listener  net.Listener
	options   Options
	tails     *feed.Server
	staleness *staleness.Monitor

	sentChunkBytes atomic.Uint64

	mutex  sync.Mutex
	shards map[entry.ShardName]*RelayedShard
}

// New returns a relay that presents the client's key on listener, a TCP listener that Serve closes.
func New(logClient *client.Client, listener net.Listener, options Options) *Relay {
	options.EgressBytesPerSecond = cmp.Or(options.EgressBytesPerSecond, feed.DefaultEgressBytesPerSecond)
	options.RetentionBytes = cmp.Or(options.RetentionBytes, DefaultRetentionBytes)
	return &Relay{
		client: logClient, listener: listener, options: options,
		tails: feed.NewServer(options.EgressBytesPerSecond), staleness: staleness.NewClientMonitor(logClient),
		shards: map[entry.ShardName]*RelayedShard{},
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
		IsSelfSigned:   true,
		Handler:        mux,
		Classify:       r.classifyCaller,
		Streams:        map[transport.Protocol]transport.StreamHandler{transport.ProtocolTail: r.serveTail},
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go r.tails.Run(ctx)
	go r.staleness.Run(ctx)
	return server.Serve(ctx, r.listener)
}

func (r *Relay) serveTail(ctx context.Context, conn *transport.Conn) error {
	return r.tails.ServeTail(ctx, conn, func(name string) (*feed.Feed, error) {
		shard, err := r.findShard(name)
		if err != nil {
			return nil, err
		}
		return shard.feed, nil
	})
}

// GetStatistics returns the relay's counters. SentBytes includes chunks.
func (r *Relay) GetStatistics() feed.Statistics {
	statistics := r.tails.GetStatistics()
	statistics.SentBytes += r.sentChunkBytes.Load()
	return statistics
}

func (r *Relay) findShard(name string) (*RelayedShard, error) {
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

// RelayedShard is one shard of a Relay. A nil *RelayedShard relays nothing, so that a caller without a relay needs no branch.
type RelayedShard struct {
	relay   *Relay
	name    entry.ShardName
	feed    *feed.Feed
	readers *readerCheck
	chunks  *recentChunks
	// readCachedChunk may be nil.
	readCachedChunk ChunkReader
	// tombstonePosition is the highest position of a published tombstone.
	tombstonePosition atomic.Uint64

	mutex sync.Mutex
	// downloads are the latest ones; subscribers' requests for their chunks share them.
	downloads []*Download
}

// ChunkReader returns a chunk from a disk that reflects every tombstone up to tombstonePosition, or nil.
type ChunkReader func(hash entry.Hash, tombstonePosition uint64) []byte

// AddShard starts to relay a shard. readCachedChunk may be nil. On a nil Relay, AddShard returns nil.
func (r *Relay) AddShard(name entry.ShardName, readCachedChunk ChunkReader) *RelayedShard {
	if r == nil {
		return nil
	}
	shard := &RelayedShard{relay: r, name: name, readers: newReaderCheck(r.client, name), chunks: newRecentChunks(recentChunkBytes), readCachedChunk: readCachedChunk}
	shard.readers.trackStaleness(r.staleness)
	shard.feed = r.tails.AddFeed(name, feed.Options{
		Admit: shard.readers.authorizeCall, Authorize: shard.readers.checkStream, AuthorizeChild: shard.readers.checkAddress, RetentionBytes: r.options.RetentionBytes,
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.shards[name] = shard
	return shard
}

// AttachTo returns a context with which Client.NewConsumer makes a Consumer that feeds the shard.
func (s *RelayedShard) AttachTo(ctx context.Context) context.Context {
	if s == nil {
		return ctx
	}
	return subscriber.WithRelay(ctx, s)
}

// GetOffer implements subscriber.Relay.
func (s *RelayedShard) GetOffer() (*api.RelayOffer, *stripe.Table) {
	advertised := s.relay.options.AdvertisedAddress
	return &api.RelayOffer{
		Port: cmp.Or(uint32(advertised.Port()), uint32(s.relay.listener.Addr().(*net.TCPAddr).Port)), IpAddress: advertised.Addr().AsSlice(),
		RetentionBytes: uint64(s.relay.options.RetentionBytes), EgressBytesPerSecond: uint64(s.relay.options.EgressBytesPerSecond),
	}, &s.relay.tails.Stripes
}

// FollowShard relays a shard from its current head on, until ctx is cancelled or the shard's consumer
// stops. It waits while the shard is unreachable, and calls onFollowing once it has reached that head.
func (r *Relay) FollowShard(ctx context.Context, name entry.ShardName, onFollowing func()) error {
	shard := r.AddShard(name, nil)
	defer r.removeShard(shard)
	consumer, err := shard.openConsumer(ctx)
	for err != nil && retry.IsRetriable(entry.GetCode(err)) && wait.Sleep(ctx, startRetryDelay) {
		consumer, err = shard.openConsumer(ctx)
	}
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

func (s *RelayedShard) openConsumer(ctx context.Context) (*client.Consumer, error) {
	head, _, err := s.relay.client.GetHead(ctx, s.name, 0)
	if err != nil {
		return nil, err
	}
	return s.relay.client.NewConsumer(s.AttachTo(ctx), s.name, client.ConsumerOptions{From: head.Size})
}

// removeShard ends the shard's subscriptions and drops its content, which no further tombstone would reach.
func (r *Relay) removeShard(shard *RelayedShard) {
	r.mutex.Lock()
	delete(r.shards, shard.name)
	r.mutex.Unlock()
	r.tails.RemoveFeed(shard.feed)
	shard.chunks.clear()
	shard.readers.staleness.Close()
}

// DropContent drops the shard's pages and chunks. Call it when no further tombstone will reach them.
func (s *RelayedShard) DropContent() {
	if s != nil {
		s.feed.DropPages()
		s.chunks.clear()
	}
}

// PublishPages implements subscriber.Relay.
func (s *RelayedShard) PublishPages(state subscriber.ReaderState, pages []subscriber.RelayedPage, records []verifier.Record) {
	s.readers.state.Store(&state)
	hasTombstone := false
	for index := range records {
		if record := &records[index]; record.Entry.Kind == entry.KindTombstone {
			hasTombstone = true
			s.tombstonePosition.Store(max(s.tombstonePosition.Load(), record.Position))
		}
	}
	if hasTombstone {
		s.chunks.clear()
	}
	defer s.startLookaheadIfAging()
	ahead := &s.readers.lookahead
	ahead.mutex.Lock()
	defer ahead.mutex.Unlock()
	if ahead.hasErasedContent(records) {
		// The earlier pages may have content that a tombstone among these erases.
		s.feed.DropPages()
	} else {
		for _, page := range pages {
			if page.Compressed != nil {
				s.feed.PublishCompressedPage(page.Page, page.Compressed, hasTombstone)
			} else {
				s.feed.PublishPage(page.Page, hasTombstone)
			}
		}
	}
	if head, err := proof.ParseHead(pages[len(pages)-1].GetHead()); err == nil {
		s.feed.ObserveHead(head.Size)
	}
	s.readers.judgedPosition.Store(records[len(records)-1].Position)
	ahead.releaseReached(records[len(records)-1].Position)
}
