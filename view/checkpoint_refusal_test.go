package view

import (
	"context"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
)

// overloadedCheckpointSource blocks like a Client that retries a checkpoint request until its deadline.
type overloadedCheckpointSource struct {
	*memorysource.Source
	requestDurations chan time.Duration
}

func (s overloadedCheckpointSource) EnsureCheckpoint(ctx context.Context, _ uint64) (uint64, error) {
	startedAt := time.Now()
	<-ctx.Done()
	s.requestDurations <- time.Since(startedAt)
	return 0, entry.Errorf(entry.CodeOverloaded, "readers have used their budget for checkpoints")
}

func TestStartAbandonsARefusedCheckpointRequestAfterOneStallTimeout(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f := newFixture(t)
		attester := f.openView(f.newAttesterSource("attester"), Options{Attest: true})
		f.admin.AppendEvent("plain", "k", "x")
		checkpoint := f.appendSnapshot(attester)
		for range 20 {
			f.admin.AppendEvent("plain", "k", "x")
		}
		source := overloadedCheckpointSource{f.Source, make(chan time.Duration, 1)}
		started := f.openView(source, Options{MinAttestationCount: 1, MaxReplayLength: 8 * requestLengthDivisor})
		if duration := <-source.requestDurations; duration != minStallTimeout {
			t.Errorf("the request took %s, expected %s", duration, minStallTimeout)
		}
		started.computeDigestAtHead()
		if restoredFrom := started.getStatus().RestoredFrom; restoredFrom != checkpoint {
			t.Errorf("restored from %d, expected %d", restoredFrom, checkpoint)
		}
	})
}
