package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

// minTermsPerWorker makes a goroutine's share of a lookup, at about 3 µs for each term and run, worth its wakeup.
const minTermsPerWorker = 32

// snapshot is a consistent view of one table.
type snapshot struct {
	id       uint64
	table    Table
	runs     []run
	postings postingChunks
	iterator *pebble.Iterator
}

// readSnapshot calls read with a snapshot that is complete up to position to.
func (x *Index) readSnapshot(table Table, to uint64, read func(*snapshot) error) error {
	return x.database.use(func() error {
		x.mutex.Lock()
		view := snapshot{id: x.id, table: table, runs: x.runs, postings: slices.Clone(x.postings[table])}
		err := ErrIncomplete
		if x.closed.Load() {
			err = ErrClosed
		} else if to <= x.position {
			view.iterator, err = x.database.pebble.NewIter(&pebble.IterOptions{
				LowerBound: makeKey(x.id, keyPage), UpperBound: makeKey(x.id, keyPage+1),
			})
		}
		x.mutex.Unlock()
		if err != nil {
			return err
		}
		return errors.Join(read(&view), view.iterator.Close())
	})
}

func (s *snapshot) visitRun(source run, terms []Term, from, to uint64, visit func(Posting) bool) (bool, error) {
	if !source.hasTable(s.table) || source.Last < from || source.First > to {
		return true, nil
	}
	return newCursor(s.iterator, s.id, source, s.table).visitTerms(terms, from, to, visit)
}

// Visit calls visit once for every posting of table that has one of terms and a
// position in [from, to], until visit returns false. terms must be sorted and
// distinct. The postings of one term arrive in ascending order.
func (x *Index) Visit(table Table, terms []Term, from, to uint64, visit func(Posting) bool) error {
	return x.readSnapshot(table, to, func(view *snapshot) error {
		for _, source := range view.runs {
			if isComplete, err := view.visitRun(source, terms, from, to, visit); !isComplete || err != nil {
				return err
			}
		}
		if len(terms) == 0 {
			return nil
		}
		var matches []Posting
		lowest, highest := terms[0].High, terms[len(terms)-1].High
		for _, chunk := range view.postings {
			for _, posting := range chunk {
				if posting.High-lowest > highest-lowest || posting.Position < from || posting.Position > to {
					continue
				}
				if _, found := slices.BinarySearchFunc(terms, posting.Term, Term.Compare); found {
					matches = append(matches, posting)
				}
			}
		}
		for _, posting := range sortPostings(matches) {
			if !visit(posting) {
				break
			}
		}
		return nil
	})
}

// FindLast returns, for each of terms, its highest position in [from, to] in table, or 0. terms must
// be sorted and distinct. It searches the newest postings first.
func (x *Index) FindLast(table Table, terms []Term, from, to uint64) ([]uint64, error) {
	positions := make([]uint64, len(terms))
	return positions, x.readSnapshot(table, to, func(view *snapshot) error {
		missingCount := view.findLastInMemory(terms, from, to, positions)
		if missingCount == 0 || len(view.runs) == 0 || view.runs[len(view.runs)-1].Last < from {
			return nil
		}
		workerCount := min(missingCount/minTermsPerWorker, runtime.GOMAXPROCS(0)/2)
		if workerCount <= 1 {
			return view.findLastInRuns(view.iterator, terms, from, to, positions)
		}
		var workers errgroup.Group
		for worker := range workerCount {
			start, end := worker*len(terms)/workerCount, (worker+1)*len(terms)/workerCount
			iterator, err := view.iterator.Clone(pebble.CloneOptions{})
			if err != nil {
				return errors.Join(err, workers.Wait())
			}
			workers.Go(func() error {
				return errors.Join(view.findLastInRuns(iterator, terms[start:end], from, to, positions[start:end]), iterator.Close())
			})
		}
		return workers.Wait()
	})
}

// findLastInRuns is FindLast in the runs, for the terms whose element of positions is 0.
func (s *snapshot) findLastInRuns(iterator *pebble.Iterator, terms []Term, from, to uint64, positions []uint64) error {
	for _, source := range slices.Backward(s.runs) {
		if !source.hasTable(s.table) || source.Last < from || source.First > to {
			continue
		}
		reader := newCursor(iterator, s.id, source, s.table)
		for i, term := range terms {
			if positions[i] != 0 {
				continue
			}
			found, err := reader.findPredecessor(Posting{term, min(to, source.Last) + 1})
			if err != nil {
				return err
			}
			if found.Term == term && found.Position >= from {
				positions[i] = found.Position
			}
		}
	}
	return nil
}

// findLastInMemory is FindLast for the postings after the last run. It returns how many terms it did not find.
func (s *snapshot) findLastInMemory(terms []Term, from, to uint64, positions []uint64) (missingCount int) {
	// The filter spares nearly all postings the binary search.
	const filterBits = 1 << 14
	var filter [filterBits / 64]uint64
	for _, term := range terms {
		filter[term.Low%filterBits/64] |= 1 << (term.Low % 64)
	}
	missingCount = len(terms)
	for _, chunk := range slices.Backward(s.postings) {
		for i := len(chunk) - 1; i >= 0; i-- {
			posting := &chunk[i]
			if missingCount == 0 || posting.Position < from {
				return missingCount
			}
			if filter[posting.Low%filterBits/64]&(1<<(posting.Low%64)) == 0 || posting.Position > to {
				continue
			}
			if index, isFound := slices.BinarySearchFunc(terms, posting.Term, Term.Compare); isFound && positions[index] == 0 {
				positions[index] = posting.Position
				missingCount--
			}
		}
	}
	return missingCount
}

// Node identifies the root of the Merkle subtree over the 2^Height leaves from Offset<<Height.
type Node struct {
	Height uint8
	Offset uint64
}

func (n Node) makeKey(id uint64) []byte {
	return binary.BigEndian.AppendUint64(append(makeKey(id, keyNode), n.Height), n.Offset)
}

// GetTreeSize returns the newSize of the last effective AddNodes.
func (x *Index) GetTreeSize() uint64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.treeSize
}

// AddNodes adds the nodes that are completed as the tree grows from oldSize to
// newSize leaves. It does nothing unless oldSize equals GetTreeSize.
func (x *Index) AddNodes(oldSize, newSize uint64, nodes map[Node][32]byte) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if oldSize != x.treeSize {
		return
	}
	if x.nodes == nil {
		x.nodes = map[Node][32]byte{}
	}
	for node, hash := range nodes {
		x.nodes[node] = hash
	}
	x.treeSize = newSize
}

// GetNode returns the hash of node, which must end after the index's base and have
// a height that AddNodes receives. found is false if the tree has not reached it.
func (x *Index) GetNode(node Node) (hash [32]byte, found bool, err error) {
	err = x.database.use(func() error {
		x.mutex.Lock()
		hash, found = x.nodes[node]
		isStored := (node.Offset+1)<<node.Height <= x.storedTreeSize
		x.mutex.Unlock()
		if found || !isStored {
			return nil
		}
		value, closer, err := x.database.pebble.Get(node.makeKey(x.id))
		if errors.Is(err, pebble.ErrNotFound) {
			if x.closed.Load() {
				return ErrClosed
			}
			return fmt.Errorf("%w: tree node %+v is missing", errCorrupt, node)
		}
		if err != nil {
			return err
		}
		found = copy(hash[:], value) == len(hash)
		return closer.Close()
	})
	return hash, found, err
}
