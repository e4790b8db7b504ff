package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

var errOutage = errors.New("the store is down")

// memoryBucket is an objectstore.Bucket with faults.
type memoryBucket struct {
	mutex   sync.Mutex
	objects map[string][]byte
	// uploads has the content of each unfinished upload.
	uploads map[string]*bytes.Buffer
	// beforeUpload and beforeAbort, if set, run at the start of Put and AbortUploads.
	beforeUpload func()
	beforeAbort  func(prefix string)
	// intercept, if set, runs before each request and after each change. Its error fails the request.
	intercept func(operation string) error
	// delaysDeletions makes each deletion of a segment's object fail, and adds its name to delayedDeletions.
	delaysDeletions  bool
	delayedDeletions []string
	// deletionError is the result of CheckDeletion.
	deletionError error
}

func (b *memoryBucket) runRequest(operation string, request func() error) error {
	if b.intercept != nil {
		if err := b.intercept(operation); err != nil {
			return err
		}
	}
	b.mutex.Lock()
	err := request()
	b.mutex.Unlock()
	if err == nil && b.intercept != nil && (operation == "put" || operation == "delete") {
		return b.intercept("after " + operation)
	}
	return err
}

func (b *memoryBucket) Put(_ context.Context, name string, write func(io.Writer) error) error {
	if b.beforeUpload != nil {
		b.beforeUpload()
	}
	var content bytes.Buffer
	b.mutex.Lock()
	if b.uploads == nil {
		b.uploads = map[string]*bytes.Buffer{}
	}
	b.uploads[name] = &content
	b.mutex.Unlock()
	if err := write(&content); err != nil {
		return err
	}
	return b.runRequest("put", func() error { return b.completeUpload(name) })
}

// completeUpload requires b.mutex, or that no request runs.
func (b *memoryBucket) completeUpload(name string) error {
	content, exists := b.uploads[name]
	if !exists {
		return objectstore.ErrUploadAborted
	}
	b.objects[name] = content.Bytes()
	delete(b.uploads, name)
	return nil
}

func (b *memoryBucket) PutMarker(_ context.Context, name string, content []byte) error {
	return b.runRequest("put", func() error { b.objects[name] = content; return nil })
}

func (b *memoryBucket) ReadRange(_ context.Context, name string, offset, length int64) (data []byte, _ error) {
	err := b.runRequest("read", func() error {
		content, exists := b.objects[name]
		switch {
		case !exists:
			return fs.ErrNotExist
		case offset+length > int64(len(content)):
			return io.ErrUnexpectedEOF
		}
		data = bytes.Clone(content[offset : offset+length])
		return nil
	})
	return data, err
}

func (b *memoryBucket) List(_ context.Context, prefix string) (objects []objectstore.Object, _ error) {
	err := b.runRequest("list", func() error {
		for name, content := range b.objects {
			if strings.HasPrefix(name, prefix) {
				objects = append(objects, objectstore.Object{Name: name, Size: int64(len(content))})
			}
		}
		return nil
	})
	return objects, err
}

func (b *memoryBucket) Delete(_ context.Context, name string) error {
	return b.runRequest("delete", func() error {
		if b.delaysDeletions && !strings.HasSuffix(name, deletionMarkerSuffix) {
			b.delayedDeletions = append(b.delayedDeletions, name)
			return errOutage
		}
		delete(b.objects, name)
		return nil
	})
}

func (b *memoryBucket) ListUploads(_ context.Context, prefix string) ([]string, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.uploads)), func(name string) bool { return !strings.HasPrefix(name, prefix) }), nil
}

func (b *memoryBucket) AbortUploads(_ context.Context, prefix string) error {
	if b.beforeAbort != nil {
		b.beforeAbort(prefix)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	maps.DeleteFunc(b.uploads, func(name string, _ *bytes.Buffer) bool { return strings.HasPrefix(name, prefix) })
	return nil
}

func (*memoryBucket) Create(context.Context, string, []byte) error { return errors.ErrUnsupported }

func (b *memoryBucket) CheckDeletion(context.Context) error { return b.deletionError }

func newMarkedBucket() *memoryBucket {
	return &memoryBucket{objects: map[string][]byte{"country/nl": nil}}
}

func (b *memoryBucket) clone() *memoryBucket {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return &memoryBucket{objects: maps.Clone(b.objects)}
}

// listSegmentNames returns the objects of segments, in the order of their positions.
func (b *memoryBucket) listSegmentNames() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.objects)), func(name string) bool {
		return !strings.HasPrefix(name, shardsDirectory) || strings.HasSuffix(name, deletionMarkerSuffix)
	})
}

// decompressObject returns the records of an object.
func (b *memoryBucket) decompressObject(name string) []byte {
	decoder := testutil.Must(zstd.NewReader(bytes.NewReader(b.objects[name]), zstd.WithDecoderConcurrency(1)))
	defer decoder.Close()
	content, _ := io.ReadAll(decoder) // It fails at the directory.
	return content
}

// archivedReplica is a shard's storage with an Archiver that evicts all that it can.
type archivedReplica struct {
	*ShardStore
	archiver   *Archiver
	fileSystem vfs.FS
	isAway     bool
}

type archivedCopy struct{ Copy }

func (c archivedCopy) ListReferences(_ context.Context, from uint64) ([]Reference, uint64, error) {
	references, evictedPosition, err := c.Records.ListReferences(from)
	return references[:min(len(references), 2)], evictedPosition, err
}

func (c archivedCopy) FetchCheckpoint(_ context.Context, _, to uint64) ([]byte, error) {
	position, err := c.Records.FindCheckpoint(to)
	if position == 0 {
		return nil, err
	}
	return c.Records.GetCheckpoint(position)
}

// archiveFixture is the replicas of one history. The first one uploads.
type archiveFixture struct {
	*history
	t        *testing.T
	bucket   *memoryBucket
	replicas []*archivedReplica
	// segmentHeight replaces testSegmentHeight for the replicas that are opened next.
	segmentHeight uint8
	// adjustOptions, if set, changes the options of the replicas that are opened next.
	adjustOptions func(*Options)
}

func newArchiveFixture(t *testing.T, h *history, replicaCount int, position uint64) *archiveFixture {
	return newAdjustedArchiveFixture(t, h, replicaCount, position, nil)
}

func newAdjustedArchiveFixture(t *testing.T, h *history, replicaCount int, position uint64, adjustOptions func(*Options)) *archiveFixture {
	f := &archiveFixture{history: h, t: t, bucket: newMarkedBucket(), adjustOptions: adjustOptions}
	for range replicaCount {
		f.replicas = append(f.replicas, f.openReplica(vfs.NewCrashableMem(), f.bucket))
	}
	f.compactAt(position)
	return f
}

func (f *archiveFixture) openReplica(fileSystem vfs.FS, bucket *memoryBucket) *archivedReplica {
	options := newTestOptions(fileSystem)
	options.Objects, options.LocalHistoryBytes, options.SegmentHeight = bucket, 1, cmp.Or(f.segmentHeight, testSegmentHeight)
	if f.adjustOptions != nil {
		f.adjustOptions(&options)
	}
	replica := &archivedReplica{ShardStore: f.openShard(f.t, openTestStore(f.t, options)), fileSystem: fileSystem}
	f.attachArchiver(replica)
	return replica
}

func (f *archiveFixture) attachArchiver(replica *archivedReplica) {
	replica.archiver = replica.NewArchiver(ArchiveConfig{
		IsUploader: func(context.Context) bool { return replica == f.replicas[0] },
		IsLeader:   func() bool { return replica == f.replicas[0] },
		HasCaughtUp: func(context.Context) bool {
			return !slices.ContainsFunc(f.replicas, func(other *archivedReplica) bool { return other.GetPosition() > replica.GetPosition() })
		},
		SyncTombstones: func() error { return replica.Sync(replica.GetPosition(), makeApplyPoint(replica.GetPosition())) },
		ListCopies: func() (copies []ArchivedCopy) {
			for _, other := range f.listPresent() {
				if other != replica {
					copies = append(copies, archivedCopy{Copy{other.ShardStore}})
				}
			}
			return copies
		},
		GetMajority: func() int { return len(f.replicas)/2 + 1 },
		ReportLoss: func(_ context.Context, first uint64) {
			for _, other := range f.replicas {
				testutil.RequireNoError(f.t, other.RecheckObject(first))
			}
		},
		IsConfirmed: func(_ context.Context, object Object) bool {
			confirmedCount := 0
			for _, other := range f.listPresent() {
				if isConfirmed, _ := other.ConfirmObject(object); isConfirmed {
					confirmedCount++
				}
			}
			return confirmedCount > len(f.replicas)/2
		},
	})
}

func (f *archiveFixture) listPresent() []*archivedReplica {
	return slices.DeleteFunc(slices.Clone(f.replicas), func(replica *archivedReplica) bool { return replica.isAway })
}

func (f *archiveFixture) restartReplica(index int) {
	testutil.RequireNoError(f.t, f.replicas[index].store.Close())
	f.replicas[index] = f.openReplica(f.replicas[index].fileSystem, f.bucket)
}

// compactAt brings the present replicas to position, and compacts them.
func (f *archiveFixture) compactAt(position uint64) {
	f.t.Helper()
	for _, replica := range f.listPresent() {
		testutil.RequireNoError(f.t, f.syncTo(replica.ShardStore, position))
		testutil.Must(replica.Compact(f.t.Context()))
	}
}

// runArchivers gives the present replicas enough steps to finish, and returns the errors of the last ones.
func (f *archiveFixture) runArchivers() (err error) {
	for range 6 {
		err = nil
		for _, replica := range f.listPresent() {
			_, stepErr := replica.archiver.RunStep(f.t.Context())
			err = errors.Join(err, stepErr)
		}
	}
	return err
}

// checkSettled runs the archivers. Every sealed segment must then be one object without erased content, and no file.
func (f *archiveFixture) checkSettled() {
	f.t.Helper()
	testutil.RequireNoError(f.t, f.runArchivers())
	position := f.listPresent()[0].GetPosition()
	var visible, local []byte
	for _, record := range f.listVisibleRecords(position) {
		if visible = append(visible, record.Data...); (record.Position-1)>>testSegmentHeight == position>>testSegmentHeight {
			local = append(local, record.Data...)
		}
	}
	checkMarkers := func(name string, content, expected []byte) {
		for _, marker := range markerPattern.FindAll(content, -1) {
			if !bytes.Contains(expected, marker) {
				f.t.Fatalf("%s holds %s, which is erased or evicted", name, marker)
			}
		}
	}
	for _, replica := range f.listPresent() {
		if status := replica.archiver.GetStatus(); status.PendingCount > 0 || len(status.LostRanges) > 0 || !replica.archiver.HasErasedThrough(position) {
			f.t.Fatalf("the archiver has status %+v", status)
		}
		f.checkShard(f.t, replica.ShardStore)
		for name, content := range readAllFiles(replica.fileSystem, testDirectory) {
			checkMarkers(name, content, local)
		}
	}
	names := f.bucket.listSegmentNames()
	if listed := testutil.Must(f.bucket.List(f.t.Context(), shardsDirectory)); len(listed) != len(names) || uint64(len(names)) != position>>testSegmentHeight {
		f.t.Fatalf("at position %d, the store has the objects %v", position, listed)
	}
	for _, name := range names {
		content := f.bucket.decompressObject(name)
		if !bytes.Contains(content, []byte("scan")) {
			f.t.Fatalf("object %s does not decompress to events", name)
		}
		checkMarkers(name, content, visible)
	}
}

// checkReads expects the right record at each position, except that those in unavailable fail unless they are pinned.
func (f *archiveFixture) checkReads(replica *archivedReplica, unavailable Range) {
	f.t.Helper()
	for _, expected := range f.listVisibleRecords(replica.GetPosition()) {
		header, _ := entry.DecodeHeader(expected.Data)
		shouldFail := expected.Position >= unavailable.From && expected.Position <= unavailable.To && !slices.Contains(pinnedKinds, header.Kind)
		if actual, err := replica.GetRecord(expected.Position); errors.Is(err, ErrObjectStore) != shouldFail || !shouldFail && !bytes.Equal(actual.Data, expected.Data) {
			f.t.Fatalf("position %d has data %q and error %v, expected %q outside %v", expected.Position, actual.Data, err, expected.Data, unavailable)
		}
	}
}
