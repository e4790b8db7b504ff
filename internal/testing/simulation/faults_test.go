package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// progressTimeout is the virtual time that a cluster has to converge after the faults stop.
const progressTimeout = 90 * time.Second

// maxFaultDuration bounds an outage, and the delay of a frame.
const maxFaultDuration = 4 * time.Second

// faultInjector applies any number of crashes, pauses and network faults, and loses or rolls back
// the disks of at most a minority at a time.
type faultInjector struct {
	cluster *cluster
	// faults lists the kinds that this run uses, so that runs differ in character.
	faults []func(*node)
	images map[*node][]disk
	// damaged maps each node that lost data to the chain size that it must serve again.
	damaged map[*node]uint64
	// skewed is the one node whose clock may be wrong.
	skewed          *node
	mayNeedRecovery bool
	// isCopyingAfterRecovery is true while the node that ran recover may hold the only complete log.
	isCopyingAfterRecovery     bool
	hasRequestedEpoch          bool
	damageCount, recoveryCount uint64
}

func newFaultInjector(c *cluster) *faultInjector {
	return &faultInjector{cluster: c, images: map[*node][]disk{}, damaged: map[*node]uint64{}, skewed: drawElement(c, c.nodes)}
}

func (f *faultInjector) listGeneralFaults() []func(*node) {
	return []func(*node){
		f.killProcess, f.rebootNode, f.rebootAllNodes, f.pauseProcess, f.stallDisk, f.isolateNode, f.breakLink, f.splitNetwork,
		f.wipeDisk, f.restoreImage, f.restoreImage, f.restoreBehindPartition, f.corruptWAL, f.damageWAL, f.changeReplicaSet, f.skewClock, f.drainNode,
		f.recoverWithoutNode,
	}
}

// selectGeneralFaults draws the faults of a run, and usually lets the shard converge before them.
func (f *faultInjector) selectGeneralFaults() {
	c, all, convergenceProbability := f.cluster, f.listGeneralFaults(), 0.85
	if c.drawChance(0.4) {
		// These runs start many generations, often on the node with the wrong clock.
		f.faults = []func(*node){f.skewClock, f.restoreImage, drawElement(c, []func(*node){f.wipeDisk, f.recoverWithoutNode, f.changeReplicaSet})}
		f.faults = append(f.faults, f.recoverWithoutNode, f.rebootAllNodes, drawElement(c, all), drawElement(c, all))
		f.skewed, convergenceProbability = drawElement(c, []*node{c.nodes[0], f.skewed}), 0.3
		f.skewClock(nil)
	}
	for len(f.faults) < 2 {
		f.faults = slices.DeleteFunc(slices.Clone(all), func(func(*node)) bool { return c.drawChance(0.5) })
	}
	// Images from the founding have the oldest memberships.
	for range c.random.IntN(4) {
		c.runFor(c.drawDuration(0, 100*time.Millisecond))
		f.images[c.nodes[0]] = append(f.images[c.nodes[0]], c.nodes[0].disk)
	}
	if c.drawChance(convergenceProbability) {
		c.runUntil(progressTimeout, c.isConverged)
	}
}

func (f *faultInjector) injectFaults(duration time.Duration) {
	c := f.cluster
	c.network.faultProbability = drawElement(c, []float64{0, 0, 0.01, 0.1})
	c.network.delay = drawElement(c, []time.Duration{500 * time.Microsecond, 5 * time.Millisecond, 40 * time.Millisecond})
	for _, n := range c.nodes {
		n.syncDelay = drawElement(c, []time.Duration{time.Millisecond, time.Millisecond, 10 * time.Millisecond, 80 * time.Millisecond})
	}
	maxGap := drawElement(c, []time.Duration{150 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second})
	for deadline := c.now + duration; c.now < deadline; {
		// Half of the faults come right after a change of leader, when the protocol is most exposed.
		termCount, isWatching := len(c.checker.leaders), c.drawChance(0.5)
		c.runUntil(c.drawDuration(0, maxGap), func() bool { return isWatching && len(c.checker.leaders) > termCount })
		c.runFor(c.drawDuration(0, 4*c.network.delay))
		n := drawElement(c, c.nodes)
		f.images[n] = append(f.images[n], n.disk)
		drawElement(c, c.nodes).requestRead()
		target := drawElement(c, c.nodes)
		if leader := c.findLeader(); leader != nil && c.drawChance(0.4) {
			target = leader
		}
		if index := slices.IndexFunc(c.nodes, isStartingGeneration); index >= 0 && c.drawChance(0.5) {
			target = c.nodes[index]
			f.images[target] = append(f.images[target], target.disk)
		}
		if c.drawChance(0.05) {
			target.requestCheckpoint()
		}
		drawElement(c, f.faults)(target)
	}
}

func isStartingGeneration(n *node) bool {
	status := n.getStatus()
	return status.IsLeader && len(status.Voters) == 1 && !status.AcceptsAppends
}

// undoLater runs undo after a short or a long outage.
func (f *faultInjector) undoLater(undo func()) {
	f.cluster.schedule(f.drawOutage(), undo)
}

func (f *faultInjector) drawOutage() time.Duration {
	c := f.cluster
	return c.drawDuration(0, drawElement(c, []time.Duration{20 * time.Millisecond, 500 * time.Millisecond, maxFaultDuration}))
}

func (f *faultInjector) killProcess(n *node) {
	n.kill()
	f.undoLater(n.start)
}

func (f *faultInjector) rebootNode(n *node) {
	n.cutPower()
	f.undoLater(n.start)
}

func (f *faultInjector) rebootAllNodes(*node) {
	for _, n := range f.cluster.nodes {
		f.rebootNode(n)
	}
}

func (f *faultInjector) pauseProcess(n *node) { n.pause(f.drawOutage()) }

func (f *faultInjector) stallDisk(n *node) { n.stallDisk(f.drawOutage()) }

func (f *faultInjector) isolateNode(n *node) {
	w := &f.cluster.network
	w.isolateNode(n)
	f.undoLater(func() {
		for _, other := range n.listOthers() {
			w.connectPair(n, other)
		}
	})
}

// breakLink blocks or holds one direction of one link.
func (f *faultInjector) breakLink(n *node) {
	c, other := f.cluster, drawElement(f.cluster, f.cluster.nodes)
	if other == n {
		return
	}
	if c.drawChance(0.5) {
		n, other = other, n
	}
	drawElement(c, []func(from, to *node){c.network.blockLink, c.network.holdLink})(n, other)
	f.undoLater(func() { c.network.restoreLink(n, other) })
}

// splitNetwork cuts a random side off from the rest, in one direction or both.
func (f *faultInjector) splitNetwork(*node) {
	c := f.cluster
	side, isOneWay := c.random.Uint64(), c.drawChance(0.3)
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			if fromSide, toSide := side>>from.id&1, side>>to.id&1; fromSide != toSide && (!isOneWay || fromSide == 0) {
				c.network.blockLink(from, to)
			}
		}
	}
	f.undoLater(c.network.restoreAllLinks)
}

func (f *faultInjector) getSmallestSetSize() int {
	size := maxNodeCount
	for _, set := range f.cluster.placement.Sets {
		if set.EndPosition == 0 {
			size = min(size, len(set.Nodes))
		}
	}
	return size
}

// countTolerated returns how many disks of the smallest open set may be damaged at once.
func (f *faultInjector) countTolerated() int { return (f.getSmallestSetSize() - 1) / 2 }

// forgetRepairedNodes removes from damaged the nodes that are current voters under a leader again.
func (f *faultInjector) forgetRepairedNodes() {
	c := f.cluster
	f.isCopyingAfterRecovery = f.isCopyingAfterRecovery && (c.findLeader() == nil || !c.isConverged())
	for _, n := range c.nodes {
		size, isDamaged := f.damaged[n]
		if status := n.getStatus(); isDamaged && status.CanServe && status.AppliedPosition > size {
			delete(f.damaged, n)
		}
	}
}

// damageDisk runs damage if that leaves the damaged nodes a minority.
func (f *faultInjector) damageDisk(n *node, damage func()) {
	f.forgetRepairedNodes()
	if _, isDamaged := f.damaged[n]; f.isCopyingAfterRecovery || !isDamaged && len(f.damaged) >= f.countTolerated() {
		return
	}
	f.damaged[n], f.mayNeedRecovery = f.cluster.checker.getSize(), true
	f.damageCount++
	if f.cluster.drawChance(0.6) {
		n.cutPower()
	}
	damage()
	f.undoLater(n.start)
}

func (f *faultInjector) wipeDisk(n *node) { f.damageDisk(n, n.wipeDisk) }

func (f *faultInjector) corruptWAL(n *node) { f.damageDisk(n, n.corruptWAL) }

func (f *faultInjector) damageWAL(n *node) { f.damageDisk(n, n.damageWAL) }

func (f *faultInjector) restoreImage(n *node) {
	if images := f.images[n]; len(images) > 0 {
		f.rollBackDisk(n, drawElement(f.cluster, images))
	}
}

// rollBackDisk restores image, unless its registry says that the shard has no other replica. Such a
// node has nobody to ask, which is a documented limit.
func (f *faultInjector) rollBackDisk(n *node, image disk) {
	if sets := image.placement.Sets; len(sets[len(sets)-1].Nodes) > 1 {
		f.damageDisk(n, func() { n.replaceDisk(image) })
	}
}

// restoreBehindPartition lets n take part in commits and votes that a minority misses, and rolls n
// back. It cuts n off from the others at once or right after its confirmation, which leaves n and
// the lagging minority as a majority.
func (f *faultInjector) restoreBehindPartition(n *node) {
	c, image, others := f.cluster, n.disk, n.listOthers()
	c.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	lagging, holders := others[:f.countTolerated()], others[f.countTolerated():]
	for _, laggingNode := range lagging {
		c.network.isolateNode(laggingNode)
	}
	c.runFor(c.drawDuration(0, time.Second))
	f.rollBackDisk(n, image)
	side := append(slices.Clone(lagging), n)
	for _, a := range side {
		for _, b := range side {
			c.network.restoreLink(a, b)
		}
	}
	n.start()
	if c.drawChance(0.5) {
		c.runUntil(time.Second, func() bool { return n.getStatus().State == replica.StateCurrent })
	}
	for _, holder := range holders {
		c.network.disconnectPair(n, holder)
	}
	c.runFor(c.drawDuration(0, 2*time.Second))
	f.undoLater(c.network.restoreAllLinks)
}

// changeReplicaSet adds n, removes it, or swaps it for another node.
func (f *faultInjector) changeReplicaSet(n *node) {
	c := f.cluster
	if c.isChangingSets() || c.checker.getSize() == 0 {
		return
	}
	nodes := slices.Clone(c.getTargetSet().Nodes)
	if index := slices.Index(nodes, n.id); index >= 0 {
		nodes = slices.Delete(nodes, index, index+1)
	}
	if added := drawElement(c, c.nodes).id; !slices.Contains(c.getTargetSet().Nodes, added) {
		nodes = append(nodes, added)
	}
	f.forgetRepairedNodes()
	if len(nodes) > 0 && len(nodes) <= 7 && len(f.damaged) <= (len(nodes)-1)/2 && (len(nodes) >= 2 || f.skewed.clockError <= 0) {
		c.addReplicaSet(nodes...)
	}
}

func (f *faultInjector) recoverWithoutNode(absent *node) { f.recoverWithoutNodes(absent) }

// recoverWithoutNodes reboots the other nodes while absent, a minority, is cut off, and runs recover on
// them. That may lose no receipt, since no disk is damaged. Sometimes the founder is cut off before any
// node hears of its generation, and the others recover again.
func (f *faultInjector) recoverWithoutNodes(absent ...*node) {
	c := f.cluster
	f.forgetRepairedNodes()
	if len(f.damaged) > 0 || f.isCopyingAfterRecovery || f.countTolerated() == 0 || c.isChangingSets() || c.checker.getSize() == 0 {
		return
	}
	faultProbability := c.network.faultProbability
	f.stopFaults()
	c.runFor(maxFaultDuration)
	for _, n := range absent {
		c.network.isolateNode(n)
	}
	for _, n := range excludeNodes(c.nodes, absent) {
		n.cutPower()
		n.start()
	}
	f.mayNeedRecovery, f.isCopyingAfterRecovery = true, true
	founder := f.recoverWithout(absent...)
	if founder != nil && c.drawChance(0.5) {
		c.network.restoreAllLinks()
		c.network.isolateNode(founder)
		f.recordFounderImage(founder)
		founder = f.recoverWithout(founder)
	}
	if founder != nil {
		f.recordFounderImage(founder)
	}
	c.network.faultProbability = faultProbability
	f.undoLater(c.network.restoreAllLinks)
}

// recoverWithout runs recover on the members other than absent, and returns the one on which it succeeded.
func (f *faultInjector) recoverWithout(absent ...*node) *node {
	c := f.cluster
	c.runFor(time.Second)
	for _, n := range excludeNodes(c.listMembers(), absent) {
		r := n.recoverHere(acceptLossOfNodes(absent...), func(response) {})
		if c.runUntil(10*time.Second, func() bool { return r.isFinished }); r.isSuccessful() {
			f.recoveryCount++
			return n
		}
	}
	return nil
}

func (f *faultInjector) recordFounderImage(founder *node) {
	f.cluster.runFor(f.cluster.drawDuration(0, 4*founder.syncDelay))
	f.images[founder] = append(f.images[founder], founder.disk)
}

func (f *faultInjector) skewClock(*node) {
	if c := f.cluster; f.getSmallestSetSize() >= 2 {
		f.skewed.clockError = drawElement(c, []time.Duration{tenYears, time.Minute, -time.Hour})
		c.tracef("node %d's clock is wrong by %s", f.skewed.id, f.skewed.clockError)
	}
}

func (f *faultInjector) drainNode(n *node) {
	if p := n.process; p != nil {
		f.cluster.tracef("node %d drains", n.id)
		p.run(func() { p.monitor.SetDeclinesLeadership(true) })
		f.undoLater(func() { p.run(func() { p.monitor.SetDeclinesLeadership(false) }) })
	}
}

func (f *faultInjector) stopFaults() {
	c := f.cluster
	c.tracef("faults stop")
	c.network.faultProbability = 0
	c.network.restoreAllLinks()
	for _, n := range c.nodes {
		n.resume()
		n.start()
	}
}

// requireProgress requires new receipts for every writer, answers to all requests, and convergence.
// The operator runs recover when status says so, which it may only after a disk was damaged.
func (f *faultInjector) requireProgress() {
	c := f.cluster
	for _, w := range c.writers {
		w.limit = min(w.savedCount+4, entriesPerStream)
	}
	isDone := func() bool {
		return !slices.ContainsFunc(c.writers, func(w *writer) bool { return w.savedCount < w.limit }) &&
			c.isConverged() && !c.checker.hasUnansweredRequests()
	}
	stoppedAt := c.now
	for !isDone() {
		if c.now-stoppedAt > progressTimeout {
			c.failf("no progress: not converged %s after the faults stopped", progressTimeout)
		}
		c.runFor(250 * time.Millisecond)
		if c.now-stoppedAt > 10*time.Second && (c.now-stoppedAt)%(5*time.Second) == 0 {
			f.recoverIfAdvised()
		}
	}
	clear(f.damaged)
	f.mayNeedRecovery, f.isCopyingAfterRecovery = false, false
	for _, w := range c.writers {
		w.limit = entriesPerStream
		w.scheduleAttempt(0)
	}
}

func (f *faultInjector) recoverIfAdvised() {
	c := f.cluster
	index := slices.IndexFunc(c.nodes, func(n *node) bool { return n.getStatus().NeedsRecover })
	if index < 0 {
		return
	}
	if !f.mayNeedRecovery {
		c.failf("no progress: node %d asks for recover, but no disk was damaged", index+1)
	}
	f.recoveryCount++
	f.followRecoveryAdvice(c.nodes[index], nil)
}

// parseSupersededNode returns the node whose unapplied entries of another generation refusal names. That
// refusal occurs only where an accepted loss is needed too.
func parseSupersededNode(refusal *entry.Error) (id replica.NodeID, isFound bool) {
	if refusal == nil {
		return 0, false
	}
	_, err := fmt.Sscanf(refusal.Message, "node nl-%d holds entries of another recovery", &id)
	return id, err == nil
}

// followRecoveryAdvice runs recover on n, and then whatever a refusal names. Nodes that have yet to
// join look like emptied ones, so it may have to accept a loss, which must include no receipt.
func (f *faultInjector) followRecoveryAdvice(n *node, options *replica.RecoveryRequest) {
	c := f.cluster
	n.recoverHere(options, func(result response) {
		if result.bestNode != 0 {
			c.schedule(time.Millisecond, func() { f.followRecoveryAdvice(c.getNode(result.bestNode), options) })
		} else if id, isFound := parseSupersededNode(result.err); isFound {
			acceptance := *cmp.Or(options, &replica.RecoveryRequest{})
			acceptance.LostNodes = append(slices.Clip(acceptance.LostNodes), id)
			c.schedule(time.Millisecond, func() { f.followRecoveryAdvice(n, &acceptance) })
		} else if _, text, isFound := strings.Cut(fmt.Sprint(result.err), "--accept-loss-after nl="); isFound {
			position, err := strconv.ParseUint(text, 10, 64)
			if err != nil || position < c.checker.lastReceiptPosition {
				c.failf("lost receipt: recover offers to continue after position %s, expected at least %d", text, c.checker.lastReceiptPosition)
			}
			acceptance := &replica.RecoveryRequest{AcceptLossAfter: &position, LostNodes: cmp.Or(options, &replica.RecoveryRequest{}).LostNodes}
			if !c.options.hasFeatureLevel1 {
				acceptance.Epoch, f.hasRequestedEpoch = &replica.Epoch{Number: 1}, true
			}
			c.schedule(time.Millisecond, func() { f.followRecoveryAdvice(n, acceptance) })
		}
	})
}
