package test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestRecoverListsAGrantWhoseRevocationItDiscards(t *testing.T) {
	t.Parallel()
	for _, isSalvaged := range []bool{false, true} {
		t.Run(fmt.Sprint("isSalvaged=", isSalvaged), func(t *testing.T) {
			t.Parallel()
			const subject = "revoked-subject"
			cluster := harness.StartCluster(t, devcluster.Options{})
			_, publicKey := generateKey(t)
			cluster.MustRun("", "grant", "nl/rtm", "--public-key", publicKey, "--subject", subject, "--allow", "append")
			cluster.MustRun(damagedEvent, "append", "nl/rtm")
			cluster.MustRun("", "revoke", "nl/rtm", "--public-key", publicKey)
			damageLastReplica(t, cluster)
			if isSalvaged {
				damageStateFiles(t, cluster.Nodes[0])
			}
			cluster.MustStart(cluster.Nodes...)
			waitForRecoverRefusal(t, cluster, "--accept-loss-after nl/rtm=2", "nl/rtm")
			dryRun := cluster.MustRun("", "recover", "nl/rtm", "--accept-loss-after", "nl/rtm=2", "--dry-run")
			result := cluster.MustRun("", "recover", "nl/*", "--accept-loss-after", "nl/_registry=1,nl/rtm=2")
			if !strings.Contains(result.Stdout, subject) || !strings.Contains(result.Stderr, subject) {
				t.Errorf("expected %s in grants_to_review and on standard error: %s", subject, result)
			}
			if !strings.Contains(dryRun.Stdout, subject) {
				t.Errorf("the dry run omits the grant: %s", dryRun)
			}
		})
	}
}

func TestRecoverAtPositionZeroListsTheGrantsOfTheGenesis(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	_, publicKey := generateKey(t)
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	cluster.MustRun("", "rotate", "nl/rtm", "--grant", "1", "--new-public-key", publicKey)
	damageLastReplica(t, cluster)
	destroyGenesis(t, cluster.Nodes[0])
	cluster.MustStart(cluster.Nodes...)
	// A registry without a leader would delay the listing.
	harness.WaitUntil(t, "the registry resumes", func() bool { return cluster.RecoverWithLoss("nl/_registry").ExitCode == 0 })
	cluster.MustRun("", "status", "nl/_registry", "--wait")
	waitForRecoverRefusal(t, cluster, "--accept-loss-after nl/rtm=0", "nl/rtm")
	revivedKey := cluster.Client.GetSigner().GetPublicKey().String()
	dryRun := cluster.MustRun("", "recover", "nl/rtm", "--accept-loss-after", "nl/rtm=0", "--dry-run")
	result := cluster.MustRun("", "recover", "nl/rtm", "--accept-loss-after", "nl/rtm=0")
	requireEqualPlans(t, dryRun, result)
	if !strings.Contains(result.Stdout, revivedKey) || strings.Contains(result.Stdout, publicKey) {
		t.Errorf("expected key %s in grants_to_review, and not %s: %s", revivedKey, publicKey, result)
	}
}

func TestDryRunPrintsThePlanAndTheGrantsAfterARepair(t *testing.T) {
	t.Parallel()
	const subject = "revoked-subject"
	cluster := harness.StartCluster(t, devcluster.Options{})
	_, publicKey := generateKey(t)
	cluster.MustRun("", "grant", "nl/rtm", "--public-key", publicKey, "--subject", subject, "--allow", "append")
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	cluster.MustRun("", "revoke", "nl/rtm", "--public-key", publicKey)
	damageLastReplica(t, cluster)
	corruptRecordsOfKey(t, cluster.Nodes[0], "nl/rtm") // only the genesis holds the shard's name
	cluster.MustStart(cluster.Nodes...)
	harness.WaitUntil(t, "the registry resumes", func() bool { return cluster.RecoverWithLoss("nl/_registry").ExitCode == 0 })
	cluster.MustRun("", "status", "nl/_registry", "--wait")
	waitForRecoverRefusal(t, cluster, "--accept-loss-after nl/rtm=2", "nl/rtm")
	dryRun := cluster.MustRun("", "recover", "nl/rtm", "--dry-run")
	for _, expected := range []string{subject, "from the registry", "give up positions 3 to 4", "--accept-loss-after nl/rtm=2"} {
		if !strings.Contains(dryRun.Stdout, expected) {
			t.Errorf("expected %q: %s", expected, dryRun)
		}
	}
	requireEqualPlans(t, dryRun, cluster.MustRun("", "recover", "nl/rtm", "--accept-loss-after", "nl/rtm=2"))
}

func requireEqualPlans(t *testing.T, dryRun, recovery harness.Result) {
	t.Helper()
	planned, applied := harness.DecodeLines[map[string]any](t, dryRun)[0], harness.DecodeLines[map[string]any](t, recovery)[0]
	for _, name := range []string{"node", "plan", "grants_to_review"} {
		if planned[name] == nil || !reflect.DeepEqual(planned[name], applied[name]) {
			t.Errorf("the dry run has %s %v, and the recovery %v", name, planned[name], applied[name])
		}
	}
}
