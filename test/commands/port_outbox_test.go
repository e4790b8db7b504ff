package commands

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestOutboxOfAPortWithoutAShardWritesToTheCountryShard(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1})
	arguments := []string{"append", "NLAMS", "--outbox-directory", t.TempDir(), "--assume-repeat"}
	input := `{"key":"box","type":"customs_hold","if_last_position":0}` + "\n"
	first := harness.DecodeLine[client.Receipt](t, cluster.MustRun(input, arguments...))
	if first.Shard != "nl" {
		t.Fatalf("the receipt is %+v, expected one of nl", first)
	}

	// Once the port has a shard, the earlier line keeps its receipt, and only the new one goes there.
	cluster.MustRun("", "shard", "create", "NLAMS")
	for range 2 {
		receipts := harness.DecodeLines[client.Receipt](t, cluster.MustRun(input+formatRelease(first.Position), arguments...))
		if len(receipts) != 2 || receipts[0] != first || receipts[1].Shard != "nl/ams" {
			t.Fatalf("the receipts are %+v, expected %+v and one of nl/ams", receipts, first)
		}
	}
	for _, shard := range []entry.ShardName{"nl", "nl/ams"} {
		if records := testutil.Must(cluster.Client.GetHistory(harness.NewContext(t), shard, []byte("box"))); len(records) != 1 {
			t.Errorf("%s has %d events of box, expected 1", shard, len(records))
		}
	}
}

func TestEntriesSignedForTheCountryAreNotAppendedAgainInTheNewPort(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1})
	ctx, outbox := harness.NewContext(t), testutil.Must(client.OpenOutbox(t.TempDir(), "nl/ams"))
	defer func() { testutil.RequireNoError(t, outbox.Close()) }()
	events := []entry.Event{entry.NewEvent("scanned", []byte("box"), nil)}
	testutil.RequireNoError(t, outbox.Enqueue(
		client.OutboxEntry{ID: []byte("conditional"), Events: events, IfLastPosition: new(uint64)}, client.OutboxEntry{ID: []byte("plain"), Events: events}))
	// Without their receipt files, the entries stay queued although they are saved.
	outbox.RoutesToCountry, outbox.ReceiptDirectory = true, filepath.Join(t.TempDir(), "absent")
	testutil.RequireCode(t, outbox.Upload(ctx, cluster.Client, nil), entry.CodeInternal)

	cluster.MustRun("", "shard", "create", "NLAMS")
	outbox.ReceiptDirectory = ""
	testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: []byte("later"), Events: events}))
	var shards []entry.ShardName
	testutil.RequireNoError(t, outbox.Upload(ctx, cluster.Client, func(result client.OutboxResult) { shards = append(shards, result.Receipt.Shard) }))
	if expected := []entry.ShardName{"nl", "nl", "nl/ams"}; !slices.Equal(shards, expected) {
		t.Errorf("the receipts are from %q, expected %q", shards, expected)
	}
	if history := cluster.MustRun("", "history", "NLAMS", "box"); strings.Count(history.Stdout, `"scanned"`) != 3 {
		t.Errorf("expected 3 events: %s", history)
	}
}

func TestConditionThatFailedBeforeTheSplitKeepsItsCode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1})
	ctx, outbox := harness.NewContext(t), testutil.Must(client.OpenOutbox(t.TempDir(), "nl/ams"))
	defer func() { testutil.RequireNoError(t, outbox.Close()) }()
	events := []entry.Event{entry.NewEvent("scanned", []byte("box"), nil)}
	testutil.RequireNoError(t, outbox.Enqueue(
		client.OutboxEntry{ID: []byte("plain"), Events: events}, client.OutboxEntry{ID: []byte("conditional"), Events: events, IfLastPosition: new(uint64)}))
	// Without the first receipt file, neither result is stored.
	outbox.RoutesToCountry, outbox.ReceiptDirectory = true, filepath.Join(t.TempDir(), "absent")
	testutil.RequireCode(t, outbox.Upload(ctx, cluster.Client, nil), entry.CodeInternal)

	cluster.MustRun("", "shard", "create", "NLAMS")
	testutil.Must(cluster.Client.GetConfirmedRegistry(ctx, "nl"))
	outbox.ReceiptDirectory = ""
	var results []client.OutboxResult
	testutil.RequireNoError(t, outbox.Upload(ctx, cluster.Client, func(result client.OutboxResult) { results = append(results, result) }))
	testutil.RequireCode(t, results[1].Err, entry.CodeConditionFailed)
	if actual := entry.AsError(results[1].Err).LastPosition; actual != results[0].Receipt.Position {
		t.Errorf("LastPosition is %d, expected %d", actual, results[0].Receipt.Position)
	}
}

func TestRecreatedPortRefusesNoEntryThatTheCountryShardHas(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, NodeCount: 1, ReplicaCount: 1}), t.TempDir()
	arguments := []string{"append", "nl/ams", "--outbox-directory", directory, "--assume-repeat"}
	cluster.MustRun(harness.FormatEvents("box", 1), arguments...)
	cluster.MustRun("", "shard", "create", "nl/ams")
	cluster.MustRun(harness.FormatEvents("box", 2), arguments...)
	// The outbox gets the ID of a port that a restore has lost.
	database := testutil.Must(bbolt.Open(client.GetOutboxPath(directory, "nl/ams"), 0o600, nil))
	testutil.RequireNoError(t, database.Update(func(tx *bbolt.Tx) error {
		return tx.Bucket([]byte("shard/1")).Put([]byte("nl/ams"), make([]byte, len(entry.Hash{})))
	}))
	testutil.RequireNoError(t, database.Close())

	result := cluster.Run(harness.FormatEvents("box", 2), arguments...)
	if lines := harness.DecodeLines[struct{ Outcome client.Outcome }](t, result); len(lines) < 2 || lines[0].Outcome != client.Unknown || lines[1].Outcome != client.Refused {
		t.Errorf("expected unknown for the line in nl, and refused for the port's: %s", result)
	}
}
