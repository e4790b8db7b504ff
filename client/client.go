// Package client appends to and reads from a chainlog cluster.
//
// A Client finds shards through each country's registry, which it verifies against a trust file.
// A Writer appends signed entries exactly once, and a Consumer returns a shard's entries in order
// after verifying their hashes, signatures and authority. Every error is an *entry.Error, whose
// code entry.GetCode returns.
//
// A call whose context has no deadline is bounded by Options.Timeout, and retries within it.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// DefaultTimeout is the default of Options.Timeout.
const DefaultTimeout = 10 * time.Second

// Options configures a Client.
type Options struct {
	// Trust pins each country's registry. It is required.
	Trust *Trust
	// Seeds maps a country code to the addresses from which its registry is first fetched.
	Seeds map[string][]string
	// Signer signs entries and authenticates connections. By default it is a new key without
	// grants, which can read only public data: registries, heads and status.
	Signer *entry.Signer
	// Pins limit the grants under which their keys sign.
	Pins []Pin
	// Certificate replaces the self-signed TLS certificate of Signer. Nodes set it.
	Certificate *tls.Certificate
	// Timeout bounds one append, and one call whose context has no deadline, unless its records are still arriving.
	Timeout time.Duration
	// Logger receives alarms and changes of source. The default is slog.Default().
	Logger *slog.Logger
}

// Client is one key's access to a cluster. It is safe for concurrent use.
type Client struct {
	cluster      *cluster
	signer       *entry.Signer
	certificate  *tls.Certificate
	endpoints    endpointPool
	requestLimit requestLimit
	ctx          context.Context
	cancel       context.CancelCauseFunc
}

// cluster is the state that a Client shares with those derived from it.
type cluster struct {
	// root makes the calls that need no permission, and its context ends the background work.
	root      *Client
	timeout   time.Duration
	logger    *slog.Logger
	countries map[string]*country
	pins      []Pin
	// trustedSets is Trust.ReplicaSets.
	trustedSets []entry.Hash
	// leaderLookupTimeout bounds the call that lets a new Consumer prefer followers.
	leaderLookupTimeout time.Duration

	mutex  sync.Mutex // guards shards
	shards map[entry.ShardName]*sharedShard
}

// sharedShard is what all Writers and Consumers of a cluster know about one shard.
type sharedShard struct {
	name entry.ShardName
	// hasWriter is set once a Writer has chosen a replica.
	hasWriter     atomic.Bool
	verifiedHeads headCache
	// hasNoPredecessor is set once ResolveCondition has found that no country's shard took the shard's earlier events.
	hasNoPredecessor atomic.Bool
	// isOpen is set once a replica has shown that the shard is not a pending port.
	isOpen atomic.Bool
	// streamPools maps a grant's position to its *streamPool.
	streamPools sync.Map
	// rejectedTombstones holds the positions of the tombstones that a Consumer found invalid.
	rejectedTombstones sync.Map
}

// LoadOptions reads the trust file and the key file that config names.
func LoadOptions(config *Config) (Options, error) {
	options := Options{Seeds: map[string][]string{}, Pins: config.Pins}
	for code, country := range config.Countries {
		options.Seeds[code] = country.Seeds
	}
	var err error
	if options.Trust, err = LoadTrust(config.TrustFile); err == nil && config.KeyFile != "" {
		options.Signer, err = LoadKey(config.KeyFile)
	}
	return options, err
}

// Open returns a Client with the options that LoadOptions reads.
func Open(config *Config) (*Client, error) {
	options, err := LoadOptions(config)
	if err != nil {
		return nil, err
	}
	return New(options)
}

// New returns a Client. It connects to a country on first use; Close releases it.
func New(options Options) (*Client, error) {
	if options.Trust == nil || options.Timeout < 0 {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "Options.Trust is required, and Options.Timeout (%s) must not be negative", options.Timeout)
	}
	if err := checkPins(options.Pins); err != nil {
		return nil, err
	}
	shared := &cluster{
		pins:    slices.Clone(options.Pins),
		timeout: cmp.Or(options.Timeout, DefaultTimeout), logger: cmp.Or(options.Logger, slog.Default()), trustedSets: slices.Clone(options.Trust.ReplicaSets),
		countries: map[string]*country{}, shards: map[entry.ShardName]*sharedShard{}, leaderLookupTimeout: defaultLeaderLookupTimeout,
	}
	for code, registryID := range options.Trust.Countries {
		if seeds := options.Seeds[code]; len(seeds) > 0 {
			shared.countries[code] = newCountry(shared, code, registryID, seeds)
		}
	}
	if options.Signer == nil {
		options.Signer = entry.GenerateSigner()
	}
	var err error
	shared.root, err = newClient(context.Background(), shared, options.Signer, options.Certificate)
	return shared.root, err
}

func newClient(ctx context.Context, shared *cluster, signer *entry.Signer, certificate *tls.Certificate) (*Client, error) {
	if certificate == nil {
		var err error
		if certificate, err = transport.NewCertificate(signer.GetCryptoSigner()); err != nil {
			return nil, entry.AsError(err)
		}
	}
	c := &Client{cluster: shared, signer: signer, certificate: certificate, endpoints: endpointPool{certificate: certificate}}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	return c, nil
}

// WithKey returns a Client for another key. It shares c's registries and verified heads, so
// one process can hold thousands. Closing c also ends the result's Writers and Consumers.
func (c *Client) WithKey(signer *entry.Signer) (*Client, error) {
	return newClient(c.ctx, c.cluster, signer, nil)
}

// Close ends the Client's calls, Writers and Consumers, and releases its connections.
func (c *Client) Close() {
	c.cancel(entry.Errorf(entry.CodeClosed, "the client is closed"))
	c.endpoints.closeConnections()
}

// GetSigner returns the Client's key.
func (c *Client) GetSigner() *entry.Signer { return c.signer }

// GetCertificate returns the certificate that the Client presents in TLS handshakes.
func (c *Client) GetCertificate() *tls.Certificate { return c.certificate }

// ListCountries returns the codes of the countries that have a trust anchor and seeds, sorted.
func (c *Client) ListCountries() []string { return slices.Sorted(maps.Keys(c.cluster.countries)) }

// ResolveShards returns the registered shards that pattern names: one shard in any spelling that
// entry.ParseShardName accepts, or "nl/*" for every shard of a country except its registry.
// A wildcard fails with entry.CodeNoQuorum unless a majority of the registry confirms the list.
func (c *Client) ResolveShards(ctx context.Context, pattern string) ([]entry.ShardName, error) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	code, isWildcard := strings.CutSuffix(pattern, "/*")
	if !isWildcard {
		name, err := entry.ParseShardName(pattern)
		if err == nil {
			_, err = c.cluster.resolveShard(ctx, name)
		}
		if err != nil {
			return nil, err
		}
		return []entry.ShardName{name}, nil
	}
	state, err := c.GetConfirmedRegistry(ctx, strings.ToLower(code))
	if entry.GetCode(err) == entry.CodeNoQuorum {
		return nil, entry.Errorf(entry.CodeNoQuorum, "%s may have shards that no reachable node knows: %s, or name the shards", pattern, entry.AsError(err).Message)
	}
	if err != nil {
		return nil, err
	}
	return state.ListDataShards(), nil
}

// withTimeout returns a context that also ends when c is closed, and that has the default timeout
// if ctx has no deadline.
func (c *Client) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return c.withDefaultTimeout(ctx, c.cluster.timeout)
}

func (c *Client) withDefaultTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = time.Now().Add(timeout)
	}
	return joinContexts(ctx, c.ctx, deadline)
}

// joinContexts returns a context that ends with ctx, with other, or at deadline.
func joinContexts(ctx, other context.Context, deadline time.Time) (context.Context, context.CancelFunc) {
	ctx, cancelCause := context.WithCancelCause(ctx)
	stop := context.AfterFunc(other, func() { cancelCause(context.Cause(other)) })
	ctx, cancel := context.WithDeadline(ctx, deadline)
	return ctx, func() {
		stop()
		cancel()
		cancelCause(nil)
	}
}

func (c *cluster) getShard(name entry.ShardName) *sharedShard {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.shards[name] == nil {
		c.shards[name] = &sharedShard{name: name}
	}
	return c.shards[name]
}
