package raftlog

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/wal"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

func (d disk) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(d.t.Context(), timeout)
	d.t.Cleanup(cancel)
	return ctx
}

func TestEraseKeepsTheRecordsOfAnUnopenedGroup(t *testing.T) {
	d := newDisk(t)
	d.appendRecord("first")
	identity := d.appendRecord("second")
	d.useLog(func(log *Log) {
		other, _ := log.OpenGroup(2, func(bool) {})
		for write := range uint64(2) {
			appendDurably(other, write+1, []byte("erasable content"))
			other.Release(write + 2)
			d.requireNoError(log.Erase(d.newContext(time.Minute)))
		}
	})
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(d.directory, "*"))) {
		if bytes.Contains(testutil.Must(os.ReadFile(path)), []byte("erasable content")) {
			t.Fatalf("file %s still holds the record", path)
		}
	}
	if reopened := d.expectRecords("first", "second"); reopened != identity {
		t.Fatalf("the identity is %+v, expected %+v", reopened, identity)
	}
	d.expectLostWrites(false)
	d.useLog(func(log *Log) {
		d.requireNoError(log.Erase(d.newContext(time.Minute)))
		openRewritingGroup(t, log)
		d.requireNoError(log.Erase(d.newContext(time.Minute)))
	})
	d.expectRecords("restated")
}

func TestReturnedRecordsSurviveAnEraseAndReachTheNextOwner(t *testing.T) {
	d := newDisk(t)
	d.appendRecord("first")
	d.useLog(func(log *Log) {
		group, records := log.OpenGroup(1, func(bool) {})
		group.ReturnRecords(records)
		d.requireNoError(log.Erase(d.newContext(time.Minute)))
		if _, records = log.OpenGroup(1, func(bool) {}); len(records) != 1 || string(records[0]) != "first" {
			t.Fatalf("the second OpenGroup returned %q, expected the record \"first\"", records)
		}
	})
	d.expectRecords("first")
}

func TestCopyOfAnUnopenedGroupReplacesItsRecordsAndKeepsItsLoss(t *testing.T) {
	d := newDisk(t)
	d.appendRecord("first")
	image := filepath.Join(t.TempDir(), "image")
	d.requireNoError(os.CopyFS(image, os.DirFS(d.directory)))
	d.appendRecord("lost")
	d.requireNoError(os.RemoveAll(d.directory))
	d.requireNoError(os.Rename(image, d.directory))
	// The process ends after the copy, before it drops a file.
	d.useLog(func(log *Log) {
		other, _ := log.OpenGroup(2, func(bool) {})
		appendDurably(other, 1, []byte("other"))
		log.groups[1].releaseBefore(math.MaxUint64)
		d.requireNoError(log.copyUnopenedGroups(t.Context()))
	})
	d.expectRecords("first")
	d.expectLostWrites(true)
	d.useLog(func(log *Log) {
		other, _ := log.OpenGroup(2, func(bool) {})
		if other.HasLostWrites() {
			t.Error("the copy of group 1 set HasLostWrites of group 2")
		}
		d.requireNoError(other.Remove(t.Context()))
		d.requireNoError(log.Erase(d.newContext(time.Minute)))
	})
	d.expectLostWrites(true)
	d.appendRecord("second")
	d.useLog(func(log *Log) { d.requireNoError(log.Erase(d.newContext(time.Minute))) })
	d.expectLostWrites(false)
	d.expectRecords("first", "second")
}

func TestCopyOfAnUnopenedGroupContinuesInTheReserve(t *testing.T) {
	d := newDisk(t)
	d.appendRecord("first")
	log := testutil.Must(Open(d.directory, Options{Options: wal.Options{MarkerPath: d.markerPath, ReserveBytes: 1 << 62}}, slog.Default()))
	d.requireNoError(log.Erase(d.newContext(time.Minute)))
	log.groups[1].spans[0].byteCount = 1 << 62
	if err := log.Erase(d.newContext(time.Second)); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Erase returned %v, expected a copy that does not fit to wait for space", err)
	}
	d.requireNoError(log.Close())
	d.expectRecords("first")
}

func TestUnopenedGroupDoesNotKeepTheFilesOfABusyOne(t *testing.T) {
	testutil.SkipIfShort(t)
	d := newDisk(t)
	d.appendRecord("unopened")
	d.useLog(func(log *Log) {
		busy, _ := log.OpenGroup(2, func(bool) {})
		for write := range uint64(retainedBytes>>20 + 8) {
			appendDurably(busy, write+1, make([]byte, 1<<20))
			busy.Release(write + 1)
		}
		go log.Run(t.Context())
		d.requireNoError(wait.PollUntil(d.newContext(time.Minute), releasePollInterval, func() bool { return log.GetStatus().Bytes <= retainedBytes/4 }))
	})
	d.expectRecords("unopened")
}
