package wal

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

// DefaultReserveBytes is the default of Options.ReserveBytes.
const DefaultReserveBytes = 256 << 20

// Options configures a Log.
type Options struct {
	// MarkerPath is the file of the restart marker. It is required, and belongs on a tmpfs outside
	// the data directory.
	MarkerPath string
	// MaxFileSize bounds preallocation. Files start at 1 MiB and grow with the write rate up to
	// this size. The default is 64 MiB.
	MaxFileSize int64
	// ReserveBytes is the free space below which CheckSpace fails. The default is 256 MiB.
	ReserveBytes int64
	// OnFailure, if set, is called once with the first I/O error, which is fatal to the log. It
	// must not call Close.
	OnFailure func(error)
}

// Open replays the log in directory, which it creates if necessary, and opens it for appending.
// It removes a torn tail, and everything that it has replayed is durable when it returns. It skips
// damaged batches and sets Report.Damage. A directory that does not hold one log yields a
// *CorruptionError; that and an error from replay leave the files and the marker unchanged. The
// caller ensures that only one process uses directory.
func Open(directory string, options Options, replay ReplayFunc) (*Log, Report, error) {
	if err := fileutil.CreateDirectory(directory); err != nil {
		return nil, Report{}, err
	}
	return openLog(systemDisk(directory), options, replay)
}

func openLog(d disk, options Options, replay ReplayFunc) (*Log, Report, error) {
	if options.MarkerPath == "" {
		return nil, Report{}, errors.New("wal: Options.MarkerPath is empty")
	}
	options.MaxFileSize = roundUpToBlock(cmp.Or(options.MaxFileSize, 64<<20))
	options.ReserveBytes = cmp.Or(options.ReserveBytes, DefaultReserveBytes)
	scan, err := scanLog(d, options.MarkerPath, replay)
	if err != nil {
		return nil, Report{}, err
	}
	if err := removeUnusedSpace(d, scan); err != nil {
		return nil, Report{}, err
	}
	l := &Log{options: options, disk: waitingDisk{d}, stopped: make(chan struct{})}
	l.hasWork.L = &l.mutex
	l.status = Status{LastSequence: scan.report.LastSequence, Bytes: scan.report.Bytes}
	w := &writer{log: l, files: scan.files, last: scan.last, nextSequence: scan.report.LastSequence + 1, fileStartTime: time.Now()}
	lastName := fileName{logID: generateToken()}
	if len(w.files) > 0 {
		lastName = w.getActiveFile().name
		if err := w.resumeLastFile(scan); err != nil {
			w.closeFiles()
			return nil, Report{}, err
		}
	}
	l.pool = startFilePool(l, lastName)
	go w.run()
	return l, scan.report, nil
}

// removeUnusedSpace removes the torn tail, and with it all that recycled files still held.
func removeUnusedSpace(d disk, scan *scanner) error {
	for _, name := range scan.unusedFiles {
		if err := d.removeFile(name.String()); err != nil {
			return err
		}
	}
	for _, file := range scan.files {
		if file.size > file.endOffset {
			if err := truncateFile(d, *file); err != nil {
				return err
			}
			file.size = file.endOffset
		}
	}
	return d.syncDirectory()
}

// resumeLastFile writes the last batch again. It may have been read from a cache although its
// sync failed or never ran, and after a failed sync the kernel no longer counts it as dirty.
func (w *writer) resumeLastFile(scan *scanner) (err error) {
	file := w.getActiveFile()
	if file.handle, err = w.log.disk.openFile(file.name.String()); err != nil {
		return err
	}
	buffer := allocateAligned(int64(len(scan.lastBytes)))
	copy(buffer, scan.lastBytes)
	if _, err := file.handle.WriteAt(buffer, scan.last.offset); err != nil {
		return err
	}
	if err := file.handle.syncData(); err != nil {
		return err
	}
	if scan.report.Marker == MarkerCurrent {
		w.marker, err = createMarker(w.log.options.MarkerPath, file.name.logID, scan.last)
	}
	return err
}

// generateToken returns an unpredictable value other than 0.
func generateToken() uint64 {
	var bytes [8]byte
	_, _ = rand.Read(bytes[:]) // never fails
	return binary.LittleEndian.Uint64(bytes[:]) | 1
}
