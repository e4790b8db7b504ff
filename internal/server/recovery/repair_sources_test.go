package recovery

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRepairSourcesReplaceRecordsThatNoPeerHas(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	bucket := archiveHistory(t, uploadHistories(t), history)
	for name, positions := range map[string][]uint64{
		"genesis": nil, "object": {100}, "tail": {archivedPosition + 2}, "object and tail": {archivedPosition, archivedPosition + 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNode(t, history, history.GetPosition())
			if positions == nil {
				n.changeFiles(formatSegmentFile(1, ".records"), func(content []byte) []byte {
					content[headerBytes+40] ^= 1
					return content
				})
			} else {
				n.objects = bucket
			}
			for _, position := range positions {
				n.damageFrame(position)
			}
			n.start()
			damage := testutil.Must(n.shard.Scrub(t.Context(), storage.Range{From: 1, To: history.GetPosition()}))
			if len(damage.Ranges) == 0 {
				t.Fatal("the scrub found no damaged record")
			}
			for source := range FindRepairSources(t.Context(), n.shard, history.Name, history.GetRecord(1).Data, damage.Ranges[0].From) {
				if n.shard.Repair(t.Context(), damage, source) == nil {
					break
				}
			}
			n.requireRecords(history.GetPosition())
		})
	}
}
