// Package budget bounds what remote callers can make a process hold, and for how long.
//
// A Pool has a capacity of one resource, such as descriptors or bytes. Each Owner may hold only a
// share of it, through Leases. A Lease that waits for its remote peer has a deadline. It is evicted
// at that deadline, or after a shorter grace period if another Lease needs its amount.
package budget

import (
	"cmp"
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// sweepInterval is the precision of the deadlines.
const sweepInterval = 500 * time.Millisecond

// Owner is the key of a caller that holds a grant, or Anonymous.
type Owner = entry.PublicKey

// Anonymous stands for all callers without a grant, since new keys cost nothing. Its Leases are
// evictable by age, whether or not they make progress.
var Anonymous Owner

// Limits configures a Pool.
type Limits struct {
	// Resource names the unit in errors and metrics, such as "connections".
	Resource string
	// Capacity limits all Owners together, OwnerShare each one with a grant, and AnonymousShare the rest.
	Capacity, OwnerShare, AnonymousShare int64
}

// Usage describes a Pool.
type Usage struct {
	Limits
	Used                        int64
	RefusalCount, EvictionCount uint64
}

// Pool is a budget of one resource. It is safe for concurrent use.
type Pool struct {
	mutex    sync.Mutex
	usage    Usage
	accounts map[Owner]*account
	// blockedAccounts holds the accounts that have waiters.
	blockedAccounts map[*account]struct{}
}

// account is one Owner's part of a Pool. It exists while it has a Lease.
type account struct {
	share, used int64
	leases      map[*Lease]struct{}
	// waiters holds a *waiter for each blocked Acquire, the oldest first.
	waiters list.List
}

type waiter struct {
	lease   *Lease
	amount  int64
	granted chan struct{}
}

// NewPool returns an unused Pool. Pass it to EnforceDeadlines.
func NewPool(limits Limits) *Pool {
	return &Pool{usage: Usage{Limits: limits}, accounts: map[Owner]*account{}, blockedAccounts: map[*account]struct{}{}}
}

// GetUsage returns the Pool's limits and counters.
func (p *Pool) GetUsage() Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usage
}

// EnforceDeadlines evicts the overdue Leases of pools until ctx ends.
func EnforceDeadlines(ctx context.Context, pools ...*Pool) {
	for wait.Sleep(ctx, sweepInterval) {
		for _, pool := range pools {
			pool.sweepLeases()
		}
	}
}

func (p *Pool) sweepLeases() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := readClock()
	for _, holder := range p.accounts {
		for lease := range holder.leases {
			if timeout := lease.deadline.Timeout; timeout != 0 && lease.getStallDuration(now) > timeout {
				p.evictLease(lease)
			}
		}
		if holder.used > holder.share {
			p.reclaimAmount(holder, 0)
		}
	}
	// An account without leases reclaims only what exceeds the capacity.
	p.reclaimAmount(&account{}, 0)
	for holder := range p.blockedAccounts {
		for holder.waiters.Len() > 0 && p.reclaimAmount(holder, holder.waiters.Front().Value.(*waiter).amount) {
			p.grantWaiters()
		}
	}
	p.grantWaiters()
}

// The methods below require p.mutex.

func (p *Pool) isAvailable(holder *account, amount int64) bool {
	return holder.used+amount <= holder.share && p.usage.Used+amount <= p.usage.Capacity
}

// reclaimAmount evicts Leases until amount is available to holder, and reports whether it is.
func (p *Pool) reclaimAmount(holder *account, amount int64) bool {
	if p.isAvailable(holder, amount) {
		return true
	}
	now := readClock()
	if excess := holder.used + amount - holder.share; excess > 0 && !p.evictOldest(holder.appendCandidates(nil, now), excess) {
		return false
	}
	excess := p.usage.Used + amount - p.usage.Capacity
	if excess <= 0 {
		return true
	}
	var candidates []candidate
	for _, other := range p.accounts {
		candidates = other.appendCandidates(candidates, now)
	}
	return p.evictOldest(candidates, excess)
}

// candidate is a Lease whose grace period ended overdue ago.
type candidate struct {
	lease   *Lease
	overdue time.Duration
}

func (a *account) appendCandidates(candidates []candidate, now time.Duration) []candidate {
	for lease := range a.leases {
		age := lease.getStallDuration(now)
		if lease.owner == Anonymous {
			age = now - lease.acquiredAt
		}
		if lease.amount > 0 && age > lease.deadline.Grace {
			candidates = append(candidates, candidate{lease, age - lease.deadline.Grace})
		}
	}
	return candidates
}

// evictOldest reports whether the candidates held at least excess.
func (p *Pool) evictOldest(candidates []candidate, excess int64) bool {
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.overdue, a.overdue) })
	for ; excess > 0 && len(candidates) > 0; candidates = candidates[1:] {
		excess -= candidates[0].lease.amount
		p.evictLease(candidates[0].lease)
	}
	return excess <= 0
}

func (p *Pool) evictLease(lease *Lease) {
	if !lease.isEvicted {
		p.setAmount(lease, 0)
		lease.isEvicted = true
		p.usage.EvictionCount++
		go lease.onEviction()
	}
}

// grantWaiters serves the blocked accounts in turn, so the waiters of one do not delay another's.
func (p *Pool) grantWaiters() {
	for hasGranted := len(p.blockedAccounts) > 0; hasGranted; {
		hasGranted = false
		for holder := range p.blockedAccounts {
			element := holder.waiters.Front()
			if next := element.Value.(*waiter); p.isAvailable(holder, next.amount) {
				p.setAmount(next.lease, next.lease.amount+next.amount)
				p.removeWaiter(holder, element)
				close(next.granted)
				hasGranted = true
			}
		}
	}
}

func (p *Pool) removeWaiter(holder *account, element *list.Element) {
	if holder.waiters.Remove(element); holder.waiters.Len() == 0 {
		delete(p.blockedAccounts, holder)
	}
}

func (p *Pool) registerLease(lease *Lease) *account {
	if lease.account != nil {
		return lease.account
	}
	holder := p.accounts[lease.owner]
	if holder == nil {
		holder = &account{share: p.usage.OwnerShare, leases: map[*Lease]struct{}{}}
		if lease.owner == Anonymous {
			holder.share = p.usage.AnonymousShare
		}
		p.accounts[lease.owner] = holder
	}
	holder.leases[lease], lease.account = struct{}{}, holder
	return holder
}

func (p *Pool) setAmount(lease *Lease, amount int64) {
	if lease.amount == 0 {
		lease.acquiredAt = readClock()
	}
	lease.account.used += amount - lease.amount
	p.usage.Used += amount - lease.amount
	lease.amount = amount
}
