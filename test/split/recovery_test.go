package split

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// restoreCountry restores the country's shard from countryBackup, and all other shards from a new backup.
func (f *fixture) restoreCountry(countryBackup string, otherShards ...string) {
	node, view, otherBackup := f.Nodes[0], f.Views[0], f.t.TempDir()
	backups := map[string]string{"nl": countryBackup}
	for _, shard := range otherShards {
		backups[shard] = otherBackup
		f.MustRun("", "backup", shard, otherBackup)
	}
	for _, process := range []*devcluster.Process{view, node} {
		process.Kill()
		testutil.RequireNoError(f.t, process.Wipe())
	}
	recovery := []string{"recover", "nl/*"}
	for _, shard := range append(otherShards, "nl") {
		harness.Run(f.t, "", "restore", shard, backups[shard], "--config", node.Command[slices.Index(node.Command, "--config")+1]).RequireExitCode(f.t, 0)
		recovery = append(recovery, "--head", filepath.Join(backups[shard], "heads", strings.ReplaceAll(shard, "/", ".")+".head"))
	}
	f.MustStart(node)
	f.MustRun("", recovery...)
	f.MustStart(view)
}

func (f *fixture) appendType(shard, key, eventType string) {
	f.MustRun(fmt.Sprintf(`{"key":%q,"type":%q}`, key, eventType), "append", shard)
}

func (f *fixture) requireHold(key string, expected bool) {
	f.t.Helper()
	path := filepath.Join(f.t.TempDir(), "journey.json")
	f.MustRun("", "prove", "NLAMS", "--key", key, "--with-containers", "--output", path)
	for _, answer := range []harness.Result{f.MustRun("", "get", "NLAMS", key), f.MustRun("", "verify", path, "--shards", "NLAMS")} {
		if !strings.Contains(answer.Stdout, fmt.Sprintf(`"customs_hold":%t`, expected)) {
			f.t.Errorf("expected customs_hold = %t: %s", expected, answer)
		}
	}
}

func TestRecoveryBeforeTheSplitRepeatsItAndLiftsNoLaterHold(t *testing.T) {
	f, backup := startFixture(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 1}), t.TempDir()
	writer := f.openWriter(f.addKey(f.Client, "scanner", 0))
	f.requireSavedIn(country, writer)
	f.appendType("NLAMS", "earlier", "customs_hold")
	f.MustRun("", "backup", "nl", backup)
	f.MustRun(harness.FormatEvents("lost", 50), "append", "nl")
	f.MustRun("", "shard", "create", "NLAMS")
	lostPosition := f.getSplitPosition()
	for _, key := range []string{"earlier", "later"} {
		f.appendType("NLAMS", key, "customs_release")
	}

	f.restoreCountry(backup, "nl/_registry", "nl/ams")
	f.appendType("nl", "later", "customs_hold")
	if position := f.getSplitPosition(); position >= lostPosition-10 {
		t.Fatalf("the repeated split is at position %d, expected it and the later hold before %d", position, lostPosition)
	}
	f.requireSavedIn(port, writer)
	f.requireHold("earlier", false)
	f.requireHold("later", true)
	f.MustRun("", "audit", "nl/ams")
}

func TestSplitAfterARecoveryLiftsTheHoldsBeforeIt(t *testing.T) {
	f, backup := startFixture(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 1}), t.TempDir()
	f.MustRun("", "backup", "nl", backup)
	f.restoreCountry(backup, "nl/_registry")
	f.appendType("NLAMS", "earlier", "customs_hold")
	f.MustRun("", "shard", "create", "NLAMS")
	f.appendType("nl", "later", "customs_hold")
	for key, expected := range map[string]bool{"earlier": false, "later": true} {
		f.appendType("NLAMS", key, "customs_release")
		f.requireHold(key, expected)
	}
}

func TestRecoveryBeforeTheSplitReopensNoHoldThatFollowsAnEarlierRecovery(t *testing.T) {
	f, firstBackup, secondBackup := startFixture(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 1}), t.TempDir(), t.TempDir()
	f.MustRun("", "backup", "nl", firstBackup)
	f.restoreCountry(firstBackup, "nl/_registry")
	f.appendType("NLAMS", "earlier", "customs_hold")
	f.MustRun("", "backup", "nl", secondBackup)
	f.MustRun(harness.FormatEvents("lost", 50), "append", "nl")
	f.MustRun("", "shard", "create", "NLAMS")
	for _, key := range []string{"earlier", "later"} {
		f.appendType("NLAMS", key, "customs_release")
	}

	f.restoreCountry(secondBackup, "nl/_registry", "nl/ams")
	f.appendType("nl", "later", "customs_hold")
	f.requireHold("earlier", false)
	f.requireHold("later", true)

	// This recovery also loses the epoch from which the port inherited.
	f.restoreCountry(firstBackup, "nl/_registry", "nl/ams")
	f.appendType("nl", "later", "customs_hold")
	f.requireHold("later", true)
}
