package main

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// checkOrderAfterRestore saves all of lineCount lines but the last, which it queues. A restore then keeps only the first.
// It appends the first rerunCounts lines, one run for each, and compares the log with the input.
// Each run that has an element in refusedKeys starts with a refused line for that key.
func checkOrderAfterRestore(t *testing.T, refusedKeys []string, lineCount, payloadBytes int, rerunCounts ...int) error {
	cluster, options := fakecluster.Start(t, 1), appendOptions{outboxDirectory: t.TempDir(), refusesUnauthorized: true}
	writer := cluster.Log.Admin.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend, TypePrefixes: []string{"scan"}})
	reader := cluster.Log.AddWriter("reader", entry.PermissionRead)
	appendLines := func(signer *entry.Signer, count int) {
		var inputs []inputEntry
		if len(refusedKeys) != 0 {
			inputs, refusedKeys = []inputEntry{{events: []entry.Event{entry.NewEvent("hold", []byte(refusedKeys[0]), nil)}}}, refusedKeys[1:]
		}
		for index := range count {
			inputs = append(inputs, inputEntry{number: index + 1, events: []entry.Event{entry.NewEvent("scan", fmt.Append(nil, index), []byte(strings.Repeat("x", payloadBytes)))}})
		}
		app := &application{stdout: bufio.NewWriter(io.Discard), stderr: io.Discard}
		report := &appendReport{app: app, shard: "nl/rtm", bar: app.newResultProgressBar(-1, "")}
		testutil.RequireNoError(t, appendThroughOutbox(t.Context(), cluster.NewClient(signer), options, slices.Values(inputs), report))
	}
	firstPosition := cluster.Log.GetPosition() + 1
	appendLines(writer.Signers[0], lineCount-1)
	// Without the permission to append, the last line stays queued.
	appendLines(reader.Signers[0], lineCount)
	cluster.Log = cluster.Log.Fork(firstPosition)
	cluster.SetBehavior(fakecluster.Behavior{Log: cluster.Log})
	for _, count := range rerunCounts {
		appendLines(writer.Signers[0], count)
	}
	if savedCount := int(cluster.Log.GetPosition()-firstPosition) + 1; savedCount != lineCount {
		return fmt.Errorf("the log has %d lines, expected %d", savedCount, lineCount)
	}
	for index := range lineCount {
		if key := testutil.Must(entry.Decode(cluster.Log.GetRecord(firstPosition + uint64(index)).Data)).Events[0].Key; string(key) != fmt.Sprint(index) {
			return fmt.Errorf("wrong order: index %d has key %s", index, key)
		}
	}
	return nil
}

func TestOutboxAppendsLostLinesBeforeQueuedOnes(t *testing.T) {
	testutil.RequireNoError(t, checkOrderAfterRestore(t, nil, 4, 1, 4))
	testutil.RequireNoError(t, checkOrderAfterRestore(t, []string{"box", "box", "box"}, 4, 1, 4))
	testutil.RequireNoError(t, checkOrderAfterRestore(t, nil, 4, 1, 3))
}

func TestOutboxAppendsLostLinesOfSeveralBatchesBeforeQueuedOnes(t *testing.T) {
	testutil.SkipIfShort(t)
	const payloadBytes = 512 << 10
	const lineCount = maxOutboxBatchBytes/payloadBytes + 2
	for _, refusedKeys := range [][]string{nil, {"box", "box", "box"}} {
		testutil.RequireNoError(t, checkOrderAfterRestore(t, refusedKeys, lineCount, payloadBytes, lineCount))
	}
}

func TestOutboxKeepsOrderIfAnEmptyInputFollowsARestore(t *testing.T) {
	testutil.ExpectFailure(t, "wrong order", checkOrderAfterRestore(t, nil, 4, 1, 0, 4))
}

func TestOutboxKeepsOrderIfARefusedLineIsCorrectedAfterARestore(t *testing.T) {
	testutil.ExpectFailure(t, "wrong order", checkOrderAfterRestore(t, []string{"box", "box", "crate"}, 4, 1, 4))
}

func TestOutboxAcceptsAnInputWithADeletedRefusedLineAfterARestore(t *testing.T) {
	cluster, options := fakecluster.Start(t, 1), appendOptions{outboxDirectory: t.TempDir(), refusesUnauthorized: true}
	writer := cluster.Log.Admin.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend, TypePrefixes: []string{"scan"}}).Signers[0]
	reader := cluster.Log.AddWriter("reader", entry.PermissionRead).Signers[0]
	appendTypes := func(signer *entry.Signer, eventTypes ...string) error {
		var inputs []inputEntry
		for index, eventType := range eventTypes {
			inputs = append(inputs, inputEntry{number: index + 1, events: []entry.Event{entry.NewEvent(eventType, []byte("box"), nil)}})
		}
		app := &application{stdout: bufio.NewWriter(io.Discard), stderr: io.Discard}
		report := &appendReport{app: app, shard: "nl/rtm", bar: app.newResultProgressBar(-1, "")}
		return appendThroughOutbox(t.Context(), cluster.NewClient(signer), options, slices.Values(inputs), report)
	}
	firstPosition := cluster.Log.GetPosition() + 1
	testutil.RequireNoError(t, appendTypes(writer, "scan1", "refused", "scan2"))
	testutil.RequireNoError(t, appendTypes(writer, "scan1", "scan2"))
	testutil.RequireNoError(t, appendTypes(reader, "scan1", "scan2", "scan3"))
	cluster.Log = cluster.Log.Fork(firstPosition)
	cluster.SetBehavior(fakecluster.Behavior{Log: cluster.Log})
	testutil.RequireNoError(t, appendTypes(writer, "scan1"))
	testutil.ExpectFailure(t, "so this one may be a duplicate", appendTypes(writer, "scan1", "scan2", "scan3", "scan4"))
}

func TestOutboxKeepsOrderIfTheFirstBatchAfterARestoreIsRefused(t *testing.T) {
	testutil.SkipIfShort(t)
	const payloadBytes = 512 << 10
	cluster, options := fakecluster.Start(t, 1), appendOptions{outboxDirectory: t.TempDir(), refusesUnauthorized: true}
	writer := cluster.Log.Admin.Delegate(entry.Grant{Subject: "scanner", Permissions: entry.PermissionAppend, TypePrefixes: []string{"scan"}}).Signers[0]
	reader := cluster.Log.AddWriter("reader", entry.PermissionRead).Signers[0]
	appendKeys := func(signer *entry.Signer, keys ...string) {
		var inputs []inputEntry
		for range maxOutboxBatchBytes / payloadBytes {
			inputs = append(inputs, inputEntry{number: len(inputs) + 1, events: []entry.Event{entry.NewEvent("refused", []byte("box"), make([]byte, payloadBytes))}})
		}
		for _, key := range keys {
			inputs = append(inputs, inputEntry{number: len(inputs) + 1, events: []entry.Event{entry.NewEvent("scan", []byte(key), nil)}})
		}
		app := &application{stdout: bufio.NewWriter(io.Discard), stderr: io.Discard}
		report := &appendReport{app: app, shard: "nl/rtm", bar: app.newResultProgressBar(-1, "")}
		testutil.RequireNoError(t, appendThroughOutbox(t.Context(), cluster.NewClient(signer), options, slices.Values(inputs), report))
	}
	firstPosition := cluster.Log.GetPosition() + 1
	expected := []string{"kept", "lost", "queued"}
	appendKeys(writer, expected[:2]...)
	appendKeys(reader, expected...)
	cluster.Log = cluster.Log.Fork(firstPosition)
	cluster.SetBehavior(fakecluster.Behavior{Log: cluster.Log})
	appendKeys(writer, expected...)
	var keys []string
	for position := firstPosition; position <= cluster.Log.GetPosition(); position++ {
		keys = append(keys, string(testutil.Must(entry.Decode(cluster.Log.GetRecord(position).Data)).Events[0].Key))
	}
	if !slices.Equal(keys, expected) {
		t.Errorf("the log has the keys %q, expected %q", keys, expected)
	}
}
