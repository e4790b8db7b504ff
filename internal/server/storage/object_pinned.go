package storage

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
)

const (
	pinnedSuffix = ".pinned"
	magicPinned  = "CLPN"
	// maxPinnedRecordBytes is the soft limit of one segment's pinned records. The others are read from the store.
	maxPinnedRecordBytes = 1 << 20
)

// pinnedKinds stay local when their segment is evicted. A starting view and every proof of authority
// need some, however old, and must not depend on the object store. They hold nothing erasable.
var pinnedKinds = []entry.Kind{entry.KindGenesis, entry.KindGrant, entry.KindRevoke, entry.KindRotate, entry.KindAttest, entry.KindCheckpoint}

// pinnedRecords is the part of an evicted segment that stays local.
type pinnedRecords struct {
	records map[uint64]entry.Record
	// chainHashes has those of the records' tiles, and the one before each tile.
	chainHashes map[uint64]entry.Hash
}

// pinRecords writes the pinned records of source, if it has any.
func (l *recordLog) pinRecords(source segment) error {
	if exists, err := hasFile(l.files, source.name+pinnedSuffix); exists || err != nil {
		return err
	}
	var positions []uint64
	for _, kind := range pinnedKinds {
		found, err := l.findPositions(index.TableKind, makeKindTerm(kind), source.first, source.last, math.MaxInt)
		if err != nil {
			return err
		}
		positions = append(positions, found...)
	}
	slices.Sort(positions)
	// The stubs beside these records are not checked, since a prefix may lack their tombstones.
	var records []entry.Record
	for i, byteCount := 0, 0; i < len(positions) && byteCount < maxPinnedRecordBytes; i++ {
		err := l.scanRecords(positions[i], positions[i], func(read []Record) error {
			records = append(records, entry.Record{Position: read[0].Position, Timestamp: read[0].Timestamp, Data: slices.Clone(read[0].Data)})
			byteCount += len(read[0].Data)
			return nil
		})
		if err != nil {
			return err
		}
	}
	if len(records) == 0 {
		return nil
	}
	var payload []byte
	hashedPosition := source.first - 1
	for _, record := range records {
		tileBase := (record.Position - 1) / TileWidth * TileWidth
		from, to := max(tileBase, hashedPosition+1), min(tileBase+TileWidth, source.last)
		chainHashes, err := l.readChainHashes(from, to)
		if err != nil {
			return err
		}
		payload = binary.AppendUvarint(entry.AppendRecord(binary.AppendUvarint(payload, record.Position), record), from)
		payload = codec.AppendList(payload, chainHashes, func(buffer []byte, hash entry.Hash) []byte { return append(buffer, hash[:]...) })
		hashedPosition = to
	}
	defer l.store.objectCache.pinned.Remove(source.name)
	return replaceEnvelope(l.files, source.name+pinnedSuffix, magicPinned, payload)
}

// getPinned returns nothing if the file is missing or damaged, since the object has the same records.
func (l *recordLog) getPinned(source segment) pinnedRecords {
	pinned, isCached := l.store.objectCache.pinned.Get(source.name)
	if isCached {
		return pinned
	}
	payload, err := readEnvelope(l.files, source.name+pinnedSuffix, magicPinned)
	if err != nil {
		return pinned
	}
	pinned = pinnedRecords{map[uint64]entry.Record{}, map[uint64]entry.Hash{}}
	for reader := codec.NewReader(payload); reader.HasMore(); {
		record := entry.Record{Position: reader.ReadUvarint(), Timestamp: reader.ReadInt64(), Data: reader.ReadBytes()}
		pinned.records[record.Position] = record
		from := reader.ReadUvarint()
		for offset := range uint64(reader.ReadCount(TileWidth + 1)) {
			var chainHash entry.Hash
			reader.ReadInto(chainHash[:])
			pinned.chainHashes[from+offset] = chainHash
		}
	}
	l.store.objectCache.pinned.Add(source.name, pinned)
	return pinned
}
