package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// newRows returns rows whose events lie at positions 10 to 20.
func newRows(rowCount, stateSize int) []Row {
	rows := make([]Row, rowCount)
	for index := range rows {
		rows[index] = Row{
			KeyHash: entry.KeyHash{byte(index >> 8), byte(index), 15: 7}, FirstPosition: 10, LastPosition: 20, Expiry: 99,
			HistoryHash: entry.Hash{byte(index)}, Salt: [16]byte{0xee, 0xdd, 0xcc, byte(index)}, SkippedCount: 1,
			Key: fmt.Appendf(nil, "key-%d.", index), State: fmt.Appendf(make([]byte, stateSize), "state-%d.", index),
		}
	}
	return rows
}

func newErasures(tombstonePosition uint64, keyHash entry.KeyHash, eventPosition uint64) *Erasures {
	var erasures Erasures
	erasures.AddTombstone(tombstonePosition, &entry.Tombstone{Targets: []entry.Target{{KeyHash: keyHash, Position: eventPosition}}})
	return &erasures
}

func newManifest() *Manifest {
	return &Manifest{
		ShardID: entry.Hash{1}, Checkpoint: 21, VerifierStateHash: entry.Hash{2}, ViewName: "custody", ViewVersion: 3, EventCount: 11,
		Chunks: []ChunkReference{{Page: 0, RowCount: 3, Hash: NewChunk(newRows(3, 0)).Hash}, {Page: 4, RowCount: 1, Hash: entry.Hash{3}}},
	}
}

func TestFormatIsFrozen(t *testing.T) {
	const expected = "09c15b177c5968eb6c1ea5837e7e858a1c5e2e95d561a8d842f5fcbbf3d47e15"
	if actual := fmt.Sprintf("%x", [32]byte(HashManifest(newManifest().Encode()))); actual != expected {
		t.Errorf("manifest hash = %s, expected %s", actual, expected)
	}
}

func TestStubbingRemovesContentAndKeepsChunkHash(t *testing.T) {
	rows := newRows(3, 0)
	original := NewChunk(rows)
	stubbed, newStubCount, err := StubChunk(original.Encode(), newErasures(30, rows[1].KeyHash, 0))
	if err != nil || newStubCount != 1 {
		t.Fatalf("StubChunk = %d stubs, %v; expected 1", newStubCount, err)
	}
	for _, content := range [][]byte{rows[1].Key, rows[1].State, rows[1].Salt[:]} {
		if !bytes.Contains(original.Encode(), content) || bytes.Contains(stubbed, content) {
			t.Errorf("content %q must be in the original chunk only", content)
		}
	}
	decoded, err := DecodeChunk(stubbed)
	if err != nil {
		t.Fatal(err)
	}
	if decoded.Hash != original.Hash || decoded.StubCount != 1 || decoded.Rows[1].ErasedBy != 30 {
		t.Errorf("stubbed chunk = %+v, expected hash %x and one stub that cites 30", decoded, original.Hash)
	}
	if !reflect.DeepEqual(decoded.Rows[0], rows[0]) || !reflect.DeepEqual(decoded.Rows[2], rows[2]) {
		t.Errorf("neighboring rows changed: %+v", decoded.Rows)
	}
}

func TestOnlyMatchingTargetsStubRow(t *testing.T) {
	rows := newRows(3, 0)
	data := NewChunk(rows).Encode()
	filter, err := ReadKeyFilter(bytes.NewReader(data[:chunkHeaderSize+3*keyHashSize]))
	if err != nil {
		t.Fatal(err)
	}
	samePrefix := rows[1].KeyHash
	samePrefix[15]++
	for name, test := range map[string]struct {
		erasures          *Erasures
		expectedStubCount int
		expectedMayMatch  bool
	}{
		"event of the row":            {newErasures(30, rows[1].KeyHash, 10), 1, true},
		"key erased before its reuse": {newErasures(5, rows[1].KeyHash, 0), 0, true},
		"tombstone already applied":   {newErasures(20, rows[1].KeyHash, 10), 0, true},
		"event before the row":        {newErasures(30, rows[1].KeyHash, 9), 0, true},
		"event after the row":         {newErasures(30, rows[1].KeyHash, 21), 0, true},
		"key hash with same prefix":   {newErasures(30, samePrefix, 0), 0, true},
		"other key hash":              {newErasures(30, entry.KeyHash{9}, 0), 0, false},
	} {
		_, newStubCount, err := StubChunk(data, test.erasures)
		if mayMatch := filter.MayMatch(test.erasures); err != nil || newStubCount != test.expectedStubCount || mayMatch != test.expectedMayMatch {
			t.Errorf("%s: %d stubs, MayMatch %t, %v; expected %d, %t", name, newStubCount, mayMatch, err, test.expectedStubCount, test.expectedMayMatch)
		}
	}
}

func TestAlteredOrTruncatedChunkHasAnotherHash(t *testing.T) {
	chunk := NewChunk(newRows(3, 0))
	data := chunk.Encode()
	for index := range data {
		altered := bytes.Clone(data)
		altered[index] ^= 1
		if decoded, err := DecodeChunk(altered); err == nil && decoded.Hash == chunk.Hash {
			t.Errorf("altering byte %d kept the hash", index)
		}
		if _, err := DecodeChunk(data[:index]); !errors.Is(err, ErrMalformed) {
			t.Errorf("truncation to %d bytes: error = %v, expected ErrMalformed", index, err)
		}
	}
}

func TestSplitRowsKeepsChunksDecodable(t *testing.T) {
	for _, rows := range [][]Row{newRows(20_000, 0), newRows(3, MaxStateSize-10)} {
		rowCount := 0
		for _, part := range SplitRows(rows) {
			if _, err := DecodeChunk(NewChunk(part).Encode()); err != nil {
				t.Fatal(err)
			}
			rowCount += len(part)
		}
		if rowCount != len(rows) {
			t.Errorf("parts have %d rows, expected %d", rowCount, len(rows))
		}
	}
}

func TestFindDifferingPage(t *testing.T) {
	altered, shorter := newManifest(), newManifest()
	altered.Chunks[0].Hash[0]++
	shorter.Chunks = shorter.Chunks[:1]
	for name, test := range map[string]struct {
		other         *Manifest
		expectedPage  uint32
		expectedFound bool
	}{"equal": {newManifest(), 0, false}, "altered": {altered, 0, true}, "shorter": {shorter, 4, true}} {
		if page, found := FindDifferingPage(newManifest(), test.other); page != test.expectedPage || found != test.expectedFound {
			t.Errorf("%s: page %d, %t; expected %d, %t", name, page, found, test.expectedPage, test.expectedFound)
		}
	}
}

func FuzzDecodeChunk(f *testing.F) {
	f.Add(NewChunk(newRows(3, 0)).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if chunk, err := DecodeChunk(data); err == nil && !bytes.Equal(chunk.Encode(), data) {
			t.Errorf("chunk %x has a second encoding", data)
		}
	})
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add(newManifest().Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if manifest, err := DecodeManifest(data); err == nil && !bytes.Equal(manifest.Encode(), data) {
			t.Errorf("manifest %x has a second encoding", data)
		}
	})
}
