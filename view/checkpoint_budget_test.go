package view

import (
	"fmt"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestStartStaysWithinMaxReplayLengthWithoutCheckpointBudget(t *testing.T) {
	const maxReplayLength = 8 * requestLengthDivisor
	var err error
	testutil.RunBubble(t, func(t *testing.T) {
		f := newFixture(t)
		attester := f.openView(f.newAttesterSource("attester"), Options{Attest: true})
		f.admin.AppendEvent("plain", "k", "x")
		f.appendSnapshot(attester)
		for range maxReplayLength + 1 {
			f.admin.AppendEvent("plain", "k", "x")
		}
		head := f.Log.GetPosition()
		started := f.openView(overloadedCheckpointSource{f.Source, make(chan time.Duration, 1)}, Options{MinAttestationCount: 1, MaxReplayLength: maxReplayLength})
		started.computeDigestAtHead()
		if restoredFrom := started.getStatus().RestoredFrom; restoredFrom+maxReplayLength < head {
			err = fmt.Errorf("the replay of %d records exceeds MaxReplayLength", head-restoredFrom)
		}
	})
	testutil.ExpectFailure(t, "exceeds MaxReplayLength", err)
}
