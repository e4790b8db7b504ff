package audit

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// matchQueueLength bounds the matches that a range holds until the ranges before it are merged.
	matchQueueLength = 256
	// maxPageWrites is the number of a range's pages that an export syncs at once.
	maxPageWrites = 8
)

// rangeTask verifies the positions from first to last on its own goroutine.
type rangeTask struct {
	*auditor
	first, last uint64
	// isContinuation is set if the task starts from the previous range's verifier, and not from the
	// source's state for a checkpoint at first.
	isContinuation bool
	cancel         context.CancelFunc

	// loadedState is the source's state, or nil. It is final once loaded is closed.
	loaded      chan struct{}
	loadedState []byte

	// The fields after matches are final once it is closed. state is nil if the range failed, and
	// err is a local failure that ends the audit.
	matches  chan Match
	state    *verifier.Verifier
	findings Findings
	err      error
}

func (a *auditor) startRange(ctx context.Context, first, last uint64, state *verifier.Verifier) *rangeTask {
	ctx, cancel := context.WithCancel(ctx)
	task := &rangeTask{
		auditor: a, first: first, last: last, isContinuation: state != nil, cancel: cancel,
		loaded: make(chan struct{}), matches: make(chan Match, matchQueueLength), state: state,
	}
	go func() {
		defer close(task.matches)
		task.verifyRange(ctx)
	}()
	return task
}

// stop cancels the task and waits for its goroutine.
func (t *rangeTask) stop() {
	t.cancel()
	for isOpen := true; isOpen; {
		_, isOpen = <-t.matches
	}
}

func (t *rangeTask) verifyRange(ctx context.Context) {
	if err := t.loadState(ctx); err != nil {
		t.abandonRange(t.first, err)
		return
	}
	reader := pageReader{source: t.source, shardID: t.shardID, last: t.last}
	defer reader.stopReads()
	writes, writeCtx := errgroup.WithContext(ctx)
	writes.SetLimit(maxPageWrites)
	defer func() { t.err = cmp.Or(writes.Wait(), ctx.Err()) }()
	matcher := newMatcher(t.options.Filter, t.shardID)
	for from := t.first; from <= t.last && writeCtx.Err() == nil; from = t.state.GetPosition() + 1 {
		var checked *preparedPage
		err := reader.readPage(ctx, from, func(page *preparedPage) error {
			checked = page
			return t.checkPage(ctx, page)
		})
		if err != nil {
			t.abandonRange(from, err)
			return
		}
		t.applyPage(ctx, checked, matcher)
		if t.export != nil {
			page := checked.Page
			checked.file = nil // The write outlasts this iteration.
			writes.Go(func() error { return t.export.writePage(page) })
		}
		t.reportProgress(uint64(len(checked.records)))
		checked.recycle()
	}
}

func (t *rangeTask) loadState(ctx context.Context) (err error) {
	defer close(t.loaded)
	if t.isContinuation {
		return nil
	}
	if t.loadedState, err = t.source.GetCheckpointState(ctx, t.first); err != nil {
		return err
	}
	if t.state, err = verifier.Restore(t.loadedState); err != nil {
		return err
	}
	if t.state.GetShardID() != t.shardID || t.state.GetPosition() != t.first-1 {
		return entry.Errorf(entry.CodeInvalidState, "verifier state is that of shard %s after position %d", t.state.GetShardID(), t.state.GetPosition())
	}
	return nil
}

// abandonRange records that the positions from position on could not be verified.
func (t *rangeTask) abandonRange(position uint64, cause error) {
	failure := newFailure(position, cause)
	t.findings.addFailure(failure)
	remainingCount := t.last + 1 - position
	if failure.Code.IsIntegrityFailure() && failure.Code != entry.CodeTruncated {
		t.findings.TamperedCount = 1
	}
	t.findings.UnavailableCount = remainingCount - t.findings.TamperedCount
	t.state = nil
	t.reportProgress(remainingCount)
}

// checkPage matches a page to its head and checks its stubs, without changing the task. It sets the
// page's ChainHashes to the computed ones.
func (t *rangeTask) checkPage(ctx context.Context, page *preparedPage) error {
	chain := t.state.GetChain()
	first := chain.GetPosition() + 1
	if len(page.records) == 0 {
		return entry.Errorf(entry.CodeChainMismatch, "page is empty, does not decode, or does not start at position %d", first)
	}
	listedHashes := page.ChainHashes
	page.ChainHashes = chain.AppendRecords(page.prepared, page.records)
	if err := t.source.VerifyHead(ctx, page.Head); err != nil {
		return err
	}
	isSigned := chain.CheckHead(page.Head, page.ConsistencyPath) == nil
	// The listed hashes locate a mismatch only if they, or the computed ones, are the signed history.
	if listedHashes != nil && !slices.Equal(listedHashes, page.ChainHashes) && (isSigned || t.isInHead(listedHashes, page.Head, page.ConsistencyPath)) {
		return newMismatchFailure(first + uint64(countEqualPrefix(listedHashes, page.ChainHashes)))
	}
	if !isSigned {
		return t.locateMismatch(ctx, page)
	}
	if chain.GetPosition() > t.last {
		return entry.Errorf(entry.CodeChainMismatch, "page ends at position %d, beyond the expected %d", chain.GetPosition(), t.last)
	}
	if first == t.first && !t.isContinuation && page.prepared[0].Entry.Kind != entry.KindCheckpoint {
		return entry.Errorf(entry.CodeInvalidState, "a verifier state is stored for position %d, which is not a checkpoint", first)
	}
	for i, record := range page.records {
		if err := t.checkStubs(ctx, &page.prepared[i].Entry, record.Position); err != nil {
			return newFailure(record.Position, err)
		}
	}
	return nil
}

// isInHead reports whether path proves that the verified records, followed by chainHashes, are a prefix of head.
func (t *rangeTask) isInHead(chainHashes []entry.Hash, head proof.Head, path []entry.Hash) bool {
	chain := t.state.GetChain()
	frontier := chain.GetFrontier()
	for _, chainHash := range chainHashes {
		frontier.Append(chainHash)
	}
	return proof.CheckConsistency(path, frontier.GetSize(), frontier.ComputeRoot(), head.Size, head.Root) == nil
}

func countEqualPrefix(a, b []entry.Hash) int {
	count := 0
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

func newMismatchFailure(position uint64) *Failure {
	return newFailure(position, entry.Errorf(entry.CodeChainMismatch, "record is not the one in the signed history: it was altered, inserted, removed or moved"))
}

// locateMismatch finds the first record of a page that is not in the page's head, by a binary
// search over consistency proofs. If the source has none, it names the first record with an invalid
// encoding or signature, or else the whole page.
func (t *rangeTask) locateMismatch(ctx context.Context, page *preparedPage) *Failure {
	var proofErr error
	index := sort.Search(len(page.records), func(index int) bool {
		size := page.records[index].Position
		if proofErr != nil || size > page.Head.Size {
			return true
		}
		var path []entry.Hash
		path, proofErr = t.source.ProveConsistency(ctx, size, page.Head.Size)
		return !t.isInHead(page.ChainHashes[:index+1], page.Head, path)
	})
	if proofErr != nil {
		index = slices.IndexFunc(page.prepared, func(prepared verifier.Prepared) bool { return prepared.Err != nil })
	}
	if index >= 0 && index < len(page.records) {
		return newMismatchFailure(page.records[index].Position)
	}
	return newFailure(page.FirstPosition, entry.Errorf(entry.CodeChainMismatch,
		"records at positions %d to %d do not match their signed head", page.FirstPosition, page.records[len(page.records)-1].Position))
}

func (t *rangeTask) applyPage(ctx context.Context, page *preparedPage, matcher *matcher) {
	heads := t.listHeads(page.FirstPosition, page.records[len(page.records)-1].Position)
	for i, record := range page.records {
		prepared := &page.prepared[i]
		isMatch := matcher.isMatch(&prepared.Entry, t.state)
		verdict := t.state.Apply(prepared, record.Timestamp)
		t.countEntry(&prepared.Entry, verdict)
		for ; len(heads) > 0 && heads[0].Size == record.Position; heads = heads[1:] {
			if heads[0].Root != t.state.ComputeRoot() {
				t.findings.addFailure(newForkFailure(heads[0]))
			}
		}
		if isMatch {
			select {
			case t.matches <- matcher.newMatch(t.state, record, verdict):
			case <-ctx.Done():
				return
			}
		}
	}
}

func (t *rangeTask) countEntry(e *entry.Entry, verdict verifier.Verdict) {
	counts := &t.findings.Counts
	if verdict.Err != nil {
		counts.RejectedCount++
		t.findings.addFailure(newFailure(verdict.Position,
			entry.Errorf(entry.CodeRejectedEntry, "a majority of replicas signed an invalid entry: %v", verdict.Err)))
		return
	}
	counts.EventCount += uint64(len(e.Events))
	if !e.HasStubs() {
		counts.VerifiedCount++
		return
	}
	counts.ErasedCount++
	for i := range e.Events {
		if e.Events[i].IsStub() {
			counts.ErasedEventCount++
		}
	}
}
