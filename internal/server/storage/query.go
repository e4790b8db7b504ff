package storage

import (
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// ReadRecords returns the records from position from on in the page encoding of
// entry.AppendRecord. It stops after position to, GetPosition or an evicted segment,
// and before the page exceeds maxBytes, but returns at least one record unless from is above to.
//
// Here and in GetRecord, an event is a stub from the Append of a tombstone that
// covers it on, and cites the earliest such tombstone. They fail while LoadBacklog does.
func (s *ShardStore) ReadRecords(from, to uint64, maxBytes int) (page []byte, count int, err error) {
	page, err = useLog(s, func(log *recordLog) ([]byte, error) {
		return readWithBacklog(log, from, func() (page []byte, err error) {
			page, count, err = log.readPage(anyTombstone, from, to, maxBytes, false)
			return page, err
		})
	})
	return page, count, err
}

// ReadRecordsAsOf is ReadRecords for another replica, which checks the stubs and applies the tombstones itself. It ignores
// those that are not loaded, and the uncompacted ones above lastTombstone.
func (s *ShardStore) ReadRecordsAsOf(lastTombstone, from, to uint64, maxBytes int) (page []byte, count int, err error) {
	page, err = useLog(s, func(log *recordLog) (page []byte, err error) {
		page, count, err = log.readPage(lastTombstone, from, to, maxBytes, true)
		return page, err
	})
	return page, count, err
}

// GetRecord returns the record at position.
func (s *ShardStore) GetRecord(position uint64) (entry.Record, error) {
	return useLog(s, func(log *recordLog) (entry.Record, error) {
		return readWithBacklog(log, position, func() (entry.Record, error) { return log.getRecord(position) })
	})
}

// GetRecords returns the records at a prefix of positions, which is fastest if
// they ascend. It stops after the record with which their data reaches maxBytes, or earlier if they are evicted.
func (s *ShardStore) GetRecords(positions []uint64, maxBytes int) ([]entry.Record, error) {
	if len(positions) == 0 {
		return nil, nil
	}
	return useLog(s, func(log *recordLog) ([]entry.Record, error) {
		return readWithBacklog(log, slices.Min(positions), func() ([]entry.Record, error) { return log.fetchRecords(positions, maxBytes) })
	})
}

func (l *recordLog) fetchRecords(positions []uint64, maxBytes int) ([]entry.Record, error) {
	positions, err := l.prefetchRecords(positions)
	if err != nil {
		return nil, err
	}
	return l.getRecords(positions, maxBytes)
}

// GetChainHash returns the chain hash at position, from GetFirstPosition-1 on. At position 0 it is the shard ID.
func (s *ShardStore) GetChainHash(position uint64) (entry.Hash, error) {
	return useLog(s, func(log *recordLog) (entry.Hash, error) { return log.getChainHash(position) })
}

// ReadChainHashes returns the chain hashes of the positions from to to.
func (s *ShardStore) ReadChainHashes(from, to uint64) ([]entry.Hash, error) {
	return useLog(s, func(log *recordLog) ([]entry.Hash, error) { return log.readChainHashes(from, to) })
}

func useTree[Result any](s *ShardStore, size uint64, operation func(read proof.SubtreeReader) (Result, error)) (Result, error) {
	return useLog(s, func(log *recordLog) (result Result, err error) {
		if err := log.prepareTree(size); err != nil {
			return result, err
		}
		return operation(log.readSubtree)
	})
}

// GetRoot returns the root of the Merkle tree over the first size positions.
func (s *ShardStore) GetRoot(size uint64) (entry.Hash, error) {
	return useTree(s, size, func(read proof.SubtreeReader) (entry.Hash, error) { return proof.ComputeRoot(size, read) })
}

// GetStart returns the stored Start at position, which must not be 0. Its frontier is extended by
// its chain hash, so a root that matches a signed head vouches for both.
func (s *ShardStore) GetStart(position uint64) (Start, error) {
	chainHash, err := s.GetChainHash(position)
	if err != nil {
		return Start{}, err
	}
	return useTree(s, position, func(read proof.SubtreeReader) (Start, error) {
		frontier, err := proof.ReadFrontier(position-1, read)
		frontier.Append(chainHash)
		return Start{Position: position, ChainHash: chainHash, Frontier: frontier}, err
	})
}

// ProveConsistency returns the path for proof.CheckConsistency.
func (s *ShardStore) ProveConsistency(oldSize, newSize uint64) ([]entry.Hash, error) {
	return useTree(s, newSize, func(read proof.SubtreeReader) ([]entry.Hash, error) {
		return proof.ProveConsistency(oldSize, newSize, read)
	})
}

// ReadTile returns the first width hashes of a C2SP tile. Level 0 holds leaf hashes.
func (s *ShardStore) ReadTile(level int, tileIndex uint64, width int) ([]entry.Hash, error) {
	return useLog(s, func(log *recordLog) ([]entry.Hash, error) { return log.readTile(level, tileIndex, width) })
}

// FindSequence returns the position of the accepted entry with a sequence number,
// or 0. It returns ErrNotStored if the entry could be below GetFirstPosition.
//
// Like every Find method, it covers all appended records, so it waits while a
// lost index is rebuilt.
func (s *ShardStore) FindSequence(grant uint64, stream uint8, sequence uint64) (uint64, error) {
	return useLog(s, func(log *recordLog) (uint64, error) {
		position, err := log.findSequence(grant, stream, sequence)
		return position, log.checkSequenceResult(position, err, grant, stream, sequence)
	})
}

func (f *logFiles) checkSequenceResult(position uint64, err error, grant uint64, stream uint8, sequence uint64) error {
	if err == nil && position == 0 && grant < f.base {
		return fmt.Errorf("sequence %d of grant %d, stream %d may precede position %d: %w", sequence, grant, stream, f.base+1, ErrNotStored)
	}
	return err
}

// FindKey returns the first limit positions in [from, to] of accepted entries
// with an event or a tombstone target that has keyHash.
func (s *ShardStore) FindKey(keyHash entry.KeyHash, from, to uint64, limit int) ([]uint64, error) {
	return useLog(s, func(log *recordLog) ([]uint64, error) {
		return log.findCompletePositions(index.TableKey, makeKeyTerm(keyHash), from, to, limit)
	})
}

// FindKind returns the first limit positions in [from, to] of accepted entries of
// a kind other than entry.KindEvents.
func (s *ShardStore) FindKind(kind entry.Kind, from, to uint64, limit int) ([]uint64, error) {
	return useLog(s, func(log *recordLog) ([]uint64, error) {
		return log.findCompletePositions(index.TableKind, makeKindTerm(kind), from, to, limit)
	})
}

// FindCheckpoint returns the position of the last checkpoint up to maxPosition, or 0. It returns
// ErrNotStored if that could be below GetFirstPosition.
func (s *ShardStore) FindCheckpoint(maxPosition uint64) (uint64, error) {
	return useLog(s, func(log *recordLog) (uint64, error) { return log.findLastCheckpoint(maxPosition) })
}

// ListCheckpoints returns the first limit positions of checkpoints in [from, to], from GetFirstPosition on.
func (s *ShardStore) ListCheckpoints(from, to uint64, limit int) ([]uint64, error) {
	return useLog(s, func(log *recordLog) ([]uint64, error) {
		return log.findPositions(index.TableKind, makeKindTerm(entry.KindCheckpoint), from, to, limit)
	})
}
