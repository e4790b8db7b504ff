//go:build unix

package fileutil

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestDirectWriterSplitsDataIntoAlignedPieces(t *testing.T) {
	const startOffset = 8192
	var writer DirectWriter
	expected, actual := make([]byte, 2*hugePageBytes+4096), []byte(nil)
	rand.Read(expected)
	err := writer.WriteAt(slices.Collect(slices.Chunk(expected, 700_000)), startOffset, func(piece []byte, offset int64) error {
		if offset != startOffset+int64(len(actual)) || uintptr(unsafe.Pointer(&piece[0]))%hugePageBytes != 0 {
			t.Errorf("a piece at address %p has offset %d after %d bytes", piece, offset, len(actual))
		}
		actual = append(actual, piece...)
		return nil
	})
	if err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("WriteAt returned %v and wrote %d bytes, which differ from the %d expected", err, len(actual), len(expected))
	}
	if err := writer.WriteAt([][]byte{expected}, 0, func([]byte, int64) error { return syscall.ENOSPC }); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("WriteAt returned %v, expected ENOSPC", err)
	}
}

func TestDirectWriterIsCongestedOnlyWhileLargeWritesAreSlow(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		var writer DirectWriter
		for _, phase := range []struct {
			writeBytes   int
			busyDuration time.Duration // of each 10 ms
			expected     bool
		}{{4096, 9 * time.Millisecond, false}, {minCountedBytes, 3 * time.Millisecond, true}, {minCountedBytes, 2 * time.Millisecond, false}} {
			for range 200 {
				_ = writer.WriteAt([][]byte{make([]byte, phase.writeBytes)}, 0, func([]byte, int64) error { time.Sleep(phase.busyDuration); return nil })
				time.Sleep(10*time.Millisecond - phase.busyDuration)
			}
			if writer.IsCongested() != phase.expected {
				t.Errorf("IsCongested is %t after %+v", !phase.expected, phase)
			}
		}
	})
}
