package viewsource

import (
	"encoding/binary"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/blockpool"
)

const (
	// recordOverheadBytes bounds the encoding of a record without its Data and its events' hashes.
	recordOverheadBytes = 8 + len(entry.Hash{}) + 3*binary.MaxVarintLen64
	eventHashBytes      = len(entry.KeyHash{}) + len(entry.Hash{})
)

// verdict holds the fields of a record that many records share.
type verdict struct {
	subject  string
	issuers  []entry.Issuer
	rejected *entry.Error

	lacksHoldPermission bool
}

// verdictKey identifies a verdict. A grant's position determines its issuers.
type verdictKey struct {
	grant    uint64
	subject  string
	rejected *entry.Error

	lacksHoldPermission bool
}

// recordBlock holds consecutive records.
type recordBlock struct {
	data []byte
	// isPooled is false for the block of a record that exceeds blockpool.BlockSize.
	isPooled    bool
	recordCount int
	// verdicts is what the records' indexes refer to.
	verdicts []verdict
}

func (b *recordBlock) freeData() {
	if b.isPooled {
		blockpool.FreeBlocks([][]byte{b.data[:blockpool.BlockSize]})
	} else {
		clear(b.data)
	}
}

// recordBuffer is a queue of verified records, without their State. It keeps them outside the Go heap,
// which would grow by three times their size.
type recordBuffer struct {
	blocks         []*recordBlock
	byteCount      int
	verdicts       []verdict
	verdictIndexes map[verdictKey]int
}

func (b *recordBuffer) appendRecords(records []client.Record) {
	for index := range records {
		record := &records[index]
		block := b.reserveBytes(recordOverheadBytes + len(record.Data) + eventHashBytes*len(record.Entry.Events))
		data := binary.BigEndian.AppendUint64(binary.AppendUvarint(block.data, record.Position), uint64(record.Timestamp))
		data = binary.AppendUvarint(append(data, record.ChainHash[:]...), uint64(b.getVerdictIndex(record)))
		data = codec.AppendBytes(data, record.Data)
		for index := 0; record.Rejected == nil && index < len(record.Entry.Events); index++ {
			event := &record.Entry.Events[index]
			data = append(append(data, event.KeyHash[:]...), event.Commitment[:]...)
		}
		b.byteCount += len(data) - len(block.data)
		block.data, block.recordCount, block.verdicts = data, block.recordCount+1, b.verdicts
	}
}

// reserveBytes returns the last block, after adding one if it has no room for size bytes.
func (b *recordBuffer) reserveBytes(size int) *recordBlock {
	if count := len(b.blocks); count != 0 && cap(b.blocks[count-1].data)-len(b.blocks[count-1].data) >= size {
		return b.blocks[count-1]
	}
	block := &recordBlock{isPooled: size <= blockpool.BlockSize}
	if block.isPooled {
		block.data = blockpool.AllocateBlock()[:0]
	} else {
		block.data = make([]byte, 0, size)
	}
	b.blocks = append(b.blocks, block)
	return block
}

func (b *recordBuffer) getVerdictIndex(record *client.Record) int {
	key := verdictKey{record.Entry.Grant, record.Subject, record.Rejected, record.LacksHoldPermission}
	index, exists := b.verdictIndexes[key]
	if !exists {
		if b.verdictIndexes == nil {
			b.verdictIndexes = map[verdictKey]int{}
		}
		index, b.verdicts = len(b.verdicts), append(b.verdicts, verdict{record.Subject, record.Issuers, record.Rejected, record.LacksHoldPermission})
		b.verdictIndexes[key] = index
	}
	return index
}

// takeBlock removes the first block, or returns nil.
func (b *recordBuffer) takeBlock() *recordBlock {
	if len(b.blocks) == 0 {
		return nil
	}
	block := b.blocks[0]
	b.blocks[0], b.blocks, b.byteCount = nil, b.blocks[1:], b.byteCount-len(block.data)
	if len(b.blocks) == 0 {
		*b = recordBuffer{}
	}
	return block
}

// recordDecoder owns the block that it decoded last, which the records alias.
type recordDecoder struct {
	block   *recordBlock
	records []client.Record
	entries []entry.Entry
}

func (d *recordDecoder) freeBlock() {
	if d.block != nil {
		d.block.freeData()
		d.block = nil
	}
}

// decodeBlock returns records that are valid until freeBlock. The Entry of a rejected one is zero.
func (d *recordDecoder) decodeBlock(block *recordBlock) []client.Record {
	d.block = block
	d.records = slices.Grow(d.records[:0], block.recordCount)[:block.recordCount]
	d.entries = slices.Grow(d.entries[:0], block.recordCount)[:block.recordCount]
	reader := codec.NewReader(block.data)
	for index := range d.records {
		record, decoded := &d.records[index], &d.entries[index]
		*record = client.Record{Record: entry.Record{Position: reader.ReadUvarint(), Timestamp: reader.ReadInt64()}, Entry: decoded}
		reader.ReadInto(record.ChainHash[:])
		shared := &block.verdicts[reader.ReadUvarint()]
		record.Subject, record.Issuers, record.Rejected, record.Data = shared.subject, shared.issuers, shared.rejected, reader.ReadBytes()
		record.LacksHoldPermission = shared.lacksHoldPermission
		if record.Rejected != nil {
			*decoded = entry.Entry{}
		} else if err := entry.DecodeInto(decoded, record.Data); err != nil {
			panic("viewsource: an accepted record does not decode: " + err.Error())
		}
		for index := range decoded.Events {
			reader.ReadInto(decoded.Events[index].KeyHash[:])
			reader.ReadInto(decoded.Events[index].Commitment[:])
		}
	}
	return d.records
}
