package subscriber

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/blockpool"
)

// backlogStore keeps compressed records outside the Go heap, which would grow by twice their decoded size. The first
// touch of that memory slows a consumer that is already behind. See journal/decisions/view-cost.md. The zero value is empty.
type backlogStore struct {
	mutex sync.Mutex
	// current has unused, and is nil if that is empty.
	current *backlogBlock
	unused  []byte
}

// backlogBlock is the handle of a block. It is reused once all its parts are taken. If one is dropped
// instead, the garbage collector frees the block with its handle.
type backlogBlock struct {
	data []byte
	// referenceCount counts the parts, and the backlogStore that fills the block.
	referenceCount atomic.Int32
}

var backlogBlocks = sync.Pool{New: func() any {
	block := &backlogBlock{data: blockpool.AllocateBlock()}
	runtime.AddCleanup(block, blockpool.FreeBlocks, [][]byte{block.data})
	return block
}}

func (b *backlogBlock) releaseReference() {
	if b.referenceCount.Add(-1) == 0 {
		backlogBlocks.Put(b)
	}
}

// storedRecords is the concatenation of its parts.
type storedRecords struct {
	parts        []storedPart
	decodedBytes int
}

type storedPart struct {
	block *backlogBlock
	data  []byte
}

// storeRecords copies compressed, a block of package code.
func (s *backlogStore) storeRecords(compressed []byte, decodedBytes int) *storedRecords {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored := &storedRecords{decodedBytes: decodedBytes}
	for len(compressed) > 0 {
		if s.current == nil {
			s.current = backlogBlocks.Get().(*backlogBlock)
			s.current.referenceCount.Store(1)
			s.unused = s.current.data
		}
		count := copy(s.unused, compressed)
		s.current.referenceCount.Add(1)
		stored.parts = append(stored.parts, storedPart{s.current, s.unused[:count:count]})
		if compressed, s.unused = compressed[count:], s.unused[count:]; len(s.unused) == 0 {
			s.current.releaseReference()
			s.current = nil
		}
	}
	return stored
}

var joinBuffers = sync.Pool{New: func() any { return new([]byte) }}

// takeRecords empties s. It returns nil if the records do not decode.
func (s *storedRecords) takeRecords() []byte {
	joined := joinBuffers.Get().(*[]byte)
	defer joinBuffers.Put(joined)
	*joined = (*joined)[:0]
	for _, part := range s.parts {
		*joined = append(*joined, part.data...)
		part.block.releaseReference()
	}
	s.parts = nil
	records, _ := code.DecodeBlock(*joined) // The caller's verification reports the error.
	return records
}
