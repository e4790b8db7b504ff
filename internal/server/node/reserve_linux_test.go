package node

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// appendLargeEntries appends about 700 KiB entryCount times.
func (w *testWriter) appendLargeEntries(entryCount int) {
	for range entryCount {
		w.appendEntry(entry.Entry{Kind: entry.KindEvents, Events: slices.Repeat(newEventEntry("large", strings.Repeat("x", 60<<10)).Events, 12)})
	}
}

func TestFollowerBelowItsReserveLetsAnEmptiedPeerRejoin(t *testing.T) {
	c := startCluster(t, 3, nil)
	writer, emptied, full := c.writers[testShard], c.nodes[1], c.nodes[2]
	c.stopNodes(full)
	full.config.ReserveBytes = math.MaxInt64
	c.startNodes(full)
	full.waitForPage(t, "/readyz", http.StatusServiceUnavailable, problemDiskFull)
	writer.appendLargeEntries(16)
	c.stopNodes(emptied)
	testutil.RequireNoError(t, os.RemoveAll(emptied.config.DataDirectory))
	c.startNodes(emptied)
	waitUntil(t, "the emptied node is ready", emptied.running.checkReadiness)
	c.checkReceipts(c.nodes, writer)
}

func TestMajorityThatNeedsAFollowerBelowItsReserveRefusesEventsAndSavesRevocations(t *testing.T) {
	c := startCluster(t, 3, nil)
	admin, leader, full := c.writers[testShard], c.nodes[0], c.nodes[2]
	revoked := admin.delegate(entry.PermissionAppend)
	c.stopNodes(full)
	full.config.ReserveBytes = math.MaxInt64
	c.startNodes(full)
	c.checkReceipts(c.nodes, admin)
	c.stopNodes(c.nodes[1])
	c.electLeader(leader)
	testutil.WaitUntil(t, "the leader knows the state of both followers", func() bool {
		monitor := leader.running.env.Monitor
		return monitor.GetPeer(full.Number).Space == replica.SpaceBelowReserve && !monitor.GetPeer(c.nodes[1].Number).IsAlive
	})
	requireRefusal(t, requireValue(sendEntries(leader, testShard, revoked.signEntry(newEventEntry("key", ""))))(t)[0], entry.CodeOverloaded)
	admin.appendEntry(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: revoked.grant}})
}

// startClusterWithFullFollower returns a cluster whose third node has no space for its lag, and the path
// of the file that fills its disk. The cluster is nil if the test has run in a child process.
func startClusterWithFullFollower(t *testing.T, quietShards ...entry.ShardName) (*cluster, string) {
	testutil.SkipIfShort(t)
	disk := testutil.MountSmallDisk(t, 8*diskBytes)
	if disk == "" {
		return nil, ""
	}
	c := startCluster(t, 3, func(config *Config) {
		if config.Name == "nl-3" {
			config.DataDirectory, config.ReserveBytes = filepath.Join(disk, "data"), diskBytes
		}
	})
	for _, name := range quietShards {
		c.changeRegistry(entry.CreateShard{Genesis: c.buildGenesis(name, nil), Nodes: []uint16{1, 2, 3}})
		c.waitUntilReady()
	}
	writer, full, filler := c.writers[testShard], c.nodes[2], filepath.Join(disk, "filler")
	testutil.RequireNoError(t, full.running.createBallast())
	testutil.RequireNoError(t, os.WriteFile(filler, make([]byte, requireValue(fileutil.GetFreeBytes(disk))(t)-46<<20), 0o600))
	full.waitForPage(t, "/readyz", http.StatusServiceUnavailable, problemDiskFull)
	c.electLeader(c.nodes[0])
	writer.appendLargeEntries(80)
	return c, filler
}

func TestFollowerKeepsSpaceForTheRegistryAndCatchesUpLater(t *testing.T) {
	c, filler := startClusterWithFullFollower(t)
	if c == nil {
		return
	}
	writer, disk := c.writers[testShard], filepath.Dir(filler)
	c.stopNodes(c.nodes[1])
	c.changeRegistry(entry.SetNetworks{Networks: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}})
	if freeBytes := requireValue(fileutil.GetFreeBytes(disk))(t); freeBytes < 4<<20 {
		t.Fatalf("the follower has %d bytes free", freeBytes)
	}
	testutil.RequireNoError(t, os.Remove(filler))
	c.startNodes(c.nodes[1])
	c.waitUntilReady()
	c.checkReceipts(c.nodes[2:], writer)
}

func TestRevocationCommitsWithAFollowerThatHasNoSpaceForItsLag(t *testing.T) {
	c, _ := startClusterWithFullFollower(t)
	if c == nil {
		return
	}
	admin := c.writers[testShard]
	revoked := admin.delegate(entry.PermissionAppend)
	c.stopNodes(c.nodes[1])
	results, err := sendEntries(c.nodes[0], testShard, admin.signEntry(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: revoked.grant}}))
	if connect.CodeOf(err) == connect.CodeDeadlineExceeded || err == nil && results[0].Outcome == api.Outcome_OUTCOME_UNKNOWN {
		err = errors.New("the revocation was neither refused nor committed before its deadline")
	} else if err == nil && results[0].Outcome != api.Outcome_OUTCOME_SAVED {
		err = fmt.Errorf("the revocation has the result %v", results[0])
	}
	testutil.ExpectFailure(t, "neither refused nor committed", err)
}

func TestLagOfAnotherShardOnAFullFollowerBlocksNoRevocation(t *testing.T) {
	c, _ := startClusterWithFullFollower(t, "nl/ams")
	if c == nil {
		return
	}
	admin := c.writers["nl/ams"]
	revoked := admin.delegate(entry.PermissionAppend)
	c.stopNodes(c.nodes[1])
	admin.appendEntry(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: revoked.grant}})
}

// startClusterWithLaggingStore returns a cluster whose third node has 105 MiB of entries only in its write-ahead
// log, until resumeStore is called. The cluster is nil if the test has run in a child process.
func startClusterWithLaggingStore(t *testing.T, reserveBytes int64) (_ *cluster, disk string, resumeStore func()) {
	testutil.SkipIfShort(t)
	if disk = testutil.MountSmallDisk(t, 8*diskBytes); disk == "" {
		return nil, "", nil
	}
	c := startCluster(t, 3, func(config *Config) {
		if config.Name == "nl-3" {
			config.DataDirectory, config.ReserveBytes = filepath.Join(disk, "data"), reserveBytes
		}
	})
	c.electLeader(c.nodes[0])
	// A tmpfs cannot be slow, so the test holds the lock that the apply task holds while it waits for the disk.
	runner := reflect.ValueOf(c.nodes[2].running.shards.Load().byName[testShard].Runner).Elem()
	applyMutex := (*sync.Mutex)(runner.FieldByName("applyMutex").Addr().UnsafePointer())
	applyMutex.Lock()
	resumeStore = sync.OnceFunc(applyMutex.Unlock)
	t.Cleanup(resumeStore)
	c.writers[testShard].appendLargeEntries(150)
	return c, disk, resumeStore
}

func TestEntriesThatAreOnlyInTheLogCountAgainstTheReserve(t *testing.T) {
	const reserveBytes = 5 * diskBytes
	c, disk, resumeStore := startClusterWithLaggingStore(t, reserveBytes)
	if c == nil {
		return
	}
	defer resumeStore()
	testutil.WaitUntil(t, "the follower is below its reserve", func() bool { return c.nodes[2].running.health.hasProblem(problemDiskFull) })
	if freeBytes := requireValue(fileutil.GetFreeBytes(disk))(t); freeBytes < reserveBytes {
		t.Fatalf("the follower has %d bytes free, which is below reserve_bytes without its unstored entries", freeBytes)
	}
}

func TestNodeWithZeroBytesFreeDeletesAReplicaThatHasMoved(t *testing.T) {
	c, disk, resumeStore := startClusterWithLaggingStore(t, diskBytes)
	if c == nil {
		return
	}
	full := c.nodes[2]
	store := full.running.shards.Load().byName[testShard].GetStore()
	spare := c.addNode()
	// The store's backlog takes the ballast that the node releases.
	testutil.RequireNoError(t, full.running.createBallast())
	testutil.FillDisk(t, disk)
	resumeStore()
	testutil.WaitUntil(t, "the store's buffer is full", func() bool { return !store.HasBufferSpace() })

	// changeRegistry would wait for the full node.
	c.mutex.Lock()
	c.nodes = slices.DeleteFunc(c.nodes, func(node *testNode) bool { return node == full })
	c.mutex.Unlock()
	defer c.stopNodes(full)
	c.moveShard(c.nodes[0], c.nodes[1], spare)
	full.waitUntilDeleted(t)
	testutil.WaitUntil(t, "the full node has stored the move, and is above its reserve", func() bool {
		return full.running.registry.GetVersion().Size == spare.running.registry.GetVersion().Size && !full.running.health.hasProblem(problemDiskFull)
	})
}

func TestLaggingReplicaRewritesNoEntriesThatDoNotFitTheDisk(t *testing.T) {
	c, disk, resumeStore := startClusterWithLaggingStore(t, diskBytes)
	if c == nil {
		return
	}
	defer resumeStore()
	const entryBytes = 720 << 10
	full := c.nodes[2].running
	// This sync waits for resumeStore, and so holds back the rewrite of the node's periodic wipe.
	runner := full.shards.Load().byName[testShard].Runner
	go func() { _ = runner.SyncHead() }()
	testutil.WaitUntil(t, "the follower's log has each entry once", func() bool { return full.env.Log.CountNeededBytes()/entryBytes == 150 })
	filler := filepath.Join(disk, "filler")
	testutil.RequireNoError(t, os.WriteFile(filler, make([]byte, requireValue(fileutil.GetFreeBytes(disk))(t)-96<<20), 0o600))
	defer func() { testutil.RequireNoError(t, os.Remove(filler)) }()
	// A wipe calls this after a sync, which can precede most of the lag.
	syncs := reflect.ValueOf(runner).Elem().FieldByName("syncs").Elem()
	(*(*func())(syncs.FieldByName("rewriteLog").Addr().UnsafePointer()))()
	// The raft task takes this entry after that call.
	c.writers[testShard].appendLargeEntries(1)
	testutil.WaitUntil(t, "the follower's log has grown", func() bool { return full.env.Log.CountNeededBytes()/entryBytes > 150 })
	if byteCount := full.env.Log.CountNeededBytes(); byteCount >= 300*entryBytes {
		t.Fatalf("the log needs %d bytes, so the replica has begun a rewrite that does not fit", byteCount)
	}
}

func TestNodeStopsWhileItsLaggingStoreHasNoSpace(t *testing.T) {
	c, disk, resumeStore := startClusterWithLaggingStore(t, diskBytes)
	if c == nil {
		return
	}
	store := c.nodes[2].running.shards.Load().byName[testShard].GetStore()
	testutil.FillDisk(t, disk)
	resumeStore()
	testutil.WaitUntil(t, "the store's buffer is full", func() bool { return !store.HasBufferSpace() })
	c.stopNodes(c.nodes[2])
}
