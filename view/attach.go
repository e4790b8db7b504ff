package view

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/removedkeys"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowfile"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowstore"
)

// commitMetadata is what each commit of the rows in shared memory records about the table.
// The file's attachment has the rest: a savedHeader of the same or an earlier position.
type commitMetadata struct {
	tablePosition
	expiredThrough int64
	// hasOpenStubs reports that the rows omit content on behalf of later tombstones. lastCitedPosition
	// is that of the last of them, or 0 in a commit of release 9733fbdfae7e.
	hasOpenStubs      bool
	lastCitedPosition uint64
}

func (t *table) encodeMetadata(rowCount int) (encoded rowfile.Metadata) {
	buffer := encoded[:copy(encoded[:], t.chainHash[:])]
	for _, value := range [...]uint64{t.position, t.eventCount, t.lastCheckpoint, t.lastErasure, uint64(t.expiredThrough), uint64(rowCount)} {
		buffer = binary.BigEndian.AppendUint64(buffer, value)
	}
	buffer = binary.BigEndian.AppendUint64(codec.AppendBool(buffer, !t.stubs.isEmpty()), t.stubs.lastCitedPosition)
	*(*removedkeys.Mark)(encoded[len(buffer):]) = t.removalMark
	return encoded
}

func decodeMetadata(encoded rowfile.Metadata) (m commitMetadata, rowCount uint64) {
	reader := codec.NewReader(encoded[:])
	reader.ReadInto(m.chainHash[:])
	for _, value := range []*uint64{&m.position, &m.eventCount, &m.lastCheckpoint, &m.lastErasure} {
		*value = uint64(reader.ReadInt64())
	}
	m.expiredThrough, rowCount, m.hasOpenStubs = reader.ReadInt64(), uint64(reader.ReadInt64()), reader.ReadBool()
	m.lastCitedPosition = uint64(reader.ReadInt64())
	reader.ReadInto(m.removalMark[:])
	return m, rowCount
}

// createRowFile replaces the rows at location by those of the empty table.
func (s *shardView) createRowFile(location rowfile.Location) {
	if s.savedState == nil {
		return
	}
	file, err := location.Create()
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

// openSharedRows reads the last commit that an earlier start has left in shared memory. Without one, the error is fs.ErrNotExist.
func (s *shardView) openSharedRows(own *ownRows) (err error) {
	if own.file, err = s.rowLocation.Open(); err != nil {
		return err
	}
	encoded, metadataErr := own.file.ReadMetadata()
	attachment, err := own.file.ReadAttachment()
	if err = errors.Join(metadataErr, err); err == nil {
		err = json.Unmarshal(attachment, &own.header)
	}
	if err != nil {
		return stateRefusal{err}
	}
	commit, rowCount := decodeMetadata(encoded)
	header := own.header
	if commit.position == 0 || commit.position < header.Position || commit.hasOpenStubs && commit.lastCitedPosition == 0 {
		return errors.New("the previous process ended before its rows in shared memory were complete")
	}
	if header.Position < commit.position {
		header.EarlierVerifier = header.Verifier
	}
	header.setPosition(commit.tablePosition, commit.expiredThrough)
	header.RowCount, own.commit = rowCount, commit
	return nil
}

func (s *shardView) attachSharedRows(ctx context.Context, own *ownRows) error {
	startedAt := time.Now()
	s.setRowFile(own.file)
	own.file = nil
	if err := s.table.attachRows(ctx, own.commit); err != nil {
		return err
	}
	s.retainSavedState(own.commit.lastErasure)
	s.logger.Info("rows attached", "position", own.commit.position, "row_count", own.header.RowCount, "duration", time.Since(startedAt))
	return nil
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
	err := t.store.AttachRows(ctx, func(rows []snapshot.Row) { pending = append(pending, t.indexOwnRows(rows)...) })
	if err != nil {
		return err
	}
	if commit.hasOpenStubs {
		t.stubs.addUnlistedTombstones(commit.lastCitedPosition)
	}
	if t.commitPosition(commit.tablePosition, commit.expiredThrough); commit.expiredThrough != 0 {
		t.expireRows(commit.expiredThrough)
	}
	t.resumeRebuilds(ctx, pending)
	return nil
}

// indexOwnRows adds rows that an earlier start has kept to the index, and returns the pending ones. It is safe for concurrent use.
func (t *table) indexOwnRows(rows []snapshot.Row) (pending []entry.KeyHash) {
	t.indexMutex.Lock()
	defer t.indexMutex.Unlock()
	var absent snapshot.Row
	for index := range rows {
		row := &rows[index]
		if row.NeedsRebuild {
			pending = append(pending, row.KeyHash)
		}
		if row.IsStub() && t.definition.GetRetention != nil && !rowstore.IsUnchangedStub(row) {
			t.changedStubs[row.KeyHash] = true
		} else if t.index != nil {
			t.notifyIndex(&absent, row)
		}
	}
	return pending
}

// resumeRebuilds starts the rebuilds of the results of indexOwnRows, and commits.
func (t *table) resumeRebuilds(ctx context.Context, pending []entry.KeyHash) {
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
}
