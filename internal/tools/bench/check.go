package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// logCheck compares a task's attempts with the log, record by record. Every
// receipt must name its own entry, and every entry of the task's keys must have
// a receipt or stem from an attempt whose outcome is unknown.
type logCheck struct {
	shard              entry.ShardName
	keys               map[entry.PublicKey]bool
	computeFingerprint func([]entry.Event) uint64
	// receipts are the unmatched saved attempts, in order of position.
	receipts []attempt
	// unknownCounts counts the unmatched attempts with an unknown outcome, by fingerprint.
	unknownCounts map[uint64]int
	// erasedAllowance is the number of those that an erased entry, whose content is gone, may still match.
	erasedAllowance int
	// conditions is nil unless the task appended with conditions.
	conditions *conditionCheck
	result     *writerResult
}

func (r *writerRunner) newLogCheck(attempts []attempt) *logCheck {
	check := &logCheck{shard: r.shard.Name, keys: map[entry.PublicKey]bool{}, computeFingerprint: r.computeFingerprint, unknownCounts: map[uint64]int{}, result: r.result}
	for index := range r.task.Count {
		check.keys[r.plan.deriveSigner(RoleWriter, r.task.ShardIndex, r.task.First+index).GetPublicKey()] = true
	}
	for _, attempt := range attempts {
		if attempt.failure == entry.CodeOutcomeUnknown {
			check.unknownCounts[attempt.fingerprint]++
			check.erasedAllowance++
		}
	}
	if r.keyPositions != nil {
		check.conditions = r.newConditionCheck(attempts)
	}
	check.receipts = slices.DeleteFunc(attempts, func(attempt attempt) bool { return attempt.failure != "" })
	slices.SortFunc(check.receipts, func(a, b attempt) int { return cmp.Compare(a.position, b.position) })
	return check
}

func (c *logCheck) checkRecord(record *client.Record) {
	e := record.Entry
	if record.Rejected != nil {
		c.result.Violations.add("%s position %d is rejected: %v", c.shard, record.Position, record.Rejected)
		return
	}
	isOwn := len(e.Events) > 0 && c.keys[e.Signatures[0].PublicKey]
	isErased := isOwn && e.HasStubs()
	var fingerprint uint64
	if isOwn {
		fingerprint = c.computeFingerprint(e.Events)
	}
	isMatched := false
	for ; len(c.receipts) > 0 && c.receipts[0].position <= record.Position; c.receipts = c.receipts[1:] {
		receipt := c.receipts[0]
		if !isOwn || isMatched || receipt.position != record.Position || receipt.chainHash != record.ChainHash || (!isErased && receipt.fingerprint != fingerprint) {
			c.result.Violations.add("%s position %d does not hold the entry of its receipt, with chain hash %s", c.shard, receipt.position, receipt.chainHash)
		} else if receipt.condition != nil {
			c.conditions.checkSavedCondition(receipt.condition, record.Position)
		}
		isMatched = true
		c.result.CheckedCount++
	}
	if c.conditions != nil {
		c.conditions.applyRecord(record)
	}
	switch {
	case !isOwn || isMatched:
	case isErased && c.erasedAllowance > 0:
		c.erasedAllowance--
	case c.unknownCounts[fingerprint] > 0:
		c.unknownCounts[fingerprint]--
	default:
		c.result.Violations.add("%s position %d holds a duplicate, or an entry that was refused", c.shard, record.Position)
	}
}

// checkEnd reports the receipts beyond the last record.
func (c *logCheck) checkEnd() {
	for _, receipt := range c.receipts {
		c.result.Violations.add("%s position %d has a receipt but is not in the log", c.shard, receipt.position)
	}
	if c.conditions != nil {
		c.conditions.checkEnd()
	}
}

// checkAttempts reads the shard through a verifying consumer, up to a confirmed head.
func (r *writerRunner) checkAttempts(ctx context.Context, attempts []attempt) error {
	// Reading a long run's entries can take as long as appending them did.
	ctx, cancel := context.WithTimeout(ctx, setupTimeout+r.plan.Duration)
	defer cancel()
	check := r.newLogCheck(attempts)
	last, err := r.getConfirmedPosition(ctx, r.shard.Name)
	if err != nil {
		return err
	}
	consumer, err := r.client.NewConsumer(ctx, r.shard.Name, client.ConsumerOptions{From: r.startPosition})
	if err != nil {
		return err
	}
	defer consumer.Close()
	for record, err := range consumer.ReadRecords(ctx) {
		if err != nil {
			return fmt.Errorf("check the receipts of %s: %w", r.shard.Name, err)
		}
		if check.checkRecord(&record); record.Position >= last {
			break
		}
	}
	check.checkEnd()
	return nil
}
