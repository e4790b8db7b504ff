package test

import (
	"bytes"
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
// nodes from that backup, and starts them beside that node, whose copy of the registry damageCopy has changed.
func loseAllButADamagedCopy(t *testing.T, change func(cluster *harness.Cluster, replicas []*devcluster.Process, survivor *devcluster.Process),
	damageCopy func(t *testing.T, directory string),
) (_ *harness.Cluster, survivor *devcluster.Process, headDirectory string) {
	cluster, directory := harness.StartCluster(t, devcluster.Options{NodeCount: 4, Shards: []entry.ShardName{"nl/ams"}}), t.TempDir()
	replicas, others := partitionNodes(t, cluster, "nl/_registry")
	survivor = others[0]
	cluster.MustRun("", "shard", "create", "nl/rtm", "--nodes", replicas[0].Name+","+replicas[1].Name+","+replicas[2].Name)
	cluster.MustRun("", "backup", "nl/*", directory)
	change(cluster, replicas, survivor)
	cluster.MustRun("", "status", "--wait")
	size := testutil.Must(cluster.Client.GetConfirmedRegistry(harness.NewContext(t), "nl")).GetPosition()
	harness.WaitUntil(t, "the survivor has copied the registry", func() bool { return waitForRegistryHead(t, survivor).Size >= size })
	survivor.Stop()
	wipeNodes(t, replicas...)
	damageCopy(t, filepath.Join(survivor.DataDirectory, "storage", "shards", "zz.registry-copy"))
	for _, process := range replicas {
		restoreOnNode(cluster, process, directory)
	}
	cluster.MustStart(cluster.Nodes...)
	return cluster, survivor, filepath.Join(directory, "heads")
}

func createPortOnSurvivor(cluster *harness.Cluster, replicas []*devcluster.Process, survivor *devcluster.Process) {
	cluster.MustRun("", "shard", "create", "nl/vli", "--nodes", replicas[0].Name+","+replicas[1].Name+","+survivor.Name)
	cluster.MustRun(`{"key":"port-event","type":"gate_in"}`, "append", "nl/vli")
}

func damageCopyState(t *testing.T, directory string) {
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(directory, "state*"))) {
		testutil.RequireNoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	}
}

func TestRecoverKeepsAPortThatOnlyADamagedRegistryCopyLists(t *testing.T) {
	t.Parallel()
	cluster, _, heads := loseAllButADamagedCopy(t, createPortOnSurvivor, damageCopyState)
	harness.WaitUntil(t, "the registry is recovered", func() bool { return cluster.Run("", "recover", "nl/_registry", "--head", heads).ExitCode == 0 })
	harness.WaitUntil(t, "the port is recovered", func() bool { return cluster.RecoverWithLoss("nl/vli").ExitCode == 0 })
	if result := cluster.MustRun("", "read", "nl/vli"); !strings.Contains(result.Stdout, "port-event") {
		t.Fatalf("the port lacks its event: %s", result)
	}
}

func TestRecoverNamesAPortWhoseRecordIsDamagedInTheLastRegistryCopy(t *testing.T) {
	t.Parallel()
	cluster, survivor, heads := loseAllButADamagedCopy(t, createPortOnSurvivor, func(t *testing.T, directory string) {
		path := testutil.Must(filepath.Glob(filepath.Join(directory, "*", "*.records")))[0]
		testutil.RequireNoError(t, os.WriteFile(path, bytes.ReplaceAll(testutil.Must(os.ReadFile(path)), []byte("nl/vli"), []byte("NL/VLI")), 0o600))
	})
	waitForRecoverRefusal(t, cluster, "its record at position 3 is damaged", "nl/_registry", "--head", heads)
	if !hasFileWithText(t, getQuarantinePath(survivor), "NL/VLI") {
		t.Error("the node has deleted its damaged copy of the registry")
	}
	testutil.RequireNoError(t, os.RemoveAll(getQuarantinePath(survivor)))
	waitForRecoverRefusal(t, cluster, "stores shard nl/vli", "nl/_registry", "--head", heads)
}

func TestRecoverUsesAReplicaWhoseMoveOnlyADamagedRegistryCopyLists(t *testing.T) {
	t.Parallel()
	var receipts []harness.ResultLine
	cluster, _, heads := loseAllButADamagedCopy(t, func(cluster *harness.Cluster, replicas []*devcluster.Process, survivor *devcluster.Process) {
		cluster.MustRun("", "shard", "move", "nl/rtm", "--from", replicas[0].Name, "--to", survivor.Name)
		receipts = appendForReceipts(t, cluster, 3)
	}, damageCopyState)
	harness.WaitUntil(t, "the country is recovered", func() bool { return cluster.Run("", "recover", "nl/*", "--head", heads).ExitCode == 0 })
	requireReceiptsInLog(t, cluster, receipts)
}

// loseAllButACopyWithRegistryMoves moves movedCount replicas of the registry to new nodes, or one away and back if that is 0, and
// then creates nl/vli. Only a damaged copy keeps those records, and the new nodes, which are targets, are stopped with empty disks.
func loseAllButACopyWithRegistryMoves(t *testing.T, movedCount int) (_ *harness.Cluster, targets []*devcluster.Process, arguments []string) {
	var created *harness.Cluster
	cluster, _, heads := loseAllButADamagedCopy(t, func(cluster *harness.Cluster, replicas []*devcluster.Process, survivor *devcluster.Process) {
		for _, source := range replicas[:movedCount] {
			targets = append(targets, addNode(t, cluster))
			name := targets[len(targets)-1].Name
			cluster.MustRun("", "shard", "move", "nl/_registry", "--from", source.Name, "--to", name)
			added, _ := testutil.Must(cluster.Client.GetConfirmedRegistry(harness.NewContext(t), "nl")).FindNodeByName(name)
			arguments = append(arguments, "--lost-node", added.Address)
		}
		if movedCount == 0 {
			cluster.MustRun("", "shard", "move", "nl/_registry", "--from", replicas[0].Name, "--to", survivor.Name)
			cluster.MustRun("", "shard", "move", "nl/_registry", "--from", survivor.Name, "--to", replicas[0].Name)
			harness.WaitUntil(t, "the survivor has deleted its replica", func() bool {
				return len(testutil.Must(filepath.Glob(filepath.Join(survivor.DataDirectory, "storage", "shards", "nl._registry")))) == 0
			})
		}
		createPortOnSurvivor(cluster, replicas, survivor)
		created = cluster
	}, func(t *testing.T, directory string) {
		wipeNodes(t, targets...)
		created.Nodes = created.Nodes[:len(created.Nodes)-len(targets)]
		damageCopyState(t, directory)
	})
	return cluster, targets, append([]string{"nl/_registry", "--head", heads}, arguments...)
}

func TestRecoverKeepsTheRecordsOfADamagedRegistryCopyAfterAMoveOfTheRegistry(t *testing.T) {
	t.Parallel()
	for movedCount := range 2 {
		t.Run(fmt.Sprint("movedCount=", movedCount), func(t *testing.T) {
			t.Parallel()
			cluster, targets, arguments := loseAllButACopyWithRegistryMoves(t, movedCount)
			// The refusal ends once the replicas have connected.
			harness.WaitUntil(t, "the registry is recovered", func() bool { return cluster.Run("", append([]string{"recover"}, arguments...)...).ExitCode == 0 })
			cluster.Nodes = append(cluster.Nodes, targets...)
			cluster.MustStart(targets...)
			cluster.MustRun("", "status", "nl/_registry", "--wait")
			harness.WaitUntil(t, "the port is recovered", func() bool { return cluster.RecoverWithLoss("nl/vli").ExitCode == 0 })
			if result := cluster.MustRun("", "read", "nl/vli"); !strings.Contains(result.Stdout, "port-event") {
				t.Fatalf("the port lacks its event: %s", result)
			}
			cluster.MustRun("", "network", "set", "nl", "127.0.0.0/8")
			cluster.MustRun("", "audit", "nl/_registry")
		})
	}
}

func TestRecoverKeepsTheRecordsOfADamagedRegistryCopyAfterAMoveOfItsMajority(t *testing.T) {
	t.Parallel()
	cluster, _, arguments := loseAllButACopyWithRegistryMoves(t, 2)
	const refusal = "changes the registry's own replicas"
	testutil.ExpectFailure(t, refusal, waitForRecoverOutcome(t, cluster, refusal, arguments...))
	harness.WaitUntil(t, "the registry resumes without the later records", func() bool {
		offer := regexp.MustCompile(`nl/_registry=\d+`).FindString(cluster.Run("", append([]string{"recover"}, arguments...)...).Stderr)
		return cluster.Run("", slices.Concat([]string{"recover", "--accept-loss-after", cmp.Or(offer, "nl/_registry=0")}, arguments)...).ExitCode == 0
	})
	cluster.MustRun("", "network", "set", "nl", "127.0.0.0/8")
}

func TestRefusalOnARemovedNodeNamesAnotherReplicaOfTheRegistry(t *testing.T) {
	t.Parallel()
	var created *harness.Cluster
	var removed, target *devcluster.Process
	var added entry.Node
	cluster, _, heads := loseAllButADamagedCopy(t, func(cluster *harness.Cluster, replicas []*devcluster.Process, survivor *devcluster.Process) {
		created, removed, target = cluster, replicas[0], addNode(t, cluster)
		cluster.MustRun("", "shard", "move", "nl/_registry", "--from", removed.Name, "--to", target.Name)
		added, _ = testutil.Must(cluster.Client.GetConfirmedRegistry(harness.NewContext(t), "nl")).FindNodeByName(target.Name)
		cluster.MustRun("", "node", "drain", "nl", removed.Name)
		cluster.MustRun("", "node", "remove", "nl", removed.Name)
		cluster.MustRun("", "shard", "create", "nl/vli", "--nodes", replicas[1].Name+","+replicas[2].Name+","+survivor.Name)
	}, func(t *testing.T, directory string) {
		wipeNodes(t, target)
		created.Nodes = created.Nodes[:len(created.Nodes)-1]
		damageCopyState(t, directory)
	})
	cluster.WaitForNodeRefusal(removed, "nl/_registry", filepath.Join(heads, "nl._registry.head"), "restore the backup on another replica of the registry")
	removed.Stop()
	harness.WaitUntil(t, "another replica resumes the registry", func() bool {
		return cluster.Run("", "recover", "nl/_registry", "--head", heads, "--lost-node", removed.Name, "--lost-node", added.Address).ExitCode == 0
	})
	harness.WaitUntil(t, "the registry lists the later port", func() bool {
		state, err := cluster.Client.GetConfirmedRegistry(harness.NewContext(t), "nl")
		if err != nil {
			return false
		}
		_, isListed := state.GetShard("nl/vli")
		return isListed
	})
}

// loseAllButAMovedRegistry moves moveCount replicas of the registry, and wipes all nodes but one target, whose state files it damages.
// runRecovery resumes the registry there, with the position that the last call was offered.
func loseAllButAMovedRegistry(t *testing.T, moveCount int) (_ *harness.Cluster, survivor *devcluster.Process, runRecovery func(flags ...string) harness.Result) {
	// Only nodes that share a shard of the genesis connect.
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 3 + moveCount, Shards: []entry.ShardName{"nl/rtm", "nl/vli", "nl/ter", "nl/del"}})
	survivor, runRecovery = moveRegistryAndLoseDisks(t, cluster, 0)
	return cluster, survivor, runRecovery
}

// moveRegistryAndLoseDisks implements loseAllButAMovedRegistry. It moves the replicas from firstMovedIndex on to the other nodes.
func moveRegistryAndLoseDisks(t *testing.T, cluster *harness.Cluster, firstMovedIndex int) (survivor *devcluster.Process, runRecovery func(flags ...string) harness.Result) {
	replicas, others := partitionNodes(t, cluster, "nl/_registry")
	survivor = others[0]
	for index, target := range others {
		cluster.MustRun("", "shard", "move", "nl/_registry", "--from", replicas[firstMovedIndex+index].Name, "--to", target.Name)
	}
	cluster.MustRun("", "status", "--wait")
	cluster.MustRun("", "compact", "nl/*") // wipes the write-ahead logs
	survivor.Stop()
	wipeNodes(t, slices.Concat(replicas, others[1:])...)
	for _, directory := range testutil.Must(filepath.Glob(filepath.Join(survivor.DataDirectory, "storage", "shards", "*registry*"))) {
		damageCopyState(t, directory)
	}
	cluster.MustStart(cluster.Nodes...)
	keyFile := filepath.Join(filepath.Dir(survivor.Command[slices.Index(survivor.Command, "--config")+1]), "node.key")
	acceptance, offer := "nl/_registry=0", regexp.MustCompile(`nl/_registry=\d+`)
	return survivor, func(flags ...string) harness.Result {
		result := cluster.Run("", append([]string{"recover", "nl/_registry", "--accept-loss-after", acceptance, "--key-file", keyFile, "--timeout", "15s"}, flags...)...)
		t.Log(result)
		acceptance = cmp.Or(offer.FindString(result.Stderr), acceptance)
		return result
	}
}

func TestRegistryResumesFromAMovedReplicaWhoseCopyIsDamaged(t *testing.T) {
	t.Parallel()
	cluster, survivor, runRecovery := loseAllButAMovedRegistry(t, 1)
	harness.WaitUntil(t, "the registry is recovered", func() bool { return runRecovery().ExitCode == 0 })
	cluster.MustRun("", "status", "nl/_registry", "--wait")
	if current, _ := partitionNodes(t, cluster, "nl/_registry"); !slices.Contains(current, survivor) {
		t.Errorf("the registry has lost its move to %s", survivor.Name)
	}
	cluster.MustRun("", "shard", "create", "nl/ams")
}

func TestRegistryResumesFromAMovedReplicaThatSharesNoFirstShardWithARunningNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 4})
	replicas, _ := partitionNodes(t, cluster, "nl/_registry")
	survivor, runRecovery := moveRegistryAndLoseDisks(t, cluster, 2)
	refusal := "nodes " + replicas[2].Name + " do not answer node " + survivor.Name
	var err error
	harness.WaitUntil(t, "recover succeeds, or takes a running node for absent", func() bool {
		result := runRecovery()
		if strings.Contains(result.Stderr, refusal) {
			err = errors.New(result.Stderr)
		}
		return result.ExitCode == 0 || err != nil
	})
	testutil.ExpectFailure(t, refusal, err)
	harness.WaitUntil(t, "the registry is recovered", func() bool { return runRecovery("--lost-node", replicas[2].Name).ExitCode == 0 })
	cluster.MustRun("", "status", "nl/_registry", "--wait")
}

func TestRegistryResumesAfterAMoveOfItsMajorityWithoutASignedHead(t *testing.T) {
	t.Parallel()
	_, survivor, runRecovery := loseAllButAMovedRegistry(t, 2)
	countGenerations := func() int {
		return bytes.Count(testutil.Must(os.ReadFile(survivor.LogFile)), []byte("starting a generation"))
	}
	earlierCount := countGenerations()
	var err error
	harness.WaitUntil(t, "recover succeeds, or fails after it has resumed the registry", func() bool {
		result := runRecovery()
		if result.ExitCode != 0 && countGenerations() > earlierCount {
			err = errors.New("the registry has resumed, but has no signed head")
		}
		return result.ExitCode == 0 || err != nil
	})
	testutil.ExpectFailure(t, "but has no signed head", err)
}
