package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// snapshot is a consistent view of one table.
type snapshot struct {
	id       uint64
	table    Table
	runs     []run
	postings []Posting
	iterator *pebble.Iterator
}

// readSnapshot calls read with a snapshot that is complete up to position to.
func (x *Index) readSnapshot(table Table, to uint64, read func(*snapshot) error) error {
	return x.database.use(func() error {
		x.mutex.Lock()
		view := snapshot{id: x.id, table: table, runs: x.runs, postings: x.postings[table]}
		err := ErrIncomplete
		if to <= x.position {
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
		for _, posting := range view.postings {
			if posting.High-lowest > highest-lowest || posting.Position < from || posting.Position > to {
				continue
			}
			if _, found := slices.BinarySearchFunc(terms, posting.Term, Term.Compare); found {
				matches = append(matches, posting)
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

// FindUnique returns the position of a term that occurs at most once in table,
// or 0. It searches the newest postings first and is complete up to position to.
func (x *Index) FindUnique(table Table, term Term, to uint64) (position uint64, err error) {
	err = x.readSnapshot(table, to, func(view *snapshot) error {
		for _, posting := range slices.Backward(view.postings) {
			if posting.Term == term && posting.Position <= to {
				position = posting.Position
				return nil
			}
		}
		for _, source := range slices.Backward(view.runs) {
			isComplete, err := view.visitRun(source, []Term{term}, 0, to, func(posting Posting) bool {
				position = posting.Position
				return false
			})
			if !isComplete || err != nil {
				return err
			}
		}
		return nil
	})
	return position, err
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
