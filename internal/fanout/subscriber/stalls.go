package subscriber

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// A repair starts after repairCheckCount checks, checkInterval apart, that find a page missing
	// and no progress. One long timer would also expire when this process is paused.
	checkInterval    = 25 * time.Millisecond
	repairCheckCount = 12
	// maxCheckDelay is the lateness from which a check shows that the process could not run, and so could not forward.
	maxCheckDelay = 10 * time.Millisecond
	// The spare stripes resume if another stripe or a page is late by spareCheckCount checks, and continue until spareDuration after that.
	spareCheckCount = 4
	spareDuration   = time.Second
)

// monitorStripes checks the stripes while they carry pages, or should.
func (r *stripeReceiver) monitorStripes() {
	var checkedPosition uint64
	var spares sparePolicy
	isPageMissing := func() bool { return r.isDelivering.Load() && r.announcedPosition.Load() > r.queue.getState().position }
	isActive := func() bool { return isPageMissing() || r.newestPosition.Load() != checkedPosition || r.isBehind.Load() }
	getProgress := func() uint64 { return r.deliveredCount.Load() + r.queue.getState().position }
	for stallCount := 0; r.announced.WaitUntil(r.ctx, isActive); {
		progress, wasPageMissing, startTime := getProgress(), isPageMissing(), time.Now()
		if checkedPosition = r.newestPosition.Load(); !wait.Sleep(r.ctx, checkInterval) {
			return
		}
		// The replicas then take the member for overloaded, however little it has to verify.
		if elapsed := time.Since(startTime); elapsed > checkInterval+maxCheckDelay {
			r.busyTime.addDuration(elapsed)
		}
		if !wasPageMissing || getProgress() != progress {
			stallCount = 0
		} else if stallCount++; stallCount == repairCheckCount {
			stallCount = 0
			r.startRepair()
		}
		r.updateSpares(&spares)
	}
}

func (r *stripeReceiver) updateSpares(policy *sparePolicy) {
	// While a stream fills a gap, the queue's position tells nothing about the stripes.
	completedPosition := r.completedPosition.Load()
	if r.isDelivering.Load() {
		completedPosition = r.queue.getState().position
	}
	for index := range min(r.neededLinkCount.Load(), code.MaxFragmentCount) {
		completedPosition = min(completedPosition, r.stripePositions[index].Load())
	}
	isBehind := r.IsBehind()
	r.isBehind.Store(isBehind)
	if arePaused := policy.update(isBehind, completedPosition, r.announcedPosition.Load(), time.Now()); r.areSparesPaused.Swap(arePaused) != arePaused {
		r.demandChanged.Fire()
	}
}

// sparePolicy decides whether a Subscriber pauses the stripes beyond those that rebuild a page. They hide a late
// fragment, which does not delay one that is behind, and cost half as many bytes again with three replicas.
type sparePolicy struct {
	// duePosition was announced checkCount checks ago.
	duePosition uint64
	checkCount  int
	neededUntil time.Time
}

// update reports whether to pause the spare stripes. Call it at each check.
func (p *sparePolicy) update(isBehind bool, completedPosition, announcedPosition uint64, now time.Time) (arePaused bool) {
	if p.checkCount++; p.checkCount == spareCheckCount {
		if completedPosition < p.duePosition {
			p.neededUntil = now.Add(spareDuration)
		}
		p.duePosition, p.checkCount = announcedPosition, 0
	}
	return isBehind && !now.Before(p.neededUntil)
}
