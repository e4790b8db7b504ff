package checker

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

// checkHeads checks that a majority signed the final log, and that every head is one of its prefixes.
func (c *shardChecker) checkHeads() {
	if head := c.verifyHead(c.final.Head); head != nil && (head.Size != c.log.getSize() || !c.log.hasRoot(head.Size, head.Root)) {
		c.reportViolation(VerifiedChain, "the log of %d entries does not reproduce its head (%d, %x)", c.log.getSize(), head.Size, head.Root)
	}
	for _, observed := range c.Heads {
		head := c.verifyHead(observed.Note)
		if head == nil {
			continue
		}
		c.report.Counts["heads"]++
		if !c.log.hasRoot(head.Size, head.Root) {
			c.reportViolation(SingleOrder, "the signed head (%d, %x) is no prefix of the log of %d entries", head.Size, head.Root, c.log.getSize())
		}
		if head.Size < observed.MinPosition {
			c.reportViolation(RealTimeOrder, "a head of size %d was confirmed after the receipt for position %d", head.Size, observed.MinPosition)
		}
	}
}

// verifyHead returns nil, and reports a violation, unless note is a valid head of the shard.
func (c *shardChecker) verifyHead(note string) *spec.Head {
	head, err := spec.ParseHead(note)
	if err != nil {
		c.reportViolation(VerifiedChain, "%v", err)
		return nil
	}
	isSigned := slices.ContainsFunc(c.final.ReplicaSets, func(set history.ReplicaSet) bool {
		return set.Start <= head.Size && (set.End == 0 || head.Size <= set.End) && head.IsSignedByMajority(set.Keys)
	})
	if !isSigned || head.Origin != spec.FormatOrigin(c.report.Shard, c.final.ShardID) {
		c.reportViolation(VerifiedChain, "no majority of a replica set that covers its size signed the head %q", note)
		return nil
	}
	return head
}

// checkConsumers checks that each consumer returned one range of the final log.
func (c *shardChecker) checkConsumers() {
	consumers, nextPositions := make(map[uint64]history.Consumer), make(map[uint64]uint64)
	for _, consumer := range c.Consumers {
		consumers[consumer.ID], nextPositions[consumer.ID] = consumer, consumer.From
	}
	for _, delivery := range c.Deliveries {
		description := consumers[delivery.Consumer].Description
		if expected := nextPositions[delivery.Consumer]; delivery.FirstPosition != expected {
			c.reportViolation(SingleOrder, "%s returned position %d, expected %d", description, delivery.FirstPosition, expected)
		}
		nextPositions[delivery.Consumer] = delivery.LastPosition + 1
		c.checkDelivery(description, delivery)
	}
	verifiedThrough := make(map[uint64]uint64)
	for id, consumer := range consumers {
		verifiedThrough[consumer.Checkpoint] = max(verifiedThrough[consumer.Checkpoint], nextPositions[id]-1)
	}
	c.checkCheckpoints(verifiedThrough)
}

func (c *shardChecker) checkDelivery(description string, d history.Delivery) {
	c.report.Counts["delivered"] += int(d.LastPosition - d.FirstPosition + 1)
	if d.FirstPosition == 0 || d.LastPosition > c.log.getSize() ||
		c.log.records[d.LastPosition].fingerprintSum-c.log.records[d.FirstPosition-1].fingerprintSum != d.Fingerprint {
		c.reportViolation(SingleOrder, "%s returned records at positions %d to %d that differ from the log of %d entries",
			description, d.FirstPosition, d.LastPosition, c.log.getSize())
	}
	if d.HeadSize < d.LastPosition || !c.log.hasRoot(d.HeadSize, d.HeadRoot) {
		c.reportViolation(VerifiedChain, "%s returned position %d under the head (%d, %x), which does not prove it",
			description, d.LastPosition, d.HeadSize, d.HeadRoot)
	}
	if d.RejectedCount > 0 {
		c.reportViolation(Authority, "%s rejected %d records at positions %d to %d", description, d.RejectedCount, d.FirstPosition, d.LastPosition)
	}
	for _, stub := range d.Stubs {
		c.report.Counts["delivered_stubs"]++
		c.checkStub(description, stub)
	}
}

// checkCheckpoints checks that a consumer that started at a checkpoint reached the next one. A consumer
// recomputes the state of each checkpoint that it passes, so by induction it would reach the end.
func (c *shardChecker) checkCheckpoints(verifiedThrough map[uint64]uint64) {
	for index, checkpoint := range c.log.checkpoints {
		end := c.final.VerifiedPosition
		if checkpoint >= end {
			return
		}
		if index+1 < len(c.log.checkpoints) {
			end = min(end, c.log.checkpoints[index+1])
		}
		c.report.Counts["checkpoints"]++
		if verifiedThrough[checkpoint] < end {
			c.reportViolation(Checkpoints, "verification from checkpoint %d reached position %d, expected %d", checkpoint, verifiedThrough[checkpoint], end)
		}
	}
}
