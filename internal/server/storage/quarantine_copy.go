package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	quarantineCopyBytes = 1 << 20
	// unreadableBlockBytes is the unit in which a copy omits what the device cannot read.
	unreadableBlockBytes = 4096
)

// QuarantineSalvagedRecords durably copies to QuarantineDirectory the local segments that SalvageShard has set aside
// and that have records above position after. It copies a log once while the shard is open. After ErrNoSpace, call it again.
func (s *ShardStore) QuarantineSalvagedRecords(ctx context.Context, after uint64) error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	state := s.state.Load()
	var ids []uint64
	if state.RetainedPosition > after {
		ids = slices.Clone(state.RetainedIDs)
	}
	if state.Prefix != nil && state.Log.Base == 0 && state.Prefix.Position > after {
		ids = append(ids, state.Prefix.ID)
	}
	for _, id := range ids {
		if copiedAfter, isCopied := s.quarantinedAfter[id]; isCopied && copiedAfter <= after {
			continue
		}
		if err := s.copyLogToQuarantine(ctx, id, after); err != nil {
			return fmt.Errorf("copy the records of shard %s above position %d to the quarantine: %w", s.name, after, err)
		}
		if s.quarantinedAfter == nil {
			s.quarantinedAfter = map[uint64]uint64{}
		}
		s.quarantinedAfter[id] = after
	}
	return nil
}

func (s *ShardStore) copyLogToQuarantine(ctx context.Context, id, after uint64) (err error) {
	positions, names, err := s.findLocalRange(id)
	if err != nil || positions.To <= after {
		return err
	}
	files, log, directory := s.store.files, logState{ID: id, SegmentHeight: s.store.options.SegmentHeight}, newQuarantinePath(s.name)
	defer func() {
		if err != nil {
			err = errors.Join(err, files.RemoveAll(directory))
		}
	}()
	for _, created := range []string{QuarantineDirectory, directory, log.getDirectory(directory)} {
		if err := createDirectory(files, created); err != nil {
			return err
		}
	}
	for _, name := range names {
		first := listFirstPositions([]string{name}, recordsSuffix, tableSuffix, signersSuffix)
		if len(first) == 0 || (first[0]-1)>>log.SegmentHeight < after>>log.SegmentHeight {
			continue
		}
		if err := copyReadableBlocks(ctx, files, log.getDirectory(s.directory)+"/"+name, log.getDirectory(directory)+"/"+name); err != nil {
			return err
		}
	}
	if err := files.SyncDirectory(log.getDirectory(directory)); err != nil {
		return err
	}
	// OpenQuarantinedLogs needs the state file, so no erasure starts on a partial copy.
	return writeStateFiles(files, directory, shardState{ShardID: s.id, Log: log})
}

// copyReadableBlocks writes zeros in place of each unreadable block, since a failing device must not block a recovery.
func copyReadableBlocks(ctx context.Context, files FileStore, sourceName, targetName string) error {
	source, err := files.OpenForRead(sourceName)
	if err != nil {
		return err
	}
	defer source.Close()
	size, err := source.GetSize()
	if err != nil {
		return err
	}
	target, err := createFile(files, targetName)
	if err != nil {
		return err
	}
	defer target.Close()
	buffer := make([]byte, min(size, quarantineCopyBytes))
	for offset := int64(0); offset < size; offset += quarantineCopyBytes {
		data := buffer[:min(size-offset, quarantineCopyBytes)]
		if _, err := source.ReadAt(data, offset); err != nil && !errors.Is(err, io.EOF) {
			for start := 0; start < len(data); start += unreadableBlockBytes {
				block := data[start:min(start+unreadableBlockBytes, len(data))]
				readCount, _ := source.ReadAt(block, offset+int64(start))
				clear(block[readCount:])
			}
		}
		if _, err := target.WriteAt(data, offset); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	return target.Sync()
}
