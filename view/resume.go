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
	// Verifier is the verifier's state at Position, and EarlierVerifier one before it, or nil for the genesis.
	Verifier        []byte `json:"verifier"`
	EarlierVerifier []byte `json:"earlier_verifier"`
	// Attestations are those of the snapshot that the rows derive from, if any.
	Attestations []entry.Record `json:"attestations"`
}

// startState is what a start has loaded into the table.
type startState struct {
	// saved is nil unless the rows are the view's saved state.
	saved *savedHeader
	// offer is the snapshot that the rows derive from, or nil.
	offer *snapshotOffer
	// streamOptions is where the log continues.
	streamOptions        viewsource.StreamOptions
	stream               earlyStream
	hasRequestedSnapshot bool
}

// stateRefusal is a reason not to start from the saved state.
type stateRefusal struct{ error }

func (s *shardView) getSavedStateName() string { return s.id.String() + ".state" }

func (s *shardView) openSavedState() {
	definition := &s.view.definition
	secret := s.source.DeriveSecret(fmt.Sprintf("saved state of view %s version %d in shard %s", definition.Name, definition.Version, s.id))
	s.savedState = savedstate.New(filepath.Join(s.view.getChunkDirectory(), s.getSavedStateName()), secret)
}

func (s *shardView) deleteSavedState() {
	if s.savedState == nil {
		return
	}
	s.savedPosition.Store(0)
	if err := s.savedState.Delete(); err != nil {
		s.logger.Error("the saved state, which may hold erased content, remains in the cache directory; delete it", "error", err)
	}
}

// loadStartState loads the saved state, or else the best snapshot.
func (s *shardView) loadStartState(ctx context.Context, start *startState) (err error) {
	if s.savedState != nil && !s.view.options.IgnoreSnapshots {
		err = s.loadSavedState(ctx, start)
		if refusal, isRefusal := errors.AsType[stateRefusal](err); isRefusal && ctx.Err() == nil {
			s.logger.Warn("saved state refused", "reason", refusal.error)
			s.resetState()
		} else if start.saved != nil || err != nil {
			return err
		}
	}
	// A snapshot skips tombstones.
	s.deleteSavedState()
	start.saved = nil
	start.offer, start.streamOptions, err = s.restoreBestSnapshot(ctx, start)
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
	if err := s.savedState.LoadRows(ctx, s.table.loadRows); err != nil {
		return stateRefusal{err}
	}
	s.table.commitLoad(start.saved.Position, start.saved.EventCount, start.saved.ExpiredThrough)
	s.savedPosition.Store(start.saved.Position)
	s.logger.Info("saved state loaded", "position", start.saved.Position, "row_count", s.table.store.GetUsage().RowCount)
	// This start does not see the tombstones since the cached chunks' checkpoint.
	return s.cache.retainChunks(nil)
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
	switch {
	case err != nil:
		return err
	case offer != nil && offer.Checkpoint > breakEvenPosition:
		return stateRefusal{fmt.Errorf("its position %d is far behind the snapshot at %d", saved.Position, offer.Checkpoint)}
	case isAttester && (offer == nil || offer.Checkpoint < saved.LastCheckpoint):
		return stateRefusal{fmt.Errorf("it is past the checkpoint at %d, which this view may have to attest", saved.LastCheckpoint)}
	}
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
