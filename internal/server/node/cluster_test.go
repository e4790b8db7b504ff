package node

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const (
	testShard entry.ShardName = "nl/rtm"
	// waitTimeout only ends a test that would hang.
	waitTimeout = 60 * time.Second
)

// cluster is one country whose nodes run in the test's process.
type cluster struct {
	t         *testing.T
	directory string
	configure func(*Config)
	admin     *entry.Signer
	roots     entry.Roots
	caSigner  *entry.Signer
	ca        *x509.Certificate
	genesis   []byte
	// markerDirectories are deleted after the nodes have stopped.
	markerDirectories []string
	// writers holds the administrator's writer for each shard.
	writers map[entry.ShardName]*testWriter

	// mutex guards nodes and their running fields, which writers read from other goroutines.
	mutex sync.Mutex
	nodes []*testNode
}

// testNode is a node's identity and configuration, and its process while it runs.
type testNode struct {
	entry.Node
	signer  *entry.Signer
	config  Config
	running *Node
	cancel  context.CancelFunc
}

func requireValue[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		testutil.RequireNoError(t, err)
		return value
	}
}

// waitUntil polls check until it returns nil.
func waitUntil(t *testing.T, description string, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(5 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s: %v", description, err)
		}
	}
}

// startCluster starts nodeCount nodes that all hold the registry and testShard. configure may be nil.
func startCluster(t *testing.T, nodeCount int, configure func(*Config)) *cluster {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := &cluster{
		t: t, directory: t.TempDir(), configure: configure, admin: entry.GenerateSigner(), caSigner: entry.GenerateSigner(),
		roots: entry.NewRoots(1, entry.GenerateSigner().GetPublicKey()), writers: map[entry.ShardName]*testWriter{},
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "test CA"}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(10, 0, 0),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	key := c.caSigner.GetPrivateKey()
	c.ca = requireValue(x509.ParseCertificate(requireValue(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))(t)))(t)

	changes := []entry.Change{entry.AddCA{Certificate: c.ca.Raw}}
	var numbers []uint16
	for range nodeCount {
		node := c.createNode()
		changes, numbers = append(changes, entry.PutNode{Node: node.Node}), append(numbers, node.Number)
	}
	changes = append(changes, entry.SetFeatureLevel{Level: entry.LatestFeatureLevel}, entry.AddReplicaSet{Shard: "nl/_registry", Nodes: numbers, StartPosition: 1},
		entry.CreateShard{Genesis: c.buildGenesis(testShard, nil), Nodes: numbers})
	c.genesis = c.buildGenesis("nl/_registry", changes)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(c.directory, "genesis"), c.genesis, 0o600))
	t.Cleanup(func() {
		c.stopNodes(c.listRunning()...)
		for _, directory := range c.markerDirectories {
			testutil.RequireNoError(t, os.RemoveAll(directory))
		}
	})
	for _, node := range c.nodes {
		testutil.RequireNoError(t, Bootstrap(node.config))
	}
	c.startNodes(c.nodes...)
	c.waitUntilReady()
	return c
}

func (c *cluster) buildGenesis(name entry.ShardName, changes []entry.Change) []byte {
	genesis, shardID, err := entry.BuildGenesis(entry.Genesis{
		Name: name, Roots: c.roots, Changes: changes, Creator: entry.Grant{Subject: "admin", Permissions: entry.AllPermissions, Depth: 8}, ProvesFacts: true,
	}, c.admin)
	testutil.RequireNoError(c.t, err)
	c.writers[name] = &testWriter{cluster: c, shard: name, shardID: shardID, signer: c.admin, grant: entry.GenesisPosition}
	return genesis
}

// reserveAddress returns a loopback address whose port the kernel will not assign to an outgoing
// connection while its node is stopped, because those use 127.0.0.1.
func reserveAddress(t *testing.T) string {
	var host [3]byte
	rand.Read(host[:])
	listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+host[0]%254, host[1], 1+host[2]%254))
	testutil.RequireNoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

// createNode writes the files of a new node, and neither registers nor starts it.
func (c *cluster) createNode() *testNode {
	description, signer := logtest.NewNode("nl", uint16(len(c.nodes)+1), reserveAddress(c.t))
	directory := filepath.Join(c.directory, description.Name)
	markerDirectory := requireValue(os.MkdirTemp(DefaultMarkerDirectory, "chainlog-test-"))(c.t)
	c.markerDirectories = append(c.markerDirectories, markerDirectory)
	node := &testNode{Node: description, signer: signer, config: Config{
		Version: ConfigVersion, Name: description.Name, ListenAddress: description.Address, MonitoringAddress: reserveAddress(c.t),
		DataDirectory: filepath.Join(directory, "data"), MarkerDirectory: markerDirectory,
		KeyFile: filepath.Join(directory, "key.pem"), CertificateFile: filepath.Join(directory, "certificate.pem"),
		RegistryGenesisFile: filepath.Join(c.directory, "genesis"), ReserveBytes: 1,
	}}
	if c.configure != nil {
		c.configure(&node.config)
	}
	testutil.RequireNoError(c.t, os.MkdirAll(directory, 0o700))
	key := requireValue(x509.MarshalPKCS8PrivateKey(signer.GetPrivateKey()))(c.t)
	testutil.RequireNoError(c.t, os.WriteFile(node.config.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	c.issueCertificate(node, time.Now().AddDate(1, 0, 0))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes = append(c.nodes, node)
	return node
}

func (c *cluster) issueCertificate(node *testNode, expiry time.Time) {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: node.Name}, NotBefore: time.Now().Add(-time.Hour), NotAfter: expiry}
	encoded := requireValue(x509.CreateCertificate(rand.Reader, template, c.ca, node.signer.GetPrivateKey().Public(), c.caSigner.GetPrivateKey()))(c.t)
	testutil.RequireNoError(c.t, os.WriteFile(node.config.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
}

func (c *cluster) startNodes(nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		ctx, cancel := context.WithCancel(context.Background())
		running, err := Start(ctx, node.config, slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", node.Name))
		if err != nil {
			cancel()
			c.t.Fatal(err)
		}
		c.mutex.Lock()
		node.running, node.cancel = running, cancel
		c.mutex.Unlock()
	}
}

func (c *cluster) stopNodes(nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		node.cancel()
	}
	for _, node := range nodes {
		if err := node.running.Wait(); err != nil {
			c.t.Errorf("node %s stopped with %v", node.Name, err)
		}
		c.mutex.Lock()
		node.running = nil
		c.mutex.Unlock()
	}
}

func (c *cluster) listRunning() (nodes []*testNode) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.nodes {
		if node.running != nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (c *cluster) waitUntilReady() {
	c.t.Helper()
	for _, node := range c.listRunning() {
		waitUntil(c.t, "node "+node.Name+" is ready", node.running.checkReadiness)
	}
}

// getStatus returns the status of a running node's replica, or nil.
func (n *testNode) getStatus(name entry.ShardName) *api.ShardStatus {
	if hosted := n.running.shards.Load().byName[name]; hosted != nil {
		return hosted.GetStatus()
	}
	return nil
}

func (n *testNode) waitForStatus(t *testing.T, description string, condition func(*api.ShardStatus) bool) {
	t.Helper()
	waitUntil(t, "node "+n.Name+" "+description, func() error {
		if status := n.getStatus(testShard); !condition(status) {
			return fmt.Errorf("status is %v", status)
		}
		return nil
	})
}

// findLeader waits until a node leads the shard, and makes it the preferred leader so that it stays.
func (c *cluster) findLeader() (leader *testNode, followers []*testNode) {
	c.t.Helper()
	waitUntil(c.t, "a node leads "+string(testShard), func() error {
		leader, followers = nil, nil
		for _, node := range c.listRunning() {
			if status := node.getStatus(testShard); status.GetState() == "leader" && leader == nil {
				leader = node
			} else if status != nil {
				followers = append(followers, node)
			}
		}
		if leader == nil {
			return fmt.Errorf("no leader among %d replicas", len(followers))
		}
		replicas := append([]*testNode{leader}, followers...)
		for _, node := range replicas {
			node.running.preferLeader(node.running.shards.Load().byName[testShard], leader.Number)
		}
		// Two round trips from each replica flush a request for the leadership, and the leader's answer.
		for _, node := range slices.Repeat(replicas, 2) {
			if _, err := node.running.shards.Load().byName[testShard].ConfirmPosition(c.t.Context()); err != nil {
				return err
			}
			if status := node.getStatus(testShard); status.Leader != leader.Name {
				return fmt.Errorf("node %s has status %v", node.Name, status)
			}
		}
		return nil
	})
	return leader, followers
}

// changeRegistry appends changes, and waits until every running node has applied them.
func (c *cluster) changeRegistry(changes ...entry.Change) {
	c.t.Helper()
	receipt := c.writers["nl/_registry"].appendEntry(entry.Entry{Kind: entry.KindConfigure, Configure: &entry.Configure{Changes: changes}})
	for _, node := range c.listRunning() {
		waitUntil(c.t, "node "+node.Name+" follows the registry", func() error {
			return requestHead(node, "nl/_registry", receipt.Position)
		})
	}
}
