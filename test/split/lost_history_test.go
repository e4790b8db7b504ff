package split

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// restoreCountryShard restores the country's shard on its only node, and resumes it as a command does that is killed before its last step.
func (f *fixture) restoreCountryShard(countryNode *devcluster.Process, backup string) {
	testutil.RequireNoError(f.t, countryNode.Wipe())
	configPath := countryNode.Command[slices.Index(countryNode.Command, "--config")+1]
	restored := harness.DecodeLine[struct{ Position uint64 }](f.t, harness.Run(f.t, "", "restore", "nl", backup, "--config", configPath, "--json").RequireExitCode(f.t, 0))
	f.MustStart(countryNode)
	harness.WaitUntil(f.t, "the country's shard resumes", func() bool {
		_, err := (&operator.Operator{Client: f.Client, Country: "nl"}).RecoverShard(harness.NewContext(f.t), country, operator.RecoveryOptions{AcceptLossAfter: &restored.Position})
		return err == nil
	})
}

func TestNodesRepeatASplitThatARecoveryHasLost(t *testing.T) {
	f, countryNode, portNode := startSeparatedFixture(t)
	backup := t.TempDir()
	f.MustRun("", "backup", "nl", backup)
	f.MustRun("", "shard", "create", "NLAMS", "--nodes", portNode.Name)
	f.restoreCountryShard(countryNode, backup)
	harness.WaitUntil(t, "the country's shard has the split", func() bool {
		return strings.Contains(f.Run("", "read", "nl").Stdout, fmt.Sprintf(`"kind":%q`, entry.KindSplit))
	})
}

func TestPortTakesANewWriterWhileItsRestoredCountryIsShorterThanTheSplit(t *testing.T) {
	f, countryNode, portNode := startSeparatedFixture(t)
	backup, scanner := t.TempDir(), f.addKey(f.addKey(f.Client, "broker", 1), "scanner", 0)
	f.MustRun("", "backup", "nl", backup)
	f.MustRun(harness.FormatEvents("lost", 50), "append", "nl")
	f.MustRun("", "shard", "create", "NLAMS", "--nodes", portNode.Name)
	f.restoreCountryShard(countryNode, backup)
	f.requireSavedIn(port, f.openWriter(scanner))
}

func TestRecoveryOfAnEmptyPortListsTheKeyThatItInheritsAgain(t *testing.T) {
	f, _, portNode := startSeparatedFixture(t)
	replacedKey := formatKey(f.addKey(f.Client, "scanner", 0))
	f.MustRun("", "shard", "create", "NLAMS", "--nodes", portNode.Name)
	f.MustRun("", "rotate", "nl/*", "--public-key", replacedKey, "--new-public-key", entry.GenerateSigner().GetPublicKey().String())
	testutil.RequireNoError(t, portNode.Wipe())
	f.MustStart(portNode)
	for _, flags := range [][]string{{"--dry-run"}, nil} {
		var result harness.Result
		harness.WaitUntil(t, "recover succeeds", func() bool {
			result = f.Run("", append([]string{"recover", "nl/ams", "--accept-loss-after", "nl/ams=0"}, flags...)...)
			return result.ExitCode == 0
		})
		if !strings.Contains(result.Stdout, replacedKey) {
			t.Errorf("grants_to_review lacks key %s: %s", replacedKey, result)
		}
	}
}
