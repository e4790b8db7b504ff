package promises

import (
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
)

// fiveReplicaFaults leave as few as three of five replicas voting.
var fiveReplicaFaults = []fault{
	{"kill one node", (*campaign).killOneNode},
	{"pause one node", (*campaign).pauseOneNode},
	{"stop one node gracefully", (*campaign).stopOneNode},
	{"reboot a country", (*campaign).rebootCountry},
	{"overlap brief faults", (*campaign).overlapBriefFaults},
	{"wipe two disks", (*campaign).wipeTwoDisks},
	{"restore two old images", (*campaign).restoreTwoOldImages},
}

func (c *campaign) chooseTwoReplicas() []*devcluster.Process {
	first := c.chooseReplica()
	second := chooseElement(c, excludeNodes(c.listReplicas(mainShard), first))
	c.logStep("  second target %s", second.Name)
	return []*devcluster.Process{first, second}
}

func (c *campaign) wipeTwoDisks() {
	targets := c.chooseTwoReplicas()
	for _, target := range targets {
		c.requireNoError("wipe", target.Wipe())
	}
	c.expectAvailability(targets...)
	c.rejoinNodes(targets...)
}

func (c *campaign) restoreTwoOldImages() {
	targets := c.chooseTwoReplicas()
	for _, target := range targets {
		c.saveImage(target)
	}
	for _, target := range targets {
		c.restoreDisk(target, c.images[target], c.flipCoin())
	}
	c.rejoinNodes(targets...)
}

func TestPromisesHoldWithFiveReplicasAndGateways(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fixtureOptions{Options: devcluster.Options{ReplicaCount: 5}, hasProxies: true, maxLeaderStreams: 1})
	load := newFullLoad()
	load.WriterCount = 8
	f.startLoad(load)
	runCampaign(f, slices.Concat(fiveReplicaFaults, networkFaults))
	requiredCounts := []string{"saved", "delivered", "heads", "key_reads", "scanned_markers"}
	if *faultsFlag == "" {
		requiredCounts = append(requiredCounts, "outages", "refused", "forgeries")
	}
	requireNoViolation(t, f.finishHistory(), requiredCounts...)
}
