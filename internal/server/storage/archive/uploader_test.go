package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const (
	erasedPayload   = "erased-payload"
	erasureInterval = time.Hour
)

// memoryStore is the content of a bucket.
type memoryStore struct {
	mutex        sync.Mutex
	objects      map[string][]byte
	uploads      map[string]bool
	requestCount int
}

// memoryBucket is one replica's connection to a memoryStore.
type memoryBucket struct {
	objectstore.Bucket
	*memoryStore
	// latency precedes each request, and completionLatency the last request of Put.
	latency, completionLatency atomic.Int64
}

func (b *memoryBucket) runRequest(ctx context.Context, run func() error) error {
	if !wait.Sleep(ctx, time.Duration(b.latency.Load())) {
		return ctx.Err()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.requestCount++
	return run()
}

func (b *memoryBucket) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	var content bytes.Buffer
	err := errors.Join(b.runRequest(ctx, func() error { b.uploads[name] = true; return nil }), write(&content))
	wait.Sleep(ctx, time.Duration(b.completionLatency.Load()))
	return b.runRequest(ctx, func() error {
		if !b.uploads[name] {
			return objectstore.ErrUploadAborted
		}
		if delete(b.uploads, name); err == nil {
			b.objects[name] = content.Bytes()
		}
		return err
	})
}

func (b *memoryBucket) PutMarker(ctx context.Context, name string, content []byte) error {
	return b.runRequest(ctx, func() error { b.objects[name] = content; return nil })
}

func (b *memoryBucket) Create(ctx context.Context, name string, content []byte) error {
	return b.runRequest(ctx, func() error {
		if _, exists := b.objects[name]; exists {
			return fs.ErrExist
		}
		b.objects[name] = content
		return nil
	})
}

func (b *memoryBucket) ReadRange(ctx context.Context, name string, offset, length int64) (data []byte, err error) {
	err = b.runRequest(ctx, func() error {
		if content, exists := b.objects[name]; !exists {
			return fs.ErrNotExist
		} else if offset+length > int64(len(content)) {
			return io.ErrUnexpectedEOF
		}
		data = b.objects[name][offset : offset+length]
		return nil
	})
	return data, err
}

func (b *memoryBucket) List(ctx context.Context, prefix string) (listed []objectstore.Object, err error) {
	err = b.runRequest(ctx, func() error {
		for name, content := range b.objects {
			if strings.HasPrefix(name, prefix) {
				listed = append(listed, objectstore.Object{Name: name, Size: int64(len(content))})
			}
		}
		return nil
	})
	return listed, err
}

func (b *memoryBucket) Delete(ctx context.Context, name string) error {
	return b.runRequest(ctx, func() error { delete(b.objects, name); return nil })
}

func (b *memoryBucket) ListUploads(ctx context.Context, _ string) (names []string, err error) {
	err = b.runRequest(ctx, func() error { names = slices.Collect(maps.Keys(b.uploads)); return nil })
	return names, err
}

func (b *memoryBucket) AbortUploads(ctx context.Context, name string) error {
	return b.runRequest(ctx, func() error { delete(b.uploads, name); return nil })
}

func (*memoryBucket) CheckDeletion(context.Context) error { return nil }

// testShard has three running replicas, of which the first leads. They share one storage.
type testShard struct {
	t         *testing.T
	history   *logtest.Log
	store     *storage.ShardStore
	observer  *memoryBucket
	buckets   []*memoryBucket
	uploaders []*Uploader
	head      atomic.Pointer[proof.Head]
}

func runWithShard(t *testing.T, test func(*testing.T, *testShard)) {
	// Their channels must not belong to one test's virtual time.
	testutil.Must(getDecoder().DecodeAll(getEncoder().EncodeAll([]byte{1}, nil), nil))
	testutil.RunBubble(t, func(t *testing.T) {
		s := &testShard{t: t, history: logtest.NewLog(t), observer: &memoryBucket{memoryStore: &memoryStore{objects: map[string][]byte{}, uploads: map[string]bool{}}}}
		store := testutil.Must(storage.Open("/storage", storage.Options{Logger: slog.New(slog.DiscardHandler), MaintenanceBytesPerSecond: math.MaxInt, FileSystem: vfs.NewMem()}))
		defer func() { testutil.RequireNoError(t, store.Close()) }()
		s.store = testutil.Must(store.OpenShard(s.history.Name, s.history.ID))
		s.commitRecords()
		var tasks sync.WaitGroup
		defer tasks.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for i := range 3 {
			bucket := &memoryBucket{memoryStore: s.observer.memoryStore}
			bucket.latency.Store(int64(30 * time.Millisecond))
			uploader := NewUploader(Config{
				Location: Location{bucket, s.history.Name, s.history.ID}, Store: s.store, ErasureInterval: erasureInterval, Logger: slog.New(slog.DiscardHandler),
				CheckOwnership: func(context.Context) error { return nil }, IsLeader: func() bool { return i == 0 },
				ConfirmPosition: func(context.Context) (uint64, error) { return s.store.GetPosition(), nil },
				GetHead:         func() (uint64, []byte) { head := s.head.Load(); return head.Size, head.Encode() },
			})
			s.buckets, s.uploaders = append(s.buckets, bucket), append(s.uploaders, uploader)
			tasks.Go(func() { uploader.Run(ctx) })
		}
		time.Sleep(10*time.Second + time.Millisecond)
		test(t, s)
	})
}

func (s *testShard) commitRecords() uint64 {
	testutil.RequireNoError(s.t, s.store.Append(s.history.GetBatch(s.store.GetPosition()+1, s.history.GetPosition())))
	s.head.Store(new(s.history.SignHead(s.history.GetPosition())))
	return s.history.GetPosition()
}

func (s *testShard) appendEvent(key, payload string) uint64 {
	s.history.Admin.AppendEvent("scan", key, payload)
	return s.commitRecords()
}

func (s *testShard) getLocation() Location { return Location{s.observer, s.history.Name, s.history.ID} }

func (s *testShard) requireStoredThrough(position uint64) {
	s.t.Helper()
	tails, _, err := s.getLocation().FindTails(s.t.Context(), 0, nil)
	if testutil.RequireNoError(s.t, err); len(tails) != 1 || tails[0].GetFirstPosition() != 1 || !tails[0].HasChainHash(position, s.history.GetChainHash(position)) {
		s.t.Fatalf("the store has the chunks %v, expected one tail through position %d", s.listChunks(), position)
	}
}

func (s *testShard) listChunks() []chunk {
	return testutil.Must(s.getLocation().listTailObjects(s.t.Context())).chunks
}

func (s *testShard) hasErasedPayload() bool {
	return slices.ContainsFunc(s.listChunks(), func(listed chunk) bool {
		return bytes.Contains(testutil.Must(s.getLocation().readChunk(s.t.Context(), listed, nil)).page, []byte(erasedPayload))
	})
}

func (s *testShard) countRequests(run func()) (count int) {
	_ = s.observer.runRequest(s.t.Context(), func() error { s.observer.requestCount = 0; return nil })
	run()
	_ = s.observer.runRequest(s.t.Context(), func() error { count = s.observer.requestCount - 1; return nil })
	return count
}

func TestEveryRecordIsStoredWithinTenSecondsInFewChunks(t *testing.T) {
	for name, leaderLatency := range map[string]time.Duration{"fast": time.Millisecond, "slow": 2 * time.Second, "hanging": 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			runWithShard(t, func(t *testing.T, s *testShard) {
				s.buckets[0].latency.Store(int64(leaderLatency))
				for range 300 {
					position := s.appendEvent("key", "")
					if time.Sleep(time.Second); findContiguousEnd(s.listChunks(), 0)+10 <= position {
						t.Fatalf("the store lacks position %d after 10 s", position-9)
					}
				}
				if s.requireStoredThrough(290); len(s.listChunks()) > 2*mergedChunkCount {
					t.Fatalf("the store has %d chunks", len(s.listChunks()))
				}
			})
		})
	}
}

func TestQuietShardMakesFewRequests(t *testing.T) {
	runWithShard(t, func(t *testing.T, s *testShard) {
		if count := s.countRequests(func() { time.Sleep(30 * time.Minute) }); count > 6 {
			t.Errorf("an idle shard made %d requests in 30 minutes, expected at most 6", count)
		}
		// Each replica lists, and the leader begins and completes one upload.
		if count := s.countRequests(func() { s.appendEvent("key", ""); time.Sleep(time.Minute) }); count > 6 {
			t.Errorf("one event caused %d requests, expected at most 6", count)
		}
	})
}

func TestAgeGrowsWhileTheStoreHangs(t *testing.T) {
	runWithShard(t, func(t *testing.T, s *testShard) {
		for _, bucket := range s.buckets {
			bucket.completionLatency.Store(int64(2 * time.Minute))
		}
		s.appendEvent("key", "")
		for _, minAge := range []time.Duration{59 * time.Second, 119 * time.Second, 0} {
			time.Sleep(time.Minute)
			for i, uploader := range s.uploaders {
				if age := uploader.GetStatus().Age; age < minAge || age > minAge+time.Second {
					t.Fatalf("replica %d reports the age %s, expected %s", i, age, minAge)
				}
			}
		}
	})
}

func TestErasureReachesStoredChunksAndUploadsInTransit(t *testing.T) {
	runWithShard(t, func(t *testing.T, s *testShard) {
		s.appendEvent("erased", erasedPayload)
		if time.Sleep(time.Minute); !s.hasErasedPayload() {
			t.Fatal("the event was not uploaded")
		}
		s.buckets[0].completionLatency.Store(int64(time.Minute))
		s.appendEvent("erased", erasedPayload)
		time.Sleep(5 * time.Second)
		s.history.Admin.EraseKey("erased")
		position := s.commitRecords()
		var erasures sync.WaitGroup
		for _, uploader := range s.uploaders[1:] {
			erasures.Go(func() {
				if err := uploader.EraseThrough(t.Context(), position); err != nil {
					t.Error(err)
				}
			})
		}
		erasures.Wait()
		s.requireStoredThrough(position)
		// The leader cannot delete what it has uploaded.
		s.buckets[0].latency.Store(int64(time.Minute))
		for range 20 {
			if s.hasErasedPayload() {
				t.Fatal("a chunk holds the erased payload")
			}
			time.Sleep(10 * time.Second)
		}
	})
}

func TestErasureAndRepairNeedNoOperator(t *testing.T) {
	runWithShard(t, func(t *testing.T, s *testShard) {
		for range 3 {
			s.appendEvent("erased", erasedPayload)
			time.Sleep(time.Minute)
		}
		chunks := s.listChunks()
		_ = s.observer.runRequest(t.Context(), func() error {
			delete(s.observer.objects, chunks[0].Name)
			s.observer.objects[chunks[2].Name] = []byte("damaged")
			return nil
		})
		time.Sleep(erasureInterval)
		s.requireStoredThrough(s.history.GetPosition())
		s.history.Admin.EraseKey("erased")
		position := s.commitRecords()
		if time.Sleep(erasureInterval); s.hasErasedPayload() {
			t.Fatal("a chunk holds the erased payload")
		}
		s.requireStoredThrough(position)
	})
}

func FuzzDecodeChunk(f *testing.F) {
	history := logtest.NewLog(f)
	position := history.Admin.AppendEvent("scan", "key", "payload")
	listed := chunk{first: 1, last: position, lastChainHash: history.GetChainHash(position)}
	header := chunkHeader{headProof{history.SignHead(position), history.ProveRecord(position, position).InclusionPath}, history.ID}
	f.Add(listed.formatName(), testutil.Must(encodeChunk(header, history.EncodePage(1, position))))
	f.Add(Start{Position: 64}.formatName(), []byte(chunkMagic))
	f.Fuzz(func(t *testing.T, name string, data []byte) {
		if start, isValid := parseStartName(name); isValid && start.formatName() != name {
			t.Fatalf("%q parses as %+v", name, start)
		}
		parsed, isValid := parseChunkName(name)
		if !isValid {
			parsed = listed
		}
		if content, err := decodeChunk(history.ID, parsed, data); err == nil && !content.hasChainHash(parsed.last, parsed.lastChainHash) {
			t.Fatalf("%q was accepted with another chain hash", name)
		}
	})
}

func TestTailWithoutItsPagesIsReadAfterItsChunksAreReplaced(t *testing.T) {
	runWithShard(t, func(t *testing.T, s *testShard) {
		position := s.appendEvent("key", "first")
		time.Sleep(10 * time.Second)
		tails, _, err := s.getLocation().FindTails(t.Context(), 0, nil)
		testutil.RequireNoError(t, err)
		tail := tails[0]
		for _, content := range tail.chunks {
			content.page = nil
		}
		for slices.ContainsFunc(s.listChunks(), func(listed chunk) bool { return listed.Name == tail.findChunk(position).Name }) {
			s.appendEvent("key", "later")
			time.Sleep(10 * time.Second)
		}
		testutil.RequireNoError(t, tail.ReadPage(t.Context(), position, position+9, func(page batch.Page) error {
			if page.LastChainHash != s.history.GetChainHash(position) {
				t.Errorf("the page does not end with the tail, at position %d", position)
			}
			return nil
		}))
	})
}
