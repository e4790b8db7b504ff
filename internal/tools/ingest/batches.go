package ingest

import (
	"context"
	"iter"
	"time"
)

const (
	// An outbox batch costs a few syncs and round trips, and bounds the memory that append uses.
	maxOutboxBatchEntries = 32768
	maxOutboxBatchBytes   = 16 << 20
	// outboxReadAheadEntries spares the reader of the input a goroutine switch for each entry.
	outboxReadAheadEntries = 64
	// outboxBatchDelay is how long a batch waits for more input.
	outboxBatchDelay = 5 * time.Millisecond
)

// batchInputs groups the inputs that arrive without a pause of batchDelay, until they or ctx end. After
// getMaxDelay without an input, it yields an empty batch. The second value reports that the batch is known to be the last.
func batchInputs(ctx context.Context, inputs iter.Seq[Entry], batchDelay time.Duration, getMaxDelay func() time.Duration) iter.Seq2[[]Entry, bool] {
	return func(yield func([]Entry, bool) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		arrivals := make(chan Entry, outboxReadAheadEntries)
		// This goroutine can block on its input for ever, so nothing waits for it.
		go func() {
			defer close(arrivals)
			for input := range inputs {
				select {
				case arrivals <- input:
				case <-ctx.Done():
					return
				}
			}
		}()
		for {
			batch, hasEnded := receiveBatch(ctx, arrivals, batchDelay, getMaxDelay())
			if hasEnded && len(batch) == 0 || !yield(batch, hasEnded) {
				return
			}
		}
	}
}

func receiveBatch(ctx context.Context, arrivals <-chan Entry, batchDelay, maxDelay time.Duration) (batch []Entry, hasEnded bool) {
	pause := time.NewTimer(maxDelay) // Only the first input may take longer than batchDelay.
	defer pause.Stop()
	for sizeBytes := 0; len(batch) < maxOutboxBatchEntries && sizeBytes < maxOutboxBatchBytes; pause.Reset(batchDelay) {
		select {
		case input, isOpen := <-arrivals:
			if !isOpen {
				return batch, true
			}
			batch = append(batch, input)
			for _, event := range input.Events {
				sizeBytes += len(event.Payload)
			}
		case <-pause.C:
			return batch, false
		case <-ctx.Done():
			return nil, true
		}
	}
	return batch, false
}
