package wal

import (
	"bytes"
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
// names the newest durable batch, and is updated after each sync and before that batch's callbacks.
// A log that was restored, replaced or has diverged never contains that batch's random token.
type MarkerState int

const (
	// MarkerMissing means that there is no readable marker, so the disk may be a restored image.
	MarkerMissing MarkerState = iota
	// MarkerCurrent means that the log holds every record that was ever reported durable.
	MarkerCurrent
	// MarkerAhead means that the log falls short of the marker: it has lost durable records.
	MarkerAhead
	// MarkerBehind means that the log continued under another marker, as on another host. That
	// shows no loss, and does not exclude one.
	MarkerBehind
)

// String returns "missing", "current", "ahead" or "behind".
func (s MarkerState) String() string { return [...]string{"missing", "current", "ahead", "behind"}[s] }

// The marker file is markerMagic, whose last byte is the version, and the fields of markedBatch in
// native byte order. Version 1 ends after the token.
const (
	markerMagic         = "clmarkr2"
	markerSize          = 32
	version1MarkerMagic = "clmarkr1"
	version1MarkerSize  = 16

	markerTokenOffset       = 8
	markerBatchNumberOffset = 16
	markerLogIDOffset       = 24
)

// markedBatch is the batch that a marker names. Its token is 0 if there is no readable marker.
type markedBatch struct{ token, batchNumber, logID uint64 }

func readMarker(path string) (markedBatch, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return markedBatch{}, nil
	}
	readField := func(offset int) uint64 { return binary.NativeEndian.Uint64(content[offset:]) }
	switch {
	case len(content) == markerSize && bytes.HasPrefix(content, []byte(markerMagic)):
		return markedBatch{readField(markerTokenOffset), readField(markerBatchNumberOffset), readField(markerLogIDOffset)}, nil
	case len(content) == version1MarkerSize && bytes.HasPrefix(content, []byte(version1MarkerMagic)):
		return markedBatch{token: readField(markerTokenOffset)}, nil
	}
	return markedBatch{}, err
}

// compareMarker compares the marker with the scanned log. A current marker may trail by one batch, if
// the process died between a sync and the marker's update.
func (s *scanner) compareMarker() MarkerState {
	switch {
	case s.marked.token == 0:
		return MarkerMissing
	case s.marked.token == s.last.token || s.marked.token == s.previousToken:
		return MarkerCurrent
	case s.hasMarkedBatch, len(s.files) > 0 && s.marked.logID == s.files[0].name.logID && s.marked.batchNumber < s.firstBatchNumber:
		return MarkerBehind
	}
	return MarkerAhead
}

type marker struct{ mapping []byte }

// createMarker atomically replaces the marker at path with one that names the batch last. On a full tmpfs
// it removes the marker and returns nil, so that the next start counts as a reboot.
func createMarker(path string, logID uint64, last batchHeader) (*marker, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	content := []byte(markerMagic)
	for _, field := range []uint64{last.token, last.batchNumber, logID} {
		content = binary.NativeEndian.AppendUint64(content, field)
	}
	if err := fileutil.WriteFile(path, content, 0o600); fileutil.IsSpaceError(err) {
		return nil, os.RemoveAll(path)
	} else if err != nil {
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

func (m *marker) storeBatch(last batchHeader) {
	m.storeField(markerBatchNumberOffset, last.batchNumber)
	m.storeField(markerTokenOffset, last.token)
}

func (m *marker) storeField(offset int, value uint64) {
	atomic.StoreUint64((*uint64)(unsafe.Pointer(&m.mapping[offset])), value)
}

func (m *marker) close() error { return unix.Munmap(m.mapping) }
