package commands

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestTimeRangesAndSignersSelectEntries(t *testing.T) {
	c := startBrokerCluster(t, "nl/rtm")
	var times []string
	var checkpoint uint64
	for index, name := range []string{"a", "b", "a", "a"} {
		position := c.appendAs(name, "nl/rtm", "box", fmt.Sprint(index), "{}")
		times = append(times, entry.FormatTimestamp(testutil.Must(c.Client.GetRecord(harness.NewContext(t), "nl/rtm", position)).Timestamp))
		if index == 0 {
			checkpoint = harness.DecodeLine[harness.ResultLine](t, c.MustRun("", "checkpoint", "nl/rtm")).Position
		}
	}
	requireTypes := func(name, expected string, arguments ...string) {
		t.Helper()
		var types strings.Builder
		for _, match := range regexp.MustCompile(`"type":"(\d)"`).FindAllStringSubmatch(c.runAs(name, arguments...).RequireExitCode(t, 0).Stdout, -1) {
			types.WriteString(match[1])
		}
		if types.String() != expected {
			t.Errorf("%v as %s printed the events %q, expected %q", arguments, name, types.String(), expected)
		}
	}
	for _, command := range [][]string{{"read", "nl/rtm"}, {"history", "nl/rtm", "box"}, {"audit", "nl/rtm", "--key", "box"}} {
		requireTypes("admin", "12", append(command, "--since", times[1], "--until", times[3])...)
		requireTypes("admin", "0123", append(command, "--since", "2000-01-01", "--until", "2200-01-01")...)
		requireTypes("admin", "", append(command, "--since", "2200-01-01")...)
		requireTypes("admin", "", append(command, "--until", "2000-01-01")...)
		c.Run("", append(command, "--since", times[1], "--until", times[0])...).RequireExitCode(t, 2)
	}
	requireTypes("a", "2", "read", "nl/rtm", "--since", times[1], "--until", times[3])
	publicKey, directory := c.getSigner("a").GetPublicKey().String(), t.TempDir()
	c.runAs("a", "rotate", "nl/rtm", "--new-public-key", c.getSigner("rotated").GetPublicKey().String()).RequireExitCode(t, 0)
	c.appendAs("rotated", "nl/rtm", "box", "4", "{}")
	requireTypes("admin", "023", "audit", "nl/*", "--public-key", publicKey)
	c.MustRun("", "export", "nl/rtm", directory, "--since", times[1])
	requireTypes("admin", "23", "audit", "--export", directory, "--from-checkpoint", fmt.Sprint(checkpoint), "--public-key", publicKey)
	if answer := startProxy(t, c.Cluster).getAnswer("read?shard=nl/rtm&since="+times[1], ""); len(answer.Events) != 1 {
		t.Errorf("the proxy's first entry is %+v, expected an event", answer)
	}
}
