package batch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// MaxProvedPositions is the most positions in one call of Copy.ProveRecords.
const MaxProvedPositions = 1000

// hedgeDelay is how long Copies waits for one copy's answer before it also asks the next.
const hedgeDelay = 15 * time.Second

// Copy is an untrusted holder of a shard's records, such as a peer or a backup. It is safe for
// concurrent use.
type Copy interface {
	// String names the copy in errors.
	String() string
	// ReadPage returns the page encoding of at least one record from position from on, and none after
	// to, with the consistency path from the last one to treeSize. It keeps the bodies that only
	// tombstones after treeSize erase, if it still has them. A treeSize of 0 requests neither.
	ReadPage(ctx context.Context, from, to, treeSize uint64) (records []byte, consistencyPath []entry.Hash, err error)
	// ProveRecords returns the records at a non-empty prefix of positions, with their proofs into the
	// tree of treeSize.
	ProveRecords(ctx context.Context, positions []uint64, treeSize uint64) ([]verifier.ProvedRecord, error)
}

// Copies reads the history of one trusted head. It stays with a copy until that fails, sends data
// that does not verify, or is overtaken after hedgeDelay, and then takes the next. It is safe for concurrent use.
type Copies struct {
	ShardID entry.Hash
	// Head needs only Size and Root. If it is zero, pages have no anchor.
	Head proof.Head
	List []Copy
	// OnRefusal, if set, receives the error for each answer that does not verify.
	OnRefusal func(source Copy, err error)

	preferredIndex atomic.Int64
}

// NewReader returns a Reader whose pages and tombstones are proved into c.Head.
func (c *Copies) NewReader() Reader {
	return Reader{ShardID: c.ShardID, Source: c.ReadPage, Checks: Checks{CheckStubs: (&Tombstones{Fetch: c.FetchTombstones}).CheckStubs}}
}

// ReplayFromCheckpoint advances state, which a copy has sent as that before a checkpoint entry, to
// position. It needs no trust in state, since the first record hashes it. check receives each batch,
// whose stubs are not checked.
func (c *Copies) ReplayFromCheckpoint(ctx context.Context, state *verifier.Verifier, position uint64, check func(Verified) error) error {
	checkpointPosition := state.GetPosition() + 1
	if state.GetShardID() != c.ShardID || checkpointPosition > position {
		return entry.Errorf(entry.CodeInvalidState, "received a state of shard %s at position %d, expected one of shard %s before position %d",
			state.GetShardID(), state.GetPosition(), c.ShardID, position)
	}
	return c.ReplayIgnoringStubs(ctx, state, position, func(verified Verified) error {
		if first := &verified.GetRecords()[0]; first.Position == checkpointPosition && first.State == nil && first.Position > entry.GenesisPosition {
			return entry.Errorf(entry.CodeInvalidState, "received a state for position %d, which is not a checkpoint", checkpointPosition)
		}
		return check(verified)
	})
}

// ReplayIgnoringStubs advances state to position. check receives each batch, whose stubs are not checked.
func (c *Copies) ReplayIgnoringStubs(ctx context.Context, state *verifier.Verifier, position uint64, check func(Verified) error) error {
	reader := c.NewReader()
	// No verdict depends on a body, and these records are discarded.
	reader.CheckStubs = func(context.Context, []Record) error { return nil }
	for verified, err := range reader.Advance(ctx, state, position) {
		if err != nil {
			return err
		}
		if err := check(verified); err != nil {
			return err
		}
	}
	return nil
}

// ReadPage is a PageSource.
func (c *Copies) ReadPage(ctx context.Context, from, to uint64, accept func(Page) error) error {
	return tryEach(ctx, c, func(ctx context.Context, source Copy) (Page, error) {
		records, path, err := source.ReadPage(ctx, from, to, c.Head.Size)
		return Page{FirstPosition: from, Records: records, Head: c.Head, ConsistencyPath: path}, err
	}, accept)
}

// FetchTombstones is a Tombstones.Fetch for the chain that ends at c.Head.
func (c *Copies) FetchTombstones(ctx context.Context, positions []uint64) ([]*entry.Tombstone, error) {
	tombstones := make([]*entry.Tombstone, len(positions))
	for len(positions) > 0 && positions[len(positions)-1] > c.Head.Size {
		positions = positions[:len(positions)-1]
	}
	err := c.VisitEntries(ctx, positions, func(index int, prepared *verifier.Prepared) {
		if prepared.Err == nil {
			tombstones[index] = prepared.Entry.Tombstone
		}
	})
	if err != nil {
		return nil, err
	}
	return tombstones, nil
}

// VisitEntries calls visit, in order, with each index of positions and the entry there, which is proved into c.Head.
func (c *Copies) VisitEntries(ctx context.Context, positions []uint64, visit func(index int, prepared *verifier.Prepared)) error {
	for doneCount := 0; doneCount < len(positions); {
		requested := positions[doneCount:min(doneCount+MaxProvedPositions, len(positions))]
		err := tryEach(ctx, c, func(ctx context.Context, source Copy) ([]verifier.ProvedRecord, error) {
			return source.ProveRecords(ctx, requested, c.Head.Size)
		}, func(proved []verifier.ProvedRecord) error {
			prepared, err := CheckProvedRecords(c.ShardID, proved, requested, c.Head)
			for i := 0; i < len(prepared) && err == nil; i++ {
				visit(doneCount, &prepared[i])
				doneCount++
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckProvedRecords checks that records are those of head at a non-empty prefix of requested.
func CheckProvedRecords(shardID entry.Hash, records []verifier.ProvedRecord, requested []uint64, head proof.Head) ([]verifier.Prepared, error) {
	if len(records) == 0 || len(records) > len(requested) {
		return nil, entry.Errorf(entry.CodeInvalidProof, "response has %d records, expected 1 to %d", len(records), len(requested))
	}
	for i := range records {
		if records[i].Position != requested[i] {
			return nil, entry.Errorf(entry.CodeInvalidProof, "response has position %d, expected %d", records[i].Position, requested[i])
		}
	}
	prepared, _, err := verifier.CheckInclusions(shardID, records, head)
	return prepared, err
}

// tryEach calls fetch for one copy after another until accept, which runs in the caller's goroutine, takes a result.
// A fetch that outlasts hedgeDelay continues beside the next, since it may be the only one that can finish.
// No call of fetch outlasts tryEach.
func tryEach[Result any](ctx context.Context, c *Copies, fetch func(context.Context, Copy) (Result, error), accept func(Result) error) error {
	if len(c.List) == 0 {
		return entry.Errorf(entry.CodeUnavailable, "no other copy of the records is reachable")
	}
	type answer struct {
		index  int
		result Result
		err    error
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var failures []error
	answers, start := make(chan answer, len(c.List)), int(c.preferredIndex.Load())
	for startedCount := 0; ; {
		var hedgeTimeout <-chan time.Time
		if startedCount < len(c.List) && ctx.Err() == nil {
			index := (start + startedCount) % len(c.List)
			group.Go(func() {
				result, err := fetch(ctx, c.List[index])
				answers <- answer{index, result, err}
			})
			startedCount++
			hedgeTimeout = time.After(hedgeDelay)
		} else if len(failures) == startedCount {
			return errors.Join(append(failures, ctx.Err())...)
		}
		select {
		case <-hedgeTimeout:
		case received := <-answers:
			index, err := received.index, received.err
			if err == nil {
				// A Reader requests the next pages before accept returns.
				c.preferredIndex.CompareAndSwap(int64(start), int64(index))
				err = accept(received.result)
			}
			if err == nil {
				return nil
			}
			if c.OnRefusal != nil && entry.GetCode(err).IsIntegrityFailure() {
				c.OnRefusal(c.List[index], err)
			}
			c.preferredIndex.CompareAndSwap(int64(index), int64((index+1)%len(c.List)))
			failures = append(failures, fmt.Errorf("%s: %w", c.List[index], err))
		}
	}
}

// ListRotations returns, for each element of list, a source without anchors that tries it first.
func ListRotations(list []Copy) []PageSource {
	sources := make([]PageSource, max(1, len(list)))
	for i := range sources {
		sources[i] = (&Copies{List: slices.Concat(list[i:], list[:i])}).ReadPage
	}
	return sources
}

// LogRefusals returns a Copies.OnRefusal that writes to logger.
func LogRefusals(logger *slog.Logger) func(Copy, error) {
	return func(source Copy, err error) {
		logger.Warn("refused records that do not verify", "source", source.String(), "error", err)
	}
}
