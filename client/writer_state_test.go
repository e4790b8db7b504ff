package client_test

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestWriterUsesANewGrantAfterASecondAlthoughItsStateArrivedLate(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		grant := entry.Grant{Subject: "device", Permissions: entry.PermissionAppend, TypePrefixes: []string{"gate_"}}
		signer := f.Log.Admin.Delegate(grant).Signers[0]
		f.Nodes[0].SetBehavior(fakecluster.Behavior{WriterStateDelay: 800 * time.Millisecond})
		writer := f.NewClient(signer).NewWriter(shard, client.WriterOptions{})
		defer writer.Close()
		event, results := entry.Event{Type: "scan", Key: []byte("k")}, make(chan client.Result, 1)
		testutil.RequireNoError(t, writer.AppendAsync(t.Context(), []entry.Event{event}, func(result client.Result) { results <- result }))
		time.Sleep(200 * time.Millisecond)
		f.Nodes[0].SetBehavior(fakecluster.Behavior{})
		grant.TypePrefixes = nil
		f.Log.Admin.Delegate(grant)
		time.Sleep(time.Second)
		testutil.RequireCode(t, (<-results).Err, entry.CodeTypeNotAllowed)
		_, err := writer.Append(t.Context(), event)
		testutil.RequireNoError(t, err)
	})
}
