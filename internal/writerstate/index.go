package writerstate

import (
	"math"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// indexPageSize and indexPageBytes bound one read of records for an Index.
const (
	indexPageSize  = 1024
	indexPageBytes = 1 << 20
)

// assignmentKinds are those of the entries that can give a grant to a key.
var assignmentKinds = []entry.Kind{entry.KindGenesis, entry.KindInherit, entry.KindGrant, entry.KindRotate}

// Index lists the grants that each key has ever held, including those that checkpoints have pruned. It belongs
// to one Store, which it reads on first use. The zero value is empty, and it is safe for concurrent use.
type Index struct {
	// assignments caches the assignment at each position that a query has read.
	assignments sync.Map
	// usages caches the usage of each pruned or rotated tenure by its range of positions.
	usages sync.Map

	mutex sync.Mutex
	// indexedPositions has, for each kind, the position up to which its entries are in the maps below.
	indexedPositions map[entry.Kind]uint64
	// assignmentsByKey has the positions of the entries that gave a grant to each key.
	assignmentsByKey map[entry.PublicKey][]uint64
	// rotationsByGrant has the positions of each grant's rotations, in ascending order.
	rotationsByGrant map[uint64][]uint64
}

// tenure is a range of positions in which one key held a grant.
type tenure struct {
	grant, assignedAt uint64
	// laterRotations are the positions of the grant's rotations after assignedAt.
	laterRotations []uint64
}

// getEnd returns the position from which the key could no longer sign under the grant.
func (t tenure) getEnd() uint64 {
	if len(t.laterRotations) == 0 {
		return math.MaxUint64
	}
	return t.laterRotations[0]
}

// listAssignments returns the positions up to lastPosition of the entries that gave a grant to key, in ascending order.
func (x *Index) listAssignments(store Store, key entry.PublicKey, lastPosition uint64) ([]uint64, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.indexedPositions == nil {
		x.indexedPositions, x.assignmentsByKey, x.rotationsByGrant = map[entry.Kind]uint64{}, map[entry.PublicKey][]uint64{}, map[uint64][]uint64{}
	}
	for _, kind := range assignmentKinds {
		for x.indexedPositions[kind] < lastPosition {
			if err := x.addPage(store, kind, lastPosition); err != nil {
				return nil, err
			}
		}
	}
	return selectRange(slices.Sorted(slices.Values(x.assignmentsByKey[key])), 0, lastPosition), nil
}

// addPage indexes the next entries of kind. It requires x.mutex.
func (x *Index) addPage(store Store, kind entry.Kind, lastPosition uint64) error {
	positions, err := store.FindKind(kind, x.indexedPositions[kind]+1, lastPosition, indexPageSize)
	if err != nil {
		return err
	}
	if len(positions) == 0 {
		x.indexedPositions[kind] = lastPosition
		return nil
	}
	records, err := store.GetRecords(positions, indexPageBytes)
	if err != nil {
		return err
	}
	for i, record := range records {
		decoded, err := entry.Decode(record.Data)
		if err != nil {
			return err
		}
		assigned := newAssignment(positions[i], decoded)
		if x.indexedPositions[kind] = positions[i]; assigned.grant == entry.RootGrant {
			continue
		}
		x.assignmentsByKey[assigned.key] = append(x.assignmentsByKey[assigned.key], positions[i])
		if assigned.grant != positions[i] {
			x.rotationsByGrant[assigned.grant] = append(x.rotationsByGrant[assigned.grant], positions[i])
		}
	}
	return nil
}

// listRotations returns the positions in (afterPosition, lastPosition] of grant's rotations. It follows a
// listAssignments with that lastPosition.
func (x *Index) listRotations(grant, afterPosition, lastPosition uint64) []uint64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return selectRange(x.rotationsByGrant[grant], afterPosition, lastPosition)
}

// selectRange returns the part of positions, which ascend, in (afterPosition, lastPosition].
func selectRange(positions []uint64, afterPosition, lastPosition uint64) []uint64 {
	start, _ := slices.BinarySearch(positions, afterPosition+1)
	end, _ := slices.BinarySearch(positions, lastPosition+1)
	return positions[start:end:end]
}
