package storage

import (
	"context"
	"errors"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// lostObjectError means that the store lacks the object of the segment that ends at position, and has all that follow up to the log.
type lostObjectError struct {
	error
	position  uint64
	chainHash entry.Hash
}

func (e lostObjectError) Unwrap() error { return e.error }

// restartAfterLostObject replaces an empty prefix by one that starts after the lost object, so that the join makes
// the later ones readable and erasable. The next backfill tries the earlier ones again.
func (b *backfill) restartAfterLostObject(ctx context.Context, lost lostObjectError) error {
	readStart := b.shard.archiver.Load().config.ReadSegmentEnd
	if readStart == nil || lost.position >= b.log.base || b.prefix.getPosition() > b.prefix.base {
		return lost
	}
	start, err := readStart(ctx, lost.position, lost.chainHash)
	if err != nil {
		return errors.Join(lost, err)
	}
	return b.createPrefix(start)
}

// adoptAfterLostObject is adoptObjects for the prefix of restartAfterLostObject.
func (b *backfill) adoptAfterLostObject(ctx context.Context) error {
	l := b.prefix
	references, err := b.findStoredObjects(ctx)
	if lost, isLost := errors.AsType[lostObjectError](err); isLost {
		return errors.Join(lost.error, b.discardPrefix())
	}
	for i := 0; i < len(references) && err == nil; i++ {
		_, err = l.setReference(references[i])
	}
	if err == nil && len(references) > 0 {
		err = b.skipPrefixTo(b.log.base, b.log.baseChainHash, b.log.base)
	}
	if err == nil {
		err = errors.Join(l.pinEvictedRecords(ctx, l.base+1), l.prepareTree(b.log.base))
	}
	if err != nil {
		return err
	}
	// Nothing else authenticates the Merkle nodes from which the prefix starts.
	root, err := proof.ComputeRoot(b.log.base, l.readSubtree)
	if expected := b.log.baseFrontier.ComputeRoot(); err == nil && root != expected {
		mismatch := entry.Errorf(entry.CodeInvalidState, "the stored head of position %d leads to root %s at position %d, expected %s", l.base, root, b.log.base, expected)
		return errors.Join(mismatch, b.discardPrefix())
	}
	return err
}
