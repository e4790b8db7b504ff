package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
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
	corruptRecordsOfKey(t, cluster.Nodes[0], "nl/rtm")
	cluster.MustStart(cluster.Nodes...)
	// A registry without a leader would delay the listing.
	harness.WaitUntil(t, "the registry resumes", func() bool { return cluster.RecoverWithLoss("nl/_registry").ExitCode == 0 })
	cluster.MustRun("", "status", "nl/_registry", "--wait")
	waitForRecoverRefusal(t, cluster, "--accept-loss-after nl/rtm=0", "nl/rtm")
	revivedKey := cluster.Client.GetSigner().GetPublicKey().String()
	var err error
	if dryRun := cluster.MustRun("", "recover", "nl/rtm", "--accept-loss-after", "nl/rtm=0", "--dry-run"); !strings.Contains(dryRun.Stdout, revivedKey) {
		err = fmt.Errorf("the dry run omits the grant: %s", dryRun)
	}
	t.Run("dry run", func(t *testing.T) { testutil.ExpectFailure(t, "the dry run omits the grant", err) })
	result := cluster.MustRun("", "recover", "nl/rtm", "--accept-loss-after", "nl/rtm=0")
	if !strings.Contains(result.Stdout, revivedKey) || strings.Contains(result.Stdout, publicKey) {
		t.Errorf("expected key %s in grants_to_review, and not %s: %s", revivedKey, publicKey, result)
	}
}
