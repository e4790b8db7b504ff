package simulation

import (
	"bytes"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// disk is a node's data directory. Copying the value takes an image: its slices are never modified
// in place.
type disk struct {
	// records is the synced part of the WAL, and token is the random name of its last sync.
	records [][]byte
	token   uint64
	epoch   uint64
	// stored and applyState are what storage last synced.
	stored     []verifier.Record
	applyState []byte
	placement  replica.Placement
	isNew      bool
	// hasLostWrites is set from the discovery of a loss until the next record.
	hasLostWrites bool
}

// node is a machine. Its fields outlive its processes.
type node struct {
	cluster *cluster
	id      replica.NodeID
	process *process

	disk disk
	// pageCache holds WAL records that survive the process but may not survive a power loss.
	pageCache [][]byte
	// marker is the last token, kept outside the data directory. A reboot sets it to 0.
	marker uint64

	syncDelay                 time.Duration
	stalledUntil, pausedUntil time.Duration
	clockError                time.Duration
	// logStalledUntil delays only the WAL, as a backlog of other shards' writes does.
	logStalledUntil time.Duration
	// isRegistryFrozen keeps the node from learning new replica sets.
	isRegistryFrozen bool
	// egress, ingress and diskWrites limit the node's frames and WAL records.
	egress, ingress, diskWrites rateLimit
	// linkDelay is added to each frame that the node sends or receives.
	linkDelay time.Duration
}

func excludeNodes(nodes, excluded []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(excluded, n) })
}

func (n *node) listOthers() []*node { return excludeNodes(n.cluster.nodes, []*node{n}) }

func (n *node) getStatus() replica.Status {
	if n.process == nil || n.process.replica == nil {
		return replica.Status{State: replica.StateStale, Problem: "not running"}
	}
	return n.process.replica.GetStatus()
}

func (n *node) isPaused() bool { return n.cluster.now < n.pausedUntil }

// start runs a process unless one is running. It checks the marker as the real node does.
func (n *node) start() {
	if n.process != nil {
		return
	}
	c := n.cluster
	c.tracef("node %d starts", n.id)
	n.flushPageCache(len(n.pageCache))
	isRolledBack := n.marker != 0 && n.disk.token != n.marker && !c.options.trustsDisks
	if isRolledBack {
		n.disk.hasLostWrites, n.disk.isNew = true, false
	}
	if isRolledBack || n.marker == 0 || n.disk.epoch == 0 {
		n.disk.epoch = c.random.Uint64() | 1
	}
	n.updateMarker()
	n.process = startProcess(n)
	n.notifyOthers((*replica.Monitor).ReportLoss)
}

func (n *node) updateMarker() {
	n.disk.token = n.cluster.random.Uint64() | 1
	n.marker = n.disk.token
}

func (n *node) notifyOthers(notify func(*replica.Monitor, replica.NodeID)) {
	c := n.cluster
	for _, other := range n.listOthers() {
		if p := other.process; p != nil && !c.network.links[n.id][other.id].isBlocked {
			delay := max(c.network.links[n.id][other.id].lastArrivalAt-c.now, c.network.delay)
			c.schedule(delay, func() { p.run(func() { notify(p.monitor, n.id) }) })
		}
	}
}

func (n *node) flushPageCache(count int) {
	n.disk.records = append(slices.Clip(n.disk.records), n.pageCache[:count]...)
	n.disk.hasLostWrites = n.disk.hasLostWrites && count == 0
	n.pageCache = n.pageCache[count:]
}

// stopProcess ends the process. Any prefix of the writes that it had queued reaches the page cache.
func (n *node) stopProcess() {
	if p := n.process; p != nil {
		count := n.cluster.random.IntN(len(p.unsynced) + 1)
		if n.isLogStalled() && n.cluster.drawChance(0.7) {
			count = 0
		}
		n.pageCache, p.unsynced = append(n.pageCache, p.unsynced[:count]...), p.unsynced[count:]
		if n.isStoreAheadOfLog() {
			n.cluster.crashesAhead.add(n.getStatus().IsLeader)
		}
		n.process, n.pausedUntil = nil, 0
	}
}

// kill ends the process, and the kernel closes its connections.
func (n *node) kill() {
	if n.process != nil {
		n.cluster.tracef("node %d is killed", n.id)
		n.stopProcess()
		n.notifyOthers((*replica.Monitor).ReportDisconnect)
	}
}

// cutPower ends the process silently and clears the marker. Unsynced sectors survive in any order,
// and the WAL drops everything from the first missing one, so a random prefix of records remains.
func (n *node) cutPower() {
	n.cluster.tracef("node %d loses power", n.id)
	n.stopProcess()
	n.flushPageCache(n.cluster.random.IntN(len(n.pageCache) + 1))
	n.pageCache, n.marker = nil, 0
}

// replaceDisk kills the process and swaps the data directory for image. The marker stays.
func (n *node) replaceDisk(image disk) {
	n.kill()
	n.cluster.tracef("node %d gets a disk with %d WAL records and %d positions", n.id, len(image.records), len(image.stored))
	n.disk, n.pageCache = image, nil
}

func (n *node) wipeDisk() {
	sets := n.cluster.placement.Sets
	first := sets[0]
	first.EndPosition = 0
	n.replaceDisk(disk{placement: replica.Placement{Sets: []replica.ReplicaSet{first}}})
}

// damageWAL destroys a random range of the WAL's records, which is empty if the damage is to
// other shards' records.
func (n *node) damageWAL() {
	image, random := n.disk, n.cluster.random
	from := random.IntN(len(image.records) + 1)
	to := min(from+random.IntN(1<<random.IntN(6)), len(image.records))
	image.records = slices.Concat(image.records[:from], image.records[to:])
	image.epoch, image.isNew, image.hasLostWrites = 0, false, true
	n.replaceDisk(image)
}

// corruptWAL destroys every record of the WAL. The records in storage stay.
func (n *node) corruptWAL() {
	image := n.disk
	image.records, image.epoch, image.isNew = nil, 0, false
	n.replaceDisk(image)
}

func (n *node) pause(duration time.Duration) {
	n.cluster.tracef("node %d pauses for %s", n.id, duration)
	n.pausedUntil = max(n.pausedUntil, n.cluster.now+duration)
}

func (n *node) stallDisk(duration time.Duration) {
	n.cluster.tracef("node %d's disk stalls for %s", n.id, duration)
	n.stalledUntil = n.cluster.now + duration
}

func (n *node) stallLog(duration time.Duration) {
	n.cluster.tracef("node %d's WAL stalls for %s", n.id, duration)
	n.logStalledUntil = n.cluster.now + duration
}

func (n *node) isLogStalled() bool { return n.cluster.now < n.logStalledUntil }

// isStoreAheadOfLog reports whether the last record that storage has synced is in a queued Write and
// in no record of the WAL.
func (n *node) isStoreAheadOfLog() bool {
	if n.process == nil || len(n.disk.stored) == 0 {
		return false
	}
	hasLastStored := func(record []byte) bool { return bytes.Contains(record, n.disk.stored[len(n.disk.stored)-1].Data) }
	return slices.ContainsFunc(n.process.unsynced, hasLastStored) && !slices.ContainsFunc(slices.Concat(n.disk.records, n.pageCache), hasLastStored)
}

// resume ends a pause and a stall of the disk or the WAL.
func (n *node) resume() { n.pausedUntil, n.stalledUntil, n.logStalledUntil = 0, 0, 0 }
