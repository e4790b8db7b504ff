// Package logtest builds signed registries, shard logs and heads in memory, for tests. All keys,
// salts and timestamps are deterministic.
package logtest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// NewSigner returns the signer whose seed is the SHA-256 hash of name.
func NewSigner(name string) *entry.Signer {
	seed := sha256.Sum256([]byte(name))
	return entry.NewSigner(ed25519.NewKeyFromSeed(seed[:]))
}

// Country is a registry with 2-of-3 root keys, an administrator and nodes.
type Country struct {
	Code        string
	RootSigners []*entry.Signer
	Roots       entry.Roots
	// AdminSigner holds the creator's grant, with every permission, in each of the country's shards.
	AdminSigner *entry.Signer
	// NodeSigners[i] is the key of node number i+1, named CODE-NUMBER. These nodes form the first
	// replica set of each shard.
	NodeSigners []*entry.Signer
	// Registry is the registry's log. Its ID is the hash that a trust file pins.
	Registry *Log
	// ProvesFacts and HasHoldRule are set in the genesis of each shard that is created afterwards.
	ProvesFacts, HasHoldRule bool

	t           testutil.TB
	nodeNumbers []uint16
}

// NewCountry returns a country with one node for each address, or with three nodes at unresolvable
// addresses if none is given.
func NewCountry(t testutil.TB, code string, addresses ...string) *Country {
	t.Helper()
	return NewCountryAtLevel(t, entry.LatestFeatureLevel, code, addresses...)
}

// NewCountryAtLevel is NewCountry with the given feature level in place of the latest.
func NewCountryAtLevel(t testutil.TB, level entry.FeatureLevel, code string, addresses ...string) *Country {
	t.Helper()
	if len(addresses) == 0 {
		addresses = []string{"node1.invalid:7400", "node2.invalid:7400", "node3.invalid:7400"}
	}
	country := &Country{Code: code, AdminSigner: NewSigner(code + "-admin"), t: t}
	var rootKeys []entry.PublicKey
	for i := range 3 {
		signer := NewSigner(fmt.Sprintf("%s-root-%d", code, i+1))
		country.RootSigners, rootKeys = append(country.RootSigners, signer), append(rootKeys, signer.GetPublicKey())
	}
	country.Roots = entry.NewRoots(2, rootKeys...)
	var changes []entry.Change
	if level > entry.FeatureLevelInitial {
		changes = append(changes, entry.SetFeatureLevel{Level: level})
	}
	for i, address := range addresses {
		node, signer := NewNode(code, uint16(i+1), address)
		country.NodeSigners, country.nodeNumbers = append(country.NodeSigners, signer), append(country.nodeNumbers, node.Number)
		changes = append(changes, entry.PutNode{Node: node})
	}
	name := entry.GetRegistryName(code)
	changes = append(changes, entry.AddReplicaSet{Shard: name, Nodes: country.nodeNumbers, StartPosition: 1})
	country.Registry = newLog(country, name, changes)
	return country
}

// NewNode returns the description and key of a country's node, in a failure domain of its own.
func NewNode(code string, number uint16, address string) (entry.Node, *entry.Signer) {
	name := fmt.Sprintf("%s-%d", code, number)
	signer := NewSigner(name)
	return entry.Node{Number: number, Name: name, Address: address, PublicKey: signer.GetPublicKey(), FailureDomain: name}, signer
}

// CreateShard registers a shard and returns its log, which holds only the genesis.
func (c *Country) CreateShard(name entry.ShardName) *Log {
	c.t.Helper()
	log := newLog(c, name, nil)
	c.Configure(entry.CreateShard{Genesis: log.GetRecord(1).Data, Nodes: c.nodeNumbers})
	return log
}

// Configure appends valid changes to the registry as the administrator, and returns their position.
func (c *Country) Configure(changes ...entry.Change) uint64 {
	c.t.Helper()
	return c.Registry.Admin.Append(entry.Entry{Kind: entry.KindConfigure, Configure: &entry.Configure{Changes: changes}})
}

// GetRegistry returns the registry's current state.
func (c *Country) GetRegistry() *registry.State { return c.Registry.CopyVerifier().GetRegistry() }

// GetRegistryLog returns the registry's records and its head.
func (c *Country) GetRegistryLog() verifier.RegistryLog {
	head := c.Registry.GetHead()
	return verifier.RegistryLog{Records: c.Registry.ListRecords(1, head.Size), Head: head}
}

// NewLog returns the log of shard nl/rtm in a new country with three nodes.
func NewLog(t testutil.TB) *Log {
	t.Helper()
	return NewCountry(t, "nl").CreateShard("nl/rtm")
}
