package logtest

import (
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// StartTimestamp is the timestamp of every genesis: 2026-01-01T00:00:00Z. Each later entry is one
// millisecond after the one before, plus any AdvanceClock.
const StartTimestamp int64 = 1_767_225_600_000_000

// Log is one shard's records with their hashes and verdicts. Its methods are safe for concurrent
// use, so a test server may read it while the test appends.
type Log struct {
	Country *Country
	Name    entry.ShardName
	ID      entry.Hash
	Origin  string
	// Admin writes under the creator's grant, and Root with two of the three root keys.
	Admin, Root *Writer

	t        testutil.TB
	mutex    sync.Mutex
	clock    int64
	verifier *verifier.Verifier
	records  []entry.Record
	verdicts []verifier.Verdict
	tree     proof.Tree
	// provesFacts is that of the genesis.
	provesFacts bool
}

func newLog(country *Country, name entry.ShardName, changes []entry.Change) *Log {
	country.t.Helper()
	return newLogFromGenesis(country, entry.Genesis{Name: name, Changes: changes})
}

func newLogFromGenesis(country *Country, fields entry.Genesis) *Log {
	country.t.Helper()
	fields.Nonce, fields.Roots, fields.ProvesFacts = [16]byte{1}, country.Roots, country.ProvesFacts
	fields.Creator = entry.Grant{Subject: "admin", Permissions: entry.AllPermissions, Depth: 8}
	if fields.HasHoldRule = country.HasHoldRule; fields.HasHoldRule {
		fields.Creator.Permissions |= entry.PermissionHold
	}
	genesis, shardID, err := entry.BuildGenesis(fields, country.AdminSigner)
	log := newEmptyLog(country, fields.Name, getValue(country.t, shardID, err))
	log.provesFacts = fields.ProvesFacts
	log.requireAccepted(log.AppendData(genesis))
	return log
}

func newEmptyLog(country *Country, name entry.ShardName, shardID entry.Hash) *Log {
	log := &Log{
		Country: country, Name: name, ID: shardID, Origin: proof.FormatOrigin(name, shardID),
		t: country.t, clock: StartTimestamp, verifier: verifier.New(shardID),
	}
	log.Admin = log.NewWriter(entry.GenesisPosition, country.AdminSigner)
	log.Root = log.NewWriter(entry.RootGrant, country.RootSigners[:2]...)
	return log
}

func getValue[T any](t testutil.TB, value T, err error) T {
	t.Helper()
	if err != nil {
		t.Fatalf("logtest: %v", err)
	}
	return value
}

func (l *Log) requireAccepted(verdict verifier.Verdict) uint64 {
	l.t.Helper()
	if verdict.Err != nil {
		l.t.Fatalf("logtest: entry at position %d was rejected: %v", verdict.Position, verdict.Err)
	}
	return verdict.Position
}

// Fork returns an independent log with the first size records, signed by the same nodes.
func (l *Log) Fork(size uint64) *Log {
	fork := newEmptyLog(l.Country, l.Name, l.ID)
	for _, record := range l.ListRecords(1, size) {
		fork.clock = record.Timestamp
		fork.AppendData(record.Data)
	}
	return fork
}

// AppendData appends any bytes at the next position, as a compromised majority could.
func (l *Log) AppendData(data []byte) verifier.Verdict {
	prepared := &verifier.Prepare(l.ID, [][]byte{data})[0]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.applyLocked(prepared)
}

// AppendWithoutSignatureCheck is AppendData for a compromised majority that also takes an invalid
// signature as valid. From then on the log's verdicts and checkpoints are that majority's.
func (l *Log) AppendWithoutSignatureCheck(data []byte) uint64 {
	l.t.Helper()
	prepared := &verifier.Prepare(l.ID, [][]byte{data})[0]
	prepared.Err = nil
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.requireAccepted(l.applyLocked(prepared))
}

// AppendWithoutEffect is AppendData for a compromised majority that takes a valid entry as invalid.
// From then on the log's verdicts and checkpoints are that majority's.
func (l *Log) AppendWithoutEffect(data []byte) {
	prepared := &verifier.Prepare(l.ID, [][]byte{data})[0]
	prepared.Err = entry.Errorf(entry.CodeInvalidSignature, "the majority ignores the entry")
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.applyLocked(prepared)
}

func (l *Log) applyLocked(prepared *verifier.Prepared) verifier.Verdict {
	verdict := l.verifier.Apply(prepared, l.clock)
	l.records = append(l.records, entry.Record{Position: verdict.Position, Timestamp: l.clock, Data: prepared.Data})
	l.verdicts = append(l.verdicts, verdict)
	l.tree.AppendLeaf(verdict.ChainHash[:])
	l.clock += time.Millisecond.Microseconds()
	return verdict
}

// AppendCheckpoint appends a valid checkpoint and returns its position. GetVerdict has its state.
func (l *Log) AppendCheckpoint() uint64 {
	l.t.Helper()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.requireAccepted(l.applyLocked(l.verifier.BuildCheckpoint()))
}

// AdvanceClock adds duration to the timestamp of the next entry.
func (l *Log) AdvanceClock(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.clock += duration.Microseconds()
}

// GetClock returns the timestamp of the next entry.
func (l *Log) GetClock() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.clock
}

// Compact replaces each body that an accepted tombstone covers with a stub that cites the first
// such tombstone. Records returned earlier keep their bodies.
func (l *Log) Compact() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i, record := range l.records {
		decoded, err := entry.Decode(record.Data)
		if err != nil || decoded.Kind != entry.KindTombstone || l.verdicts[i].Err != nil {
			continue
		}
		for j := range l.records[:i] {
			earlier := &l.records[j]
			earlier.Data, _ = entry.EraseEvents(l.ID, earlier.Data, func(index int, keyHash entry.KeyHash) uint64 {
				if decoded.Tombstone.Covers(record.Position, earlier.Position, index, keyHash) {
					return record.Position
				}
				return 0
			})
		}
	}
}

// GetPosition returns the last position.
func (l *Log) GetPosition() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return uint64(len(l.records))
}

// GetRecord returns the record at position.
func (l *Log) GetRecord(position uint64) entry.Record { return l.ListRecords(position, position)[0] }

// ListRecords returns the records at positions from to to, inclusive. They share their Data with
// the log, so clone it before altering it.
func (l *Log) ListRecords(from, to uint64) []entry.Record {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.records[from-1 : to : len(l.records)])
}

// EncodePage returns the page encoding of ListRecords.
func (l *Log) EncodePage(from, to uint64) []byte {
	var page []byte
	for _, record := range l.ListRecords(from, to) {
		page = entry.AppendRecord(page, record)
	}
	return page
}

// GetVerdict returns the verdict at position.
func (l *Log) GetVerdict(position uint64) verifier.Verdict {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.verdicts[position-1]
}

// GetChainHash returns the chain hash at position, or the shard ID for position 0.
func (l *Log) GetChainHash(position uint64) entry.Hash {
	if position == 0 {
		return l.ID
	}
	return l.GetVerdict(position).ChainHash
}

// CopyVerifier returns an independent verifier at the last position.
func (l *Log) CopyVerifier() *verifier.Verifier {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	restored, err := verifier.Restore(l.verifier.EncodeState())
	return getValue(l.t, restored, err)
}

// ReadSubtree is the log's proof.SubtreeReader.
func (l *Log) ReadSubtree(level int, index uint64) (entry.Hash, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.tree.ReadSubtree(level, index)
}

// SignHead returns the head of the given size, signed by signers, or by a bare majority of the
// country's initial nodes if none is given.
func (l *Log) SignHead(size uint64, signers ...*entry.Signer) proof.Head {
	if len(signers) == 0 {
		signers = l.Country.NodeSigners[:len(l.Country.NodeSigners)/2+1]
	}
	root, err := proof.ComputeRoot(size, l.ReadSubtree)
	head := proof.Head{Origin: l.Origin, Size: size, Root: getValue(l.t, root, err)}
	for _, signer := range signers {
		head.Signatures = append(head.Signatures, proof.SignHead(head, signer))
	}
	return head
}

// GetHead returns the majority-signed head at the last position.
func (l *Log) GetHead() proof.Head { return l.SignHead(l.GetPosition()) }

// ProveRecord returns the record at position with its proof into the tree of the given size.
func (l *Log) ProveRecord(position, size uint64) verifier.ProvedRecord {
	path, err := proof.ProveInclusion(position, size, l.ReadSubtree)
	path = getValue(l.t, path, err)
	return verifier.ProvedRecord{Record: l.GetRecord(position), PreviousChainHash: l.GetChainHash(position - 1), InclusionPath: path}
}

// ProveConsistency returns the consistency proof between two sizes.
func (l *Log) ProveConsistency(oldSize, newSize uint64) []entry.Hash {
	path, err := proof.ProveConsistency(oldSize, newSize, l.ReadSubtree)
	return getValue(l.t, path, err)
}
