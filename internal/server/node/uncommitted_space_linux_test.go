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

// stalledShard has uncommitted entries in startNodeWithUncommittedEntries.
const stalledShard entry.ShardName = "nl/ams"

// pauseRaftTasks stops the raft task of stalledShard on each of nodes, which stay alive for their peers.
func pauseRaftTasks(nodes []*testNode) (resume func()) {
	var mutexes []*sync.Mutex
	for _, node := range nodes {
		task := reflect.ValueOf(node.running.shards.Load().byName[stalledShard].Runner).Elem().FieldByName("raftCalls").FieldByName("task").Elem()
		mutex := (*sync.Mutex)(task.FieldByName("runMutex").Addr().UnsafePointer())
		mutex.Lock()
		mutexes = append(mutexes, mutex)
	}
	return func() {
		for _, mutex := range mutexes {
			mutex.Unlock()
		}
	}
}

// openAdmissionWindow lets node propose a burst of entries of stalledShard at once. Otherwise as many
// accumulate only over several seconds, as its admitted entries time out.
func openAdmissionWindow(node *testNode) {
	queue := reflect.ValueOf(node.running.shards.Load().byName[stalledShard].GetQueue()).Elem()
	mutex := (*sync.Mutex)(queue.FieldByName("mutex").Addr().UnsafePointer())
	mutex.Lock()
	defer mutex.Unlock()
	*(*int64)(queue.FieldByName("admission").Elem().FieldByName("window").FieldByName("slowStartBytes").Addr().UnsafePointer()) = 1 << 30
}

// startNodeWithUncommittedEntries returns a cluster whose first node has 14 MiB of entries of stalledShard that
// cannot commit, its ballast, and freeBytes free. The cluster is nil if the test has run in a child process.
func startNodeWithUncommittedEntries(t *testing.T, freeBytes int64) *cluster {
	const entryCount = 20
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
	c.changeRegistry(entry.CreateShard{Genesis: c.buildGenesis(stalledShard, nil), Nodes: []uint16{1, 2, 3}})
	c.waitUntilReady()
	full := c.nodes[0]
	isLeader := func() bool { return full.running.shards.Load().byName[stalledShard].GetStatus().GetState() == "leader" }
	var requests sync.WaitGroup
	// The leader takes entries only until it notices the silence of its followers, so a slow run needs another attempt.
	testutil.WaitUntil(t, "the first node has uncommitted entries", func() bool {
		var entries [][]byte
		for range entryCount {
			events := slices.Repeat(newEventEntry("large", strings.Repeat("x", 60<<10)).Events, 12)
			entries = append(entries, c.writers[stalledShard].delegate(entry.PermissionAppend).signEntry(entry.Entry{Kind: entry.KindEvents, Events: events}))
		}
		testutil.WaitUntil(t, "the first node leads", func() bool {
			for _, node := range c.nodes {
				node.running.preferLeader(node.running.shards.Load().byName[stalledShard], full.Number)
			}
			return isLeader()
		})
		testutil.RequireNoError(t, full.running.env.Log.Erase(t.Context()))
		resume := pauseRaftTasks(c.nodes[1:])
		openAdmissionWindow(full)
		for _, data := range entries {
			requests.Go(func() { _, _ = sendEntries(full, stalledShard, data) })
		}
		hasEntries := func() bool { return full.running.env.Log.CountNeededBytes() >= entryCount*(720<<10) }
		testutil.WaitUntil(t, "the first node has all entries or has stepped down", func() bool {
			openAdmissionWindow(full)
			return hasEntries() || !isLeader()
		})
		if !hasEntries() {
			resume()
			return false
		}
		t.Cleanup(func() { resume(); requests.Wait() })
		return true
	})
	testutil.RequireNoError(t, full.running.createBallast())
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
	if c := startNodeWithUncommittedEntries(t, 7<<20); c != nil {
		testutil.RequireNoError(t, wipeLog(t, c.nodes[0], waitTimeout))
	}
}

func TestWipeOfTheLogEndsWithoutSpaceForUncommittedEntries(t *testing.T) {
	if c := startNodeWithUncommittedEntries(t, 0); c != nil {
		testutil.ExpectFailure(t, context.DeadlineExceeded.Error(), wipeLog(t, c.nodes[0], 5*time.Second))
	}
}
