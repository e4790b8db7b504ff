package split

import (
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

var rootKeyNames = []string{"root-1", "root-2"}

// addOperator returns the client of a further operator from the root keys, and the flags with which commands use its key.
func (f *fixture) addOperator() (operator *client.Client, keyFlags []string) {
	path := f.getKeyPath("second-operator")
	f.MustRun("", "key", "generate", path)
	operator = testutil.Must(f.Client.WithKey(testutil.Must(client.LoadKey(path))))
	f.t.Cleanup(operator.Close)
	for _, shard := range []string{"nl", "nl/_registry"} {
		f.runAsRoots(rootKeyNames, "grant", shard, "--public-key", formatKey(operator), "--subject", "second operator",
			"--allow", "append,read,grant,configure", "--depth", "3").RequireExitCode(f.t, 0)
	}
	return operator, []string{"--key-file", path}
}

func (f *fixture) revokeCreator() {
	f.runAsRoots(rootKeyNames, "revoke", "nl", "--grant", "1").RequireExitCode(f.t, 0)
}

func TestPortOpensAfterTheCreatorsGrantIsPruned(t *testing.T) {
	f := startFixture(t, singleNode)
	operator, keyFlags := f.addOperator()
	writer := f.openWriter(f.addKey(operator, "scanner", 0))
	f.revokeCreator()
	testutil.Must(operator.CreateCheckpoint(harness.NewContext(t), country))
	f.MustRun("", append(keyFlags, "shard", "create", "NLAMS")...)
	f.requireSavedIn(port, writer)
	f.Run(harness.FormatEvents("drum", 1), "append", "NLAMS").RequireExitCode(t, 3)
	f.MustRun("", append(keyFlags, "audit", "nl/*")...)
	f.MustRun("", append(keyFlags, "prove", "NLAMS", "--key", "box", "--output", f.getKeyPath("history"))...)
}

func TestPendingPortWithAPrunedCreatorOpensAfterTheUpgrade(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, FeatureLevel: entry.FeatureLevelRecordedFacts})
	operator, keyFlags := f.addOperator()
	writer := f.openWriter(f.addKey(operator, "scanner", 0))
	creation, _ := f.planPort(f.Nodes...)
	plan := testutil.Must(operator.PlanSplit(harness.NewContext(t), port, entry.ComputeShardID(creation.Genesis)))
	// Level 2 admits only a split with a sequence number.
	split := testutil.Must(entry.Decode(plan.Entry))
	stream, _ := testutil.Must(operator.GetConfirmedVerifier(harness.NewContext(t), country)).GetStream(split.Grant, 0)
	split.Sequence, split.Signatures = stream.LastSequence+1, nil
	split.Sign(testutil.Must(operator.GetShardID(harness.NewContext(t), country)), operator.GetSigner())
	plan.Entry = split.Encode()
	f.revokeCreator()
	testutil.Must(operator.CreateCheckpoint(harness.NewContext(t), country))
	f.configureRegistry(creation, plan)
	harness.WaitUntil(t, "status names the feature level of the import", func() bool {
		return strings.Contains(f.Run("", append(keyFlags, "status")...).Stdout, "inherit needs feature level 3")
	})
	f.UpgradeStoppedCountry()
	f.MustRun("", append(keyFlags, "upgrade", "migrate", "nl")...)
	f.requireSavedIn(port, writer)
}

func TestUpgradeFinalizeWaitsForTheBackfillOfAPendingPort(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, FeatureLevel: entry.FeatureLevelRecordedFacts})
	f.configureRegistry(f.planPortWithRefusedSplit())
	harness.WaitUntil(t, "status reports the refused split", func() bool { return strings.Contains(f.Run("", "status").Stdout, "import_failed") })

	f.UpgradeStoppedCountry()
	if result := f.Run("", "upgrade", "finalize", "nl", "--timeout", "5s"); result.ExitCode == 0 {
		t.Fatalf("upgrade finalize succeeded while the port lacks its final backfill: %s", result)
	}
	f.MustRun("", "shard", "create", "NLAMS")
	f.MustRun("", "upgrade", "finalize", "nl")
	if !testutil.Must(f.Client.GetConfirmedVerifier(harness.NewContext(t), port)).GetRevocations().HasFinalBackfill() {
		t.Fatal("the port lacks its final backfill after upgrade finalize")
	}
}
