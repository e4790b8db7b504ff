package recovery

import (
	"context"
	"slices"
	"sort"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const maxPageBytes = 1 << 20

// newRepairedSource returns the unverified records that log will hold after repairs.
func newRepairedSource(log *storage.StoredLog, repairs []Repair) batch.PageSource {
	var runs []Run
	for _, repair := range repairs {
		runs = append(runs, repair.Runs...)
	}
	var framesMutex sync.Mutex
	frames := log.NewFrameReader()
	readFrames := func(from, to uint64) (page []byte, _ error) {
		framesMutex.Lock()
		defer framesMutex.Unlock()
		for position := from; position <= to && len(page) < maxPageBytes; position++ {
			frame, err := frames.ReadFrame(position)
			if err != nil {
				return nil, err
			}
			if frame.Data == nil {
				return nil, entry.Errorf(entry.CodeNotReady, "the frame at position %d changed during the recovery; run recover again", position)
			}
			page = entry.AppendRecord(page, frame.Record)
		}
		return page, nil
	}
	return func(ctx context.Context, from, to uint64, accept func(batch.Page) error) (err error) {
		page, index := batch.Page{FirstPosition: from}, sort.Search(len(runs), func(i int) bool { return runs[i].To >= from })
		switch {
		case index == len(runs):
			page.Records, err = readFrames(from, to)
		case runs[index].From > from:
			page.Records, err = readFrames(from, min(to, runs[index].From-1))
		case runs[index].source.read != nil:
			return runs[index].source.read(ctx, from, min(to, runs[index].To), accept)
		default:
			run := runs[index]
			for _, record := range run.records[from-run.From : min(to, run.To)+1-run.From] {
				page.Records = entry.AppendRecord(page.Records, record)
			}
		}
		if err != nil {
			return err
		}
		return accept(page)
	}
}

// replayer computes the verifier's states along one chain, and writes nothing.
type replayer struct {
	store *storage.ShardStore
	read  batch.PageSource
	// checkpoints are the ascending positions that have a state file, which may be damaged or of another history.
	checkpoints []uint64
	state       *verifier.Verifier
}

// advanceTo moves r.state to position, from the last usable checkpoint if that follows it.
func (r *replayer) advanceTo(ctx context.Context, position uint64) error {
	for _, checkpoint := range slices.Backward(r.checkpoints) {
		if checkpoint > position || checkpoint <= r.state.GetPosition() {
			continue
		}
		records, err := r.read.FetchRecords(ctx, checkpoint, checkpoint)
		if err != nil {
			return err
		}
		if encoded, err := r.store.GetCheckpoint(checkpoint); err == nil {
			if restored, err := verifier.RestoreAtCheckpoint(r.store.GetShardID(), encoded, records[0]); err == nil {
				r.state = restored
			}
		}
	}
	for r.state.GetPosition() < position && ctx.Err() == nil {
		records, err := r.read.FetchRecords(ctx, r.state.GetPosition()+1, position)
		if err != nil {
			return err
		}
		for i, prepared := range verifier.PrepareRecords(r.store.GetShardID(), records) {
			r.state.Apply(&prepared, records[i].Timestamp)
		}
	}
	return ctx.Err()
}

// replayHistory returns the History of read's records through end, with its roots at those of the ascending sizes that it can read.
func replayHistory(ctx context.Context, store *storage.ShardStore, read batch.PageSource, end batch.Anchor, sizes []uint64) (History, error) {
	checkpoints, err := store.ListCheckpointStates()
	if err != nil {
		return History{}, err
	}
	r, roots := replayer{store, read, checkpoints, verifier.New(store.GetShardID())}, map[uint64]entry.Hash{}
	for _, size := range sizes {
		if size < end.Position && r.advanceTo(ctx, size) == nil {
			roots[size] = r.state.ComputeRoot()
		}
	}
	if err := r.advanceTo(ctx, end.Position); err != nil {
		return History{}, err
	}
	if actual := r.state.GetChainHash(); actual != end.ChainHash {
		return History{}, entry.Errorf(entry.CodeChainMismatch, "the replayed records give chain hash %s at position %d, expected %s", actual, end.Position, end.ChainHash)
	}
	return newHistory(r.state, roots), nil
}
