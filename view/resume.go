package view

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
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
	// RowCount is approximate.
	RowCount uint64 `json:"row_count"`
	// Verifier is the verifier's state at or before Position, and EarlierVerifier one before Position. Each is nil for the genesis.
	Verifier        []byte `json:"verifier"`
	EarlierVerifier []byte `json:"earlier_verifier"`
	// Attestations are those of the snapshot that the rows derive from, if any.
	Attestations []entry.Record `json:"attestations"`
	// CitedTombstones are the later positions that stubs have cited. Only a parallel replay saves a state with any.
	CitedTombstones []uint64 `json:"cited_tombstones,omitempty"`
}

func (h *savedHeader) setPosition(p tablePosition, expiredThrough int64) {
	h.Position, h.ChainHash, h.EventCount, h.LastCheckpoint, h.ExpiredThrough = p.position, p.chainHash, p.eventCount, p.lastCheckpoint, expiredThrough
}

func (h *savedHeader) getPosition() tablePosition {
	return tablePosition{position: h.Position, eventCount: h.EventCount, chainHash: h.ChainHash, lastCheckpoint: h.LastCheckpoint, lastErasure: h.Position}
}

// startState is what a start has loaded into the table.
type startState struct {
	// saved is nil unless the rows are the view's own: attached, or else its saved state.
	saved *savedHeader
	// offer is the snapshot that the rows derive from, or nil.
	offer *snapshotOffer
	// streamOptions is where the log continues.
	streamOptions        viewsource.StreamOptions
	stream               earlyStream
	hasRequestedSnapshot bool
	// lacksSnapshot reports that the start has looked for a snapshot and found none, or ignores them.
	lacksSnapshot bool
	// replayedVerifier is the encoding of streamOptions.Start after a parallel replay, and otherwise nil.
	replayedVerifier []byte
	// awaitedCheckpoint is that of the requested snapshot, once its states are attested.
	awaitedCheckpoint uint64
}

// stateRefusal is a reason not to start from the saved state.
type stateRefusal struct{ error }

func (s *shardView) getSavedStateName() string { return s.id.String() + ".state" }

func (s *shardView) getRowReferenceName() string { return s.id.String() + rowReferenceSuffix }

func (s *shardView) openSavedState() error {
	definition := &s.view.definition
	secret := s.source.DeriveSecret(fmt.Sprintf("saved state of view %s version %d in shard %s", definition.Name, definition.Version, s.id))
	s.savedState = savedstate.New(filepath.Join(s.view.getChunkDirectory(), s.getSavedStateName()), secret)
	path, err := filepath.Abs(filepath.Join(s.view.getChunkDirectory(), s.getRowReferenceName()))
	s.rowLocation = rowfile.Location{Root: s.view.options.SharedMemoryDirectory, ReferencePath: path, Secret: secret}
	return err
}

// deleteKeptRows deletes the rows in shared memory and the saved state.
func (s *shardView) deleteKeptRows() {
	if s.savedState != nil {
		s.deleteSavedState()
		s.deleteSharedRows()
	}
}

func (s *shardView) deleteSharedRows() {
	if err := s.rowLocation.Remove(); err != nil {
		s.logger.Error("the rows, which may hold erased content, remain in shared memory; delete them", "error", err)
	}
}

func (s *shardView) deleteSavedState() {
	s.savedPosition.Store(0)
	if err := s.savedState.Delete(); err != nil {
		s.logger.Error("the saved state, which may hold erased content, remains in the cache directory; delete it", "error", err)
	}
}

// loadStartState attaches to the rows in shared memory, or else loads the saved state, or else the best snapshot.
func (s *shardView) loadStartState(ctx context.Context, start *startState) (err error) {
	if s.savedState != nil && !s.view.options.IgnoreSnapshots {
		for _, loadOwnRows := range []func(context.Context, *startState) error{s.attachSharedRows, s.loadSavedState} {
			err = loadOwnRows(ctx, start)
			if refusal, isRefusal := errors.AsType[stateRefusal](err); isRefusal && ctx.Err() == nil {
				s.logger.Warn("saved state refused", "reason", refusal.error)
				s.resetState()
				start.saved, start.offer, start.streamOptions = nil, nil, viewsource.StreamOptions{}
			} else if err != nil {
				return err
			} else if start.saved != nil {
				// This start does not see the tombstones since the cached chunks' checkpoint.
				return s.cache.retainChunks(nil)
			}
		}
	}
	// A snapshot skips tombstones.
	s.deleteKeptRows()
	s.createRowFile()
	start.offer, start.streamOptions, err = s.restoreBestSnapshot(ctx, start)
	start.lacksSnapshot = start.offer == nil
	return err
}

// loadSavedState leaves start.saved nil if there is no saved state.
func (s *shardView) loadSavedState(ctx context.Context, start *startState) error {
	encoded, err := s.savedState.Open()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return stateRefusal{err}
	}
	if err := json.Unmarshal(encoded, &start.saved); err != nil {
		return stateRefusal{err}
	}
	if err := s.prepareResume(ctx, start); err != nil {
		return err
	}
	s.createRowFile()
	if err := s.savedState.LoadRows(ctx, s.table.loadRows); err != nil {
		return stateRefusal{err}
	}
	for _, position := range start.saved.CitedTombstones {
		s.table.stubs.addTombstone(position)
	}
	// The stubTracker has them now, and later headers are written only once it is empty, or together with hasOpenStubs.
	start.saved.CitedTombstones = nil
	s.table.commitPosition(start.saved.getPosition(), start.saved.ExpiredThrough)
	s.savedPosition.Store(start.saved.Position)
	s.logger.Info("saved state loaded", "position", start.saved.Position, "row_count", s.table.store.GetUsage().RowCount)
	return nil
}

// prepareResume checks start.saved against the shard, and opens the stream.
func (s *shardView) prepareResume(ctx context.Context, start *startState) error {
	head, err := s.source.GetHeadPosition(ctx)
	if err == nil && head < start.saved.Position {
		// The head of a lagging replica does not show where the shard ends.
		head, err = s.source.GetConfirmedHeadPosition(ctx)
	}
	if err != nil {
		return err
	}
	if err := start.decodeSavedHeader(head); err != nil {
		return stateRefusal{err}
	}
	if err := s.checkSavedState(ctx, start, head); err != nil {
		return err
	}
	s.updateProgress(func(progress *Progress) {
		progress.Phase, progress.Reason, progress.ResumedFrom = PhaseRestoring, "", start.saved.Position
		if start.offer != nil {
			progress.RestoredFrom = start.offer.Checkpoint
		}
	})
	start.stream.openAhead(ctx, start.streamOptions, start.saved.RowCount)
	return nil
}

func (start *startState) decodeSavedHeader(head uint64) (err error) {
	for _, record := range start.saved.Attestations {
		decoded, err := entry.Decode(record.Data)
		if err != nil {
			return err
		}
		if start.offer == nil {
			start.offer = &snapshotOffer{Attest: *decoded.Attest}
		}
		start.offer.attestations = append(start.offer.attestations, client.Record{Record: record, Entry: decoded})
	}
	// A stream checks the kept head, and feeds the relay, from its first page on. So it needs one.
	state := start.saved.Verifier
	if head == start.saved.Position {
		state = start.saved.EarlierVerifier
	}
	if state != nil {
		start.streamOptions.Start, err = verifier.Restore(state)
	}
	return err
}

// checkSavedState returns a stateRefusal unless the state lies on the shard's chain and is worth loading.
func (s *shardView) checkSavedState(ctx context.Context, start *startState, head uint64) error {
	saved := start.saved
	if saved.Position > head {
		return stateRefusal{fmt.Errorf("its position %d is after the shard's head at %d", saved.Position, head)}
	}
	if chainHash, err := s.source.GetChainHash(ctx, saved.Position); err != nil {
		return err
	} else if chainHash != saved.ChainHash {
		return stateRefusal{fmt.Errorf("the shard has another chain hash at its position %d", saved.Position)}
	}
	if err := s.catalog.searchUpTo(ctx, head); err != nil {
		return err
	}
	isAttester, err := s.hasAttesterGrant(ctx)
	if err != nil {
		return err
	}
	isAttester = isAttester && saved.LastCheckpoint != 0
	// Replaying an entry costs about as much as restoring a row.
	breakEvenPosition := saved.Position + saved.RowCount
	if head <= breakEvenPosition && !isAttester {
		return nil
	}
	s.requestRecentSnapshot(ctx, start, head, breakEvenPosition, nil)
	offer, err := s.chooseOffer(ctx, nil)
	var laterCheckpoint uint64
	if start.lacksSnapshot = offer == nil; err == nil && isAttester && start.lacksSnapshot {
		laterCheckpoint, err = s.findLastCheckpoint(ctx, saved.Position, head)
	}
	switch {
	case err != nil:
		return err
	case offer != nil && offer.Checkpoint > breakEvenPosition:
		return stateRefusal{fmt.Errorf("its position %d is far behind the snapshot at %d", saved.Position, offer.Checkpoint)}
	case isAttester && (offer == nil && laterCheckpoint == 0 || offer != nil && offer.Checkpoint < saved.LastCheckpoint):
		return stateRefusal{fmt.Errorf("it is past the checkpoint at %d, which this view may have to attest", saved.LastCheckpoint)}
	}
	return nil
}

// openStream returns the records after the table's position.
func (s *shardView) openStream(ctx context.Context, start *startState) (viewsource.Stream, error) {
	err := start.stream.openStream(ctx, start.streamOptions, 0)
	switch {
	case err == nil && (start.saved != nil || start.replayedVerifier != nil):
		return &resumedStream{Stream: start.stream.ReadAheadStream, savedPosition: s.table.position}, nil
	case start.saved == nil && start.offer != nil && entry.GetCode(err) == entry.CodeInvalidState:
		// Other integrity failures, such as that of the head file, say nothing about the snapshot.
		return nil, s.refuseSnapshot(start.offer, err)
	}
	return start.stream.ReadAheadStream, err
}

// resumedStream omits the records that the table already reflects. Its first result may be empty.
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
