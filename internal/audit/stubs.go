package audit

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// maxCachedTargets bounds the tombstone cache at about 64 MiB.
const maxCachedTargets = 1 << 21

// checkStubs checks that a tombstone covers each stub of e. The audit judges the tombstone's
// authority when it reaches it, since the target always includes it.
func (a *auditor) checkStubs(ctx context.Context, e *entry.Entry, position uint64) error {
	if !e.HasStubs() {
		return nil
	}
	for _, tombstonePosition := range verifier.ListCitedTombstones(e, 0) {
		tombstone, err := a.findTombstone(ctx, tombstonePosition)
		if err != nil {
			return err
		}
		if err := verifier.CheckStubs(e, position, tombstone, tombstonePosition); err != nil {
			return err
		}
	}
	return nil
}

// findTombstone returns the tombstone at position, or nil if the log has none there.
func (a *auditor) findTombstone(ctx context.Context, position uint64) (*entry.Tombstone, error) {
	if cached := a.tombstones.GetTombstone(position); cached != nil {
		return cached, nil
	}
	head := a.getTarget()
	if position > head.Size {
		var err error
		if head, err = a.source.GetHead(ctx); err != nil || position > head.Size {
			return nil, err
		}
		a.addHead(head)
	}
	record, err := a.source.GetRecord(ctx, position, head)
	if err != nil {
		return nil, err
	}
	var decoded entry.Entry
	if entry.DecodeInto(&decoded, record.Data) == nil && decoded.Tombstone != nil {
		a.tombstones.PutTombstone(position, decoded.Tombstone)
		return decoded.Tombstone, nil
	}
	return nil, nil
}
