package wal

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func newTestOptions(t testing.TB) Options {
	return Options{MarkerPath: filepath.Join(t.TempDir(), "marker"), MaxFileSize: 8 * blockSize}
}

// openTestLog returns the log, its report and the data of its records.
func openTestLog(t testing.TB, d disk, options Options) (*Log, Report, []string) {
	t.Helper()
	var replayed []string
	l, report, err := openLog(d, options, func(_ uint64, record Record) error {
		replayed = append(replayed, string(record.Data))
		return nil
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l, report, replayed
}

func startAppend(l *Log, data string, needsSync bool) <-chan error {
	result := make(chan error, 1)
	l.Append([]Record{{Data: []byte(data)}}, needsSync, func(err error) { result <- err })
	return result
}

func appendEach(t testing.TB, l *Log, values ...string) {
	t.Helper()
	for _, data := range values {
		testutil.RequireNoError(t, <-startAppend(l, data, true))
	}
}

func waitForDrop(drop func(uint64, func(error)), beforeSequence uint64) error {
	result := make(chan error, 1)
	drop(beforeSequence, func(err error) { result <- err })
	return <-result
}

func requireRecords(t testing.TB, actual []string, expected ...string) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("replayed %q, expected %q", actual, expected)
	}
}

func failOperation(d *memoryDisk, name string, err error) {
	d.setHook(func(operation string) error {
		if operation == name {
			return err
		}
		return nil
	})
}

func TestConcurrentAppendsAreReplayedFromRealFiles(t *testing.T) {
	const groupCount, recordCount = 8, 100
	directory, options := filepath.Join(t.TempDir(), "wal"), newTestOptions(t)
	l, _, err := Open(directory, options, nil)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, l.EnableMarker())
	var completed []uint64
	var sequences [groupCount][recordCount]uint64
	var writers sync.WaitGroup
	for group := range uint64(groupCount) {
		writers.Go(func() {
			for i := range uint64(recordCount) {
				record := Record{Group: group, Data: bytes.Repeat([]byte{byte(i)}, int(i*i*10))}
				sequences[group][i] = l.Append([]Record{record}, i%3 == 0, func(error) { completed = append(completed, group*recordCount+i) })
			}
		})
	}
	writers.Wait()
	testutil.RequireNoError(t, l.Close())

	report, err := Check(directory, options.MarkerPath, func(sequence uint64, record Record) error {
		group, i := completed[sequence-1]/recordCount, completed[sequence-1]%recordCount
		if sequences[group][i] != sequence || record.Group != group || !bytes.Equal(record.Data, bytes.Repeat([]byte{byte(i)}, int(i*i*10))) {
			return fmt.Errorf("record %d is not the one whose callback ran at that index", sequence)
		}
		return nil
	})
	testutil.RequireNoError(t, err)
	if report.Marker != MarkerCurrent || report.LastSequence != groupCount*recordCount || report.Bytes != l.GetStatus().Bytes {
		t.Fatalf("report = %+v, status = %+v", report, l.GetStatus())
	}
	if err := <-startAppend(l, "late", true); !errors.Is(err, ErrClosed) {
		t.Fatalf("Append after Close = %v", err)
	}
}

func TestQuietLogPreallocatesTwoSmallFiles(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		d := newMemoryDisk()
		l, _, _ := openTestLog(t, d, Options{MarkerPath: newTestOptions(t).MarkerPath})
		for range 3 * minFileSize / blockSize {
			appendEach(t, l, "record")
			time.Sleep(time.Second)
		}
		testutil.RequireNoError(t, waitForDrop(l.Erase, l.Rotate()))
		synctest.Wait()
		var size int
		for _, file := range d.copyImage().files {
			size += len(file.cached)
		}
		if size != 2*minFileSize {
			t.Fatalf("the files hold %d bytes, expected %d", size, 2*minFileSize)
		}
	})
}

func TestLogBelowItsReservePreallocatesNoFile(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		d := newMemoryDisk()
		d.freeBytes = 4 * minFileSize
		l, _, _ := openTestLog(t, d, Options{MarkerPath: newTestOptions(t).MarkerPath, ReserveBytes: 8 * minFileSize})
		appendEach(t, l, "record")
		synctest.Wait()
		for name, file := range d.copyImage().files {
			if len(file.cached) >= minFileSize {
				t.Errorf("file %s has %d bytes, expected only its records", name, len(file.cached))
			}
		}
	})
}

func TestAppendsDuringStalledSyncShareTheNextSync(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		d := newMemoryDisk()
		l, _, _ := openTestLog(t, d, newTestOptions(t))
		appendEach(t, l, "first")
		testutil.RequireNoError(t, <-startAppend(l, "needs no sync", false))
		time.Sleep(time.Hour)
		if status := l.GetStatus(); status.SyncCount != 1 || status.StallDuration != 0 {
			t.Fatalf("idle status = %+v", status)
		}
		release := make(chan struct{})
		d.setHook(func(string) error { <-release; return nil })
		results := []<-chan error{startAppend(l, "stalled", true)}
		time.Sleep(3 * time.Second)
		for i := range 100 {
			results = append(results, startAppend(l, "queued", i%2 == 1))
		}
		synctest.Wait()
		if status := l.GetStatus(); status.StallDuration != 3*time.Second || status.PendingBytes == 0 || len(results[1]) != 0 {
			t.Errorf("stalled status = %+v with %d early callbacks", status, len(results[1]))
		}
		close(release)
		for _, result := range results {
			testutil.RequireNoError(t, <-result)
		}
		if status := l.GetStatus(); status.SyncCount != 3 || status.LastSequence != 103 || status.PendingBytes != 0 || status.StallDuration != 0 {
			t.Fatalf("final status = %+v", status)
		}
	})
}

func TestBacklogIsSyncedInBoundedBatchesAndIsNoStall(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		const batchCount, operationDuration = 4, 100 * time.Millisecond
		d := newMemoryDisk()
		l, _, _ := openTestLog(t, d, newTestOptions(t))
		appendEach(t, l, "opens the first file")
		d.setHook(func(operation string) error {
			if operation == "sync" {
				time.Sleep(operationDuration)
			}
			return nil
		})
		record := Record{Group: 1, Data: make([]byte, fullBatchBytes)}
		for range batchCount {
			l.Append([]Record{record}, true, nil)
		}
		for status := l.GetStatus(); status.PendingBytes > 0; status = l.GetStatus() {
			if status.StallDuration > operationDuration {
				t.Errorf("StallDuration is %s, expected at most one sync's %s", status.StallDuration, operationDuration)
			}
			time.Sleep(operationDuration / 3)
		}
		if syncCount := l.GetStatus().SyncCount; syncCount != 1+batchCount {
			t.Errorf("SyncCount is %d, expected %d", syncCount, 1+batchCount)
		}
	})
}

func TestFullDiskDelaysWritesUntilThereIsSpace(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		d, options := newMemoryDisk(), newTestOptions(t)
		d.freeBytes = 1 << 20
		l, _, _ := openTestLog(t, d, options)
		if err := l.CheckSpace(); !errors.Is(err, ErrDiskFull) {
			t.Fatalf("CheckSpace below the reserve = %v", err)
		}
		appendEach(t, l, "in the reserve")
		synctest.Wait()
		d.freeBytes = 1 << 40
		failOperation(d, "write", syscall.ENOSPC)
		l.Rotate()
		result := startAppend(l, "delayed", true)
		time.Sleep(time.Minute)
		if err := l.CheckSpace(); len(result) != 0 || !errors.Is(err, ErrDiskFull) {
			t.Fatalf("%d callbacks ran on a full disk, and CheckSpace = %v", len(result), err)
		}
		d.setHook(nil)
		testutil.RequireNoError(t, <-result)
		testutil.RequireNoError(t, l.CheckSpace())

		failOperation(d, "write", syscall.ENOSPC)
		result = startAppend(l, "interrupted", true)
		testutil.RequireNoError(t, l.Close())
		if err := <-result; !errors.Is(err, ErrClosed) {
			t.Fatalf("Append interrupted by Close = %v", err)
		}
		_, _, replayed := openTestLog(t, d.copyImage(), options)
		requireRecords(t, replayed, "in the reserve", "delayed")
	})
}

func TestFailedSyncIsFatalAndNeverRetried(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		d, options := newMemoryDisk(), newTestOptions(t)
		var failureCount atomic.Int32
		options.OnFailure = func(error) { failureCount.Add(1) }
		l, _, _ := openTestLog(t, d, options)
		appendEach(t, l, "durable")
		synctest.Wait()
		failOperation(d, "sync", syscall.EIO)
		first := <-startAppend(l, "failed", true)
		d.setHook(nil)
		for i, err := range []error{first, <-startAppend(l, "later", true), waitForDrop(l.Drop, 1), l.EnableMarker(), l.Close()} {
			if !errors.Is(err, syscall.EIO) {
				t.Errorf("result %d = %v, expected EIO", i, err)
			}
		}
		if failureCount.Load() != 1 {
			t.Errorf("OnFailure ran %d times", failureCount.Load())
		}
	})
}

func TestEraseLeavesNoDroppedBytesInRecycledFiles(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		d, options := newMemoryDisk(), newTestOptions(t)
		l, _, _ := openTestLog(t, d, options)
		for range 60 {
			appendEach(t, l, strings.Repeat("secret", 300))
			synctest.Wait()
		}
		firstKept := l.Rotate()
		testutil.RequireNoError(t, waitForDrop(l.Drop, firstKept))
		for range 3 { // leaves recycled files as older files, as the active one and as spares
			l.Rotate()
			appendEach(t, l, "kept")
		}
		if !d.containsBytes("secret") {
			t.Fatal("Drop recycled no file")
		}
		testutil.RequireNoError(t, waitForDrop(l.Erase, firstKept))
		if d.containsBytes("secret") {
			t.Fatal("dropped content survived Erase")
		}
		appendEach(t, l, "after")
		_, report, replayed := openTestLog(t, d.copyImage(), options)
		requireRecords(t, replayed, "kept", "kept", "kept", "after")
		if report.FirstSequence != firstKept {
			t.Fatalf("FirstSequence = %d, expected %d", report.FirstSequence, firstKept)
		}
	})
}

func TestPrepareEraseStopsRecyclingUntilErase(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		d := newMemoryDisk()
		l, _, _ := openTestLog(t, d, newTestOptions(t))
		appendAndDrop := func() (isRecycled bool) {
			for range 60 {
				appendEach(t, l, strings.Repeat("secret", 300))
				synctest.Wait()
			}
			testutil.RequireNoError(t, waitForDrop(l.Drop, l.Rotate()))
			return d.containsBytes("secret")
		}
		appendAndDrop()
		l.PrepareErase(nil)
		synctest.Wait()
		if appendAndDrop() {
			t.Fatal("a file was recycled after PrepareErase")
		}
		testutil.RequireNoError(t, waitForDrop(l.Erase, 0))
		if !appendAndDrop() {
			t.Fatal("no file was recycled after Erase")
		}
	})
}

func TestRotateAfterPrepareEraseDoesNotWaitForAQueuedDrop(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		d := newMemoryDisk()
		l, _, _ := openTestLog(t, d, newTestOptions(t))
		// After the second round, every spare is a recycled file.
		for range 2 {
			for range 3 {
				l.Rotate()
				appendEach(t, l, "dropped")
			}
			testutil.RequireNoError(t, waitForDrop(l.Drop, l.Rotate()))
		}
		firstKept := l.Rotate()
		appendEach(t, l, "kept")
		d.setHook(func(operation string) error {
			if operation == "remove" {
				time.Sleep(time.Second)
			}
			return nil
		})
		prepared := make(chan error, 1)
		l.PrepareErase(func(err error) { prepared <- err })
		l.Drop(firstKept, nil)
		testutil.RequireNoError(t, <-prepared)
		startTime := time.Now()
		l.Rotate()
		appendEach(t, l, "after")
		if elapsed := time.Since(startTime); elapsed > 0 {
			t.Errorf("the append waited %s for the removal of a file", elapsed)
		}
		time.Sleep(time.Minute)
	})
}

func TestMarkerIsUnchangedUntilEnabled(t *testing.T) {
	d, options := newMemoryDisk(), newTestOptions(t)
	restart := func(d *memoryDisk, expected MarkerState, shouldEnable bool) {
		t.Helper()
		l, report, _ := openTestLog(t, d, options)
		if report.Marker != expected {
			t.Fatalf("marker is %v, expected %v", report.Marker, expected)
		}
		if shouldEnable {
			testutil.RequireNoError(t, l.EnableMarker())
		}
		appendEach(t, l, "a", "b", "c")
		testutil.RequireNoError(t, l.Close())
	}
	restart(d, MarkerMissing, false)
	restart(d, MarkerMissing, true)
	oldImage := d.copyImage()
	restart(d, MarkerCurrent, false)
	restart(d, MarkerCurrent, false)
	restart(newMemoryDisk(), MarkerAhead, false)
	for range 4 { // the old image outgrows the log that the marker describes
		restart(oldImage, MarkerAhead, false)
	}
	restart(oldImage, MarkerAhead, true)
	restart(d, MarkerAhead, false)
	restart(oldImage, MarkerCurrent, false)
	testutil.RequireNoError(t, os.WriteFile(options.MarkerPath, []byte("damaged"), 0o600))
	restart(oldImage, MarkerMissing, false)
}

func TestMarkerIsUpdatedBeforeCallbacks(t *testing.T) {
	d, options := newMemoryDisk(), newTestOptions(t)
	l, _, _ := openTestLog(t, d, options)
	testutil.RequireNoError(t, l.EnableMarker())
	image := d.copyImage()
	l.Append([]Record{{}}, true, func(error) {
		if scan, err := scanLog(image, options.MarkerPath, nil); err != nil || scan.report.Marker != MarkerAhead {
			t.Errorf("the image from before the append still counts as current (error %v)", err)
		}
	})
	testutil.RequireNoError(t, l.Close())
}

func TestLackOfDescriptorsOnlyDelaysWrites(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		d := newMemoryDisk()
		l, _, _ := openTestLog(t, d, newTestOptions(t))
		appendEach(t, l, "opens the first file")
		synctest.Wait()
		failOperation(d, "open", syscall.EMFILE)
		// The rotations use up any spare file.
		for range 8 {
			l.Rotate()
			startAppend(l, "delayed", true)
			time.Sleep(time.Second)
		}
		d.setHook(nil)
		testutil.RequireNoError(t, <-startAppend(l, "later", true))
		testutil.RequireNoError(t, l.Close())
	})
}
