package transport

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/budget"
)

const (
	// maxConnectionCount bounds the memory of connections where descriptors do not.
	maxConnectionCount = 1 << 17
	// minReservedDescriptors are left to storage, other nodes and outgoing connections.
	minReservedDescriptors = 2048
	// stallGrace is how long a caller may hold, without progress, what another one needs.
	stallGrace = 2 * time.Second
)

var (
	// A handshake's timeout is absolute, so it is set on the connection.
	handshakeDeadline = budget.Deadline{Grace: stallGrace}
	receiveDeadline   = budget.Deadline{Grace: stallGrace, Timeout: 20 * time.Second}
	sendDeadline      = budget.Deadline{Grace: stallGrace, Timeout: time.Minute}
	// These apply to a connection without traffic. Replacing a writer's costs a handshake, hence the longer grace.
	anonymousIdleDeadline = budget.Deadline{Grace: stallGrace, Timeout: 20 * time.Second}
	grantedIdleDeadline   = budget.Deadline{Grace: 30 * time.Second, Timeout: 10 * time.Minute}
)

// Budgets is everything that the callers of one Server can make it hold.
type Budgets struct {
	handshakes, connections, requests, receiveBytes, sendBytes *budget.Pool
}

// NewBudgets returns the budgets of a process that may open descriptorLimit files.
func NewBudgets(descriptorLimit int64) *Budgets {
	reservedCount := min(descriptorLimit/2, max(minReservedDescriptors, descriptorLimit/5))
	socketCount := min(descriptorLimit-reservedCount, maxConnectionCount)
	// Handshakes have their own pool, so that a node can connect while clients fill the other.
	handshakeCount := min(socketCount/8, 2048)
	connectionCount, anonymousCount := socketCount-handshakeCount, min(handshakeCount, 1024)
	return &Budgets{
		handshakes:   budget.NewPool(budget.Limits{Resource: "handshakes", Capacity: handshakeCount, OwnerShare: handshakeCount}),
		connections:  budget.NewPool(budget.Limits{Resource: "connections", Capacity: connectionCount, OwnerShare: connectionCount - anonymousCount, AnonymousShare: anonymousCount}),
		requests:     budget.NewPool(budget.Limits{Resource: "requests", Capacity: 32768, OwnerShare: 16384, AnonymousShare: 2048}),
		receiveBytes: budget.NewPool(budget.Limits{Resource: "receive_bytes", Capacity: 256 << 20, OwnerShare: 128 << 20, AnonymousShare: 32 << 20}),
		sendBytes:    budget.NewPool(budget.Limits{Resource: "send_bytes", Capacity: 512 << 20, OwnerShare: 256 << 20, AnonymousShare: 32 << 20}),
	}
}

// ListPools returns the pools, for metrics.
func (b *Budgets) ListPools() []*budget.Pool {
	return []*budget.Pool{b.handshakes, b.connections, b.requests, b.receiveBytes, b.sendBytes}
}
