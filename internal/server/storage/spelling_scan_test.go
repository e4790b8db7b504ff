package storage

import (
	"errors"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestScanAddsUnlistedSpellingsToARebuiltIndex(t *testing.T) {
	const spelling, size = "HTTPS://ID.GS1.ORG/00/195212340000000010", 300
	h := newHistory(t, 40)
	var expected []uint64
	for h.GetPosition() < size {
		expected = append(expected, h.Admin.AppendEvent("scan", spelling, ""))
	}
	f := newArchiveFixture(t, h, 1, size)
	f.checkSettled()
	testutil.RequireNoError(t, errors.Join(f.replicas[0].store.Close(), f.replicas[0].fileSystem.RemoveAll(testDirectory+"/index")))
	f.restartReplica(0)
	replica := f.replicas[0]
	keyHash, _ := epcis.HashUnlisted(h.ID, spelling)
	// The first count precedes the rebuild of the index.
	counts := []uint64{replica.CountUnscanned(1, size)}
	testutil.Must(replica.FindKey(keyHash, 1, size, size))
	if counts = append(counts, replica.CountUnscanned(1, size)); slices.Contains(counts, 0) {
		t.Errorf("CountUnscanned = %v before the scan, expected positive counts", counts)
	}

	for hasScanned := true; hasScanned; {
		hasScanned = testutil.Must(replica.ScanSpellings(t.Context()))
	}
	if count := replica.CountUnscanned(1, size); count != 0 {
		t.Errorf("CountUnscanned = %d after the scan, expected 0", count)
	}
	for _, limit := range []int{1, 3, len(expected) - 1} {
		for _, actual := range [][]uint64{testutil.Must(replica.FindKey(keyHash, expected[1], size, limit)), testutil.Must(replica.FindKeys([]entry.KeyHash{keyHash}, expected[1], size, limit))} {
			if !slices.Equal(actual, expected[1:1+limit]) {
				t.Errorf("the first %d positions are %v, expected %v", limit, actual, expected[1:1+limit])
			}
		}
	}
	if actual := testutil.Must(replica.FindLastEvents([]entry.KeyHash{keyHash}, 1, expected[2]))[0]; actual != expected[2] {
		t.Errorf("the last event is at position %d, expected %d", actual, expected[2])
	}
}
