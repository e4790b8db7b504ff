package client

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tombstonecache"
)

// stubChecker checks that stubs cite tombstones that cover them.
type stubChecker struct {
	client *Client
	shard  entry.ShardName
	// tombstones holds tombstones that were proved into a signed head.
	tombstones tombstonecache.Cache
}

func (c *Client) newStubChecker(shard entry.ShardName) *stubChecker {
	return &stubChecker{client: c, shard: shard}
}

// checkRecords checks that each stub in records cites a tombstone that covers it and that a signed
// head proves. If one does not, their source has withheld content, and the error has
// entry.CodeInvalidStub. headSize is the size of any verified head, or 0.
func (s *stubChecker) checkRecords(ctx context.Context, records []Record, headSize uint64) error {
	if !slices.ContainsFunc(records, func(record Record) bool { return record.Entry.HasStubs() }) {
		return nil
	}
	cited := map[uint64]*entry.Tombstone{}
	var missing []uint64
	for i := range records {
		for j := range records[i].Entry.Events {
			position := records[i].Entry.Events[j].ErasedBy
			if position == 0 {
				continue
			}
			if _, isListed := cited[position]; !isListed {
				if cited[position] = s.tombstones.GetTombstone(position); cited[position] == nil {
					missing = append(missing, position)
				}
			}
		}
	}
	slices.Sort(missing)
	if err := s.fetchTombstones(ctx, missing, headSize, cited); err != nil {
		return err
	}
	rejected := &s.client.cluster.getShard(s.shard).rejectedTombstones
	for i := range records {
		for index := range records[i].Entry.Events {
			event := &records[i].Entry.Events[index]
			if !event.IsStub() {
				continue
			}
			_, isRejected := rejected.Load(event.ErasedBy)
			if isRejected || !cited[event.ErasedBy].Covers(event.ErasedBy, records[i].Position, index, event.KeyHash) {
				return entry.Errorf(entry.CodeInvalidStub, "event %d at position %d is a stub, but the tombstone at position %d is invalid or does not cover it",
					index, records[i].Position, event.ErasedBy)
			}
		}
	}
	return nil
}

// fetchTombstones adds the tombstones at positions, which are in ascending order, to cited and the cache.
func (s *stubChecker) fetchTombstones(ctx context.Context, positions []uint64, headSize uint64, cited map[uint64]*entry.Tombstone) error {
	if len(positions) == 0 {
		return nil
	}
	// A replica may cite a tombstone that it has applied before a head covers it. A confirmed head
	// settles whether the position exists, so that nothing waits for one that never comes.
	if last := positions[len(positions)-1]; last > headSize {
		head, isConfirmed, err := s.client.GetHead(ctx, s.shard, 0)
		switch {
		case err != nil:
			return err
		case last > head.Size && isConfirmed:
			return entry.Errorf(entry.CodeInvalidStub, "a stub cites position %d, but shard %s ends at position %d", last, s.shard, head.Size)
		case last > head.Size:
			return entry.Errorf(entry.CodeNoQuorum, "a stub cites position %d, which no signed head of shard %s covers yet", last, s.shard)
		}
	}
	records, err := s.client.getRecords(ctx, s.shard, positions, false)
	if err != nil {
		return err
	}
	for _, record := range records {
		if record.Rejected != nil || record.Entry.Kind != entry.KindTombstone {
			return entry.Errorf(entry.CodeInvalidStub, "a stub cites position %d, which is not a validly signed tombstone", record.Position)
		}
		cited[record.Position] = record.Entry.Tombstone
		s.tombstones.PutTombstone(record.Position, record.Entry.Tombstone)
	}
	return nil
}
