package rowstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowfile"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

type rowMap = map[entry.KeyHash]snapshot.Row

func newFileLocation(directory string) rowfile.Location {
	return rowfile.Location{Root: directory, ReferencePath: filepath.Join(directory, "reference"), Secret: []byte("secret")}
}

// fileStore is a Store whose metadata is the number of its last batch.
type fileStore struct {
	*Store
	batchNumber uint64
}

func newFileStore(file *rowfile.File) *fileStore {
	store := &fileStore{Store: New()}
	store.GetMetadata = func(int) (metadata rowfile.Metadata) {
		binary.BigEndian.PutUint64(metadata[:], store.batchNumber)
		return metadata
	}
	store.SetFile(file)
	return store
}

// attachStore also returns the rows that AttachRows has visited.
func attachStore(location rowfile.Location) (*fileStore, rowMap, error) {
	file, err := location.Open()
	if err != nil {
		return nil, nil, err
	}
	store, visited := newFileStore(file), rowMap{}
	metadata, err := file.ReadMetadata()
	if store.batchNumber = binary.BigEndian.Uint64(metadata[:]); err == nil {
		err = store.AttachRows(context.Background(), func(rows []snapshot.Row) {
			for _, row := range rows {
				visited[row.KeyHash] = row.Clone()
			}
		})
	}
	if err != nil {
		store.Clear()
	}
	return store, visited, err
}

// batchGenerator derives each batch from its number, so that another process can compute the expected rows.
type batchGenerator struct{ keyCount, changeCount int }

// applyBatch changes model, and also commits to store unless it is nil.
func (g batchGenerator) applyBatch(number uint64, model rowMap, store *fileStore) {
	random := rand.New(rand.NewPCG(number, 0))
	for range g.changeCount {
		row := newRow(random.IntN(g.keyCount), []int{5, 100, 100, 30_000, 30_000, 30_000, 33_000, 270_000}[random.IntN(8)], number)
		row.NeedsRebuild = number%2 == 0
		// Every fourth batch only deletes, so that slabs release blocks.
		if isDeletion := number%4 == 0 || random.IntN(8) == 0; !isDeletion {
			if model[row.KeyHash] = row.Clone(); store != nil {
				store.StageRow(row, uint32(number))
			}
		} else if delete(model, row.KeyHash); store != nil {
			store.StageDeletion(row.KeyHash)
		}
	}
	if store != nil {
		store.batchNumber = number
		store.Commit(number)
	}
}

func (s *fileStore) requireRows(t testing.TB, expected rowMap) {
	t.Helper()
	capture, captured := s.StartCapture(), rowMap{}
	defer capture.Close()
	for keyHash, stored := range readCapture(t, capture) {
		captured[keyHash] = stored.row
	}
	if !reflect.DeepEqual(captured, expected) {
		t.Fatalf("the %d rows after batch %d differ from the %d expected rows", len(captured), s.batchNumber, len(expected))
	}
}

// stubPendingRows returns what another process can read of rows.
func stubPendingRows(rows rowMap) rowMap {
	rows = maps.Clone(rows)
	for keyHash, row := range rows {
		if row.NeedsRebuild {
			stub := snapshot.Row{
				KeyHash: keyHash, FirstPosition: row.FirstPosition, LastPosition: row.LastPosition, Expiry: row.Expiry,
				HistoryHash: row.HistoryHash, NeedsRebuild: true, ErasedBy: ^row.LastPosition,
			}
			rows[keyHash] = stub.Clone()
		}
	}
	return rows
}

// fileImage is the content of the two mapped files.
type fileImage map[string][]byte

func readImage(location rowfile.Location) fileImage {
	image := fileImage{}
	for _, name := range []string{"blocks", "commit"} {
		path := filepath.Join(testutil.Must(location.FindDirectory()), name)
		image[path] = testutil.Must(os.ReadFile(path))
	}
	return image
}

func (i fileImage) writeFiles(t testing.TB) {
	for path, content := range i {
		testutil.RequireNoError(t, errors.Join(os.Remove(path), os.WriteFile(path, content, 0o600)))
	}
}

func TestKillAtEveryStepLeavesTheLastCommitOrTheNext(t *testing.T) {
	const batchCount = 4
	generator, location := batchGenerator{keyCount: 16, changeCount: 12}, newFileLocation(t.TempDir())
	models := []rowMap{{}}
	for number := range uint64(batchCount + 1) {
		models = append(models, maps.Clone(models[number]))
		generator.applyBatch(number+1, models[number+1], nil)
	}
	for killStep := 0; ; killStep++ {
		killed, stepCount := newFileStore(testutil.Must(location.Create())), 0
		killed.GetFile().OnStep = func() {
			if stepCount++; stepCount > killStep {
				panic(context.Canceled)
			}
		}
		func() {
			defer func() {
				if value := recover(); value != nil && stepCount <= killStep {
					panic(value)
				}
			}()
			for number := range uint64(batchCount) {
				generator.applyBatch(number+1, rowMap{}, killed)
			}
		}()
		if killed.Clear(); stepCount <= killStep {
			if killStep < 2*batchCount*generator.changeCount {
				t.Fatalf("the batches had only %d steps", killStep)
			}
			return
		}
		store, visited, err := attachStore(location)
		if err != nil || killed.batchNumber-store.batchNumber > 1 || !reflect.DeepEqual(visited, stubPendingRows(models[store.batchNumber])) {
			t.Fatalf("a kill at step %d of batch %d left other rows, or the error %v", killStep, killed.batchNumber, err)
		}
		generator.applyBatch(store.batchNumber+1, rowMap{}, store)
		store.Clear()
		store, _, err = attachStore(location)
		testutil.RequireNoError(t, err)
		store.Commit(store.batchNumber)
		store.requireRows(t, stubPendingRows(models[store.batchNumber]))
		store.Clear()
	}
}

// childDirectoryVariable is set in a process from newChildCommand.
const childDirectoryVariable = "ROWSTORE_TEST_DIRECTORY"

func newChildCommand(t *testing.T, directory string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), childDirectoryVariable+"="+directory)
	return command
}

func TestRowsSurviveSIGKILL(t *testing.T) {
	generator := batchGenerator{keyCount: 60, changeCount: 30}
	if directory := os.Getenv(childDirectoryVariable); directory != "" {
		store, _, err := attachStore(newFileLocation(directory))
		testutil.RequireNoError(t, err)
		for range 20 {
			generator.applyBatch(store.batchNumber+1, rowMap{}, store)
			// The pauses make nearly every kill interrupt a commit.
			store.GetFile().OnStep = func() { time.Sleep(10 * time.Microsecond) }
			fmt.Println(store.batchNumber)
		}
		return
	}
	location, model, modelNumber := newFileLocation(t.TempDir()), rowMap{}, uint64(0)
	testutil.Must(location.Create()).Close()
	for killCount := range 12 {
		child := newChildCommand(t, location.Root)
		output := testutil.Must(child.StdoutPipe())
		testutil.RequireNoError(t, child.Start())
		var committedNumber uint64
		testutil.Must(fmt.Fscan(output, &committedNumber))
		time.Sleep(time.Duration(killCount) * 7 * time.Millisecond)
		_, _ = child.Process.Kill(), child.Wait()
		store, _, err := attachStore(location)
		if err != nil || store.batchNumber < committedNumber {
			t.Fatalf("batch %d was lost, with the error %v", committedNumber, err)
		}
		for ; modelNumber < store.batchNumber; modelNumber++ {
			generator.applyBatch(modelNumber+1, model, nil)
		}
		store.Commit(store.batchNumber)
		store.requireRows(t, stubPendingRows(model))
		store.Clear()
	}
}

func TestStoreContinuesInPrivateMemoryOnceItsFileCannotGrow(t *testing.T) {
	directory := os.Getenv(childDirectoryVariable)
	if directory == "" {
		if output, err := newChildCommand(t, t.TempDir()).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	var unlimited unix.Rlimit
	testutil.RequireNoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &unlimited))
	for _, maxFileBytes := range []uint64{0, 300 << 10, 1 << 20, 2 << 20} {
		location, model, failureCount := newFileLocation(directory), rowMap{}, 0
		store := newFileStore(testutil.Must(location.Create()))
		store.GetFile().OnFailure = func(error) { failureCount++ }
		testutil.RequireNoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxFileBytes, Max: unlimited.Max}))
		for number := range uint64(12) {
			batchGenerator{keyCount: 60, changeCount: 30}.applyBatch(number+1, model, store)
			store.requireRows(t, model)
		}
		testutil.RequireNoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unlimited))
		store.Clear()
		if _, err := location.Open(); failureCount != 1 || !errors.Is(err, os.ErrNotExist) {
			t.Errorf("a limit of %d bytes gave %d failures and the error %v, expected one failure and no file", maxFileBytes, failureCount, err)
		}
	}
}

func TestReplacedAndDeletedContentLeavesTheFiles(t *testing.T) {
	location := newFileLocation(t.TempDir())
	store := newFileStore(testutil.Must(location.Create()))
	defer store.Clear()
	const markerByte = 0xa7
	sizes := []int{100, 100, 100, 5000, 5000, 5000, 40_000, 40_000, 40_000, 2 << 20}
	for keyNumber, size := range sizes {
		store.StageRow(newRow(keyNumber, size, markerByte), 0)
	}
	hasMarker := func() bool {
		return bytes.Contains(slices.Concat(slices.Collect(maps.Values(readImage(location)))...), bytes.Repeat([]byte{markerByte}, 8))
	}
	if store.Commit(1); !hasMarker() {
		t.Fatal("the files lack the committed content")
	}
	for keyNumber, size := range sizes {
		if keyNumber%3 == 0 {
			store.StageDeletion(getKeyHash(keyNumber))
		} else {
			store.StageRow(newRow(keyNumber, size/(keyNumber%3), 2), 0)
		}
	}
	if store.Commit(2); hasMarker() {
		t.Error("the files have content of the previous commit")
	}
}

func FuzzDamagedFileIsRefusedOrHasTheCommittedRows(f *testing.F) {
	location, model := newFileLocation(f.TempDir()), rowMap{}
	store := newFileStore(testutil.Must(location.Create()))
	defer store.Clear()
	for keyNumber, size := range []int{5, 5, 33_000} {
		row := newRow(keyNumber, size, 1)
		model[row.KeyHash] = row.Clone()
		store.StageRow(row, 0)
	}
	store.batchNumber = 1
	store.Commit(1)
	store.Commit(1)
	// The image has an undo record.
	store.GetFile().SaveUndo(store.slabs[getSizeClass(headerSize+8)].getRecord(1), headerSize+8)
	image := readImage(location)
	store.Clear()
	paths := slices.Sorted(maps.Keys(image))
	for offset := range uint32(300) {
		f.Add(uint8(0), offset, byte(1<<(offset%8)))
		f.Add(uint8(1), offset, byte(1<<(offset%9)))
	}
	// A mask of 0 truncates the file.
	f.Add(uint8(0), uint32(256<<10), byte(0))
	f.Add(uint8(0), uint32(100), byte(0))
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint32, mask byte) {
		damaged, path := maps.Clone(image), paths[fileIndex%2]
		damaged[path] = bytes.Clone(image[path])
		if index := int(offset) % len(image[path]); mask == 0 {
			damaged[path] = damaged[path][:index]
		} else {
			damaged[path][index] ^= mask
		}
		damaged.writeFiles(t)
		attached, visited, err := attachStore(location)
		if err != nil {
			if len(visited) != 0 || !errors.Is(err, rowfile.ErrUnauthentic) {
				t.Fatalf("%d rows were visited before the error %v, expected none and ErrUnauthentic", len(visited), err)
			}
			return
		}
		defer attached.Clear()
		if attached.requireRows(t, model); attached.batchNumber != 1 {
			t.Errorf("the batch number is %d, expected 1", attached.batchNumber)
		}
	})
}

func BenchmarkAttachRows(b *testing.B) {
	for _, size := range []struct{ rowCount, stateBytes int }{{1_440_000, 750}, {14_400_000, 50}} {
		b.Run(fmt.Sprint("rows=", size.rowCount), func(b *testing.B) {
			location := newFileLocation(b.TempDir())
			store := newFileStore(testutil.Must(location.Create()))
			contentBytes := 0
			for keyNumber := range size.rowCount {
				row := newRow(keyNumber, size.stateBytes+keyNumber%100, 1)
				contentBytes += len(row.Key) + len(row.State)
				if store.StageRow(row, uint32(keyNumber/8192)); store.IsStagingFull() {
					store.Commit(1)
				}
			}
			store.Commit(1)
			store.Clear()
			var status unix.Stat_t
			testutil.RequireNoError(b, unix.Stat(filepath.Join(testutil.Must(location.FindDirectory()), "blocks"), &status))
			for b.Loop() {
				store = newFileStore(testutil.Must(location.Open()))
				testutil.RequireNoError(b, store.AttachRows(b.Context(), func([]snapshot.Row) {}))
				store.Clear()
			}
			b.ReportMetric(float64(int(status.Blocks)*512-contentBytes)/float64(size.rowCount), "file-overhead-B/row")
		})
	}
}
