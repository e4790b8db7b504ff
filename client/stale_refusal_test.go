package client_test

import (
	"context"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestWriterUsesAGrantThatFollowsARefusalAtOnce(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		limited := entry.Grant{Subject: "limited", Permissions: entry.PermissionAppend, TypePrefixes: []string{"scan"}}
		writer := f.NewClient(f.Log.Admin.Delegate(limited).Signers[0]).NewWriter(shard, client.WriterOptions{})
		defer writer.Close()
		_, err := writer.Append(t.Context(), entry.NewEvent("hold", []byte("k"), nil))
		testutil.RequireCode(t, err, entry.CodeTypeNotAllowed)
		limited.TypePrefixes = nil
		widened := f.Log.Admin.Delegate(limited)
		requireEqual(t, "grant", f.appendType(writer, "hold").Grant, widened.Grant)
	})
}

func TestWriterUsesAGrantAtThePositionOfAnEndedOne(t *testing.T) {
	f := newFixture(t, 1)
	writer := f.newWriter(client.WriterOptions{})
	testutil.RequireNoError(t, writer.Connect(t.Context()))
	restored := f.ServeLog(f.Log.Fork(f.scanner.Grant - 1))
	_, err := writer.Append(t.Context(), newEvent("refused"))
	testutil.RequireCode(t, err, entry.CodeUnknownGrant)
	f.Log = restored
	requireEqual(t, "position of the new grant", restored.AddWriter("scanner", entry.PermissionAppend).Grant, f.scanner.Grant)
	f.appendType(writer, "scan")
}

func TestNodeThatLacksARegisteredShardIsUnavailable(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		_, err := client.CallReplicas(t.Context(), f.client, shard, func(context.Context, client.Endpoint) (struct{}, error) {
			return struct{}{}, entry.Errorf(entry.CodeUnknownShard, "this node has no replica")
		})
		testutil.RequireCode(t, err, entry.CodeUnavailable)
	})
}
