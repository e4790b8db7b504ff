package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func (f *fixture) restoreLog(log *logtest.Log) {
	f.Log = log
	f.SetBehavior(fakecluster.Behavior{Log: log})
}

// replaceScannerGrant restores the log from before the scanner's grant, and issues replacement at its position and the scanner's after it.
func (f *fixture) replaceScannerGrant(replacement entry.Grant) {
	f.restoreLog(f.Log.Fork(f.scanner.Grant - 1))
	requireEqual(f.t, "position of the replacement", f.Log.Admin.Delegate(replacement).Grant, f.scanner.Grant)
	f.Log.AddWriter("scanner", entry.PermissionAppend)
}

var replacementGrants = map[string]entry.Grant{
	"another key":        {Subject: "other", Permissions: entry.PermissionAppend},
	"another type":       {Subject: "scanner", Permissions: entry.PermissionAppend, TypePrefixes: []string{"customs_"}},
	"another permission": {Subject: "scanner", Permissions: entry.PermissionRead},
}

func TestOutboxSignsAgainIfAnotherGrantHasItsGrantsPosition(t *testing.T) {
	for name, replacement := range replacementGrants {
		t.Run(name, func(t *testing.T) {
			f, payloads := newFixture(t, 1), makePayloads("p", 4)
			outbox, _ := f.crashDuringUpload(f.client, 1, payloads)
			f.replaceScannerGrant(replacement)
			testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
			f.requireUploaded(outbox, payloads...)
		})
	}
}

func TestWriterSignsAgainIfAnotherGrantHasItsGrantsPosition(t *testing.T) {
	for name, replacement := range replacementGrants {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			writer := f.newWriter(client.WriterOptions{})
			testutil.RequireNoError(t, writer.Connect(t.Context()))
			f.replaceScannerGrant(replacement)
			for index, result := range appendAll(t, writer, "p0", "p1") {
				f.requireReceipt(result, fmt.Sprint("p", index))
			}
			f.requirePayloads("p0", "p1")
		})
	}
}

func (f *fixture) newPinnedClient() *client.Client {
	options := f.GetClientOptions(f.client.GetSigner())
	options.Pins = []client.Pin{{PublicKey: options.Signer.GetPublicKey(), Shard: shard, Issuer: f.Country.AdminSigner.GetPublicKey(), Subject: "scanner"}}
	pinned := testutil.Must(client.New(options))
	f.t.Cleanup(pinned.Close)
	return pinned
}

// restoreWithUnpinnedGrant is replaceScannerGrant with a grant of the scanner's key under another subject.
func (f *fixture) restoreWithUnpinnedGrant() {
	f.restoreLog(f.Log.Fork(f.scanner.Grant - 1))
	f.Log.Admin.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: f.client.GetSigner().GetPublicKey(), Subject: "unpinned", Permissions: entry.PermissionAppend}})
	f.Log.AddWriter("scanner", entry.PermissionAppend)
}

func TestWriterDoesNotUseAnUnpinnedGrantAtItsGrantsPosition(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		writer := f.newPinnedClient().NewWriter(shard, client.WriterOptions{})
		defer writer.Close()
		testutil.RequireNoError(t, writer.Connect(t.Context()))
		f.SetBehavior(fakecluster.Behavior{IsDown: true})
		results := make(chan client.Result, 1)
		testutil.RequireNoError(t, writer.AppendAsync(t.Context(), []entry.Event{newEvent("p")}, func(result client.Result) { results <- result }))
		time.Sleep(time.Second)
		f.restoreWithUnpinnedGrant()
		result := <-results
		f.requireReceipt(result, "p")
		requireEqual(t, "subject", f.Log.GetVerdict(result.Receipt.Position).Subject, "scanner")
	})
}

// The connection survives this restore, so the Writer has no sign of it.
func TestWriterDoesNotSignUnderAnUnpinnedGrantAtItsGrantsPosition(t *testing.T) {
	f := newFixture(t, 1)
	writer := f.newPinnedClient().NewWriter(shard, client.WriterOptions{})
	defer writer.Close()
	testutil.RequireNoError(t, writer.Connect(t.Context()))
	f.restoreWithUnpinnedGrant()
	requireEqual(t, "subject", f.Log.GetVerdict(testutil.Must(writer.Append(t.Context(), newEvent("p"))).Position).Subject, "scanner")
}

func TestOutboxDoesNotUseAnUnpinnedGrantAtItsGrantsPosition(t *testing.T) {
	f, payloads := newFixture(t, 1), makePayloads("p", 2)
	outbox, _ := f.crashDuringUpload(f.newPinnedClient(), 1, payloads)
	f.restoreWithUnpinnedGrant()
	testutil.RequireNoError(t, outbox.Upload(t.Context(), f.newPinnedClient(), nil))
	f.requireUploaded(outbox, payloads...)
	requireEqual(t, "subject", f.Log.GetVerdict(f.Log.GetPosition()).Subject, "scanner")
}

func TestPinnedWriterSavesThroughTheOnlyReachableReplica(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		writer := f.newPinnedClient().NewWriter(shard, client.WriterOptions{})
		defer writer.Close()
		testutil.RequireNoError(t, writer.Connect(t.Context()))
		for _, node := range f.Nodes[1:] {
			node.SetBehavior(fakecluster.Behavior{IsDown: true})
		}
		time.Sleep(time.Second)
		f.requireReceipt(appendAll(t, writer, "p")[0], "p")
	})
}
