package simulation

import (
	"slices"
	"time"
)

// selectJoinFaults draws faults that keep up to a minority of the nodes from voting, from the founding
// on, and damage the voters' disks meanwhile. The limit on damaged disks is that of every other run.
func (f *faultInjector) selectJoinFaults() {
	c, general := f.cluster, f.listGeneralFaults()
	f.faults = []func(*node){
		f.rollBackQuorum, f.rollBackQuorum, f.delayJoiners, f.restoreImage, drawElement(c, general), drawElement(c, general),
		drawElement(c, []func(*node){f.wipeMinority, f.recoverWithoutMinority, f.rebootAllNodes}),
	}
	c.runUntil(time.Second, func() bool { return c.nodes[0].getStatus().IsLeader })
	for _, n := range f.drawMinority(c.listMembers()[1:]) {
		f.delayNode(n)
	}
	for range c.random.IntN(4) {
		c.runFor(c.drawDuration(0, 100*time.Millisecond))
		f.recordImages()
	}
}

// drawMinority returns as many of candidates, in random order, as may be damaged at once.
func (f *faultInjector) drawMinority(candidates []*node) []*node {
	f.cluster.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return candidates[:min(f.countTolerated(), len(candidates))]
}

func (f *faultInjector) recordImages() {
	for _, n := range f.cluster.nodes {
		f.images[n] = append(f.images[n], n.disk)
	}
}

// delayNode stalls the disk of n, which then answers queries but acknowledges nothing. Sometimes it
// applies another outage instead.
func (f *faultInjector) delayNode(n *node) {
	if c := f.cluster; c.drawChance(0.7) {
		n.stallDisk(c.drawDuration(0, maxFaultDuration))
	} else {
		drawElement(c, []func(*node){f.killProcess, f.pauseProcess, f.isolateNode})(n)
	}
}

// delayJoiners delays the members that do not serve.
func (f *faultInjector) delayJoiners(*node) {
	for _, n := range f.drawMinority(slices.DeleteFunc(f.cluster.listMembers(), func(n *node) bool { return n.getStatus().CanServe })) {
		f.delayNode(n)
	}
}

// wipeMinority makes several replicas rejoin at once, slowly.
func (f *faultInjector) wipeMinority(*node) {
	for _, n := range f.drawMinority(f.cluster.listMembers()) {
		f.wipeDisk(n)
		n.start()
		f.delayNode(n)
	}
}

func (f *faultInjector) recoverWithoutMinority(*node) {
	f.recoverWithoutNodes(f.drawMinority(f.cluster.listMembers())...)
}

// rollBackQuorum leaves a minority, which includes the leader and otherwise only voters, to commit and
// change the membership as far as it can. Then it rolls back all of that minority at once.
func (f *faultInjector) rollBackQuorum(*node) {
	c, leader := f.cluster, f.cluster.findLeader()
	if leader == nil || f.countTolerated() == 0 {
		return
	}
	voters := slices.DeleteFunc(leader.listOthers(), func(n *node) bool { return !slices.Contains(leader.getStatus().Voters, n.id) })
	holders := append([]*node{leader}, f.drawMinority(voters)...)
	holders = holders[:min(len(holders), f.countTolerated())]
	f.recordImages()
	excluded := excludeNodes(drawElement(c, [][]*node{voters, c.nodes}), holders)
	for _, from := range holders {
		for _, to := range excluded {
			c.network.blockLink(from, to)
		}
	}
	c.runFor(c.drawDuration(0, 500*time.Millisecond))
	for _, n := range holders {
		f.rollBackDisk(n, f.images[n][len(f.images[n])-1])
	}
	f.undoLater(c.network.restoreAllLinks)
}
