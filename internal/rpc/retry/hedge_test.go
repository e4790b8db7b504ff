package retry

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestHedgeAddsAServerAfterEachErrorOrDelay(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		const failureDelay = HedgeDelay / 3
		startTime := time.Now()
		// Server 0 is silent, 1 fails, and 2 answers. Each sends the time at which it was asked.
		ask := func(ctx context.Context, index int, send func(time.Duration, error)) {
			switch askedAt := time.Since(startTime); index {
			case 0:
				<-ctx.Done()
			case 1:
				time.Sleep(failureDelay)
				send(askedAt, errors.New("failure"))
			case 2:
				send(askedAt, nil)
			default:
				t.Errorf("server %d was asked after an answer", index)
			}
		}
		var actual []time.Duration
		for answer := range Hedge(context.Background(), 4, 1, ask) {
			if actual = append(actual, answer.Value); answer.Err == nil {
				break
			}
		}
		if expected := []time.Duration{HedgeDelay, HedgeDelay + failureDelay}; !slices.Equal(actual, expected) {
			t.Errorf("the servers were asked after %v, expected %v", actual, expected)
		}
	})
}

func TestHedgeEndsWhenEveryServerHasFinished(t *testing.T) {
	var indexes []int
	for answer := range Hedge(t.Context(), 3, 1, func(_ context.Context, _ int, send func(int, error)) { send(0, errors.New("failure")) }) {
		indexes = append(indexes, answer.ServerIndex)
	}
	if slices.Sort(indexes); !slices.Equal(indexes, []int{0, 1, 2}) {
		t.Errorf("servers %v answered, expected 0, 1 and 2", indexes)
	}
}
