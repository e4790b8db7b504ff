package rowstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func getKeyHash(keyNumber int) entry.KeyHash {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(keyNumber)))
	return entry.KeyHash(sum[:])
}

func newRow(keyNumber, stateSize int, position uint64) *snapshot.Row {
	return &snapshot.Row{
		KeyHash: getKeyHash(keyNumber), FirstPosition: 1<<47 + 1, LastPosition: position, HistoryHash: entry.Hash{31: 1},
		Salt: [16]byte{15: 2}, SkippedCount: 3, Key: []byte("key"), State: bytes.Repeat([]byte{byte(position)}, stateSize),
	}
}

func newStore(t testing.TB) *Store {
	store := New()
	t.Cleanup(store.Clear)
	return store
}

type modelRow struct {
	row  snapshot.Row
	page uint32
}

func readCapture(t rapid.TB, capture *Capture) map[entry.KeyHash]modelRow {
	captured := map[entry.KeyHash]modelRow{}
	for _, page := range capture.Pages {
		rows, err := capture.ReadPage(page.Number)
		if err != nil {
			t.Fatalf("page %d: %v", page.Number, err)
		}
		for _, row := range rows {
			captured[row.KeyHash] = modelRow{row.Clone(), page.Number}
		}
	}
	return captured
}

// storeMachine drives a Store and a map with the same operations.
type storeMachine struct {
	store    *Store
	model    map[entry.KeyHash]modelRow
	position uint64
	now      uint32
	captures map[*Capture]map[entry.KeyHash]modelRow
}

const machineKeyCount = 100

func (m *storeMachine) Commit(t *rapid.T) {
	m.position++
	for range rapid.IntRange(1, 40).Draw(t, "changeCount") {
		keyNumber := rapid.IntRange(0, machineKeyCount-1).Draw(t, "keyNumber")
		stateSize := rapid.SampledFrom([]int{0, 5, 6, -2, -1, 0, 5, 6, -2, 20, 100, 100, 700, 700, 5000, 33_000}).Draw(t, "stateSize")
		row := newRow(keyNumber, max(stateSize, 0), m.position)
		row.Expiry = rapid.SampledFrom([]uint32{0, m.now + 1, m.now + 3}).Draw(t, "expiry")
		if rapid.Bool().Draw(t, "readsFirst") {
			m.checkLatestRow(t, keyNumber)
		}
		if stateSize == -2 {
			m.store.StageDeletion(row.KeyHash)
			delete(m.model, row.KeyHash)
			continue
		}
		if stateSize == -1 {
			row.ErasedBy, row.Salt, row.SkippedCount, row.Key = 77, [16]byte{}, 0, nil
		}
		page := uint32(m.position / 4)
		m.store.StageRow(row, page)
		if old, exists := m.model[row.KeyHash]; exists {
			page = old.page
		}
		m.model[row.KeyHash] = modelRow{row.Clone(), page}
	}
	m.store.Commit(m.position)
}

func (m *storeMachine) checkLatestRow(t *rapid.T, keyNumber int) {
	var row snapshot.Row
	expected, exists := m.model[getKeyHash(keyNumber)]
	if found := m.store.GetRow(getKeyHash(keyNumber), &row); found != exists || found && !reflect.DeepEqual(row.Clone(), expected.row) {
		t.Fatalf("GetRow of key %d: found %t, expected %t, or its row differs", keyNumber, found, exists)
	}
}

func (m *storeMachine) ExpireRows(*rapid.T) {
	m.position++
	m.now++
	m.store.ExpireRows(m.position, m.now)
	maps.DeleteFunc(m.model, func(_ entry.KeyHash, old modelRow) bool { return old.row.Expiry != 0 && old.row.Expiry <= m.now })
}

func (m *storeMachine) RemoveExpired(t *rapid.T) {
	hasMore := m.store.StageExpired()
	m.store.Commit(m.position)
	storedCount := 0
	m.store.VisitKeys(func(keyHashes []entry.KeyHash) { storedCount += len(keyHashes) })
	if !hasMore && storedCount != len(m.model) {
		t.Fatalf("%d rows are stored after the last removal, expected %d", storedCount, len(m.model))
	}
}

func (m *storeMachine) StartCapture(*rapid.T) {
	m.captures[m.store.StartCapture()] = maps.Clone(m.model)
}

func (m *storeMachine) FinishCaptures(t *rapid.T) {
	for capture, expected := range m.captures {
		if captured := readCapture(t, capture); !reflect.DeepEqual(captured, expected) {
			t.Fatalf("capture at %d differs from the model: %d rows, expected %d", capture.Position, len(captured), len(expected))
		}
		capture.Close()
	}
	clear(m.captures)
}

func (m *storeMachine) Check(t *rapid.T) {
	for keyNumber := range machineKeyCount {
		expected, exists := m.model[getKeyHash(keyNumber)]
		row, found, position := m.store.ReadRow(getKeyHash(keyNumber))
		if found != exists || position != m.position || !reflect.DeepEqual(row, expected.row) {
			t.Fatalf("key %d: found %t at %d, expected %t at %d, or its row differs", keyNumber, found, position, exists, m.position)
		}
	}
	if rowCount := m.store.GetUsage().RowCount; rowCount != len(m.model) {
		t.Fatalf("RowCount = %d, expected %d", rowCount, len(m.model))
	}
}

func TestStoreAndCapturesMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		machine := &storeMachine{store: New(), model: map[entry.KeyHash]modelRow{}, captures: map[*Capture]map[entry.KeyHash]modelRow{}}
		defer machine.store.Clear()
		t.Repeat(rapid.StateMachineActions(machine))
	})
}

func fillStore(store *Store, rowCount, keyStep int) {
	for keyNumber := 0; keyNumber < rowCount; keyNumber += keyStep {
		store.StageRow(newRow(keyNumber, 100+keyNumber/2%64, 1), uint32(keyNumber/4096))
		if store.IsStagingFull() {
			store.Commit(1)
		}
	}
	store.Commit(1)
}

func TestLookupIsNotReusedAfterCommitOrClear(t *testing.T) {
	store := newStore(t)
	for _, step := range []string{"insertion", "update", "clear"} {
		if step != "update" {
			store.GetRow(getKeyHash(1), new(snapshot.Row))
		}
		if step == "clear" {
			store.Clear()
		}
		store.StageRow(newRow(1, len(step), 1), 0)
		store.VisitStaged(func(committed, _ *snapshot.Row) {
			if exists := len(committed.Key) != 0; exists != (step == "update") {
				t.Errorf("%s: a committed row exists: %t", step, exists)
			}
		})
		store.Commit(1)
		if rowCount := store.GetUsage().RowCount; rowCount != 1 {
			t.Fatalf("%s: RowCount = %d, expected 1", step, rowCount)
		}
	}
}

func TestLargeCommitKeepsOneChangeForEachKey(t *testing.T) {
	const oldCount, keyCount = 5000, tableCount * minTableCapacity
	store := newStore(t)
	fillStore(store, oldCount, 1)
	// The new keys come first and resize the index, which moves the slots that GetRow has found for the old ones.
	for range 2 {
		for keyNumber := keyCount - 1; keyNumber >= 0; keyNumber-- {
			store.GetRow(getKeyHash(keyNumber), new(snapshot.Row))
			store.StageRow(newRow(keyNumber, 8, 2), uint32(keyNumber/4096))
		}
	}
	store.Commit(2)
	for keyNumber := range keyCount {
		if row, found, _ := store.ReadRow(getKeyHash(keyNumber)); !found || row.LastPosition != 2 {
			t.Fatalf("key %d: found %t with LastPosition %d, expected 2", keyNumber, found, row.LastPosition)
		}
	}
	if rowCount := store.GetUsage().RowCount; rowCount != keyCount {
		t.Errorf("RowCount = %d, expected %d", rowCount, keyCount)
	}
}

func TestRemovingHalfOfRowsFreesTheirMemory(t *testing.T) {
	const rowCount = 120_000
	halved, fresh := newStore(t), newStore(t)
	fillStore(halved, rowCount, 1)
	fillStore(fresh, rowCount, 2)
	for keyNumber := 1; keyNumber < rowCount; keyNumber += 2 {
		halved.StageDeletion(getKeyHash(keyNumber))
		halved.Commit(2)
	}
	for keyNumber := range rowCount {
		if _, found, _ := halved.ReadRow(getKeyHash(keyNumber)); found != (keyNumber%2 == 0) {
			t.Fatalf("key %d: found = %t", keyNumber, found)
		}
	}
	if actual, expected := halved.GetUsage().MemoryBytes, fresh.GetUsage().MemoryBytes; actual > expected*105/100 {
		t.Errorf("MemoryBytes = %d, expected at most 1.05 times %d", actual, expected)
	}
}

func TestRemovedAndReplacedContentIsOverwritten(t *testing.T) {
	store, marker := newStore(t), []byte("erase this marker")
	containsMarker := func() bool {
		found := bytes.Contains(store.staging.buffer[:cap(store.staging.buffer)], marker)
		for class := range store.slabs {
			for _, block := range store.slabs[class].blocks {
				found = found || bytes.Contains(block, marker)
			}
		}
		return found
	}
	for name, change := range map[string]func(){
		"deletion":           func() { store.StageDeletion(getKeyHash(1)) },
		"same size class":    func() { store.StageRow(newRow(1, len(marker), 2), 0) },
		"another size class": func() { store.StageRow(newRow(1, 500, 2), 0) },
	} {
		row := newRow(1, 0, 1)
		row.State = marker
		store.StageRow(row, 0)
		store.Commit(1)
		isPresentBefore := containsMarker()
		change()
		store.Commit(2)
		if !isPresentBefore || containsMarker() {
			t.Errorf("%s: marker present before: %t, after: %t", name, isPresentBefore, containsMarker())
		}
	}
}

func TestReadersAndCapturesSeeWholeCommits(t *testing.T) {
	const keyCount = 300
	store := newStore(t)
	commitAll := func(position uint64) {
		for _, keyNumber := range rand.Perm(keyCount) {
			if rand.IntN(4) == 0 {
				store.StageDeletion(getKeyHash(keyNumber))
			}
			store.StageRow(newRow(keyNumber, rand.IntN(40), position), 0)
		}
		store.Commit(position)
	}
	commitAll(1)
	var group sync.WaitGroup
	var isFinished atomic.Bool
	group.Go(func() {
		for !isFinished.Load() {
			if row, _, position := store.ReadRow(getKeyHash(rand.IntN(keyCount))); row.LastPosition != position {
				t.Errorf("row of position %d read at position %d", row.LastPosition, position)
			}
		}
	})
	group.Go(func() {
		for position := uint64(2); !isFinished.Load(); position++ {
			commitAll(position)
		}
	})
	for range 200 {
		capture := store.StartCapture()
		rows, err := capture.ReadPage(0)
		if err != nil || len(rows) != keyCount {
			t.Errorf("capture has %d rows and error %v, expected %d rows", len(rows), err, keyCount)
		}
		for _, row := range rows {
			if row.LastPosition != capture.Position {
				t.Errorf("row of position %d captured at position %d", row.LastPosition, capture.Position)
			}
		}
		capture.Close()
	}
	isFinished.Store(true)
	group.Wait()
}

func TestReadersSeeIntactRowsWhileOtherRowsMoveThem(t *testing.T) {
	testutil.SkipIfShort(t)
	const keyCount = 400
	store, stateSizes := newStore(t), []int{8, 16, 3000, 40_000}
	var group sync.WaitGroup
	var isFinished atomic.Bool
	for position := uint64(1); position < 1500; position++ {
		for keyNumber := range keyCount {
			if position == 1 || rand.IntN(100) == 0 {
				store.StageRow(newRow(keyNumber, stateSizes[rand.IntN(len(stateSizes))], position), 0)
			}
		}
		if store.Commit(position); position > 2 {
			continue
		}
		group.Go(func() {
			for !isFinished.Load() {
				row, found, _ := store.ReadRow(getKeyHash(rand.IntN(keyCount)))
				if !found || len(row.State) == 0 || bytes.Count(row.State, []byte{byte(row.LastPosition)}) != len(row.State) {
					t.Errorf("found = %t, or the state of %d bytes is not that of position %d", found, len(row.State), row.LastPosition)
					return
				}
			}
		})
	}
	isFinished.Store(true)
	group.Wait()
}

func TestOnlyChangedPagesGetNewVersion(t *testing.T) {
	store := newStore(t)
	fillStore(store, 3*4096, 1)
	before := store.StartCapture()
	store.StageRow(newRow(1, 10, 2), 9)
	store.StageDeletion(getKeyHash(2 * 4096))
	store.Commit(2)
	after := store.StartCapture()
	if after.Pages[0] == before.Pages[0] || after.Pages[1] != before.Pages[1] || after.Pages[2] == before.Pages[2] || len(after.Pages) != 3 {
		t.Errorf("page versions %v became %v, expected changes to pages 0 and 2 only", before.Pages, after.Pages)
	}
	store.Clear()
	if _, err := after.ReadPage(1); !errors.Is(err, ErrCaptureClosed) {
		t.Errorf("ReadPage after Clear: error = %v, expected ErrCaptureClosed", err)
	}
}

func TestRepeatedChangesOfOneRowTakeBoundedMemory(t *testing.T) {
	const stateBytes, changeCount = 64 << 10, 1000
	store := newStore(t)
	for index := range changeCount {
		store.StageRow(newRow(1, stateBytes+index+1, 2), 0)
	}
	if stagedBytes := len(store.staging.buffer); stagedBytes > 4*stateBytes {
		t.Errorf("%d changes of a row of %d bytes staged %d bytes", changeCount, stateBytes, stagedBytes)
	}
	store.Commit(2)
	if row, _, _ := store.ReadRow(getKeyHash(1)); string(row.State) != string(newRow(1, stateBytes+changeCount, 2).State) {
		t.Errorf("the committed state of %d bytes is not the last one staged", len(row.State))
	}
}
