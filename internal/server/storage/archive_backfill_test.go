package storage

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// No majority can confirm a successor, or delete the damaged object, while two of three replicas backfill.
func TestTwoNewReplicasFinishTheirBackfillsAfterAdoptingADamagedObject(t *testing.T) {
	for name, isScrubbed := range map[string]bool{"a scrub finds the damage": true, "only the backfills find the damage": false} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t, 32).extend(300)
			f := newArchiveFixture(t, h, 3, 300)
			holder := f.replicas[0]
			holder.store.options.LocalHistoryBytes = 1 << 30
			testutil.RequireNoError(t, f.runArchivers())
			runBackfill := func(index int) error {
				var peers []batch.Copy
				for _, peer := range f.replicas[index].archiver.config.ListCopies() {
					peers = append(peers, peer)
				}
				return f.replicas[index].Backfill(t.Context(), peers...)
			}
			f.bucket.objects[f.bucket.listSegmentNames()[0]][100] ^= 1
			formerPeers := []batch.Copy{archivedCopy{Copy{f.replicas[1].ShardStore}}, archivedCopy{Copy{f.replicas[2].ShardStore}}}
			for index := 1; index < len(f.replicas); index++ {
				replica := f.openReplica(vfs.NewMem(), f.bucket)
				f.replicas[index] = replica
				testutil.RequireNoError(t, errors.Join(replica.StartAt(h.getStart(290), makeApplyPoint(290)), h.syncTo(replica.ShardStore, 300)))
				reportLoss := replica.archiver.config.ReportLoss
				replica.archiver.config.ReportLoss = func(context.Context, uint64) {}
				if err := replica.Backfill(t.Context(), formerPeers...); !isObjectDamage(err) {
					t.Fatalf("the backfill of replica %d returned %v, expected the damage", index, err)
				}
				replica.archiver.config.ReportLoss = reportLoss
			}
			if isScrubbed {
				testutil.Must(holder.Scrub(t.Context(), allPositions))
			}
			var err error
			for range 3 {
				err = errors.Join(f.runArchivers(), runBackfill(1), runBackfill(2))
			}
			testutil.RequireNoError(t, err)
			holder.store.options.LocalHistoryBytes = 1
			f.checkSettled()
		})
	}
}
