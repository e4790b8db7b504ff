package promises

import (
	"net"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
)

// clients is the name of every endpoint that is not a node.
const clients = "clients"

// network puts a loopback proxy in front of each node. A blocked link holds its bytes and the end of
// its connections back, as a network that drops packets does, until it is healed.
type network struct {
	t     *testing.T
	ports devcluster.PortAllocator

	mutex   sync.Mutex
	changed *sync.Cond
	nodes   []*devcluster.Process
	// backends holds the address on which each node really listens.
	backends map[string]string
	blocked  map[link]bool
}

// link is one direction between two nodes, or between a node and clients.
type link struct{ from, to string }

func newNetwork(t *testing.T) *network {
	n := &network{t: t, backends: map[string]string{}, blocked: map[link]bool{}}
	n.changed = sync.NewCond(&n.mutex)
	t.Cleanup(func() {
		n.healLinks()
		n.ports.Close()
	})
	return n
}

// addProxy listens on a node's public address, and returns the address that the node must listen on.
func (n *network) addProxy(name, publicAddress string) string {
	backend, err := n.ports.AllocateAddress()
	if err != nil {
		n.t.Fatal(err)
	}
	n.setBackend(name, backend)
	listener, err := net.Listen("tcp", publicAddress)
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { listener.Close() })
	requireSocketLookup(n.t, listener)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go n.forwardConnection(conn, name)
		}
	}()
	return backend
}

// setBackend directs the later connections to a node's public address to another one.
func (n *network) setBackend(name, address string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.backends[name] = address
}

func (n *network) setNodes(nodes []*devcluster.Process) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.nodes = nodes
}

// blockLinks drops what from sends to each of to.
func (n *network) blockLinks(from string, to ...string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, name := range to {
		n.blocked[link{from, name}] = true
	}
}

// separateNodes blocks both directions between name and each of others.
func (n *network) separateNodes(name string, others ...string) {
	for _, other := range others {
		n.blockLinks(name, other)
		n.blockLinks(other, name)
	}
}

func (n *network) healLinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.blocked)
	n.changed.Broadcast()
}

func (n *network) forwardConnection(conn net.Conn, name string) {
	defer conn.Close()
	n.mutex.Lock()
	address, nodes := n.backends[name], n.nodes
	n.mutex.Unlock()
	backend, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	// Only a partition needs to know the caller.
	getCaller := sync.OnceValue(func() string { return findCaller(n.t, conn, nodes) })
	go n.copyBytes(backend, conn, func() link { return link{getCaller(), name} })
	n.copyBytes(conn, backend, func() link { return link{name, getCaller()} })
}

func (n *network) copyBytes(destination, source net.Conn, getLink func() link) {
	defer destination.Close()
	buffer := make([]byte, 32<<10)
	for {
		size, readErr := source.Read(buffer)
		n.waitUntilOpen(getLink)
		if _, err := destination.Write(buffer[:size]); err != nil || readErr != nil {
			return
		}
	}
}

func (n *network) waitUntilOpen(getLink func() link) {
	n.mutex.Lock()
	isPartitioned := len(n.blocked) > 0
	n.mutex.Unlock()
	if !isPartitioned {
		return
	}
	direction := getLink()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.blocked[direction] {
		n.changed.Wait()
	}
}

func listNames(nodes []*devcluster.Process) []string {
	var names []string
	for _, process := range nodes {
		names = append(names, process.Name)
	}
	return names
}
