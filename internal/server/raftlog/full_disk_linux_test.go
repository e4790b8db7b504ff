package raftlog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRemovalOfAGroupFreesItsFilesWithZeroBytesFree(t *testing.T) {
	const groupBytes, diskBytes = 16 << 20, 40 << 20
	directory := testutil.MountSmallDisk(t, diskBytes)
	if directory == "" {
		return
	}
	d := disk{t, filepath.Join(directory, "wal"), filepath.Join(t.TempDir(), "marker")}
	d.requireNoError(Create(d.directory, d.markerPath))
	d.useLog(func(log *Log) {
		group, _ := log.OpenGroup(1, func(bool) {})
		record := make([]byte, 1<<20)
		for write := range uint64(groupBytes / len(record)) {
			appendDurably(group, write+1, record)
		}
		filler := testutil.FillDisk(t, directory)
		defer func() { d.requireNoError(os.Remove(filler)) }()
		// These exceed all that the log can have allocated.
		for write := range uint64((diskBytes - groupBytes) / len(record)) {
			group.Append([][][]byte{{record}}, uint64(groupBytes/len(record))+write+1, func() {})
		}
		log.Flush()
		ctx := d.newContext(2 * time.Second)
		err := errors.Join(group.Remove(ctx), log.Erase(ctx))
		if byteCount := log.GetStatus().Bytes; byteCount >= groupBytes {
			err = errors.Join(fmt.Errorf("the log keeps the files of a removed group: %d bytes", byteCount), err)
		}
		testutil.ExpectFailure(t, "keeps the files of a removed group", err)
	})
}
