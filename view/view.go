package view

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/relay"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowfile"
	"github.com/ridgeway-exchange/chainlog/internal/staleness"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// Defaults of Options.
const (
	DefaultReadTimeout           = 10 * time.Second
	DefaultMinAttestationCount   = 2
	DefaultMaxReplayLength       = 2 << 20
	DefaultSaveBytesPerSecond    = 1 << 20
	DefaultSharedMemoryDirectory = rowfile.DefaultRoot
)

// Options configures a View. The zero value is valid.
type Options struct {
	// CacheDirectory, if set, keeps the view's state for its next start, and the chunks of the
	// restored snapshot for relaying. It holds event content. One View uses it at a time.
	CacheDirectory string
	// SharedMemoryDirectory is a tmpfs in which a view with a CacheDirectory keeps its rows, so that its next
	// process attaches to them, also after a kill. "" selects DefaultSharedMemoryDirectory.
	SharedMemoryDirectory string
	// SaveBytesPerSecond is the mean rate at which a view may copy each shard to CacheDirectory, for a start after a reboot.
	// 0 selects DefaultSaveBytesPerSecond, at which a large shard above 2,000 changes a second is not copied. 64 MiB/s
	// is enough for 40,000. That is not the default because it raised the latency on two cores; set it with a
	// spare core and disk. See journal/decisions/saved-state.md.
	SaveBytesPerSecond int64
	// Listener, a TCP listener if set, makes the view a relay of recent entries and snapshot chunks,
	// over TLS and for keys with the read permission. The View closes it.
	Listener net.Listener
	// AdvertisedAddress, IP:PORT or :PORT, is where other consumers reach Listener, as through a container's port mapping.
	// The defaults are the IP address from which the view connects to the replicas, and the port of Listener.
	AdvertisedAddress string
	// NewHandler, if set, returns a handler for other HTTP requests on Listener.
	NewHandler func(*View) http.Handler
	// EgressBytesPerSecond is about the most that the view relays of one shard. 0 selects 64 MiB/s.
	EgressBytesPerSecond int64
	// Relays are addresses of relays to read entries from before the replicas.
	Relays []string
	// FollowedCountries, such as "nl", makes the view add each further shard of those countries
	// once the client's key may read it. Reads of such a shard wait for that until their deadline.
	// A shard of those countries that stops for lack of the read permission starts again once the key has it.
	FollowedCountries []string

	// Attest makes the view upload and attest a snapshot at each checkpoint, in
	// every shard where the client's key holds a leaf grant with the attest permission.
	Attest bool
	// MinAttestationCount is the number of matching attestations, by distinct keys and subjects,
	// that a snapshot needs. 0 selects DefaultMinAttestationCount.
	MinAttestationCount int
	// MaxReplayLength is the longest shard, in entries, that the view replays when no
	// snapshot is usable. For a longer one it waits for attesters, unless it is one.
	// 0 selects DefaultMaxReplayLength.
	MaxReplayLength uint64
	// IgnoreSnapshots replays every shard from its genesis, so that the state depends
	// on no attester. It is off because the start time then grows with the history;
	// turn it on to audit attesters. See journal/decisions/snapshot-verification.md.
	IgnoreSnapshots bool

	// ReadTimeout bounds the wait of a read whose context has no deadline. 0 selects DefaultReadTimeout.
	ReadTimeout time.Duration
	// MaxStaleness is how long after a majority last confirmed a shard's state the view refuses its
	// reads. 0 selects the nodes' erasure deadline for the process's own reads, and one minute
	// for relaying and for CheckReadPermission.
	MaxStaleness time.Duration

	// OnReadable is called as soon as reads reflect a shard up to position. It
	// delays that shard's next entries, and so do the other callbacks.
	OnReadable func(shard entry.ShardName, position uint64)
	// OnSkip is called when Reduce fails for a new event. It must not keep event.
	// The view's own log omits err, which may quote a payload.
	OnSkip func(shard entry.ShardName, event *Event, err error)
	// OnAlarm is called, perhaps concurrently, for evidence that a replica, relay or
	// attester misbehaves. Every alarm is also logged.
	OnAlarm func(shard entry.ShardName, alarm *entry.Error)
	// Logger defaults to slog.Default.
	Logger *slog.Logger

	// removedKeysSealCount is removedkeys.Options.SealCount, for tests.
	removedKeysSealCount int
}

// View holds the rows of one Definition for one or more shards. It is safe for concurrent use.
type View struct {
	definition Definition
	options    Options
	shards     atomic.Pointer[shardSet]

	// relay is set if there is a Listener.
	relay *relay.Relay
	// client and staleness are nil for a log in memory.
	client    *client.Client
	staleness *staleness.Monitor

	cancel    context.CancelFunc
	group     sync.WaitGroup
	failures  failureList
	tasks     taskSet
	followers followerSet
	// unlockCache is set if there is a CacheDirectory.
	unlockCache func() error
}

// OpenSources is the part of [Open] that package viewtest shares. Applications cannot call it.
func OpenSources(definition Definition, sources map[entry.ShardName]viewsource.Source, options Options) (*View, error) {
	v, err := newView(definition, sources, options)
	if err != nil {
		return nil, err
	}
	v.startShards()
	return v, nil
}

func newView(definition Definition, sources map[entry.ShardName]viewsource.Source, options Options) (*View, error) {
	if err := definition.validateFields(); err != nil {
		return nil, err
	}
	if len(sources) == 0 {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "view %q has no shard; name at least one", definition.Name)
	}
	if options.MinAttestationCount < 0 || options.ReadTimeout < 0 {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "MinAttestationCount is %d and ReadTimeout is %s; neither may be negative", options.MinAttestationCount, options.ReadTimeout)
	}
	if options.SaveBytesPerSecond < 0 {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "SaveBytesPerSecond is %d; it must not be negative", options.SaveBytesPerSecond)
	}
	if err := staleness.ValidateLimit("MaxStaleness", options.MaxStaleness); err != nil {
		return nil, err
	}
	options.MinAttestationCount = cmp.Or(options.MinAttestationCount, DefaultMinAttestationCount)
	options.MaxReplayLength = cmp.Or(options.MaxReplayLength, DefaultMaxReplayLength)
	options.SaveBytesPerSecond = cmp.Or(options.SaveBytesPerSecond, DefaultSaveBytesPerSecond)
	options.SharedMemoryDirectory = cmp.Or(options.SharedMemoryDirectory, DefaultSharedMemoryDirectory)
	options.ReadTimeout = cmp.Or(options.ReadTimeout, DefaultReadTimeout)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	definition.Expiry = maps.Clone(definition.Expiry)
	options.FollowedCountries = slices.Clone(options.FollowedCountries)

	v := &View{definition: definition, options: options, failures: failureList{added: make(chan struct{})}}
	shards := map[entry.ShardName]*shardView{}
	for name, source := range sources {
		shards[name] = newShardView(v, name, source)
	}
	v.shards.Store(newShardSet(shards))
	if options.CacheDirectory != "" {
		if err := v.openCaches(); err != nil {
			return nil, err
		}
	}
	return v, nil
}

// startShards returns the context that Close cancels.
func (v *View) startShards() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	v.cancel = cancel
	for _, shard := range v.shards.Load().byName {
		v.group.Go(func() { shard.runLoop(ctx) })
	}
	return ctx
}

// ListShards returns the view's shards in ascending order.
func (v *View) ListShards() []entry.ShardName { return slices.Clone(v.shards.Load().names) }

// GetClient returns the client that was passed to Open, or nil for a view of package viewtest.
func (v *View) GetClient() *client.Client { return v.client }

// WaitUntilReady returns nil once every shard has caught up with a head taken
// after its start. It fails if ctx ends first, or a shard has stopped.
func (v *View) WaitUntilReady(ctx context.Context) error {
	shards := v.shards.Load()
	for _, name := range shards.names {
		if err := shards.byName[name].waitForPosition(ctx, 0); err != nil {
			return err
		}
	}
	return nil
}

// Close stops the view and frees its rows. Reads then fail with CodeClosed.
func (v *View) Close() error {
	v.cancel()
	v.tasks.stopAll()
	v.group.Wait()
	if v.unlockCache != nil {
		return v.unlockCache()
	}
	return nil
}
