package bench

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// appendsPerCondition is the mean number of appends for each conditional one, in the production workload.
const appendsPerCondition = 20

// condition is the part of an attempt that only a conditional append has.
type condition struct {
	keyIndex uint64
	// expectedSum is the condition. actualSum is what a condition_failed reported.
	expectedSum, actualSum uint64
}

// keyPositions holds the last positions of a port's keys, by key index. A condition is their sum in both shards.
//
// A writer task's condition is the latest sum that it has learned from a receipt or a refusal. So a condition was
// true at some earlier time, and since sums only grow, conditionCheck can decide each answer from the log alone.
type keyPositions struct {
	inCountry []uint64
	// inPort is as of the task's startPosition, until conditionCheck advances it.
	inPort      []uint64
	learnedSums []atomic.Uint64
}

func (p *keyPositions) learnSum(keyIndex, sum uint64) {
	for learned := &p.learnedSums[keyIndex]; ; {
		if previous := learned.Load(); previous >= sum || learned.CompareAndSwap(previous, sum) {
			return
		}
	}
}

// learnResult takes the result of an entry whose first event has the key with keyIndex.
func (p *keyPositions) learnResult(keyIndex uint64, result client.Result) {
	if result.Err == nil {
		p.learnSum(keyIndex, p.inCountry[keyIndex]+result.Receipt.Position)
	} else if failure := entry.AsError(result.Err); failure.Code == entry.CodeConditionFailed {
		p.learnSum(keyIndex, failure.LastPosition)
	}
}

// readKeyPositions returns once the histories of the port and its country are complete, and sets startPosition.
func (r *writerRunner) readKeyPositions(ctx context.Context) (err error) {
	positions := &keyPositions{inCountry: make([]uint64, r.shard.Keys), inPort: make([]uint64, r.shard.Keys), learnedSums: make([]atomic.Uint64, r.shard.Keys)}
	if _, err := r.readBackdatedRecords(ctx, getCountryShard(r.shard.Name), positions.inCountry); err != nil {
		return err
	}
	if r.startPosition, err = r.readBackdatedRecords(ctx, r.shard.Name, positions.inPort); err != nil {
		return err
	}
	if keyIndex := slices.Index(positions.inPort, 0); keyIndex >= 0 {
		return fmt.Errorf("key %d has no event in the history of %s, which ends at position %d", keyIndex, r.shard.Name, r.startPosition)
	}
	for index := range positions.learnedSums {
		positions.learnedSums[index].Store(positions.inCountry[index] + positions.inPort[index])
	}
	r.keyPositions = positions
	return nil
}

// readBackdatedRecords fills lastPositions, and returns the position of the first checkpoint that is over
// minProductionLogAge later than the shard's genesis. It fails if the shard is younger.
func (r *writerRunner) readBackdatedRecords(ctx context.Context, shard entry.ShardName, lastPositions []uint64) (uint64, error) {
	consumer, err := r.client.NewConsumer(ctx, shard, client.ConsumerOptions{From: entry.GenesisPosition})
	if err != nil {
		return 0, err
	}
	defer consumer.Close()
	var creationTime time.Time
	for record, err := range consumer.ReadRecords(ctx) {
		if err != nil {
			return 0, fmt.Errorf("read the history of %s: %w", shard, err)
		}
		if record.Position == entry.GenesisPosition {
			if creationTime = time.UnixMicro(record.Timestamp); time.Since(creationTime) <= minProductionLogAge {
				return 0, fmt.Errorf("%s was created at %s; expected a log time over %s ago, from the nodes' initial_log_age", shard, creationTime, minProductionLogAge)
			}
		}
		recordLastPositions(lastPositions, &record)
		if record.Rejected == nil && record.Entry.Kind == entry.KindCheckpoint && time.UnixMicro(record.Timestamp).Sub(creationTime) > minProductionLogAge {
			return record.Position, nil
		}
	}
	return 0, ctx.Err()
}

func recordLastPositions(lastPositions []uint64, record *client.Record) {
	if record.Rejected != nil {
		return
	}
	for index := range record.Entry.Events {
		// The country's shard also has keys of its larger ports.
		if keyIndex := parseSSCCKey(record.Entry.Events[index].Key); keyIndex < uint64(len(lastPositions)) {
			lastPositions[keyIndex] = record.Position
		}
	}
}

// appendConditionally returns before the Writer has resolved the condition, unless the loop is closed.
func (r *writerRunner) appendConditionally(ctx context.Context, connection *connection, events []entry.Event, expectedSum uint64, callback func(client.Result)) error {
	if r.plan.Rate == 0 {
		return connection.AppendIfAsync(ctx, expectedSum, events, callback)
	}
	events = slices.Clone(events)
	for index := range events {
		events[index].Key, events[index].Payload = slices.Clone(events[index].Key), slices.Clone(events[index].Payload)
	}
	// The last appends outlast the context of the load. The Writer's timeout bounds them.
	r.conditionalAppends.Go(func() error {
		return connection.AppendIfAsync(context.WithoutCancel(ctx), expectedSum, events, callback)
	})
	return nil
}

// conditionCheck compares the answers to conditions with the log. A saved entry's condition must be the sum just
// before it. A refusal must report a larger sum than its condition, which an event of that key in the log produced.
type conditionCheck struct {
	shard     entry.ShardName
	positions *keyPositions
	// unconfirmedRefusals holds each refusal's key and position in the port, until a record has that key.
	unconfirmedRefusals map[keyPosition]bool
	violations          *violations
}

type keyPosition struct{ keyIndex, position uint64 }

func (r *writerRunner) newConditionCheck(attempts []attempt) *conditionCheck {
	check := &conditionCheck{shard: r.shard.Name, positions: r.keyPositions, unconfirmedRefusals: map[keyPosition]bool{}, violations: &r.result.Violations}
	for _, attempt := range attempts {
		if refused := attempt.condition; refused == nil || attempt.failure != entry.CodeConditionFailed {
			continue
		} else if refused.actualSum <= refused.expectedSum {
			check.violations.add("%s refused the condition %d on key %d, and reported the position %d", check.shard, refused.expectedSum, refused.keyIndex, refused.actualSum)
		} else {
			check.unconfirmedRefusals[keyPosition{refused.keyIndex, refused.actualSum - r.keyPositions.inCountry[refused.keyIndex]}] = true
		}
	}
	return check
}

// checkSavedCondition precedes the applyRecord of the entry's record.
func (c *conditionCheck) checkSavedCondition(saved *condition, position uint64) {
	if sum := c.positions.inCountry[saved.keyIndex] + c.positions.inPort[saved.keyIndex]; sum != saved.expectedSum {
		c.violations.add("%s position %d has the condition %d on key %d, whose last position was %d", c.shard, position, saved.expectedSum, saved.keyIndex, sum)
	}
}

func (c *conditionCheck) applyRecord(record *client.Record) {
	recordLastPositions(c.positions.inPort, record)
	for index := range record.Entry.Events {
		delete(c.unconfirmedRefusals, keyPosition{parseSSCCKey(record.Entry.Events[index].Key), record.Position})
	}
}

func (c *conditionCheck) checkEnd() {
	for refusal := range c.unconfirmedRefusals {
		c.violations.add("%s refused a condition on key %d because of position %d, which has no event of that key", c.shard, refusal.keyIndex, refusal.position)
	}
}

// conditionResult covers the conditional appends that were scheduled during the measured duration.
type conditionResult struct {
	SavedCount, FailedCount, ErrorCount uint64
	AckLatency                          histogram
}

func (c *conditionResult) addAttempt(finished *attempt) {
	latency := finished.finishedAt - finished.scheduledAt
	switch finished.failure {
	case "":
		c.SavedCount++
	case entry.CodeConditionFailed:
		c.FailedCount++
	default:
		c.ErrorCount, latency = c.ErrorCount+1, infinite
	}
	c.AckLatency.addLatency(latency, 1)
}

// ConditionReport covers the conditional appends of the production workload.
type ConditionReport struct {
	SavedCount uint64 `json:"saved_count"`
	// FailedCount got condition_failed, which counts as a receipt. ErrorCount got neither answer.
	FailedCount uint64   `json:"failed_count"`
	ErrorCount  uint64   `json:"error_count"`
	AckP50      *float64 `json:"ack_p50_ms"`
	AckP99      *float64 `json:"ack_p99_ms"`
}

func buildConditionReport(writers []*writerResult) *ConditionReport {
	report, latency := &ConditionReport{}, histogram{}
	for _, writer := range writers {
		report.SavedCount += writer.Conditions.SavedCount
		report.FailedCount += writer.Conditions.FailedCount
		report.ErrorCount += writer.Conditions.ErrorCount
		latency.addHistogram(writer.Conditions.AckLatency)
	}
	report.AckP50, report.AckP99 = latency.getQuantile(0.5), latency.getQuantile(0.99)
	return report
}
