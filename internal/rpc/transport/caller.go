package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/budget"
)

// reclassifyInterval limits how often a Server asks whether an anonymous caller has gained a grant.
const reclassifyInterval = time.Second

// Class selects the share of a Server's Budgets that a caller uses. It grants no permission.
type Class int32

const (
	// ClassAnonymous callers have one small share together.
	ClassAnonymous Class = iota
	// ClassGranted callers have a share for each key.
	ClassGranted
	// ClassNode callers have no limits, since replication must not compete with clients.
	ClassNode
)

// caller is the accounting of an accepted connection. A nil caller, that of a dialed connection, has no limits.
type caller struct {
	server   *Server
	budgets  *Budgets
	peer     Peer
	socket   *socket
	isFramed bool
	// ctx ends when the connection is closed.
	ctx    context.Context
	cancel context.CancelFunc

	class atomic.Int32
	// bodyBytes counts the transferred bytes of all HTTP requests and responses.
	bodyBytes atomic.Int64
	// connection is the lease of the connection itself, or nil. Traffic restarts its deadline.
	connection atomic.Pointer[budget.Lease]
	// classifiedAt is when the Server last called Classify.
	classifiedAt atomic.Pointer[time.Time]

	// mutex orders the changes of class and connection.
	mutex sync.Mutex
}

func (c *caller) classifyPeer() Class {
	c.classifiedAt.Store(new(time.Now()))
	switch {
	case c.peer.PublicKey == budget.Anonymous:
		return ClassAnonymous
	case c.server.Classify == nil:
		return ClassGranted
	}
	return c.server.Classify(c.peer)
}

// setClass moves the connection to the share of class. If that is exhausted, nothing changes.
func (c *caller) setClass(class Class) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.ctx.Err(); err != nil {
		return err
	}
	deadline := grantedIdleDeadline
	if class == ClassAnonymous {
		deadline = anonymousIdleDeadline
	}
	if !c.isFramed {
		// net/http closes idle connections, and can tell them from those with a long call.
		deadline.Timeout = 0
	}
	lease := c.newClassLease(class, c.budgets.connections, deadline)
	if err := lease.TryAcquire(1); err != nil {
		lease.Release()
		return err
	}
	lease.RestartDeadline()
	c.connection.Swap(lease).Release()
	c.class.Store(int32(class))
	return nil
}

// promoteTo leaves an anonymous caller anonymous if the share of class is exhausted.
func (c *caller) promoteTo(class Class) {
	if class != ClassAnonymous && c.isAnonymous() {
		_ = c.setClass(class)
	}
}

func (c *caller) isAnonymous() bool { return c != nil && Class(c.class.Load()) == ClassAnonymous }

// MarkGranted tells the Server that a handler has found a grant of the peer which Classify does not know.
func (p Peer) MarkGranted() { p.caller.promoteTo(ClassGranted) }

// refreshClass may block, since it may call Classify.
func (c *caller) refreshClass() {
	if c.isAnonymous() && time.Since(*c.classifiedAt.Load()) > reclassifyInterval {
		c.promoteTo(c.classifyPeer())
	}
}

func (c *caller) newClassLease(class Class, pool *budget.Pool, deadline budget.Deadline) *budget.Lease {
	owner := c.peer.PublicKey
	switch class {
	case ClassNode:
		return nil
	case ClassAnonymous:
		owner = budget.Anonymous
	case ClassGranted:
	}
	return pool.NewLease(owner, deadline, c.closeConnection)
}

// newLease returns a lease whose eviction closes the connection.
func (c *caller) newLease(pool *budget.Pool, deadline budget.Deadline) *budget.Lease {
	class := Class(c.class.Load())
	lease := c.newClassLease(class, pool, deadline)
	// One transfer of an anonymous caller must not keep its other requests in the share that all such callers have.
	if class == ClassGranted && !c.isFramed {
		lease.ShareProgress(&c.bodyBytes)
	}
	return lease
}

func (c *caller) newReceiveLease() *budget.Lease {
	if c == nil {
		return nil
	}
	return c.newLease(c.budgets.receiveBytes, receiveDeadline)
}

func (c *caller) newSendLease() *budget.Lease {
	if c == nil {
		return nil
	}
	return c.newLease(c.budgets.sendBytes, sendDeadline)
}

func (c *caller) recordTraffic() {
	if c != nil {
		c.connection.Load().RestartDeadline()
	}
}

// closeConnection ignores the error of a connection that is already closed.
func (c *caller) closeConnection() { _ = c.socket.Close() }

func (c *caller) releaseConnection() {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancel()
	c.connection.Swap(nil).Release()
}
