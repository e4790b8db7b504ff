package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// maxEpochClockSkew is the largest difference between two clocks that agree on the time of an epoch.
const maxEpochClockSkew = time.Minute

type nodeClock struct {
	node NodeID
	time time.Time
}

// listEpochClocks returns the wall clocks of the recovery's replicas in ascending order, and their lower median.
// A node that has answered counts even if it is suspected now, so that its peer's clock never decides alone.
func (c *reportCollector) listEpochClocks() (clocks []nodeClock, median time.Time) {
	clocks = []nodeClock{{c.config.Node, time.UnixMicro(c.now.Wall)}}
	for _, node := range listNodesOnce(c.config.Placement.listNodes()) {
		if peer := c.config.Monitor.GetPeer(node); node != c.config.Node && (peer.IsAlive || c.answers[node] != nil) {
			clocks = append(clocks, nodeClock{node, time.UnixMicro(c.now.Monotonic.Microseconds() + peer.clockOffset)})
		}
	}
	slices.SortFunc(clocks, func(a, b nodeClock) int { return cmp.Or(a.time.Compare(b.time), cmp.Compare(a.node, b.node)) })
	return clocks, clocks[(len(clocks)-1)/2].time
}

// checkEpochClocks fails if the recovery records an epoch, and at most half of listEpochClocks agree with their median.
func (c *reportCollector) checkEpochClocks() *entry.Error {
	request := &c.recovery.request
	if request.Epoch == nil {
		return nil
	}
	clocks, median := c.listEpochClocks()
	agreeingCount, readings := 0, make([]string, len(clocks))
	for i, clock := range clocks {
		if clock.time.Sub(median).Abs() <= maxEpochClockSkew {
			agreeingCount++
		}
		readings[i] = fmt.Sprintf("%s shows %s", request.GetNodeName(clock.node), clock.time.UTC().Format(time.RFC3339))
	}
	if agreeingCount >= computeMajority(len(clocks)) {
		return nil
	}
	return entry.Errorf(entry.CodeUnsafeChange, "the live replicas' clocks determine the epoch number, but no majority of them agrees within %s: %s; "+
		"correct the clocks or start another replica, then run recover again", maxEpochClockSkew, strings.Join(readings, ", "))
}
