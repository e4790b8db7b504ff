package rowstore

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/storedpayload"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// commitUntilKill commits the staged changes, and stops like a killed process at the given step of the file.
func (s *fileStore) commitUntilKill(killStep int) (isKilled bool) {
	s.GetFile().OnStep = func() {
		if killStep--; killStep < 0 {
			panic(context.Canceled)
		}
	}
	defer func() {
		if value := recover(); value != nil && killStep >= 0 {
			panic(value)
		}
		s.GetFile().OnStep, isKilled = nil, killStep < 0
	}()
	s.batchNumber++
	s.Commit(s.batchNumber)
	return false
}

// Each version of a row has a marker of its own, which no file may have after a later deletion of any row, or an attach.
func TestRowsWithPayloadsMatchModelAcrossKillsAndLeaveNoMarker(t *testing.T) {
	const keyCount, batchCount, markerBytes = 100, 150, 16
	for seed := range uint64(5) {
		random, location, model := rand.New(rand.NewPCG(seed, 1)), newFileLocation(t.TempDir()), rowMap{}
		store, killCount := newFileStore(testutil.Must(location.Create())), 0
		var markers [][]byte
		for range batchCount {
			next, mustClear := maps.Clone(model), false
			store.LocatePayload = func([]byte) (int, uint64) { return 0, 1 }
			isShrinking := store.batchNumber/30%2 == 1
			for range 1 + random.IntN(30) {
				row := newRow(random.IntN(keyCount), 0, store.batchNumber+1)
				old, exists := next[row.KeyHash]
				if exists && random.IntN(4) == 0 {
					store.GetRowWithoutPayload(row.KeyHash, row)
					row.Expiry, old.Expiry = old.Expiry+1, old.Expiry+1
					next[row.KeyHash] = old
					store.StageRow(row, 0)
					continue
				}
				if delete(next, row.KeyHash); isShrinking && random.IntN(3) != 0 {
					mustClear = mustClear || len(model[row.KeyHash].State) != 0
					store.StageDeletion(row.KeyHash)
					continue
				}
				row.State = make([]byte, minPayloadBytes-10+random.IntN(100))
				for index := range row.State {
					row.State[index] = byte(random.Uint32())
				}
				row.State = storedpayload.Field{Data: row.State}.AppendEncoding(nil)
				next[row.KeyHash], markers = row.Clone(), append(markers, row.State[len(row.State)-markerBytes:])
				store.StageRow(row, 0)
			}
			nextNumber := store.batchNumber + 1
			if store.commitUntilKill(random.IntN(300)) {
				store.Clear()
				var err error
				if store, _, err = attachStore(location); err != nil {
					t.Fatalf("seed %d: attach after a kill in batch %d: %v", seed, nextNumber, err)
				}
				killCount, mustClear = killCount+1, true
			}
			if store.batchNumber == nextNumber {
				model = next
			}
			if store.requireRows(t, model); mustClear {
				markers = requireOnlyMarkersOf(t, model, markers, readImage(location))
			}
		}
		if store.Clear(); killCount == 0 || killCount == batchCount {
			t.Errorf("seed %d: %d of %d batches were killed, expected some", seed, killCount, batchCount)
		}
	}
}

// requireOnlyMarkersOf fails unless image has exactly those of markers that end the states of rows, and returns those.
func requireOnlyMarkersOf(t *testing.T, rows rowMap, markers [][]byte, image fileImage) [][]byte {
	t.Helper()
	var pages []byte
	for _, content := range image {
		for page := range slices.Chunk(content, 4096) {
			if bytes.Count(page, []byte{0}) != len(page) {
				pages = append(pages, page...)
			}
		}
	}
	return slices.DeleteFunc(markers, func(marker []byte) bool {
		isCurrent := false
		for _, row := range rows {
			isCurrent = isCurrent || bytes.HasSuffix(row.State, marker)
		}
		if isStored := bytes.Contains(pages, marker); isStored != isCurrent {
			t.Fatalf("marker %x: in the files: %t, in a row: %t", marker, isStored, isCurrent)
		}
		return !isCurrent
	})
}
