package wal

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

const (
	volatileSectorBytes = 4096
	// volatileWriteBackAge is when the cache writes an unsynced sector back by itself, as a kernel does.
	volatileWriteBackAge = time.Second
	// volatileKeptSectorCount recent sectors are exempt from that. Otherwise a stall of the test just before a
	// power loss would save every receipt of a build without fsync.
	volatileKeptSectorCount = 32
)

// volatileFile keeps unsynced writes in the process, so that SIGKILL drops them as a power loss would.
//
// The file DATA_DIRECTORY.failure selects a failure: "stall" blocks syncs, "full" fails writes,
// "sync-error" drops the writes of one sync and fails it, and "power-loss" ends the process during a
// sync, with a random half of its sectors written.
type volatileFile struct {
	systemFile
	failurePath string
	dirty       []volatileSector
}

type volatileSector struct {
	offset    int64
	data      []byte
	writtenAt time.Time
}

// newVolatileFile reopens direct without O_DIRECT, because the cached sectors are not aligned in memory.
func newVolatileFile(directory string, direct *os.File) (diskFile, error) {
	defer direct.Close()
	file, err := os.OpenFile(direct.Name(), os.O_WRONLY, 0)
	return &volatileFile{systemFile: systemFile{file}, failurePath: filepath.Dir(directory) + ".failure"}, err
}

func (f *volatileFile) getFailure() string {
	failure, _ := os.ReadFile(f.failurePath) // Without the file, the disk works.
	return string(failure)
}

func (f *volatileFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.getFailure() == "full" {
		return 0, syscall.ENOSPC
	}
	for start := 0; start < len(data); start += volatileSectorBytes {
		sector := bytes.Clone(data[start:min(len(data), start+volatileSectorBytes)])
		f.dirty = append(f.dirty, volatileSector{offset + int64(start), sector, time.Now()})
	}
	return len(data), f.writeBack(volatileWriteBackAge, volatileKeptSectorCount)
}

func (f *volatileFile) writeBack(minAge time.Duration, keptCount int) error {
	for ; len(f.dirty) > keptCount && time.Since(f.dirty[0].writtenAt) >= minAge; f.dirty = f.dirty[1:] {
		if _, err := f.File.WriteAt(f.dirty[0].data, f.dirty[0].offset); err != nil {
			return err
		}
	}
	return nil
}

func (f *volatileFile) syncData() error {
	for f.getFailure() == "stall" {
		time.Sleep(10 * time.Millisecond)
	}
	switch f.getFailure() {
	case "sync-error":
		f.dirty = nil
		_ = os.Remove(f.failurePath) // A repeated sync then succeeds, as it does on Linux.
		return syscall.EIO
	case "power-loss":
		for _, sector := range f.dirty {
			if rand.IntN(2) == 0 {
				_, _ = f.File.WriteAt(sector.data, sector.offset) // Any sector may be lost.
			}
		}
		os.Exit(1)
	}
	if err := f.writeBack(0, 0); err != nil {
		return err
	}
	return f.systemFile.syncData()
}

func (f *volatileFile) Truncate(size int64) error {
	if err := f.writeBack(0, 0); err != nil {
		return err
	}
	return f.File.Truncate(size)
}

func (f *volatileFile) Close() error {
	defer f.File.Close()
	return f.writeBack(0, 0)
}

func syncBatchUnlessDefective(file diskFile) error {
	if os.Getenv("DEFECT") == "no-fsync" {
		return nil
	}
	return file.syncData()
}
