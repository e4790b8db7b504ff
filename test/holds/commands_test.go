package holds

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

const container = "MSKU9070323"

// requireSavedIn runs a hold command as the inspector, and checks the shards of its receipts.
func (f *fixture) requireSavedIn(expected string, arguments ...string) {
	f.t.Helper()
	result := f.runAs("inspector", "", append([]string{"hold"}, arguments...)...).RequireExitCode(f.t, 0)
	var shards []entry.ShardName
	for _, receipt := range harness.DecodeLine[struct{ Receipts []client.Receipt }](f.t, result).Receipts {
		shards = append(shards, receipt.Shard)
	}
	if fmt.Sprint(shards) != expected {
		f.t.Fatalf("expected receipts of %s: %s", expected, result)
	}
}

func (f *fixture) requireRefusal(name string, code entry.Code, text string, arguments ...string) {
	f.t.Helper()
	result := f.runAs(name, "", append([]string{"hold"}, arguments...)...)
	if refusal := harness.DecodeLine[entry.Error](f.t, result); result.ExitCode == 0 || refusal.Code != code || !strings.Contains(refusal.Message, text) {
		f.t.Errorf("expected %s with %q: %s", code, text, result)
	}
}

func TestPlacedHoldShowsInEveryPortUntilItsRelease(t *testing.T) {
	t.Parallel()
	// nl/rtm is as old as the country's shard, so only nl/ams includes that.
	f := newFixture(t, harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl", "nl/rtm"}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1}))
	f.MustRun("", "shard", "create", "nl/ams")
	f.grantNewKey("inspector", "append,read,hold").RequireExitCode(t, 0)
	f.grantNewKey("carrier", "append,read").RequireExitCode(t, 0)
	packing := `{"type":"AggregationEvent","action":"ADD","eventTime":"2026-01-01T00:00:00Z","parentID":"` + container + `","childEPCs":["pallet"]}`
	f.MustRun(fmt.Sprintf(`{"key":%q,"type":"packing","payload":%s}`+"\n"+`{"key":"pallet","type":"packing","payload":%[2]s}`, container, packing), "append", "nl/ams")

	f.requireRefusal("inspector", entry.CodeUnknownShard, "nl/rtn", "place", "nl/rtn", container)
	f.requireRefusal("inspector", entry.CodeUnknownShard, "nl/_registry", "place", "nl/_registry", container)
	f.requireRefusal("inspector", entry.CodeInvalidArgument, "check digit", "place", "nl/rtm", "MSKU9070324")
	f.requireRefusal("inspector", entry.CodeInvalidArgument, "surrounding space", "place", "nl/rtm", "pallet ")
	f.requireRefusal("inspector", entry.CodeInvalidArgument, "lowercase", "place", "nl/rtm", container, "--name", "Vet")
	f.requireRefusal("inspector", entry.CodeNotFound, "no open hold", "release", "nl/rtm", container)
	f.requireRefusal("carrier", entry.CodeTypeNotAllowed, "0 of 2 shards", "place", "nl/rtm", container)
	f.requireHold("nl/*", container, false)

	f.requireSavedIn("[nl nl/rtm]", "place", "NLRTM", "msku 907032-3", "--name", "vet", "--reason", `"quoted" <text>`)
	f.MustRun("", "shard", "create", "nl/vli")
	for _, shard := range []string{"nl", "nl/rtm", "nl/ams", "nl/vli"} {
		f.requireHold(shard, container, true)
	}
	f.requireHold("nl/ams", "pallet", true)
	f.requireRefusal("inspector", entry.CodeNotFound, `"vet" on "`+container, "release", "nl/ams", container, "--name", "tax")
	f.requireRefusal("inspector", entry.CodeNotFound, "container's key", "release", "nl/ams", "pallet", "--name", "vet")
	f.requireRefusal("carrier", entry.CodeTypeNotAllowed, "permission hold", "release", "nl/ams", container, "--name", "vet")

	f.requireEffect("inspector", "nl/vli", container, "customs_hold.vet", true)
	f.runAs("inspector", "", "hold", "release", "nl/ams", container, "--name", "vet").RequireExitCode(t, 0)
	f.requireHold("nl/*", container, false)
	f.requireHold("nl/ams", "pallet", false)

	f.requireEffect("inspector", "nl/rtm", "crate", "hold", true)
	f.requireSavedIn("[nl/rtm]", "release", "nl/*", "crate")
	f.requireHold("nl/rtm", "crate", false)
}

func TestReleaseLiftsAHoldOfTheCountryThatOnePortHasReleased(t *testing.T) {
	t.Parallel()
	f := newFixture(t, harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1}))
	f.grantNewKey("inspector", "append,read,hold").RequireExitCode(t, 0)
	f.requireSavedIn("[nl]", "place", "nl", container)
	f.MustRun("", "shard", "create", "nl/ams")
	f.MustRun("", "shard", "create", "nl/rtm")
	f.requireEffect("inspector", "nl/rtm", container, "customs_release", false)
	f.requireHold("nl/ams", container, true)

	f.requireSavedIn("[nl]", "release", "nl/ams", container)
	f.requireHold("nl/ams", container, false)
	f.requireRefusal("inspector", entry.CodeNotFound, "no open hold", "release", "nl/ams", container)
}
