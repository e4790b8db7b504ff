package commands

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestReadsResumeOnlyFromACursorOfTheShard(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	proxy := startProxy(t, cluster)
	cursors := harness.DecodeLines[client.Cursor](t, cluster.MustRun(harness.FormatEvents("box", 2), "append", "nl/rtm"))
	for _, route := range []string{"read", "subscribe"} {
		response, err := proxy.sendRequest(fmt.Sprintf("%s?shard=nl/rtm&after=%s", route, cursors[0]), "")
		testutil.RequireNoError(t, err)
		var first client.Cursor
		if testutil.RequireNoError(t, errors.Join(json.NewDecoder(response.Body).Decode(&first), response.Body.Close())); first != cursors[1] {
			t.Errorf("%s starts with %s, expected %s", route, first, cursors[1])
		}
		for offset := range uint64(3) {
			abandoned := client.Cursor{Position: cursors[0].Position + offset}.String()
			if answer := proxy.getAnswer(route+"?shard=nl/rtm&after="+abandoned, ""); answer.Code != entry.CodeChainMismatch || answer.status != http.StatusBadGateway {
				t.Errorf("%s after %s answers %+v, expected chain_mismatch", route, abandoned, answer)
			}
			cluster.Run("", "read", "nl/rtm", "--after", abandoned, fmt.Sprint("--follow=", route == "subscribe")).RequireExitCode(t, 5)
		}
		for _, query := range []string{"after=2", "after=", "from=2&after=" + cursors[0].String()} {
			if answer := proxy.getAnswer(route+"?shard=nl/rtm&"+query, ""); answer.status != http.StatusBadRequest {
				t.Errorf("%s with %s answers %+v, expected status 400", route, query, answer)
			}
		}
	}
}

func TestSubscriberMatchesATombstoneByKeyHash(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	receipt := harness.DecodeLine[client.Receipt](t, cluster.MustRun(harness.FormatEvents("box", 1), "append", "nl/rtm"))
	response, err := startProxy(t, cluster).sendRequest(fmt.Sprint("subscribe?shard=nl/rtm&from=", receipt.Position), "")
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	var event, tombstone struct {
		Events  []entry.Target
		Details entry.Tombstone
	}
	lines := json.NewDecoder(response.Body)
	testutil.RequireNoError(t, lines.Decode(&event))
	cluster.MustRun("", "erase", "nl/rtm", "--key", "box-0")
	testutil.RequireNoError(t, lines.Decode(&tombstone))
	if event.Events[0] != tombstone.Details.Targets[0] {
		t.Errorf("the event has %+v, and its tombstone %+v", event.Events[0], tombstone.Details.Targets[0])
	}
}
