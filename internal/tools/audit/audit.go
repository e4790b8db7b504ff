package audit

import (
	"bytes"
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Options configure an audit. The zero value audits from the genesis on all cores.
type Options struct {
	// FirstPosition is 0 or 1 for the genesis, or else the position of a checkpoint.
	FirstPosition uint64
	// KeptHeads are heads from earlier times. The log must extend every one of them.
	KeptHeads []proof.Head
	// WorkerCount is the number of ranges that are verified at once.
	WorkerCount int
	// MinRangeEntries skips the checkpoints that would end a shorter range, whose verification
	// would cost less than loading the next one's state.
	MinRangeEntries uint64
	// ProgressFile, if set, is updated after each range, and an audit resumes from it: with a
	// Filter, at the range of the first match, so that OnMatch receives every match in every run.
	ProgressFile string
	// Filter selects the entries that OnMatch receives, in ascending order of position.
	Filter  Filter
	OnMatch func(Match) error
	// OnProgress receives the number of positions done and their total, from several goroutines.
	OnProgress func(doneCount, totalCount uint64)
}

// auditor is one run. It splits the log at checkpoints into ranges, verifies them concurrently, and
// merges them in order, checking that each range starts from the state that the one before reached.
type auditor struct {
	source  Source
	options Options
	shardID entry.Hash
	// export, if set, receives each verified page and each range's starting state.
	export *exportWriter

	// The merging goroutine owns these. state is the verifier at report.LastPosition, or nil if the
	// last range failed or the audit starts at a checkpoint.
	report Report
	state  *verifier.Verifier
	// hasMatch is whether OnMatch was called, and beforeFirstMatch is the last saved point before that.
	hasMatch         bool
	beforeFirstMatch *resumePoint

	// unsignedConflicts are the failures that the kept heads without valid signatures can cause.
	unsignedConflicts []Failure
	// unsignedHeads are those heads. The progress file omits them, since a later run trusts its heads.
	unsignedHeads []proof.Head

	mutex sync.Mutex
	// heads must all match the log. They are in ascending order of size, and the last is the target.
	heads     []proof.Head
	doneCount uint64

	tombstones batch.Tombstones
	// workerCount is the number of ranges that are verified at once.
	workerCount int
}

// Run audits source up to its newest head. Problems with the log are in the report; an error means
// that the audit could not run.
func Run(ctx context.Context, source Source, options Options) (*Report, error) {
	return (&auditor{source: source, options: options}).run(ctx)
}

func (a *auditor) run(ctx context.Context) (*Report, error) {
	a.tombstones.Fetch, a.tombstones.MaxTargets = a.fetchTombstones, maxCachedTargets
	if err := a.start(ctx); err != nil {
		return nil, err
	}
	// The target grows when a stub cites a tombstone that was appended after the audit began.
	for a.report.LastPosition < a.getTarget().Size {
		if err := a.auditRanges(ctx, a.getTarget().Size); err != nil {
			return nil, err
		}
	}
	a.report.Head = a.getTarget()
	a.reclassifyUnsignedConflicts()
	if grant := a.options.Filter.Grant; grant != nil && !a.hasMatch && a.report.GetError() == nil {
		if err := a.checkIsGrant(ctx, *grant); err != nil {
			return nil, err
		}
	}
	return &a.report, nil
}

// reclassifyUnsignedConflicts keeps a head that no majority signed from being evidence against the log.
func (a *auditor) reclassifyUnsignedConflicts() {
	for _, conflict := range a.unsignedConflicts {
		if index := slices.Index(a.report.Failures, conflict); index >= 0 {
			a.report.Failures[index] = Failure{conflict.Position, entry.CodeInvalidHead, "no majority of the registered replicas signed a kept head that the log does not extend"}
		}
	}
}

func (a *auditor) start(ctx context.Context) error {
	head, err := a.source.GetHead(ctx)
	if err != nil {
		return err
	}
	if a.report.Shard, a.shardID, err = proof.ParseOrigin(head.Origin); err != nil {
		return err
	}
	a.report.FirstPosition = max(a.options.FirstPosition, entry.GenesisPosition)
	a.report.LastPosition = a.report.FirstPosition - 1
	if a.report.FirstPosition == entry.GenesisPosition {
		a.state = verifier.New(a.shardID)
	} else if err := a.checkFirstPosition(ctx, head); err != nil {
		return err
	}
	earlierHeads, err := a.loadProgress()
	if err != nil {
		return err
	}
	if a.export != nil && len(earlierHeads) == 0 {
		if err := a.rebuildProgressFile(ctx, head); err != nil {
			return err
		}
		if earlierHeads, err = a.loadProgress(); err != nil {
			return err
		}
	}
	a.doneCount = a.report.LastPosition + 1 - a.report.FirstPosition
	for _, earlier := range slices.Concat(a.options.KeptHeads, earlierHeads) {
		if err := checkEndIsConfirmed(a.source, earlier.Size); err != nil && earlier.Origin == head.Origin && earlier.Size > head.Size {
			return err
		}
	}
	for _, kept := range a.options.KeptHeads {
		if kept.Origin != head.Origin {
			return a.explainOtherOrigin(kept, head)
		}
		if !slices.ContainsFunc(earlierHeads, func(earlier proof.Head) bool { return earlier.Size == kept.Size && earlier.Root == kept.Root }) {
			if err := a.addKeptHead(ctx, kept, head); err != nil {
				return err
			}
		}
	}
	for _, earlier := range earlierHeads {
		a.addEarlierHead(earlier, head)
	}
	if a.state != nil && a.state.GetPosition() == head.Size && a.state.ComputeRoot() != head.Root {
		a.report.addFailure(newForkFailure(head))
	}
	a.addHead(head)
	return nil
}

// explainOtherOrigin tells a head of another shard from one of a chain that was lost and replaced.
func (a *auditor) explainOtherOrigin(kept, head proof.Head) error {
	if name, shardID, err := proof.ParseOrigin(kept.Origin); err == nil && name == a.report.Shard {
		return entry.Errorf(entry.CodeTruncated, "the kept head of size %d is of shard %s with ID %s, but the shard now has ID %s: its chain was replaced",
			kept.Size, name, shardID, a.shardID)
	}
	return entry.Errorf(entry.CodeInvalidArgument, "kept head has origin %.200q, expected %q", kept.Origin, head.Origin)
}

// checkFirstPosition refuses to start anywhere but at a checkpoint.
func (a *auditor) checkFirstPosition(ctx context.Context, head proof.Head) error {
	first := a.report.FirstPosition
	if first <= head.Size {
		if found, err := a.source.ListCheckpoints(ctx, first, first); err != nil || len(found) > 0 {
			return err
		}
	} else if err := checkEndIsConfirmed(a.source, first); err != nil {
		return err
	}
	return entry.Errorf(entry.CodeNotFound, "%s has no checkpoint at position %d: 'chainlog checkpoints' lists them", a.report.Shard, first)
}

// addKeptHead checks a head that the audit will not pass by a consistency proof instead.
func (a *auditor) addKeptHead(ctx context.Context, kept, head proof.Head) error {
	if err := a.source.VerifyHead(ctx, kept); entry.GetCode(err) == entry.CodeInvalidHead {
		state, err := a.source.GetRegistry(ctx)
		if err != nil {
			return err
		}
		if state.VerifyKeptHead(a.report.Shard, kept) != nil {
			a.unsignedConflicts = append(a.unsignedConflicts, *newForkFailure(kept), *newTruncationFailure(kept, head))
		}
		a.unsignedHeads = append(a.unsignedHeads, kept)
	} else if err != nil {
		return err
	}
	if kept.Size <= min(a.report.LastPosition, head.Size) {
		isPrefix, err := a.isPrefix(ctx, kept, head)
		if err != nil {
			return err
		}
		if !isPrefix {
			a.report.addFailure(newForkFailure(kept))
		}
	}
	a.addEarlierHead(kept, head)
	return nil
}

// isPrefix reports whether head extends kept. One replica's invalid proof does not decide that.
func (a *auditor) isPrefix(ctx context.Context, kept, head proof.Head) (bool, error) {
	if cluster, isOnline := a.source.(*ClusterSource); isOnline {
		fork, err := cluster.Client.CompareHeads(ctx, cluster.Shard, kept, head)
		return fork == nil, err
	}
	path, err := a.source.ProveConsistency(ctx, kept.Size, head.Size)
	return proof.CheckConsistency(path, kept.Size, kept.Root, head.Size, head.Root) == nil, err
}

func (a *auditor) addEarlierHead(earlier, head proof.Head) {
	if earlier.Size <= head.Size {
		a.addHead(earlier)
		return
	}
	a.report.addFailure(newTruncationFailure(earlier, head))
}

func newTruncationFailure(earlier, head proof.Head) *Failure {
	return newFailure(head.Size+1, entry.Errorf(entry.CodeTruncated, "log ends at position %d, but an earlier head has size %d", head.Size, earlier.Size))
}

func newForkFailure(head proof.Head) *Failure {
	return newFailure(head.Size, entry.Errorf(entry.CodeForkDetected,
		"log does not have root %s at size %d: history up to this position differs from that head's", head.Root, head.Size))
}

// addHead inserts head after the smaller ones and those of equal size, replacing an identical one.
func (a *auditor) addHead(head proof.Head) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.heads = slices.DeleteFunc(a.heads, func(other proof.Head) bool { return other.Size == head.Size && other.Root == head.Root })
	a.heads = append(a.heads, head)
	slices.SortStableFunc(a.heads, func(x, y proof.Head) int { return cmp.Compare(x.Size, y.Size) })
}

func (a *auditor) getTarget() proof.Head {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.heads[len(a.heads)-1]
}

// listHeads returns the heads whose size is in [from, to].
func (a *auditor) listHeads(from, to uint64) []proof.Head {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(a.heads), func(head proof.Head) bool { return head.Size < from || head.Size > to })
}

func (a *auditor) reportProgress(count uint64) {
	if a.options.OnProgress == nil {
		return
	}
	totalCount := a.getTarget().Size + 1 - max(a.options.FirstPosition, entry.GenesisPosition)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.doneCount += count
	a.options.OnProgress(min(a.doneCount, totalCount), totalCount)
}

// auditRanges audits the positions after report.LastPosition, up to last.
func (a *auditor) auditRanges(ctx context.Context, last uint64) error {
	first := a.report.LastPosition + 1
	checkpoints, err := a.source.ListCheckpoints(ctx, first+1, last)
	if err != nil {
		return err
	}
	starts := []uint64{first}
	for _, position := range checkpoints {
		if position-starts[len(starts)-1] >= a.options.MinRangeEntries {
			starts = append(starts, position)
		}
	}
	rangeCount := len(starts)
	a.workerCount = min(rangeCount, cmp.Or(a.options.WorkerCount, runtime.GOMAXPROCS(0)))
	starts = append(starts, last+1)
	running := []*rangeTask{a.startRange(ctx, first, starts[1]-1, a.state)}
	defer func() {
		for _, task := range running {
			task.stop()
		}
	}()
	for index := range rangeCount {
		for next := index + len(running); next < rangeCount && len(running) < a.workerCount; next++ {
			running = append(running, a.startRange(ctx, starts[next], starts[next+1]-1, nil))
		}
		running[0] = a.linkRange(ctx, running[0])
		if err := a.mergeRange(ctx, running[0]); err != nil {
			return err
		}
		running[0].stop()
		running = slices.Delete(running, 0, 1)
	}
	return nil
}

// linkRange returns task if it starts from the state that the audit has reached. Otherwise its
// verdicts are worthless, and a new task verifies the range from the right state.
func (a *auditor) linkRange(ctx context.Context, task *rangeTask) *rangeTask {
	<-task.loaded
	if task.isContinuation || a.state == nil || bytes.Equal(task.loadedState, a.state.EncodeState()) {
		return task
	}
	task.stop()
	if task.loadedState != nil {
		a.report.addFailure(newFailure(task.first, entry.Errorf(entry.CodeInvalidState,
			"stored verifier state differs from the one that positions %d to %d produce", a.report.FirstPosition, task.first-1)))
	}
	return a.startRange(ctx, task.first, task.last, a.state)
}

func (a *auditor) mergeRange(ctx context.Context, task *rangeTask) error {
	for match := range task.matches {
		a.hasMatch = true
		if err := a.options.OnMatch(match); err != nil {
			return err
		}
	}
	if err := cmp.Or(ctx.Err(), task.err); err != nil {
		return err
	}
	a.report.add(task.findings)
	a.report.LastPosition, a.state = task.last, task.state
	if a.export != nil && task.loadedState != nil {
		if err := a.export.writeState(task.first, task.loadedState); err != nil {
			return err
		}
	}
	return a.saveProgress()
}
