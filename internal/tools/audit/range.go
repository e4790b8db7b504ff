package audit

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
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
	// firstPosition is that of the whole audit.
	firstPosition uint64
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
		auditor: a, first: first, last: last, firstPosition: a.report.FirstPosition, isContinuation: state != nil, cancel: cancel,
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
	writes, writeCtx := errgroup.WithContext(ctx)
	writes.SetLimit(maxPageWrites)
	defer func() { t.err = cmp.Or(writes.Wait(), ctx.Err()) }()
	judge := &rangeJudge{rangeTask: t, canceled: ctx.Done(), matcher: newMatcher(t.options.Filter, t.shardID)}
	defer func() { t.runFactChecks(ctx, judge.factChecks) }()
	reader := batch.Reader{ShardID: t.shardID, Source: t.source.ReadPage, Checks: batch.Checks{CheckStubs: t.checkStubs, Diagnose: judge.diagnosePage}}
	// One request at a time would leave a core idle while a replica reads the object store.
	if cluster, isCluster := t.source.(*ClusterSource); isCluster {
		source, stopReadAhead := cluster.getReplicas().StartReadAhead(ctx, t.workerCount)
		defer stopReadAhead()
		reader.Source = source
	}
	for verified, err := range reader.ReadBatches(writeCtx, t.state.GetChain(), judge, t.last) {
		if err != nil {
			t.abandonRange(t.state.GetPosition()+1, err)
			return
		}
		t.reportProgress(uint64(len(verified.GetRecords())))
		page := judge.page
		if t.state.GetPosition()+1 < page.FirstPosition+uint64(len(page.ChainHashes)) {
			continue
		}
		if t.export != nil {
			writes.Go(func() error { return t.export.writePage(page) })
		} else if page.Release != nil {
			page.Release()
		}
		verified.Recycle()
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

// rangeJudge is a task's verifier as a batch.Judge that also counts and matches the entries.
type rangeJudge struct {
	*rangeTask
	canceled <-chan struct{}
	matcher  *matcher
	// page is the last one that was diagnosed, with its computed ChainHashes, and pageHeads are the
	// heads in it that are still to be compared.
	page      Page
	pageHeads []proof.Head
	// registry is nil until a page has an inherit entry.
	registry *verifier.Registry
	// factChecks are those of the accepted entries so far.
	factChecks []*factCheck
}

// diagnosePage is a batch.Checks.Diagnose. It verifies the page's head, and locates a mismatch.
func (t *rangeJudge) diagnosePage(ctx context.Context, candidate *batch.Candidate, anchor batch.Anchor, mismatch error) error {
	if err := t.source.VerifyHead(ctx, anchor.Head); err != nil {
		return err
	}
	page, records, listedHashes := candidate.Page, candidate.GetRecords(), candidate.Page.ChainHashes
	page.ChainHashes = make([]entry.Hash, len(records))
	for i := range records {
		page.ChainHashes[i] = records[i].ChainHash
	}
	// The listed hashes locate a mismatch only if they, or the computed ones, are the signed history.
	if listedHashes != nil && !slices.Equal(listedHashes, page.ChainHashes) && (mismatch == nil || t.isInHead(listedHashes, page.Head, page.ConsistencyPath)) {
		return newMismatchFailure(page.FirstPosition + uint64(countEqualPrefix(listedHashes, page.ChainHashes)))
	}
	if mismatch != nil {
		return t.locateMismatch(ctx, page, records)
	}
	if page.FirstPosition == t.first && !t.isContinuation && records[0].Entry.Kind != entry.KindCheckpoint {
		return entry.Errorf(entry.CodeInvalidState, "a verifier state is stored for position %d, which is not a checkpoint", t.first)
	}
	t.page, t.pageHeads = page, t.listHeads(page.FirstPosition, anchor.Position)
	var err error
	if t.registry == nil && slices.ContainsFunc(records, func(record batch.Record) bool { return record.Entry.Kind == entry.KindInherit }) {
		t.registry, err = t.source.GetRegistry(ctx)
	}
	return err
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
func (t *rangeTask) locateMismatch(ctx context.Context, page Page, records []batch.Record) *Failure {
	var proofErr error
	index := sort.Search(len(records), func(index int) bool {
		size := records[index].Position
		if proofErr != nil || size > page.Head.Size {
			return true
		}
		var path []entry.Hash
		path, proofErr = t.source.ProveConsistency(ctx, size, page.Head.Size)
		return !t.isInHead(page.ChainHashes[:index+1], page.Head, path)
	})
	if proofErr != nil {
		index = slices.IndexFunc(records, func(record batch.Record) bool { return record.Rejected != nil })
	}
	if index >= 0 && index < len(records) {
		return newMismatchFailure(records[index].Position)
	}
	return newFailure(page.FirstPosition, entry.Errorf(entry.CodeChainMismatch,
		"records at positions %d to %d do not match their signed head", page.FirstPosition, records[len(records)-1].Position))
}

// Apply implements batch.Judge.
func (t *rangeJudge) Apply(prepared *verifier.Prepared, timestamp int64) verifier.Verdict {
	isMatch := t.matcher.isMatch(&prepared.Entry, t.state)
	check := t.planFactCheck(&prepared.Entry)
	verdict := t.state.Apply(prepared, timestamp)
	if check != nil && verdict.Err == nil {
		t.factChecks = append(t.factChecks, check)
	}
	t.countEntry(&prepared.Entry, verdict)
	if inherit := prepared.Entry.Inherit; inherit != nil && inherit.Start != nil && verdict.Err == nil {
		if err := verifier.VerifyInheritedHead(t.registry, inherit.Start); err != nil {
			t.findings.addFailure(newFailure(verdict.Position, err))
		}
	}
	for ; len(t.pageHeads) > 0 && t.pageHeads[0].Size == verdict.Position; t.pageHeads = t.pageHeads[1:] {
		if t.pageHeads[0].Root != t.state.ComputeRoot() {
			t.findings.addFailure(newForkFailure(t.pageHeads[0]))
		}
	}
	if isMatch {
		select {
		case t.matches <- t.matcher.newMatch(t.state, entry.Record{Timestamp: timestamp, Data: prepared.Data}, verdict):
		case <-t.canceled:
		}
	}
	return verdict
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
