package subscriber

import (
	"errors"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestPageThatAnotherSourceRestartsCountsAsProgress(t *testing.T) {
	var progress progressCounter
	progress.recordRead(1, 750_000)
	progress.recordRead(1, 100_000)
	var err error
	if progress.count < 2 {
		err = errors.New("the second source's bytes are no progress")
	}
	testutil.ExpectFailure(t, "are no progress", err)
}
