package savedstate

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/prefetch"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// A bucket's file is a sequence of frames: the length of the versions, the versions, and a tag of
// those bytes together with the previous frame's tag.
const (
	lengthSize = 4
	tagSize    = 12 + 16 // with the nonce

	// FrameSize is the size from which Versions should be appended.
	FrameSize = 256 << 10
	// minWasteBytes keeps small buckets from being rewritten at every commit.
	minWasteBytes = 16 << 10
	// maxWorkerCount bounds the buckets in memory. More goroutines would wait for the row store's lock.
	maxWorkerCount = 8
)

// bucket is a part of the manifest. An empty one has no file.
type bucket struct {
	FileID [16]byte
	// CompactedSize is the Size after the last rewrite, or at the first commit.
	Size, CompactedSize int64
	LastTag             [tagSize]byte
}

func (b *bucket) getFileName() string { return hex.EncodeToString(b.FileID[:]) }

// isWasteful allows two to three times the compacted size, so that buckets become due in turn.
func (b *bucket) isWasteful(index int) bool {
	return b.Size > 2*b.CompactedSize+b.CompactedSize*int64(index)/MaxBucketCount+minWasteBytes
}

var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Append adds one frame to a bucket, to which all of versions belong. Calls for different buckets may be concurrent.
func (s *Store) Append(bucketIndex int, versions Versions) (err error) {
	if len(versions) == 0 {
		return nil
	}
	defer s.Yield()
	b := &s.Buckets[bucketIndex]
	flags := os.O_WRONLY
	if b.Size == 0 {
		rand.Read(b.FileID[:])
		if err := os.MkdirAll(s.directory, 0o700); err != nil {
			return err
		}
		flags |= os.O_CREATE
	}
	authenticator, err := s.newAuthenticator(b.getFileName())
	if err != nil {
		return err
	}
	buffer := frameBuffers.Get().(*[]byte)
	frame := binary.BigEndian.AppendUint32(append((*buffer)[:0], b.LastTag[:]...), uint32(len(versions)))
	frame = appendTag(authenticator, append(frame, versions...))
	*buffer = frame
	defer frameBuffers.Put(buffer)
	file, err := os.OpenFile(filepath.Join(s.directory, b.getFileName()), flags, 0o600)
	if err != nil {
		return err
	}
	writtenCount, err := file.WriteAt(frame[tagSize:], b.Size)
	s.WrittenBytes.Add(int64(writtenCount))
	b.Size, b.LastTag = b.Size+int64(writtenCount), [tagSize]byte(frame[len(frame)-tagSize:])
	return errors.Join(err, file.Close())
}

// bucketContent is an authenticated bucket in memory.
type bucketContent struct {
	data []byte
	// versions has the last version of each key hash, and indexes its index there.
	versions []version
	indexes  map[entry.KeyHash]int
	// output is the memory of a rewrite's frames.
	output Versions
}

func (c *bucketContent) addVersions(versions Versions) {
	for added := range versions.listVersions() {
		if index, exists := c.indexes[added.getKeyHash()]; exists {
			c.versions[index] = added
		} else {
			c.indexes[added.getKeyHash()], c.versions = len(c.versions), append(c.versions, added)
		}
	}
}

// readBucket overwrites content.
func (s *Store) readBucket(index int, content *bucketContent) error {
	b := &s.Buckets[index]
	if content.versions = content.versions[:0]; b.Size == 0 {
		return nil
	}
	if clear(content.indexes); content.indexes == nil {
		content.indexes = map[entry.KeyHash]int{}
	}
	authenticator, err := s.newAuthenticator(b.getFileName())
	if err != nil {
		return err
	}
	file, err := os.Open(filepath.Join(s.directory, b.getFileName()))
	if err != nil {
		return err
	}
	defer file.Close()
	// The first tagSize bytes stay zero, as the tag before the first frame.
	content.data = slices.Grow(content.data[:0], tagSize+int(b.Size))[:tagSize+b.Size]
	for rest := content.data; len(rest) > tagSize; s.Yield() {
		frame, err := readFrame(file, rest)
		if err == nil && (!isAuthentic(authenticator, frame) || len(frame) == len(rest) && [tagSize]byte(frame[len(frame)-tagSize:]) != b.LastTag) {
			err = ErrUnauthentic
		}
		if err != nil {
			return fmt.Errorf("file %s: %w", file.Name(), err)
		}
		content.addVersions(frame[tagSize+lengthSize : len(frame)-tagSize])
		rest = rest[len(frame)-tagSize:]
	}
	return nil
}

// readFrame reads a frame behind the tag at the start of buffer, and returns both.
func readFrame(file io.Reader, buffer []byte) ([]byte, error) {
	const versionsOffset = tagSize + lengthSize
	if len(buffer) < versionsOffset {
		return nil, ErrUnauthentic
	}
	if _, err := io.ReadFull(file, buffer[tagSize:versionsOffset]); err != nil {
		return nil, err
	}
	end := versionsOffset + int64(binary.BigEndian.Uint32(buffer[tagSize:])) + tagSize
	if end > int64(len(buffer)) {
		return nil, ErrUnauthentic
	}
	_, err := io.ReadFull(file, buffer[versionsOffset:end])
	return buffer[:end], err
}

// rewriteBucket moves the bucket's current rows to a new file.
func (s *Store) rewriteBucket(index int) error {
	if err := s.readBucket(index, &s.content); err != nil {
		return err
	}
	s.Buckets[index] = bucket{}
	versions := s.content.output[:0]
	for _, kept := range s.content.versions {
		if !kept.isDeletion() {
			versions = append(versions, kept...)
		}
		if len(versions) >= FrameSize {
			if err := s.Append(index, versions); err != nil {
				return err
			}
			versions = versions[:0]
		}
	}
	s.content.output = versions
	return s.Append(index, versions)
}

// LoadRows follows Open. It calls load, from several goroutines, with rows and the page of each.
// They are valid during the call.
func (s *Store) LoadRows(ctx context.Context, load func(rows []snapshot.Row, pages []uint32) error) error {
	const rowsPerCall, prefetchDistance = 128, 8
	return s.VisitBuckets(GetWorkerCount(), func() func(int) error {
		var content bucketContent
		rows, pages := make([]snapshot.Row, rowsPerCall), make([]uint32, rowsPerCall)
		return func(bucketIndex int) error {
			if err := errors.Join(ctx.Err(), s.readBucket(bucketIndex, &content)); err != nil {
				return err
			}
			for versions := range slices.Chunk(slices.DeleteFunc(content.versions, version.isDeletion), rowsPerCall) {
				for index, stored := range versions {
					// A bucket is larger than the CPU's cache.
					prefetch.RequestBytes(versions[min(index+prefetchDistance, len(versions)-1)][deletionSize:][:1])
					pages[index] = stored.decodeRow(&rows[index])
				}
				if err := load(rows[:len(versions)], pages[:len(versions)]); err != nil {
					return err
				}
			}
			return nil
		}
	})
}

// GetWorkerCount returns the number of goroutines for a load, or a save, that nothing else runs beside.
func GetWorkerCount() int { return min(runtime.GOMAXPROCS(0), maxWorkerCount) }

// VisitBuckets visits each bucket on one of at most workerCount goroutines, until a visit fails.
// Each goroutine gets its function from newVisitor, so that it can reuse memory.
func (s *Store) VisitBuckets(workerCount int, newVisitor func() func(bucketIndex int) error) error {
	var startedCount atomic.Int64
	var group errgroup.Group
	for range min(workerCount, int(s.BucketCount)) {
		group.Go(func() error {
			for visit := newVisitor(); ; {
				index := int(startedCount.Add(1)) - 1
				if index >= int(s.BucketCount) {
					return nil
				}
				if err := visit(index); err != nil {
					startedCount.Store(MaxBucketCount)
					return err
				}
			}
		})
	}
	return group.Wait()
}
