package promises

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const maxFaultDuration = 600 * time.Millisecond

var processFaults = []fault{
	{"kill one node", (*campaign).killOneNode},
	{"pause one node", (*campaign).pauseOneNode},
	{"stop one node gracefully", (*campaign).stopOneNode},
	{"reboot one node", (*campaign).rebootOneNode},
	{"kill nodes during checkpoints", (*campaign).killDuringCheckpoints},
	{"kill a majority", (*campaign).killMajority},
	{"reboot a country", (*campaign).rebootCountry},
	{"overlap brief faults", (*campaign).overlapBriefFaults},
	{"move a replica", (*campaign).moveReplica},
	{"restart views", (*campaign).restartViews},
}

var networkFaults = []fault{
	{"isolate the leader with its writers", (*campaign).isolateLeader},
	{"block one direction", (*campaign).blockOneDirection},
	{"cut one link", (*campaign).cutOneLink},
	{"separate all nodes", (*campaign).separateAllNodes},
	{"lose receipts and fail over", (*campaign).loseReceipts},
}

func (c *campaign) killOneNode() {
	target := c.chooseReplica()
	target.Kill()
	c.restartAfterReceipts(target)
}

func (c *campaign) stopOneNode() {
	target := c.chooseReplica()
	target.Stop()
	c.restartAfterReceipts(target)
}

func (c *campaign) rebootOneNode() {
	target := c.chooseReplica()
	c.requireNoError("reboot", target.SimulateReboot())
	c.restartAfterReceipts(target)
}

func (c *campaign) restartAfterReceipts(target *devcluster.Process) {
	c.expectAvailability(target)
	c.sleepUpTo(maxFaultDuration)
	c.MustStart(target)
}

func (c *campaign) pauseOneNode() {
	target := c.chooseReplica()
	c.requireNoError("pause", target.Pause())
	c.expectAvailability(target)
	c.sleepUpTo(maxFaultDuration)
	c.requireNoError("resume", target.Resume())
}

func (c *campaign) killDuringCheckpoints() {
	for range 3 {
		target, ctx, done := c.chooseReplica(), c.newContext(), make(chan error, 1)
		go func() {
			_, err := c.Client.CreateCheckpoint(ctx, mainShard)
			done <- err
		}()
		c.sleepUpTo(10 * time.Millisecond)
		target.Kill()
		c.MustStart(target)
		c.requireNoError("create a checkpoint", <-done)
	}
}

// killMajority kills two replicas, and expects appends to resume once one of them is back.
func (c *campaign) killMajority() {
	killedNodes := excludeNodes(c.listReplicas(mainShard), c.chooseReplica())
	for _, killedNode := range killedNodes {
		killedNode.Kill()
	}
	c.expectAvailability(killedNodes...)
	first := chooseElement(c, killedNodes)
	c.MustStart(first)
	c.restartAfterReceipts(excludeNodes(killedNodes, first)[0])
}

func (c *campaign) rebootCountry() {
	nodes := c.ListNodes(mainShard.GetCountry())
	for _, process := range nodes {
		c.requireNoError("reboot", process.SimulateReboot())
	}
	c.expectAvailability(nodes...)
	for _, index := range c.random.Perm(len(nodes)) {
		c.MustStart(nodes[index])
		c.sleepUpTo(maxFaultDuration / 4)
	}
}

func (c *campaign) overlapBriefFaults() {
	for range 4 {
		c.injectBriefFault()
	}
}

// injectBriefFault disturbs any node of the country without destroying data. It does not wait for the
// shard to recover, so it can meet an election, a rejoin or a move.
func (c *campaign) injectBriefFault() {
	nodes := c.ListNodes(mainShard.GetCountry())
	target := chooseElement(c, nodes)
	c.sleepUpTo(maxFaultDuration / 4)
	choiceCount := 3
	if c.network == nil {
		choiceCount--
	}
	switch c.random.IntN(choiceCount) {
	case 0:
		c.logStep("  kill %s", target.Name)
		target.Kill()
		defer c.MustStart(target)
	case 1:
		c.logStep("  pause %s", target.Name)
		c.requireNoError("pause", target.Pause())
		defer func() { c.requireNoError("resume", target.Resume()) }()
	case 2:
		c.logStep("  isolate %s", target.Name)
		c.network.separateNodes(target.Name, listNames(nodes)...)
		defer c.network.healLinks()
	}
	c.sleepUpTo(maxFaultDuration)
}

// chooseMove returns a move of a replica of mainShard or of its registry to the spare node.
func (c *campaign) chooseMove() operator.Move {
	country := mainShard.GetCountry()
	shard := chooseElement(c, []entry.ShardName{mainShard, mainShard, entry.GetRegistryName(country)})
	replicas := c.listReplicas(shard)
	move := operator.Move{Shard: shard, From: chooseElement(c, replicas).Name, To: excludeNodes(c.ListNodes(country), replicas...)[0].Name}
	c.logStep("  %+v", move)
	return move
}

// moveReplica runs a move during another fault.
func (c *campaign) moveReplica() {
	move := c.chooseMove()
	ctx, done := c.newContext(), make(chan error, 1)
	go func() { done <- c.finishMove(ctx, move) }()
	c.injectBriefFault()
	c.requireNoError("move the replica", <-done)
}

// cancelMove interrupts a move once it is open, and cancels it during another fault.
func (c *campaign) cancelMove() {
	move := c.chooseMove()
	countryOperator := operator.Operator{Client: c.Client, Country: move.Shard.GetCountry()}
	ctx, done := c.newContext(), make(chan error, 1)
	moveContext, interrupt := context.WithCancel(ctx)
	defer interrupt()
	countryOperator.OnWait = func(string) { interrupt() }
	c.logStep("  the interrupted move returned %v", countryOperator.MoveReplica(moveContext, move))
	c.sleepUpTo(maxFaultDuration)
	go func() {
		done <- wait.RetryUntilSuccess(ctx, maxFaultDuration/4, func() error { return countryOperator.CancelMove(ctx, move.Shard) })
	}()
	c.injectBriefFault()
	c.requireNoError("cancel the move", <-done)
}

// finishMove repeats the move, as an operator would after the concurrent fault has made it fail.
func (c *campaign) finishMove(ctx context.Context, move operator.Move) error {
	countryOperator := operator.Operator{Client: c.Client, Country: move.Shard.GetCountry()}
	lastWait := ""
	countryOperator.OnWait = func(description string) { lastWait = description }
	for {
		err := countryOperator.MoveReplica(ctx, move)
		if err == nil || ctx.Err() != nil {
			return err
		}
		c.logStep("  the move failed, last waiting for %q: %v", lastWait, err)
		time.Sleep(maxFaultDuration / 4)
	}
}

// restartViews kills the country's views, which are also relays, and erases some of their caches.
func (c *campaign) restartViews() {
	c.MustRun("", "checkpoint", string(mainShard), "--wait-attested")
	views := c.ListViews(mainShard.GetCountry())
	for _, process := range views {
		if process.Kill(); c.flipCoin() {
			c.requireNoError("erase the cache", process.Wipe())
		}
	}
	c.injectBriefFault()
	c.MustStart(views...)
}

func (c *campaign) isolateLeader() {
	leader, _ := c.findRoles()
	pinned, err := c.shard.ConnectPinnedWriter(c.newContext(), leader.Name)
	c.requireNoError("connect to the leader", err)
	pinned.Start(*rateFlag, 0)
	c.network.separateNodes(leader.Name, listNames(c.Nodes)...)
	c.healAfterReceipts(leader)
	pinned.Stop(c.newContext())
}

func (c *campaign) healAfterReceipts(unavailable ...*devcluster.Process) {
	c.expectAvailability(unavailable...)
	c.sleepUpTo(maxFaultDuration)
	c.network.healLinks()
}

// blockOneDirection makes a node only send or only receive, towards the nodes and perhaps the clients.
func (c *campaign) blockOneDirection() {
	target, others, isOutbound := c.chooseReplica(), listNames(c.Nodes), c.flipCoin()
	if c.flipCoin() {
		others = append(others, clients)
	}
	c.logStep("  outbound %t, others %v", isOutbound, others)
	for _, other := range others {
		if isOutbound {
			c.network.blockLinks(target.Name, other)
		} else {
			c.network.blockLinks(other, target.Name)
		}
	}
	c.healAfterReceipts(target)
}

// cutOneLink separates the leader from one follower, while the other follower reaches both.
func (c *campaign) cutOneLink() {
	leader, followers := c.findRoles()
	c.network.separateNodes(leader.Name, chooseElement(c, followers).Name)
	c.healAfterReceipts()
}

func (c *campaign) separateAllNodes() {
	nodes := c.ListNodes(mainShard.GetCountry())
	for _, process := range nodes {
		c.network.separateNodes(process.Name, listNames(nodes)...)
	}
	c.healAfterReceipts(nodes...)
}

// loseReceipts lets the leader save entries without its answers arriving, so that the writers must
// learn their outcome from its successor.
func (c *campaign) loseReceipts() {
	leader, _ := c.findRoles()
	c.network.blockLinks(leader.Name, clients)
	c.sleepUpTo(maxFaultDuration)
	leader.Kill()
	c.restartAfterReceipts(leader)
	c.network.healLinks()
}
