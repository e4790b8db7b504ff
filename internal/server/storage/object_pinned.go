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
)

const (
	// pinnedSuffix is that of a directory with one file for each tile of the segment that has pinned records.
	pinnedSuffix = ".pinned"
	magicPinned  = "CLPN"
)

// pinnedKinds stay local when their segment is evicted. A starting view and every proof of authority
// need some, however old, and must not depend on the object store. They hold nothing erasable.
var pinnedKinds = []entry.Kind{entry.KindGenesis, entry.KindGrant, entry.KindRevoke, entry.KindRevokeKey, entry.KindRotate, entry.KindAttest, entry.KindCheckpoint, entry.KindSplit, entry.KindInherit, entry.KindEpoch}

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

// pinRecords writes the pinned records of source that are not written yet.
func (l *recordLog) pinRecords(source segment) error {
	positionsByTile := map[uint64][]uint64{}
	for _, kind := range pinnedKinds {
		found, err := l.findPositions(index.TableKind, makeKindTerm(kind), source.first, source.last, math.MaxInt)
		if err != nil {
			return err
		}
		for _, position := range found {
			positionsByTile[(position-1)/TileWidth] = append(positionsByTile[(position-1)/TileWidth], position)
		}
	}
	for _, tile := range slices.Sorted(maps.Keys(positionsByTile)) {
		if err := l.pinTile(Range{max(tile*TileWidth, source.first), min((tile+1)*TileWidth, source.last)}, positionsByTile[tile]); err != nil {
			return err
		}
	}
	return nil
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
