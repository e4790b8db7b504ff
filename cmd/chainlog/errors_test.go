package main

import (
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
)

func TestAdviceFollowsTheCauseAndNotTheCounts(t *testing.T) {
	tally := resultTally{cause: entry.Errorf(entry.CodeUnavailable, "connection refused")}
	cause, counts, _ := strings.Cut(describeError(tally.getError("Not confirmed as saved: line 1.")).Message, "\n")
	if !strings.HasPrefix(cause, "connection refused; check") || !strings.HasSuffix(counts, "line 1.") {
		t.Errorf("the lines are %q and %q, expected the advice in the first", cause, counts)
	}
}
