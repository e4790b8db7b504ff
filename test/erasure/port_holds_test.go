package erasure

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

const declaration = `,"errorDeclaration":{"declarationTime":"2026-01-02T00:00:00Z"}`

// formatAggregation returns the lines of an event for parent and children. further has more members, each with a leading comma.
func formatAggregation(action string, year int, further, parent string, children ...string) (lines string) {
	payload := fmt.Sprintf(`{"type":"AggregationEvent","action":%q,"eventTime":"%d-01-01T00:00:00Z","parentID":%q,"childEPCs":%q%s}`, action, year, parent, children, further)
	for _, key := range append(children, parent) {
		lines += fmt.Sprintf(`{"key":%q,"type":"loading","payload":%s}`+"\n", key, payload)
	}
	return lines
}

func TestErasureIsRefusedForAHoldThatDependsOnBothSidesOfAPortsOpening(t *testing.T) {
	t.Parallel()
	packing, hold := formatAggregation("ADD", 2001, "", "PARENT", "CHILD"), formatEvent("PARENT", "customs_hold.vet")
	copies := strings.SplitAfter(packing, "\n")
	childCopy, parentCopy := copies[0], copies[1]
	cases := map[string]struct{ countryEvents, portEvents, arguments string }{
		"withdrawn-unpacking": {packing + formatAggregation("DELETE", 2002, "", "PARENT", "CHILD"), formatAggregation("DELETE", 2002, declaration, "PARENT", "CHILD") + hold, "nl/* --key CHILD"},
		"withdrawn-emptying":  {packing + formatAggregation("DELETE", 2002, "", "PARENT") + hold, formatAggregation("DELETE", 2002, declaration, "PARENT"), "nl/* --key CHILD"},
		"erased-declaration":  {packing + hold, formatAggregation("DELETE", 2002, "", "PARENT", "CHILD") + formatAggregation("DELETE", 2002, declaration, "PARENT", "CHILD"), "nl/rtm --port-only --key PARENT --key CHILD"},
		"erased-container":    {hold, packing, "nl/rtm --port-only --key PARENT"},
		"divided-packing":     {parentCopy + hold, childCopy + formatEvent("PARENT", "scanned"), "nl/rtm --port-only --key PARENT"},
		"only-childs-copy":    {childCopy + formatEvent("PARENT", "scanned"), hold, "nl --key PARENT"},
		"nested-container":    {formatAggregation("ADD", 2000, "", "PARENT-ship", "PARENT") + formatEvent("PARENT-ship", "customs_hold.vet"), childCopy + formatEvent("PARENT", "scanned"), "nl/rtm --port-only --key PARENT"},
		"unnamed-port":        {packing, hold, "nl --key CHILD"},
		"repeated-packing":    {"", formatAggregation("ADD", 2100, "", "OTHER", "CHILD") + formatAggregation("ADD", 2101, "", "PARENT", "CHILD") + hold, "nl/rtm --key CHILD"},
	}
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, NodeCount: 1, ReplicaCount: 1})
	renameKeys := func(name, text string) string {
		return strings.NewReplacer("PARENT", name+"-parent", "CHILD", name+"-child").Replace(text)
	}
	var countryEvents, portEvents string
	for name, testCase := range cases {
		countryEvents, portEvents = countryEvents+renameKeys(name, testCase.countryEvents), portEvents+renameKeys(name, testCase.portEvents)
	}
	cluster.MustRun(countryEvents, "append", "nl")
	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.MustRun(portEvents, "append", "nl/rtm")
	// The repeat needs a later log time than the repacking.
	cluster.MustRun(renameKeys("repeated-packing", formatAggregation("ADD", 2100, "", "OTHER", "CHILD")), "append", "nl/rtm")
	for name, testCase := range cases {
		arguments := strings.Fields("erase " + renameKeys(name, testCase.arguments))
		if result := cluster.Run("", arguments...); result.ExitCode != 3 || !strings.Contains(result.Stderr, "customs_hold.vet") {
			t.Errorf("%s: expected a refusal that names the hold: %s", name, result)
			continue
		}
		cluster.MustRun("", append(arguments, "--remove-hold", "customs_hold.vet")...)
	}
}

func TestErasureIsRefusedForAHoldThatOnlyAnotherPortHasReleased(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, NodeCount: 1, ReplicaCount: 1})
	cluster.MustRun(formatEvent("box", "customs_hold.vet"), "append", "nl")
	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.MustRun("", "shard", "create", "nl/ams")
	cluster.MustRun(formatEvent("box", "customs_release.vet"), "append", "nl/ams")
	for _, shards := range []string{"nl", "nl/*"} {
		if result := cluster.Run("", "erase", shards, "--key", "box"); result.ExitCode != 3 || !strings.Contains(result.Stderr, "customs_hold.vet") {
			t.Fatalf("%s: expected a refusal that names the hold: %s", shards, result)
		}
	}
	cluster.MustRun(formatEvent("box", "customs_release.vet"), "append", "nl")
	cluster.MustRun("", "erase", "nl/*", "--key", "box")
}

func TestErasureIsRefusedForAHoldOfAPortWithoutAShard(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, NodeCount: 1, ReplicaCount: 1})
	cluster.MustRun(formatEvent("box", "customs_hold.vet"), "append", "nl/vli")
	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.MustRun(formatEvent("box", "customs_release.vet"), "append", "nl/rtm")
	if result := cluster.Run("", "erase", "nl/*", "--key", "box"); result.ExitCode != 3 || !strings.Contains(result.Stderr, "customs_hold.vet") {
		t.Fatalf("expected a refusal that names the hold: %s", result)
	}
	cluster.MustRun(formatEvent("box", "customs_release.vet"), "append", "nl/vli")
	cluster.MustRun("", "erase", "nl/*", "--key", "box")
}

func TestLibraryErasesWhatTheCommandErases(t *testing.T) {
	t.Parallel()
	const link, spelling = "https://id.gs1.org/00/195212340000000010", "HTTPS://ID.GS1.ORG/00/195212340000000010"
	cluster, ctx := harness.StartReleasedCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1}), t.Context()
	position := cluster.AppendVerbatim(countryShard, entry.NewEvent("scanned", []byte(spelling), nil))
	cluster.Migrate()
	cluster.MustRun("", "shard", "create", "nl/rtm")
	_, err := cluster.Client.Erase(ctx, portShard, []byte(link))
	testutil.RequireCode(t, err, entry.CodeUnsafeChange)
	testutil.RequireNoError(t, testutil.Must(cluster.Client.Erase(ctx, countryShard, []byte(link)))[0].Err)
	if record := testutil.Must(cluster.Client.GetRecord(ctx, countryShard, position)); !record.Entry.Events[0].IsStub() {
		t.Errorf("the event under %s is not erased", spelling)
	}
}
