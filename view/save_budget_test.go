package view

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestSaveThatFollowsAGrowingTableStopsAndContinuesWithinItsBudget(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, options := newFixture(t), newPrivateOptions(t)
		const entryCount, keysPerEntry = 12, 2 * finalChangeCount
		state := make([]byte, 4*smallSaveBytes/entryCount/keysPerEntry)
		f.definition.NewIndex, f.definition.Reduce = nil, func([]byte, *Event) ([]byte, error) { return state, nil }
		// A save cannot end in the middle of a batch, so each delayed entry starts another round.
		v := f.openView(&faultySource{Source: f.Source, filterRecords: func(*client.Record) { time.Sleep(5 * time.Millisecond) }}, options)
		v.getAtHead("k")
		time.Sleep(maxSavePause)
		savedPosition := v.getStatus().SavedPosition
		f.appendToKeys(0, entryCount*keysPerEntry, "plain", "a")
		if time.Sleep(time.Second); v.getStatus().Position != f.Log.GetPosition() || v.getStatus().SavedPosition > savedPosition {
			t.Errorf("the view has status %+v, expected the head, and no save of %d bytes after position %d", v.getStatus(), 4*smallSaveBytes, savedPosition)
		}
		time.Sleep(3 * time.Minute)
		f.requireStart(f.Source, copyAfterKill(t, options), f.Log.GetPosition())
	})
}

func TestSaveWhoseRoundsHalveEndsWithoutSpareCredit(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		const stateBytes = 1 << 30
		budget := newSaveBudget(DefaultSaveBytesPerSecond)
		for !budget.allowsSave(stateBytes, stateBytes, 0) {
			time.Sleep(budgetPause)
		}
		for costBytes := stateBytes; costBytes != 0; costBytes /= 2 {
			if !budget.allowsRound(costBytes) {
				t.Fatalf("the round of %d bytes was refused", costBytes)
			}
		}
		if budget.allowsRound(2 * smallSaveBytes) {
			t.Error("a round beyond the overdraft was allowed")
		}
	})
}
