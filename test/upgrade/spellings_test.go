package upgrade

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/spelling"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestKeysThatThePreviousReleaseStoredInCapitalsAreFound(t *testing.T) {
	t.Parallel()
	const link, storedKey = "https://id.gs1.org/00/195212340000000010", "HTTPS://BRAND.EXAMPLE/00/195212340000000010"
	previous := harness.BuildRelease(t, previousRelease)
	cluster := startPreviousCluster(t, previous, previousRelease)
	appendWithExecutable(t, previous, cluster, fmt.Sprintf(`{"key":%q,"type":"customs_hold"}`, storedKey))
	cluster.SetExecutable(harness.BuildRelease(t, harness.LatestRelease))
	for _, node := range cluster.Nodes {
		node.Stop()
	}
	cluster.MustStart(cluster.Nodes...)
	cluster.Migrate()
	aliasKey := spelling.GetAliasKey(testutil.Must(cluster.Client.GetShardID(t.Context(), "nl/rtm")), link)
	aliasPosition := testutil.Must(cluster.Client.GetHistory(t.Context(), "nl/rtm", []byte(aliasKey)))[0].Position
	for _, isRestarted := range []bool{false, true} {
		if isRestarted {
			for _, node := range cluster.Nodes {
				node.Stop()
			}
			cluster.MustStart(cluster.Nodes...)
		}
		for _, key := range []string{storedKey, link} {
			result := cluster.Run(fmt.Sprintf(`{"key":%q,"type":"customs_release","if_last_position":0}`, key), "append", "nl/rtm").RequireExitCode(t, 3)
			if harness.DecodeLine[struct {
				LastPosition uint64 `json:"last_position"`
			}](t, result).LastPosition != aliasPosition {
				t.Errorf("expected last_position %d: %s", aliasPosition, result)
			}
			if history := cluster.MustRun("", "history", "nl/rtm", key); strings.Count(history.Stdout, "customs_hold") != 1 {
				t.Errorf("expected the hold: %s", history)
			}
		}
	}
}

// appendWithExecutable appends one line to nl/rtm.
func appendWithExecutable(t *testing.T, executable string, cluster *harness.Cluster, line string) {
	command := exec.CommandContext(t.Context(), executable, "--json", "--config", cluster.ConfigPath, "--timeout", harness.Timeout.String(), "append", "nl/rtm")
	command.Stdin = strings.NewReader(line)
	testutil.Must(command.Output())
}
