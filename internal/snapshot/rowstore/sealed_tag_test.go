package rowstore

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowfile"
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

// Each version of a row has a marker of its own, which no file may have once that version is replaced or deleted.
func TestRowsAroundTheTaggedSizeMatchModelAcrossKillsAndLeaveNoMarker(t *testing.T) {
	const keyCount, batchCount, markerBytes = 40, 60, 16
	for seed := range uint64(5) {
		random, location, model := rand.New(rand.NewPCG(seed, 1)), newFileLocation(t.TempDir()), rowMap{}
		store, killCount := newFileStore(testutil.Must(location.Create())), 0
		var markers [][]byte
		for range batchCount {
			next := maps.Clone(model)
			for range 1 + random.IntN(12) {
				row := newRow(random.IntN(keyCount), 0, store.batchNumber+1)
				if delete(next, row.KeyHash); random.IntN(5) == 0 {
					store.StageDeletion(row.KeyHash)
					continue
				}
				row.State = make([]byte, minTaggedSize-headerSize-taggedStep+random.IntN(3*taggedStep))
				for index := range row.State {
					row.State[index] = byte(random.Uint32())
				}
				next[row.KeyHash], markers = row.Clone(), append(markers, row.State[len(row.State)-markerBytes:])
				store.StageRow(row, 0)
			}
			nextNumber := store.batchNumber + 1
			if store.commitUntilKill(random.IntN(100)) {
				store.Clear()
				var err error
				if store, _, err = attachStore(location); err != nil {
					t.Fatalf("seed %d: attach after a kill in batch %d: %v", seed, nextNumber, err)
				}
				killCount++
			}
			if store.batchNumber == nextNumber {
				model = next
			}
			store.requireRows(t, model)
			markers = requireOnlyMarkersOf(t, model, markers, readImage(location))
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

func TestWrongSealedTagIsRefusedAndAMissingOneIsComputed(t *testing.T) {
	for name, changeTags := range map[string]func(first, second *rowfile.SealedTag){
		"missing":   func(first, _ *rowfile.SealedTag) { *first = rowfile.SealedTag{} },
		"damaged":   func(first, _ *rowfile.SealedTag) { first[15] ^= 1 },
		"exchanged": func(first, second *rowfile.SealedTag) { *first, *second = *second, *first },
	} {
		location := newFileLocation(t.TempDir())
		store, row := newFileStore(testutil.Must(location.Create())), newRow(1, minTaggedSize, 1)
		store.StageRow(newRow(0, minTaggedSize, 1), 0)
		store.StageRow(row, 0)
		store.Commit(1)
		records := &store.slabs[getSizeClass(getSlotSize(row))]
		changeTags(records.getRecord(0).getSealedTag(), records.getRecord(1).getSealedTag())
		store.Clear()
		store, _, err := attachStore(location)
		if name != "missing" {
			if !errors.Is(err, rowfile.ErrUnauthentic) {
				t.Errorf("%s tag: error is %v, expected ErrUnauthentic", name, err)
			}
			continue
		}
		testutil.RequireNoError(t, err)
		store.StageDeletion(getKeyHash(0))
		store.Commit(2)
		store.Clear()
		store, visited, err := attachStore(location)
		testutil.RequireNoError(t, err)
		if store.Clear(); !reflect.DeepEqual(visited, rowMap{row.KeyHash: row.Clone()}) {
			t.Errorf("after the deletion of a record without a tag, the file has %d rows, expected the other one", len(visited))
		}
	}
}
