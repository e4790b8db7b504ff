package admission

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
)

const (
	// Usage is reported for intervals of usageSlotCount slots. A shard is overloaded if it had a backlog in most of them.
	usageSlotTime  = 100 * time.Millisecond
	usageSlotCount = 10
	usageTime      = usageSlotCount * usageSlotTime
	// maxReportedGrants bounds Report.Grants.
	maxReportedGrants = 5
)

type grantAccount struct {
	// interactiveBytes is a part of inFlightBytes.
	inFlightBytes, interactiveBytes int64
	// submittedBytes and submittedEventCount belong to the current usageInterval.
	submittedBytes      int64
	submittedEventCount int
	isBacklogged        bool
}

// GrantLoad is the rate at which a replica has admitted a grant's events.
type GrantLoad struct {
	Grant, EventsPerSecond uint64
	byteCount              int64
}

// Report describes a Queue.
type Report struct {
	WindowBytes, WaitingBytes int64
	// QueueingDelay is the latest delay from admission to apply, less BaseDelay.
	BaseDelay, QueueingDelay time.Duration
	// IsOverloaded means that entries waited for the window during most of the last second.
	IsOverloaded bool
	// Grants lists the largest users of an overloaded shard, in descending order.
	Grants []GrantLoad
}

type usageInterval struct {
	startTime time.Time
	// backloggedSlots has one bit for each slot.
	backloggedSlots uint64
	// wasOverloaded and largestGrants describe the previous interval.
	wasOverloaded bool
	largestGrants []GrantLoad
}

func (u *usageInterval) recordBacklog(now time.Time) {
	u.backloggedSlots |= 1 << max(now.Sub(u.startTime)/usageSlotTime, 0)
}

// advanceUsage starts a new interval if one is due, and then deletes the flows that were idle in the last one.
func (q *Queue[T]) advanceUsage(now time.Time) {
	elapsed := now.Sub(q.usage.startTime)
	if elapsed < usageTime {
		return
	}
	isOverloaded := elapsed < 2*usageTime && 2*bits.OnesCount64(q.usage.backloggedSlots) > usageSlotCount
	var grants []GrantLoad
	for grant, account := range q.flows {
		if account.submittedBytes > 0 && isOverloaded {
			grants = append(grants, GrantLoad{grant, uint64(float64(account.submittedEventCount) / elapsed.Seconds()), account.submittedBytes})
		} else if account.submittedBytes+account.inFlightBytes == 0 && !account.isBacklogged {
			delete(q.flows, grant)
		}
		account.submittedBytes, account.submittedEventCount = 0, 0
	}
	slices.SortFunc(grants, func(a, b GrantLoad) int {
		return cmp.Or(cmp.Compare(b.byteCount, a.byteCount), cmp.Compare(a.Grant, b.Grant))
	})
	grants = slices.Clone(grants[:min(len(grants), maxReportedGrants)])
	q.usage = usageInterval{startTime: now, wasOverloaded: isOverloaded, largestGrants: grants}
}

// BuildReport returns the state of the queue at now.
func (q *Queue[T]) BuildReport(now time.Time) Report {
	q.advanceUsage(now)
	return Report{
		WindowBytes: q.window.getSize(), WaitingBytes: q.waitingBytes, BaseDelay: q.window.baseDelay, QueueingDelay: max(q.window.delay-q.window.baseDelay, 0),
		IsOverloaded: q.usage.wasOverloaded, Grants: q.usage.largestGrants,
	}
}
