package commands

import (
	"bufio"
	"fmt"
	"maps"
	"net/http"
	"os/exec"
	"slices"
	"strings"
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

// openPortAfterHold returns the position in nl of a hold on box, which exceeds the size of nl/ams.
func openPortAfterHold(t *testing.T) (*harness.Cluster, uint64) {
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ReplicaCount: 1, ViewCount: 1})
	cluster.MustRun(harness.FormatEvents("early", 200), "append", "NLAMS")
	receipt := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(`{"key":"box","type":"customs_hold"}`, "append", "NLAMS"))
	cluster.MustRun("", "shard", "create", "NLAMS")
	return cluster, receipt.Position
}

func formatRelease(lastPosition uint64) string {
	return fmt.Sprintf(`{"key":"box","type":"customs_release","if_last_position":%d}`, lastPosition)
}

func TestMinPositionOfPortCoversReceiptFromCountryShard(t *testing.T) {
	t.Parallel()
	cluster, position := openPortAfterHold(t)
	if answer := harness.DecodeLine[custodyAnswer](t, cluster.MustRun("", "get", "NLAMS", "box", "--min-position", fmt.Sprint(position))); !answer.State.CustomsHold {
		t.Errorf("get returned %+v, expected the hold at position %d", answer, position)
	}
	if history := cluster.MustRun("", "history", "NLAMS", "box", "--min-position", fmt.Sprint(position)); !strings.Contains(history.Stdout, "customs_hold") {
		t.Errorf("expected the hold at position %d: %s", position, history)
	}
}

func TestConditionOfPortCoversCountryShard(t *testing.T) {
	t.Parallel()
	cluster, position := openPortAfterHold(t)
	if result := cluster.Run(formatRelease(0), "append", "NLAMS"); !strings.Contains(result.Stdout, fmt.Sprintf(`"last_position":%d`, position)) {
		t.Fatalf("append returned %v, expected condition_failed with position %d", result, position)
	}
	cluster.MustRun(formatRelease(position), "append", "NLAMS")
	cluster.Run(formatRelease(position), "append", "NLAMS").RequireExitCode(t, 3)
	if answer := harness.DecodeLine[custodyAnswer](t, cluster.MustRun("", "get", "NLAMS", "box")); answer.State.CustomsHold {
		t.Errorf("get returned %+v, expected no hold", answer)
	}
}

func TestQueuedConditionOfPortCoversCountryShard(t *testing.T) {
	t.Parallel()
	cluster, position := openPortAfterHold(t)
	input := strings.Join([]string{formatRelease(0), formatRelease(position), formatRelease(position)}, "\n")
	result := cluster.Run(input, "append", "NLAMS", "--outbox-directory", t.TempDir()).RequireExitCode(t, 3)
	lines := harness.DecodeLines[harness.ResultLine](t, result)
	if len(lines) != 3 || lines[0].Code != entry.CodeConditionFailed || lines[1].Outcome != client.Saved || lines[2].Code != entry.CodeConditionFailed ||
		!strings.Contains(result.Stdout, fmt.Sprintf(`"last_position":%d,"line":1`, position)) {
		t.Errorf("expected that only line 2 is saved, and that line 1 names position %d: %s", position, result)
	}
}

func TestProxyConditionOfPortCoversCountryShard(t *testing.T) {
	t.Parallel()
	cluster, position := openPortAfterHold(t)
	proxy := startProxy(t, cluster)
	for _, headers := range [][]string{nil, {"Idempotency-Key", "stale"}} {
		if answer := proxy.getAnswer("append?shard=nl/ams", formatRelease(0), headers...); answer.status != http.StatusPreconditionFailed {
			t.Errorf("with headers %q, the answer is %+v, expected status 412", headers, answer)
		}
	}
	if answer := proxy.getAnswer("append?shard=nl/ams", formatRelease(position), "Idempotency-Key", "current"); answer.status != http.StatusOK {
		t.Errorf("the answer is %+v, expected status 200", answer)
	}
}

func TestConditionOfPortCoversCountryShardThatTheKeyCannotRead(t *testing.T) {
	t.Parallel()
	cluster, position := openPortAfterHold(t)
	ctx, device := harness.NewContext(t), testutil.Must(cluster.Client.WithKey(entry.GenerateSigner()))
	defer device.Close()
	_, err := device.ResolveCondition(ctx, "nl/ams", []byte("box"), 0)
	testutil.RequireCode(t, err, entry.CodePermissionDenied)

	cluster.MustRun("", "grant", "nl/ams", "--public-key", device.GetSigner().GetPublicKey().String(), "--subject", "device", "--allow", "append,hold")
	writer, release := device.NewWriter("nl/ams", client.WriterOptions{}), entry.NewEvent("customs_release", []byte("box"), nil)
	defer writer.Close()
	_, err = writer.AppendIf(ctx, 0, release)
	if testutil.RequireCode(t, err, entry.CodeConditionFailed); entry.AsError(err).LastPosition != position {
		t.Errorf("LastPosition is %d, expected %d", entry.AsError(err).LastPosition, position)
	}
	testutil.Must(writer.AppendIf(ctx, position, release))
}

func TestConditionAtPositionOfEventsInPortAndCountryIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ReplicaCount: 1})
	holds := strings.Repeat(`{"key":"box","type":"customs_hold"}`+"\n", 50)
	isCountryPosition := map[uint64]bool{}
	for _, line := range harness.DecodeLines[harness.ResultLine](t, cluster.MustRun(holds+holds, "append", "NLAMS")) {
		isCountryPosition[line.Position] = true
	}
	cluster.MustRun("", "shard", "create", "NLAMS")
	position := harness.DecodeLines[harness.ResultLine](t, cluster.MustRun(holds, "append", "NLAMS"))[49].Position
	if !isCountryPosition[position] {
		t.Fatalf("nl has no event of box at position %d", position)
	}
	cluster.Run(formatRelease(position), "append", "NLAMS").RequireExitCode(t, 3)
	position = harness.DecodeLines[harness.ResultLine](t, cluster.MustRun(holds+holds, "append", "NLAMS"))[99].Position
	cluster.MustRun(formatRelease(slices.Max(slices.Collect(maps.Keys(isCountryPosition)))+position), "append", "NLAMS")
}

func TestConditionsCoverWriterThatStartedBeforePortOpened(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ReplicaCount: 1})
	cluster.MustRun(harness.FormatEvents("early", 200), "append", "NLAMS")
	command := exec.CommandContext(t.Context(), harness.GetExecutable(t), "append", "NLAMS", "--json", "--config", cluster.ConfigPath, "--timeout", harness.Timeout.String())
	input, output := testutil.Must(command.StdinPipe()), bufio.NewReader(testutil.Must(command.StdoutPipe()))
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	appendThroughPipe := func(line string, expected client.Outcome) {
		fmt.Fprintln(input, line)
		if result := (harness.Result{Stdout: testutil.Must(output.ReadString('\n'))}); harness.DecodeLine[harness.ResultLine](t, result).Outcome != expected {
			t.Errorf("append printed %s for %s, expected %v", result.Stdout, line, expected)
		}
	}
	appendThroughPipe(`{"key":"other","type":"claimed","if_last_position":0}`, client.Saved)
	cluster.MustRun("", "shard", "create", "NLAMS")
	position := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(formatRelease(0), "append", "NLAMS")).Position
	appendThroughPipe(`{"key":"box","type":"customs_hold"}`, client.Saved)
	if result := cluster.Run(formatRelease(position), "append", "NLAMS"); harness.DecodeLine[harness.ResultLine](t, result).Code != entry.CodeConditionFailed {
		t.Errorf("append returned %v, expected condition_failed", result)
	}
	const claim = `{"key":"drum","type":"claimed","if_last_position":0}`
	cluster.MustRun(claim, "append", "NLAMS")
	appendThroughPipe(claim, client.Refused)
}

func TestConditionOfPortCoversConcurrentEventOfAWriterFromBeforeItsOpening(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ReplicaCount: 1, ViewCount: 1})
	writer := cluster.Client.NewWriter("nl/ams", client.WriterOptions{Timeout: harness.Timeout})
	defer writer.Close()
	appendHold := func() uint64 {
		return testutil.Must(writer.Append(harness.NewContext(t), entry.NewEvent("customs_hold", []byte("box"), nil))).Position
	}
	position := appendHold()
	cluster.MustRun("", "shard", "create", "NLAMS")
	if code := releaseDuringHold(t, cluster, position, appendHold); code != entry.CodeConditionFailed {
		t.Errorf("the release got code %q, expected condition_failed", code)
	}
}

func TestConcurrentHoldAddressedToTheCountryShardStaysOpen(t *testing.T) {
	t.Parallel()
	cluster, position := openPortAfterHold(t)
	releaseDuringHold(t, cluster, position, func() uint64 {
		return harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(`{"key":"box","type":"customs_hold"}`, "append", "nl")).Position
	})
}

// releaseDuringHold calls appendHold between the two requests of a release with condition position. It checks
// that the hold stays open, and returns the release's error code.
func releaseDuringHold(t *testing.T, cluster *harness.Cluster, position uint64, appendHold func() uint64) entry.Code {
	ctx := harness.NewContext(t)
	portPosition := testutil.Must(cluster.Client.ResolveCondition(ctx, "nl/ams", []byte("box"), position))
	holdPosition := appendHold()

	// This is the request that a Writer sends after ResolveCondition.
	signer := entry.GenerateSigner()
	grant := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun("", "grant", "nl/ams", "--public-key", signer.GetPublicKey().String(), "--subject", "customs", "--allow", "append,hold"))
	release := entry.Entry{Kind: entry.KindEvents, Grant: grant.Position, Sequence: 1, Events: []entry.Event{entry.NewEvent("customs_release", []byte("box"), nil)}}
	release.Sign(testutil.Must(cluster.Client.GetShardID(ctx, "nl/ams")), signer)
	request := &api.AppendRequest{Shard: "nl/ams", ConditionalEntries: []*api.ConditionalEntry{{Entry: release.Encode(), IfLastPosition: &portPosition}}}
	endpoint := testutil.Must(cluster.Client.ListEndpoints(ctx, "nl/ams"))[0]
	result := testutil.Must(transport.NewAppendClient(endpoint.HTTPClient, endpoint.URL).Append(ctx, connect.NewRequest(request))).Msg.GetResults()[0]
	cluster.MustRun("", "get", "NLAMS", "box", "--min-position", fmt.Sprint(result.GetPosition()))
	if answer := harness.DecodeLine[custodyAnswer](t, cluster.MustRun("", "get", "NLAMS", "box", "--min-position", fmt.Sprint(holdPosition))); !answer.State.CustomsHold {
		t.Errorf("get returned %+v, expected that the concurrent hold stays open", answer)
	}
	return entry.Code(result.GetError().GetCode())
}

func TestConditionAtCountryPositionIsRefusedOncePortHasEvent(t *testing.T) {
	t.Parallel()
	cluster, _ := openPortAfterHold(t)
	const scan = `{"key":"box","type":"gate_in"}`
	cluster.MustRun(`{"key":"box","type":"customs_hold"}`, "append", "NLAMS")
	position := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(scan, "append", "nl")).Position
	if result := cluster.Run(formatRelease(position), "append", "NLAMS"); harness.DecodeLine[harness.ResultLine](t, result).Code != entry.CodeConditionFailed {
		t.Fatalf("append returned %v, expected condition_failed", result)
	}
	position += harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(scan, "append", "NLAMS")).Position
	cluster.MustRun(formatRelease(position), "append", "NLAMS")
}

func TestOutboxSavesEntriesBeforeItResolvesAllConditions(t *testing.T) {
	t.Parallel()
	cluster, _ := openPortAfterHold(t)
	outbox := testutil.Must(client.OpenOutbox(t.TempDir(), "nl/ams"))
	defer func() { testutil.RequireNoError(t, outbox.Close()) }()
	entries := make([]client.OutboxEntry, 100)
	for index := range entries {
		key := fmt.Appendf(nil, "drum%d", index)
		entries[index] = client.OutboxEntry{ID: key, Events: []entry.Event{entry.NewEvent("claimed", key, nil)}, IfLastPosition: new(uint64)}
	}
	testutil.RequireNoError(t, outbox.Enqueue(entries...))
	savedCount := 0
	testutil.RequireNoError(t, outbox.Upload(harness.NewContext(t), cluster.Client, func(result client.OutboxResult) {
		if string(result.ID) == "drum0" {
			cluster.MustRun(`{"key":"drum99","type":"claimed"}`, "append", "nl")
		}
		if result.Outcome == client.Saved {
			savedCount++
		}
	}))
	testutil.RequireCode(t, testutil.Must(outbox.GetResult([]byte("drum99"))).Err, entry.CodeConditionFailed)
	if savedCount != len(entries)-1 {
		t.Errorf("%d entries are saved, expected %d", savedCount, len(entries)-1)
	}
}

func TestGetAndFailedConditionGiveTheSumOfBothLastPositions(t *testing.T) {
	t.Parallel()
	cluster, countryPosition := openPortAfterHold(t)
	type conditionLine struct {
		IfLastPosition uint64 `json:"if_last_position"`
		LastPosition   uint64 `json:"last_position"`
	}
	lastPositions, previous := map[string]uint64{"nl": countryPosition}, countryPosition
	for _, shard := range []string{"nl", "nl/ams", "nl", "nl/ams"} {
		lastPositions[shard] = harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(`{"key":"box","type":"gate_in"}`, "append", shard)).Position
		expected := lastPositions["nl"] + lastPositions["nl/ams"]
		refusal := harness.DecodeLine[conditionLine](t, cluster.Run(formatRelease(previous), "append", "nl/ams").RequireExitCode(t, 3))
		answer := harness.DecodeLine[conditionLine](t, cluster.MustRun("", "get", "nl/ams", "box", "--min-position", fmt.Sprint(expected)))
		if refusal.LastPosition != expected || answer.IfLastPosition != expected {
			t.Fatalf("after an event in %s, the refusal has %d and get has %d, expected %d", shard, refusal.LastPosition, answer.IfLastPosition, expected)
		}
		previous = expected
	}
	cluster.MustRun("", "history", "nl/ams", "box", "--min-position", fmt.Sprint(previous))
	cluster.MustRun(formatRelease(previous), "append", "nl/ams")
}

func TestConditionOfAPortCountsItsUnlistedSpellings(t *testing.T) {
	t.Parallel()
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, Shards: []entry.ShardName{"nl"}, ReplicaCount: 1})
	cluster.MustRun(harness.FormatEvents("early", 200), "append", "nl")
	cluster.CreatePortWithoutSplit(cluster.Client, "nl/ams")
	ctx, release := harness.NewContext(t), entry.NewEvent("customs_release", []byte("https://id.gs1.org/00/195212340000000010"), nil)
	countryPosition := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(fmt.Sprintf(`{"key":%q,"type":"gate_in"}`, release.Key), "append", "nl")).Position
	writer := cluster.Client.NewWriter("nl/ams", client.WriterOptions{Timeout: harness.Timeout})
	defer writer.Close()
	holdPosition := cluster.AppendVerbatim("nl/ams", entry.NewEvent("customs_hold", []byte("https://brand.example/00/195212340000000010"), nil))
	cluster.Migrate()
	sum := countryPosition + findAliasPosition(t, cluster, "nl/ams", string(release.Key))
	requireFailure := func(lastPosition uint64) {
		_, err := writer.AppendIf(ctx, lastPosition, release)
		if testutil.RequireCode(t, err, entry.CodeConditionFailed); entry.AsError(err).LastPosition != sum {
			t.Errorf("condition %d failed with position %d, expected %d", lastPosition, entry.AsError(err).LastPosition, sum)
		}
		line := fmt.Sprintf(`{"key":%q,"type":"customs_release","if_last_position":%d}`, release.Key, lastPosition)
		if result := cluster.Run(line, "append", "nl/ams", "--outbox-directory", t.TempDir()); !strings.Contains(result.Stdout, fmt.Sprintf(`"last_position":%d,`, sum)) {
			t.Errorf("expected a refusal with position %d: %s", sum, result)
		}
	}
	for _, lastPosition := range []uint64{0, countryPosition, countryPosition + holdPosition, sum + 1} {
		requireFailure(lastPosition)
	}
	testutil.Must(writer.AppendIf(ctx, sum, release))
}

func TestConditionFromGetCountsAnErasedEventOfTheCountryShard(t *testing.T) {
	t.Parallel()
	cluster, _ := openPortAfterHold(t)
	cluster.MustRun("", "erase", "nl", "--key", "box", "--remove-hold", "customs_hold")
	cluster.MustRun(`{"key":"box","type":"gate_in"}`, "append", "nl/ams")
	answer := harness.DecodeLine[struct {
		IfLastPosition uint64 `json:"if_last_position"`
	}](t, cluster.MustRun("", "get", "nl/ams", "box"))
	cluster.MustRun(formatRelease(answer.IfLastPosition), "append", "nl/ams")
}

func TestMinPositionBeyondBothHeadsAndTheKeysSumIsNotAnswered(t *testing.T) {
	t.Parallel()
	cluster, countryPosition := openPortAfterHold(t)
	cluster.MustRun(harness.FormatEvents("other", 100), "append", "nl/ams")
	for _, command := range []string{"get", "history", "holdings"} {
		if result := cluster.Run("", command, "nl/ams", "box", "--min-position", fmt.Sprint(countryPosition+50), "--timeout", "2s"); result.ExitCode == 0 {
			t.Errorf("expected a failure: %s", result)
		}
	}
}

func TestProxyFollowsAPortsSplit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1})
	proxy := startProxy(t, cluster)
	requireSavedIn := func(expected string, headers ...string) {
		t.Helper()
		if answer := proxy.getAnswer("append?shard=NLAMS", `{"key":"box","type":"scanned"}`, headers...); answer.status != http.StatusOK || string(answer.Shard) != expected {
			t.Errorf("with headers %q, the answer is %+v, expected a receipt of %s", headers, answer, expected)
		}
	}
	for _, shard := range []string{"nl", "nl/ams"} {
		requireSavedIn(shard)
		requireSavedIn(shard, "Idempotency-Key", shard)
		cluster.MustRun("", "shard", "create", "NLAMS")
	}
	requireSavedIn("nl", "Idempotency-Key", "nl")
	if history := cluster.MustRun("", "history", "NLAMS", "box"); strings.Count(history.Stdout, `"scanned"`) != 4 {
		t.Errorf("expected 4 events: %s", history)
	}
}

func TestProxySavesAKeyedConditionOfAPortWithoutAShard(t *testing.T) {
	t.Parallel()
	proxy := startProxy(t, harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ReplicaCount: 1}))
	for index, expected := range []int{http.StatusOK, http.StatusPreconditionFailed} {
		if answer := proxy.getAnswer("append?shard=nl/ams", formatRelease(0), "Idempotency-Key", fmt.Sprint(index)); answer.status != expected {
			t.Errorf("answer %d is %+v, expected status %d", index, answer, expected)
		}
	}
}
