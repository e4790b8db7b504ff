package batch_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// delayedCopy answers each ReadPage after delay, with err.
type delayedCopy struct {
	batch.Copy
	delay time.Duration
	err   error
}

func (delayedCopy) String() string { return "delayed copy" }

func (d delayedCopy) ReadPage(ctx context.Context, _, _, _ uint64) ([]byte, []entry.Hash, error) {
	select {
	case <-time.After(d.delay):
		return nil, nil, d.err
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
}

func TestSlowCopyIsLeftOnlyForOneThatAnswersFirst(t *testing.T) {
	const pageCount = 3
	slow := delayedCopy{delay: time.Minute}
	for name, test := range map[string]struct {
		other            delayedCopy
		expectedDuration time.Duration
	}{
		"fast":         {delayedCopy{delay: time.Second}, 15*time.Second + pageCount*time.Second},
		"equally slow": {slow, pageCount * time.Minute},
		"failing":      {delayedCopy{err: errors.New("down")}, pageCount * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				copies, startTime, acceptedCount := &batch.Copies{List: []batch.Copy{slow, test.other}}, time.Now(), 0
				for range pageCount {
					testutil.RequireNoError(t, copies.ReadPage(t.Context(), 1, 1, func(batch.Page) error { acceptedCount++; return nil }))
				}
				if duration := time.Since(startTime); duration != test.expectedDuration || acceptedCount != pageCount {
					t.Errorf("accepted %d pages in %s, expected %d in %s", acceptedCount, duration, pageCount, test.expectedDuration)
				}
			})
		})
	}
}
