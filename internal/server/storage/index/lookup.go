package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

// minTermsPerWorker makes a goroutine's share of a lookup, at about 3 µs for each term and run, worth its wakeup.
const minTermsPerWorker = 32

// snapshot is a consistent view of one table.
type snapshot struct {
	index     *Index
	readBlock blockReader
	table     Table
	// The first storedRunCount of runs are stored, and end at storedPosition.
	runs           []run
	storedRunCount int
	storedPosition uint64
	postings       postingChunks
	filters        runFilters
	iterator       *pebble.Iterator
}

// readSnapshot calls read with a snapshot that is complete up to position to.
func (x *Index) readSnapshot(table Table, to uint64, read func(*snapshot) error) error {
	return x.database.use(func() error {
		x.mutex.Lock()
		view := snapshot{
			index: x, readBlock: x.waitForBlock, table: table, postings: slices.Clone(x.postings[table]), filters: x.filters,
			runs: slices.Concat(x.storedRuns, x.runs), storedRunCount: len(x.storedRuns), storedPosition: getLastPosition(x.storedRuns),
		}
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

// getFirstPosition returns the first position for which source is read.
func (s *snapshot) getFirstPosition(source run) uint64 {
	if source.isStored() {
		return source.First
	}
	return max(source.First, s.storedPosition+1)
}

func (s *snapshot) overlaps(source run, from, to uint64) bool {
	return source.hasTable(s.table) && max(from, s.getFirstPosition(source)) <= min(to, source.Last)
}

func (s *snapshot) newCursor(iterator *pebble.Iterator, source run) *cursor {
	reader := newCursor(iterator, s.index.id, source, s.table)
	reader.readBlock = s.readBlock
	return reader
}

func (s *snapshot) visitRun(source run, terms []Term, from, to uint64, visit func(Posting) bool) (bool, error) {
	if !s.overlaps(source, from, to) {
		return true, nil
	}
	reader := s.newCursor(s.iterator, source)
	for chunk := range slices.Chunk(terms, maxFetchCount/2) {
		s.prefetchBlocks(source, chunk, from, to)
		if isComplete, err := reader.visitTerms(chunk, max(from, s.getFirstPosition(source)), to, visit); !isComplete || err != nil {
			return isComplete, err
		}
	}
	return true, nil
}

// Visit calls visit once for every posting of table that has one of terms and a
// position in [from, to], until visit returns false. terms must be sorted and
// distinct. The postings of one term arrive in ascending order.
func (x *Index) Visit(table Table, terms []Term, from, to uint64, visit func(Posting) bool) error {
	return x.readSnapshot(table, to, func(view *snapshot) error {
		for i := 0; i < view.storedRunCount && len(terms) == 1; i++ {
			view.prefetchBlocks(view.runs[i], terms, from, to)
		}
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
		// The hashes of many keys span the whole range, so one bit of each spares most binary searches.
		var filter [1024]uint64
		for _, term := range terms {
			filter[term.High>>6%1024] |= 1 << (term.High % 64)
		}
		for _, chunk := range view.postings {
			if !chunk.mayHaveAny(terms) {
				continue
			}
			for _, posting := range chunk.postings {
				if posting.High-lowest > highest-lowest || filter[posting.High>>6%1024]&(1<<(posting.High%64)) == 0 || posting.Position < from || posting.Position > to {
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
	return x.findLastWithReader(x.waitForBlock, table, terms, from, to)
}

// UnknownPosition is the result of PollLast for a term that needs the object store. It exceeds every position.
const UnknownPosition = math.MaxUint64

// PollLast is FindLast that sends no request to the object store. A term that needs one gets UnknownPosition.
func (x *Index) PollLast(table Table, terms []Term, from, to uint64) ([]uint64, error) {
	x.startFilterBuild()
	return x.findLastWithReader(x.readCachedBlock, table, terms, from, to)
}

// AwaitLast is FindLast that fails if a request to the object store takes longer than slowFetchDelay.
func (x *Index) AwaitLast(table Table, terms []Term, from, to uint64) ([]uint64, error) {
	return x.findLastWithReader(x.waitBrieflyForBlock, table, terms, from, to)
}

func (x *Index) findLastWithReader(readBlock blockReader, table Table, terms []Term, from, to uint64) ([]uint64, error) {
	positions := make([]uint64, len(terms))
	return positions, x.readSnapshot(table, to, func(view *snapshot) error {
		view.readBlock = readBlock
		return view.findLast(terms, from, to, positions)
	})
}

func (s *snapshot) findLast(terms []Term, from, to uint64, positions []uint64) error {
	missingCount := s.findLastInMemory(terms, from, to, positions)
	if missingCount == 0 || len(s.runs) == 0 || s.runs[len(s.runs)-1].Last < from {
		return nil
	}
	workerCount := min(missingCount/minTermsPerWorker, runtime.GOMAXPROCS(0)/2)
	if workerCount <= 1 {
		return s.findLastInRuns(s.iterator, terms, from, to, positions)
	}
	var workers errgroup.Group
	for worker := range workerCount {
		start, end := worker*len(terms)/workerCount, (worker+1)*len(terms)/workerCount
		iterator, err := s.iterator.Clone(pebble.CloneOptions{})
		if err != nil {
			return errors.Join(err, workers.Wait())
		}
		workers.Go(func() error {
			return errors.Join(s.findLastInRuns(iterator, terms[start:end], from, to, positions[start:end]), iterator.Close())
		})
	}
	return workers.Wait()
}

// findLastInRuns is FindLast in the runs, for the terms whose element of positions is 0.
func (s *snapshot) findLastInRuns(iterator *pebble.Iterator, terms []Term, from, to uint64, positions []uint64) error {
	for _, source := range slices.Backward(s.runs) {
		if !s.overlaps(source, from, to) {
			continue
		}
		reader, filter := s.newCursor(iterator, source), s.filters[source]
		for i, term := range terms {
			if positions[i] != 0 || s.table == TableKey && !filter.mayHaveTerm(term) {
				continue
			}
			if mayHaveTerm, err := reader.mayHaveTerm(term); err != nil {
				return err
			} else if !mayHaveTerm {
				continue
			}
			found, err := reader.findPredecessor(Posting{term, min(to, source.Last) + 1})
			switch {
			case errors.Is(err, errNotCached):
				positions[i] = UnknownPosition
			case err != nil:
				return err
			case found.Term == term && found.Position >= max(from, s.getFirstPosition(source)):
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
		if chunk.postings[0].Position >= from && !chunk.mayHaveAny(terms) {
			continue
		}
		for i := len(chunk.postings) - 1; i >= 0; i-- {
			posting := &chunk.postings[i]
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
