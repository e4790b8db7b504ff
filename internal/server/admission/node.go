// Package admission decides when a replica passes an append to its log. Everything behind that point
// is first in, first out, so a backlog must wait before it (journal/decisions/admission.md).
//
// One signal drives all decisions: the delay from an entry's admission to its apply, above its recent minimum.
//
//	window      sizes the bytes in flight from that delay and the commit rate
//	jitterMeter tells the stalls in that delay from a queue
//	Queue       divides the window between grants and their sources
//	Credit      tells a writer how much to send, so that the rest waits in the writer
//	Node        divides the node between its shards, and slows background work
//
// Only Node.Yield and Node.RunInBackground read a clock or block.
package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// EntryOverheadBytes and eventOverheadBytes stand for the CPU time and memory that do not depend on size.
	EntryOverheadBytes = 512
	eventOverheadBytes = 256
	// nodeInterval is the period over which a Node measures its commit rate and counts its backlogged shards.
	nodeInterval = 250 * time.Millisecond
)

// ComputeCost returns the charge for an entry of byteCount bytes. All sizes and rates in this package count charged bytes.
func ComputeCost(byteCount, eventCount int) int64 {
	return int64(byteCount + EntryOverheadBytes + max(eventCount, 1)*eventOverheadBytes)
}

// Node is the state that the queues of one node share. The zero value is ready, and safe for concurrent use.
type Node struct {
	// ToleratesStalls enables the allowance of jitter.go. It must be set before the first use.
	ToleratesStalls bool

	// committedBytes counts all applied entries.
	committedBytes atomic.Int64

	// mutex guards the fields below. It is taken after the lock of a Queue.
	mutex             sync.Mutex
	intervalStart     time.Time
	current, previous nodeLoad
	commitRate        float64
	jitterMeter       jitterMeter
	// backgroundTime is when the background work so far would have ended at the rate of its floor.
	backgroundTime time.Time
	cpuShare       cpuShare
}

// nodeLoad is what a Node counts in one interval.
type nodeLoad struct {
	committedBytes       int64
	backloggedShardCount int
	// sampleCount delays were measured, of which delayedCount exceeded their target.
	sampleCount, delayedCount int
}

// hasDelays is a stricter test than isCongested, because a single task delays all others on its core.
func (l nodeLoad) hasDelays() bool { return 4*l.delayedCount > l.sampleCount }

func (l nodeLoad) isCongested() bool {
	return 2*l.delayedCount > l.sampleCount || l.backloggedShardCount > 0
}

// lockAt takes the mutex, and starts a new interval if one is due.
func (n *Node) lockAt(now time.Time) {
	n.mutex.Lock()
	if elapsed := now.Sub(n.intervalStart); elapsed >= nodeInterval {
		n.commitRate = float64(n.current.committedBytes) / elapsed.Seconds()
		n.jitterMeter.endInterval()
		n.cpuShare.adjust(n.current.hasDelays(), float64(elapsed/nodeInterval))
		if n.intervalStart, n.previous, n.current = now, n.current, (nodeLoad{}); elapsed >= 2*nodeInterval {
			n.previous = nodeLoad{}
		}
	}
}

// recordCommit counts applied entries, whichever replica admitted them.
func (n *Node) recordCommit(now time.Time, byteCount int64) {
	n.lockAt(now)
	defer n.mutex.Unlock()
	n.jitterMeter.endGroup(now, n.committedBytes.Load(), n.commitRate)
	n.current.committedBytes += byteCount
	n.committedBytes.Add(byteCount)
}

func (n *Node) recordDelay(now time.Time, isDelayed bool) {
	n.lockAt(now)
	defer n.mutex.Unlock()
	if n.current.sampleCount++; isDelayed {
		n.current.delayedCount++
	}
}

// measureJitter takes the batch with ticket, which was applied at now, and returns the allowance for jitter.
func (n *Node) measureJitter(now time.Time, ticket Ticket, baseDelay time.Duration) time.Duration {
	if !n.ToleratesStalls {
		return 0
	}
	n.lockAt(now)
	defer n.mutex.Unlock()
	n.jitterMeter.recordSample(now, ticket, baseDelay)
	return n.jitterMeter.computeAllowance()
}

// recordBacklog counts a backlogged shard, which last called it at previousTime. It returns that shard's
// equal share of the node's reserved bytes. The shard's rate settles at that share divided by excessDelay.
func (n *Node) recordBacklog(now, previousTime time.Time, excessDelay time.Duration) int64 {
	n.lockAt(now)
	defer n.mutex.Unlock()
	if previousTime.Before(n.intervalStart) {
		n.current.backloggedShardCount++
	}
	reservedBytes := max(n.commitRate*(reservedDelay+n.jitterMeter.computeAllowance()/reservedJitterRatio).Seconds(), minReservedBytes)
	if n.commitRate < minBytesPerSecond {
		reservedBytes = max(reservedBytes, minBytesPerSecond*min(excessDelay, maxExcessDelay).Seconds())
	}
	return int64(reservedBytes / float64(max(n.current.backloggedShardCount, n.previous.backloggedShardCount, 1)))
}

// isCongested reports whether appends have recently queued on the node.
func (n *Node) isCongested(now time.Time) bool {
	n.lockAt(now)
	defer n.mutex.Unlock()
	return n.previous.isCongested()
}
