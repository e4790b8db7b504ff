package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

const (
	blockCacheBytes = 32 << 20
	memTableBytes   = 8 << 20
	maxOpenFiles    = 1000
)

var (
	// ErrIncomplete means that the index lacks postings, because it is new or was
	// reset after damage. Add those after Index.GetPosition and try again.
	ErrIncomplete = errors.New("the index is incomplete")
	// ErrFailed wraps a write or fsync error after which the database accepts nothing.
	ErrFailed = errors.New("storage failed")

	errCorrupt = errors.New("the index is corrupt")
	// ErrClosed is the result of a lookup after Close, when the missing pages of a deleted index are no damage.
	ErrClosed = errors.New("the shard's storage is closed")

	errInterrupted = errors.New("the index merge was interrupted")
)

// Database holds the indexes of one node. Damage to its files is handled by
// deleting them all: every Index becomes empty and is filled again by its owner.
type Database struct {
	fileSystem *spaceWaitingFileSystem
	directory  string
	logger     *slog.Logger
	blocks     *blockCache

	indexes     sync.Map // the set of open *Index
	damaged     atomic.Bool
	filterBytes atomic.Int64 // the size of all runFilters
	failure     atomic.Pointer[error]

	mutex      sync.RWMutex // held for writing to replace or close pebble
	pebble     *pebble.DB
	generation uint64 // the number of resets
	isReadOnly atomic.Bool

	deferredMutex   sync.Mutex // with mutex held for reading
	deferredBatches [][]byte
}

// Open opens or creates the database in directory.
func Open(fileSystem vfs.FS, directory string, monitor *fileutil.WriteMonitor, logger *slog.Logger) (*Database, error) {
	d := &Database{fileSystem: newSpaceWaitingFileSystem(fileSystem, monitor), directory: directory, logger: logger, blocks: newBlockCache()}
	err := d.runUntilDiskFull(func() error {
		err := d.openPebble(!d.hasSpaceToOpen())
		if err != nil {
			logger.Warn("the index database does not open and will be rebuilt", "directory", directory, "error", err)
			err = d.recreatePebble()
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("open the index database %s: %w", directory, err)
	}
	return d, nil
}

func (d *Database) openPebble(isReadOnly bool) (err error) {
	d.isReadOnly.Store(isReadOnly)
	d.deferredBatches = nil
	options := &pebble.Options{
		ReadOnly:                   isReadOnly,
		FS:                         d.fileSystem,
		Logger:                     pebbleLogger{d},
		FormatMajorVersion:         pebble.FormatValueSeparation,
		CacheSize:                  blockCacheBytes,
		MemTableSize:               memTableBytes,
		MaxOpenFiles:               maxOpenFiles,
		L0CompactionThreshold:      16,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		L0StopWritesThreshold:      100,
		EventListener: &pebble.EventListener{
			DataCorruption: func(pebble.DataCorruptionInfo) { d.damaged.Store(true) },
			BackgroundError: func(err error) {
				d.logger.Warn("index database error", "error", err)
				d.detectDamage(err)
			},
		},
	}
	options.TargetFileSizes[0] = memTableBytes / 2
	// Pages are packed hashes and varints, which do not compress.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// Open can panic in its cleanup after an I/O error.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("pebble: %v", cause)
		}
	}()
	d.pebble, err = pebble.Open(d.directory, options)
	if failure := d.GetFailure(); err == nil && failure != nil {
		_ = d.pebble.Close() // Only releases the lock and the descriptors.
		d.pebble, err = nil, failure
	}
	return err
}

func (d *Database) recreatePebble() error {
	if err := d.fileSystem.RemoveAll(d.directory); err != nil {
		return err
	}
	d.damaged.Store(false)
	d.failure.Store(nil)
	return d.openPebble(false)
}

func (d *Database) detectDamage(err error) {
	if pebble.IsCorruptionError(err) || errors.Is(err, errCorrupt) || errors.Is(err, syscall.EIO) {
		d.damaged.Store(true)
	}
}

// use calls operation while d.pebble is open. If the database is found damaged,
// it resets the database and returns ErrIncomplete.
func (d *Database) use(operation func() error) error {
	d.mutex.RLock()
	generation := d.generation
	err := d.GetFailure()
	if err == nil && d.pebble == nil {
		err = pebble.ErrClosed
	}
	if err == nil && !d.damaged.Load() {
		err = cmp.Or(operation(), d.GetFailure())
	}
	d.detectDamage(err)
	isDamaged := d.damaged.Load()
	d.mutex.RUnlock()
	if isDamaged {
		return d.reset(generation)
	}
	return err
}

func (d *Database) reset(generation uint64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.GetFailure(); err != nil {
		return err
	}
	if d.pebble == nil {
		return pebble.ErrClosed
	}
	if generation != d.generation {
		return ErrIncomplete
	}
	d.logger.Warn("the index database is damaged and will be rebuilt", "directory", d.directory)
	d.generation++
	for x := range d.indexes.Range {
		x.(*Index).clear()
	}
	_ = d.pebble.Close() // Its files are deleted next.
	if err := d.recreatePebble(); err != nil {
		return d.setFailure(err)
	}
	return ErrIncomplete
}

// GetResetCount returns how often damage has emptied every Index.
func (d *Database) GetResetCount() uint64 {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.generation
}

func (d *Database) setFailure(cause error) error {
	err := fmt.Errorf("%w: index database %s: %s", ErrFailed, d.directory, cause.Error())
	d.failure.CompareAndSwap(nil, &err)
	return *d.failure.Load()
}

// GetFailure returns the error that wraps ErrFailed once the database has failed.
func (d *Database) GetFailure() error {
	if err := d.failure.Load(); err != nil {
		return *err
	}
	if d.fileSystem.failure.Err() != nil {
		return d.setFailure(context.Cause(d.fileSystem.failure))
	}
	return nil
}

// commit applies batch. Pebble reports a failed commit only to its logger.
func (d *Database) commit(batch *pebble.Batch, options *pebble.WriteOptions) error {
	if err := d.GetFailure(); err != nil {
		return err
	}
	if d.isReadOnly.Load() {
		d.deferBatch(batch)
		return nil
	}
	if err := batch.Commit(options); err != nil {
		return d.setFailure(err)
	}
	return d.GetFailure()
}

func (d *Database) deleteKeys(id uint64) error {
	batch := d.pebble.NewBatch()
	defer batch.Close() //nolint:errcheck // Only releases memory.
	if err := batch.DeleteRange(makeKey(id, 0), makeKey(id, 0xff), nil); err != nil {
		return err
	}
	return d.commit(batch, pebble.NoSync)
}

// RemoveIndex deletes the index id, which must not be open.
func (d *Database) RemoveIndex(id uint64) error {
	err := d.runUntilDiskFull(func() error {
		return d.use(func() error { return errors.Join(d.deleteKeys(id), d.deleteKeys(getReplacementID(id))) })
	})
	if errors.Is(err, ErrIncomplete) {
		return nil
	}
	return err
}

// Scrub reads every stored key and value, so that damage is found before a
// lookup depends on it. It returns ErrIncomplete if it reset the database.
func (x *Index) Scrub(ctx context.Context, throttle func(ctx context.Context, byteCount int) error) error {
	const stepBytes = 1 << 20
	for next := makeKey(x.id, 0); next != nil; {
		err := x.database.use(func() error {
			iterator, err := x.database.pebble.NewIter(&pebble.IterOptions{LowerBound: next, UpperBound: makeKey(x.id, 0xff)})
			if err != nil {
				return err
			}
			next = nil
			for isValid, byteCount := iterator.First(), 0; isValid && next == nil; isValid = iterator.Next() {
				if byteCount += len(iterator.Value()); byteCount > stepBytes {
					next = append([]byte(nil), iterator.Key()...)
				}
			}
			return iterator.Close()
		})
		if err == nil && next != nil {
			err = throttle(ctx, stepBytes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Close closes the database. Every Index must be closed first.
func (d *Database) Close() error {
	return d.runUntilDiskFull(func() error {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.pebble == nil {
			return nil
		}
		database := d.pebble
		d.pebble = nil
		return database.Close()
	})
}

// pebbleLogger turns Pebble's fatal errors into ErrFailed instead of an exit.
type pebbleLogger struct{ database *Database }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.database.logger.Warn("index database error", "error", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	_ = l.database.setFailure(fmt.Errorf(format, arguments...))
}
