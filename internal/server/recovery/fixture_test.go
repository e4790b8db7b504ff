package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"maps"
	"math"
	"path"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	storageDirectory = "/storage"
	shardDirectory   = storageDirectory + "/shards/nl.rtm"
	segmentHeight    = 6
	segmentLength    = 1 << segmentHeight
	headerBytes      = 57
	rowBytes         = 40
	erasedPayload    = "payload-of-the-erased-event"
)

func formatPayload(position uint64) string { return fmt.Sprintf("payload-%d;", position) }

func appendEventsThrough(log *logtest.Log, position uint64) *logtest.Log {
	for log.GetPosition() < position {
		log.Admin.AppendEvent("scan", "key", formatPayload(log.GetPosition()+1))
	}
	return log
}

// forkAfter returns a log of size records that shares only the first commonSize with log.
func forkAfter(log *logtest.Log, commonSize, size uint64) *logtest.Log {
	fork := log.Fork(commonSize)
	fork.Admin.AppendEvent("scan", "key", "payload of the fork")
	return appendEventsThrough(fork, size)
}

// recoverAfter is forkAfter for a recovery that records epoch 1.
func recoverAfter(log *logtest.Log, commonSize, size uint64) *logtest.Log {
	recovered := log.Fork(commonSize)
	recovered.AppendData(recovered.CopyVerifier().BuildEpoch(1, nil).Data)
	return appendEventsThrough(recovered, size)
}

// testNode is the last replica of a shard. Its apply point is the encoded verifier.
type testNode struct {
	t             *testing.T
	history       *logtest.Log
	fileSystem    *vfs.MemFS
	objects       objectstore.Bucket
	peers         []batch.Copy
	salvagedPeers []SalvagedPeer
	// inheritance has the proposed form of each inherit entry.
	inheritance [][]byte
	// raftLog, unless nil, is the applied records followed by those of the unapplied entries.
	raftLog *logtest.Log
	begun   *Plan
	// onWrite, unless nil, precedes each change of a file.
	onWrite func(errorfs.Op)

	store *storage.Store
	shard *storage.ShardStore
}

// newTestNode returns a stopped node that has stored and compacted history through position.
func newTestNode(t *testing.T, history *logtest.Log, position uint64) *testNode {
	n := &testNode{t: t, history: history, fileSystem: vfs.NewCrashableMem()}
	n.start()
	if position > 0 {
		testutil.RequireNoError(t, errors.Join(n.shard.Append(history.GetBatch(1, position)), n.shard.Sync(position, history.Fork(position).CopyVerifier().EncodeState())))
		testutil.Must(n.shard.Compact(t.Context()))
	}
	n.stop()
	return n
}

func (n *testNode) cloneDisk(t *testing.T) *testNode {
	return &testNode{t: t, history: n.history, fileSystem: n.fileSystem.CrashClone(vfs.CrashCloneCfg{}), objects: n.objects, peers: n.peers}
}

func (n *testNode) start() {
	onWrite := n.onWrite
	fileSystem := errorfs.Wrap(n.fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if onWrite != nil && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
			onWrite(operation)
		}
		return nil
	}))
	store := testutil.Must(storage.Open(storageDirectory, storage.Options{
		Logger: slog.New(slog.DiscardHandler), MaintenanceBytesPerSecond: math.MaxInt, FileSystem: fileSystem, SegmentHeight: segmentHeight,
		Objects: n.objects, LocalHistoryBytes: math.MaxInt64,
	}))
	n.t.Cleanup(func() { _ = store.Close() })
	shard, err := store.OpenShard(n.history.Name, n.history.ID)
	if storage.IsCorruption(err) {
		shard, err = store.SalvageShard(n.history.Name, n.history.ID)
	}
	testutil.RequireNoError(n.t, err)
	n.store, n.shard = store, shard
}

func (n *testNode) stop() { testutil.RequireNoError(n.t, n.store.Close()) }

// repairFromProposals is the start's repair, with a write-ahead log of the records from position from on.
func (n *testNode) repairFromProposals(from uint64) {
	var proposed []replica.ProposedEntry
	for _, record := range n.history.ListRecords(from, n.history.GetPosition()) {
		next := replica.ProposedEntry{Timestamp: record.Timestamp}
		switch decoded := testutil.Must(entry.Decode(record.Data)); decoded.Kind {
		case entry.KindCheckpoint:
		case entry.KindEpoch:
			next.Epoch = &replica.Epoch{Number: decoded.Epoch.Number}
		case entry.KindInherit:
			next.Data = n.inheritance[decoded.Inherit.Index]
		default:
			next.Data = record.Data
		}
		proposed = append(proposed, next)
	}
	bounds := replica.ProposalBounds{MaxRecordCount: n.history.GetPosition(), MinTimestamp: proposed[0].Timestamp}
	testutil.RequireNoError(n.t, RepairFromProposals(n.t.Context(), n.shard, bounds, func() []replica.ProposedEntry { return proposed }))
}

func (n *testNode) getApplied() *verifier.Verifier {
	if n.shard.GetPosition() == 0 {
		return verifier.New(n.history.ID)
	}
	return testutil.Must(verifier.Restore(n.shard.GetApplyPoint()))
}

// planRecovery collects and decides, and requires that this changes no file of the shard.
func (n *testNode) planRecovery(request replica.RecoveryRequest) (*Plan, error) {
	n.t.Helper()
	request.Shard, request.AcceptsLossAfterHeads = n.history.Name, len(request.Heads) > 0
	before := n.readFiles(shardDirectory)
	evidence, err := Collect(n.t.Context(), Input{
		NodeName: "nl-1", Request: request, Review: testReview{n}, Applied: n.getApplied(), Store: n.shard,
		VerifyHead: func(head proof.Head) error { return n.history.Country.GetRegistry().VerifyHead(n.history.Name, head) },
		Registry:   n.history.Country.GetRegistry(),
		Genesis:    n.history.GetRecord(1).Data, Peers: n.peers, SalvagedPeers: n.salvagedPeers, Begun: n.begun, MaxReplayedRecords: math.MaxUint64,
	})
	testutil.RequireNoError(n.t, err)
	if !maps.EqualFunc(before, n.readFiles(shardDirectory), bytes.Equal) {
		n.t.Fatal("Collect changed a file")
	}
	return Decide(evidence, request)
}

// requireRefusal requires a refusal that contains text.
func (n *testNode) requireRefusal(request replica.RecoveryRequest, text string) {
	n.t.Helper()
	if _, err := n.planRecovery(request); err == nil || !strings.Contains(err.Error(), text) {
		n.t.Fatalf("the refusal is %v, expected one with %q", err, text)
	}
}

func acceptLossAfter(position uint64) replica.RecoveryRequest {
	return replica.RecoveryRequest{AcceptLossAfter: &position}
}

func giveHead(log *logtest.Log, size uint64) replica.RecoveryRequest {
	return replica.RecoveryRequest{Heads: []proof.Head{log.SignHead(size)}}
}

// requireRecovery applies plans until one keeps the log. Each must end at position of expected.
func (n *testNode) requireRecovery(request replica.RecoveryRequest, expected *logtest.Log, position uint64) {
	n.t.Helper()
	for stepCount := 0; ; stepCount++ {
		plan, err := n.planRecovery(request)
		testutil.RequireNoError(n.t, err)
		if plan.Position != position || plan.ChainHash != expected.GetChainHash(position) || stepCount > 3 {
			n.t.Fatalf("plan %d ends at position %d with chain hash %s, expected %d with %s", stepCount, plan.Position, plan.ChainHash, position, expected.GetChainHash(position))
		}
		n.begun = plan
		if err = Apply(n.t.Context(), plan, n.shard, n); errors.Is(err, ErrNeedsSalvage) {
			n.raftLog = nil
			n.shard, err = n.store.SalvageShard(n.history.Name, n.history.ID)
		}
		if testutil.RequireNoError(n.t, err); plan.KeepsLog() {
			return
		}
	}
}

// requireRecords restarts the node, and requires that it serves exactly the history through position, without erased content.
func (n *testNode) requireRecords(position uint64) {
	n.t.Helper()
	testutil.RequireNoError(n.t, n.shard.DiscardSalvagedRecords())
	n.stop()
	if n.start(); n.shard.GetPosition() != position || n.getApplied().GetChainHash() != n.history.GetChainHash(position) {
		n.t.Fatalf("the store reopens at position %d, expected %d", n.shard.GetPosition(), position)
	}
	if position == 0 {
		return
	}
	copies := batch.Copies{ShardID: n.history.ID, Head: n.history.SignHead(position), List: []batch.Copy{storage.Copy{Records: n.shard}}}
	for _, err := range copies.NewReader().Advance(n.t.Context(), verifier.New(n.history.ID), position) {
		testutil.RequireNoError(n.t, err)
	}
	if damage := testutil.Must(n.shard.Scrub(n.t.Context(), storage.Range{From: 1, To: position})); len(damage.Ranges) > 0 {
		n.t.Fatalf("the scrub found %+v", damage)
	}
	testutil.Must(n.shard.Compact(n.t.Context()))
	n.requireNoErasedPayload()
}

func (n *testNode) requireNoErasedPayload() {
	n.t.Helper()
	for name, content := range n.readFiles(shardDirectory) {
		if bytes.Contains(content, []byte(erasedPayload)) {
			n.t.Fatalf("%s holds the erased payload", name)
		}
	}
}

func (n *testNode) ResumeStore(_ context.Context, state *verifier.Verifier, resume func([]byte) error) error {
	n.raftLog = nil
	return resume(state.EncodeState())
}

func (n *testNode) AppendRecords(_ context.Context, state *verifier.Verifier, batches iter.Seq2[batch.Verified, error]) error {
	for verified, err := range batches {
		testutil.RequireNoError(n.t, errors.Join(err, n.shard.Append(verified)))
	}
	n.raftLog = nil
	return n.shard.Sync(state.GetPosition(), state.EncodeState())
}

// readFiles maps the path of each file below directory to its content. It omits the caches that any read of an object writes.
func (n *testNode) readFiles(directory string) map[string][]byte {
	files := map[string][]byte{}
	for _, name := range testutil.Must(n.fileSystem.List(directory)) {
		if name = path.Join(directory, name); testutil.Must(n.fileSystem.Stat(name)).IsDir() {
			maps.Copy(files, n.readFiles(name))
			continue
		} else if path.Ext(name) == ".directory" {
			continue
		}
		file := testutil.Must(n.fileSystem.Open(name))
		files[name] = testutil.Must(io.ReadAll(file))
		testutil.RequireNoError(n.t, file.Close())
	}
	return files
}

// changeFiles applies change to each file of the shard whose path contains text. A nil result deletes it.
func (n *testNode) changeFiles(text string, change func([]byte) []byte) {
	for name, content := range n.readFiles(shardDirectory) {
		if !strings.Contains(name, text) {
			continue
		}
		testutil.RequireNoError(n.t, n.fileSystem.Remove(name))
		if content = change(content); content != nil {
			file := testutil.Must(n.fileSystem.Create(name, vfs.WriteCategoryUnspecified))
			testutil.Must(file.WriteAt(content, 0))
			directory := testutil.Must(n.fileSystem.OpenDir(path.Dir(name)))
			testutil.RequireNoError(n.t, errors.Join(file.Sync(), file.Close(), directory.Sync(), directory.Close()))
		}
	}
}

func deleteFile([]byte) []byte { return nil }

func (n *testNode) damageFrame(position uint64) {
	payload := []byte(formatPayload(position))
	n.changeFiles(".records", func(content []byte) []byte { return bytes.Replace(content, payload, bytes.ToUpper(payload), 1) })
}

func (n *testNode) damageRow(position uint64) {
	n.changeFiles(formatSegmentFile(position, ".table"), func(content []byte) []byte {
		content[headerBytes+(position-1)%segmentLength*rowBytes] ^= 4
		return content
	})
}

func formatSegmentFile(position uint64, suffix string) string {
	return fmt.Sprintf("%016d%s", (position-1)/segmentLength*segmentLength+1, suffix)
}

// testReview is the Review of a node whose peers have applied nothing, and object to nothing.
type testReview struct{ *testNode }

func (r testReview) GetVerifier() *verifier.Verifier {
	if r.raftLog != nil {
		return r.raftLog.CopyVerifier()
	}
	return r.getApplied()
}

func (r testReview) ComputeRoot(size uint64) (entry.Hash, error) {
	if r.raftLog != nil {
		return proof.ComputeRoot(size, r.raftLog.ReadSubtree)
	}
	return r.shard.GetRoot(size)
}

func (r testReview) GetUnappliedChainHash(position uint64) (entry.Hash, bool) {
	if position > r.shard.GetPosition() {
		return r.raftLog.GetChainHash(position), true
	}
	return entry.Hash{}, false
}

func (r testReview) FindCommittedPosition() uint64 { return r.shard.GetPosition() }

func (testReview) ListPeerPositions() []uint64                       { return nil }
func (testReview) GetCopiedPosition() uint64                         { return 0 }
func (testReview) CheckAnswers() error                               { return nil }
func (testReview) CheckLogRecency() error                            { return nil }
func (testReview) CheckLog(map[uint64]entry.Hash) error              { return nil }
func (testReview) CheckRestoredRecency(uint64) error                 { return nil }
func (testReview) CheckRestored(uint64, map[uint64]entry.Hash) error { return nil }
func (testReview) CheckUnappliedEntries() error                      { return nil }

func (testReview) CheckPeersOfRestored(uint64, map[uint64]entry.Hash) error { return nil }
