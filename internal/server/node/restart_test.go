package node

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func hasProblem(problems []*api.Problem, code string) bool {
	return slices.ContainsFunc(problems, func(problem *api.Problem) bool { return problem.Code == code })
}

// findFiles returns the files under directory that contain marker.
func findFiles(t *testing.T, directory, marker string) (paths []string) {
	t.Helper()
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, file fs.DirEntry, err error) error {
		if err == nil && file.Type().IsRegular() {
			var content []byte
			if content, err = os.ReadFile(path); bytes.Contains(content, []byte(marker)) {
				paths = append(paths, path)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // a running node removed it
		}
		return err
	}))
	return paths
}

// corruptMarker changes one byte of marker in every file under directory.
func corruptMarker(t *testing.T, directory, marker string) {
	t.Helper()
	paths := findFiles(t, directory, marker)
	if len(paths) == 0 {
		t.Fatalf("no file under %s contains %q", directory, marker)
	}
	for _, path := range paths {
		offset := bytes.Index(requireValue(os.ReadFile(path))(t), []byte(marker))
		file := requireValue(os.OpenFile(path, os.O_WRONLY, 0))(t)
		requireValue(file.WriteAt([]byte{^marker[0]}, int64(offset)))(t)
		file.Close()
	}
}

func TestRollingRestartUnderLoadKeepsEveryReceipt(t *testing.T) {
	c := startCluster(t, 3, nil)
	stopLoad := c.startLoad()
	for _, node := range c.nodes {
		c.stopNodes(node)
		testutil.RequireNoError(t, c.writers[testShard].appendEvents(3))
		c.startNodes(node)
		c.waitUntilReady()
	}
	c.checkReceipts(c.nodes, stopLoad(), c.writers[testShard])
	c.findLeader()
}

func TestNodeRejoinsByItselfAfterLosingData(t *testing.T) {
	const marker = "marker-of-the-first-event"
	restoreImage := func(t *testing.T, node *testNode, image string) {
		testutil.RequireNoError(t, os.RemoveAll(node.config.DataDirectory))
		testutil.RequireNoError(t, os.Rename(image, node.config.DataDirectory))
	}
	for name, damage := range map[string]func(t *testing.T, node *testNode, image string){
		"empty disk": func(t *testing.T, node *testNode, _ string) {
			testutil.RequireNoError(t, os.RemoveAll(node.config.DataDirectory))
		},
		"old image": restoreImage,
		"old image after a reboot": func(t *testing.T, node *testNode, image string) {
			restoreImage(t, node, image)
			testutil.RequireNoError(t, os.RemoveAll(node.config.MarkerDirectory))
		},
		"corrupt log": func(t *testing.T, node *testNode, _ string) {
			corruptMarker(t, filepath.Join(node.config.DataDirectory, walDirectory), marker)
		},
		"missing storage": func(t *testing.T, node *testNode, _ string) {
			testutil.RequireNoError(t, os.RemoveAll(filepath.Join(node.config.DataDirectory, storageDirectory)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, nil)
			writer, faultyNode, image := c.writers[testShard], c.nodes[1], filepath.Join(c.directory, "image")
			writer.appendEntry(newEventEntry("key", marker))
			c.checkReceipts(c.nodes, writer)
			c.stopNodes(faultyNode)
			testutil.RequireNoError(t, os.CopyFS(image, os.DirFS(faultyNode.config.DataDirectory)))
			c.startNodes(faultyNode)
			testutil.RequireNoError(t, writer.appendEvents(20))
			c.checkReceipts(c.nodes, writer)
			c.stopNodes(faultyNode)
			damage(t, faultyNode, image)
			c.startNodes(faultyNode)
			c.waitUntilReady()

			// The shard's majority now depends on the node that rejoined.
			c.stopNodes(c.nodes[0])
			testutil.RequireNoError(t, writer.appendEvents(3))
			c.checkReceipts(c.nodes[1:], writer)
		})
	}
}

func TestRebootedNodesWaitForTheirPeersOrForRecovery(t *testing.T) {
	c := startCluster(t, 3, nil)
	writer := c.writers[testShard]
	testutil.RequireNoError(t, writer.appendEvents(5))
	reboot := func(nodes ...*testNode) {
		c.stopNodes(c.listRunning()...)
		for _, node := range nodes {
			testutil.RequireNoError(t, os.RemoveAll(node.config.MarkerDirectory))
		}
		c.startNodes(nodes...)
	}
	reboot(c.nodes...)
	testutil.RequireNoError(t, writer.appendEvents(5))
	c.checkReceipts(c.nodes, writer)

	reboot(c.nodes[:2]...)
	for _, node := range c.nodes[:2] {
		if status := node.getStatus(testShard); status.State != "unconfirmed" || !hasProblem(status.Problems, "unconfirmed") {
			t.Fatalf("status is %v, expected an unconfirmed replica", status)
		}
		testutil.RequireCode(t, requestHead(node, testShard, 0), entry.CodeNotReady)
	}
	recoverShard := func(node *testNode, signer *entry.Signer) error {
		_, err := call(node, signer, apiconnect.NewAdminServiceClient, apiconnect.AdminServiceClient.Recover, &api.RecoverRequest{Shard: string(testShard), LostNodes: []string{c.nodes[2].Name}})
		return err
	}
	testutil.RequireCode(t, recoverShard(c.nodes[0], entry.GenerateSigner()), entry.CodePermissionDenied)
	waitUntil(t, "a node recovers the shard", func() error {
		if recoverShard(c.nodes[0], c.admin) == nil {
			return nil
		}
		return recoverShard(c.nodes[1], c.admin)
	})
	testutil.RequireNoError(t, writer.appendEvents(5))
	c.checkReceipts(c.nodes[:2], writer)
}

// storeRecordOfAnotherHistory puts the node's store beyond repair.
func storeRecordOfAnotherHistory(t *testing.T, node *testNode, writer *testWriter) {
	t.Helper()
	// A catch-up stores the records of whichever root the leader states.
	store := node.running.shards.Load().byName[testShard].GetStore()
	forged := requireValue(store.GetRecord(store.GetPosition()))(t)
	forged.Position, forged.Data = forged.Position+1, writer.signEntry(newEventEntry("key", "forged"))
	writer.sequence--
	chainHash := requireValue(store.GetChainHash(store.GetPosition()))(t)
	testutil.RequireNoError(t, store.Append(logtest.AcceptRecord(writer.shardID, chainHash, forged)))
}

func TestStoreIsSalvagedOnlyOnceAPeerHoldsAnIntactHistory(t *testing.T) {
	c := startCluster(t, 3, func(config *Config) { config.ScrubInterval = Duration(time.Second) })
	const marker = "marker-of-the-damaged-event"
	writer := c.writers[testShard]
	writer.appendEntry(newEventEntry("key", marker))
	testutil.RequireNoError(t, writer.appendEvents(300))
	c.checkReceipts(c.nodes, writer)
	c.wipeWriteAheadLogs()
	c.stopNodes(c.nodes...)
	for _, node := range c.nodes {
		corruptMarker(t, filepath.Join(node.config.DataDirectory, storageDirectory), marker)
	}
	c.startNodes(c.nodes...)
	for _, node := range c.nodes {
		node.waitForStatus(t, "finds the damage", func(status *api.ShardStatus) bool { return hasProblem(status.GetProblems(), "corrupt_data") })
	}
	_, followers := c.findLeader()
	getReplica := func() *hostedShard { return followers[0].running.shards.Load().byName[testShard] }
	original := getReplica()
	storeRecordOfAnotherHistory(t, followers[0], writer)
	testutil.RequireNoError(t, writer.appendEvents(3))
	time.Sleep(2 * recheckInterval)
	if getReplica() != original {
		t.Fatal("the store was salvaged although no peer holds an intact history")
	}
	// Inverting the byte again repairs one peer.
	corruptMarker(t, filepath.Join(followers[1].config.DataDirectory, storageDirectory), string([]byte{^marker[0]})+marker[1:])
	followers[0].waitForStatus(t, "salvages its store", func(status *api.ShardStatus) bool { return status != nil && getReplica() != original })
	c.waitUntilReady()
	c.checkReceipts(c.nodes, writer)
}

func TestStoreIsSalvagedOnceAMajorityOfPeersReturns(t *testing.T) {
	c := startCluster(t, 3, nil)
	writer := c.writers[testShard]
	testutil.RequireNoError(t, writer.appendEvents(3))
	c.checkReceipts(c.nodes, writer)
	leader, followers := c.findLeader()
	getReplica := func() *hostedShard { return followers[0].running.shards.Load().byName[testShard] }
	original := getReplica()
	c.stopNodes(followers[1])
	testutil.WaitUntil(t, "one peer is live", func() bool { return len(original.ListLivePeers()) == 1 })
	storeRecordOfAnotherHistory(t, followers[0], writer)
	// The entry commits, but gets no receipt, because the damaged replica signs no head for it.
	signed := writer.signEntry(newEventEntry("key", "payload"))
	followers[0].waitForStatus(t, "finds the damage", func(status *api.ShardStatus) bool {
		if hasProblem(status.GetProblems(), "corrupt_data") {
			return true
		}
		_, _ = sendEntries(leader, testShard, signed)
		return false
	})
	c.startNodes(followers[1])
	followers[0].waitForStatus(t, "salvages its store", func(status *api.ShardStatus) bool { return status != nil && getReplica() != original })
	c.waitUntilReady()
	c.checkReceipts(c.nodes, writer)
}

func TestRecordOfAnotherHistoryFromACatchUpStopsNoNode(t *testing.T) {
	c := startCluster(t, 3, nil)
	writer := c.writers[testShard]
	testutil.RequireNoError(t, writer.appendEvents(3))
	c.checkReceipts(c.nodes, writer)
	_, followers := c.findLeader()
	storeRecordOfAnotherHistory(t, followers[0], writer)
	testutil.RequireNoError(t, writer.appendEvents(3))
	c.checkReceipts(c.nodes, writer)
}

func TestDamagedSegmentIsReportedOfflineAndRepairedFromPeers(t *testing.T) {
	for name, scrubInterval := range map[string]time.Duration{"by a read": 0, "by the scrub": time.Second} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, func(config *Config) { config.ScrubInterval = Duration(scrubInterval) })
			const marker = "marker-of-the-damaged-event"
			writer, faultyNode := c.writers[testShard], c.nodes[2]
			directory := filepath.Join(faultyNode.config.DataDirectory, storageDirectory)
			writer.appendEntry(newEventEntry("key", marker))
			testutil.RequireNoError(t, writer.appendEvents(300))
			c.checkReceipts(c.nodes, writer)
			if _, err := Check(t.Context(), faultyNode.config, func(int) {}); err == nil {
				t.Fatal("Check accepted the directory of a running node")
			}
			checkOffline := func(isExpectedIntact bool) {
				t.Helper()
				if report := requireValue(Check(t.Context(), faultyNode.config, func(int) {}))(t); report.IsIntact() != isExpectedIntact {
					t.Fatalf("the report is %+v, expected IsIntact to be %t", report, isExpectedIntact)
				}
			}
			c.wipeWriteAheadLogs()
			c.stopNodes(faultyNode)
			checkOffline(true)
			corruptMarker(t, directory, marker)
			checkOffline(false)
			c.startNodes(faultyNode)
			if scrubInterval == 0 {
				c.checkReceipts(c.nodes, writer)
			}
			waitUntil(t, "the record is restored", func() error {
				if len(findFiles(t, directory, marker)) == 0 {
					return fmt.Errorf("status is %v", faultyNode.getStatus(testShard))
				}
				return nil
			})
			c.checkReceipts(c.nodes, writer)
			c.stopNodes(faultyNode)
			checkOffline(true)
		})
	}
}

func TestDataDirectoryServesOneProcessAndOneBootstrap(t *testing.T) {
	c := startCluster(t, 1, nil)
	config := c.nodes[0].config
	config.ListenAddress, config.MonitoringAddress = "127.0.0.1:0", ""
	if _, err := Start(t.Context(), config, c.nodes[0].running.logger); err == nil || !strings.Contains(err.Error(), "lock") {
		t.Fatalf("a second Start returned %v, expected a lock error", err)
	}
	c.stopNodes(c.nodes[0])
	if err := Bootstrap(config); err == nil {
		t.Fatal("Bootstrap accepted a directory that holds data")
	}
}
