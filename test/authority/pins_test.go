package authority

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestPinFollowsItsIssuersSuccessorIntoANewPort(t *testing.T) {
	f, spare := startFixtureWithSpareNode(t)
	f.getSigner("scanner")
	broker := f.issueGrant("admin", "nl", "broker", "append,grant")
	f.issueGrant("admin", "nl", "stranger", "append,grant")
	f.runAs("scanner", "accept", "nl", "--issuer", f.getKey("broker"), "--subject", "scanner").RequireExitCode(t, 0)
	// The parent of the stranger's grant then has the pinned key.
	f.issueGrant("stranger", "nl", "scanner", "append")
	f.runAs("stranger", "rotate", "nl", "--new-public-key", f.getKey("broker")).RequireExitCode(t, 0)
	f.requireRefusal("has not accepted", "scanner", "append", "nl")

	first := f.issueGrant("broker", "nl", "scanner", "append")
	f.runAs("broker", "rotate", "nl", "--grant", fmt.Sprint(broker), "--new-public-key", f.getKey("successor")).RequireExitCode(t, 0)
	f.MustRun("", "revoke", "nl", "--grant", fmt.Sprint(first))
	f.MustRun("", "checkpoint", "nl")
	f.MustRun("", "shard", "create", "nl/ams", "--nodes", spare.Name)
	f.requireRefusal("has not accepted", "scanner", "append", "nl/ams")
	renewal := f.issueGrant("successor", "nl/ams", "scanner", "append")
	harness.WaitUntil(t, "the country's node answers the port in time", func() bool { return f.runAs("scanner", "append", "nl/ams").ExitCode == 0 })
	if used := f.appendEvent("scanner", "nl/ams"); used != renewal {
		t.Fatalf("the key signed under grant %d, expected %d", used, renewal)
	}
}

func TestKeyWithAFlattenedCopyTakesItsBrokersRenewalInThePort(t *testing.T) {
	f := startFixture(t)
	f.issueGrant("admin", "nl/*", "broker", "append,grant")
	f.issueGrant("broker", "nl", "scanner", "append")
	f.issueGrant("admin", "nl/rtm", "scanner", "append")
	f.MustRun("", "revoke", "nl/rtm", "--grant", fmt.Sprint(f.appendEvent("scanner", "nl/rtm")))
	f.issueGrant("broker", "nl/rtm", "scanner", "append")
	f.appendEvent("scanner", "nl/rtm")
}

func TestSecondIssuersPinMustKeepOrReplaceTheFirst(t *testing.T) {
	f := startFixture(t)
	positions := map[string]uint64{}
	for _, issuer := range []string{"former", "present"} {
		f.issueGrant("admin", "nl", issuer, "append,grant")
		positions[issuer] = f.issueGrant(issuer, "nl", "scanner", "append", "--subject", issuer)
	}
	for range 2 {
		f.runAs("scanner", "accept", "nl/*", "--issuer", f.getKey("former"), "--subject", "former").RequireExitCode(t, 0)
	}
	f.runAs("scanner", "accept", "nl/*", "--issuer", f.getKey("present"), "--subject", "present").RequireExitCode(t, 2)
	f.runAs("scanner", "accept", "nl", "--grant", fmt.Sprint(positions["present"])).RequireExitCode(t, 2)
	// A pin for one shard cannot remove one for the whole country.
	f.runAs("scanner", "accept", "nl", "--grant", fmt.Sprint(positions["present"]), "--replace").RequireExitCode(t, 2)
	f.runAs("scanner", "accept", "nl", "--grant", fmt.Sprint(positions["present"]), "--add").RequireExitCode(t, 0)
	f.requireGrantUsed("scanner", positions["former"])
	f.runAs("scanner", "accept", "nl/*", "--issuer", f.getKey("present"), "--subject", "present", "--replace").RequireExitCode(t, 0)
	f.requireGrantUsed("scanner", positions["present"])
}

func TestInheritedGrantWaitsForTheCountryShardUnlessAccepted(t *testing.T) {
	f, spare := startFixtureWithSpareNode(t)
	ctx := harness.NewContext(t)
	f.issueGrant("admin", "nl", "broker", "append,grant")
	f.issueGrant("admin", "nl", "direct", "append")
	f.issueGrant("broker", "nl", "accepting", "append")
	f.requireGrantUsed("scanner", f.issueGrant("broker", "nl", "scanner", "append"))
	f.MustRun("", "shard", "create", "nl/ams", "--nodes", spare.Name)
	inherited := testutil.Must(f.Client.ListGrants(ctx, "nl/ams", f.getSigner("accepting").GetPublicKey()))[0].Position
	countryNode := f.GetNode(testutil.Must(f.Client.GetRegistry(ctx, "nl")).ListReplicaNodes("nl")[0].Name)
	countryNode.Stop()

	f.appendEvent("direct", "nl/ams")
	f.runAs("accepting", "accept", "nl/ams", "--grant", fmt.Sprint(inherited)).RequireExitCode(t, 0)
	f.appendEvent("accepting", "nl/ams")
	if result := f.runAs("scanner", "append", "nl/ams", "--timeout", "5s"); result.ExitCode == 0 || !strings.Contains(result.String(), "reaches no majority of shard nl") {
		t.Fatalf("expected a failure that names the country's shard: %s", result)
	}

	device := testutil.Must(f.Client.WithKey(f.getSigner("scanner")))
	defer device.Close()
	outbox := testutil.Must(client.OpenOutbox(t.TempDir(), "nl/ams"))
	defer func() { testutil.RequireNoError(t, outbox.Close()) }()
	event := entry.NewEvent("scan", []byte("box"), nil)
	testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: []byte("1"), Events: []entry.Event{event}}))
	err := outbox.Upload(ctx, device, func(result client.OutboxResult) { t.Errorf("the entry left the queue: %+v", result) })
	testutil.RequireCode(t, err, entry.CodeUnavailable)

	writer, results := device.NewWriter("nl/ams", client.WriterOptions{Timeout: harness.Timeout}), make(chan error, 1)
	defer writer.Close()
	go func() {
		_, err := writer.Append(ctx, event)
		results <- err
	}()
	f.MustStart(countryNode)
	testutil.RequireNoError(t, <-results)
}

func TestPinForAPortWithoutAShardHoldsInTheCountrysShard(t *testing.T) {
	f := startFixtureWith(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1})
	f.issueGrant("admin", "nl", "broker", "append,grant")
	f.issueGrant("admin", "nl", "stranger", "append,grant")
	config := testutil.Must(client.LoadConfig(f.ConfigPath))
	config.Pins = []client.Pin{{PublicKey: f.getSigner("scanner").GetPublicKey(), Shard: "nl/rtm", Issuer: f.getSigner("broker").GetPublicKey(), Subject: "scanner"}}
	testutil.RequireNoError(t, client.SaveConfig(f.ConfigPath, config))
	f.issueGrant("stranger", "nl", "scanner", "append")
	f.requireRefusal("has not accepted", "scanner", "append", "nl/rtm")
	f.issueGrant("broker", "nl", "scanner", "append")
	f.runAs("scanner", "append", "nl/rtm").RequireExitCode(t, 0)
}
