// Package checker checks a recorded history against the promises of docs/reference/guarantees.md. It imports
// no package of the product.
package checker

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/test/promises/history"
)

// Promise names a section of docs/reference/guarantees.md.
type Promise string

// The promises.
const (
	DurableReceipt Promise = "durable-receipt"
	ExactlyOnce    Promise = "exactly-once"
	Conditions     Promise = "conditions"
	RealTimeOrder  Promise = "real-time-order"
	SingleOrder    Promise = "single-order"
	VerifiedChain  Promise = "verified-chain"
	MajorityOnly   Promise = "majority-only"
	Authority      Promise = "authority"
	ReadYourWrites Promise = "read-your-writes"
	ExactViews     Promise = "exact-views"
	Erasure        Promise = "erasure"
	Checkpoints    Promise = "checkpoints"
	Residency      Promise = "residency"
	Progress       Promise = "progress"
)

// Promises lists every Promise.
var Promises = []Promise{
	DurableReceipt, ExactlyOnce, Conditions, RealTimeOrder, SingleOrder, VerifiedChain, MajorityOnly, Authority,
	ReadYourWrites, ExactViews, Erasure, Checkpoints, Residency, Progress,
}

// maxExampleCount bounds the violations that a Report describes for one promise.
const maxExampleCount = 5

// Violations are the violations of one promise.
type Violations struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Report is the result for one shard.
type Report struct {
	Shard      string                  `json:"shard"`
	Violations map[Promise]*Violations `json:"violations"`
	// Counts says how many observations of each type were checked.
	Counts map[string]int `json:"counts"`
	// MaxReceiptGapMilliseconds is the longest time for which a recorder had an append pending and got no receipt.
	MaxReceiptGapMilliseconds int64 `json:"max_receipt_gap_ms"`
}

// Check returns one report for each shard, in order of name.
func Check(h history.History) []*Report {
	var reports []*Report
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, name := range slices.Sorted(maps.Keys(h)) {
		c := &shardChecker{Shard: h[name], report: &Report{Shard: name, Violations: map[Promise]*Violations{}, Counts: map[string]int{}}}
		reports = append(reports, c.report)
		group.Go(func() error { c.checkShard(); return nil })
	}
	_ = group.Wait() // No function returns an error.
	return reports
}

type shardChecker struct {
	*history.Shard
	final   history.Final
	writers map[uint64]*history.Writer
	log     log

	// mutex guards report.Violations, because signatures are checked in parallel.
	mutex  sync.Mutex
	report *Report
}

func (c *shardChecker) checkShard() {
	c.checkFailures()
	if len(c.Finals) != 1 {
		c.reportViolation(Progress, "the history has %d final logs, expected 1", len(c.Finals))
		return
	}
	c.final = c.Finals[0]
	c.writers = make(map[uint64]*history.Writer)
	for index := range c.Writers {
		c.writers[c.Writers[index].ID] = &c.Writers[index]
	}
	c.replayLog()
	c.checkHeads()
	c.checkAppends()
	c.checkConditions()
	c.checkAppendTimes()
	c.checkConsumers()
	c.checkViewReads()
	c.checkDigests()
	c.checkErasures()
	c.checkKeyReads()
	c.checkScans()
}

func (c *shardChecker) reportViolation(promise Promise, format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	violations := c.report.Violations[promise]
	if violations == nil {
		violations = &Violations{}
		c.report.Violations[promise] = violations
	}
	if violations.Count++; violations.Count <= maxExampleCount {
		violations.Examples = append(violations.Examples, fmt.Sprintf(format, arguments...))
	}
}

func (c *shardChecker) checkFailures() {
	for _, failure := range c.Failures {
		promise := Progress
		if failure.Code == "fork_detected" || failure.Code == "truncated" {
			promise = SingleOrder
		}
		c.reportViolation(promise, "%s: %s", failure.Operation, failure.Message)
	}
}
