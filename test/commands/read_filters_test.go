package commands

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

var numberedTypePattern = regexp.MustCompile(`"type":"[a-z_]+(\d)"`)

func TestReadSelectsByTimeTypeShardAndCursor(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	c.MustRun("", "shard", "create", "nl/eem")
	appendEvent := func(shard entry.ShardName, eventType string) (logTime string) {
		result := c.MustRun(fmt.Sprintf(`{"key":"box","type":%q}`, eventType), "append", string(shard))
		position := harness.DecodeLine[harness.ResultLine](t, result).Position
		return entry.FormatTimestamp(testutil.Must(c.Client.GetRecord(harness.NewContext(t), shard, position)).Timestamp)
	}
	requireEvents := func(expected string, arguments ...string) (output string) {
		t.Helper()
		output, actual := c.MustRun("", arguments...).Stdout, ""
		for _, match := range numberedTypePattern.FindAllStringSubmatch(output, -1) {
			actual += match[1]
		}
		if actual != expected {
			t.Errorf("%v printed the events %q, expected %q", arguments, actual, expected)
		}
		return output
	}
	var times []string
	for _, eventType := range []string{"gate_0", "seal_1", "gate_2", "load_3"} {
		times = append(times, appendEvent("nl/rtm", eventType))
	}
	for _, command := range [][]string{{"read", "nl/rtm"}, {"read", "nl/*"}, {"history", "nl/rtm", "box"}} {
		requireEvents("12", append(command, "--since", times[1], "--until", times[3])...)
		requireEvents("0123", append(command, "--since", "30d", "--until", "2200-01-01")...)
		requireEvents("", append(command, "--since", "2200-01-01")...)
		requireEvents("", append(command, "--until", "8h")...)
		c.Run("", append(command, "--since", times[1], "--until", times[0])...).RequireExitCode(t, 2)
		c.Run("", append(command, "--since", "2026-03-01T08:00:00")...).RequireExitCode(t, 2)
	}
	// An age moves on between a subscriber's attempts, so only a time also applies after a cursor.
	genesis := testutil.Must(c.Client.GetRecord(harness.NewContext(t), "nl/rtm", entry.GenesisPosition))
	after := client.Cursor{Position: genesis.Position, ChainHash: genesis.ChainHash}.String()
	requireEvents("23", "read", "nl/rtm", "--after", after, "--since", times[2])
	requireEvents("0123", "read", "nl/rtm", "--after", after, "--since", "0s")
	earlyCursorPath := filepath.Join(t.TempDir(), "cursors")
	testutil.RequireNoError(t, os.WriteFile(earlyCursorPath, testutil.Must(json.Marshal(map[string]any{
		"since": times[2], "cursors": map[string]client.Cursor{"nl/rtm": testutil.Must(client.ParseCursor(after))},
	})), 0o600))
	requireEvents("23", "read", "nl/rtm", "--cursor-file", earlyCursorPath, "--since", "0s")
	appendEvent("nl/eem", "gate_4")
	if output := requireEvents("4012", "read", "nl/*", "--types", "gate_, seal"); !strings.HasPrefix(output, `{"shard":"nl/eem","position":`) {
		t.Errorf("the output is %q, expected lines with their shard", output)
	}
	if answer := startProxy(t, c).getAnswer("read?shard=nl/rtm&types=load&since="+times[1], ""); len(answer.Events) != 1 {
		t.Errorf("the proxy's first entry is %+v, expected an event", answer)
	}

	// A shard without a cursor starts at the first run's time, however late the next run is.
	cursorPath := filepath.Join(t.TempDir(), "cursors")
	resume := []string{"read", "nl/*", "--types", "gate_", "--cursor-file", cursorPath, "--since", "0s"}
	requireEvents("", resume...)
	appendEvent("nl/rtm", "gate_5")
	requireEvents("5", resume...)
	appendEvent("nl/eem", "gate_6")
	c.MustRun(`{"key":"other","type":"scan"}`, "append", "nl/rtm")
	c.MustRun("", "erase", "nl/rtm", "--key", "other")
	if output := requireEvents("6", resume...); !strings.Contains(output, `"kind":"tombstone"`) {
		t.Errorf("the output is %q, expected the tombstone too", output)
	}
	requireEvents("", resume...)

	stored := testutil.Must(os.ReadFile(cursorPath))
	testutil.RequireNoError(t, os.WriteFile(cursorPath, regexp.MustCompile(`"[0-9a-f]{64}"`).ReplaceAll(stored, fmt.Appendf(nil, `"%064d"`, 1)), 0o600))
	c.Run("", resume...).RequireExitCode(t, 5)
	configuration := testutil.Must(os.ReadFile(c.ConfigPath))
	if c.Run("", "read", "nl/rtm", "--cursor-file", c.ConfigPath).RequireExitCode(t, 2); string(testutil.Must(os.ReadFile(c.ConfigPath))) != string(configuration) {
		t.Error("--cursor-file has replaced the configuration")
	}
}
