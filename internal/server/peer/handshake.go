package peer

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// Hello is the first frame in each direction of a connection. Its type is transport.FramePeerBase.
type Hello struct {
	// ProcessID is random, and distinguishes two processes that run as one node.
	ProcessID uint64
	// Incarnation is that of the sender's data directory.
	Incarnation uint64
	// RecipientIncarnation is the highest one that the sender has recorded for the recipient.
	RecipientIncarnation uint64
	// AcceptsPreface is true if the sender understands the message of Network.SetPreface. It may be omitted.
	AcceptsPreface bool
}

func exchangeHellos(conn *transport.Conn, sent Hello) (received Hello, _ error) {
	if err := conn.SetReadDeadline(time.Now().Add(silenceTimeout)); err != nil {
		return received, err
	}
	frame, _ := binary.Append(transport.BeginFrame(nil, transport.FramePeerBase), binary.BigEndian, sent) // integers always encode
	_, writeErr := conn.Write(transport.EndFrame(frame, 0))
	// A refusal explains a failed write, so it is read first.
	payload, err := conn.ReadExpectedFrame(transport.FramePeerBase)
	if err != nil {
		return received, err
	}
	if _, err := binary.Decode(append(slices.Clip(payload), 0), binary.BigEndian, &received); err != nil {
		return received, entry.Errorf(entry.CodeMalformedFrame, "the first peer frame has %d bytes, expected %d", len(payload), binary.Size(received))
	}
	return received, writeErr
}

// Reconnect closes every connection, and runs change while none exists. A connection that is
// established afterwards has a Hello from after change. The Handler's methods must not wait for it.
func (n *Network) Reconnect(change func()) {
	n.interruptMutex.Lock()
	defer n.interruptMutex.Unlock()
	n.interrupt()
	n.connections.Wait()
	change()
	n.interruption, n.interrupt = context.WithCancel(context.Background())
}

// registerConnection makes Reconnect close conn and wait for the call of the result.
func (n *Network) registerConnection(conn *transport.Conn) (unregister func()) {
	n.interruptMutex.Lock()
	defer n.interruptMutex.Unlock()
	n.connections.Add(1)
	stop := context.AfterFunc(n.interruption, func() { conn.Close() })
	return func() {
		stop()
		n.connections.Done()
	}
}
