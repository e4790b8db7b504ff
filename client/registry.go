package client

import (
	"bytes"
	"context"
	"crypto/x509"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Registry is a country's verified configuration: its nodes, shards and replica sets. It is
// immutable.
type Registry = verifier.Registry

// country keeps a verified copy of one registry current.
type country struct {
	cluster    *cluster
	name       entry.ShardName
	registryID entry.Hash
	seeds      []node
	locator    *transport.Locator
	// updateLock is a mutex with a timeout, which lets one goroutine fetch for all.
	updateLock chan struct{}
	current    atomic.Pointer[registrySnapshot]

	followOnce sync.Once
	// followed is closed once the Client does more than append.
	followed       chan struct{}
	checkRequested wait.Signal
}

// registrySnapshot is a registry up to a verified head. It is immutable.
type registrySnapshot struct {
	state         *Registry
	log           verifier.RegistryLog
	chainHashes   []entry.Hash
	verifierState []byte
	roots         entry.Roots
	authorities   *x509.CertPool
	locator       *transport.Locator
	// abandoned is the last copy that a recovery replaced, or nil.
	abandoned *registrySnapshot
}

// route is what the registry says about one shard.
type route struct {
	*registrySnapshot
	shard   entry.ShardName
	shardID entry.Hash
}

func newCountry(shared *cluster, code string, registryID entry.Hash, seeds []string) *country {
	c := &country{cluster: shared, name: entry.GetRegistryName(code), registryID: registryID, updateLock: make(chan struct{}, 1)}
	c.followed, c.checkRequested = make(chan struct{}), wait.NewSignal()
	c.locator = transport.NewLocator(seeds, func() []entry.Node { return c.current.Load().state.ListNodes() })
	for _, address := range seeds {
		c.seeds = append(c.seeds, newRegistrySource(entry.Node{Name: address, Address: address}))
	}
	return c
}

// GetRegistry returns a country's registry with every change that was acknowledged before the
// call. If the registry has no majority, it returns the latest copy that a node has; GetConfirmedRegistry fails instead.
func (c *Client) GetRegistry(ctx context.Context, country string) (*Registry, error) {
	snapshot, _, err := c.cluster.refreshRegistry(ctx, country)
	if err != nil {
		return nil, err
	}
	return snapshot.state, nil
}

// GetCachedRegistry returns the Client's copy of a registry, which it updates in the background.
// Only the first call for a country waits for the network.
func (c *Client) GetCachedRegistry(ctx context.Context, country string) (*Registry, error) {
	snapshot, err := c.cluster.getRegistry(ctx, country, 0)
	if err != nil {
		return nil, err
	}
	return snapshot.state, nil
}

// GetRegistryLog returns the records and head behind GetCachedRegistry, for an offline verifier.
// The caller must not modify them.
func (c *Client) GetRegistryLog(ctx context.Context, country string) (verifier.RegistryLog, error) {
	snapshot, err := c.cluster.getRegistry(ctx, country, 0)
	if err != nil {
		return verifier.RegistryLog{}, err
	}
	return snapshot.log, nil
}

// GetShardID returns the ID of a registered shard, which key hashes and signatures depend on.
func (c *Client) GetShardID(ctx context.Context, shard entry.ShardName) (entry.Hash, error) {
	route, err := c.cluster.resolveShard(ctx, shard)
	return route.shardID, err
}

func (c *cluster) resolveShard(ctx context.Context, name entry.ShardName) (route, error) {
	c.followRegistry(ctx, name.GetCountry())
	return c.resolveForAppends(ctx, name)
}

// resolveForAppends is resolveShard without the start of long polls, so the route may be registrySourcePeriod old.
func (c *cluster) resolveForAppends(ctx context.Context, name entry.ShardName) (route, error) {
	if !name.IsValid() {
		return route{}, entry.Errorf(entry.CodeInvalidArgument, "shard name %.80q is not canonical; convert it with entry.ParseShardName", name)
	}
	snapshot, err := c.confirmRegistry(ctx, name.GetCountry(), func(state *Registry) bool {
		_, found := state.GetShard(name)
		return found
	})
	if entry.GetCode(err) == entry.CodeNoQuorum {
		return route{}, entry.Errorf(entry.CodeNoQuorum, "it is unknown whether shard %s exists: %s", name, entry.AsError(err).Message)
	}
	if err != nil {
		return route{}, err
	}
	shard, found := snapshot.state.GetShard(name)
	if !found {
		return route{}, entry.Errorf(entry.CodeUnknownShard, "country %s has no shard %s; 'chainlog status' lists the shards", name.GetCountry(), name)
	}
	return route{registrySnapshot: snapshot, shard: name, shardID: shard.ID}, nil
}

// getRegistry returns a copy of a country's registry that reaches minPosition, and follows it from then on.
func (c *cluster) getRegistry(ctx context.Context, code string, minPosition uint64) (*registrySnapshot, error) {
	c.followRegistry(ctx, code)
	return c.loadRegistry(ctx, code, minPosition)
}

// loadRegistry is getRegistry without the start of long polls.
func (c *cluster) loadRegistry(ctx context.Context, code string, minPosition uint64) (*registrySnapshot, error) {
	country := c.countries[code]
	if country == nil {
		return nil, entry.Errorf(entry.CodeUnknownCountry,
			"country %.80q needs an entry in the trust file and seeds in the configuration; the known countries are %q", code, c.root.ListCountries())
	}
	if snapshot := country.current.Load(); snapshot.reaches(minPosition) {
		return snapshot, nil
	}
	ctx, cancel := c.root.withTimeout(ctx)
	defer cancel()
	select {
	case country.updateLock <- struct{}{}:
		defer func() { <-country.updateLock }()
	case <-ctx.Done():
		return nil, entry.Errorf(entry.CodeUnavailable, "no node has supplied registry %s: %v", country.name, context.Cause(ctx))
	}
	if snapshot := country.current.Load(); !snapshot.reaches(minPosition) {
		sources := country.listSources()
		var requests map[string]*headRequest
		if snapshot == nil {
			requests = country.requestHeads(sources[min(1, len(sources)):])
		}
		address, err := callNodes(ctx, c.root, country.name, sources, func(ctx context.Context, endpoint Endpoint) (string, error) {
			return endpoint.Node.Address, country.updateFrom(ctx, endpoint, minPosition)
		})
		if err != nil {
			return nil, err
		}
		if snapshot == nil {
			// Calls to single nodes have short timeouts, which a first lookup could exceed.
			var addresses []string
			for _, registered := range country.current.Load().state.ListNodes() {
				addresses = append(addresses, registered.Address)
			}
			transport.ResolveNames(ctx, addresses)
			// The seed that answered first may be cut off from its cluster.
			ctx, cancel := context.WithTimeout(ctx, retry.HedgeDelay)
			defer cancel()
			country.checkAllSources(ctx, slices.DeleteFunc(slices.Clone(country.seeds), func(seed node) bool { return seed.Address == address }), requests)
		}
	}
	return country.current.Load(), nil
}

func (s *registrySnapshot) reaches(position uint64) bool {
	return s != nil && s.log.Head.Size >= position
}

// newRegistrySource does not authenticate the server. The registry is public and verifies itself,
// and an old copy may list only CAs and node keys that have since been replaced.
func newRegistrySource(server entry.Node) node {
	return node{Node: server, target: transport.Target{Address: server.Address, Unauthenticated: true}}
}

// listSources returns the registered nodes, which all serve the registry, and then the other seeds.
func (c *country) listSources() []node {
	var sources []node
	if snapshot := c.current.Load(); snapshot != nil {
		for _, registered := range snapshot.state.ListNodes() {
			sources = append(sources, newRegistrySource(registered))
		}
		shuffleNodes(sources)
	}
	for _, seed := range shuffleNodes(slices.Clone(c.seeds)) {
		if !slices.ContainsFunc(sources, func(source node) bool { return source.Address == seed.Address }) {
			sources = append(sources, seed)
		}
	}
	return sources
}

// updateFrom extends the copy with endpoint's entries, once they reach minPosition.
func (c *country) updateFrom(ctx context.Context, endpoint Endpoint, minPosition uint64) error {
	base := c.current.Load()
	// The background update can overtake a caller, whose read would then wait for a further entry.
	if base.reaches(minPosition) {
		return nil
	}
	from := uint64(entry.GenesisPosition)
	if base != nil {
		from = base.log.Head.Size + 1
	}
	service := endpoint.newReadService()
	response, err := service.Read(ctx, connect.NewRequest(&api.ReadRequest{Shard: string(c.name), FromPosition: from, MinPosition: minPosition}))
	if err != nil {
		return err
	}
	firstPage, err := transport.DecodePage(response.Msg.GetPage())
	if err != nil {
		return err
	}
	readPage := func(ctx context.Context, from, to uint64, accept func(batch.Page) error) error {
		if from == firstPage.FirstPosition {
			return accept(firstPage)
		}
		return transport.NewPageSource(service, c.name)(ctx, from, to, accept)
	}
	return c.extendToHead(ctx, endpoint, base, firstPage.Head, readPage)
}

// extendToHead applies the entries of readPage after base, which may be nil, up to head.
func (c *country) extendToHead(ctx context.Context, endpoint Endpoint, base *registrySnapshot, head proof.Head, readPage batch.PageSource) (err error) {
	// Restoring verifies every shard's genesis, so a poll without new entries must end before it.
	replay := verifier.New(c.registryID)
	if base != nil {
		if replay, err = verifier.Restore(base.verifierState); err != nil {
			return err
		}
	}
	if expected := proof.FormatOrigin(c.name, c.registryID); head.Origin != expected {
		return entry.Errorf(entry.CodeInvalidHead, "%s serves registry %.200q, but the trust file pins %q; it belongs to another or a recreated cluster",
			endpoint.Node.Address, head.Origin, expected)
	}
	batches, err := batch.Reader{ShardID: c.registryID, Source: readPage}.ReadRegistry(ctx, replay, head, c.cluster.trustedSets)
	if base != nil && entry.GetCode(err).IsIntegrityFailure() {
		return c.replaceFrom(ctx, endpoint, base, head)
	}
	if err != nil {
		return err
	}
	snapshot := newRegistrySnapshot(base, replay, head)
	if base != nil {
		snapshot.log.Records, snapshot.chainHashes, snapshot.abandoned = slices.Clip(base.log.Records), slices.Clip(base.chainHashes), base.abandoned
	}
	snapshot.appendRecords(batches)
	c.publish(snapshot, endpoint)
	return nil
}

// appendRecords must precede publish.
func (s *registrySnapshot) appendRecords(batches []batch.Verified) {
	for _, verified := range batches {
		for _, record := range verified.GetRecords() {
			s.log.Records, s.chainHashes = append(s.log.Records, record.Record), append(s.chainHashes, record.ChainHash)
		}
	}
}

// newRegistrySnapshot returns a snapshot without records.
func newRegistrySnapshot(base *registrySnapshot, replay *verifier.Verifier, head proof.Head) *registrySnapshot {
	state := replay.GetRegistry()
	rootGrant, _ := replay.GetGrant(entry.RootGrant)
	snapshot := &registrySnapshot{state: state, log: verifier.RegistryLog{Head: head}, verifierState: replay.EncodeState(), roots: rootGrant.Roots}
	if base != nil && slices.EqualFunc(base.state.ListCAs(), state.ListCAs(), bytes.Equal) {
		// Connections are pooled by target, so an unchanged pool keeps them open.
		snapshot.authorities = base.authorities
	} else if len(state.ListCAs()) > 0 {
		snapshot.authorities = transport.NewAuthorityPool(state.ListCAs())
	}
	return snapshot
}

// publish installs snapshot, which source supplied, unless a concurrent update got further.
func (c *country) publish(snapshot *registrySnapshot, source Endpoint) {
	snapshot.locator = c.locator
	for current := c.current.Load(); current.isBefore(snapshot); current = c.current.Load() {
		switch {
		case !c.current.CompareAndSwap(current, snapshot):
		case current == nil:
			go c.keepCurrent(source)
		case snapshot.abandoned != current.abandoned:
			c.cluster.dropLostShards(current.state, snapshot.state)
		}
	}
}

func (s *registrySnapshot) convertNode(registered entry.Node) node {
	return node{Node: registered, target: transport.Target{Address: registered.Address, PublicKey: registered.PublicKey, Authorities: s.authorities, Locator: s.locator}}
}

func (s *registrySnapshot) convertNodes(registered []entry.Node) []node {
	nodes := make([]node, len(registered))
	for i := range registered {
		nodes[i] = s.convertNode(registered[i])
	}
	return nodes
}

func (r route) listReplicas() []node { return r.convertNodes(r.state.ListReplicaNodes(r.shard)) }

func shuffleNodes(nodes []node) []node {
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}
