package recovery

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// maxProposalMissCount bounds the damaged records for which all proposed entries are hashed without a match.
// After those, only the next nearbyProposalCount are.
const (
	maxProposalMissCount = 16
	nearbyProposalCount  = 64
)

// ProposalLister returns the entries of a write-ahead log. It is called only if a record is damaged.
type ProposalLister func() []replica.ProposedEntry

// RepairFromProposals repairs the damaged records within bounds in each log of store, as far as
// the entries of a write-ahead log give their stored chain hashes. It must precede the release of those entries.
func RepairFromProposals(ctx context.Context, store *storage.ShardStore, bounds replica.ProposalBounds, listProposed ProposalLister) (err error) {
	for _, log := range []*storage.StoredLog{store.GetCurrentLog(), store.GetSalvagedLog()} {
		if log != nil {
			err = errors.Join(err, repairLogFromProposals(ctx, store, log, bounds, listProposed))
		}
	}
	return err
}

func repairLogFromProposals(ctx context.Context, store *storage.ShardStore, log *storage.StoredLog, bounds replica.ProposalBounds, listProposed ProposalLister) (failures error) {
	last := batch.Anchor{Position: log.GetLocalRange().To}
	local := newChainWithProposals(store, log, last, nil, listProposed)
	for from := findFirstProposedPosition(local, bounds); ; {
		damagedPosition, err := local.findDamage(ctx, from)
		if damagedPosition == 0 {
			return errors.Join(failures, err)
		}
		start, err := local.findAnchorBefore(damagedPosition)
		if err != nil {
			return errors.Join(failures, err)
		}
		end, repairs, err := local.walk(ctx, start, true)
		if err == nil {
			from, err = local.findNextAnchor(max(end.Position+1, damagedPosition))
		}
		if err != nil {
			return errors.Join(failures, err)
		}
		from++
		// Damaged rows alone need no entry, so they do not delay the start.
		if repairs = slices.DeleteFunc(repairs, func(repair Repair) bool { return len(repair.Runs) == 0 }); len(repairs) > 0 {
			failures = errors.Join(failures, applyRepairs(ctx, log, repairs, proof.MaxSize))
			local.frames = log.NewFrameReader() // The repairs have moved the frames.
		}
	}
}

// findFirstProposedPosition returns a position below which no record is within bounds. The count alone
// would include earlier records, which may be far larger than the write-ahead log.
func findFirstProposedPosition(local *chain, bounds replica.ProposalBounds) uint64 {
	last := local.last.Position
	from := max(last-min(last, bounds.MaxRecordCount)+1, local.log.GetLocalRange().From)
	return from + uint64(sort.Search(int(last+1-from), func(offset int) bool {
		frame, _ := local.readFrame(from + uint64(offset))
		return frame.Data == nil || frame.Timestamp >= bounds.MinTimestamp
	}))
}

// proposalFinder is the source of the entries of a write-ahead log, which have no positions.
type proposalFinder struct {
	store        *storage.ShardStore
	chain        *chain
	listProposed ProposalLister
	getIndexes   func() map[signatureBytes]int
	// nextIndex follows the entry of the previous record, if that is known. wasDerived describes the last one that was found.
	nextIndex, missCount int
	wasDerived           bool
	replayer             *replayer
	// hashed has the entries that were tried, by their index.
	hashed map[int]hashedEntry
}

// hashedEntry is the part of a chain hash's input that does not depend on the position.
type hashedEntry struct {
	digest     entry.Hash
	signatures []entry.Signature
}

// newChainWithProposals is newChain with a proposalFinder after sources.
func newChainWithProposals(store *storage.ShardStore, log *storage.StoredLog, last batch.Anchor, sources []*source, listProposed ProposalLister) *chain {
	finder := &proposalFinder{store: store, listProposed: sync.OnceValue(listProposed), hashed: map[int]hashedEntry{}}
	finder.getIndexes = sync.OnceValue(func() map[signatureBytes]int {
		indexes := map[signatureBytes]int{}
		for index, proposed := range slices.Backward(finder.listProposed()) {
			if !proposed.IsDerived() {
				indexes[getLastSignature(proposed.Data)] = index
			}
		}
		return indexes
	})
	finder.chain = newChain(log, last, append(sources, &source{name: "the write-ahead log", findRecord: finder.findRecord}))
	return finder.chain
}

func (f *proposalFinder) findRecord(ctx context.Context, previous *cursor, frame storage.Frame) (entry.Record, bool) {
	if frame.HasForeignStub {
		return entry.Record{}, false // No tombstone of this log would erase the body again.
	}
	if index, isProposed := f.getIndexes()[previous.signature]; isProposed {
		f.nextIndex = index + 1
	}
	if frame.RowHash == (entry.Hash{}) {
		// The next entry is the only candidate, and a later row decides.
		for _, proposed := range f.listProposed()[f.nextIndex:] {
			if !proposed.IsDerived() {
				return entry.Record{Position: frame.Position, Timestamp: max(proposed.Timestamp, previous.timestamp), Data: proposed.Data}, true
			}
		}
		return entry.Record{}, false
	}
	// Deriving an entry needs a replay, unless the last one has done that.
	for _, isDerived := range []bool{f.wasDerived, !f.wasDerived} {
		if record, isFound := f.findByRow(ctx, previous, frame, isDerived); isFound {
			f.wasDerived = isDerived
			return record, true
		}
	}
	f.missCount++
	return entry.Record{}, false
}

// findByRow returns the record that gives frame.RowHash, among the derived entries or the others.
func (f *proposalFinder) findByRow(ctx context.Context, previous *cursor, frame storage.Frame, isDerived bool) (entry.Record, bool) {
	getState := sync.OnceValue(func() *verifier.Verifier { return f.replayTo(ctx, previous.Anchor) })
	getCheckpoint := sync.OnceValue(func() []byte { return replica.ProposedEntry{}.DeriveData(getState()) })
	entries := f.listProposed()
	searchedCount := len(entries)
	if f.missCount >= maxProposalMissCount {
		searchedCount = min(searchedCount, nearbyProposalCount)
	}
	for i := range searchedCount {
		index := (f.nextIndex + i) % len(entries)
		proposed := entries[index]
		record := entry.Record{Position: frame.Position, Timestamp: max(proposed.Timestamp, previous.timestamp), Data: proposed.Data}
		switch {
		case proposed.IsDerived() != isDerived:
			continue
		case !isDerived:
			if f.computeChainHash(index, previous.ChainHash, &record) != frame.RowHash {
				continue
			}
		case getState() == nil:
			return entry.Record{}, false
		case proposed.IsCheckpoint():
			record.Data = getCheckpoint()
		default:
			record.Data = proposed.DeriveData(getState())
		}
		if f.chain.frames.ComputeChainHash(previous.ChainHash, &record) == frame.RowHash {
			f.nextIndex = index + 1
			return record, true
		}
	}
	return entry.Record{}, false
}

// computeChainHash returns the chain hash of record, which has the entry at index. It hashes that entry's payload only once.
func (f *proposalFinder) computeChainHash(index int, previous entry.Hash, record *entry.Record) entry.Hash {
	hashed, isCached := f.hashed[index]
	if !isCached {
		// No replica appends an entry that does not decode.
		if decoded, err := entry.Decode(record.Data); err == nil {
			hashed = hashedEntry{decoded.ComputeDigest(f.store.GetShardID()), decoded.Signatures}
		}
		f.hashed[index] = hashed
	}
	return entry.ComputeChainHash(previous, record.Position, record.Timestamp, hashed.digest, hashed.signatures)
}

// replayTo returns the verifier at end, or nil if earlier damage prevents that.
func (f *proposalFinder) replayTo(ctx context.Context, end batch.Anchor) *verifier.Verifier {
	if f.missCount >= maxProposalMissCount {
		return nil
	}
	if f.replayer == nil || f.replayer.state.GetPosition() > end.Position {
		checkpoints, _ := f.store.ListCheckpointStates() // Without them, the replay starts at the genesis.
		f.replayer = &replayer{store: f.store, checkpoints: checkpoints, state: verifier.New(f.store.GetShardID())}
	}
	f.replayer.read = newRepairedSource(f.chain.log, f.chain.repairs)
	if f.replayer.advanceTo(ctx, end.Position) != nil || f.replayer.state.GetChainHash() != end.ChainHash {
		return nil
	}
	return f.replayer.state
}
