package client

import (
	"context"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
)

// stubChecker checks that stubs cite tombstones that cover them. It is not safe for concurrent use.
type stubChecker struct {
	tombstones batch.Tombstones
	// rejected holds the positions of the tombstones that a Consumer found invalid.
	rejected *sync.Map
	// headSize is that of the current call.
	headSize uint64
}

func (c *Client) newStubChecker(shard entry.ShardName) *stubChecker {
	s := &stubChecker{rejected: &c.cluster.getShard(shard).rejectedTombstones}
	s.tombstones.Fetch = func(ctx context.Context, positions []uint64) ([]*entry.Tombstone, error) {
		return c.GetTombstones(ctx, shard, positions, s.headSize)
	}
	return s
}

// checkRecords checks that each stub in records cites a tombstone that covers it and that a signed
// head proves. If one does not, their source has withheld content, and the error has
// entry.CodeInvalidStub. headSize is the size of any verified head, or 0.
func (s *stubChecker) checkRecords(ctx context.Context, records []Record, headSize uint64) error {
	for _, position := range batch.ListCitedPositions(records) {
		if _, isRejected := s.rejected.Load(position); isRejected {
			return entry.Errorf(entry.CodeInvalidStub, "a stub cites the invalid tombstone at position %d", position)
		}
	}
	s.headSize = headSize
	return s.tombstones.CheckStubs(ctx, records)
}

// GetTombstones returns, for each of the ascending positions, the validly signed tombstone that a head
// proves to be there, or nil if the shard has another entry there or ends before it. Only a confirmed
// head shows the end of a shard, so without one the error for a later position has entry.CodeNoQuorum.
// headSize is the size of any head that the caller has verified, which can save a request, or 0.
func (c *Client) GetTombstones(ctx context.Context, shard entry.ShardName, positions []uint64, headSize uint64) ([]*entry.Tombstone, error) {
	tombstones := make([]*entry.Tombstone, len(positions))
	// A replica may cite a tombstone that it has applied before a head covers it. A confirmed head
	// settles whether the position exists, so that nothing waits for one that never comes.
	if len(positions) > 0 && slices.Max(positions) > headSize {
		head, isConfirmed, err := c.GetHead(ctx, shard, 0)
		if err != nil {
			return nil, err
		}
		coveredCount, _ := slices.BinarySearch(positions, head.Size+1)
		if coveredCount < len(positions) && !isConfirmed {
			return nil, entry.Errorf(entry.CodeNoQuorum, "a stub cites position %d, which no signed head of shard %s covers yet", slices.Max(positions), shard)
		}
		positions = positions[:coveredCount]
	}
	records, err := c.getRecords(ctx, shard, positions, false)
	for i, record := range records {
		if record.Rejected == nil {
			tombstones[i] = record.Entry.Tombstone
		}
	}
	return tombstones, err
}
