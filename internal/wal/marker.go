package wal

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"golang.org/x/sys/unix"
)

// MarkerState says whether the log on disk is the one that the previous process last synced.
//
// The marker is a memory-mapped file on a tmpfs, so it survives the process but not a reboot. It
// names the newest durable batch by its random token, and is updated after each sync and before
// that batch's callbacks. A log that was restored, replaced or has diverged never contains the
// token, however long it grows.
type MarkerState int

const (
	// MarkerMissing means that there is no readable marker, so the disk may be a restored image.
	MarkerMissing MarkerState = iota
	// MarkerCurrent means that the log holds every record that was ever reported durable.
	MarkerCurrent
	// MarkerAhead means that the log falls short of the marker: it has lost durable records.
	MarkerAhead
)

// String returns "missing", "current" or "ahead".
func (s MarkerState) String() string { return [...]string{"missing", "current", "ahead"}[s] }

// The marker file is markerMagic, whose last byte is the version, and a token in native byte order.
const (
	markerMagic = "clmarkr1"
	markerSize  = 16
)

// readMarkerState compares the marker at path with the tokens of the log's last two batches. The
// marker may trail by one batch, if the process died between a sync and the marker's update.
func readMarkerState(path string, scan *scanner) (MarkerState, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return MarkerMissing, nil
	}
	if err != nil || len(content) != markerSize || string(content[:len(markerMagic)]) != markerMagic {
		return MarkerMissing, err
	}
	token := binary.NativeEndian.Uint64(content[len(markerMagic):])
	if token != 0 && (token == scan.last.token || token == scan.previousToken) {
		return MarkerCurrent, nil
	}
	return MarkerAhead, nil
}

type marker struct{ mapping []byte }

// createMarker atomically replaces the marker at path with one that holds token.
func createMarker(path string, token uint64) (*marker, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	if err := fileutil.WriteFile(path, binary.NativeEndian.AppendUint64([]byte(markerMagic), token), 0o600); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, markerSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, &os.PathError{Op: "mmap", Path: path, Err: err}
	}
	return &marker{mapping}, nil
}

func (m *marker) storeToken(token uint64) {
	atomic.StoreUint64((*uint64)(unsafe.Pointer(&m.mapping[len(markerMagic)])), token)
}

func (m *marker) close() error { return unix.Munmap(m.mapping) }
