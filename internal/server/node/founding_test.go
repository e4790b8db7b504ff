package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/server/wal"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func (n *testNode) requireNoFounding(t *testing.T, name entry.ShardName) {
	t.Helper()
	testutil.WaitUntil(t, "the replica needs a recovery", func() bool {
		status := n.getStatus(name)
		if status.GetLeader() != "" {
			t.Fatalf("shard %s was founded again: %v", name, status)
		}
		return hasProblem(status.GetProblems(), "needs_recover")
	})
}

func TestEmptiedNodeWithASlowClockDoesNotFoundItsShardAgain(t *testing.T) {
	c := startCluster(t, 1, nil)
	emptied := c.addNode()
	c.changeRegistry(entry.CreateShard{Genesis: c.buildGenesis("nl/ams", nil), Nodes: []uint16{emptied.Number}})
	testutil.RequireNoError(t, c.writers["nl/ams"].appendEvents(3))
	c.stopNodes(emptied)
	testutil.RequireNoError(t, os.RemoveAll(emptied.config.DataDirectory))

	// This is the log that a start on an empty disk leaves if the clock shows 1970.
	emptied.config.MarkerDirectory = t.TempDir()
	log, _, err := wal.Open(filepath.Join(emptied.config.DataDirectory, walDirectory), wal.Options{MarkerPath: filepath.Join(t.TempDir(), "marker")}, nil)
	testutil.RequireNoError(t, err)
	log.Append([]wal.Record{{Data: []byte(`{"version":1,"created_at":1}`)}}, false, nil)
	testutil.RequireNoError(t, log.Close())
	c.startNodes(emptied)
	emptied.requireNoFounding(t, "nl/ams")
}

func TestImageThatPrecedesAShardDoesNotFoundItAgain(t *testing.T) {
	c := startCluster(t, 1, nil)
	node, image := c.addNode(), t.TempDir()
	hasFoundingFloor := func() bool { return node.running.env.Log.GetIdentity().HasConfirmedFoundingFloor() }
	testutil.WaitUntil(t, "the node may found shards", hasFoundingFloor)
	c.stopNodes(node)
	testutil.RequireNoError(t, os.CopyFS(image, os.DirFS(node.config.DataDirectory)))
	c.startNodes(node)
	c.changeRegistry(entry.CreateShard{Genesis: c.buildGenesis("nl/ams", nil), Nodes: []uint16{node.Number}})
	testutil.RequireNoError(t, c.writers["nl/ams"].appendEvents(3))
	c.stopNodes(node)
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(node.config.DataDirectory), os.CopyFS(node.config.DataDirectory, os.DirFS(image))))
	node.config.MarkerDirectory = t.TempDir()
	c.startNodes(node)
	node.requireNoFounding(t, "nl/ams")

	testutil.WaitUntil(t, "the rebooted node may found later shards", hasFoundingFloor)
	c.changeRegistry(entry.CreateShard{Genesis: c.buildGenesis("nl/vli", nil), Nodes: []uint16{node.Number}})
	testutil.RequireNoError(t, c.writers["nl/vli"].appendEvents(1))
}

// rollBackBeforeFounding returns the two stopped nodes of a written shard nl/ams. The first has its disk and its restart
// marker from when it still awaited the second.
func rollBackBeforeFounding(t *testing.T) (c *cluster, node, peer *testNode) {
	c = startCluster(t, 1, nil)
	node, peer = c.addNode(), c.addNode()
	testutil.WaitUntil(t, "the node may found shards", func() bool { return node.running.env.Log.GetIdentity().HasConfirmedFoundingFloor() })
	c.stopNodes(peer)
	c.changeRegistry(entry.CreateShard{Genesis: c.buildGenesis("nl/ams", nil), Nodes: []uint16{node.Number, peer.Number}})
	testutil.WaitUntil(t, "the node has opened the shard", func() bool { return node.getStatus("nl/ams") != nil })
	testutil.RequireNoError(t, node.running.env.Log.Erase(t.Context())) // It makes the replica's state durable.
	c.stopNodes(node)
	images := map[string]string{node.config.DataDirectory: t.TempDir(), node.config.MarkerDirectory: t.TempDir()}
	for directory, image := range images {
		testutil.RequireNoError(t, os.CopyFS(image, os.DirFS(directory)))
	}
	c.startNodes(node, peer)
	testutil.RequireNoError(t, c.writers["nl/ams"].appendEvents(3))
	c.stopNodes(node, peer)
	for directory, image := range images {
		testutil.RequireNoError(t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(image))))
	}
	return c, node, peer
}

func TestImageOfAReplicaThatAwaitsItsPeersDoesNotFoundTheShardAgain(t *testing.T) {
	c, node, peer := rollBackBeforeFounding(t)
	testutil.RequireNoError(t, os.RemoveAll(peer.config.DataDirectory))
	node.config.MarkerDirectory = t.TempDir()
	c.startNodes(node, peer)
	node.requireNoFounding(t, "nl/ams")
}

func TestShardIsNotFoundedBesideSalvagedRecords(t *testing.T) {
	c, node, peer := rollBackBeforeFounding(t)
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(peer.config.DataDirectory, walDirectory)))
	directory := filepath.Join(peer.config.DataDirectory, storageDirectory, "shards", "nl.ams")
	for _, path := range append(requireValue(filepath.Glob(filepath.Join(directory, "*", "*.records")))(t), requireValue(filepath.Glob(filepath.Join(directory, "state*")))(t)...) {
		testutil.RequireNoError(t, os.WriteFile(path, make([]byte, len(requireValue(os.ReadFile(path))(t))), 0o600))
	}
	c.startNodes(node, peer)
	node.requireNoFounding(t, "nl/ams")
}

func TestNodeThatLostItsRegistryCopyDoesNotFoundAFormerShardAgain(t *testing.T) {
	c := startCluster(t, 1, nil)
	former, successor := c.nodes[0], c.addNode()
	c.moveShard(former, successor)
	c.moveShard(successor)
	former.waitUntilDeleted(t)
	c.stopNodes(successor)
	testutil.RequireNoError(t, former.running.env.Log.Erase(t.Context()))
	c.stopNodes(former)
	for _, name := range []string{"zz.registry-copy", "nl._registry"} {
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(former.config.DataDirectory, storageDirectory, "shards", name)))
	}
	c.startNodes(former)
	former.requireNoFounding(t, testShard)
}

func TestEmptiedNodeReportsThatItAwaitsTheRegistry(t *testing.T) {
	c := startCluster(t, 3, nil)
	emptied := c.nodes[0]
	c.stopNodes(c.nodes...)
	testutil.RequireNoError(t, os.RemoveAll(emptied.config.DataDirectory))
	c.startNodes(emptied)
	isAwaitingRegistry := func() bool {
		return requireValue(call(emptied, c.admin, apiconnect.NewAdminServiceClient, apiconnect.AdminServiceClient.GetStatus, &api.GetStatusRequest{}))(t).IsAwaitingRegistry
	}
	if !isAwaitingRegistry() {
		t.Fatal("is_awaiting_registry is false without a majority of the registry")
	}
	c.startNodes(c.nodes[1:]...)
	testutil.WaitUntil(t, "the node may found shards", func() bool { return !isAwaitingRegistry() })
}

func TestShardWithoutItsStorageDirectoryIsNotFoundedAtALaterStart(t *testing.T) {
	c := startCluster(t, 1, nil)
	node := c.nodes[0]
	c.wipeWriteAheadLogs()
	c.stopNodes(node)
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(node.config.DataDirectory, storageDirectory, "shards", "nl.rtm")))
	for range 2 {
		c.startNodes(node)
		node.requireNoFounding(t, testShard)
		c.stopNodes(node)
	}
}

// startFromFirstImage starts the only node of a written country from its disk as Bootstrap left it. It returns the shard's status once that is final.
func startFromFirstImage(t *testing.T, storeURL string) (status *api.ShardStatus) {
	c := startCluster(t, 1, func(config *Config) { config.ObjectStore = storeURL })
	node := c.nodes[0]
	testutil.RequireNoError(t, c.writers[testShard].appendEvents(3))
	definition, _ := node.running.registry.GetVersion().GetShard(testShard)
	testutil.WaitUntil(t, "the store has records of the shard", func() bool { return storeURL == "" || node.running.hasStoredObjects(definition) })
	c.stopNodes(node)
	testutil.RequireNoError(t, os.RemoveAll(node.config.DataDirectory))
	node.config.MarkerDirectory = t.TempDir()
	testutil.RequireNoError(t, Bootstrap(node.config))
	c.startNodes(node)
	testutil.WaitUntil(t, "the shard is founded or needs a recovery", func() bool {
		status = node.getStatus(testShard)
		return status.GetLeader() != "" || hasProblem(status.GetProblems(), "needs_recover")
	})
	return status
}

func TestFirstImageDoesNotFoundAStoredShardAgain(t *testing.T) {
	store := t.TempDir()
	testutil.RequireNoError(t, errors.Join(os.Mkdir(filepath.Join(store, "country"), 0o700), os.WriteFile(filepath.Join(store, "country", "nl"), nil, 0o600)))
	if status := startFromFirstImage(t, "file://"+store); status.Leader != "" {
		t.Fatalf("the shard was founded again: %v", status)
	}
}

func TestFirstImageDoesNotFoundAShardAgainWithoutAnObjectStore(t *testing.T) {
	var err error
	if startFromFirstImage(t, "").Leader != "" {
		err = errors.New("the shard was founded again")
	}
	testutil.ExpectFailure(t, "founded again", err)
}

func TestFirstImageBesideEmptyDisksDoesNotFoundTheCountryAgain(t *testing.T) {
	c := startCluster(t, 3, nil)
	testutil.RequireNoError(t, c.writers[testShard].appendEvents(3))
	// startWithImages starts all nodes on empty disks, of which those of imageNodes are as Bootstrap left them.
	startWithImages := func(imageNodes ...*testNode) {
		c.stopNodes(c.nodes...)
		for _, node := range c.nodes {
			testutil.RequireNoError(t, os.RemoveAll(node.config.DataDirectory))
			node.config.MarkerDirectory = t.TempDir()
		}
		for _, node := range imageNodes {
			testutil.RequireNoError(t, Bootstrap(node.config))
		}
		c.startNodes(c.nodes...)
	}
	for _, imageNode := range c.nodes[:2] {
		startWithImages(imageNode)
		for _, node := range c.nodes {
			node.requireNoFounding(t, testShard)
			node.requireNoFounding(t, "nl/_registry")
		}
	}
	// These are the disks of a first start for which one was replaced.
	startWithImages(c.nodes[1:]...)
	c.waitUntilReady()
}

// listedBucket answers each listing with one object, or not at all if isSilent.
type listedBucket struct {
	objectstore.Bucket
	isSilent bool
}

func (b listedBucket) List(ctx context.Context, _ string) ([]objectstore.Object, error) {
	if b.isSilent {
		<-ctx.Done()
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return make([]objectstore.Object, 1), nil
}

func TestSilentFirstStoreHidesNoObjectOfTheSecond(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		node := &Node{objects: objectstore.NewMirror(listedBucket{isSilent: true}, listedBucket{})}
		if !node.hasStoredObjects(registry.ShardDefinition{Name: testShard}) {
			t.Error("hasStoredObjects is false, although the second store has an object")
		}
	})
}

func TestReplicaWithRecordsOpensWithoutAskingTheStore(t *testing.T) {
	running := startCluster(t, 1, nil).nodes[0].running
	definition, _ := running.registry.GetVersion().GetShard(testShard)
	node := &Node{objects: listedBucket{}}
	node.env.Log = running.env.Log
	for _, hasRecords := range []bool{false, true} {
		if hasAsked := !node.isNewShard(definition, hasRecords); hasAsked == hasRecords {
			t.Errorf("with hasRecords %t, hasAsked is %t", hasRecords, hasAsked)
		}
	}
}
