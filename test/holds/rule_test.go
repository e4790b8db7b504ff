package holds

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestNewCountryAndItsNewShardsHaveTheRule(t *testing.T) {
	t.Parallel()
	f := newFixture(t, harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 1}))
	f.MustRun("", "shard", "create", "nl/ams")
	f.grantNewKey("inspector", "append,hold").RequireExitCode(t, 0)
	f.grantNewKey("carrier", "append,grant").RequireExitCode(t, 0)
	if result := f.grantNewKey("accomplice", "append,hold", "--key-file", f.getKeyPath("carrier")); !strings.Contains(result.Stdout, string(entry.CodeGrantTooWide)) {
		t.Errorf("expected grant_too_wide from an issuer without the permission: %s", result)
	}
	f.grantNewKey("reader", "read,hold").RequireExitCode(t, 2)
	f.requireRule("nl/rtm")
	if result := f.appendAs("carrier", "nl/ams", "box", "customs_release"); result.Code != entry.CodeTypeNotAllowed {
		t.Errorf("the carrier's release in the new shard has the result %+v, expected type_not_allowed", result)
	}
	if shards := f.listShardsWithoutRule(); len(shards) != 0 {
		t.Errorf("status names %v as without the rule", shards)
	}
	if result := f.Run("", "hold", "enforce", "nl/*", "--public-keys", f.getPublicKey("carrier"), "--prepare", filepath.Join(f.directory, "holds.json")); !strings.Contains(result.String(), "already has the hold rule") {
		t.Errorf("expected a refusal: %s", result)
	}
}

// requireProofsVerify proves the entries at positions, and the history of key.
func (f *fixture) requireProofsVerify(shard, key string, positions ...uint64) {
	f.t.Helper()
	selectors := [][]string{{"--key", key}}
	for _, position := range positions {
		selectors = append(selectors, []string{fmt.Sprint(position)})
	}
	for _, selector := range selectors {
		path := filepath.Join(f.t.TempDir(), "proof.json")
		f.MustRun("", append([]string{"prove", shard, "--output", path}, selector...)...)
		f.MustRun("", "verify", path)
	}
}

func TestReleasedCountryUpgradesToTheRuleUnderLoad(t *testing.T) {
	t.Parallel()
	f := newFixture(t, harness.StartReleasedCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ViewCount: 1, FeatureLevel: entry.FeatureLevelProvedFacts}))
	f.MustRun("", "shard", "create", "nl/rtm")
	f.grantNewKey("customs", "append,grant").RequireExitCode(t, 0)
	f.grantNewKey("carrier", "append,grant").RequireExitCode(t, 0)
	f.grantNewKey("inspector", "append", "--key-file", f.getKeyPath("customs")).RequireExitCode(t, 0)
	for _, shard := range []string{"nl", "nl/rtm"} {
		f.appendAs("inspector", shard, "lifted in "+shard, "customs_hold")
		f.appendAs("carrier", shard, "lifted in "+shard, "released")
	}
	earlyHold := f.appendAs("inspector", "nl", "held", "customs_hold").Position
	// The carrier must not get the permission as an issuer of the inspector's key.
	f.runAs("carrier", "", "grant", "nl/*", "--public-key", f.getPublicKey("inspector"), "--subject", "inspector", "--allow", "append").RequireExitCode(t, 0)

	loads := []*harness.Load{f.StartLoad("nl", 1), f.StartLoad("nl/rtm", 1)}
	waitForLoads := func() {
		for _, load := range loads {
			load.WaitForReceipts(20)
		}
	}
	waitForLoads()
	f.UpgradeProcesses()
	waitForLoads()
	if result := f.Run("", "hold", "enforce", "nl/*", "--public-keys", f.getPublicKey("inspector"), "--prepare", filepath.Join(f.directory, "early.json")); !strings.Contains(result.String(), "feature level 5") {
		t.Fatalf("expected a refusal before finalize: %s", result)
	}
	f.MustRun("", "upgrade", "finalize", "nl", "--exclude-outdated-clients") // The view was outdated until its restart.
	waitForLoads()
	if shards := fmt.Sprint(f.listShardsWithoutRule()); shards != "[nl nl/_registry nl/rtm]" {
		t.Errorf("status names %s as without the rule, expected every shard", shards)
	}
	f.enforceRule()
	waitForLoads()
	f.MustRun("", "shard", "create", "nl/ams")
	f.MustRun("", "key", "generate", f.getKeyPath("new"))
	f.runAs("customs", "", "grant", "nl/*", "--public-key", f.getPublicKey("new"), "--subject", "vet", "--allow", "append,hold").RequireExitCode(t, 0)
	for _, load := range loads {
		load.StopAndCheck()
	}

	if shards := f.listShardsWithoutRule(); len(shards) != 0 {
		t.Errorf("status names %v as without the rule", shards)
	}
	for _, shard := range []string{"nl", "nl/rtm"} {
		f.requireHold(shard, "lifted in "+shard, false)
		f.requireRule(shard)
	}
	holdPosition, releasePosition := f.requireRule("nl/ams")
	// The country's shard took this hold before the port's split, so a query reads the port's releases from its log.
	f.requireEffect("carrier", "nl/ams", "held", "released", true)
	f.requireEffect("inspector", "nl/ams", "held", "released", false)
	f.requireProofsVerify("nl", "held", earlyHold)
	f.requireProofsVerify("nl/ams", "held", holdPosition, releasePosition)
	f.MustRun("", "audit", "nl/*")
}

func TestRuleSurvivesARootRotationARecoveryAndARestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ViewCount: 1, FeatureLevel: entry.FeatureLevelProvedFacts}))
	f.grantNewKey("inspector", "append").RequireExitCode(t, 0)
	f.grantNewKey("carrier", "append").RequireExitCode(t, 0)
	f.MustRun("", "upgrade", "finalize", "nl")
	f.enforceRule()
	f.MustRun("", "key", "generate", f.getKeyPath("root"))
	path := filepath.Join(f.directory, "rotation.json")
	f.MustRun("", "rotate", "nl/*", "--root-keys", f.getPublicKey("root"), "--threshold", "1", "--prepare", path)
	for _, rootKeyPath := range f.RootKeyPaths[:2] {
		f.MustRun("", "sign", path, "--key-file", rootKeyPath)
	}
	f.MustRun("", "submit", path)
	f.requireEffect("inspector", "nl", "held", "customs_hold", true)
	release := f.requireEffect("carrier", "nl", "held", "released", true)
	f.MustRun("", "checkpoint", "nl")
	f.MustRun("", "status", "--wait")

	for _, process := range f.Nodes[:2] {
		process.Kill()
		testutil.RequireNoError(t, errors.Join(process.Wipe(), process.SimulateReboot()))
	}
	f.MustStart(f.Nodes[:2]...)
	harness.WaitUntil(t, "the country is recovered", func() bool { return f.RecoverWithLoss("nl/*").ExitCode == 0 })
	f.requireRule("nl")
	// The view reduces the row again from its history, which now has a stub.
	f.MustRun("", "erase", "nl", "--position", fmt.Sprint(release))
	f.requireHold("nl", "held", true)

	backup := filepath.Join(f.directory, "backup")
	f.MustRun("", "backup", "nl/*", backup)
	for _, process := range slices.Concat(f.Views, f.Nodes) {
		process.Stop()
	}
	for _, process := range f.Nodes {
		testutil.RequireNoError(t, errors.Join(process.Wipe(), process.SimulateReboot()))
		configPath := process.Command[slices.Index(process.Command, "--config")+1]
		harness.Run(t, "", "restore", "nl/*", backup, "--config", configPath).RequireExitCode(t, 0)
	}
	f.MustStart(f.Nodes...)
	harness.WaitUntil(t, "the country is restored", func() bool { return f.RecoverWithLoss("nl/*").ExitCode == 0 })
	f.MustStart(f.Views...)
	f.requireHold("nl", "held", true)
	f.requireRule("nl")
	if shards := f.listShardsWithoutRule(); len(shards) != 0 {
		t.Errorf("status names %v as without the rule", shards)
	}
}
