package simulation

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// maxEventsPerSecond ends a run in which replicas answer each other without end.
const maxEventsPerSecond = 100_000

// options describes a cluster. The zero value of each field but replicaCount is the product's
// behaviour on a healthy machine.
type options struct {
	seed uint64
	// replicaCount nodes form the first replica set; spareCount more can be added later.
	replicaCount, spareCount int
	preferredLeader          replica.NodeID
	retainedBytes            uint64
	// trustsDisks removes the restart rule: every disk counts as current.
	trustsDisks bool
	// skipsFsync reports writes as durable before they are.
	skipsFsync bool
	// delaysJoiners selects the faults that keep nodes of the replica set from voting.
	delaysJoiners bool
	// delaysLogs selects the faults that end a process whose store is synced ahead of its WAL.
	delaysLogs bool
	// slowsMachines selects the faults that make a machine slow.
	slowsMachines bool
	// cancelsMoves selects the faults that start and cancel changes of the replica set.
	cancelsMoves bool
	// usesConditions makes the writers compete for a few keys with conditional entries.
	usesConditions bool
	// hasFeatureLevel1 makes each recovery record no epoch.
	hasFeatureLevel1 bool
	// trace receives the replicas' logs and the faults.
	trace io.Writer
}

// violation is the panic value that ends a run in which a promise was broken.
type violation string

// cluster is one shard's nodes with their network, clients and virtual time.
type cluster struct {
	options options
	random  *rand.Rand
	now     time.Duration
	events  eventQueue
	// eventCount orders the events that are due at the same time.
	eventCount    uint64
	rateCheckedAt time.Duration

	// nodes[i] has the NodeID i+1.
	nodes   []*node
	network network
	// placement is the registry's current content. Nodes learn it with a delay.
	placement replica.Placement
	checker   checker
	writers   []*writer
	// crashesAhead counts the processes that ended with a stored record that their WAL lacks.
	crashesAhead crashCounts
	// skippedTime is true time that has passed without being simulated.
	skippedTime time.Duration
}

type crashCounts struct {
	leaderCount, followerCount uint64
}

func (k *crashCounts) add(isLeader bool) {
	if isLeader {
		k.leaderCount++
	} else {
		k.followerCount++
	}
}

type event struct {
	dueAt time.Duration
	order uint64
	run   func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].dueAt < q[j].dueAt || q[i].dueAt == q[j].dueAt && q[i].order < q[j].order
}
func (q *eventQueue) Push(e any) { *q = append(*q, e.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// newCluster starts every node on an empty, newly initialized disk.
func newCluster(o options) *cluster {
	c := &cluster{options: o, random: rand.New(rand.NewPCG(o.seed, 1)), now: time.Hour, checker: newChecker()}
	first := replica.ReplicaSet{Number: 1, StartPosition: 1}
	for i := range o.replicaCount + o.spareCount {
		c.nodes = append(c.nodes, &node{cluster: c, id: replica.NodeID(i + 1), syncDelay: time.Millisecond})
		if i < o.replicaCount {
			first.Nodes = append(first.Nodes, replica.NodeID(i+1))
		}
	}
	c.placement = replica.Placement{Sets: []replica.ReplicaSet{first}, PreferredLeader: o.preferredLeader}
	c.network = network{cluster: c, delay: 500 * time.Microsecond}
	for _, n := range c.nodes {
		n.disk = disk{isNew: true, placement: c.placement}
		n.start()
	}
	return c
}

func (c *cluster) schedule(delay time.Duration, run func()) {
	if c.eventCount%maxEventsPerSecond == 0 {
		if c.now-c.rateCheckedAt < time.Second {
			c.failf("message storm: %d events within a second", maxEventsPerSecond)
		}
		c.rateCheckedAt = c.now
	}
	c.eventCount++
	heap.Push(&c.events, event{dueAt: c.now + delay, order: c.eventCount, run: run})
}

// runUntil advances time until isDone holds after an event, and returns false on timeout.
func (c *cluster) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := c.now + timeout
	for !isDone() {
		if len(c.events) == 0 || c.events[0].dueAt > deadline {
			c.now = deadline
			return false
		}
		next := heap.Pop(&c.events).(event)
		c.now = next.dueAt
		next.run()
	}
	return true
}

func (c *cluster) runFor(duration time.Duration) {
	c.runUntil(duration, func() bool { return false })
}

// drawDuration returns a random duration in [low, high].
func (c *cluster) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(c.random.Int64N(int64(high-low)+1))
}

func (c *cluster) drawChance(probability float64) bool { return c.random.Float64() < probability }

func drawElement[T any](c *cluster, elements []T) T { return elements[c.random.IntN(len(elements))] }

func (c *cluster) getNode(id replica.NodeID) *node { return c.nodes[id-1] }

func (c *cluster) tracef(format string, arguments ...any) {
	if c.options.trace != nil {
		fmt.Fprintf(c.options.trace, "%12s %s\n", (c.now - time.Hour).Round(time.Microsecond), fmt.Sprintf(format, arguments...))
	}
}

func (c *cluster) failf(format string, arguments ...any) {
	message := fmt.Sprintf(format, arguments...)
	for _, n := range c.nodes {
		message += fmt.Sprintf("\n  node %d: %+v", n.id, n.getStatus())
	}
	panic(violation(message))
}

func (c *cluster) listOpenSets() []replica.ReplicaSet {
	return slices.DeleteFunc(slices.Clone(c.placement.Sets), func(set replica.ReplicaSet) bool { return set.EndPosition != 0 })
}

func (c *cluster) getTargetSet() replica.ReplicaSet {
	openSets := c.listOpenSets()
	return openSets[len(openSets)-1]
}

// listMembers returns the nodes of the newest replica set.
func (c *cluster) listMembers() []*node {
	var members []*node
	for _, id := range c.getTargetSet().Nodes {
		members = append(members, c.getNode(id))
	}
	return members
}

// findLeader returns the running node that accepts appends in the highest term, or nil.
func (c *cluster) findLeader() (leader *node) {
	for _, n := range c.nodes {
		if status := n.getStatus(); status.AcceptsAppends && !n.isPaused() && (leader == nil || status.Term > leader.getStatus().Term) {
			leader = n
		}
	}
	return leader
}

// addReplicaSet opens a set in the registry, and ends the previous one when the operator's command
// would: once every node of the new set reports it as active.
func (c *cluster) addReplicaSet(nodes ...replica.NodeID) {
	c.openReplicaSet(replica.ReplicaSet{Nodes: nodes, StartPosition: max(c.checker.getSize(), 1)})
}

func (c *cluster) openReplicaSet(set replica.ReplicaSet) {
	set.Number = uint64(len(c.placement.Sets)) + 1
	c.tracef("registry adds set %d with nodes %v", set.Number, set.Nodes)
	c.placement.Sets = append(slices.Clone(c.placement.Sets), set)
	var endPreviousSet func()
	endPreviousSet = func() {
		switch {
		case c.getTargetSet().Number != set.Number || !c.isChangingSets():
		case c.checker.getSize() == 0 || slices.ContainsFunc(c.listMembers(), func(n *node) bool { return n.getStatus().ActiveSet != set.Number }):
			c.schedule(100*time.Millisecond, endPreviousSet)
		default:
			c.endReplicaSet(c.listOpenSets()[0])
		}
	}
	endPreviousSet()
}

func (c *cluster) endReplicaSet(set replica.ReplicaSet) {
	c.tracef("registry ends set %d", set.Number)
	c.placement.Sets = slices.Clone(c.placement.Sets)
	c.placement.Sets[set.Number-1].EndPosition = c.checker.getSize()
}

// cancelMove makes the registry changes of the operator's command.
func (c *cluster) cancelMove() {
	openSets := c.listOpenSets()
	c.endReplicaSet(openSets[0])
	c.openReplicaSet(replica.ReplicaSet{Nodes: openSets[0].Nodes, StartPosition: openSets[1].StartPosition, IsRollback: true})
}

func (c *cluster) isChangingSets() bool { return len(c.listOpenSets()) > 1 }

// isConverged reports whether every node of the newest set is a current voter that has applied the
// whole chain and published its head.
func (c *cluster) isConverged() bool {
	for _, n := range c.listMembers() {
		if n.process == nil || n.process.publishedSize != c.checker.getSize() {
			return false
		}
	}
	return !c.isChangingSets() && !slices.ContainsFunc(c.listMembers(), func(n *node) bool {
		status := n.getStatus()
		return !status.CanServe || status.Problem != "" || status.AppliedPosition != c.checker.getSize() ||
			len(status.Voters) != len(c.getTargetSet().Nodes) || len(status.Learners) > 0
	})
}
