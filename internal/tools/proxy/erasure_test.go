package proxy

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRunningProxyKeepsNoPayloadOfAFinishedRequest(t *testing.T) {
	t.Parallel()
	testutil.RunBubble(t, func(t *testing.T) {
		cluster, directory := fakecluster.StartInVirtualTime(t, 1), t.TempDir()
		signer := cluster.Log.Admin.Delegate(entry.Grant{Subject: "gate", Permissions: entry.PermissionAppend, TypePrefixes: []string{"saved"}}).Signers[0]
		appender := testutil.Must(OpenAppender(cluster.NewClient(signer), directory, time.Hour))
		defer appender.Close()
		for _, outcome := range []client.Outcome{client.Saved, client.Refused} {
			content := Content{Events: []entry.Event{entry.NewEvent(string(outcome), []byte("box"), bytes.Repeat([]byte("MARKER"), 10_000))}}
			if result := appender.AppendEvents(t.Context(), cluster.Log.Name, string(outcome), content); result.Outcome != outcome {
				t.Fatalf("the result is %v, expected %s", result, outcome)
			}
			time.Sleep(2 * time.Second)
			if bytes.Contains(testutil.Must(os.ReadFile(client.GetOutboxPath(directory, cluster.Log.Name))), []byte("MARKER")) {
				t.Errorf("the outbox has the payload of a request that is %s", outcome)
			}
		}
	})
}
