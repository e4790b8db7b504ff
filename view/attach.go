package view

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowfile"
)

// commitMetadata is what each commit of the rows in shared memory records about the table.
// The file's attachment has the rest: a savedHeader of the same or an earlier position.
type commitMetadata struct {
	tablePosition
	expiredThrough int64
	// hasOpenStubs reports that the rows omit content on behalf of a later tombstone. Only the stubTracker can check that.
	hasOpenStubs bool
}

func (t *table) encodeMetadata(rowCount int) (encoded rowfile.Metadata) {
	buffer := encoded[:copy(encoded[:], t.chainHash[:])]
	for _, value := range [...]uint64{t.position, t.eventCount, t.lastCheckpoint, t.lastErasure, uint64(t.expiredThrough), uint64(rowCount)} {
		buffer = binary.BigEndian.AppendUint64(buffer, value)
	}
	codec.AppendBool(buffer, !t.stubs.isEmpty())
	return encoded
}

func decodeMetadata(encoded rowfile.Metadata) (m commitMetadata, rowCount uint64) {
	reader := codec.NewReader(encoded[:])
	reader.ReadInto(m.chainHash[:])
	for _, value := range []*uint64{&m.position, &m.eventCount, &m.lastCheckpoint, &m.lastErasure} {
		*value = uint64(reader.ReadInt64())
	}
	m.expiredThrough, rowCount, m.hasOpenStubs = reader.ReadInt64(), uint64(reader.ReadInt64()), reader.ReadBool()
	return m, rowCount
}

// createRowFile replaces the rows in shared memory by those of the empty table.
func (s *shardView) createRowFile() {
	if s.savedState == nil || s.view.options.IgnoreSnapshots {
		return
	}
	file, err := s.rowLocation.Create()
	if err != nil {
		s.reportPrivateRows(err)
	}
	s.setRowFile(file)
}

func (s *shardView) setRowFile(file *rowfile.File) {
	if file != nil {
		file.OnFailure = s.reportPrivateRows
	}
	s.table.store.SetFile(file)
}

func (s *shardView) reportPrivateRows(err error) {
	s.logger.Warn("the rows are not in shared memory, so a restart must copy them", "directory", s.rowLocation.Root, "error", err)
}

// attachSharedRows is loadSavedState for the rows that the previous process has left in shared memory.
func (s *shardView) attachSharedRows(ctx context.Context, start *startState) error {
	file, err := s.rowLocation.Open()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return stateRefusal{err}
	}
	s.setRowFile(file)
	commit, err := start.readCommit(file)
	if err != nil {
		return stateRefusal{err}
	}
	if err := s.prepareResume(ctx, start); err != nil {
		return err
	}
	startedAt := time.Now()
	if err := s.table.attachRows(ctx, commit); err != nil {
		return stateRefusal{err}
	}
	s.retainSavedState(commit.lastErasure)
	s.logger.Info("rows attached", "position", commit.position, "row_count", start.saved.RowCount, "duration", time.Since(startedAt))
	return nil
}

// readCommit sets start.saved.
func (start *startState) readCommit(file *rowfile.File) (commitMetadata, error) {
	encoded, metadataErr := file.ReadMetadata()
	attachment, err := file.ReadAttachment()
	if err = errors.Join(metadataErr, err); err == nil {
		err = json.Unmarshal(attachment, &start.saved)
	}
	if err != nil {
		return commitMetadata{}, err
	}
	commit, rowCount := decodeMetadata(encoded)
	saved := start.saved
	if commit.position == 0 || commit.position < saved.Position || commit.hasOpenStubs {
		return commit, errors.New("the previous process ended before its rows in shared memory were complete")
	}
	if saved.Position < commit.position {
		saved.EarlierVerifier = saved.Verifier
	}
	saved.setPosition(commit.tablePosition, commit.expiredThrough)
	saved.RowCount = rowCount
	return commit, nil
}

// retainSavedState deletes the saved state, unless it reflects minPosition.
func (s *shardView) retainSavedState(minPosition uint64) {
	var header struct{ Position uint64 }
	if encoded, err := s.savedState.Open(); err != nil || json.Unmarshal(encoded, &header) != nil || header.Position < minPosition {
		s.deleteSavedState()
		return
	}
	s.savedPosition.Store(header.Position)
}

// attachRows moves an empty table to the last commit of its store's file, and resumes that commit's background work.
func (t *table) attachRows(ctx context.Context, commit commitMetadata) error {
	var pending []entry.KeyHash
	err := t.store.AttachRows(ctx, func(rows []snapshot.Row) {
		t.indexMutex.Lock()
		defer t.indexMutex.Unlock()
		var absent snapshot.Row
		for index := range rows {
			row := &rows[index]
			if row.NeedsRebuild {
				pending = append(pending, row.KeyHash)
			}
			if row.IsStub() && t.definition.GetRetention != nil {
				t.changedStubs[row.KeyHash] = true
			} else if t.index != nil {
				t.notifyIndex(&absent, row)
			}
		}
	})
	if err != nil {
		return err
	}
	if t.commitPosition(commit.tablePosition, commit.expiredThrough); commit.expiredThrough != 0 {
		t.expireRows(commit.expiredThrough)
	}
	for _, keyHash := range pending {
		var row snapshot.Row
		if t.store.GetRow(keyHash, &row) {
			t.startRebuild(ctx, t.newRowRebuild(row, nil))
		}
		if t.store.IsStagingFull() {
			t.commitRows()
		}
	}
	t.commitRows()
	return nil
}
