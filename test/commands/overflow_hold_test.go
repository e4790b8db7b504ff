package commands

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestPortsReleaseLiftsNoLaterOverflowOfItsCountryShard(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	appendTypes := func(shard, prefix string, names ...string) {
		var lines strings.Builder
		for _, name := range names {
			fmt.Fprintf(&lines, `{"key":"box","type":"%s.%s"}`+"\n", prefix, name)
		}
		cluster.MustRun(lines.String(), "append", shard)
	}
	requireHolds := func(expected ...string) {
		t.Helper()
		var names []string
		for _, hold := range harness.DecodeLine[struct {
			State struct{ Holds []struct{ Name string } }
		}](t, cluster.MustRun("", "get", "nl/rtm", "box")).State.Holds {
			// The first holds stay open in the port.
			if !strings.HasPrefix(hold.Name, "first-") {
				names = append(names, hold.Name)
			}
		}
		if !slices.Equal(names, expected) {
			t.Errorf("the further holds are %v, expected %v", names, expected)
		}
	}
	// The erasure of the key closes this hold, so it counts for overflow when it is opened again.
	appendTypes("nl", "customs_hold", "drugs")
	cluster.MustRun("", "erase", "nl", "--key", "box", "--remove-hold", "all")
	var names []string
	for index := range holdtype.MaxOpenCount {
		names = append(names, fmt.Sprint("first-", index))
	}
	appendTypes("nl", "customs_hold", append(names, "vet")...)
	cluster.MustRun("", "shard", "create", "nl/rtm")
	requireHolds(holdtype.OverflowName)
	appendTypes("nl/rtm", "customs_release", holdtype.OverflowName)
	appendTypes("nl", "customs_hold", names[0])
	requireHolds()
	appendTypes("nl", "customs_hold", "drugs")
	requireHolds(holdtype.OverflowName)
}
