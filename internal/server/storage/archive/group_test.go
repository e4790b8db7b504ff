package archive

import (
	"context"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRecordsReachOneStoreWhileTheOtherHangs(t *testing.T) {
	runWithShard(t, func(t *testing.T, s *testShard) {
		hanging, working := NewMemoryBucket().(*memoryBucket), NewMemoryBucket().(*memoryBucket)
		hanging.latency.Store(int64(24 * time.Hour))
		config := s.uploaders[0].config
		config.Bucket, s.observer = objectstore.NewMirror(hanging, working), working
		group := NewUploaderGroup(config, func(context.Context, objectstore.Bucket) error { return nil })
		var tasks sync.WaitGroup
		defer tasks.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		tasks.Go(func() { group.Run(ctx) })
		for range 3 {
			position := s.appendEvent("key", "")
			time.Sleep(10 * time.Second)
			s.requireStoredThrough(position)
		}
		if statuses := group.ListStatuses(); statuses[0].Age < 20*time.Second || statuses[1].Age > 0 {
			t.Fatalf("the statuses are %+v, expected an age only for the first store", statuses)
		}
	})
}

func TestNewRecordsAreStoredWhileEveryReplicaRewritesTheTail(t *testing.T) {
	runWithShard(t, func(t *testing.T, s *testShard) {
		for i, uploader := range s.uploaders {
			testutil.RequireNoError(t, uploader.maintenanceSlot.Acquire(t.Context(), 1))
			testutil.RequireNoError(t, uploader.uploadSlot.Acquire(t.Context(), 1))
			uploader.fullChunkBytes = 1
			uploader.uploadSlot.Release(1)
			uploader.maintenanceSlot.Release(1)
			s.buckets[i].latency.Store(int64(300 * time.Millisecond))
		}
		for range 25 {
			s.appendEvent("erased", erasedPayload)
		}
		time.Sleep(time.Minute)
		s.history.Admin.EraseKey("erased")
		tombstonePosition, startTime := s.commitRecords(), time.Now()
		var erasures sync.WaitGroup
		for _, uploader := range s.uploaders {
			erasures.Go(func() {
				if err := uploader.EraseThrough(t.Context(), tombstonePosition); err != nil || time.Since(startTime) < 20*time.Second {
					t.Errorf("the erasure returned %v after %s, expected it to take 20 s", err, time.Since(startTime))
				}
			})
		}
		for range 3 {
			position := s.appendEvent("key", "")
			if time.Sleep(10 * time.Second); findContiguousEnd(s.listChunks(), 0) < position {
				t.Errorf("the store lacks position %d after 10 s", position)
			}
		}
		if erasures.Wait(); s.hasErasedPayload() {
			t.Fatal("a chunk holds the erased payload")
		}
	})
}

func TestChunksDoNotWaitForSegmentsThatTheOtherStoreBlocks(t *testing.T) {
	r := startSoleReplica(t, logtest.NewLog(t), newMarkedBucket(t))
	position := r.appendEvents((maxPendingSegmentCount + 1) * int(r.config.Store.GetSegmentLength()))
	config := r.config
	config.Bucket = objectstore.NewMirror(r.bucket, newMarkedBucket(t))
	group := NewUploaderGroup(config, func(context.Context, objectstore.Bucket) error { return nil })
	if err := group.uploaders[0].StoreThrough(t.Context(), position); err == nil {
		t.Fatal("the chunks did not wait for the segments while both stores worked")
	}
	group.uploaders[1].uploadErr = objectstore.ErrUnclaimed
	testutil.RequireNoError(t, group.uploaders[0].StoreThrough(t.Context(), position))
}

func TestChunksDoNotWaitForSegmentsThatAFullStoreRefuses(t *testing.T) {
	r := startSoleReplica(t, logtest.NewLog(t), newMarkedBucket(t))
	position := r.appendEvents((maxPendingSegmentCount + 1) * int(r.config.Store.GetSegmentLength()))
	config := r.config
	config.Bucket, config.HasSegmentFailure = objectstore.NewMirror(r.bucket, newMarkedBucket(t)), func() bool { return true }
	group := NewUploaderGroup(config, func(context.Context, objectstore.Bucket) error { return nil })
	testutil.RequireNoError(t, group.uploaders[0].StoreThrough(t.Context(), position))
}

func TestRestartedUploaderReportsTheAgeOfTheRecordsThatTheStoreLacks(t *testing.T) {
	r := startSoleReplica(t, logtest.NewLog(t), newMarkedBucket(t))
	restartAndList := func() Status {
		t.Helper()
		uploader := NewUploader(r.config)
		if !uploader.GetStatus().IsUnlisted {
			t.Fatal("the Uploader vouches for a store that it has not listed")
		}
		// The history's clock is independent of the machine's.
		uploader.createdAt = time.UnixMicro(r.history.GetClock()).Add(time.Minute)
		uploader.listAfterStart(t.Context())
		return uploader.GetStatus()
	}
	testutil.RequireNoError(t, r.UploadThrough(t.Context(), r.appendEvents(10)))
	if status := restartAndList(); status.IsUnlisted || status.Age != 0 {
		t.Fatalf("the status is %+v, although the store has every record", status)
	}
	savedAt := time.UnixMicro(r.history.GetRecord(r.appendEvents(1)).Timestamp)
	minAge := time.Since(savedAt)
	if status := restartAndList(); status.IsUnlisted || status.Age < minAge || status.Age > time.Since(savedAt) {
		t.Fatalf("the status is %+v, expected an Age of about %s", status, minAge)
	}
}

func TestUploaderReportsLocalDamageForItsRepair(t *testing.T) {
	for name, run := range map[string]func(*round) error{
		"upload":       func(r *round) error { return r.uploadThrough(t.Context(), r.config.Store.GetPosition()) },
		"verification": func(r *round) error { _, err := r.verifyChunks(t.Context(), r.chunks); return err },
	} {
		r, isReported := startSoleReplica(t, logtest.NewLog(t), newMarkedBucket(t)), false
		r.config.ReportError = func(err error) {
			_, isDamage := storage.FindDamage(err)
			isReported = isReported || isDamage
		}
		testutil.RequireNoError(t, r.UploadThrough(t.Context(), r.appendEvents(100)))
		r.appendEvents(200)
		err := r.runRound(t.Context(), r.uploadSlot, func(current *round) error {
			r.failsReads.Store(true)
			return run(current)
		})
		if err == nil || !isReported {
			t.Errorf("the %s returned %v, and isReported is %t, expected a reported failure", name, err, isReported)
		}
	}
}

func TestReplacedStoreIsReportedUntilItHasItsRecordsAgain(t *testing.T) {
	r := startSoleReplica(t, logtest.NewLog(t), newMarkedBucket(t))
	position := r.appendEvents(10)
	requireRefilling := func(expected bool) {
		t.Helper()
		if status := r.GetStatus(); status.IsRefilling != expected {
			t.Fatalf("the status is %+v, expected IsRefilling to be %t", status, expected)
		}
	}
	testutil.RequireNoError(t, r.UploadThrough(t.Context(), position))
	requireRefilling(false)
	r.bucket.objects = newMarkedBucket(t).objects
	r.ReportReplacement()
	requireRefilling(true)
	testutil.RequireNoError(t, r.maintainIfDue(t.Context()))
	requireRefilling(true)
	testutil.RequireNoError(t, r.UploadThrough(t.Context(), position))
	requireRefilling(false)
}

func TestLostChunkIsDetectedOnce(t *testing.T) {
	r := startSoleReplica(t, logtest.NewLog(t), newMarkedBucket(t))
	requireLoss := func(expected bool) {
		t.Helper()
		if r.HasLostRecords(t.Context()) != expected {
			t.Fatalf("HasLostRecords is %t with the status %+v", !expected, r.GetStatus())
		}
	}
	testutil.RequireNoError(t, r.UploadThrough(t.Context(), r.appendEvents(10)))
	earlierObjects, position := maps.Clone(r.bucket.objects), r.appendEvents(10)
	requireLoss(false)
	testutil.RequireNoError(t, r.UploadThrough(t.Context(), position))
	requireLoss(false)
	r.bucket.objects = earlierObjects
	requireLoss(true)
	r.ReportReplacement()
	requireLoss(false)
	testutil.RequireNoError(t, r.maintainIfDue(t.Context()))
	if requireLoss(false); !r.GetStatus().IsRefilling {
		t.Fatal("the status does not report the lost chunk")
	}
}
