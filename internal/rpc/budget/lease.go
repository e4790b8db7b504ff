package budget

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// MinBytesPerSecond is the transfer rate below which a peer counts as stalling.
	MinBytesPerSecond = 16 << 10
	// retryDelay is the retry hint of a refusal.
	retryDelay = time.Second
)

var clockOrigin = time.Now().Add(-time.Nanosecond)

// readClock returns a monotonic time that is not 0.
func readClock() time.Duration { return time.Since(clockOrigin) }

// Deadline limits how long a Lease's peer may stall.
type Deadline struct {
	// Grace applies while another Lease needs the amount.
	Grace time.Duration
	// Timeout always applies, unless it is 0.
	Timeout time.Duration
}

// Lease is an amount of a Pool that is held for one connection, request or frame. It is safe for
// concurrent use. A nil Lease has no limits.
type Lease struct {
	pool       *Pool
	owner      Owner
	deadline   Deadline
	onEviction func()
	// stalledAt is the readClock value from which the peer counts as stalling, or 0.
	stalledAt atomic.Int64
	// connectionBytes is the argument of ShareProgress, or nil. Its first creditedBytes have extended the deadline.
	connectionBytes *atomic.Int64
	creditedBytes   atomic.Int64

	// The Pool's mutex guards the fields below. account is nil before the first use and after Release.
	account    *account
	amount     int64
	acquiredAt time.Duration
	isEvicted  bool
}

// NewLease returns a Lease that holds nothing. onEviction must free what it holds, such as by closing a connection.
func (p *Pool) NewLease(owner Owner, deadline Deadline, onEviction func()) *Lease {
	return &Lease{pool: p, owner: owner, deadline: deadline, onEviction: onEviction}
}

// TryAcquire adds amount to the Lease, or fails with entry.CodeOverloaded.
func (l *Lease) TryAcquire(amount int64) error {
	if l == nil {
		return nil
	}
	p := l.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	holder := p.registerLease(l)
	if p.reclaimAmount(holder, amount) && !l.isEvicted {
		p.setAmount(l, l.amount+amount)
		return nil
	}
	p.usage.RefusalCount++
	ownerName := "this key holds"
	if l.owner == Anonymous {
		ownerName = "callers without a grant hold"
	}
	err := entry.Errorf(entry.CodeOverloaded, "the server's budget of %s is exhausted: %s %d of %d, and all callers %d of %d; retry later",
		p.usage.Resource, ownerName, holder.used, holder.share, p.usage.Used, p.usage.Capacity)
	err.RetryAfter = retryDelay
	return err
}

// Acquire waits until it can add amount, which must not exceed the Owner's share, or until ctx ends.
// Release must not be called meanwhile.
func (l *Lease) Acquire(ctx context.Context, amount int64) error {
	if l == nil {
		return nil
	}
	p, blocked := l.pool, &waiter{lease: l, amount: amount, granted: make(chan struct{})}
	p.mutex.Lock()
	holder := p.registerLease(l)
	element := holder.waiters.PushBack(blocked)
	if p.blockedAccounts[holder] = struct{}{}; holder.waiters.Len() == 1 {
		p.reclaimAmount(holder, amount)
	}
	p.grantWaiters()
	p.mutex.Unlock()
	select {
	case <-blocked.granted:
		return nil
	case <-ctx.Done():
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.removeWaiter(holder, element)
		return ctx.Err()
	}
}

// SetAmount accounts for memory that is already allocated, so it may exceed the limits. That blocks
// further acquisitions and evicts stalling Leases. An Anonymous Lease above its share is evicted at once.
func (l *Lease) SetAmount(amount int64) {
	if l == nil {
		return
	}
	p := l.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	holder := p.registerLease(l)
	if p.setAmount(l, amount); l.owner == Anonymous && holder.used > holder.share && !p.reclaimAmount(holder, 0) {
		p.evictLease(l)
	}
	p.grantWaiters()
}

// Release returns the whole amount and stops the deadline. The Lease can be used again.
func (l *Lease) Release() {
	if l == nil {
		return
	}
	l.StopDeadline()
	p := l.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if l.account == nil {
		return
	}
	p.setAmount(l, 0)
	if delete(l.account.leases, l); len(l.account.leases) == 0 {
		delete(p.accounts, l.owner)
	}
	l.account = nil
	p.grantWaiters()
}

// RestartDeadline begins a wait for the peer. It takes no lock.
func (l *Lease) RestartDeadline() {
	if l != nil {
		l.stalledAt.Store(int64(readClock()))
	}
}

// StopDeadline ends the wait for the peer.
func (l *Lease) StopDeadline() {
	if l != nil {
		l.stalledAt.Store(0)
	}
}

// ShareProgress credits the growth of connectionBytes in place of the arguments of ExtendDeadline, for a transfer
// that shares its connection's rate with others. It must precede the Lease's first use.
func (l *Lease) ShareProgress(connectionBytes *atomic.Int64) {
	if l != nil {
		l.connectionBytes = connectionBytes
		l.creditedBytes.Store(connectionBytes.Load())
	}
}

// ExtendDeadline credits a transfer of byteCount bytes at MinBytesPerSecond, and starts a stopped
// deadline. A fast peer earns no credit for a later stall.
func (l *Lease) ExtendDeadline(byteCount int) {
	if l == nil {
		return
	}
	if now := readClock(); !l.stalledAt.CompareAndSwap(0, int64(now)) && l.connectionBytes == nil {
		l.creditBytes(int64(byteCount), now)
	}
}

// creditBytes leaves a stopped deadline stopped.
func (l *Lease) creditBytes(byteCount int64, now time.Duration) {
	if stalledAt := l.stalledAt.Load(); stalledAt != 0 {
		l.stalledAt.CompareAndSwap(stalledAt, min(int64(now), stalledAt+byteCount*(int64(time.Second)/MinBytesPerSecond)))
	}
}

func (l *Lease) getStallDuration(now time.Duration) time.Duration {
	if l.connectionBytes != nil {
		byteCount := l.connectionBytes.Load()
		l.creditBytes(byteCount-l.creditedBytes.Swap(byteCount), now)
	}
	if stalledAt := time.Duration(l.stalledAt.Load()); stalledAt != 0 {
		return now - stalledAt
	}
	return 0
}
