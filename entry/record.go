package entry

import (
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/prefetch"
)

const prefetchDistanceBytes = 8 << 10

// Record is an encoded entry with the position and timestamp that its shard assigned.
type Record struct {
	Position uint64 `json:"position"`
	// Timestamp is in Unix microseconds.
	Timestamp int64  `json:"timestamp"`
	Data      []byte `json:"data"`
}

// AppendRecord appends record in the page encoding: an 8-byte timestamp and the length-prefixed
// data. A page is a concatenation of consecutive records, so positions are not encoded.
func AppendRecord(buffer []byte, record Record) []byte {
	return codec.AppendBytes(binary.BigEndian.AppendUint64(buffer, uint64(record.Timestamp)), record.Data)
}

// SkipRecords returns the part of page after its first count records.
func SkipRecords(page []byte, count int) ([]byte, error) {
	reader := codec.NewReader(page)
	for ; count > 0 && reader.HasMore(); count-- {
		reader.ReadInt64()
		reader.ReadBytes()
	}
	if !reader.HasMore() {
		return nil, Errorf(CodeMalformedFrame, "page of %d bytes has no record after the skipped ones", len(page))
	}
	return page[reader.GetOffset():], nil
}

// DecodeRecords splits a page whose first record is at firstPosition. The records alias page.
func DecodeRecords(firstPosition uint64, page []byte) ([]Record, error) {
	count := 0
	reader := codec.NewReader(page)
	for prefetchedBytes := 0; reader.HasMore(); count++ {
		// Each length locates the next one, so without this the cache misses would not overlap.
		for end := min(reader.GetOffset()+prefetchDistanceBytes, len(page)); prefetchedBytes < end; prefetchedBytes += prefetch.MaxBytes {
			prefetch.RequestBytes(page[prefetchedBytes:])
		}
		reader.ReadInt64()
		reader.ReadBytes()
	}
	if err := reader.Finish(); err != nil {
		return nil, Errorf(CodeMalformedFrame, "page from position %d does not decode: %v", firstPosition, err)
	}
	records := make([]Record, count)
	reader = codec.NewReader(page)
	for i := range records {
		records[i] = Record{Position: firstPosition + uint64(i), Timestamp: reader.ReadInt64(), Data: reader.ReadBytes()}
	}
	return records, nil
}
