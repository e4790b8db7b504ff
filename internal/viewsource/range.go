package viewsource

import (
	"context"
	"iter"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/pagesource"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// ReadRange implements Source. It retries until ctx ends or the key may no longer read.
func (c *Cluster) ReadRange(ctx context.Context, state *verifier.Verifier, last uint64) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		for backoff := NewBackoff(); ; wait.Sleep(ctx, backoff.GetNextDelay(nil)) {
			err := c.readPages(ctx, state, last, func(next Batch) bool {
				backoff = NewBackoff()
				return yield(next, nil)
			})
			switch code := entry.GetCode(err); {
			case err == nil:
				return
			case ctx.Err() != nil, code == entry.CodePermissionDenied, code == entry.CodeClosed:
				yield(Batch{}, err)
				return
			case code.IsIntegrityFailure():
				c.OnAlarm(entry.AsError(err), false)
			default:
				c.Logger.Warn("history not read; the replay waits for it", "position", state.GetPosition()+1, "error", err)
			}
		}
	}
}

// readPages is one attempt of ReadRange. It also returns nil once visit returns false.
func (c *Cluster) readPages(ctx context.Context, state *verifier.Verifier, last uint64, visit func(Batch) bool) error {
	source, stopReadAhead := pagesource.Replicas{Client: c.Client, Shard: c.Shard, Logger: c.Logger}.StartReadAhead(ctx, 1)
	defer stopReadAhead()
	reader := batch.Reader{ShardID: c.ShardID, Source: source, Checks: batch.Checks{CheckStubs: c.checkStubs, Diagnose: c.checkInheritedHeads}}
	for verified, err := range reader.Advance(ctx, state, last) {
		if err != nil {
			return err
		}
		records := verified.GetRecords()
		for index := range records {
			if record := &records[index]; record.Rejected != nil {
				c.reportRejection(record)
			}
		}
		if !visit(Batch{records, verified.ReleasePage}) {
			break
		}
	}
	return nil
}

func (c *Cluster) reportRejection(record *batch.Record) {
	if record.Entry.Kind == entry.KindTombstone {
		c.rejectedTombstones.Store(record.Position, true)
	}
	c.OnAlarm(entry.Errorf(entry.CodeRejectedEntry, "a majority of the replicas signed the invalid entry at position %d: %v", record.Position, record.Rejected), false)
}

func (c *Cluster) checkStubs(ctx context.Context, records []batch.Record) error {
	for _, position := range batch.ListCitedPositions(records) {
		if _, isRejected := c.rejectedTombstones.Load(position); isRejected {
			return entry.Errorf(entry.CodeInvalidStub, "a stub cites the invalid tombstone at position %d", position)
		}
	}
	return c.getTombstones().CheckStubs(ctx, records)
}

// checkInheritedHeads is a batch.Checks.Diagnose. The page's head has brought the client's registry up to date.
func (c *Cluster) checkInheritedHeads(ctx context.Context, candidate *batch.Candidate, _ batch.Anchor, mismatch error) error {
	if mismatch != nil {
		return mismatch
	}
	registry, err := c.Client.GetCachedRegistry(ctx, c.Shard.GetCountry())
	if err != nil {
		return err
	}
	return batch.CheckInheritedHeads(registry, candidate.GetRecords())
}
