package witness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const (
	// maxAttempts bounds the requests for one head. Each other replica can invalidate one.
	maxAttempts = 4
	// maxBackoffIntervals is the longest pause after a failure, before jitter, as a multiple of the interval.
	maxBackoffIntervals = 10
	// renewalIntervals is the time after which an unchanged head is submitted again, as a multiple of the
	// interval. An online audit accepts only a recent cosignature.
	renewalIntervals = 60
)

// errPostponed ends a submission for a reason that is no fault of the witness or the history.
var errPostponed = errors.New("the submission is postponed")

// worker submits the heads of one shard, each to all witnesses at once.
type worker struct {
	*Collector
	shard      HeadSource
	cancel     context.CancelFunc
	submitters map[*remote]*submitter

	// note is the head of the current round, and cosignedHead is that head with its cosignatures so far.
	note         []byte
	cosignedHead proof.Head
	publishMutex sync.Mutex
}

// submitter is the state of one shard at one witness.
type submitter struct {
	remote *remote
	status Status
	// knownSize is the size of the witness's latest head, as of its last response.
	knownSize uint64
	// hasCosigned is set if worker.cosignedHead has this witness's cosignature.
	hasCosigned bool
	cosignedAt  time.Time
	backoff     retry.Backoff
	retryAt     time.Time
}

func (w *worker) run(ctx context.Context) {
	for {
		w.runRound(ctx)
		// The jitter keeps the replicas of a shard from overtaking each other in every round.
		if !wait.Sleep(ctx, w.options.Interval/2+rand.N(w.options.Interval)) {
			return
		}
	}
}

// runRound submits the latest head to the witnesses that have not cosigned it.
func (w *worker) runRound(ctx context.Context) {
	// The head is read again after the wait for the limiter, because other replicas overtake an old one.
	if len(w.prepareRound()) == 0 || w.limiter.Wait(ctx) != nil {
		return
	}
	due := w.prepareRound()
	head := w.cosignedHead
	head.Signatures = slices.DeleteFunc(slices.Clone(head.Signatures), func(line proof.Signature) bool { return line.Name != head.Origin })
	var submissions sync.WaitGroup
	for _, target := range due {
		submissions.Go(func() {
			cosignature, err := w.submitHead(ctx, target, head)
			if ctx.Err() != nil || errors.Is(err, errPostponed) {
				return
			}
			if target.hasCosigned = err == nil; target.hasCosigned {
				target.cosignedAt = time.Now()
				w.publishCosignature(cosignature)
			}
			w.recordResult(target, head.Size, err)
		})
	}
	submissions.Wait()
}

// prepareRound adopts the latest head and the current witnesses, and returns those that are due.
func (w *worker) prepareRound() []*submitter {
	_, note := w.shard.GetHead()
	isNewHead := !bytes.Equal(note, w.note)
	if isNewHead {
		w.note = note
		w.cosignedHead, _ = proof.ParseHead(note) // The replica encoded the note.
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.submitters, func(known *remote, _ *submitter) bool { return w.remotes[known.Witness] != known })
	var due []*submitter
	for _, current := range w.remotes {
		if w.submitters[current] == nil {
			w.submitters[current] = &submitter{remote: current, status: Status{Shard: w.shard.GetName(), Witness: current.Name}}
		}
		target := w.submitters[current]
		target.hasCosigned = target.hasCosigned && !isNewHead && time.Since(target.cosignedAt) < renewalIntervals*w.options.Interval
		if w.cosignedHead.Size > 0 && !target.hasCosigned && !time.Now().Before(target.retryAt) {
			due = append(due, target)
		}
	}
	return due
}

// submitHead follows the witness's size, which the other replicas also advance, until it cosigns head.
func (w *worker) submitHead(ctx context.Context, target *submitter, head proof.Head) (proof.Signature, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if target.knownSize > head.Size {
		target.knownSize = 0 // Ask again: the witness may have been reset.
	}
	for range maxAttempts {
		submitted := request{oldSize: target.knownSize, head: head}
		if submitted.oldSize > 0 {
			var err error
			if submitted.consistencyPath, err = w.shard.ProveConsistency(submitted.oldSize, head.Size); err != nil {
				// This replica is still copying the tree, or is closing. Others can advance the witness meanwhile.
				target.knownSize = 0
				return proof.Signature{}, errPostponed
			}
		}
		cosignature, err := target.remote.addCheckpoint(ctx, submitted)
		mismatch, isMismatch := errors.AsType[sizeError](err)
		if !isMismatch {
			if err == nil {
				target.knownSize = head.Size
			}
			return cosignature, err
		}
		if target.knownSize = mismatch.knownSize; target.knownSize > head.Size {
			return proof.Signature{}, w.explainLongerHead(ctx, mismatch)
		}
	}
	return proof.Signature{}, errPostponed
}

// explainLongerHead distinguishes a replica that lags from a shard that lost entries which it signed.
func (w *worker) explainLongerHead(ctx context.Context, mismatch sizeError) error {
	if position, err := w.shard.ConfirmPosition(ctx); err == nil && position < mismatch.knownSize {
		return fmt.Errorf("%w: %w, but a majority confirms that the log ends at position %d", errConflict, mismatch, position)
	}
	return errPostponed
}

// publishCosignature publishes each cosignature as it arrives, so a slow witness hides no other's.
func (w *worker) publishCosignature(cosignature proof.Signature) {
	w.publishMutex.Lock()
	defer w.publishMutex.Unlock()
	// An idle shard keeps its head, so the lines of witnesses that were since replaced must not accumulate.
	w.cosignedHead.Signatures = append(slices.DeleteFunc(w.cosignedHead.Signatures, func(line proof.Signature) bool {
		return line.Name != w.cosignedHead.Origin && (line.Name == cosignature.Name || !w.hasWitness(line.Name))
	}), cosignature)
	w.shard.PublishCosignedHead(w.cosignedHead.Size, w.cosignedHead.Encode())
}

func (w *worker) hasWitness(name string) bool {
	for known := range w.submitters {
		if known.Name == name {
			return true
		}
	}
	return false
}

func (w *worker) recordResult(target *submitter, size uint64, err error) {
	status := target.status
	switch {
	case err == nil:
		status.Result, status.Err, status.CosignedSize = ResultCosigned, nil, size
	case errors.Is(err, errConflict):
		status.Result, status.Err = ResultConflict, err
	case status.Result == ResultConflict:
		// A lesser failure does not clear a conflict.
	case errors.Is(err, errRejected):
		status.Result, status.Err = ResultRejected, err
	default:
		status.Result, status.Err = ResultUnavailable, err
	}
	if err == nil {
		target.backoff.Reset()
	} else {
		target.backoff.MinDelay, target.backoff.MaxDelay = w.options.Interval, maxBackoffIntervals*w.options.Interval
		target.retryAt = time.Now().Add(target.backoff.GetNextDelay(nil))
	}
	if logger := w.options.Logger.With("shard", status.Shard, "witness", status.Witness); status.Result != target.status.Result {
		if err == nil {
			logger.Info("the witness cosigns", "position", size)
		} else {
			logger.Warn("the witness did not cosign", "result", status.Result, "error", err)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	target.status = status
}
