package index

import (
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

// Pebble writes the content of its logs to new files when it opens. On a disk without room for that,
// the database opens read-only: lookups work, new postings stay in memory, and each Sync tries to reopen it.

const (
	probeFileName = "space-probe"
	// openOverheadBytes covers Pebble's new manifest, options and log.
	openOverheadBytes = 1 << 20
)

// hasSpaceToOpen allocates and frees the space that opening needs. Unlike the free size, that respects quotas.
func (d *Database) hasSpaceToOpen() bool {
	files, neededBytes := d.fileSystem.FS, int64(openOverheadBytes)
	names, _ := files.List(d.directory) // A new database has no directory.
	for _, name := range names {
		if info, err := files.Stat(files.PathJoin(d.directory, name)); err == nil && strings.HasSuffix(name, ".log") {
			neededBytes += info.Size()
		}
	}
	return !fileutil.IsSpaceError(d.fileSystem.monitor.RunWrite(func() error {
		path := files.PathJoin(d.directory, probeFileName)
		probe, err := files.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = probe.Write([]byte{0})
		return errors.Join(err, probe.Preallocate(0, neededBytes), probe.Close(), files.Remove(path))
	}))
}

// deferBatch keeps a batch of a read-only database for reopenForWriting.
func (d *Database) deferBatch(batch *pebble.Batch) {
	d.deferredMutex.Lock()
	defer d.deferredMutex.Unlock()
	d.deferredBatches = append(d.deferredBatches, slices.Clone(batch.Repr()))
}

// reopenForWriting fails with a space error while the database must stay read-only.
func (d *Database) reopenForWriting() error {
	if !d.isReadOnly.Load() {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isReadOnly.Load() || d.pebble == nil {
		return nil
	}
	if !d.hasSpaceToOpen() {
		return d.makeDiskFullError()
	}
	deferredBatches := d.deferredBatches
	if err := errors.Join(d.pebble.Close(), d.openPebble(false)); err != nil {
		return d.setFailure(err)
	}
	for _, encoded := range deferredBatches {
		batch := d.pebble.NewBatch()
		if err := errors.Join(batch.SetRepr(encoded), d.commit(batch, pebble.Sync), batch.Close()); err != nil {
			return d.setFailure(err)
		}
	}
	return nil
}
