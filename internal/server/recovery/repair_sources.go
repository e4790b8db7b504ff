package recovery

import (
	"context"
	"iter"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
)

// FindRepairSources yields the unverified sources, other than peers, of a running replica's damaged records from
// position from on: the registry's genesis, the segments' objects, and the tails. It omits those that it cannot list.
func FindRepairSources(ctx context.Context, store *storage.ShardStore, shard entry.ShardName, genesis []byte, from uint64) iter.Seq[batch.PageSource] {
	return func(yield func(batch.PageSource) bool) {
		log := store.GetCurrentLog()
		for _, candidate := range listGenesisSources(log, genesis) {
			if !yield(candidate.readSingleRecord) {
				return
			}
		}
		objects, err := listObjects(ctx, log)
		if err != nil || !store.HasObjectStore() {
			return
		}
		objectSources := listObjectSources(log, objects)
		for _, candidate := range objectSources {
			if !yield(candidate.read) {
				return
			}
		}
		tails, _, _ := archive.Location{Bucket: store.GetObjectStore(), Shard: shard, ShardID: store.GetShardID()}.FindTails(ctx, from-1, nil)
		for _, tail := range tails {
			// A damaged range can begin in the segment before the tail.
			read := func(ctx context.Context, from, to uint64, accept func(batch.Page) error) error {
				if from < tail.GetFirstPosition() && len(objectSources) > 0 {
					return objectSources[0].read(ctx, from, to, accept)
				}
				return tail.ReadPage(ctx, from, to, accept)
			}
			if !yield(read) {
				return
			}
		}
	}
}

// readSingleRecord is a batch.PageSource for a source whose findRecord needs only the position.
func (s *source) readSingleRecord(ctx context.Context, from, _ uint64, accept func(batch.Page) error) error {
	record, isFound := s.findRecord(ctx, nil, storage.Frame{Record: entry.Record{Position: from}})
	if !isFound {
		return storage.ErrNotStored
	}
	return accept(batch.Page{FirstPosition: from, Records: entry.AppendRecord(nil, record)})
}
