package client

import (
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
)

func TestSplitTargetsKeepsTheEventsOfAKeyTogether(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		size                       int
		eventCounts, expectedSizes []int
	}{
		{2, []int{1, 1, 1}, []int{2, 1}},
		{3, []int{2, 2, 1}, []int{2, 3}},
		{2, []int{3, 1}, []int{3, 1}},
		{2, []int{4}, []int{4}},
		{entry.MaxTargets, []int{1, entry.MaxTargets + 1, 1}, []int{1, entry.MaxTargets, 2}},
	} {
		var targets []entry.Target
		for keyIndex, eventCount := range test.eventCounts {
			for range eventCount {
				targets = append(targets, entry.Target{KeyHash: entry.KeyHash{byte(keyIndex)}, Position: uint64(len(targets) + 1)})
			}
		}
		var sizes []int
		parts := splitTargets(targets, test.size)
		for _, part := range parts {
			sizes = append(sizes, len(part))
		}
		if !slices.Equal(sizes, test.expectedSizes) || !slices.Equal(slices.Concat(parts...), targets) {
			t.Errorf("eventCounts = %v and size = %d give parts of %v targets, expected %v in the same order", test.eventCounts, test.size, sizes, test.expectedSizes)
		}
	}
}
