package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"path"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
)

const (
	// pinnedSuffix is that of a directory with one file for each tile of the segment that has pinned records.
	pinnedSuffix = ".pinned"
	magicPinned  = "CLPN"
)

// pinnedKinds stay local when their segment is evicted. A starting view and every proof of authority
// need some, however old, and must not depend on the object store. They hold nothing erasable.
var pinnedKinds = []entry.Kind{entry.KindGenesis, entry.KindGrant, entry.KindRevoke, entry.KindRevokeKey, entry.KindRotate, entry.KindAttest, entry.KindCheckpoint, entry.KindSplit, entry.KindInherit, entry.KindEpoch, entry.KindBackfill, entry.KindHoldRule}

// pinnedRecords is the part of an evicted tile that stays local.
type pinnedRecords struct {
	records map[uint64]entry.Record
	// chainHashes has those of the tile, and the one before it in the same segment.
	chainHashes map[uint64]entry.Hash
}

// getPinnedName returns the file of the pinned records in the tile of position.
func (f *logFiles) getPinnedName(position uint64) string {
	return fmt.Sprintf("%s%s/%016d", f.getSegment(position).name, pinnedSuffix, (position-1)/TileWidth)
}

// pinRecords writes the pinned records of source that are not written yet. A start from an old checkpoint
// needs the store anyway, so where the index is in stored runs, a tile with only checkpoints and attestations
// keeps no file: the index has those records, without the chain hashes for their proofs.
func (l *recordLog) pinRecords(source segment) error {
	positionsByTile, needsFile := map[uint64][]uint64{}, map[uint64]bool{}
	isOld := source.last <= l.index.GetStoredPosition()
	for _, kind := range pinnedKinds {
		found, err := l.findPositions(index.TableKind, makeKindTerm(kind), source.first, source.last, math.MaxInt)
		if err != nil {
			return err
		}
		for _, position := range found {
			positionsByTile[(position-1)/TileWidth] = append(positionsByTile[(position-1)/TileWidth], position)
			if !isOld || kind != entry.KindCheckpoint && kind != entry.KindAttest {
				needsFile[(position-1)/TileWidth] = true
			}
		}
	}
	for _, tile := range slices.Sorted(maps.Keys(positionsByTile)) {
		var err error
		if needsFile[tile] {
			err = l.pinTile(Range{max(tile*TileWidth, source.first), min((tile+1)*TileWidth, source.last)}, positionsByTile[tile])
		} else {
			err = offloader{l}.pinInIndex(positionsByTile[tile])
		}
		if err != nil {
			return err
		}
	}
	if len(positionsByTile) > 0 && len(needsFile) == 0 {
		return l.files.RemoveAll(source.name + pinnedSuffix)
	}
	return nil
}

// pinInIndex moves the records at positions, which are in one tile, to the index.
func (o offloader) pinInIndex(positions []uint64) error {
	for _, position := range positions {
		if o.log.index.GetRecord(position) != nil {
			continue
		}
		var encoded []byte
		err := o.log.scanRecords(position, position, func(read []Record) error {
			encoded = entry.AppendRecord(slices.Clone(read[0].ChainHash[:]), read[0].Record)
			return nil
		})
		if err == nil {
			err = o.log.index.PutRecord(position, encoded)
		}
		if err != nil {
			return err
		}
	}
	name := o.log.getPinnedName(positions[0])
	defer o.log.store.objectCache.pinned.Remove(name)
	return o.log.files.RemoveAll(name)
}

// findInIndex returns the record that pinInIndex has moved, or nil.
func (o offloader) findInIndex(position uint64) []sealed.Record {
	if position > o.log.index.GetStoredPosition() {
		return nil
	}
	encoded := o.log.index.GetRecord(position)
	if encoded == nil {
		return nil
	}
	var record sealed.Record
	reader := codec.NewReader(encoded)
	reader.ReadInto(record.ChainHash[:])
	record.Record = entry.Record{Position: position, Timestamp: reader.ReadInt64(), Data: reader.ReadBytes()}
	return []sealed.Record{record}
}

// pinTile writes the records at positions, which are in one tile, with the chain hashes of hashed.
func (l *recordLog) pinTile(hashed Range, positions []uint64) error {
	name := l.getPinnedName(positions[0])
	if _, err := readEnvelope(l.files, name, magicPinned); !isDamage(err) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	chainHashes, err := l.readChainHashes(hashed.From, hashed.To)
	payload := codec.AppendList(binary.AppendUvarint(nil, hashed.From), chainHashes, func(buffer []byte, hash entry.Hash) []byte { return append(buffer, hash[:]...) })
	// The stubs beside these records are not checked, since a prefix may lack their tombstones.
	for i := 0; i < len(positions) && err == nil; i++ {
		err = l.scanRecords(positions[i], positions[i], func(read []Record) error {
			payload = entry.AppendRecord(binary.AppendUvarint(payload, positions[i]), read[0].Record)
			return nil
		})
	}
	if err == nil {
		err = createDirectory(l.files, path.Dir(name))
	}
	if err != nil {
		return err
	}
	defer l.store.objectCache.pinned.Remove(name)
	return replaceEnvelope(l.files, name, magicPinned, payload)
}

// getPinned returns the pinned records of the tile of position. It returns nothing if the file is missing
// or damaged, since the object has the same records.
func (l *recordLog) getPinned(position uint64) pinnedRecords {
	name := l.getPinnedName(position)
	pinned, isCached := l.store.objectCache.pinned.Get(name)
	if isCached {
		return pinned
	}
	payload, err := readEnvelope(l.files, name, magicPinned)
	if err != nil {
		return pinned
	}
	pinned = pinnedRecords{map[uint64]entry.Record{}, map[uint64]entry.Hash{}}
	reader := codec.NewReader(payload)
	from := reader.ReadUvarint()
	for offset := range uint64(reader.ReadCount(TileWidth + 1)) {
		var chainHash entry.Hash
		reader.ReadInto(chainHash[:])
		pinned.chainHashes[from+offset] = chainHash
	}
	for reader.HasMore() {
		record := entry.Record{Position: reader.ReadUvarint(), Timestamp: reader.ReadInt64(), Data: reader.ReadBytes()}
		pinned.records[record.Position] = record
	}
	l.store.objectCache.pinned.Add(name, pinned)
	return pinned
}
