// Package history gets a replica the records that it does not apply itself: those that the leader's
// Raft log no longer holds (catch-up), those before the checkpoint from which it started (backfill),
// and those that its disk has damaged (repair). It trusts no peer's answer.
package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// recordsPerPeerCheck is how many records a catch-up replays before it looks for complete peers again.
const recordsPerPeerCheck = 1 << 16

// Peer is another replica of the shard.
type Peer interface {
	batch.Copy
	// FetchCheckpoint returns the verifier state before the last checkpoint entry from position from to
	// position to, or nil if there is none.
	FetchCheckpoint(ctx context.Context, from, to uint64) ([]byte, error)
}

func listCopies(peers []Peer) []batch.Copy {
	copies := make([]batch.Copy, len(peers))
	for i, peer := range peers {
		copies[i] = peer
	}
	return copies
}

// CatchUp brings a replica to a committed position.
type CatchUp struct {
	// Target has that position and its Merkle root, as the leader states them.
	Target proof.Head
	// Peers are asked in order.
	Peers []Peer
	// LatePeers are asked after Peers, and only for records and proofs.
	LatePeers []LatePeer
	// MaxReplayedRecords is the lag above which Run starts from a checkpoint. With math.MaxUint64 it never does.
	MaxReplayedRecords uint64
	// MinCompletePeers is the number of Peers that must hold the whole history through Target before Run
	// starts from a checkpoint. Until then it replays, unless the next record is in an object that a majority has confirmed.
	MinCompletePeers int
	// FetchSignedHeads, if not nil, returns heads that a majority has signed. Unless there is none, Run starts only from a
	// checkpoint that one of them includes, because only the leader has stated Target.
	FetchSignedHeads func(context.Context) ([]proof.Head, error)
	// Lookahead may be nil. Passing that of a failed Run saves its work.
	Lookahead *Lookahead
	// CheckSkipped, if not nil, can refuse the records that Run verifies and does not pass to StoreBatch.
	CheckSkipped func([]batch.Record) error
	// StoreBatch receives the replayed records.
	StoreBatch func(batch.Verified) error
	Logger     *slog.Logger
}

// Run advances state over the records that it replays, and returns the verifier at the target. If hasSkipped, it left out
// records, and the caller must backfill.
//
// A stub is accepted only if its tombstone is valid, and at or below the target. If every peer has compacted a
// later one, Run fails, and succeeds with the leader's next target.
func (c CatchUp) Run(ctx context.Context, state *verifier.Verifier) (_ *verifier.Verifier, hasSkipped bool, _ error) {
	if c.Lookahead == nil {
		c.Lookahead = new(Lookahead)
	}
	for state.GetPosition() < c.Target.Size && c.shouldSkip(ctx, state.GetPosition()) {
		if c.isNextRecordEvicted(ctx, state.GetPosition()) || c.hasCompletePeers(ctx, state.GetShardID()) {
			if skipped, err := c.skipRecords(ctx, state); skipped != nil || err != nil {
				return skipped, true, err
			}
			break
		}
		if err := c.replayRecords(ctx, state, min(state.GetPosition()+recordsPerPeerCheck, c.Target.Size)); err != nil {
			return state, false, err
		}
	}
	err := c.replayRecords(ctx, state, c.Target.Size)
	if entry.GetCode(err) == entry.CodeInvalidStub && c.MaxReplayedRecords != math.MaxUint64 && c.isNextRecordEvicted(ctx, state.GetPosition()) {
		return c.skipWithoutCheckpoint(ctx, state)
	}
	return state, false, err
}

// skipWithoutCheckpoint leaves the records after current, and their stubs, to the backfill. An object can have applied a
// tombstone that a recovery has lost, and repeating that erasure may need this replica's vote.
func (c CatchUp) skipWithoutCheckpoint(ctx context.Context, current *verifier.Verifier) (_ *verifier.Verifier, hasSkipped bool, _ error) {
	state, err := verifier.Restore(current.EncodeState())
	if err == nil {
		err = c.newCopies(current).ReplayIgnoringStubs(ctx, state, c.Target.Size, c.checkSkippedBatch)
	}
	return state, true, err
}

// hasCompletePeers reports whether MinCompletePeers peers prove their first record into Target, which
// one with a gap cannot.
func (c CatchUp) hasCompletePeers(ctx context.Context, shardID entry.Hash) bool {
	missingCount := c.MinCompletePeers
	for i := 0; missingCount > 0 && i+missingCount <= len(c.Peers); i++ {
		copies := batch.Copies{ShardID: shardID, Head: c.Target, List: []batch.Copy{c.Peers[i]}}
		if copies.VisitEntries(ctx, []uint64{entry.GenesisPosition}, func(int, *verifier.Prepared) {}) == nil {
			missingCount--
		}
	}
	return missingCount == 0
}

// shouldSkip also holds if a peer has evicted the next record, so that a vote does not wait for the object store.
func (c CatchUp) shouldSkip(ctx context.Context, position uint64) bool {
	return c.Target.Size-position > c.MaxReplayedRecords || c.MaxReplayedRecords != math.MaxUint64 && c.isNextRecordEvicted(ctx, position)
}

func (c CatchUp) isNextRecordEvicted(ctx context.Context, position uint64) bool {
	return slices.ContainsFunc(c.Peers[:min(1, len(c.Peers))], func(peer Peer) bool {
		archived, isArchived := peer.(storage.ArchivedCopy)
		if !isArchived {
			return false
		}
		_, evictedPosition, err := archived.ListReferences(ctx, c.Target.Size+1)
		return err == nil && evictedPosition > position
	})
}

func (c CatchUp) newCopies(state *verifier.Verifier) *batch.Copies {
	list := listCopies(c.Peers)
	for _, peer := range c.LatePeers {
		list = append(list, peer)
	}
	return &batch.Copies{ShardID: state.GetShardID(), Head: c.Target, List: list, OnRefusal: batch.LogRefusals(c.Logger)}
}

// skipRecords verifies from a peer's checkpoint after current to the target. It returns nil if there is none that it may use.
func (c CatchUp) skipRecords(ctx context.Context, current *verifier.Verifier) (*verifier.Verifier, error) {
	// Replaying one record proves that the target continues the replica's own chain.
	if position := current.GetPosition(); position > 0 && !c.isNextRecordEvicted(ctx, position) {
		if err := c.replayRecords(ctx, current, position+1); err != nil || position+2 >= c.Target.Size {
			return nil, err
		}
	}
	var signedHeads []proof.Head
	if c.FetchSignedHeads != nil {
		var err error
		if signedHeads, err = c.FetchSignedHeads(ctx); err != nil {
			return nil, err
		}
	}
	var failures []error
	for _, peer := range c.Peers {
		state, err := c.replayFromCheckpoint(ctx, peer, current, signedHeads)
		if err == nil {
			return state, nil
		}
		failures = append(failures, fmt.Errorf("start from the checkpoint of %s: %w", peer, err))
	}
	return nil, errors.Join(failures...)
}

func (c CatchUp) replayFromCheckpoint(ctx context.Context, peer Peer, current *verifier.Verifier, signedHeads []proof.Head) (*verifier.Verifier, error) {
	from, to := current.GetPosition()+2, c.Target.Size
	if len(signedHeads) > 0 {
		if to = min(to, slices.MaxFunc(signedHeads, func(a, b proof.Head) int { return cmp.Compare(a.Size, b.Size) }).Size); to < from {
			return nil, nil
		}
	}
	encoded, err := peer.FetchCheckpoint(ctx, from, to)
	if err != nil || len(encoded) == 0 {
		return nil, err
	}
	state, err := verifier.Restore(encoded)
	if err != nil {
		return nil, err
	}
	if state.GetPosition() <= current.GetPosition() {
		return nil, entry.Errorf(entry.CodeInvalidState, "received a state at position %d, expected one after position %d", state.GetPosition(), current.GetPosition())
	}
	if len(signedHeads) > 0 && !slices.ContainsFunc(signedHeads, func(head proof.Head) bool { return c.hasCheckpoint(ctx, head, state, encoded) }) {
		c.Logger.Warn("no signed head includes a peer's checkpoint, so the replica replays all records", "peer", peer.String(), "position", state.GetPosition()+1)
		return nil, ctx.Err()
	}
	return state, c.newCopies(current).ReplayFromCheckpoint(ctx, state, c.Target.Size, c.checkSkippedBatch)
}

// hasCheckpoint reports whether a peer proves that the record of head after state is the checkpoint of its encoding.
func (c CatchUp) hasCheckpoint(ctx context.Context, head proof.Head, state *verifier.Verifier, encoded []byte) (isIncluded bool) {
	copies := c.newCopies(state)
	copies.Head = head
	return state.GetPosition() < head.Size && copies.VisitEntries(ctx, []uint64{state.GetPosition() + 1}, func(_ int, prepared *verifier.Prepared) {
		isIncluded = prepared.Entry.Checkpoint != nil && prepared.Entry.Checkpoint.StateHash == entry.ComputeStateHash(encoded)
	}) == nil && isIncluded
}

func (c CatchUp) replayRecords(ctx context.Context, state *verifier.Verifier, last uint64) error {
	copies := c.newCopies(state)
	reader := copies.NewReader()
	checkCoverage := reader.CheckStubs
	reader.CheckStubs = func(ctx context.Context, records []batch.Record) error {
		if err := checkCoverage(ctx, records); err != nil {
			return err
		}
		return c.Lookahead.checkVerdictsThrough(ctx, copies, state, slices.Max(batch.ListCitedPositions(records)))
	}
	for verified, err := range reader.Advance(ctx, state, last) {
		if err == nil {
			err = checkVerdicts(verified)
		}
		if err == nil {
			err = c.StoreBatch(verified)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c CatchUp) checkSkippedBatch(verified batch.Verified) error {
	if err := checkVerdicts(verified); err != nil || c.CheckSkipped == nil {
		return err
	}
	return c.CheckSkipped(verified.GetRecords())
}

// checkVerdicts fails for an invalid entry, to which an honest replica gives no position.
func checkVerdicts(verified batch.Verified) error {
	for _, record := range verified.GetRecords() {
		if record.Rejected != nil {
			return entry.Errorf(entry.CodeRejectedEntry, "the fetched entry at position %d is invalid: %v", record.Position, record.Rejected)
		}
	}
	return nil
}
