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

func TestErasureByPositionKeepsTheAbandonedEventAtThatPosition(t *testing.T) {
	t.Parallel()
	const eventCount = 40
	f := startMoveFixture(t)
	appendEvents := func(prefix string) []harness.ResultLine {
		var input strings.Builder
		for index := range eventCount {
			fmt.Fprintf(&input, `{"key":"box","type":"scanned","payload":"%s-%d;"}`+"\n", prefix, index)
		}
		return harness.DecodeLines[harness.ResultLine](t, f.MustRun(input.String(), "append", "nl/rtm"))
	}
	abandoned := appendEvents("MARKER-abandoned")[eventCount/2]
	f.loseSuccessors(t)
	f.outgoing.Stop()
	wipeNodes(t, f.lagging)
	f.MustStart(f.current, f.lagging, f.incoming)
	f.waitForRecovery(t, "--head", f.headDirectory, "--lost-node", f.outgoing.Name)
	appendEvents("MARKER-recovered")
	f.MustStart(f.outgoing)
	f.MustRun("", "erase", "nl/rtm", "--position", fmt.Sprint(abandoned.Position))
	endpoint := testutil.Must(f.Client.GetEndpoint(harness.NewContext(t), "nl", f.outgoing.Name))
	harness.WaitUntil(t, "the former replica has applied the tombstone", func() bool {
		_, err := transport.Call(harness.NewContext(t), transport.NewAdminClient(endpoint.HTTPClient, endpoint.URL).Compact, &api.CompactRequest{Shard: "nl/rtm"})
		return err == nil || strings.Contains(err.Error(), "erased by position")
	})
	if !hasFileWithText(t, f.outgoing.DataDirectory, fmt.Sprintf("MARKER-abandoned-%d;", eventCount/2)) {
		t.Errorf("the former replica erased its own event at position %d", abandoned.Position)
	}
}
