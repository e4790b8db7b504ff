package commands

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func requireRefusalText(t *testing.T, result harness.Result, expected string) {
	t.Helper()
	if result.RequireExitCode(t, 3); !strings.Contains(result.Stdout, expected) {
		t.Fatalf("%s\nexpected %s", result, expected)
	}
}

func TestLegalHoldCoversSpellingsContainersAndNewPorts(t *testing.T) {
	t.Parallel()
	const urn, link = "urn:epc:id:sgtin:0614141.107346.2017", "https://id.gs1.org/01/10614141073464/21/2017"
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ReplicaCount: 1})
	for _, pair := range [][2]string{{"pallet", urn}, {"container", "pallet"}, {"container", "sibling"}} {
		cluster.MustRun(fmt.Sprintf(`{"type":"EPCISDocument","epcisBody":{"eventList":[{"type":"AggregationEvent","action":"ADD","eventTime":"2026-01-01T00:00:00Z","parentID":%q,"childEPCs":[%q]}]}}`,
			pair[0], pair[1]), "append", "nl", "--format", "epcis")
	}
	cluster.MustRun("", "legal-hold", "add", "nl", "--key", urn, "--case", "first")
	cluster.MustRun("", "legal-hold", "add", "nl", "--key", link, "--case", "second")
	for _, key := range []string{urn, link, "pallet", "container"} {
		requireRefusalText(t, cluster.Run("", "erase", "nl", "--key", "sibling", "--key", key), `"legal_hold"`)
	}
	// Without the command's own check, the replicas refuse the tombstone, and the writer continues.
	results, err := cluster.Client.Erase(harness.NewContext(t), "nl", []byte("pallet"))
	if err != nil || results[0].Outcome != client.Refused || entry.GetCode(results[0].Err) != entry.CodeLegalHold {
		t.Fatalf("Erase returned %+v and %v, expected %s", results, err, entry.CodeLegalHold)
	}
	if results, err = cluster.Client.Erase(harness.NewContext(t), "nl", []byte("sibling")); err != nil || results[0].Outcome != client.Saved {
		t.Fatalf("the erasure of a key without a hold returned %+v and %v", results, err)
	}
	cluster.Run("", "legal-hold", "release", "nl", "--key", urn).RequireExitCode(t, 2)
	cluster.MustRun("", "legal-hold", "release", "nl", "--case", "second")
	requireRefusalText(t, cluster.Run("", "legal-hold", "release", "nl", "--case", "second"), `"not_found"`)

	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.MustRun("", "shard", "create", "nl/ams")
	cluster.MustRun(`{"key":"free","type":"arrived"}`+"\n"+fmt.Sprintf(`{"key":%q,"type":"arrived"}`, urn), "append", "nl/rtm")
	holds := harness.DecodeLines[client.LegalHold](t, cluster.MustRun("", "legal-hold", "list", "nl/rtm"))
	if len(holds) != 2 || holds[0].Shard != "nl/rtm" || holds[0].KeyHashCount != 0 || holds[0].Key != link || holds[0].Case != "first" || holds[1].KeyHashCount == 0 {
		t.Fatalf("the holds are %+v, expected an inherited one and its original", holds)
	}
	requireRefusalText(t, cluster.Run("", "erase", "nl/rtm", "--key", "free"), "inherited")
	cluster.MustRun("", "legal-hold", "add", "nl/rtm", "--key", urn, "--case", "first")
	cluster.MustRun("", "erase", "nl/rtm", "--key", "free")
	requireRefusalText(t, cluster.Run("", "erase", "nl/rtm", "--port-only", "--key", urn), `"legal_hold"`)

	// The hold is older than both ports, so only a command that names nl releases it there.
	for _, port := range []string{"nl/rtm", "nl/ams"} {
		cluster.MustRun("", "legal-hold", "release", port, "--key", urn)
		requireRefusalText(t, cluster.Run("", "erase", "nl/rtm,nl", "--key", urn), `"legal_hold"`)
	}
	requireRefusalText(t, cluster.Run("", "legal-hold", "release", "nl/rtm", "--key", urn), `"not_found"`)
	cluster.MustRun("", "legal-hold", "release", "nl", "--key", urn)

	// A hold that was added through the ports ends in their predecessor with the last of them.
	cluster.MustRun("", "legal-hold", "add", "nl/rtm,nl/ams", "--key", urn, "--case", "third")
	cluster.MustRun("", "legal-hold", "release", "nl/rtm", "--key", urn)
	requireRefusalText(t, cluster.Run("", "erase", "nl/rtm,nl", "--key", urn), `"legal_hold"`)
	cluster.MustRun("", "legal-hold", "release", "nl/ams", "--key", urn)
	cluster.MustRun("", "erase", "nl/rtm,nl", "--key", urn)
	cluster.MustRun("", "audit", "nl/*")
}

func TestLegalHoldGuideRuns(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl/rtm"}, ReplicaCount: 1})
	output := runGuideExample(t, cluster, "legal-holds.md")
	if !regexp.MustCompile(`(?s)case "2027-0142" holds key "RCXU1234565".*legal_hold.*exit code 3`).MatchString(output) {
		t.Errorf("the example printed %s", output)
	}
}

func TestRetentionGuideRuns(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl/rtm"}, ReplicaCount: 1})
	output := runGuideExample(t, cluster, "retention.md")
	if !regexp.MustCompile(`(?s)nl/rtm erases events after 7y.*is compacted.*\(erase after 7y\) erased 0 events`).MatchString(output) {
		t.Errorf("the example printed %s", output)
	}
}
