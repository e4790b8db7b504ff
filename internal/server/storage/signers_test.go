package storage

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestSimilarKeysAndKeysBeyondTheLimitAreReadBack(t *testing.T) {
	const signerCount = maxSignerCount + 100
	records := make([]Record, 2*signerCount)
	for i := range records {
		decoded := &entry.Entry{Kind: entry.KindEvents, Signatures: make([]entry.Signature, 1+i%2)}
		// Pairs of keys share their first four bytes.
		binary.BigEndian.PutUint64(decoded.Signatures[i%2].PublicKey[:], uint64(i%signerCount)<<31)
		records[i] = Record{Record: entry.Record{Position: uint64(i + 1), Data: decoded.Encode()}, ChainHash: entry.Hash{1}, Entry: decoded}
	}
	fileSystem := vfs.NewMem()
	options := newTestOptions(fileSystem)
	options.SegmentHeight = defaultSegmentHeight
	store := openTestStore(t, options)
	shard := testutil.Must(store.OpenShard("nl/rtm", entry.Hash{1}))
	testutil.RequireNoError(t, shard.log.append(records))
	testutil.RequireNoError(t, shard.Sync(shard.GetPosition(), nil))
	testutil.RequireNoError(t, shard.Close())

	shard = testutil.Must(store.OpenShard("nl/rtm", entry.Hash{1}))
	for expected := range slices.Chunk(records, 1000) {
		var expectedPage []byte
		for _, record := range expected {
			expectedPage = entry.AppendRecord(expectedPage, record.Record)
		}
		page, _, err := shard.ReadRecords(expected[0].Position, expected[len(expected)-1].Position, len(expectedPage))
		if testutil.RequireNoError(t, err); !bytes.Equal(page, expectedPage) {
			t.Fatalf("the page from position %d differs from the appended records", expected[0].Position)
		}
	}
	name := testDirectory + "/" + shard.log.getSegment(1).name + signersSuffix
	if size := testutil.Must(fileSystem.Stat(name)).Size(); size != maxSignerCount*signerBytes {
		t.Fatalf("the signers file has %d bytes, expected %d", size, maxSignerCount*signerBytes)
	}
}

func TestRecordsAfterARepairDoNotUseTheDamagedKey(t *testing.T) {
	h, fileSystem := newHistory(t, 11), vfs.NewMem()
	for i := range 56 {
		h.writers[i%2].AppendEvent("scan", "key", "payload")
	}
	shard := h.openShard(t, openTestStore(t, newTestOptions(fileSystem)))
	testutil.RequireNoError(t, h.syncTo(shard, 40))
	file := testutil.Must(shard.store.files.OpenForWrite(shard.log.getSegment(1).name + signersSuffix))
	testutil.Must(file.WriteAt([]byte("damage"), testutil.Must(file.GetSize())-signerBytes))
	testutil.RequireNoError(t, file.Close())

	damage := testutil.Must(shard.Scrub(t.Context(), allPositions))
	if merged := mergeDenseRanges(damage.Ranges, testSegmentHeight); len(damage.Ranges) < 10 || len(merged) != 1 {
		t.Fatalf("the damage %v is repaired as %v, expected every second record in one rewrite", damage.Ranges, merged)
	}
	testutil.RequireNoError(t, shard.Repair(t.Context(), damage, listSources(h.getCopy())...))
	testutil.RequireNoError(t, h.syncTo(shard, h.GetPosition()))
	h.checkShard(t, shard)
}
