package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// addUncommittedEntries leaves uncommittedEntryCount entries, of 720 KiB each.
const (
	uncommittedEntryCount = 20
	uncommittedBytes      = uncommittedEntryCount * 720 << 10
)

// pauseRaftTasks stops the raft tasks of shards on each of nodes, which stay alive for their peers.
func pauseRaftTasks(nodes []*testNode, shards []entry.ShardName) (resume func()) {
	var mutexes []*sync.Mutex
	for _, node := range nodes {
		for _, shard := range shards {
			task := reflect.ValueOf(node.running.shards.Load().byName[shard].Runner).Elem().FieldByName("raftCalls").FieldByName("task").Elem()
			mutex := (*sync.Mutex)(task.FieldByName("runMutex").Addr().UnsafePointer())
			mutex.Lock()
			mutexes = append(mutexes, mutex)
		}
	}
	return func() {
		for _, mutex := range mutexes {
			mutex.Unlock()
		}
	}
}

// openAdmissionWindows lets node propose a burst of entries of shards at once. Otherwise as many
// accumulate only over several seconds, as its admitted entries time out.
func openAdmissionWindows(node *testNode, shards []entry.ShardName) {
	for _, shard := range shards {
		queue := reflect.ValueOf(node.running.shards.Load().byName[shard].GetQueue()).Elem()
		mutex := (*sync.Mutex)(queue.FieldByName("mutex").Addr().UnsafePointer())
		mutex.Lock()
		*(*int64)(queue.FieldByName("admission").Elem().FieldByName("window").FieldByName("slowStartBytes").Addr().UnsafePointer()) = 1 << 30
		mutex.Unlock()
	}
}

// addUncommittedEntries gives the first node entries of each of shards that cannot commit until the test ends.
func (c *cluster) addUncommittedEntries(t *testing.T, shards []entry.ShardName) {
	full := c.nodes[0]
	events := slices.Repeat(newEventEntry("large", strings.Repeat("x", 60<<10)).Events, 12)
	leadsAll := func() bool {
		return !slices.ContainsFunc(shards, func(shard entry.ShardName) bool {
			return full.running.shards.Load().byName[shard].GetStatus().GetState() != "leader"
		})
	}
	var requests sync.WaitGroup
	// A leader takes entries only until it notices the silence of its followers, so a slow run needs another attempt.
	testutil.WaitUntil(t, "the first node has uncommitted entries", func() bool {
		entries := map[entry.ShardName][][]byte{}
		for _, shard := range shards {
			for range uncommittedEntryCount {
				entries[shard] = append(entries[shard], c.writers[shard].delegate(entry.PermissionAppend).signEntry(entry.Entry{Kind: entry.KindEvents, Events: events}))
			}
		}
		testutil.WaitUntil(t, "the first node leads", func() bool {
			for _, node := range c.nodes {
				for _, shard := range shards {
					node.running.preferLeader(node.running.shards.Load().byName[shard], full.Number)
				}
			}
			return leadsAll()
		})
		testutil.RequireNoError(t, full.running.env.Log.Erase(t.Context()))
		resume := pauseRaftTasks(c.nodes[1:], shards)
		openAdmissionWindows(full, shards)
		for _, shard := range shards {
			for _, data := range entries[shard] {
				requests.Go(func() { _, _ = sendEntries(full, shard, data) })
			}
		}
		hasEntries := func() bool { return full.running.env.Log.CountNeededBytes() >= int64(len(shards))*uncommittedBytes }
		testutil.WaitUntil(t, "the first node has all entries or has stepped down", func() bool {
			openAdmissionWindows(full, shards)
			return hasEntries() || !leadsAll()
		})
		if !hasEntries() {
			resume()
			return false
		}
		t.Cleanup(func() { resume(); requests.Wait() })
		return true
	})
}

// startNodeWithUncommittedEntries returns a cluster whose first node has uncommitted entries of each of shards,
// its ballast, and freeBytes free. The cluster is nil if the test has run in a child process.
func startNodeWithUncommittedEntries(t *testing.T, freeBytes int64, shards ...entry.ShardName) *cluster {
	testutil.SkipIfShort(t)
	disk := testutil.MountSmallDisk(t, 8*diskBytes)
	if disk == "" {
		return nil
	}
	c := startCluster(t, 3, func(config *Config) {
		if config.Name == "nl-1" {
			config.DataDirectory, config.ReserveBytes = filepath.Join(disk, "data"), diskBytes
		}
	})
	for _, shard := range shards {
		c.changeRegistry(entry.CreateShard{Genesis: c.buildGenesis(shard, nil), Nodes: []uint16{1, 2, 3}})
		c.waitUntilReady()
	}
	c.addUncommittedEntries(t, shards)
	testutil.RequireNoError(t, c.nodes[0].running.createBallast())
	// The write-ahead log may still allocate a spare file, so each step measures the free space again.
	filler := requireValue(os.Create(filepath.Join(disk, "filler")))(t)
	t.Cleanup(func() { testutil.RequireNoError(t, errors.Join(filler.Truncate(0), filler.Close())) })
	for isFilled := false; !isFilled; {
		excessBytes := max(requireValue(fileutil.GetFreeBytes(disk))(t)-freeBytes, 0)
		isFilled = excessBytes <= 32<<20
		// The node may take the last free blocks first.
		if _, err := filler.Write(make([]byte, min(excessBytes, 32<<20))); freeBytes > 0 || !errors.Is(err, syscall.ENOSPC) {
			testutil.RequireNoError(t, err)
		}
	}
	return c
}

func wipeLog(t *testing.T, node *testNode, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return node.running.env.Log.Erase(ctx)
}

func TestWipeOfTheLogUsesTheBallastForUncommittedEntries(t *testing.T) {
	if c := startNodeWithUncommittedEntries(t, 7<<20, "nl/ams"); c != nil {
		testutil.RequireNoError(t, wipeLog(t, c.nodes[0], waitTimeout))
	}
}

func TestWipeOfTheLogEndsWithoutSpaceForUncommittedEntries(t *testing.T) {
	if c := startNodeWithUncommittedEntries(t, 0, "nl/ams"); c != nil {
		testutil.ExpectFailure(t, context.DeadlineExceeded.Error(), wipeLog(t, c.nodes[0], 5*time.Second))
	}
}

func TestRewritesThatFitTheDiskOnlySinglyDoNotStallTheLog(t *testing.T) {
	c := startNodeWithUncommittedEntries(t, 7<<20, "nl/ams", "nl/eem")
	if c == nil {
		return
	}
	_ = wipeLog(t, c.nodes[0], 5*time.Second) // It lacks space, unless the log's spare file has room.
	if byteCount := c.nodes[0].running.env.Log.CountNeededBytes(); byteCount >= 3*uncommittedBytes {
		t.Fatalf("the log needs %d bytes, so the replicas have begun rewrites that do not fit", byteCount)
	}
}
