package test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// loseAllButADamagedCopy backs up a country, and runs change with a node outside its replica sets. It then restores the registry's
// nodes from that backup, and starts them beside that node, whose copy of the registry has damaged state files.
func loseAllButADamagedCopy(t *testing.T, change func(cluster *harness.Cluster, replicas []*devcluster.Process, survivor *devcluster.Process)) (_ *harness.Cluster, survivor *devcluster.Process, headDirectory string) {
	cluster, directory := harness.StartCluster(t, devcluster.Options{NodeCount: 4, Shards: []entry.ShardName{"nl/ams"}}), t.TempDir()
	replicas, others := partitionNodes(t, cluster, "nl/_registry")
	survivor = others[0]
	cluster.MustRun("", "shard", "create", "nl/rtm", "--nodes", replicas[0].Name+","+replicas[1].Name+","+replicas[2].Name)
	cluster.MustRun("", "backup", "nl/*", directory)
	change(cluster, replicas, survivor)
	cluster.MustRun("", "status", "--wait")
	survivor.Stop()
	wipeNodes(t, replicas...)
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(survivor.DataDirectory, "storage", "shards", "zz.registry-copy", "state*"))) {
		testutil.RequireNoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	}
	for _, process := range replicas {
		restoreOnNode(cluster, process, directory)
	}
	cluster.MustStart(cluster.Nodes...)
	return cluster, survivor, filepath.Join(directory, "heads")
}

func TestRecoverNamesAStoredPortThatOnlyADamagedRegistryCopyLists(t *testing.T) {
	t.Parallel()
	cluster, survivor, heads := loseAllButADamagedCopy(t, func(cluster *harness.Cluster, replicas []*devcluster.Process, survivor *devcluster.Process) {
		cluster.MustRun("", "shard", "create", "nl/vli", "--nodes", replicas[0].Name+","+replicas[1].Name+","+survivor.Name)
	})
	waitForRecoverRefusal(t, cluster, "stores shard nl/vli", "nl/_registry", "--head", heads)
	if !hasFileWithText(t, getQuarantinePath(survivor), "nl/vli") {
		t.Error("the node has deleted its damaged copy of the registry")
	}
	var err error
	if result := cluster.Run("", "recover", "nl/_registry", "--head", heads); result.ExitCode != 0 {
		err = fmt.Errorf("recover does not use the intact records of the damaged copy: %s", result)
	}
	testutil.ExpectFailure(t, "stores shard nl/vli", err)
}

func TestRecoverUsesAReplicaWhoseMoveOnlyADamagedRegistryCopyLists(t *testing.T) {
	t.Parallel()
	cluster, survivor, heads := loseAllButADamagedCopy(t, func(cluster *harness.Cluster, replicas []*devcluster.Process, survivor *devcluster.Process) {
		cluster.MustRun("", "shard", "move", "nl/rtm", "--from", replicas[0].Name, "--to", survivor.Name)
		appendForReceipts(t, cluster, 3)
	})
	harness.WaitUntil(t, "the registry is recovered", func() bool { return cluster.Run("", "recover", "nl/_registry", "--head", heads).ExitCode == 0 })
	var err error
	harness.WaitUntil(t, "recover succeeds or names the survivor", func() bool {
		result := cluster.Run("", "recover", "nl/rtm", "--head", heads, "--timeout", "20s")
		if strings.Contains(result.Stderr, survivor.Name) && result.ExitCode != 0 {
			err = errors.New("recover cannot use the survivor: " + result.Stderr)
		}
		return result.ExitCode == 0 || err != nil
	})
	testutil.ExpectFailure(t, "cannot use the survivor", err)
}

func TestRegistryResumesFromAMovedReplicaWhoseCopyIsDamaged(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 4})
	replicas, others := partitionNodes(t, cluster, "nl/_registry")
	survivor := others[0]
	cluster.MustRun("", "shard", "move", "nl/_registry", "--from", replicas[2].Name, "--to", survivor.Name)
	cluster.MustRun("", "status", "--wait")
	cluster.MustRun("", "compact", "nl/*") // wipes the write-ahead logs
	survivor.Stop()
	wipeNodes(t, replicas...)
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(survivor.DataDirectory, "storage", "shards", "*registry*", "state*"))) {
		testutil.RequireNoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	}
	cluster.MustStart(cluster.Nodes...)
	keyFile := filepath.Join(filepath.Dir(survivor.Command[slices.Index(survivor.Command, "--config")+1]), "node.key")
	acceptance, offer := "nl/_registry=0", regexp.MustCompile(`nl/_registry=\d+`)
	var err error
	harness.WaitUntil(t, "recover succeeds, or a learner finds no source of the records", func() bool {
		result := cluster.Run("", "recover", "nl/_registry", "--accept-loss-after", acceptance, "--key-file", keyFile, "--lost-node", replicas[2].Name, "--timeout", "15s")
		t.Log(result)
		acceptance = cmp.Or(offer.FindString(result.Stderr), acceptance)
		if result.ExitCode != 0 && strings.Contains(result.Stderr, "needs no recovery") && strings.Contains(string(testutil.Must(os.ReadFile(replicas[0].LogFile))), "holds positions 1 to 0") {
			err = errors.New("the learners do not fetch the records from their leader")
		}
		return result.ExitCode == 0 || err != nil
	})
	testutil.ExpectFailure(t, "do not fetch the records", err)
}
