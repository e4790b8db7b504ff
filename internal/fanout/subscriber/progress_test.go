package subscriber

import "testing"

func TestPageThatAnotherSourceRestartsCountsAsProgress(t *testing.T) {
	var progress progressCounter
	progress.recordRead(1, 750_000)
	progress.recordRead(1, 100_000)
	if progress.count < 2 {
		t.Error("the second source's bytes are no progress")
	}
}

func TestPageThatAlwaysBreaksOffStopsCountingAsProgress(t *testing.T) {
	var progress progressCounter
	for position := range uint64(2) {
		progress.count = 0
		for range 100 {
			for _, frameBytes := range []int{minProgressBytes, 100_000, 750_000} {
				progress.recordRead(position, frameBytes)
			}
		}
		if expected := uint64(2 * (1 + maxPageRestarts)); progress.count != expected {
			t.Errorf("the count after position %d is %d, expected %d", position, progress.count, expected)
		}
	}
}
