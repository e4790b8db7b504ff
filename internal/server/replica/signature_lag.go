package replica

import (
	"cmp"
	"slices"
	"time"
)

// headTimes records when a majority signed each size, at most once in each PingInterval.
type headTimes []headTime

type headTime struct {
	size     uint64
	signedAt time.Duration
}

// maxHeadTimes bounds headTimes, and so the lag that it can measure.
const maxHeadTimes = 256

// addHead reports whether it recorded size.
func (h *headTimes) addHead(size uint64, now time.Duration) bool {
	if count := len(*h); count > 0 && now-(*h)[count-1].signedAt < PingInterval {
		return false
	}
	*h = append((*h)[max(len(*h)+1-maxHeadTimes, 0):], headTime{size, now})
	return true
}

// findFirstAbove returns the index of the first head that is larger than size, or len(h).
func (h headTimes) findFirstAbove(size uint64) int {
	index, _ := slices.BinarySearchFunc(h, size+1, func(head headTime, size uint64) int { return cmp.Compare(head.size, size) })
	return index
}

// reportLags tells the Monitor how long ago a majority of set signed the first head that each peer has not.
func (c *HeadCollector) reportLags(set ReplicaSet) {
	monitor := c.config.Monitor
	if monitor == nil {
		return
	}
	now := monitor.clock().Monotonic
	if !c.times.addHead(c.publishedSize, now) {
		return
	}
	firstNeeded := len(c.times) - 1
	for _, node := range set.Nodes {
		if size := c.signedSizes[node]; size > 0 && node != c.config.Node {
			lag, index := signatureLag{reportedAt: now}, c.times.findFirstAbove(size)
			if firstNeeded = min(firstNeeded, index); index < len(c.times) {
				lag.duration = now - c.times[index].signedAt
			}
			monitor.reportLag(node, c.config.Origin, lag)
		}
	}
	c.times = slices.Delete(c.times, 0, firstNeeded)
}

// clearLag withdraws the lag of a peer that has caught up after the shard's last head.
func (c *HeadCollector) clearLag(node NodeID) {
	if len(c.times) > 1 && c.signedSizes[node] >= c.publishedSize {
		c.config.Monitor.reportLag(node, c.config.Origin, signatureLag{})
	}
}
