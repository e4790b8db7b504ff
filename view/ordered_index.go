package view

import (
	"context"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/termtree"
)

// OrderedIndex lists the keys of a shard under terms, in ascending order. A page costs its own size, and delays no entry.
//
// A view builds the index at the first query, and then keeps it current in the background. It is never stored, so changing it needs no new Version.
type OrderedIndex struct {
	// Name distinguishes the indexes of one View.
	Name string
	// GetTerms returns the terms of a row. It must depend only on its arguments, keep neither, and ignore a StoredPayload.
	GetTerms func(key, state []byte) ([]string, error)
}

// KeyPage is a part of the keys under a term.
type KeyPage struct {
	// Position is the position that the page reflects.
	Position uint64
	// Keys are in ascending order.
	Keys []string
	// IsTruncated reports that the term has keys after these.
	IsTruncated bool
}

// ListKeys returns up to maxCount of the keys under term that follow afterKey. It waits and is refused like [ReadDerived].
// It also waits while any row is reduced again after an erasure, and fails while GetTerms fails for a row.
func (i OrderedIndex) ListKeys(ctx context.Context, v *View, shard entry.ShardName, term, afterKey string, minPosition uint64, maxCount int) (KeyPage, error) {
	derived, err := ReadDerived(ctx, v, "ordered index "+i.Name, Positions{shard: minPosition}, func() *orderedState {
		return &orderedState{i, shard, termtree.New[struct{}]()}
	})
	if err != nil {
		return KeyPage{}, err
	}
	defer derived.Release()
	state := derived.State
	// A row that the version has lost counts as it is now, like any other erasure during the call.
	for keys := range slices.Chunk(state.tree.ListKeys(deferredTerm), rowsPerStep) {
		err := derived.Version.ReadRows(ctx, func(reader *Reader) error {
			for _, key := range keys {
				if err := state.setRow(key, reader.Get(shard, []byte(key))); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return KeyPage{}, err
		}
	}
	page := KeyPage{Position: derived.Version.GetPosition(shard)}
	for posting := range state.tree.ListPostings(userTermPrefix+term, afterKey) {
		if page.IsTruncated = len(page.Keys) >= maxCount; page.IsTruncated {
			break
		}
		page.Keys = append(page.Keys, posting.Key)
	}
	return page, nil
}

const (
	userTermPrefix = "t"
	// deferredTerm lists the rows whose terms each query computes: those that are pending, and those for which GetTerms fails.
	deferredTerm = "d"
)

// orderedState is the DerivedState of an OrderedIndex.
type orderedState struct {
	index OrderedIndex
	shard entry.ShardName
	tree  *termtree.Tree[struct{}]
}

func (s *orderedState) Clone() *orderedState { return &orderedState{s.index, s.shard, s.tree.Clone()} }

func (s *orderedState) Update(ctx context.Context, changes *Changes) error {
	return changes.Version.ReadRows(ctx, func(reader *Reader) error {
		shardID := reader.GetShardID(s.shard)
		for _, key := range changes.Keys {
			if row, isPending := reader.GetPendingRow(s.shard, entry.HashKey(shardID, []byte(key))); isPending || s.setRow(key, row) != nil {
				s.tree.SetOwner(key, []termtree.Posting{{Term: deferredTerm, Key: key}}, struct{}{})
			}
			changes.YieldProcessor(ctx)
		}
		return nil
	})
}

func (s *orderedState) setRow(key string, row Row) error {
	var postings []termtree.Posting
	if row.Found && len(row.Key) != 0 {
		terms, err := s.callGetTerms(row)
		if err != nil {
			return fmt.Errorf("GetTerms of index %q for key %q: %w", s.index.Name, key, err)
		}
		for _, term := range terms {
			postings = append(postings, termtree.Posting{Term: userTermPrefix + term, Key: key})
		}
	}
	if len(postings) == 0 {
		s.tree.DeleteOwner(key)
	} else {
		s.tree.SetOwner(key, postings, struct{}{})
	}
	return nil
}

func (s *orderedState) callGetTerms(row Row) (terms []string, err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v", value)
		}
	}()
	return s.index.GetTerms(row.Key, row.State)
}
