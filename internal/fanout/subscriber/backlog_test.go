package subscriber

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/klauspost/compress/s2"
	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/blockpool"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func generateBytes(seed uint64, byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data) // It never fails.
	return data
}

// encodeRecords returns incompressible records that depend only on their positions.
func encodeRecords(first, last uint64) (records []byte) {
	for position := first; position <= last; position++ {
		records = entry.AppendRecord(records, entry.Record{Position: position, Data: generateBytes(position, 48<<10)})
	}
	return records
}

func receiveFragments(t *testing.T, s *Subscriber, first, last uint64) {
	for _, sent := range testutil.Must(new(code.Encoder).EncodePage(code.Layout{NeededCount: 2, FragmentCount: 3}, first, last, encodeRecords(first, last)))[1:] {
		sent.Anchor = []byte{0x7a, 0} // An unknown, empty field of api.Page.
		fragment := testutil.Must(code.ParseFragment(sent.AppendEncoding(nil)))
		testutil.RequireNoError(t, s.stripes.addFragment(&fragment, &parentLink{node: new(treeNode)}))
	}
}

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // This one empties the pools.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestBacklogStaysOutsideTheHeapAndIsTakenInOrder(t *testing.T) {
	const lastPosition = 700
	s := &Subscriber{ctx: t.Context()}
	s.stripes.Subscriber, s.stripes.assemblies = s, map[string]*pageAssembly{}
	heapBytes := measureLiveHeap()
	// The first page comes last, and each of the others repeats a record of the one before.
	for first := uint64(2); first < lastPosition; first += 2 {
		receiveFragments(t, s, first, first+2)
	}
	if growthBytes, queuedBytes := measureLiveHeap()-heapBytes, s.queue.countBytes(); growthBytes > 2*maxDecodedBytes || queuedBytes < 8*maxDecodedBytes {
		t.Errorf("a queue of %d bytes takes %d bytes of the heap, expected at most %d", queuedBytes, growthBytes, 2*maxDecodedBytes)
	}
	receiveFragments(t, s, 1, 1)
	receiveFragments(t, s, lastPosition+1, lastPosition+1)
	for next := uint64(1); next <= lastPosition+1; {
		for _, page := range testutil.Must(s.TakePages()) {
			if page.FirstPosition != next || !bytes.Equal(page.Records, encodeRecords(next, next+uint64(page.RecordCount)-1)) {
				t.Fatalf("the page at position %d differs from the records from position %d", page.FirstPosition, next)
			}
			next += uint64(page.RecordCount)
		}
	}
	if queuedBytes := s.queue.countBytes(); queuedBytes != 0 {
		t.Errorf("the empty queue counts %d bytes", queuedBytes)
	}
}

func TestStoredRecordsSurviveTheReuseAndCollectionOfOthers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var store backlogStore
		var kept []*storedRecords
		expected := map[*storedRecords][]byte{}
		requireRecords := func(stored *storedRecords) {
			if !bytes.Equal(stored.takeRecords(), expected[stored]) {
				t.Fatalf("%d stored bytes have changed", stored.decodedBytes)
			}
		}
		for step := range uint64(12) {
			records := generateBytes(step, rapid.IntRange(1, 5).Draw(t, "size")*blockpool.BlockSize/4)
			added := store.storeRecords(s2.Encode(nil, records), len(records))
			kept, expected[added] = append(kept, added), records
			if action := rapid.IntRange(0, 5).Draw(t, "action"); action < 4 {
				index := rapid.IntRange(0, len(kept)-1).Draw(t, "index")
				if action > 0 {
					requireRecords(kept[index])
				}
				delete(expected, kept[index])
				kept = append(kept[:index:index], kept[index+1:]...)
			}
			if step == 6 {
				runtime.GC()
			}
		}
		for _, stored := range kept {
			requireRecords(stored)
		}
	})
}

func TestStoredPageThatDoesNotDecodeHasNoRecords(t *testing.T) {
	block := s2.Encode(nil, generateBytes(1, 1000))
	page := Page{Page: &api.Page{FirstPosition: 1, RecordCount: 1}, stored: new(backlogStore).storeRecords(block[:500], 1000)}
	if page.loadRecords(); len(page.Records) != 0 {
		t.Errorf("a truncated block gave %d bytes of records, expected none", len(page.Records))
	}
}
