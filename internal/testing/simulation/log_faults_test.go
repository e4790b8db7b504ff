package simulation

import (
	"slices"
	"time"
)

// selectLogFaults adds, to the faults of a general run, as many that delay a WAL but not its store.
func (f *faultInjector) selectLogFaults() {
	f.selectGeneralFaults()
	for range len(f.faults) {
		f.faults = append(f.faults, drawElement(f.cluster, []func(*node){f.stallLog, f.crashAheadOfLog, f.crashAheadOfLog}))
	}
}

func (f *faultInjector) stallLog(n *node) { n.stallLog(f.drawOutage()) }

// crashAheadOfLog lets n sync its store ahead of its WAL and then ends its process, up to three times
// in a row. Sometimes another fault comes in between, such as one that changes the leader.
func (f *faultInjector) crashAheadOfLog(n *node) {
	c := f.cluster
	if !slices.Contains(c.listMembers(), n) {
		n = drawElement(c, c.listMembers())
	}
	for range 1 + c.random.IntN(3) {
		// Entries must commit without n.
		for _, other := range c.nodes {
			other.logStalledUntil = 0
			other.start()
		}
		if !c.runUntil(2*time.Second, func() bool { return n.getStatus().CanServe && c.findLeader() != nil }) || !f.storeAheadOfLog(n) {
			return
		}
		f.images[n] = append(f.images[n], n.disk)
		if c.drawChance(0.4) {
			drawElement(c, f.listGeneralFaults())(drawElement(c, c.nodes))
			c.runFor(c.drawDuration(0, 500*time.Millisecond))
			f.storeAheadOfLog(n)
		}
		drawElement(c, []func(*node){f.killProcess, f.killProcess, f.rebootNode, f.rebootAllNodes})(n)
	}
}

// storeAheadOfLog stalls the WAL of n, and syncs its store until that is ahead or a second has passed.
func (f *faultInjector) storeAheadOfLog(n *node) bool {
	c := f.cluster
	n.stallLog(c.drawDuration(time.Second, maxFaultDuration))
	for _, w := range c.writers {
		w.scheduleAttempt(0)
	}
	for deadline := c.now + time.Second; c.now < deadline && !n.isStoreAheadOfLog(); c.runFor(c.drawDuration(0, 100*time.Millisecond)) {
		if p := n.process; p != nil {
			p.run(p.storeState)
		}
	}
	return n.isStoreAheadOfLog()
}
