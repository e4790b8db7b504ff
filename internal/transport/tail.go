package transport

import (
	"net"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// GetStatusInterval returns how often a source sends TailStatus on a tail stream
// of shard, so that a subscriber can tell a quiet shard from a paused source.
// Every client tails the registry, and none of them is delayed by its silence.
func GetStatusInterval(shard entry.ShardName) time.Duration {
	if shard.IsRegistry() {
		return 2 * time.Second
	}
	return 100 * time.Millisecond
}

// IsLocalPeer reports whether conn stays on this machine. Loopback does not count: there a whole
// cluster shares one address, and each process stands for a machine.
func IsLocalPeer(conn *Conn) bool {
	return !conn.Peer.Address.IsLoopback() && conn.Peer.Address == conn.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
}
