package shard

import "testing"

func TestUsedReaderBudgetAllowsOneCheckpointForEachFreeDistance(t *testing.T) {
	budget := newReaderBudget()
	for _, tested := range []struct {
		position  uint64
		isAllowed bool
	}{{10, true}, {11, false}, {9 + freeCheckpointDistance, false}, {10 + freeCheckpointDistance, true}, {11 + freeCheckpointDistance, false}} {
		if delay := budget.chargeCheckpoint(tested.position, readerStateBurstBytes); (delay == 0) != tested.isAllowed {
			t.Errorf("the delay at position %d is %d s, expected isAllowed %t", tested.position, delay, tested.isAllowed)
		}
	}
}
