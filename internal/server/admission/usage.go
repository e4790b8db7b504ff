package admission

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
)

const (
	// Usage is reported for intervals of usageSlotCount slots. A shard is overloaded if it had a backlog in half of the latest ones.
	usageSlotTime  = 100 * time.Millisecond
	usageSlotCount = 10
	usageTime      = usageSlotCount * usageSlotTime
	// maxReportedGrants bounds Report.Grants.
	maxReportedGrants = 5
)

type grantAccount struct {
	// interactiveBytes is a part of inFlightBytes.
	inFlightBytes, interactiveBytes int64
	// submittedBytes, submittedEventCount and hasSubmittedBulk belong to the current usageInterval.
	submittedBytes      int64
	submittedEventCount int
	hasSubmittedBulk    bool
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
	// IsOverloaded means that entries waited for the window during at least half of the last second.
	IsOverloaded bool
	// Grants lists the largest users of an overloaded shard, in descending order.
	Grants []GrantLoad
}

type usageInterval struct {
	startTime time.Time
	// backloggedSlots has one bit for each slot.
	backloggedSlots uint64
	// previousSlots and previousGrants describe the previous interval.
	previousSlots  uint64
	previousGrants []GrantLoad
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
	next := usageInterval{startTime: now}
	if elapsed < 2*usageTime && q.usage.backloggedSlots != 0 {
		next.previousSlots, next.previousGrants = q.usage.backloggedSlots>>((elapsed-usageTime)/usageSlotTime), q.listLargestGrants(elapsed)
	}
	for grant, account := range q.flows {
		if account.submittedBytes+account.inFlightBytes == 0 && !account.isBacklogged {
			delete(q.flows, grant)
		}
		account.submittedBytes, account.submittedEventCount, account.hasSubmittedBulk = 0, 0, false
	}
	q.usage = next
}

// listLargestGrants ranks the current interval, which has lasted for elapsed. Grants with a backlog exclude all others.
func (q *Queue[T]) listLargestGrants(elapsed time.Duration) (grants []GrantLoad) {
	var backlogged []GrantLoad
	for grant, account := range q.flows {
		if account.submittedBytes > 0 {
			load := GrantLoad{grant, uint64(float64(account.submittedEventCount) / elapsed.Seconds()), account.submittedBytes}
			if grants = append(grants, load); account.hasSubmittedBulk {
				backlogged = append(backlogged, load)
			}
		}
	}
	if len(backlogged) > 0 {
		grants = backlogged
	}
	slices.SortFunc(grants, func(a, b GrantLoad) int {
		return cmp.Or(cmp.Compare(b.byteCount, a.byteCount), cmp.Compare(a.Grant, b.Grant))
	})
	return slices.Clone(grants[:min(len(grants), maxReportedGrants)])
}

// BuildReport returns the state of the queue at now. Its last second slides, so that one
// replica or the other reports a backlog whose writers have just moved.
func (q *Queue[T]) BuildReport(now time.Time) Report {
	q.advanceUsage(now)
	report := Report{WindowBytes: q.window.getSize(), WaitingBytes: q.waitingBytes, BaseDelay: q.window.baseDelay, QueueingDelay: max(q.window.delay-q.window.baseDelay, 0)}
	elapsed := max(now.Sub(q.usage.startTime), 0)
	currentCount, previousCount := bits.OnesCount64(q.usage.backloggedSlots), bits.OnesCount64(q.usage.previousSlots>>(elapsed/usageSlotTime))
	if report.IsOverloaded = 2*(currentCount+previousCount) >= usageSlotCount; report.IsOverloaded && currentCount > previousCount {
		report.Grants = q.listLargestGrants(elapsed)
	} else if report.IsOverloaded {
		report.Grants = q.usage.previousGrants
	}
	return report
}
