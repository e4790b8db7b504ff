package view

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/removedkeys"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowfile"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/savedstate"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// savedHeader is what a saved state holds besides its rows.
type savedHeader struct {
	Position       uint64     `json:"position"`
	ChainHash      entry.Hash `json:"chain_hash"`
	EventCount     uint64     `json:"event_count"`
	ExpiredThrough int64      `json:"expired_through"`
	LastCheckpoint uint64     `json:"last_checkpoint"`
	// RemovalMark is zero without Definition.TracksRemovedKeys.
	RemovalMark removedkeys.Mark `json:"removal_mark,omitzero"`
	// RowCount is approximate.
	RowCount uint64 `json:"row_count"`
	// Verifier is the verifier's state at or before Position, and EarlierVerifier one before Position. Each is nil for the genesis.
	Verifier        []byte `json:"verifier"`
	EarlierVerifier []byte `json:"earlier_verifier"`
	// Attestations are those of the snapshot that the rows derive from, if any.
	Attestations []entry.Record `json:"attestations"`
	// HasSnapshot reports that the rows derive from a snapshot, or that their log has enough attestations of one.
	HasSnapshot bool `json:"has_snapshot,omitzero"`
}

func (h *savedHeader) setPosition(p tablePosition, expiredThrough int64) {
	h.Position, h.ChainHash, h.EventCount, h.LastCheckpoint, h.ExpiredThrough = p.position, p.chainHash, p.eventCount, p.lastCheckpoint, expiredThrough
	h.RemovalMark = p.removalMark
}

func (h *savedHeader) getPosition() tablePosition {
	return tablePosition{position: h.Position, eventCount: h.EventCount, chainHash: h.ChainHash, lastCheckpoint: h.LastCheckpoint, lastErasure: h.Position, removalMark: h.RemovalMark}
}

// ownRows are the rows that an earlier start has kept: in shared memory, or as the saved state.
type ownRows struct {
	header *savedHeader
	// offer is the snapshot that the rows derive from, or nil.
	offer         *snapshotOffer
	streamOptions viewsource.StreamOptions
	// checkErr is set if no replica could tell whether the rows lie on the shard's chain.
	checkErr error
	// file is nil for the saved state, and once the table has taken it. commit is its last one.
	file   *rowfile.File
	commit commitMetadata
	// savedStubs are the pending rows that the table has loaded from the saved state.
	savedStubs []entry.KeyHash
}

func (o *ownRows) closeFile() {
	if o.file != nil {
		o.file.Close()
	}
}

// stateRefusal is a reason not to start from the saved state.
type stateRefusal struct{ error }

func (s *shardView) getSavedStateName() string { return s.id.String() + ".state" }

func (s *shardView) getRowReferenceName() string { return s.id.String() + rowReferenceSuffix }

func (s *shardView) openSavedState() error {
	definition := &s.view.definition
	secret := s.source.DeriveSecret(fmt.Sprintf("saved state of view %s version %d in shard %s", definition.Name, definition.Version, s.id))
	s.savedState = savedstate.New(filepath.Join(s.view.getChunkDirectory(), s.getSavedStateName()), secret)
	directory, err := filepath.Abs(s.view.getChunkDirectory())
	s.rowLocation = rowfile.Location{Root: s.view.options.SharedMemoryDirectory, ReferencePath: filepath.Join(directory, s.getRowReferenceName()), Secret: secret}
	return err
}

// getReplacementLocation is where a start builds its rows while it keeps those of s.rowLocation. No later start uses them.
func (s *shardView) getReplacementLocation() rowfile.Location {
	location := s.rowLocation
	location.ReferencePath = filepath.Join(filepath.Dir(location.ReferencePath), s.id.String()+".replacement"+rowReferenceSuffix)
	return location
}

// replaceKeptRows makes the table's rows, which have verified, the view's own. The earlier ones have missed tombstones.
func (s *shardView) replaceKeptRows(stream viewsource.Stream, start *startState) *stateSaver {
	s.deleteSavedState()
	saver := s.startSaver(stream, start)
	s.reportRemainingRows(s.rowLocation.ReplaceWith(s.getReplacementLocation()))
	return saver
}

func (s *shardView) deleteReplacementRows() {
	if s.savedState != nil {
		s.reportRemainingRows(s.getReplacementLocation().Remove())
	}
}

// deleteKeptRows deletes the rows in shared memory and the saved state.
func (s *shardView) deleteKeptRows() {
	if s.savedState != nil {
		s.deleteSavedState()
		s.deleteSharedRows()
	}
}

func (s *shardView) deleteSharedRows() { s.reportRemainingRows(s.rowLocation.Remove()) }

func (s *shardView) reportRemainingRows(err error) {
	if err != nil {
		s.logger.Error("the rows, which may hold erased content, remain in shared memory; delete them", "error", err)
	}
}

func (s *shardView) deleteSavedState() {
	s.savedPosition.Store(0)
	if err := s.savedState.Delete(); err != nil {
		s.logger.Error("the saved state, which may hold erased content, remains in the cache directory; delete it", "error", err)
	}
}

// openSavedRows reads the header of the saved state. Without one, the error is fs.ErrNotExist.
func (s *shardView) openSavedRows(own *ownRows) error {
	encoded, err := s.savedState.Open()
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, &own.header)
}

// checkOwnRows returns a stateRefusal if the rows do not lie on the shard's chain. It returns a current head.
func (s *shardView) checkOwnRows(ctx context.Context, own *ownRows) (head uint64, err error) {
	position := own.header.Position
	if head, err = s.source.GetHeadPosition(ctx); err == nil && head < position {
		// The head of a lagging replica does not show where the shard ends.
		head, err = s.source.GetConfirmedHeadPosition(ctx)
	}
	if err != nil {
		return 0, err
	} else if position > head {
		return 0, stateRefusal{fmt.Errorf("its position %d is after the shard's head at %d", position, head)}
	} else if err := own.decodeHeader(head); err != nil {
		return 0, stateRefusal{err}
	}
	chainHash, err := s.source.GetChainHash(ctx, position)
	if err == nil && chainHash != own.header.ChainHash {
		return 0, stateRefusal{fmt.Errorf("the shard has another chain hash at its position %d", position)}
	} else if entry.GetCode(err).IsIntegrityFailure() || entry.GetCode(err) == entry.CodePermissionDenied {
		return 0, err
	}
	own.checkErr = err
	return head, ctx.Err()
}

func (o *ownRows) decodeHeader(head uint64) (err error) {
	for _, record := range o.header.Attestations {
		decoded, err := entry.Decode(record.Data)
		if err != nil {
			return err
		}
		if o.offer == nil {
			o.offer = &snapshotOffer{Attest: *decoded.Attest}
		}
		o.offer.attestations = append(o.offer.attestations, client.Record{Record: record, Entry: decoded})
	}
	// A stream checks the kept head, and feeds the relay, from its first page on. So it needs one.
	state := o.header.Verifier
	if head == o.header.Position {
		state = o.header.EarlierVerifier
	}
	if state != nil {
		o.streamOptions.Start, err = verifier.Restore(state)
	}
	return err
}

// loadOwnRows fills the empty table, and opens the stream. If the rows are damaged, it returns a stateRefusal.
func (s *shardView) loadOwnRows(ctx context.Context, start *startState, own *ownRows) error {
	s.updateProgress(func(progress *Progress) {
		progress.Phase, progress.Reason, progress.ResumedFrom = PhaseRestoring, "", own.header.Position
		if own.offer != nil {
			progress.RestoredFrom = own.offer.Checkpoint
		}
	})
	start.stream.openAhead(ctx, own.streamOptions, own.header.RowCount)
	loadRows := s.loadSavedRows
	if own.file != nil {
		loadRows = s.attachSharedRows
	}
	if err := loadRows(ctx, own); err != nil {
		return stateRefusal{err}
	}
	start.saved, start.savedStubs, start.offer, start.streamOptions = own.header, own.savedStubs, own.offer, own.streamOptions
	// This start does not see the tombstones since the cached chunks' checkpoint.
	return s.cache.retainChunks(nil)
}

func (s *shardView) loadSavedRows(ctx context.Context, own *ownRows) error {
	s.createRowFile(s.rowLocation)
	var mutex sync.Mutex
	err := s.savedState.LoadRows(ctx, func(rows []snapshot.Row, pages []uint32) error {
		if err := s.table.storeLoadedRows(rows, pages); err != nil {
			return err
		}
		pending := s.table.indexOwnRows(rows)
		mutex.Lock()
		defer mutex.Unlock()
		own.savedStubs = append(own.savedStubs, pending...)
		return nil
	})
	if err != nil {
		return err
	}
	s.table.commitPosition(own.header.getPosition(), own.header.ExpiredThrough)
	s.table.resumeRebuilds(ctx, own.savedStubs)
	s.savedPosition.Store(own.header.Position)
	s.logger.Info("saved state loaded", "position", own.header.Position, "row_count", s.table.store.GetUsage().RowCount)
	return nil
}

// openStream returns the records after the table's position.
func (s *shardView) openStream(ctx context.Context, start *startState) (viewsource.Stream, error) {
	err := start.stream.openStream(ctx, start.streamOptions, 0)
	switch {
	case err == nil && start.saved != nil:
		return &resumedStream{Stream: start.stream.ReadAheadStream, savedPosition: start.saved.Position}, nil
	case start.saved == nil && start.offer != nil && entry.GetCode(err) == entry.CodeInvalidState:
		// Other integrity failures, such as that of the head file, say nothing about the snapshot.
		return nil, s.refuseSnapshot(start.offer, err)
	}
	return start.stream.ReadAheadStream, err
}

// resumedStream omits the records that a saved state reflects. Its first result may be empty.
type resumedStream struct {
	viewsource.Stream
	savedPosition uint64
}

func (s *resumedStream) ReadRecords(ctx context.Context) ([]client.Record, error) {
	for {
		records, err := s.Stream.ReadRecords(ctx)
		if err != nil || records[0].Position > s.savedPosition {
			return records, err
		}
		if omittedCount := s.savedPosition - records[0].Position + 1; omittedCount <= uint64(len(records)) {
			return records[omittedCount:], nil
		}
	}
}
