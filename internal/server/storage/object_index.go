package storage

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// maxObjectPostingCount bounds the memory of an upload. A segment with more is indexed from its records.
const maxObjectPostingCount = 1 << 20

// postingsBuilder derives an object's postings from its records. Erasure changes none of them.
type postingsBuilder struct {
	shardID  entry.Hash
	postings index.Postings
}

func (b *postingsBuilder) addRecords(records []sealed.Record) {
	var decoded entry.Entry
	for i := 0; i < len(records) && b.postings.Count() <= maxObjectPostingCount; i++ {
		addPostings(&b.postings, new(decodeRecord(b.shardID, records[i].Record, records[i].IsRejected, &decoded)))
	}
}

func (b *postingsBuilder) encodePostings() []byte {
	if b.postings.Count() > maxObjectPostingCount {
		return nil
	}
	return b.postings.Encode()
}

func (l *recordLog) fetchPostings(ctx context.Context, name sealed.Name, directory *sealed.Directory) ([]byte, error) {
	extent := directory.Postings
	if extent.Size == 0 {
		return nil, nil
	}
	return objectstore.ReadAnyCopy(ctx, l.store.options.Objects, isObjectDamage, func(ctx context.Context) ([]byte, error) {
		data, err := l.fetchRange(ctx, name, extent.Offset, int64(extent.Size))
		if err == nil {
			data, err = extent.Decompress(data)
		}
		if err != nil {
			return nil, newObjectError(name, err)
		}
		return data, nil
	})
}

// checkDerivedParts fails unless an object has the postings and group hashes that its records give.
func (l *recordLog) checkDerivedParts(ctx context.Context, object Object, postings []byte, groupHashes []entry.Hash) error {
	directory, err := l.getDirectory(object)
	if err != nil {
		return err
	}
	groupEnds := slices.DeleteFunc(slices.Clone(directory.Blocks), func(block sealed.Block) bool { return block.Last%sealed.GroupWidth != 0 })
	if !slices.EqualFunc(groupEnds, groupHashes, func(block sealed.Block, hash entry.Hash) bool { return block.GroupHash == hash }) {
		return newObjectError(object.Name, fmt.Errorf("%w: its Merkle nodes do not match its records", sealed.ErrInvalid))
	}
	actual, err := l.fetchPostings(ctx, object.Name, directory)
	if err == nil && !bytes.Equal(actual, postings) {
		return newObjectError(object.Name, fmt.Errorf("%w: its postings do not match its records", sealed.ErrInvalid))
	}
	return err
}

// indexEvictedSegment adds the postings of the segment that starts at position first from its object.
// It returns false if the caller must derive them from the records.
func (l *recordLog) indexEvictedSegment(first uint64) (isIndexed bool, _ error) {
	source := l.getSegment(first)
	if !l.isEvicted(first) || first != source.first {
		return false, nil
	}
	stored, err := l.getReference(source)
	if stored == nil || !stored.IsVerified {
		return false, err
	}
	directory, err := l.getDirectory(stored.Object)
	var data []byte
	if err == nil {
		data, err = l.fetchPostings(l.lifetime, stored.Name, directory)
	}
	if isObjectDamage(err) {
		return false, nil
	} else if data == nil {
		return false, err
	}
	postings, err := index.DecodePostings(data)
	if err == nil {
		l.index.Add(first, source.last, &postings)
	}
	return err == nil, err
}

// findVerifiedDirectory returns the directory of an evicted position's object, or nil unless it is verified and local.
func (l *recordLog) findVerifiedDirectory(position uint64) *sealed.Directory {
	if !l.isEvicted(position) {
		return nil
	}
	if stored, _ := l.getReference(l.getSegment(position)); stored != nil && stored.IsVerified {
		return l.findLocalDirectory(stored.Object)
	}
	return nil
}

// findEvictedSubtree returns a Merkle node of whole groups of one segment, if it needs no request to the store.
func (l *recordLog) findEvictedSubtree(height int, offset uint64) (_ entry.Hash, isFound bool) {
	if height < sealed.GroupHeight || height > int(l.segmentHeight) {
		return entry.Hash{}, false
	}
	directory := l.findVerifiedDirectory(offset<<height + 1)
	if directory == nil {
		return entry.Hash{}, false
	}
	// The nodes of the groups are the leaves of a lower tree.
	var subtree proof.Frontier
	for last := offset<<height + sealed.GroupWidth; last <= (offset+1)<<height; last += sealed.GroupWidth {
		subtree.AppendLeafHash(directory.ListBlocksFrom(last)[0].GroupHash)
	}
	return subtree.GetLastSubtree(), true
}
