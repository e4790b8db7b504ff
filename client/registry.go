package client

import (
	"bytes"
	"context"
	"crypto/x509"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// registryPollTimeout bounds one long poll for the next registry entry. Each goes to a random
	// node, so a node that withholds entries delays them by about this long.
	registryPollTimeout = 10 * time.Second
	// registryPollInterval is the pause between two long polls.
	registryPollInterval = 200 * time.Millisecond
	// maxRegistryBytes bounds what one update accepts before a head is verified.
	maxRegistryBytes = 256 << 20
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
	// updateLock is a mutex with a timeout, which lets one goroutine fetch for all.
	updateLock chan struct{}
	current    atomic.Pointer[registrySnapshot]
}

// registrySnapshot is a registry up to a verified head. It is immutable.
type registrySnapshot struct {
	state         *Registry
	log           verifier.RegistryLog
	verifierState []byte
	roots         entry.Roots
	authorities   *x509.CertPool
}

// route is what the registry says about one shard.
type route struct {
	*registrySnapshot
	shard   entry.ShardName
	shardID entry.Hash
}

func newCountry(shared *cluster, code string, registryID entry.Hash, seeds []string) *country {
	c := &country{cluster: shared, name: entry.GetRegistryName(code), registryID: registryID, updateLock: make(chan struct{}, 1)}
	for _, address := range seeds {
		c.seeds = append(c.seeds, node{Node: entry.Node{Name: address, Address: address}, target: transport.Target{Address: address, Unauthenticated: true}})
	}
	return c
}

// GetRegistry returns a country's registry with every change that was acknowledged before the
// call. If the registry has no majority, it returns the latest copy that a node has.
func (c *Client) GetRegistry(ctx context.Context, country string) (*Registry, error) {
	snapshot, err := c.cluster.refreshRegistry(ctx, country)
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
	if !name.IsValid() {
		return route{}, entry.Errorf(entry.CodeInvalidArgument, "shard name %.80q is not canonical; convert it with entry.ParseShardName", name)
	}
	snapshot, err := c.getRegistry(ctx, name.GetCountry(), 0)
	if err != nil {
		return route{}, err
	}
	shard, found := snapshot.state.GetShard(name)
	if !found {
		if snapshot, err = c.refreshRegistry(ctx, name.GetCountry()); err != nil {
			return route{}, err
		}
		if shard, found = snapshot.state.GetShard(name); !found {
			return route{}, entry.Errorf(entry.CodeUnknownShard, "country %s has no shard %s; 'chainlog status' lists the shards", name.GetCountry(), name)
		}
	}
	return route{registrySnapshot: snapshot, shard: name, shardID: shard.ID}, nil
}

func (c *cluster) refreshRegistry(ctx context.Context, code string) (*registrySnapshot, error) {
	head, _, err := c.root.GetHead(ctx, entry.GetRegistryName(code), 0)
	if err != nil {
		// The registry's replicas are unreachable, which must not block the other shards.
		if country := c.countries[code]; country != nil && country.current.Load() != nil && isRetriable(entry.GetCode(err)) {
			return country.current.Load(), nil
		}
		return nil, err
	}
	return c.getRegistry(ctx, code, head.Size)
}

// getRegistry returns a copy of a country's registry that reaches minPosition.
func (c *cluster) getRegistry(ctx context.Context, code string, minPosition uint64) (*registrySnapshot, error) {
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
		_, err := callNodes(ctx, c.root, country.name, country.listSources(), func(ctx context.Context, endpoint Endpoint) (struct{}, error) {
			return struct{}{}, country.updateFrom(ctx, endpoint, minPosition)
		})
		if err != nil {
			return nil, err
		}
	}
	return country.current.Load(), nil
}

func (s *registrySnapshot) reaches(position uint64) bool {
	return s != nil && s.log.Head.Size >= position
}

// listSources returns the registered nodes, which all serve the registry, and then the other seeds.
func (c *country) listSources() []node {
	var sources []node
	if snapshot := c.current.Load(); snapshot != nil {
		sources = shuffleNodes(snapshot.convertNodes(snapshot.state.ListNodes()))
	}
	for _, seed := range shuffleNodes(slices.Clone(c.seeds)) {
		if !slices.ContainsFunc(sources, func(source node) bool { return source.Address == seed.Address }) {
			sources = append(sources, seed)
		}
	}
	return sources
}

// followRegistry applies each new registry entry until the Client is closed.
func (c *country) followRegistry() {
	root := c.cluster.root
	for wait.Sleep(root.ctx, registryPollInterval) {
		sources := c.listSources()
		ctx, cancel := context.WithTimeout(root.ctx, registryPollTimeout)
		source := sources[rand.N(len(sources))]
		err := c.updateFrom(ctx, root.endpoints.getEndpoint(source), c.current.Load().log.Head.Size+1)
		cancel()
		if err != nil && entry.GetCode(err).IsIntegrityFailure() {
			c.cluster.logger.Warn("a node served a registry that does not verify", "registry", c.name, "node", source.Name, "error", err)
			wait.Sleep(root.ctx, registryPollTimeout)
		}
	}
}

// updateFrom extends the copy with endpoint's entries, once they reach minPosition.
func (c *country) updateFrom(ctx context.Context, endpoint Endpoint, minPosition uint64) error {
	base := c.current.Load()
	// The background update can overtake a caller, whose read would then wait for a further entry.
	if base.reaches(minPosition) {
		return nil
	}
	replay, log := verifier.New(c.registryID), verifier.RegistryLog{}
	if base != nil {
		var err error
		if replay, err = verifier.Restore(base.verifierState); err != nil {
			return err
		}
		log.Records = slices.Clip(base.log.Records)
	}
	// The head is judged by the replica set that the entries produce, so all of them come first.
	for receivedBytes := 0; log.Head.Size == 0 || replay.GetPosition() < log.Head.Size; {
		response, err := endpoint.newReadService().Read(ctx, connect.NewRequest(&api.ReadRequest{
			Shard: string(c.name), FromPosition: replay.GetPosition() + 1, MinPosition: minPosition,
		}))
		if err != nil {
			return err
		}
		page := response.Msg.GetPage()
		if log.Head, err = proof.ParseHead(page.GetHead()); err != nil {
			return err
		}
		if expected := proof.FormatOrigin(c.name, c.registryID); log.Head.Origin != expected {
			return entry.Errorf(entry.CodeInvalidHead, "%s serves registry %.200q, but the trust file pins %q; it belongs to another or a recreated cluster",
				endpoint.Node.Address, log.Head.Origin, expected)
		}
		records, err := entry.DecodeRecords(replay.GetPosition()+1, page.GetRecords())
		if receivedBytes += len(page.GetRecords()); err != nil || len(records) == 0 || receivedBytes > maxRegistryBytes {
			return entry.Errorf(entry.CodeUnavailable, "%s sent no usable page of %s from position %d", endpoint.Node.Address, c.name, replay.GetPosition()+1)
		}
		prepared := verifier.PrepareRecords(c.registryID, records)
		for i := range records {
			replay.Apply(&prepared[i], records[i].Timestamp)
		}
		log.Records = append(log.Records, records...)
	}
	snapshot, err := newRegistrySnapshot(base, replay, log)
	if err == nil {
		c.publish(snapshot)
	}
	return err
}

func newRegistrySnapshot(base *registrySnapshot, replay *verifier.Verifier, log verifier.RegistryLog) (*registrySnapshot, error) {
	chain, state := replay.GetChain(), replay.GetRegistry()
	if state == nil {
		return nil, entry.Errorf(entry.CodeChainMismatch, "the first record is not the genesis of registry %s", replay.GetShardID())
	}
	if err := chain.CheckHead(log.Head, nil); err != nil {
		return nil, err
	}
	if err := state.VerifyHead(state.GetName(), log.Head); err != nil {
		return nil, err
	}
	rootGrant, _ := replay.GetGrant(entry.RootGrant)
	snapshot := &registrySnapshot{state: state, log: log, verifierState: replay.EncodeState(), roots: rootGrant.Roots}
	if base != nil && slices.EqualFunc(base.state.ListCAs(), state.ListCAs(), bytes.Equal) {
		// Connections are pooled by target, so an unchanged pool keeps them open.
		snapshot.authorities = base.authorities
	} else if len(state.ListCAs()) > 0 {
		snapshot.authorities = x509.NewCertPool()
		for _, encoded := range state.ListCAs() {
			// A certificate that does not parse authorizes no node.
			if certificate, err := x509.ParseCertificate(encoded); err == nil {
				snapshot.authorities.AddCert(certificate)
			}
		}
	}
	return snapshot, nil
}

// publish installs snapshot unless a concurrent update got further.
func (c *country) publish(snapshot *registrySnapshot) {
	for current := c.current.Load(); !current.reaches(snapshot.log.Head.Size); current = c.current.Load() {
		if c.current.CompareAndSwap(current, snapshot) && current == nil {
			go c.followRegistry()
		}
	}
}

func (s *registrySnapshot) convertNode(registered entry.Node) node {
	return node{Node: registered, target: transport.Target{Address: registered.Address, PublicKey: registered.PublicKey, Authorities: s.authorities}}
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
