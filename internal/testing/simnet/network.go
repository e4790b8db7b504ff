// Package simnet is a network of small machines in memory, for tests in the virtual time of
// testing/synctest. It models link delay, slow pairs, a cost for each packet, partitions and stalled machines.
package simnet

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// The defaults are those of the small virtual machines in docs/scale.md.
const (
	linkDelay             = 600 * time.Microsecond
	linkBytesPerSecond    = 100e6
	machineBytesPerSecond = 200e6
	packetTime            = 30 * time.Microsecond
	// handshakeTime covers TCP and TLS.
	handshakeTime = 4*linkDelay + time.Millisecond
)

// Network connects machines. Its zero value is ready to use.
type Network struct {
	// ByteScale is the number of bytes that each byte stands for, so that a test moves fewer. 0 selects 1.
	ByteScale int
	// WindowBytes is how much a connection takes before its receiver reads. 0 selects 2 MiB.
	WindowBytes int
	// MaxPacketBytes splits a longer write, so that its start arrives before its end. 0 selects no limit.
	MaxPacketBytes int

	// mutex guards every machine, link and connection.
	mutex    sync.Mutex
	machines []*Machine
}

// Machine is a host with one listener.
type Machine struct {
	Address netip.Addr

	network *Network
	accept  func(net.Conn, *Machine)
	links   map[*Machine]*link
	conns   map[*conn]struct{}
	// busyUntil is when the machine has sent all that it has accepted for sending.
	busyUntil, stalledUntil time.Time
	sentBytes               int
	isKilled                bool
}

// link is the path from one machine to another.
type link struct {
	bytesPerSecond float64
	delay          time.Duration
	busyUntil      time.Time
	// partitionedUntil is when the link next delivers anything.
	partitionedUntil time.Time
	// dropsDials makes new connections in this direction hang.
	dropsDials bool
}

// AddMachine returns a new machine, which refuses connections until Listen is called.
func (n *Network) AddMachine() *Machine {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	number := len(n.machines)
	machine := &Machine{Address: netip.AddrFrom4([4]byte{198, 18, byte(number >> 8), byte(number)}), network: n, links: map[*Machine]*link{}, conns: map[*conn]struct{}{}}
	n.machines = append(n.machines, machine)
	return machine
}

// Listen passes each new connection, and the machine that opened it, to accept on a new goroutine.
// It restarts a killed machine.
func (m *Machine) Listen(accept func(net.Conn, *Machine)) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	m.accept, m.isKilled = accept, false
}

// Dial connects to the machine with address.
func (m *Machine) Dial(ctx context.Context, address netip.Addr) (net.Conn, error) {
	m.network.mutex.Lock()
	bytes := address.As4()
	target := m.network.machines[int(bytes[2])<<8|int(bytes[3])]
	partitionDelay := max(0, time.Until(m.getLink(target).partitionedUntil))
	addedRoundTrip, dropsDials := 2*(m.getLink(target).delay-linkDelay), m.getLink(target).dropsDials
	m.network.mutex.Unlock()
	if dropsDials {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if !wait.Sleep(ctx, partitionDelay+handshakeTime+addedRoundTrip) {
		return nil, ctx.Err()
	}
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	if target.accept == nil || m.isKilled {
		return nil, syscall.ECONNREFUSED
	}
	local, remote := newConn(m), newConn(target)
	local.peer, remote.peer = remote, local
	go target.accept(remote, m)
	return local, nil
}

// Kill closes the machine's listener and connections, and makes its dials fail.
func (m *Machine) Kill() {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	m.accept, m.isKilled = nil, true
	for open := range m.conns {
		open.closeLocked()
	}
}

// Stall keeps the machine from reading and writing for duration, as a pause does.
func (m *Machine) Stall(duration time.Duration) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	m.stalledUntil = getLatest(m.stalledUntil, time.Now().Add(duration))
}

// ThrottleCPU stalls the machine for stallTime of each period. It returns when ctx ends.
func (m *Machine) ThrottleCPU(ctx context.Context, stallTime, period time.Duration) {
	for m.Stall(stallTime); wait.Sleep(ctx, period); {
		m.Stall(stallTime)
	}
}

// SetRoundTrip sets the propagation delay between m and other.
func (m *Machine) SetRoundTrip(other *Machine, roundTrip time.Duration) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	m.getLink(other).delay, other.getLink(m).delay = roundTrip/2, roundTrip/2
}

// Partition delays everything between m and other, in both directions, until duration has passed.
func (m *Machine) Partition(other *Machine, duration time.Duration) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	endTime := time.Now().Add(duration)
	m.getLink(other).partitionedUntil, other.getLink(m).partitionedUntil = endTime, endTime
}

// SetDropsDials sets whether a firewall discards m's attempts to connect to target. Open connections are unaffected.
func (m *Machine) SetDropsDials(target *Machine, dropsDials bool) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	m.getLink(target).dropsDials = dropsDials
}

// DelayConnections is Partition for only the present connections, as in TCP's retransmission backoff.
func (m *Machine) DelayConnections(other *Machine, duration time.Duration) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	for open := range m.conns {
		if open.peer.machine == other {
			open.delayedUntil = time.Now().Add(duration)
			open.peer.delayedUntil = open.delayedUntil
		}
	}
}

// LimitLink sets the rate of all connections from m to target together.
func (m *Machine) LimitLink(target *Machine, bytesPerSecond float64) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	m.getLink(target).bytesPerSecond = bytesPerSecond
}

// RemoveLinkLimit undoes LimitLink, and delivers at once what the limit has delayed.
func (m *Machine) RemoveLinkLimit(target *Machine) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	path := m.getLink(target)
	path.bytesPerSecond, path.busyUntil = linkBytesPerSecond, time.Time{}
	for open := range target.conns {
		if open.peer.machine == m {
			for index := range open.packets {
				open.packets[index].arrivesAt = time.Time{}
			}
			open.changed.Broadcast()
		}
	}
}

// GetSentBytes returns what the machine has written to all its connections.
func (m *Machine) GetSentBytes() int {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	return m.sentBytes
}

func (m *Machine) getLink(target *Machine) *link {
	if m.links[target] == nil {
		m.links[target] = &link{bytesPerSecond: linkBytesPerSecond, delay: linkDelay}
	}
	return m.links[target]
}

// scheduleArrival occupies the machine and the link with a packet, and returns when target has it.
func (m *Machine) scheduleArrival(target *Machine, byteCount int) time.Time {
	getSendTime := func(bytesPerSecond float64) time.Duration {
		return time.Duration(float64(byteCount*max(1, m.network.ByteScale)) / bytesPerSecond * float64(time.Second))
	}
	start, path := getLatest(time.Now(), m.busyUntil), m.getLink(target)
	m.sentBytes += byteCount
	m.busyUntil = start.Add(packetTime + getSendTime(machineBytesPerSecond))
	path.busyUntil = getLatest(m.busyUntil, getLatest(start, path.busyUntil).Add(getSendTime(path.bytesPerSecond)))
	return path.busyUntil.Add(path.delay)
}

func getLatest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
