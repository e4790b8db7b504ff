//go:build unix

package fileutil

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20

	// A DirectWriter is congested for congestionDuration after a window in which writes of at least
	// minCountedBytes took a quarter of the time. Smaller ones measure latency, not bandwidth.
	congestionWindow   = 250 * time.Millisecond
	congestionDuration = time.Second
	minCountedBytes    = 128 << 10
)

// DirectWriter copies data for direct I/O through one huge page. The device then gets one
// contiguous range instead of one for every 4 KiB, which journal/measurements/disk.md measures. It runs one
// write at a time. The zero value is ready for use, and maps its page at the first write.
type DirectWriter struct {
	mutex        sync.Mutex
	page         []byte
	windowStart  time.Time
	busyDuration time.Duration // since windowStart

	congestedAt atomic.Pointer[time.Time]
}

// IsCongested reports whether the device's bandwidth has recently limited the writes.
func (w *DirectWriter) IsCongested() bool {
	congestedAt := w.congestedAt.Load()
	return congestedAt != nil && time.Since(*congestedAt) < congestionDuration
}

func (w *DirectWriter) recordWrite(startTime time.Time) {
	now := time.Now()
	w.busyDuration += now.Sub(startTime)
	if elapsed := now.Sub(w.windowStart); elapsed >= congestionWindow {
		if w.busyDuration >= elapsed/4 {
			w.congestedAt.Store(new(now))
		}
		w.windowStart, w.busyDuration = now, 0
	}
}

// WriteAt calls write for consecutive pieces of the concatenation of parts, each at a page-aligned
// address and at its own file offset. Every piece but the last is a multiple of 4,096 bytes.
func (w *DirectWriter) WriteAt(parts [][]byte, offset int64, write func(piece []byte, offset int64) error) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.page == nil {
		if err := w.mapPage(); err != nil {
			return err
		}
	}
	startTime, startOffset, filledBytes := time.Now(), offset, 0
	for _, part := range parts {
		for len(part) > 0 {
			if filledBytes == len(w.page) {
				if err := write(w.page, offset); err != nil {
					return err
				}
				offset, filledBytes = offset+int64(filledBytes), 0
			}
			copiedBytes := copy(w.page[filledBytes:], part)
			part, filledBytes = part[copiedBytes:], filledBytes+copiedBytes
		}
	}
	if offset+int64(filledBytes)-startOffset >= minCountedBytes {
		defer w.recordWrite(startTime)
	}
	return write(w.page[:filledBytes], offset)
}

func (w *DirectWriter) mapPage() error {
	mapping, err := unix.Mmap(-1, 0, 2*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return fmt.Errorf("map %d bytes for direct I/O: %w", 2*hugePageBytes, err)
	}
	runtime.AddCleanup(w, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
	w.page = mapping[-uintptr(unsafe.Pointer(&mapping[0]))&(hugePageBytes-1):][:hugePageBytes]
	enableHugePages(w.page)
	return nil
}
