package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

var discardLogger = slog.New(slog.DiscardHandler)

// testPeer serves a log, and checkpointState as its last checkpoint.
type testPeer struct {
	batch.Copy
	checkpointState []byte
}

func (p testPeer) FetchCheckpoint(context.Context, uint64, uint64) ([]byte, error) {
	return p.checkpointState, nil
}

// testLog has an event that is kept, an erased one, a checkpoint, and the tombstone after it.
type testLog struct {
	*logtest.Log
	kept, checkpoint, tombstone uint64
}

func newTestLog(t *testing.T) testLog {
	log := testLog{Log: logtest.NewLog(t)}
	log.kept = log.Admin.AppendEvent("scan", "kept", "kept payload")
	log.Admin.AppendEvent("scan", "erased", "erased payload")
	for range 40 {
		log.Admin.AppendEvent("scan", "other", "other payload")
	}
	log.checkpoint = log.AppendCheckpoint()
	log.tombstone = log.Admin.EraseKey("erased")
	log.Compact()
	return log
}

func (l testLog) newHonestPeer() Peer {
	return testPeer{logtest.Copy{Log: l.Log}, l.GetVerdict(l.checkpoint).State}
}

func (l testLog) newWithholdingPeer() Peer {
	return testPeer{Copy: l.WithholdEvents(l.kept, l.tombstone)}
}

// runCatchUp brings an empty replica to position, and returns the records that it stored.
func (l testLog) runCatchUp(t *testing.T, position, maxReplayedRecords uint64, peers ...Peer) (stored []entry.Record, hasSkipped bool, _ error) {
	catchUp := CatchUp{Target: l.SignHead(position), Peers: peers, MaxReplayedRecords: maxReplayedRecords, Logger: discardLogger}
	catchUp.StoreBatch = func(verified batch.Verified) error {
		for _, record := range verified.GetRecords() {
			stored = append(stored, record.Record)
		}
		return nil
	}
	state, hasSkipped, err := catchUp.Run(t.Context(), verifier.New(l.ID))
	if err == nil && !bytes.Equal(state.EncodeState(), l.Fork(position).CopyVerifier().EncodeState()) {
		t.Fatalf("the verifier after the catch-up differs from the log's at position %d", position)
	}
	return stored, hasSkipped, err
}

func TestCatchUpRefusesAStubWithoutATombstoneAndAsksAnotherPeer(t *testing.T) {
	log := newTestLog(t)
	stored, _, err := log.runCatchUp(t, log.tombstone, math.MaxUint64, log.newWithholdingPeer())
	if entry.GetCode(err) != entry.CodeInvalidStub || len(stored) > 0 {
		t.Fatalf("the catch-up stored %d records and returned %v, expected none and code %s", len(stored), err, entry.CodeInvalidStub)
	}
	stored, _, err = log.runCatchUp(t, log.tombstone, math.MaxUint64, log.newWithholdingPeer(), log.newHonestPeer())
	if err != nil || !reflect.DeepEqual(stored, log.ListRecords(1, log.tombstone)) {
		t.Fatalf("the catch-up returned %v and stored %d records, expected the log's", err, len(stored))
	}
}

func TestCatchUpStoresNoStubOfAnUnauthorizedTombstone(t *testing.T) {
	log, lookahead := newTestLog(t), new(Lookahead)
	runCatchUp := func(history *logtest.Log, peer batch.Copy) (stubCount int, err error) {
		catchUp := CatchUp{Target: history.GetHead(), Peers: []Peer{testPeer{Copy: peer}}, MaxReplayedRecords: math.MaxUint64, Lookahead: lookahead, Logger: discardLogger}
		catchUp.StoreBatch = func(verified batch.Verified) error {
			stubCount += len(batch.ListCitedPositions(verified.GetRecords()))
			return nil
		}
		_, _, err = catchUp.Run(t.Context(), verifier.New(log.ID))
		return stubCount, err
	}
	// A faulty leader states the root of a history in which a key without a grant erases the kept event.
	invented := log.Fork(log.checkpoint - 1)
	tombstone := &entry.Tombstone{Targets: []entry.Target{{KeyHash: entry.HashKey(log.ID, []byte("kept"))}, {KeyHash: entry.HashKey(log.ID, []byte("erased"))}}}
	invented.AppendCheckpoint()
	invented.NewWriter(entry.GenesisPosition, logtest.NewSigner("leader")).AppendUnchecked(entry.Entry{Kind: entry.KindTombstone, Tombstone: tombstone})
	// The second round starts with the verdicts of the true history, which has a valid tombstone at that position.
	for range 2 {
		if stubCount, err := runCatchUp(invented, invented.WithholdEvents(log.kept, invented.GetPosition())); err == nil || stubCount > 0 {
			t.Fatalf("the catch-up stored %d stubs and returned %v, expected none and an error", stubCount, err)
		}
		if stubCount, err := runCatchUp(log.Log, logtest.Copy{Log: log.Log}); err != nil || stubCount != 1 {
			t.Fatalf("the catch-up with the true history stored %d stubs and returned %v, expected 1 and no error", stubCount, err)
		}
	}
}

func TestCatchUpNeedsATargetThatIncludesTheCompactedTombstones(t *testing.T) {
	log := newTestLog(t)
	_, _, err := log.runCatchUp(t, log.tombstone-1, math.MaxUint64, log.newHonestPeer())
	testutil.RequireCode(t, err, entry.CodeInvalidStub)
}

func TestCatchUpSkipsOnlyFromAStateThatACheckpointHashes(t *testing.T) {
	log := newTestLog(t)
	// This state is genuine, but no entry vouches for its grants.
	unhashed := testPeer{logtest.Copy{Log: log.Log}, log.Fork(log.checkpoint).CopyVerifier().EncodeState()}
	_, _, err := log.runCatchUp(t, log.tombstone, 10, unhashed)
	testutil.RequireCode(t, err, entry.CodeInvalidState)
	if stored, hasSkipped, err := log.runCatchUp(t, log.tombstone, 10, unhashed, log.newHonestPeer()); err != nil || !hasSkipped || len(stored) > 0 {
		t.Fatalf("the catch-up stored %d records and returned hasSkipped %t and %v", len(stored), hasSkipped, err)
	}
}

// repairFixture is a Repairer whose steps the test runs.
type repairFixture struct {
	*Repairer
	directory              string
	peers                  []Peer
	backfillErr, damageErr error
}

func newRepairFixture(t *testing.T, log testLog) *repairFixture {
	return openRepairFixture(t, log, t.TempDir())
}

func openRepairFixture(t *testing.T, log testLog, directory string) *repairFixture {
	f := &repairFixture{directory: directory, peers: []Peer{log.newWithholdingPeer()}}
	store := testutil.Must(storage.Open(f.directory, storage.Options{Logger: discardLogger}))
	t.Cleanup(func() { testutil.RequireNoError(t, store.Close()) })
	f.Repairer = NewRepairer(RepairConfig{
		Store: testutil.Must(store.OpenShard(log.Name, log.ID)), ListPeers: func() []Peer { return f.peers }, ScrubInterval: time.Hour, Logger: discardLogger,
		OnBackfill: func(err error) { f.backfillErr = err }, OnDamage: func(err error) { f.damageErr = err },
		OnScrubProgress: func() {}, OnBeyondRepair: func() { t.Error("the store was reported as beyond repair") },
	}, ScrubProgress{})
	return f
}

// finishWithHonestPeer runs steps until no work is left, and compares the store with log.
func (f *repairFixture) finishWithHonestPeer(t *testing.T, log testLog) {
	f.peers = append(f.peers, log.newHonestPeer())
	for hasWorked := true; hasWorked; {
		hasWorked = testutil.Must(f.performStep(t.Context()))
	}
	page, _, err := f.config.Store.ReadRecords(1, log.tombstone, math.MaxInt)
	testutil.RequireNoError(t, errors.Join(err, f.backfillErr, f.damageErr))
	if !bytes.Equal(page, log.EncodePage(1, log.tombstone)) || f.GetScrubProgress().CompletedAt == 0 {
		t.Fatalf("the store differs from the log, or its scrub is at %+v", f.GetScrubProgress())
	}
}

func TestBackfillChecksStubsAgainstTheTombstonesAfterItsStart(t *testing.T) {
	log := newTestLog(t)
	f, chain := newRepairFixture(t, log), log.Fork(log.checkpoint).CopyVerifier().GetChain()
	store := f.config.Store
	testutil.RequireNoError(t, store.StartAt(storage.Start{Position: log.checkpoint, ChainHash: chain.GetChainHash(), Frontier: chain.GetFrontier()}, nil))
	testutil.RequireNoError(t, errors.Join(store.Append(log.GetBatch(log.tombstone, log.tombstone)), store.Sync(log.tombstone, nil)))
	_, _ = f.performStep(t.Context()) // OnBackfill receives the error.
	testutil.RequireCode(t, f.backfillErr, entry.CodeInvalidStub)
	f.finishWithHonestPeer(t, log)
}

func TestDamageStaysReportedUntilAPeerSuppliesTheContent(t *testing.T) {
	log := newTestLog(t)
	f := newRepairFixture(t, log)
	store := f.config.Store
	testutil.RequireNoError(t, errors.Join(store.Append(log.GetBatch(1, log.tombstone)), store.Sync(log.tombstone, nil)))
	damageKeptEvent(t, f.directory)
	_, err := store.GetRecord(log.kept)
	if f.ReportError(err); !storage.IsCorruption(f.damageErr) {
		t.Fatalf("the read returned %v, and the reported damage is %v", err, f.damageErr)
	}
	_, _ = f.performStep(t.Context()) // OnDamage receives the error.
	testutil.RequireCode(t, f.damageErr, entry.CodeInvalidStub)
	f.finishWithHonestPeer(t, log)
}

func TestRepairerRepairsTheDamageThatKeepsADeletedIndexFromBeingRebuilt(t *testing.T) {
	log, directory := newTestLog(t), t.TempDir()
	store := testutil.Must(storage.Open(directory, storage.Options{Logger: discardLogger}))
	shard := testutil.Must(store.OpenShard(log.Name, log.ID))
	testutil.RequireNoError(t, errors.Join(shard.Append(log.GetBatch(1, log.tombstone)), shard.Sync(log.tombstone, nil), store.Close()))
	damageKeptEvent(t, directory)
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "index")))
	openRepairFixture(t, log, directory).finishWithHonestPeer(t, log)
}

func damageKeptEvent(t *testing.T, directory string) {
	path := testutil.Must(filepath.Glob(filepath.Join(directory, "shards", "*", "*", "*.records")))[0]
	testutil.RequireNoError(t, os.WriteFile(path, bytes.Replace(testutil.Must(os.ReadFile(path)), []byte("kept payload"), []byte("lost payload"), 1), 0o600))
}

func TestCatchUpDoesNotSkipToAnotherHistory(t *testing.T) {
	log := newTestLog(t)
	fork := log.Fork(log.kept)
	fork.Admin.AppendEvent("scan", "diverged", "diverged payload")
	catchUp := CatchUp{Target: log.GetHead(), Peers: []Peer{log.newHonestPeer()}, MaxReplayedRecords: 10, Logger: discardLogger}
	_, _, err := catchUp.Run(t.Context(), fork.CopyVerifier())
	testutil.RequireCode(t, err, entry.CodeChainMismatch)
}

// evictedPeer has evicted the records before its checkpoint, and cannot read the object store.
type evictedPeer struct {
	Peer
	evictedPosition uint64
}

func (p evictedPeer) ListReferences(context.Context, uint64) ([]storage.Reference, uint64, error) {
	return nil, p.evictedPosition, nil
}

func (p evictedPeer) ReadPage(ctx context.Context, from, to, treeSize uint64) ([]byte, []entry.Hash, error) {
	if from <= p.evictedPosition {
		return nil, nil, storage.ErrObjectStore
	}
	return p.Peer.ReadPage(ctx, from, to, treeSize)
}

func TestCatchUpSkipsEvictedRecordsWithOnePeer(t *testing.T) {
	log := newTestLog(t)
	peers := []Peer{evictedPeer{log.newHonestPeer(), log.checkpoint - 1}}
	catchUp := CatchUp{Target: log.GetHead(), Peers: peers, MaxReplayedRecords: 1000, MinCompletePeers: 2, Logger: discardLogger}
	if _, hasSkipped, err := catchUp.Run(t.Context(), log.Fork(log.kept).CopyVerifier()); err != nil || !hasSkipped {
		t.Fatalf("the catch-up returned hasSkipped %t and %v", hasSkipped, err)
	}
}

func TestCatchUpChecksTheRecordsThatItSkips(t *testing.T) {
	log, refusal := newTestLog(t), entry.Errorf(entry.CodeInvalidHead, "refused by CheckSkipped")
	for name, peer := range map[string]Peer{
		"from a checkpoint":    evictedPeer{log.newHonestPeer(), log.checkpoint - 1},
		"without a checkpoint": falselyEvictedPeer{evictedPeer{log.newWithholdingPeer(), log.checkpoint - 1}},
	} {
		catchUp := CatchUp{Target: log.GetHead(), Peers: []Peer{peer}, MaxReplayedRecords: 1000, Logger: discardLogger, StoreBatch: func(batch.Verified) error { return nil }}
		catchUp.CheckSkipped = func([]batch.Record) error { return refusal }
		if _, _, err := catchUp.Run(t.Context(), verifier.New(log.ID)); !errors.Is(err, refusal) {
			t.Errorf("%s: the catch-up returned %v, expected %v", name, err, refusal)
		}
	}
}

// falselyEvictedPeer serves the records that it reports as evicted.
type falselyEvictedPeer struct{ evictedPeer }

func (p falselyEvictedPeer) ReadPage(ctx context.Context, from, to, treeSize uint64) ([]byte, []entry.Hash, error) {
	return p.Peer.ReadPage(ctx, from, to, treeSize)
}

// inventingPeer proves the records of the signed history, and otherwise serves an invented one.
type inventingPeer struct {
	evictedPeer
	signed logtest.Copy
}

func (p inventingPeer) ProveRecords(ctx context.Context, positions []uint64, treeSize uint64) ([]verifier.ProvedRecord, error) {
	return p.signed.ProveRecords(ctx, positions, treeSize)
}

// A faulty leader states the target, and claims that the records before its checkpoint are evicted.
func TestCatchUpRefusesAnInventedCheckpoint(t *testing.T) {
	log := newTestLog(t)
	for _, forkPosition := range []uint64{log.kept, log.checkpoint - 2, log.GetPosition()} {
		invented := log.Fork(forkPosition)
		invented.Admin.Stream = 1
		invented.Admin.Delegate(entry.Grant{Subject: "invented", Permissions: entry.PermissionAppend})
		checkpoint := invented.AppendCheckpoint()
		leader := evictedPeer{testPeer{logtest.Copy{Log: invented}, invented.GetVerdict(checkpoint).State}, checkpoint - 1}
		catchUp := CatchUp{Target: invented.GetHead(), MaxReplayedRecords: 1000, MinCompletePeers: 2, Logger: discardLogger}
		catchUp.Peers = []Peer{inventingPeer{leader, logtest.Copy{Log: log.Log}}}
		catchUp.FetchSignedHeads = func(context.Context) ([]proof.Head, error) { return []proof.Head{log.GetHead()}, nil }
		if state, _, err := catchUp.Run(t.Context(), log.Fork(log.kept).CopyVerifier()); err == nil {
			t.Errorf("after a fork at position %d the replica took %d grants without their records or a signed head", forkPosition, len(state.ListGrants()))
		}
	}
}

// No other replica has a signed head.
func TestCatchUpRefusesAnInventedCheckpointOfItsOnlyPeer(t *testing.T) {
	log := newTestLog(t)
	invented := log.Fork(log.kept)
	invented.Admin.Delegate(entry.Grant{Subject: "invented", Permissions: entry.PermissionAppend})
	checkpoint := invented.AppendCheckpoint()
	leader := evictedPeer{testPeer{logtest.Copy{Log: invented}, invented.GetVerdict(checkpoint).State}, checkpoint - 1}
	catchUp := CatchUp{Target: invented.GetHead(), Peers: []Peer{leader}, MaxReplayedRecords: 1000, MinCompletePeers: 2, Logger: discardLogger}
	catchUp.FetchSignedHeads = func(context.Context) ([]proof.Head, error) { return nil, nil }
	var failure error
	if state, _, err := catchUp.Run(t.Context(), log.Fork(log.kept).CopyVerifier()); err == nil {
		failure = fmt.Errorf("the replica took %d grants without their records or a signed head", len(state.ListGrants()))
	}
	testutil.ExpectFailure(t, "without their records or a signed head", failure)
}

func TestCatchUpSkipsNothingWhileTheSignedHeadsAreUnknown(t *testing.T) {
	log, failure := newTestLog(t), errors.New("a follower has not answered")
	catchUp := CatchUp{Target: log.GetHead(), Peers: []Peer{log.newHonestPeer()}, MaxReplayedRecords: 10, Logger: discardLogger}
	catchUp.FetchSignedHeads = func(context.Context) ([]proof.Head, error) { return nil, failure }
	if _, _, err := catchUp.Run(t.Context(), verifier.New(log.ID)); !errors.Is(err, failure) {
		t.Fatalf("the catch-up returned %v, expected %v", err, failure)
	}
}

func TestCatchUpSkipsToACheckpointThatAnySignedHeadIncludes(t *testing.T) {
	log := newTestLog(t)
	abandoned := log.Fork(log.kept)
	for abandoned.GetPosition() < log.GetPosition() {
		abandoned.Admin.AppendEvent("scan", "abandoned", "")
	}
	for name, test := range map[string]struct {
		signedHeads []proof.Head
		hasSkipped  bool
	}{
		"no head, as after a recovery": {nil, true},
		"head at the checkpoint":       {[]proof.Head{log.SignHead(log.checkpoint)}, true},
		"head of an abandoned history": {[]proof.Head{abandoned.GetHead(), log.GetHead()}, true},
		"head before the checkpoint":   {[]proof.Head{log.SignHead(log.checkpoint - 1)}, false},
	} {
		catchUp := CatchUp{Target: log.GetHead(), Peers: []Peer{log.newHonestPeer()}, MaxReplayedRecords: 10, Logger: discardLogger, StoreBatch: func(batch.Verified) error { return nil }}
		catchUp.FetchSignedHeads = func(context.Context) ([]proof.Head, error) { return test.signedHeads, nil }
		if state, hasSkipped, err := catchUp.Run(t.Context(), verifier.New(log.ID)); err != nil || hasSkipped != test.hasSkipped || state.GetPosition() != log.GetPosition() {
			t.Errorf("%s: the catch-up returned hasSkipped %t and %v", name, hasSkipped, err)
		}
	}
}

func TestScrubThatEndedInTheFutureIsDue(t *testing.T) {
	for offset, isDue := range map[time.Duration]bool{-2 * time.Hour: true, -time.Minute: false, 720 * time.Hour: true} {
		repairer := NewRepairer(RepairConfig{ScrubInterval: time.Hour}, ScrubProgress{CompletedAt: time.Now().Add(offset).UnixMicro()})
		if delay := repairer.getTimeUntilScrub(); (delay <= 0) != isDue {
			t.Errorf("with CompletedAt at an offset of %s the delay is %s, expected isDue = %t", offset, delay, isDue)
		}
	}
}
