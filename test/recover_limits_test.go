package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// waitForRecoverOutcome repeats recover until it succeeds, or fails with failureText, which it returns as an error.
func waitForRecoverOutcome(t *testing.T, cluster *harness.Cluster, failureText string, arguments ...string) (err error) {
	t.Helper()
	harness.WaitUntil(t, "recover succeeds or reports "+failureText, func() bool {
		result := cluster.Run("", append([]string{"recover"}, arguments...)...)
		if result.ExitCode != 0 && strings.Contains(result.String(), failureText) {
			err = errors.New(result.String())
		}
		return result.ExitCode == 0 || err != nil
	})
	return err
}

func TestNodeKeyResumesABackupWithAnOpenMove(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	openMove(t, cluster, "nl/rtm", 1, "nl-1", "nl-2", addNode(t, cluster).Name)
	receipts := appendForReceipts(t, cluster, 3)
	cluster.MustRun("", "backup", "nl/*", directory)
	wipeNodes(t, cluster.Nodes...)
	restoreOnNode(cluster, cluster.Nodes[0], directory)
	cluster.MustStart(cluster.Nodes...)
	heads, nodeKeyFile := filepath.Join(directory, "heads"), filepath.Join(cluster.Directory, "nl", "nl-1", "node.key")
	testutil.ExpectFailure(t, "cancel its move", waitForRecoverOutcome(t, cluster, "unknown_grant", "nl/*", "--head", heads, "--key-file", nodeKeyFile))

	keyFile, publicKey := generateKey(t)
	proposal := filepath.Join(t.TempDir(), "rotation.json")
	cluster.MustRun("", "rotate", "nl/_registry", "--grant", "1", "--new-public-key", publicKey, "--prepare", proposal, "--key-file", keyFile)
	for _, name := range []string{"root-1.key", "root-2.key"} {
		cluster.MustRun("", "sign", proposal, "--key-file", filepath.Join(cluster.Directory, name))
	}
	cluster.MustRun("", "submit", proposal, "--key-file", keyFile)
	harness.WaitUntil(t, "the new operator key resumes the shard", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", heads, "--key-file", keyFile).ExitCode == 0
	})
	requireReceiptsInLog(t, cluster, receipts)
}

func TestRecoverResumesASalvagedStoreWithAShorterWriteAheadLog(t *testing.T) {
	t.Parallel()
	checkSalvageWithShorterLog(t, loggedKey, damagedKey)
}

func TestRecoverResumesAWriteAheadLogThatEndsAfterTheSalvagedPrefix(t *testing.T) {
	t.Parallel()
	checkSalvageWithShorterLog(t, damagedKey, loggedKey)
}

// loggedKey is the key of the event that checkSalvageWithShorterLog damages in the write-ahead log.
const loggedKey = "logged-event"

// checkSalvageWithShorterLog appends keys at positions 3 and 4, leaves one copy of the first and none of the second, and recovers position 3.
func checkSalvageWithShorterLog(t *testing.T, keys ...string) {
	const failureText = "changed during the recovery"
	cluster := startClusterAfterLogErasure(t)
	appendForReceipts(t, cluster, 1)
	for _, key := range keys {
		appendLoggedEvent(t, cluster, key)
	}
	appendForReceipts(t, cluster, 3)
	stopLastReplicaAt(t, cluster, 7)
	damageStateFiles(t, cluster.Nodes[0])
	corruptRecordsOfKey(t, cluster.Nodes[0], damagedKey)
	corruptRecordsOfKey(t, cluster.Nodes[0], keys[1])
	for _, key := range keys[slices.Index(keys, loggedKey):] {
		corruptWriteAheadLog(t, cluster.Nodes[0], key)
	}
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "--accept-loss-after nl/rtm=3", "nl/rtm")
	recoverRegistryAt(t, cluster, 2)
	testutil.RequireNoError(t, waitForRecoverOutcome(t, cluster, failureText, "nl/rtm", "--accept-loss-after", "nl/rtm=3"))
	removeQuarantinedDamage(t, cluster, keys[1])
	requireResumedShard(t, cluster)
	requireNoSalvagedRecords(t, cluster)
}

func TestShardThatTheRegistryLostDoesNotBlockErasureOfTheWriteAheadLog(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	survivor := cluster.Nodes[0]
	cluster.MustRun("", "backup", "nl/*", directory)
	cluster.MustRun("", "shard", "create", "nl/vli")
	cluster.MustRun(harness.FormatEvents("key", 1), "append", "nl/vli")
	cluster.MustRun("", "compact", "nl/vli") // wipes the write-ahead logs
	survivor.Stop()
	wipeNodes(t, cluster.Nodes[1:]...)
	for _, name := range []string{"nl._registry", "zz.registry-copy"} {
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(survivor.DataDirectory, "storage", "shards", name)))
	}
	command := cluster.Nodes[1].Command
	cluster.MustRun("", "restore", "nl/_registry", directory, "--config", command[slices.Index(command, "--config")+1])
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "stores shard nl/vli", "nl/_registry", "--head", filepath.Join(directory, "heads"))
	harness.WaitUntil(t, "the country resumes", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", filepath.Join(directory, "heads"), "--accept-loss-after", "nl/_registry=1").ExitCode == 0
	})
	// `status --wait` would succeed only until the survivor first wipes its write-ahead log, 10 s after its start.
	harness.WaitUntil(t, "every shard is healthy, but for the lost shard's entries", func() bool {
		statuses := harness.DecodeLines[operator.ShardStatus](t, cluster.Run("", "status"))
		return len(statuses) == 2 && !slices.ContainsFunc(statuses, func(status operator.ShardStatus) bool {
			status.Problems = slices.DeleteFunc(status.Problems, func(problem operator.Problem) bool { return problem.Code == "log_erasure_overdue" })
			return status.Leader == "" || len(status.Problems) > 0 || slices.ContainsFunc(status.Replicas, func(replica operator.ReplicaStatus) bool {
				return replica.State != operator.StateLeader && replica.State != operator.StateFollower
			})
		})
	})
	cluster.MustRun(`{"key":"erased","type":"gate_in","payload":"erased-payload"}`, "append", "nl/rtm")
	waitForPositionOnFirstNode(t, cluster, "nl/rtm", 3)
	cluster.MustRun("", "erase", "nl/rtm", "--key", "erased")
	waitForCompactFailure := func(shard string) {
		harness.WaitUntil(t, "compact names the lost shard's entries", func() bool {
			result := cluster.Run("", "compact", shard, "--timeout", "5s")
			if result.ExitCode == 0 {
				t.Fatalf("expected a failure: %s", result)
			}
			return strings.Contains(result.Stdout, "node "+survivor.Name+" has entries of a shard that the registry has lost")
		})
	}
	waitForCompactFailure("nl/rtm")
	survivor.Kill()
	if paths := harness.FindWriteAheadFiles(survivor, "erased-payload"); len(paths) > 0 {
		t.Errorf("the erased payload remains in %v", paths)
	}

	// The lost shard's entries remain when its directory is moved away.
	shardDirectory := filepath.Join(survivor.DataDirectory, "storage", "shards", "nl.vli")
	testutil.RequireNoError(t, os.Rename(shardDirectory, shardDirectory+"-old"))
	cluster.MustStart(survivor)
	cluster.MustRun("", "shard", "create", "nl/vli")
	waitForCompactFailure("nl/vli")
	harness.WaitUntil(t, "status reports those entries", func() bool {
		return strings.Contains(cluster.Run("", "status").Stdout, "log_erasure_overdue")
	})
}

func TestRecoverKeepsIntactRecordsWithDamagedMetadata(t *testing.T) {
	t.Parallel()
	const headerBytes, rowBytes, checksumBytes = 57, 40, 4
	for _, damage := range []struct {
		name, pattern   string
		offset          int
		offeredPosition int
	}{{"row", "*.table", headerBytes + 3*rowBytes + 3, 3}, {"length of the genesis", "*.records", headerBytes + checksumBytes, 0}} {
		t.Run(damage.name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Options{})
			appendForReceipts(t, cluster, 8)
			damageLastReplica(t, cluster) // no record has damagedKey
			path := testutil.Must(filepath.Glob(filepath.Join(cluster.Nodes[0].DataDirectory, "storage", "shards", "nl.rtm", "*", damage.pattern)))[0]
			content := testutil.Must(os.ReadFile(path))
			content[damage.offset] ^= 4
			if damage.offeredPosition == 0 {
				content[damage.offset+1] = 0x7f // the length exceeds the frame
			}
			testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
			cluster.MustStart(cluster.Nodes...)
			recoverRegistryAt(t, cluster, 1)
			err := waitForRecoverOutcome(t, cluster, "is damaged and no peer repaired it", "nl/rtm", "--accept-loss-after", "nl/rtm=9")
			testutil.RequireNoError(t, err)
			requireResumedShard(t, cluster)
		})
	}
}

// recoverRegistryAt waits until the registry has a leader, and accepts no loss at or before registryPosition.
func recoverRegistryAt(t *testing.T, cluster *harness.Cluster, registryPosition int) {
	t.Helper()
	harness.WaitUntil(t, "the registry resumes", func() bool {
		return cluster.Run("", "recover", "nl/_registry", "--accept-loss-after", fmt.Sprint("nl/_registry=", registryPosition)).ExitCode == 0
	})
}

// requireResumedShard checks that nl/rtm appends, becomes healthy and passes an audit.
func requireResumedShard(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	receipts := appendForReceipts(t, cluster, 1)
	cluster.MustRun("", "status", "nl/rtm", "--wait")
	requireReceiptsInLog(t, cluster, receipts)
	cluster.MustRun("", "audit", "nl/rtm")
}
