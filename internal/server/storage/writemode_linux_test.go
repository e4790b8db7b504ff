package storage

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// BenchmarkWriteModes compares ways to write chunks to a file. Run it with -benchtime 2000x.
func BenchmarkWriteModes(b *testing.B) {
	const cachedTailBytes = 16 << 20
	for _, mode := range []string{"growing-cache", "dropping-cache", "direct"} {
		b.Run(mode, func(b *testing.B) {
			flags := os.O_CREATE | os.O_WRONLY
			if mode == "direct" {
				flags |= unix.O_DIRECT
			}
			file := testutil.Must(os.OpenFile(filepath.Join(b.TempDir(), "file"), flags, 0o600))
			defer file.Close()
			aligned := testutil.Must(unix.Mmap(-1, 0, chunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
			defer unix.Munmap(aligned) //nolint:errcheck // The benchmark ends.
			clear(aligned)
			b.SetBytes(chunkBytes)
			start, descriptor := testutil.GetCPUTime(), int(file.Fd())
			for size := int64(chunkBytes); size <= int64(b.N)*chunkBytes; size += chunkBytes {
				testutil.Must(file.Write(aligned))
				testutil.RequireNoError(b, unix.SyncFileRange(descriptor, 0, size, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE))
				if mode == "dropping-cache" && size > cachedTailBytes {
					testutil.RequireNoError(b, unix.Fadvise(descriptor, 0, size-cachedTailBytes, unix.FADV_DONTNEED))
				}
			}
			testutil.RequireNoError(b, file.Sync())
			b.ReportMetric(float64(testutil.GetCPUTime()-start)/float64(b.N*chunkBytes/1024), "cpu-ns/KiB")
		})
	}
}
