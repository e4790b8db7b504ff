package rowstore

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/internal/prefetch"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowfile"
)

// SetFile makes an empty Store keep its records in file, which Clear closes. Call AttachRows next, unless file is new.
func (s *Store) SetFile(file *rowfile.File) {
	s.captureMutex.Lock()
	defer s.captureMutex.Unlock()
	s.memory.closeFile()
	s.memory.file = file
}

// GetFile returns the argument of SetFile, or nil after Clear.
func (s *Store) GetFile() *rowfile.File { return s.memory.file }

// AttachRows authenticates the records of the file's last commit, and makes them the Store's rows without
// copying them. It then calls visit with all rows, in groups, which are valid during the call.
// A row with NeedsRebuild is visited as a stub, which is staged for the next Commit. After an error, call Clear.
func (s *Store) AttachRows(ctx context.Context, visit func([]snapshot.Row)) error {
	extents, err := s.memory.file.RecoverExtents()
	if err != nil {
		return err
	}
	slices.SortFunc(extents, func(a, b rowfile.Extent) int { return cmp.Compare(a.Label, b.Label) })
	blocks, err := s.adoptExtents(extents)
	if err != nil {
		return err
	}
	if err := s.verifyBlocks(ctx, blocks); err != nil {
		return err
	}
	s.restoreSlabs(blocks)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		var fingerprints [MaxPrefetchCount]fingerprint
		return s.visitLocations(ctx, func(locations []location) error {
			for index, l := range locations {
				fingerprints[index] = s.getFingerprint(s.getRecord(l).getKeyHash())
			}
			s.captureMutex.Lock()
			defer s.captureMutex.Unlock()
			return s.linkLoadedRecords(fingerprints[:len(locations)], locations)
		})
	})
	var stubs []snapshot.Row
	group.Go(func() error {
		var rows [MaxPrefetchCount]snapshot.Row
		return s.visitLocations(ctx, func(locations []location) error {
			for index, l := range locations {
				r := s.getRecord(l)
				if r.decodeRow(&rows[index]); r.isEncrypted() {
					ConvertToStub(&rows[index])
					stubs = append(stubs, rows[index])
				}
			}
			visit(rows[:len(locations)])
			return nil
		})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	for index := range stubs {
		s.StageRow(&stubs[index], 0)
	}
	return nil
}

// attachedBlock is the range of a slab's slots that are accessible in one extent.
type attachedBlock struct {
	slab       *slab
	start, end uint32
	// holes are the unused slots, in ascending order.
	holes []uint32
}

// adoptExtents adds extents, which are sorted by label, to their slabs.
func (s *Store) adoptExtents(extents []rowfile.Extent) (blocks []attachedBlock, _ error) {
	s.captureMutex.Lock()
	defer s.captureMutex.Unlock()
	for _, extent := range extents {
		label := location(extent.Label)
		if label.getClass() < getSizeClass(headerSize) || label.getClass() >= classCount {
			return nil, rowfile.ErrUnauthentic
		}
		records, slotCount := &s.slabs[label.getClass()], uint32(1)
		switch {
		case records.slotSize != 0:
			// Only a slab's last block has slots that are not accessible.
			if len(extent.Data) != rowfile.BlockCapacity || int(label.getIndex()) != len(records.blocks) || records.recordCount != label.getIndex()*records.slotsPerBlock {
				return nil, rowfile.ErrUnauthentic
			}
			slotCount = uint32(extent.ReservedBytes) / records.slotSize
		case len(extent.Data) <= coarseLimit || extent.ReservedBytes != len(extent.Data):
			return nil, rowfile.ErrUnauthentic
		case record(extent.Data).isUnused():
			s.memory.file.FreeExtent(extent.Data)
			continue
		}
		blocks = append(blocks, attachedBlock{slab: records, start: records.recordCount, end: records.recordCount + slotCount})
		records.recordCount += slotCount
		records.setBlocks(append(records.blocks, extent.Data))
	}
	return blocks, nil
}

// verifyBlocks finds the holes of blocks, and compares the checksum of their records with the commit's.
func (s *Store) verifyBlocks(ctx context.Context, blocks []attachedBlock) error {
	file := s.memory.file
	var startedCount atomic.Int64
	checksums := make([]*rowfile.Checksum, min(runtime.GOMAXPROCS(0), len(blocks)))
	group, ctx := errgroup.WithContext(ctx)
	for worker := range checksums {
		checksums[worker] = file.NewChecksum()
		group.Go(func() (err error) {
			for index := startedCount.Add(1) - 1; index < int64(len(blocks)) && err == nil; index = startedCount.Add(1) - 1 {
				err = cmp.Or(ctx.Err(), blocks[index].scanRecords(checksums[worker]))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, checksum := range checksums {
		file.Checksum.AddChecksum(checksum)
	}
	return file.VerifyChecksum()
}

func (b *attachedBlock) scanRecords(checksum *rowfile.Checksum) error {
	const prefetchDistance = 4
	for index := b.start; index < b.end; index++ {
		// The CPU's own prefetcher stops at each page boundary.
		prefetch.RequestBytes(b.slab.getRecord(min(index+prefetchDistance, b.end-1)))
		switch r := b.slab.getRecord(index); {
		case r.isUnused():
			b.holes = append(b.holes, index)
		case r.getSize() > len(r), !checksum.AddStoredRecord(r.getChecksumInput(), r.getSealedTag()):
			return rowfile.ErrUnauthentic
		}
	}
	return nil
}

// restoreSlabs ends each slab at its last record, and sizes the index for all records.
func (s *Store) restoreSlabs(blocks []attachedBlock) {
	s.captureMutex.Lock()
	defer s.captureMutex.Unlock()
	for _, block := range blocks {
		block.slab.holes = append(block.slab.holes, block.holes...)
	}
	rowCount := 0
	for class := range s.slabs {
		records := &s.slabs[class]
		for len(records.holes) != 0 && records.holes[len(records.holes)-1] == records.recordCount-1 {
			records.recordCount = records.takeHole(len(records.holes) - 1)
		}
		if records.slotSize != 0 {
			records.releaseUnused()
		}
		rowCount += int(records.recordCount) - len(records.holes)
	}
	if capacity := rowCount / tableCount * 100 / 70; capacity > minTableCapacity {
		for index := range s.tables {
			s.changeTable(fingerprint(index)<<tagBits, func(t *table) { t.resizeSlots(capacity) })
		}
	}
}

// visitLocations follows restoreSlabs. It calls visit with all records, in prefetched groups of at most MaxPrefetchCount.
func (s *Store) visitLocations(ctx context.Context, visit func([]location) error) error {
	// prefetchedBytes covers a header, a key and the start of a state.
	const prefetchedBytes = 2 * headerSize
	locations := make([]location, 0, MaxPrefetchCount)
	var starts [MaxPrefetchCount]*byte
	for class := range s.slabs {
		records := &s.slabs[class]
		holes := records.holes
		for index := range records.recordCount {
			if len(holes) != 0 && holes[0] == index {
				holes = holes[1:]
				continue
			}
			starts[len(locations)] = &records.getRecord(index)[0]
			if locations = append(locations, newLocation(class, index)); len(locations) == MaxPrefetchCount || index == records.recordCount-1 {
				prefetch.RequestRanges(starts[:len(locations)], prefetchedBytes)
				if err := cmp.Or(ctx.Err(), visit(locations)); err != nil {
					return err
				}
				locations = locations[:0]
			}
		}
	}
	return nil
}
