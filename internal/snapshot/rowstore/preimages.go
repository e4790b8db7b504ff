package rowstore

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/blockpool"
)

// preimageLog holds the captured records of one page's changed rows, outside the Go heap.
type preimageLog struct {
	// changedKeys also has the rows that were added after the capture's start.
	changedKeys map[entry.KeyHash]struct{}
	// blocks hold records without padding.
	blocks [][]byte
	// oversizeRecords are those that fit no block.
	oversizeRecords [][]byte
}

// addRecord saves old, which is nil for a new row, unless the row has changed before. It returns the saved size.
func (l *preimageLog) addRecord(keyHash entry.KeyHash, old record) int {
	if l.changedKeys == nil {
		l.changedKeys = map[entry.KeyHash]struct{}{}
	}
	keyCount := len(l.changedKeys)
	if l.changedKeys[keyHash] = struct{}{}; len(l.changedKeys) == keyCount || old == nil {
		return 0
	}
	if old = old.trimPadding(); len(old) > blockpool.BlockSize {
		l.oversizeRecords = append(l.oversizeRecords, slices.Clone(old))
		return len(old)
	}
	if len(l.blocks) == 0 || len(l.blocks[len(l.blocks)-1])+len(old) > blockpool.BlockSize {
		l.blocks = append(l.blocks, blockpool.AllocateBlock()[:0])
	}
	last := &l.blocks[len(l.blocks)-1]
	*last = append(*last, old...)
	return len(old)
}

func (l *preimageLog) freeRecords() {
	for index, block := range l.blocks {
		l.blocks[index] = block[:blockpool.BlockSize]
	}
	blockpool.FreeBlocks(l.blocks)
	for _, oversize := range l.oversizeRecords {
		clear(oversize)
	}
}

// savePreimage gives the record of keyHash, or nil if there is none, to every capture that holds its page.
func (s *Store) savePreimage(number uint32, keyHash entry.KeyHash, old record) {
	for _, capture := range s.captures {
		if log := capture.preimages[number]; log != nil && (old == nil || !s.isExpired(old.getExpiry(), capture.expiredThrough)) {
			capture.preimageBytes += log.addRecord(keyHash, old)
		}
	}
}
