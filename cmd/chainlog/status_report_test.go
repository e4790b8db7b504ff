package main

import (
	"bufio"
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

func TestStatusStartsWithTheCauseAndShortensItsConsequences(t *testing.T) {
	const shardCount, nodeCount = 33, 4
	var statuses []operator.ShardStatus
	for index := range shardCount {
		name, holders := entry.ShardName(fmt.Sprint("nl/p", index)), []string{"a", "b"}
		if index == shardCount-1 {
			holders = holders[:1]
		}
		statuses = append(statuses, operator.ShardStatus{Shard: name, Leader: "a", UnderReplicated: []operator.RangeCopies{{Nodes: holders}}, Problems: []operator.Problem{
			{Code: "under_replicated", Message: fmt.Sprintf("%s has %d copies", name, len(holders)), Remedy: "wait"},
			{Code: "node_unreachable", Message: fmt.Sprint("node c", index%nodeCount), Remedy: "start it"},
		}})
	}
	statuses[20].Problems = append(statuses[20].Problems, operator.Problem{Code: "corrupt_data", Message: "node a", Remedy: "check the disk"})
	formatStatuses := func(printsAll bool) string {
		var output strings.Builder
		app := &application{stdout: bufio.NewWriter(&output)}
		if count := app.printStatuses(statuses, printsAll); count != shardCount+nodeCount+1 {
			t.Errorf("the problem count is %d, expected %d", count, shardCount+nodeCount+1)
		}
		testutil.RequireNoError(t, app.flushOutput())
		return output.String()
	}
	const expectedStart = `node_unreachable: node c0
node_unreachable: node c1
node_unreachable: node c2
node_unreachable: node c3
  What to do: start it

corrupt_data: node a
  What to do: check the disk

under_replicated: nl/p32 has 1 copies
under_replicated: nl/p20 has 2 copies
under_replicated: nl/p0 has 2 copies
under_replicated: 30 more, which --all lists
  What to do: wait

SHARD `
	if output := formatStatuses(false); !strings.HasPrefix(output, expectedStart) || strings.Count(output, "\n") > 25 || !strings.Contains(output, "33 of 33 shards have a leader") {
		t.Errorf("status printed:\n%s\nexpected at most 25 lines that start with:\n%s", output, expectedStart)
	}
	if output := formatStatuses(true); strings.Count(output, "\nnl/p") != shardCount || strings.Count(output, "under_replicated: nl/p") != shardCount {
		t.Errorf("status --all printed:\n%s\nexpected %d rows and ranges", output, shardCount)
	}
}
