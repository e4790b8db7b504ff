package index

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// A run is immutable, so postings that are found after their positions were added go to the supplement,
// which has one Pebble key for each. Visit and FindLast do not cover it.

func makeSupplementKey(id uint64, posting Posting) []byte {
	key := makeKey(id, keySupplement)
	for _, field := range [...]uint64{posting.High, posting.Low, posting.Position} {
		key = binary.BigEndian.AppendUint64(key, field)
	}
	return key
}

func decodeSupplementPosition(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

func (x *Index) newSupplementIterator() (*pebble.Iterator, error) {
	return x.database.pebble.NewIter(&pebble.IterOptions{LowerBound: makeKey(x.id, keySupplement), UpperBound: makeKey(x.id, keySupplement+1)})
}

func hashManifest(manifest []byte) []byte { return new(sha256.Sum256(manifest))[:] }

// loadSupplement must follow the loading of the runs. It adds to batch the deletion of the postings after them.
func (x *Index) loadSupplement(batch *pebble.Batch, manifest []byte) error {
	// An index of c66c6c6 or earlier has no keyUnscanned, or after a downgrade that of another manifest.
	x.unscannedPosition = x.position
	if value, closer, err := x.database.pebble.Get(makeKey(x.id, keyUnscanned)); err == nil {
		defer closer.Close()
		if position, isCurrent := bytes.CutPrefix(value, hashManifest(manifest)); isCurrent && len(position) == 8 {
			x.unscannedPosition = min(x.position, binary.BigEndian.Uint64(position))
		}
	} else if !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	iterator, err := x.newSupplementIterator()
	if err != nil {
		return err
	}
	x.hasSupplement.Store(iterator.First())
	for ; iterator.Valid() && err == nil; iterator.Next() {
		if decodeSupplementPosition(iterator.Key()) > x.position {
			err = batch.Delete(iterator.Key(), nil)
		}
	}
	return errors.Join(err, iterator.Close())
}

// GetUnscannedPosition returns the position up to which the supplement may lack postings.
func (x *Index) GetUnscannedPosition() uint64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return min(x.unscannedPosition, x.position)
}

// MarkUnscanned must precede an Add up to position whose postings may be incomplete.
func (x *Index) MarkUnscanned(position uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.unscannedPosition = max(x.unscannedPosition, position)
}

// AddSupplement stores the missing postings of the positions first to last.
// It lowers GetUnscannedPosition to first-1 if that is still last.
func (x *Index) AddSupplement(first, last uint64, postings []Posting) error {
	return x.writeDatabase(func() error {
		batch := x.database.pebble.NewBatch()
		defer batch.Close() //nolint:errcheck // Only releases memory.
		for _, posting := range postings {
			x.hasSupplement.Store(true)
			if err := batch.Set(makeSupplementKey(x.id, posting), nil, nil); err != nil {
				return err
			}
		}
		return x.commitManifest(batch, pebble.NoSync, func() {
			if x.unscannedPosition == last {
				x.unscannedPosition = first - 1
			}
		})
	})
}

// VisitSupplement calls visit with each position in [from, to] of each of terms, in ascending
// order. If visit returns false, it continues with the next term.
func (x *Index) VisitSupplement(terms []Term, from, to uint64, visit func(termIndex int, position uint64) bool) error {
	if !x.hasSupplement.Load() {
		return nil
	}
	return x.database.use(func() error {
		iterator, err := x.newSupplementIterator()
		if err != nil {
			return err
		}
		for termIndex := 0; termIndex < len(terms) && from <= to && iterator.Error() == nil; termIndex++ {
			iterator.SetBounds(makeSupplementKey(x.id, Posting{terms[termIndex], from}), makeSupplementKey(x.id, Posting{terms[termIndex], min(to, math.MaxUint64-1) + 1}))
			for isValid := iterator.First(); isValid && visit(termIndex, decodeSupplementPosition(iterator.Key())); {
				isValid = iterator.Next()
			}
		}
		return iterator.Close()
	})
}
