package storage

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io/fs"
)

const journalName = "journal"

// journal is a change to one segment that takes effect completely or not at all.
// It is durable before the segment is touched, and applying it twice is harmless.
// It never holds the bytes that it erases.
type journal struct {
	// Position is any position of the segment.
	Position uint64
	// Patches overwrite parts of the records file. If there are none, the
	// rewritten files replace the segment's.
	Patches []patch
}

// patch is Data at Offset, followed by zeros up to Size bytes.
type patch struct {
	Offset int64
	Size   int
	Data   []byte
}

// getRewriteSegment returns source under the name that its rewritten files have until they replace it.
func (f *logFiles) getRewriteSegment(source segment) segment {
	source.name = f.directory + "/rewrite"
	return source
}

func (f *logFiles) removeRewriteFiles() error {
	name := f.getRewriteSegment(segment{}).name
	return errors.Join(f.files.RemoveAll(name+recordsSuffix), f.files.RemoveAll(name+tableSuffix))
}

// commitJournal makes change durable and applies it. The caller holds l.maintenanceMutex.
func (l *recordLog) commitJournal(change journal) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(change); err != nil {
		return err
	}
	name := l.directory + "/" + journalName
	err := writeSyncedFile(l.files, name, encodeEnvelope(magicJournal, encoded.Bytes()))
	if errors.Is(err, ErrNoSpace) {
		if err := removeDurably(l.files, name); err != nil {
			return l.store.files.setFailure(err)
		}
		return err
	}
	if err == nil {
		err = syncParent(l.files, name)
	}
	if err == nil {
		err = l.applyJournal(change)
	}
	if err != nil {
		// The segment may be partly changed. The next open finishes the change.
		return l.store.files.setFailure(err)
	}
	return nil
}

// replayJournal applies the journal that a crash left, if it is complete.
func (l *recordLog) replayJournal() error {
	name := l.directory + "/" + journalName
	payload, err := readEnvelope(l.files, name, magicJournal)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case IsCorruption(err):
		return removeDurably(l.files, name)
	case err != nil:
		return err
	}
	var change journal
	if err := gob.NewDecoder(bytes.NewReader(payload)).Decode(&change); err != nil {
		return err
	}
	// The process may have stopped before it synced the journal.
	file, err := l.files.OpenForWrite(name)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := errors.Join(file.Sync(), syncParent(l.files, name)); err != nil {
		return err
	}
	return l.applyJournal(change)
}

func (l *recordLog) applyJournal(change journal) (err error) {
	target := l.getSegment(change.Position)
	if len(change.Patches) > 0 {
		err = l.applyPatches(target, change.Patches)
	} else {
		err = l.installRewrite(target)
	}
	if err != nil {
		return err
	}
	return removeDurably(l.files, l.directory+"/"+journalName)
}

func (l *recordLog) applyPatches(target segment, patches []patch) error {
	file, err := l.files.OpenForWrite(target.name + recordsSuffix)
	if err != nil {
		return err
	}
	defer file.Close()
	var buffer []byte
	for _, change := range patches {
		buffer = append(append(buffer[:0], change.Data...), make([]byte, change.Size-len(change.Data))...)
		l.fileMutex.Lock()
		_, err := file.WriteAt(buffer, change.Offset)
		l.fileMutex.Unlock()
		if err != nil {
			return err
		}
	}
	return file.Sync()
}

func (l *recordLog) installRewrite(target segment) error {
	// Freeing a large file takes milliseconds. An open handle delays that until readers can run again.
	replaced, openErr := l.files.OpenForWrite(target.name + recordsSuffix)
	if openErr == nil {
		defer replaced.Close()
	}
	err := func() error {
		l.fileMutex.Lock()
		defer l.fileMutex.Unlock()
		for _, suffix := range []string{recordsSuffix, tableSuffix} {
			err := l.files.Rename(l.getRewriteSegment(target).name+suffix, target.name+suffix)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		return nil
	}()
	if err != nil {
		return err
	}
	if err = syncParent(l.files, target.name); err == nil && openErr == nil {
		replaced.FreeIfRemoved()
	}
	return err
}
