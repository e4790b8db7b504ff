package client_test

import (
	"fmt"
	"testing"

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

func TestWriterDoesNotSignUnderAnUnpinnedGrantAtItsGrantsPosition(t *testing.T) {
	f := newFixture(t, 1)
	options := f.GetClientOptions(f.client.GetSigner())
	options.Pins = []client.Pin{{PublicKey: options.Signer.GetPublicKey(), Shard: shard, Issuer: f.Country.AdminSigner.GetPublicKey(), Subject: "scanner"}}
	pinned := testutil.Must(client.New(options))
	defer pinned.Close()
	writer := pinned.NewWriter(shard, client.WriterOptions{})
	defer writer.Close()
	testutil.RequireNoError(t, writer.Connect(t.Context()))
	f.restoreLog(f.Log.Fork(f.scanner.Grant - 1))
	f.Log.Admin.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: options.Signer.GetPublicKey(), Subject: "unpinned", Permissions: entry.PermissionAppend}})
	f.Log.AddWriter("scanner", entry.PermissionAppend)
	var err error
	if subject := f.Log.GetVerdict(testutil.Must(writer.Append(t.Context(), newEvent("p"))).Position).Subject; subject != "scanner" {
		err = fmt.Errorf("the entry has the subject %s", subject)
	}
	testutil.ExpectFailure(t, "the entry has the subject unpinned", err)
}
