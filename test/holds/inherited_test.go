package holds

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// appendPacking appends, as the scanner, an event of container and children on the given day of January.
func (f *fixture) appendPacking(shard, action string, day int, children ...string) {
	f.t.Helper()
	payload := fmt.Sprintf(`{"type":"AggregationEvent","action":%q,"eventTime":"2026-01-%02dT00:00:00Z","parentID":%q,"childEPCs":["%s"]}`,
		action, day, container, strings.Join(children, `","`))
	var lines []string
	for _, key := range append([]string{container}, children...) {
		lines = append(lines, fmt.Sprintf(`{"key":%q,"type":"gate_in","payload":%s}`, key, payload))
	}
	f.runAs("scanner", strings.Join(lines, "\n"), "append", shard).RequireExitCode(f.t, 0)
}

func TestUnpackedContentsKeepTheHoldAcrossASplitUntilARelease(t *testing.T) {
	t.Parallel()
	f := newFixture(t, harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1}))
	f.grantNewKey("inspector", "append,read,hold").RequireExitCode(t, 0)
	f.grantNewKey("scanner", "append,read").RequireExitCode(t, 0)
	f.appendPacking("nl", "ADD", 1, "earlier", "first", "second", "third")
	f.appendPacking("nl", "DELETE", 2, "earlier")
	f.requireSavedIn("[nl]", "place", "nl", container, "--name", "vet")
	f.MustRun("", "shard", "create", "nl/ams")
	f.appendPacking("nl/ams", "DELETE", 3, "first", "second")
	requireHeld := func(expected ...string) {
		t.Helper()
		for _, key := range []string{"earlier", "first", "second", "third"} {
			f.requireHold("nl/ams", key, strings.Contains(fmt.Sprint(expected), key))
		}
	}
	requireHeld("first", "second", "third")

	type inheritedHold struct {
		Key         string
		Inherited   bool
		ReleaseType string `json:"release_type"`
	}
	holds := harness.DecodeLine[struct {
		State struct{ Holds []inheritedHold }
	}](t, f.runAs("scanner", "", "get", "nl/ams", "first")).State.Holds
	if len(holds) != 1 || holds[0].Key != container || !holds[0].Inherited || !strings.HasPrefix(holds[0].ReleaseType, "customs_release.vet@") {
		t.Fatalf("the unpacked shipment has the holds %+v, expected one inherited from %s", holds, container)
	}
	// A release that names no hold lifts no inherited one.
	f.requireEffect("inspector", "nl/ams", "first", "customs_release.vet", true)
	release := []string{"release", "nl/ams", "first", "--name", "vet", "--inherited-from", container}
	f.requireRefusal("scanner", entry.CodeTypeNotAllowed, "permission hold", release...)
	f.requireRefusal("inspector", entry.CodeNotFound, "--inherited-from", "release", "nl/ams", "first", "--name", "vet")
	f.requireRefusal("inspector", entry.CodeInvalidArgument, "KEY itself", "release", "nl/ams", container, "--inherited-from", container)
	f.requireSavedIn("[nl]", release...)
	f.requireRefusal("inspector", entry.CodeNotFound, "no open hold", release...)
	f.requireSavedIn("[nl]", "release", "nl/ams", "third", "--name", "vet", "--inherited-from", container)
	requireHeld("second")

	// The country's row keeps the first opening, but the port's answers have the second, which only the remaining contents inherit.
	f.requireEffect("inspector", "nl/ams", container, "customs_release.vet", false)
	requireHeld()
	f.requireSavedIn("[nl]", "place", "nl/ams", container, "--name", "vet")
	requireHeld("third")
	f.requireSavedIn("[nl]", "release", "nl/ams", "third", "--name", "vet", "--inherited-from", container)
	requireHeld()
}
