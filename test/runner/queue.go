package main

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// queue starts jobs in the order of their estimated durations, the longest first, while the sum of the
// running jobs' estimated cores stays within coreCount. A job that alone exceeds coreCount runs alone.
type queue struct {
	coreCount  float64
	costs      costTable
	executeJob func(context.Context, job) result
	onResult   func(result)
	// isSaturated, if set, halves coreCount while it returns true. So estimates that are too low do not
	// starve the running jobs, and the load of other programs does not stop the queue.
	isSaturated func() bool
}

func (q queue) getCoreLimit() float64 {
	if q.isSaturated != nil && q.isSaturated() {
		return q.coreCount / 2
	}
	return q.coreCount
}

// runJobs runs jobs and the successors of each job that succeeds. Once ctx ends, it starts no further job.
func (q queue) runJobs(ctx context.Context, jobs []job) []result {
	var results []result
	var usedCores float64
	finished := make(chan result)
	pending := q.sortJobs(jobs)
	for runningCount := 0; ; {
		coreLimit := q.getCoreLimit()
		for ; len(pending) > 0 && ctx.Err() == nil; pending = pending[1:] {
			next := pending[0]
			cores := q.costs.estimateCores(next)
			if runningCount > 0 && usedCores+cores > coreLimit {
				break
			}
			next.hasLowPriority = q.costs.hasLowPriority(next)
			runningCount++
			usedCores += cores
			go func() { finished <- q.executeJob(ctx, next) }()
		}
		if runningCount == 0 {
			return results
		}
		var latest result
		select {
		case latest = <-finished:
		case <-time.After(pressureSampleInterval):
			continue
		}
		runningCount--
		usedCores -= q.costs.estimateCores(latest.job)
		results = append(results, latest)
		q.onResult(latest)
		if latest.err == nil && latest.listSuccessors != nil {
			pending = q.sortJobs(append(pending, latest.listSuccessors(latest.output)...))
		}
	}
}

func (q queue) sortJobs(jobs []job) []job {
	return slices.SortedStableFunc(slices.Values(jobs), func(a, b job) int {
		return cmp.Compare(q.costs.estimateCost(b).wallTime, q.costs.estimateCost(a).wallTime)
	})
}
