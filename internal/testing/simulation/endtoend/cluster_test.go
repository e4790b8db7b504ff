package endtoend

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/simnet"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
)

const (
	country                   = "nl"
	shard     entry.ShardName = "nl/rtm"
	nodeCount                 = 3
	// egressBytesPerSecond is so low that the nodes serve the relays through stripes.
	egressBytesPerSecond = 256 << 10
	pollInterval         = 20 * time.Millisecond
	// segmentBytes is the payload of a TCP segment on Ethernet.
	segmentBytes = 1460
)

// cluster is one country, and the transport.Network of its processes.
type cluster struct {
	t       *testing.T
	logger  *slog.Logger
	network simnet.Network
	// processesByKey and processesByAddress map to a *process.
	processesByKey, processesByAddress sync.Map

	processes     []*process
	nodes         []*process
	nodeConfigs   map[*process]node.Config
	clientOptions client.Options
	administrator *client.Client
}

// process is a node or a client, alone on its machine.
type process struct {
	*simnet.Machine
	name string
	// stop returns when the process has ended. It may be called again.
	stop func()
}

func (p *process) kill() {
	p.Kill()
	p.stop()
}

// Dial implements transport.Network.
func (c *cluster) Dial(ctx context.Context, certificate *tls.Certificate, address string) (net.Conn, error) {
	// Only operator.GetShardStatus dials without a certificate, to diagnose a node.
	certificate = cmp.Or(certificate, &tls.Certificate{PrivateKey: c.clientOptions.Signer.GetPrivateKey()})
	key := certificate.PrivateKey.(ed25519.PrivateKey).Public().(ed25519.PublicKey)
	source, _ := c.processesByKey.Load(entry.PublicKey(key))
	return source.(*process).Dial(ctx, netip.MustParseAddrPort(address).Addr())
}

// Listen implements transport.Network.
func (c *cluster) Listen(_ context.Context, address string) (net.Listener, error) {
	owner, _ := c.processesByAddress.Load(address)
	return owner.(*process).NewListener(), nil
}

func (c *cluster) addProcess(name string) *process {
	added := &process{Machine: c.network.AddMachine(), name: name, stop: func() {}}
	c.processesByAddress.Store(added.GetListenAddress().String(), added)
	c.processes = append(c.processes, added)
	return added
}

// startCluster returns when every replica votes.
func startCluster(t *testing.T) *cluster {
	return startClusterWith(t, nodeCount, func(*node.Config) {})
}

// startClusterWith starts count nodes, of which nodeCount hold the shard.
func startClusterWith(t *testing.T, count int, configureNode func(*node.Config), otherShards ...string) *cluster {
	return startPacketCluster(t, 0, count, configureNode, otherShards...)
}

// startPacketCluster is startClusterWith for a network with simnet.Network.MaxPacketBytes. Without that limit, which
// costs CPU time, a slow link delivers nothing of a write before its end.
func startPacketCluster(t *testing.T, maxPacketBytes, count int, configureNode func(*node.Config), otherShards ...string) *cluster {
	c := &cluster{t: t, logger: slog.New(slog.NewTextHandler(t.Output(), nil)), nodeConfigs: map[*process]node.Config{}}
	transport.Network, c.network.WindowBytes, c.network.MaxPacketBytes = c, math.MaxInt, maxPacketBytes
	directory := t.TempDir()
	markerDirectory := testutil.Must(os.MkdirTemp(node.DefaultMarkerDirectory, "chainlog-test-")) //nolint:usetesting // A marker needs a tmpfs.
	t.Cleanup(func() {
		for _, running := range slices.Backward(c.processes) {
			running.kill()
		}
		// A dial of net/http into a partition outlasts its request.
		time.Sleep(time.Minute)
		testutil.RequireNoError(t, os.RemoveAll(markerDirectory))
	})
	c.createCountry(directory, markerDirectory, count, configureNode, otherShards)
	c.clientOptions = testutil.Must(client.LoadOptions(testutil.Must(client.LoadConfig(filepath.Join(directory, provision.ConfigFileName)))))
	for _, member := range c.nodes {
		c.startNode(member)
	}
	_, c.administrator = c.startClient("administrator", c.clientOptions.Signer)
	c.waitForLeader()
	return c
}

func (c *cluster) createCountry(directory, markerDirectory string, count int, configureNode func(*node.Config), otherShards []string) {
	topology := provision.Topology{Country: country, Shards: append([]string{string(shard)}, otherShards...)}
	for number := 1; number <= count; number++ {
		member := c.addProcess(fmt.Sprintf("node-%d", number))
		c.nodes = append(c.nodes, member)
		topology.Nodes = append(topology.Nodes, provision.NodeSpec{Name: member.name, Address: member.GetListenAddress().String(), FailureDomain: member.name})
	}
	created := testutil.Must(provision.InitCountry(provision.CountryOptions{
		Directory: directory, Topology: topology, Roots: entry.NewRoots(1, entry.GenerateSigner().GetPublicKey()),
		ConfigureNode: func(config *node.Config) {
			config.MarkerDirectory, config.ReserveBytes, config.EgressBytesPerSecond = markerDirectory, 1, egressBytesPerSecond
			configureNode(config)
		},
	}))
	for index, member := range c.nodes {
		c.processesByKey.Store(created.Nodes[index].PublicKey, member)
		c.nodeConfigs[member] = testutil.Must(node.LoadConfig(filepath.Join(provision.GetNodeDirectory(directory, country, member.name), provision.NodeConfigFileName)))
	}
}

func (c *cluster) startNode(member *process) {
	ctx, cancel := context.WithCancel(context.Background())
	running := testutil.Must(node.Start(ctx, c.nodeConfigs[member], c.logger.With("process", member.name)))
	member.stop = func() {
		cancel()
		if err := running.Wait(); err != nil {
			c.t.Errorf("%s stopped with %v", member.name, err)
		}
	}
}

func (c *cluster) deleteDataDirectory(member *process) {
	testutil.RequireNoError(c.t, os.RemoveAll(c.nodeConfigs[member].DataDirectory))
}

func (c *cluster) startClient(name string, signer *entry.Signer) (*process, *client.Client) {
	added, options := c.addProcess(name), c.clientOptions
	c.processesByKey.Store(signer.GetPublicKey(), added)
	options.Signer, options.Logger, options.Timeout = signer, c.logger.With("process", name), testutil.WaitTimeout
	logClient := testutil.Must(client.New(options))
	added.stop = logClient.Close
	return added, logClient
}

func (c *cluster) grantNewKey(permissions entry.Permissions) *entry.Signer {
	signer := entry.GenerateSigner()
	grant := entry.Grant{PublicKey: signer.GetPublicKey(), Subject: "client", Permissions: permissions}
	testutil.RequireNoError(c.t, c.administrator.Grant(c.t.Context(), shard, grant)[0].Err)
	return signer
}

// waitUntil polls less often than testutil.WaitUntil, because each poll costs real time.
func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	testutil.WaitUntil(c.t, description, func() bool {
		time.Sleep(pollInterval)
		return condition()
	})
}

// waitForLeader waits until every replica votes, so that any one node may fail.
func (c *cluster) waitForLeader() *process {
	leaderIndex := -1
	c.waitUntil("every replica votes", func() bool {
		status, err := operator.GetShardStatus(c.t.Context(), c.administrator, shard)
		leaderIndex = slices.IndexFunc(c.nodes, func(member *process) bool { return member.name == status.Leader })
		return err == nil && status.IsFullyReplicated() && leaderIndex >= 0
	})
	return c.nodes[leaderIndex]
}
