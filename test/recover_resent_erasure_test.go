package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestCompactNamesAFormerReplicaWithTheFirstCopyOfAResentEvent(t *testing.T) {
	t.Parallel()
	f := startMoveFixture(t)
	appendEvent := func(key, payload string) (position string) {
		result := f.MustRun(fmt.Sprintf(`{"key":%q,"type":"scanned","payload":%q}`, key, payload), "append", "nl/rtm")
		return fmt.Sprint(harness.DecodeLines[harness.ResultLine](t, result)[0].Position)
	}
	commonPosition := appendEvent("person", "MARKER-common")
	f.MustRun("", "backup", "nl/*", f.backupDirectory)
	appendForReceipts(t, f.Cluster, 10)
	appendEvent("person", "MARKER-resent")
	f.loseSuccessors(t)
	f.outgoing.Stop()
	wipeNodes(t, f.lagging)
	f.MustStart(f.current, f.lagging, f.incoming)
	f.waitForRecovery(t, "--head", f.headDirectory, "--lost-node", f.outgoing.Name)
	f.MustStart(f.outgoing)

	// Neither of these events has a copy among the abandoned records.
	f.MustRun("", "erase", "nl/rtm", "--position", commonPosition)
	f.MustRun("", "erase", "nl/rtm", "--position", appendEvent("other", "MARKER-other"))
	f.MustRun("", "compact", "nl/rtm")

	f.MustRun("", "erase", "nl/rtm", "--position", appendEvent("person", "MARKER-resent"))
	endpoint := testutil.Must(f.Client.GetEndpoint(harness.NewContext(t), "nl", f.outgoing.Name))
	harness.WaitUntil(t, "the former replica refuses to confirm the compaction", func() bool {
		_, err := transport.Call(harness.NewContext(t), transport.NewAdminClient(endpoint.HTTPClient, endpoint.URL).Compact, &api.CompactRequest{Shard: "nl/rtm"})
		if err == nil {
			t.Fatal("the former replica confirmed the compaction, but holds the first copy of the erased event")
		}
		return strings.Contains(err.Error(), "erased by position")
	})
	f.MustRun("", "erase", "nl/rtm", "--key", "person")
	f.MustRun("", "compact", "nl/rtm")
	if hasFileWithText(t, f.outgoing.DataDirectory, "MARKER-resent") {
		t.Error("the former replica holds MARKER-resent after the erasure of its key")
	}
}
