package main

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

func TestStatusWaitsForAStalledArchiveUnlessAStoreIsBeingAdded(t *testing.T) {
	t.Parallel()
	newStatus := func(shard entry.ShardName, codes ...string) operator.ShardStatus {
		status := operator.ShardStatus{Shard: shard}
		for _, code := range codes {
			status.Problems = append(status.Problems, operator.Problem{Code: code})
		}
		return status
	}
	for expected, statuses := range map[string][]operator.ShardStatus{
		"":                         {newStatus("nl/rtm", "archive_stalled", "store_omitted")},
		"nl/rtm (object_lost)":     {newStatus("nl/rtm", "archive_stalled", "object_lost", "store_omitted")},
		"be/anr (archive_stalled)": {newStatus("nl/rtm", "store_omitted"), newStatus("be/anr", "archive_stalled")},
	} {
		if awaited := findAwaitedProblem(statuses); awaited != expected {
			t.Errorf("the awaited problem is %q, expected %q", awaited, expected)
		}
	}
}
