package archive

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

const storageDirectory = "/storage"

// node is a machine. Its fields outlive its processes.
type node struct {
	disk              *vfs.MemFS
	process           *process // nil while it is down
	localHistoryBytes int64
	// resumeStep is the step until which the node is paused.
	resumeStep int
	// lastCopyPosition ends the segments of which the node may have the only intact copy.
	lastCopyPosition uint64
}

// process is one run of a node.
type process struct {
	*storage.ShardStore
	cluster                   *cluster
	nodeIndex                 int
	store                     *storage.Store
	archiver                  *storage.Archiver
	archiveTask, backfillTask *task
	// archiveErr and backfillErr are the results of the last tasks.
	archiveErr, backfillErr error
	hasScrubbed             bool
	// stepStartPosition was committed when archiveTask began.
	stepStartPosition uint64

	// The power fails when remainingWriteCount falls to 0. Only image outlives that.
	remainingWriteCount atomic.Int64
	isDead              atomic.Bool
	image               atomic.Pointer[vfs.MemFS]
}

func (c *cluster) startProcess(n *node) {
	p, disk, seed := &process{cluster: c, nodeIndex: slices.Index(c.nodes, n)}, n.disk, c.random.Uint64()
	fileSystem := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isWrite := operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose
		if isWrite && strings.Contains(operation.Path, "shards") && p.remainingWriteCount.Add(-1) == 0 {
			p.cutPower(disk, seed)
		}
		return nil
	}))
	var err error
	p.store, err = storage.Open(storageDirectory, storage.Options{
		Logger: slog.New(slog.DiscardHandler), MaintenanceBytesPerSecond: math.MaxInt, FileSystem: fileSystem, SegmentHeight: segmentHeight,
		Objects: connection{&c.bucket, p}, LocalHistoryBytes: n.localHistoryBytes, DrawNonce: rand.New(rand.NewPCG(seed, 1)).Uint64,
		// Half of the processes defer every rewrite until the final check expedites it.
		ErasureDeadline: time.Duration(seed>>8&1) * time.Hour, GetTime: func() time.Time { return time.UnixMicro(c.log.GetClock()) },
	})
	c.requireNoError("open the storage", err)
	n.process = p
	p.ShardStore, err = p.store.OpenShard(c.log.Name, c.log.ID)
	c.requireNoError("open the shard", err)
	p.archiver = p.NewArchiver(storage.ArchiveConfig{
		HasCaughtUp: func(context.Context) bool { return p.GetPosition() == c.committedPosition },
		IsUploader: func(context.Context) bool {
			return p.GetPosition() == c.committedPosition && (c.findLeader() == p || c.random.IntN(8) == 0)
		},
		SyncTombstones: func() error { return p.Sync(p.GetPosition(), nil) }, ListCopies: p.listPeers,
		IsConfirmed: p.isConfirmed, ReportLoss: p.reportLoss, GetMajority: func() int { return nodeCount/2 + 1 }, ListingInterval: time.Hour,
	})
}

func (p *process) cutPower(disk *vfs.MemFS, seed uint64) {
	if !p.isDead.Swap(true) {
		p.image.Store(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(seed % 3 * 50), RNG: rand.New(rand.NewPCG(seed, 0))}))
	}
}

// stopProcess cuts the node's power, unless that has happened. Its tasks then end without any effect.
func (c *cluster) stopProcess(n *node) {
	if p := n.process; p != nil {
		p.cutPower(n.disk, c.random.Uint64())
		p.archiveTask.finish()
		p.backfillTask.finish()
		_ = p.store.Close() // It writes to the abandoned disk.
		n.disk, n.process = p.image.Load(), nil
	}
}

func (p *process) isConfirmed(ctx context.Context, object storage.Object) bool {
	confirmedCount := 0
	for _, peer := range p.cluster.listReachable() {
		if isConfirmed, _ := peer.ConfirmObject(object); isConfirmed && !p.isDead.Load() {
			confirmedCount++
		}
	}
	yield(ctx)
	return confirmedCount > nodeCount/2
}

func (p *process) reportLoss(_ context.Context, first uint64) {
	for _, peer := range p.cluster.listReachable() {
		p.cluster.requireNoError("recheck an object", peer.RecheckObject(first))
	}
}

func (p *process) advanceArchive() {
	if !p.archiveTask.isRunning() {
		p.stepStartPosition = p.cluster.committedPosition
		p.archiveTask = startTask(func(ctx context.Context) { _, p.archiveErr = p.archiver.RunStep(ctx) })
	}
	if p.archiveTask.advance(); !errors.Is(p.archiveErr, storage.ErrClosed) && !errors.Is(p.archiveErr, context.Canceled) {
		p.requireOnlyStoreError("archive", p.archiveErr)
	}
}

func (p *process) listPeers() (peers []storage.ArchivedCopy) {
	for _, peer := range p.cluster.listReachable() {
		if peer != p {
			peers = append(peers, peerCopy{storage.Copy{Records: peer.ShardStore}, peer})
		}
	}
	return peers
}

func (p *process) advanceBackfill() {
	if !p.backfillTask.isRunning() {
		var peers []batch.Copy
		for _, peer := range p.listPeers() {
			peers = append(peers, peer)
		}
		p.backfillTask = startTask(func(ctx context.Context) { p.backfillErr = p.Backfill(ctx, peers...) })
	}
	if p.backfillTask.advance(); storage.IsCorruption(p.backfillErr) {
		p.cluster.requireNoError("backfill", p.backfillErr)
	}
}

func (p *process) requireOnlyStoreError(operation string, err error) {
	if !errors.Is(err, storage.ErrObjectStore) && !p.isDead.Load() {
		p.cluster.requireNoError(operation, err)
	}
}

// peerCopy is a storage.ArchivedCopy on another node.
type peerCopy struct {
	storage.Copy
	peer *process
}

func (c peerCopy) ReadPage(ctx context.Context, from, to, treeSize uint64) ([]byte, []entry.Hash, error) {
	if c.peer.isDead.Load() {
		return nil, nil, errUnreachable
	}
	return c.Copy.ReadPage(ctx, from, to, treeSize)
}

func (c peerCopy) ListReferences(ctx context.Context, from uint64) ([]storage.Reference, uint64, error) {
	if yield(ctx); c.peer.isDead.Load() {
		return nil, 0, errUnreachable
	}
	references, evictedPosition, err := c.peer.ListReferences(from)
	return references[:min(len(references), 4)], evictedPosition, err
}

func (c peerCopy) FetchCheckpoint(ctx context.Context, from, to uint64) ([]byte, error) {
	if yield(ctx); c.peer.isDead.Load() || to < c.peer.GetFirstPosition() {
		return nil, errUnreachable
	}
	position, err := c.peer.FindCheckpoint(to)
	if position < from {
		return nil, err
	}
	return c.peer.GetCheckpoint(position)
}
