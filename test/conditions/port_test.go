package conditions

import (
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// Port nl/ams shares a node with its country's shard, and nl/rtm shares none.
func TestPortsCountEachAcknowledgedEventOfTheCountryWhileItsReplicasFail(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, NodeCount: 4, ReplicaCount: 3})
	var countryNodes []*devcluster.Process
	for _, endpoint := range testutil.Must(cluster.Client.ListEndpoints(t.Context(), "nl")) {
		countryNodes = append(countryNodes, cluster.GetNode(endpoint.Node.Name))
	}
	otherNode := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(process *devcluster.Process) bool { return !slices.Contains(countryNodes, process) })]
	writers, portPositions := map[entry.ShardName]*client.Writer{}, map[entry.ShardName]uint64{"nl/ams": 0, "nl/rtm": 0}
	for name, process := range map[entry.ShardName]*devcluster.Process{"nl": nil, "nl/ams": countryNodes[0], "nl/rtm": otherNode} {
		if process != nil {
			testutil.Must((&operator.Operator{Client: cluster.Client, Country: "nl"}).CreateShard(harness.NewContext(t), operator.ShardOptions{Name: name, NodeNames: []string{process.Name}}))
		}
		writers[name] = cluster.Client.NewWriter(name, client.WriterOptions{Timeout: harness.Timeout})
		defer writers[name].Close()
	}
	var countryPosition uint64
	checkConditions := func() {
		for range 20 {
			ctx, earlierPosition := harness.NewContext(t), countryPosition
			countryPosition = testutil.Must(writers["nl"].Append(ctx, newEvent("scanned", "box"))).Position
			for port, position := range portPositions {
				_, err := writers[port].AppendIf(ctx, earlierPosition+position, newEvent("claimed", "box"))
				requireFailedCondition(t, err, countryPosition+position)
				portPositions[port] = testutil.Must(writers[port].AppendIf(ctx, countryPosition+position, newEvent("claimed", "box"))).Position
			}
		}
	}
	checkConditions()
	countryNodes[1].Kill()
	checkConditions()
	testutil.RequireNoError(t, countryNodes[1].Wipe())
	cluster.MustStart(countryNodes[1])
	checkConditions()
	cluster.MustRun("", "status", "nl", "--wait")

	// Without a majority of the country's shard, a port saves no condition, but still takes other entries.
	countryNodes[1].Kill()
	countryNodes[2].Kill()
	for port, position := range portPositions {
		writer := cluster.Client.NewWriter(port, client.WriterOptions{Timeout: time.Second})
		defer writer.Close()
		if _, err := writer.AppendIf(t.Context(), countryPosition+position, newEvent("claimed", "box")); err == nil || entry.GetCode(err) == entry.CodeConditionFailed {
			t.Errorf("the condition in %s returned %v, expected no verdict", port, err)
		}
		testutil.Must(writers[port].Append(harness.NewContext(t), newEvent("scanned", "other")))
	}
}
