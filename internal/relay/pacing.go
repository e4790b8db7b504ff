package relay

import "time"

const (
	// maxPagesPerSecond is a replica's target for all the subscribers in a feed's tree together.
	// Each page costs each of them a system call, a wakeup and a head's signatures.
	maxPagesPerSecond = 2000
	// minSlotInterval and maxSlotInterval bound the delay that this target adds.
	minSlotInterval = 2 * time.Millisecond
	maxSlotInterval = 10 * time.Millisecond
	// efficientPageBytes is the size above which waiting for a larger page saves little.
	efficientPageBytes = 128 << 10
)

// updatePacing counts the feed's tree, and sets the interval of a replica's pages for it. A relay
// adds no delay, because it passes on the pages of its replica. The caller holds Server.mutex.
func (f *Feed) updatePacing() {
	var count int64
	for element := f.subscribers.all.Front(); element != nil; element = element.Next() {
		count += 1 + element.Value.(*subscriber).descendantCount.Load()
	}
	f.descendantCount.Store(count)
	fillTime := time.Duration(efficientPageBytes / max(1, f.subscribers.bytesPerSecond) * float64(time.Second))
	interval := min(time.Duration(count)*time.Second/maxPagesPerSecond, maxSlotInterval, max(fillTime, minSlotInterval))
	if !f.isReplica() || interval < minSlotInterval {
		interval = 0
	}
	f.slotInterval.Store(int64(interval))
}

// waitForNextSlot paces a subscriber that has caught up. The slots are the same for all of the
// feed's subscribers, so they share one page for each. A page on a quiet shard never waits.
func (f *Feed) waitForNextSlot() {
	if interval := time.Duration(f.slotInterval.Load()); interval > 0 {
		now := time.Now()
		time.Sleep(now.Truncate(interval).Add(interval).Sub(now))
	}
}
