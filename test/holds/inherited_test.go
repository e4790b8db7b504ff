package holds

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// appendPacking appends, as the scanner, an event of container and children on the given day of January.
func (f *fixture) appendPacking(shard, action string, day int, children ...string) {
	f.t.Helper()
	f.appendPackingOf(shard, container, action, day, children...)
}

func (f *fixture) appendPackingOf(shard, parent, action string, day int, children ...string) {
	f.t.Helper()
	payload := fmt.Sprintf(`{"type":"AggregationEvent","action":%q,"eventTime":"2026-01-%02dT00:00:00Z","parentID":%q,"childEPCs":["%s"]}`,
		action, day, parent, strings.Join(children, `","`))
	var lines []string
	for _, key := range append([]string{parent}, children...) {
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

// startSplitCountry returns a cluster whose container has a hold without a name in nl, from before the ports nl/ams and nl/rtm.
func startSplitCountry(t *testing.T) *fixture {
	f := newFixture(t, harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1, ViewCount: 1}))
	f.grantNewKey("inspector", "append,read,hold").RequireExitCode(t, 0)
	f.grantNewKey("scanner", "append,read").RequireExitCode(t, 0)
	f.grantNewKey("eraser", "read,erase").RequireExitCode(t, 0)
	f.requireSavedIn("[nl]", "place", "nl", container)
	f.MustRun("", "shard", "create", "nl/ams")
	f.MustRun("", "shard", "create", "nl/rtm")
	return f
}

// listAPIHolds returns the holds of ViewService.GetShipment in nl/ams.
func (f *fixture) listAPIHolds(key string) []*api.Hold {
	query := viewservice.Query{Addresses: []string{f.Views[0].Address}, Shard: "nl/ams"}
	return testutil.Must(viewservice.CallViews(f.t.Context(), &viewservice.Client{Log: f.Client, Timeout: harness.Timeout}, query,
		func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.GetShipmentResponse], error) {
			return service.GetShipment(ctx, connect.NewRequest(&api.GetShipmentRequest{Query: query, Key: key}))
		})).GetShipment().GetHolds()
}

func TestReleaseOfAnInheritedHoldCoversWhatEachPortShows(t *testing.T) {
	t.Parallel()
	f := startSplitCountry(t)
	f.grantNewKey("named", "append,read,hold", "--types", "customs_hold.,customs_release.").RequireExitCode(t, 0)
	f.appendPacking("nl/ams", "ADD", 1, "first", "second")
	f.requireHold("nl/ams", "first", true)

	holds := f.listAPIHolds("first")
	if len(holds) != 1 || holds[0].Shard != "nl" || holds[0].ReleaseType != fmt.Sprintf("customs_release@%d.0", holds[0].Position) {
		t.Fatalf("the API has the holds %v, expected one in nl with its release_type", holds)
	}
	if own := f.listAPIHolds(container); len(own) != 1 || own[0].ReleaseType != "" {
		t.Errorf("the container has the holds %v, expected one without a release_type", own)
	}
	for _, name := range []string{"scanner", "named"} {
		if result := f.appendAs(name, "nl", "first", holds[0].ReleaseType); result.Code != entry.CodeTypeNotAllowed {
			t.Errorf("the release under the key %s has the result %+v, expected type_not_allowed", name, result)
		}
	}
	f.appendAs("named", "nl", "first", strings.Replace(holds[0].ReleaseType, "@", ".@", 1))
	f.requireHold("nl/ams", "first", true)
	f.appendAs("inspector", "nl", "first", holds[0].ReleaseType)
	f.requireHold("nl/ams", "first", false)

	// After this release, neither all shards together nor the country's alone show the hold of the second pallet.
	f.requireEffect("inspector", "nl/rtm", container, "customs_release", false)
	f.requireHold("nl/ams", "second", true)
	f.requireSavedIn("[nl]", "release", "nl/ams", "second", "--inherited-from", container)
	f.requireHold("nl/ams", "second", false)
}

func TestErasureTakesNoInheritedHoldFromContentsOrFromOnePort(t *testing.T) {
	t.Parallel()
	f := startSplitCountry(t)
	requireRefusedErasure := func(key string) {
		t.Helper()
		if result := f.runAs("eraser", "", "erase", "nl/*", "--key", key); result.ExitCode != 3 || harness.DecodeLine[entry.Error](t, result).Code != entry.CodeUnsafeChange {
			t.Errorf("expected unsafe_change for the key %s: %s", key, result)
		}
	}
	f.appendPacking("nl/ams", "ADD", 1, "pallet", "box", "drum")
	f.appendPackingOf("nl/ams", "pallet", "ADD", 1, "carton")
	for _, key := range []string{"pallet", "box", "drum"} {
		f.requireSavedIn("[nl]", "release", "nl/ams", key, "--inherited-from", container)
	}
	requireRefusedErasure("pallet")
	f.requireHold("nl/ams", "carton", true)
	f.runAs("eraser", "", "erase", "nl/*", "--key", "box").RequireExitCode(t, 0)

	f.runAs("eraser", "", "erase", "nl", "--key", "drum").RequireExitCode(t, 0)
	var err error
	if strings.Contains(f.MustRun("", "get", "nl/ams", "drum").Stdout, `"customs_hold":true`) {
		err = errors.New("the erasure has undone the release")
	}
	testutil.ExpectFailure(t, "undone the release", err)

	f.requireEffect("inspector", "nl/rtm", container, "customs_release", false)
	requireRefusedErasure("carton")
}
