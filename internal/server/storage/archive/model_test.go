package archive_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const (
	modelSegmentHeight  = 6
	modelOperationCount = 60
	// maxSettleStepCount bounds the steps after which the status must pass while no store fails.
	maxSettleStepCount = 12
)

var (
	seedCount = flag.Uint64("seed-count", 12, "number of schedules of the model test")

	errStoreFault = errors.New("the simulated store failed")
)

// faultyStore is a store that can fail after some changes, or be replaced by an empty one.
type faultyStore struct {
	objectstore.Bucket
	// remainingChangeCount is the number of changes after which every change and listing fails, or negative.
	remainingChangeCount atomic.Int64
}

func (s *faultyStore) reset(t *testing.T) {
	bucket := archive.NewMemoryBucket()
	testutil.RequireNoError(t, objectstore.Claim(t.Context(), bucket, "nl"))
	s.remainingChangeCount.Store(-1)
	s.Bucket = objectstore.GuardWrites(bucket, func(context.Context, string) error {
		if s.remainingChangeCount.Load() == 0 {
			return errStoreFault
		}
		s.remainingChangeCount.Add(-1)
		return nil
	})
}

func (s *faultyStore) List(ctx context.Context, prefix string) ([]objectstore.Object, error) {
	if s.remainingChangeCount.Load() == 0 {
		return nil, errStoreFault
	}
	return s.Bucket.List(ctx, prefix)
}

// modelReplica is the sole replica of one epoch.
type modelReplica struct {
	*storage.ShardStore
	log      *logtest.Log
	claimant storage.Claimant
	tails    *archive.UploaderGroup
	archiver *storage.Archiver
}

// modelCountry is one schedule. Each event has a key of its own, whose payload is its marker.
type modelCountry struct {
	t       *testing.T
	random  *rand.Rand
	stores  [2]*faultyStore
	mirror  objectstore.Bucket
	replica *modelReplica
	// former is the replica that the last recovery has replaced, or nil. It keeps running.
	former *modelReplica
	// eventPositions and tombstonePositions are those of the replica's history, by key.
	eventPositions, tombstonePositions map[string]uint64
	keyCount                           int
}

func (c *modelCountry) openShard(log *logtest.Log, bucket objectstore.Bucket, localHistoryBytes int64) *storage.ShardStore {
	store := testutil.Must(storage.Open("/storage", storage.Options{
		Logger: slog.New(slog.DiscardHandler), MaintenanceBytesPerSecond: math.MaxInt, FileSystem: vfs.NewMem(), SegmentHeight: modelSegmentHeight,
		Objects: bucket, LocalHistoryBytes: localHistoryBytes, DrawNonce: rand.New(rand.NewPCG(c.random.Uint64(), 0)).Uint64,
	}))
	c.t.Cleanup(func() { testutil.RequireNoError(c.t, store.Close()) })
	return testutil.Must(store.OpenShard(log.Name, log.ID))
}

func newSoleArchiver(shard *storage.ShardStore, prepareObject func(context.Context, uint64, bool) error) *storage.Archiver {
	returnTrue := func(context.Context) bool { return true }
	return shard.NewArchiver(storage.ArchiveConfig{
		IsUploader: returnTrue, HasCaughtUp: returnTrue, SyncTombstones: func() error { return nil }, GetMajority: func() int { return 1 }, ListingInterval: time.Hour,
		IsConfirmed: func(context.Context, storage.Object) bool { return true }, PrepareObject: prepareObject,
		ListCopies: func() []storage.ArchivedCopy { return nil }, ReportLoss: func(context.Context, uint64) {},
	})
}

func (c *modelCountry) startReplica(log *logtest.Log, epoch uint64) {
	registry := log.Country.GetRegistry()
	r := &modelReplica{log: log, claimant: storage.Claimant{Registry: registry, Shard: log.Name, ShardEpoch: epoch}}
	guarded := objectstore.GuardWrites(c.mirror, func(ctx context.Context, _ string) error { return r.claimant.CheckOwnership(ctx, c.mirror) })
	r.ShardStore = c.openShard(log, guarded, []int64{1, 1 << 30}[c.random.IntN(2)])
	r.tails = archive.NewUploaderGroup(archive.Config{
		Location: archive.Location{Bucket: c.mirror, Shard: log.Name, ShardID: log.ID}, Store: r.ShardStore, Logger: slog.New(slog.DiscardHandler), ErasureInterval: time.Hour,
		VerifyHead:      func(head proof.Head) error { return registry.VerifyHead(log.Name, head) },
		ConfirmPosition: func(context.Context) (uint64, error) { return r.GetPosition(), nil },
		GetHead:         func() (uint64, []byte) { return r.GetPosition(), new(log.SignHead(r.GetPosition())).Encode() },
	}, r.claimant.CheckOwnership)
	r.tails.SetFullChunkBytes(2000)
	r.archiver = newSoleArchiver(r.ShardStore, r.tails.PrepareObject)
	c.former, c.replica = c.replica, r
	r.commit(c.t)
}

func (r *modelReplica) commit(t *testing.T) {
	position := r.log.GetPosition()
	testutil.RequireNoError(t, errors.Join(r.Append(r.log.GetBatch(r.GetPosition()+1, position)), r.Sync(position, nil)))
}

// runStep does one round of each background task.
func (r *modelReplica) runStep(ctx context.Context) error {
	ownershipErr := r.claimant.CheckOwnership(ctx, r.GetObjectStore())
	_, err := r.archiver.RunStep(ctx)
	return errors.Join(ownershipErr, err, r.tails.StoreThrough(ctx, r.GetPosition()), r.tails.RunMaintenance(ctx))
}

// requestVerification is what a node does when it reads another owner record.
func (r *modelReplica) requestVerification() {
	r.tails.RequestVerification()
	r.archiver.RequestListing()
}

func (r *modelReplica) listUnknownNames() []string {
	return slices.Concat(r.archiver.GetStatus().UnknownNames, r.tails.ListUnknownNames())
}

// isHealthy reports whether a node would have no problem once the replica's records are 10 s old.
func (r *modelReplica) isHealthy() bool {
	status := r.archiver.GetStatus()
	return status.HasListed && status.MissingCount+len(status.LostRanges)+len(r.listUnknownNames()) == 0 &&
		!slices.ContainsFunc(r.tails.ListStatuses(), func(tail archive.Status) bool { return tail.Position != r.GetPosition() || tail.UnverifiedAge > 0 })
}

func (c *modelCountry) appendEvents() {
	for range 1 + c.random.IntN(30) {
		if c.keyCount++; c.random.IntN(50) == 0 {
			c.replica.log.AppendCheckpoint()
		}
		key := fmt.Sprintf("marker-%d;", c.keyCount)
		c.eventPositions[key] = c.replica.log.Admin.AppendEvent("scan", key, key)
	}
	c.replica.commit(c.t)
}

// eraseRecentKey prefers the records that are still in chunks.
func (c *modelCountry) eraseRecentKey() {
	key := fmt.Sprintf("marker-%d;", c.keyCount-c.random.IntN(80))
	if c.eventPositions[key] > 0 && c.tombstonePositions[key] == 0 {
		c.replica.log.Admin.EraseKey(key)
		c.tombstonePositions[key] = c.replica.log.GetPosition()
		c.replica.commit(c.t)
	}
}

// compact reports whether the command would succeed, and then requires that no store has an erased payload.
func (c *modelCountry) compact() bool {
	r, ctx := c.replica, c.t.Context()
	if _, err := r.Compact(ctx); err != nil || r.claimant.CheckOwnership(ctx, c.mirror) != nil {
		return false
	}
	r.archiver.RequestListing()
	for step := 0; step < maxSettleStepCount && !r.archiver.HasErasedThrough(r.GetPosition()); step++ {
		_, _ = r.archiver.RunStep(ctx)
	}
	if !r.archiver.HasErasedThrough(r.GetPosition()) || r.tails.EraseThrough(ctx, r.GetPosition()) != nil || len(r.listUnknownNames()) > 0 {
		return false
	}
	for index, store := range c.stores {
		for _, object := range testutil.Must(store.Bucket.List(ctx, "")) {
			content := decompressObject(testutil.Must(store.ReadRange(ctx, object.Name, 0, object.Size)))
			for key := range c.tombstonePositions {
				if bytes.Contains(content, []byte(key)) {
					c.t.Fatalf("after a compaction, object %s of store %d holds %s", object.Name, index, key)
				}
			}
		}
	}
	return true
}

func decompressObject(content []byte) []byte {
	if page := archive.DecompressChunk(content); page != nil {
		return page
	}
	decoder := testutil.Must(zstd.NewReader(bytes.NewReader(content), zstd.WithDecoderConcurrency(1)))
	defer decoder.Close()
	records, _ := io.ReadAll(decoder) // It fails at a segment's directory.
	return records
}

// recoverWithLoss continues from a backup that lacks the last records. The stores stay with the former epoch.
func (c *modelCountry) recoverWithLoss() {
	r := c.replica
	position, epoch := max(r.GetPosition(), 26)-uint64(c.random.IntN(25)), r.claimant.ShardEpoch+1
	position = min(position, r.GetPosition())
	for _, positions := range []map[string]uint64{c.eventPositions, c.tombstonePositions} {
		for key := range positions {
			if positions[key] > position {
				delete(positions, key)
			}
		}
	}
	c.startReplica(r.log.Recover(position, epoch), epoch)
}

// followRemedies takes the stores over, and deletes the objects that the status names.
func (c *modelCountry) followRemedies() {
	r, ctx := c.replica, c.t.Context()
	if errors.Is(r.claimant.CheckOwnership(ctx, c.mirror), objectstore.ErrNotOwner) {
		if r.claimant.TakeOwnership(ctx, c.mirror) == nil {
			r.requestVerification()
		}
		return
	}
	if names := r.listUnknownNames(); len(names) > 0 {
		for _, name := range names {
			_ = c.mirror.Delete(ctx, name)
		}
		r.requestVerification()
	}
}

// settle ends the faults, and requires that the status then passes.
func (c *modelCountry) settle() {
	for _, store := range c.stores {
		store.remainingChangeCount.Store(-1)
	}
	var err error
	for range maxSettleStepCount {
		c.followRemedies()
		if err = c.replica.runStep(c.t.Context()); err == nil && c.replica.isHealthy() {
			return
		}
	}
	c.t.Fatalf("the status stays %+v and %+v, with error %v", c.replica.archiver.GetStatus(), c.replica.tails.ListStatuses(), err)
}

// soleStore is a store whose operator has declared the other one lost.
type soleStore struct{ objectstore.Bucket }

func (s soleStore) List(ctx context.Context, prefix string) ([]objectstore.Object, error) {
	objects, err := s.Bucket.List(ctx, prefix)
	return slices.DeleteFunc(objects, func(object objectstore.Object) bool {
		return object.Name == objectstore.GetSecondStoreMarker("registry")
	}), err
}

// requireRestore restores the shard from each store alone, and compares every record.
func (c *modelCountry) requireRestore() {
	r, ctx := c.replica, c.t.Context()
	for index, store := range c.stores {
		target := c.openShard(r.log, objectstore.RefuseWrites(soleStore{store.Bucket}), 1)
		history, err := recovery.FindStoredHistory(ctx, r.claimant.Registry, r.log.Name, target, nil)
		if err != nil || history.ChainHash != r.log.GetChainHash(r.GetPosition()) {
			c.t.Fatalf("the status passes at position %d, but store %d does not restore it: %v", r.GetPosition(), index, err)
		}
		testutil.Must(history.Install(ctx, target))
		newSoleArchiver(target, nil)
		testutil.RequireNoError(c.t, errors.Join(target.Sync(target.GetPosition(), nil), target.Backfill(ctx)))
		for key, position := range c.eventPositions {
			expected := r.log.GetRecord(position).Data
			if tombstone := c.tombstonePositions[key]; tombstone > 0 {
				expected, _ = entry.EraseEvents(r.log.ID, expected, func(int, entry.KeyHash) uint64 { return tombstone })
			}
			if actual, err := target.GetRecord(position); err != nil || !bytes.Equal(actual.Data, expected) {
				c.t.Fatalf("store %d restores %q at position %d with error %v, expected %q", index, actual.Data, position, err, expected)
			}
		}
	}
}

// runOperation returns the name of the one that it has chosen.
func (c *modelCountry) runOperation() string {
	ctx, store := c.t.Context(), c.stores[c.random.IntN(len(c.stores))]
	switch choice := c.random.IntN(100); {
	case choice < 22:
		c.appendEvents()
		return "append"
	case choice < 34:
		c.eraseRecentKey()
		return "erase"
	case choice < 50:
		if _ = c.replica.runStep(ctx); c.replica.isHealthy() {
			c.requireRestore()
		}
		return "step"
	case choice < 62:
		c.eraseRecentKey()
		return fmt.Sprint("compact: ", c.compact())
	case choice < 68:
		store.remainingChangeCount.Store(c.random.Int64N(8))
		return "fail a store"
	case choice < 76:
		_ = c.replica.runStep(ctx)
		c.recoverWithLoss()
		return "recover"
	case choice < 80 && c.former != nil:
		c.former.log.Admin.AppendEvent("scan", "former", "")
		c.former.commit(c.t)
		_ = c.former.runStep(ctx)
		return "run the former replica"
	case choice < 86:
		c.settle()
		// The former replica has stopped by now. It would be the first user of an empty store.
		c.former = nil
		store.reset(c.t)
		c.replica.requestVerification()
		return "lose a store"
	}
	c.settle()
	return "settle"
}

func TestEachStoreAloneRestoresTheShardWhileTheStatusPasses(t *testing.T) {
	testutil.SkipIfShort(t)
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &modelCountry{t: t, random: rand.New(rand.NewPCG(seed, 0)), stores: [2]*faultyStore{{}, {}}, eventPositions: map[string]uint64{}, tombstonePositions: map[string]uint64{}}
			for _, store := range c.stores {
				store.reset(t)
			}
			c.mirror = objectstore.NewMirror(c.stores[0], c.stores[1])
			c.startReplica(logtest.NewLog(t), 0)
			var operations []string
			defer func() { t.Log(strings.Join(operations, ", ")) }()
			for range modelOperationCount {
				operations = append(operations, c.runOperation())
			}
			c.settle()
			c.requireRestore()
			if !c.compact() {
				t.Fatal("the last compaction failed")
			}
			c.settle()
			c.requireRestore()
		})
	}
}
