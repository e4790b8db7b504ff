package subscriber

import (
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOnlyADeepQueueIsTakenInLargeBatches(t *testing.T) {
	const pageBytes = 1 << 20
	s, records := newSubscriber(t.Context(), Options{}), make([]byte, pageBytes)
	for position := range uint64(41) {
		s.queue.addPage(Page{Page: &api.Page{FirstPosition: position + 1, RecordCount: 1, Records: records}})
	}
	var pageCounts []int
	for s.queue.hasReadyPages() {
		pageCounts = append(pageCounts, len(testutil.Must(s.TakePages())))
	}
	if expected := append([]int{16, 16}, slices.Repeat([]int{1}, 9)...); !slices.Equal(pageCounts, expected) {
		t.Errorf("the batches have %v pages of 1 MiB, expected %v", pageCounts, expected)
	}
}
