package split

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

var singleNode = devcluster.Options{NodeCount: 1, ReplicaCount: 1}

func (f *fixture) sendRequest(request *api.AppendRequest) (*api.AppendResult, error) {
	ctx := harness.NewContext(f.t)
	endpoint := testutil.Must(f.Client.ListEndpoints(ctx, entry.ShardName(request.Shard)))[0]
	response, err := transport.NewAppendClient(endpoint.HTTPClient, endpoint.URL).Append(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg.GetResults()[0], nil
}

func TestResendAfterTheSplitGetsItsReceiptAndANewEntryIsMoved(t *testing.T) {
	f := startFixture(t, singleNode)
	ctx, signer := harness.NewContext(t), f.addKey(f.Client, "scanner", 0).GetSigner()
	grant := testutil.Must(f.Client.ListGrants(ctx, country, signer.GetPublicKey()))[0]
	send := func(sequence uint64, forPort string, ifLastPosition *uint64) (*api.AppendResult, error) {
		content := entry.Entry{Kind: entry.KindEvents, Grant: grant.Position, Sequence: sequence, Events: []entry.Event{{Type: "scanned", Key: []byte("box")}}}
		content.Sign(testutil.Must(f.Client.GetShardID(ctx, country)), signer)
		return f.sendRequest(&api.AppendRequest{Shard: "nl", ForPort: forPort, ConditionalEntries: []*api.ConditionalEntry{{Entry: content.Encode(), IfLastPosition: ifLastPosition}}})
	}
	position := testutil.Must(send(1, "nl/ams", nil)).GetPosition()
	f.MustRun("", "shard", "create", "NLAMS")
	if resent := testutil.Must(send(1, "nl/ams", nil)); position == 0 || resent.GetPosition() != position {
		t.Errorf("the resend returned %v, expected position %d", resent, position)
	}
	for _, condition := range []*uint64{nil, &position, new(uint64)} {
		if result := testutil.Must(send(2, "nl/ams", condition)); result.GetError().GetCode() != string(entry.CodeMoved) {
			t.Errorf("a new entry got %v, expected moved", result)
		}
	}
	for _, invalid := range []string{"nl", "NLAMS", "nl/_registry", strings.Repeat("a", 1000)} {
		_, err := send(2, invalid, nil)
		testutil.RequireCode(t, err, entry.CodeInvalidArgument)
	}
	if result := testutil.Must(send(2, "nl/vli", &position)); result.GetOutcome() != api.Outcome_OUTCOME_SAVED {
		t.Errorf("an entry for another port got %v, expected a receipt", result)
	}
}

func TestMovedEntryCannotBeSavedWithoutItsPort(t *testing.T) {
	f := startFixture(t, singleNode)
	scanner := f.addKey(f.Client, "scanner", 0)
	writer := f.openWriter(scanner)
	f.requireSavedIn(country, writer)
	f.MustRun("", "shard", "create", "NLAMS")
	f.requireSavedIn(port, writer)
	grant := testutil.Must(f.Client.GetVerifier(harness.NewContext(t), country)).ListGrantsOf(scanner.GetSigner().GetPublicKey())[0]
	if len(grant.Streams) != 1 || grant.Streams[0].LastSequence != 2 {
		t.Errorf("the grant has streams %+v in nl, expected that a filler has used sequence number 2", grant.Streams)
	}
}

func TestNodesOpenAPortWhoseCommandEndedAfterItsRegistryEntry(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	load := f.startLoad("scanner", f.addKey(f.Client, "scanner", 0))
	load.waitForResult(t, isSavedIn(country))
	f.configureRegistry(f.planPort(f.Nodes...))
	load.waitForResult(t, isSavedIn(port))
	f.MustRun("", "shard", "create", "NLAMS")
	f.checkLoads(load)
	load.requireNoFailure(t)
}

func TestPendingPortsWritersUseTheCountryUntilARefusedSplitIsRepeated(t *testing.T) {
	f := startFixture(t, singleNode)
	f.configureRegistry(f.planPortWithRefusedSplit())
	harness.WaitUntil(t, "status reports the refused split", func() bool { return strings.Contains(f.Run("", "status").Stdout, "import_failed") })

	writer, outboxDirectory := f.openWriter(f.Client), t.TempDir()
	for index, expected := range []entry.ShardName{country, port} {
		f.requireSavedIn(expected, writer)
		for _, flags := range [][]string{nil, {"--outbox-directory", outboxDirectory}} {
			line := fmt.Sprintf(`{"key":"drum-%d-%d","type":"claimed","if_last_position":0}`, index, len(flags))
			if receipt := harness.DecodeLine[client.Receipt](t, f.MustRun(line, append([]string{"append", "NLAMS"}, flags...)...)); receipt.Shard != expected {
				t.Errorf("append with flags %q returned %+v, expected a receipt of %s", flags, receipt, expected)
			}
		}
		if history := f.MustRun("", "history", "NLAMS", "box"); strings.Count(history.Stdout, `"scanned"`) != index+1 {
			t.Errorf("expected %d events: %s", index+1, history)
		}
		f.MustRun("", "shard", "create", "NLAMS")
	}
	f.MustRun("", "status", "--wait")
}

func TestOnlyEventsOfAPortGoToTheCountry(t *testing.T) {
	f := startFixture(t, singleNode)
	ctx, writer := harness.NewContext(t), f.openWriter(f.Client)
	grant := entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: entry.GenerateSigner().GetPublicKey(), Subject: "device", Permissions: entry.PermissionAppend}}
	testutil.RequireCode(t, f.Client.AppendEntries(ctx, port, grant)[0].Err, entry.CodeUnknownShard)
	results := make(chan client.Result, 1)
	testutil.RequireNoError(t, writer.AppendEntryAsync(ctx, grant, func(result client.Result) { results <- result }))
	testutil.RequireCode(t, (<-results).Err, entry.CodeUnknownShard)
	f.requireSavedIn(country, writer)
}

func TestOutboxSignsItsMovedEntriesForThePort(t *testing.T) {
	f := startFixture(t, singleNode)
	ctx, outbox := harness.NewContext(t), testutil.Must(client.OpenOutbox(t.TempDir(), port))
	defer func() { testutil.RequireNoError(t, outbox.Close()) }()
	outbox.RoutesToCountry = true
	events := []entry.Event{newEvent("box")}
	testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: []byte("first"), Events: events}))
	var shards []entry.ShardName
	testutil.RequireNoError(t, outbox.Upload(ctx, f.Client, func(result client.OutboxResult) {
		if shards = append(shards, result.Receipt.Shard); len(shards) == 1 {
			f.MustRun("", "shard", "create", "NLAMS")
			testutil.RequireNoError(t, outbox.Enqueue(
				client.OutboxEntry{ID: []byte("conditional"), Events: events, IfLastPosition: &result.Receipt.Position}, client.OutboxEntry{ID: []byte("plain"), Events: events}))
		}
	}))
	if expected := []entry.ShardName{country, port, port}; !slices.Equal(shards, expected) {
		t.Errorf("the receipts are from %q, expected %q", shards, expected)
	}
	if history := f.MustRun("", "history", "NLAMS", "box"); strings.Count(history.Stdout, `"scanned"`) != 3 {
		t.Errorf("expected 3 events: %s", history)
	}
}

func TestRevocationAfterTheSplitWaitsForThePendingPort(t *testing.T) {
	f, _, portNode := startSeparatedFixture(t)
	broker := f.addKey(f.Client, "broker", 1)
	scanner := f.addKey(broker, "scanner", 0)
	creation, plan := f.planPort(portNode)
	portNode.Stop()
	f.configureRegistry(creation, plan)
	testutil.RequireNoError(t, f.Client.EnsureSplit(harness.NewContext(t), port))
	var command sync.WaitGroup
	var revocation harness.Result
	command.Go(func() { revocation = f.Run("", "revoke", "nl/*", "--public-key", formatKey(broker)) })
	harness.WaitUntil(t, "the country's shard has the revocation", func() bool {
		return len(testutil.Must(f.Client.ListGrants(harness.NewContext(t), country, broker.GetSigner().GetPublicKey()))) == 0
	})
	f.MustStart(portNode)
	command.Wait()
	revocation.RequireExitCode(t, 0)
	if _, err := f.openWriter(scanner).Append(harness.NewContext(t), newEvent("box")); client.GetOutcome(err) != client.Refused {
		t.Errorf("the revoked broker's scanner got %v, expected a refusal", err)
	}
}

func TestRevocationCoversAPortThatOpensAfterItListedTheShards(t *testing.T) {
	checkKeyChangeAcrossOpening(t, "revoke")
}

func TestRotationCoversAPortThatOpensAfterItListedTheShards(t *testing.T) {
	checkKeyChangeAcrossOpening(t, "rotate", "--new-public-key", entry.GenerateSigner().GetPublicKey().String())
}

// checkKeyChangeAcrossOpening opens the port while a command is paused between its list of shards and its change of the country's.
func checkKeyChangeAcrossOpening(t *testing.T, arguments ...string) {
	f, countryNode, portNode := startSeparatedFixture(t)
	ctx, scanner := harness.NewContext(t), f.addKey(f.Client, "scanner", 0)
	f.MustRun("", "shard", "create", "NLRTM", "--nodes", portNode.Name)
	countryNode.Stop()
	command := exec.CommandContext(ctx, harness.GetExecutable(t),
		append(arguments, "nl/*", "--public-key", formatKey(scanner), "--config", f.ConfigPath, "--timeout", harness.Timeout.String())...)
	command.Stderr = t.Output()
	testutil.RequireNoError(t, command.Start())
	harness.WaitUntil(t, "the command has changed nl/rtm", func() bool {
		return len(testutil.Must(f.Client.ListGrants(ctx, "nl/rtm", scanner.GetSigner().GetPublicKey()))) == 0
	})
	testutil.RequireNoError(t, command.Process.Signal(syscall.SIGSTOP))
	f.MustStart(countryNode)
	f.MustRun("", "shard", "create", "NLAMS", "--nodes", portNode.Name)
	testutil.RequireNoError(t, command.Process.Signal(syscall.SIGCONT))
	testutil.RequireNoError(t, command.Wait())
	if _, err := f.openWriter(scanner).Append(ctx, newEvent("box")); client.GetOutcome(err) != client.Refused {
		t.Errorf("the old key got %v, expected a refusal", err)
	}
}

func TestPortOpensFromOneReplicaOfTheCountryShard(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 4})
	ctx, scanner := harness.NewContext(t), f.addKey(f.Client, "scanner", 0)
	replicas := testutil.Must(f.Client.GetRegistry(ctx, "nl")).ListReplicaNodes(country)
	portNode := f.Nodes[slices.IndexFunc(f.Nodes, func(process *devcluster.Process) bool {
		return !slices.ContainsFunc(replicas, func(node entry.Node) bool { return node.Name == process.Name })
	})]
	creation, _ := f.planPort(portNode)
	f.configureRegistry(creation)
	if shard := testutil.Must(f.Client.ResolveWriteShard(ctx, port)); shard != country {
		t.Fatalf("the pending port's events go to %s, expected nl", shard)
	}
	portNode.Stop()
	testutil.RequireNoError(t, f.Client.EnsureSplit(ctx, port))
	f.ReadLog(country, "--node", replicas[0].Name, "--to", fmt.Sprint(f.getSplitPosition()+1))
	for _, node := range replicas[1:] {
		f.GetNode(node.Name).Kill()
	}
	f.MustStart(portNode)
	f.waitUntilOpen()
	f.requireSavedIn(port, f.openWriter(scanner))
}

func TestWriterOfAnOpenPortNeedsNoCountryShard(t *testing.T) {
	f, countryNode, portNode := startSeparatedFixture(t)
	f.MustRun("", "shard", "create", "NLAMS", "--nodes", portNode.Name)
	countryNode.Kill()
	f.MustRun(harness.FormatEvents("box", 1), "append", "NLAMS")
	f.MustRun(harness.FormatEvents("drum", 1), "append", "NLAMS", "--outbox-directory", filepath.Join(t.TempDir(), "outbox"))
}

func TestPortInheritsRootKeysThatRotatedAfterItsGenesis(t *testing.T) {
	f := startFixture(t, singleNode)
	creation, _ := f.planPort(f.Nodes...)
	f.configureRegistry(creation)
	f.MustRun("", "key", "generate", f.getKeyPath("new-root"))
	oldRoots, newKey := []string{"root-1", "root-2"}, testutil.Must(client.LoadKey(f.getKeyPath("new-root"))).GetPublicKey().String()
	f.runAsRoots(oldRoots, "rotate", "nl", "--root-keys", newKey, "--threshold", "1").RequireExitCode(t, 0)
	f.MustRun("", "shard", "create", "NLAMS")
	grant := []string{"grant", "nl/ams", "--public-key", entry.GenerateSigner().GetPublicKey().String(), "--subject", "auditor", "--allow", "read"}
	if result := f.runAsRoots(oldRoots, grant...); result.ExitCode != 4 || !strings.Contains(result.Stderr, "wrong_key") {
		t.Fatalf("the former root keys got exit code %d and %q, expected 4 and wrong_key", result.ExitCode, result.Stderr)
	}
	f.runAsRoots([]string{"new-root"}, grant...).RequireExitCode(t, 0)
}

func TestPortOfAnEarlierReleaseGetsTheSplitAlone(t *testing.T) {
	f := startFixture(t, singleNode)
	ctx, writer := harness.NewContext(t), f.openWriter(f.Client)
	f.requireSavedIn(country, writer)
	f.CreatePortWithoutSplit(f.Client, port)
	f.requireSavedIn(port, f.openWriter(f.Client))
	for range 2 {
		f.MustRun("", "shard", "create", "NLAMS")
	}
	f.getSplitPosition()
	f.requireSavedIn(port, writer)
	if grants := testutil.Must(f.Client.GetVerifier(ctx, port)).ListGrants(); len(grants) != 2 {
		t.Errorf("the port has grants %+v, expected only the root keys and its creator", grants)
	}
}

func TestPortOpensOnlyAfterUpgradeMigrate(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, FeatureLevel: entry.FeatureLevelInitial})
	writer := f.openWriter(f.addKey(f.Client, "scanner", 0))
	f.Executable = harness.GetExecutable(t)
	if result := f.Run("", "shard", "create", "NLAMS"); result.ExitCode == 0 || !strings.Contains(result.Stderr, "upgrade migrate") {
		t.Fatalf("expected a refusal that names upgrade migrate: %s", result)
	}
	f.requireSavedIn(country, writer)
	f.Migrate()
	f.MustRun("", "shard", "create", "NLAMS")
	f.requireSavedIn(port, writer)
}
