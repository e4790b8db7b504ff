package proof

import (
	"github.com/ridgeway-exchange/chainlog/entry"
)

// ForkEvidence shows that two heads of one shard cannot both be true.
type ForkEvidence struct {
	// First is the head with the smaller or equal size.
	First  Head `json:"first_head"`
	Second Head `json:"second_head"`
	// PrefixRoot is the root of Second's tree at First's size, which differs from First's root,
	// and ConsistencyPath proves it. For equal sizes they are Second's root and empty.
	PrefixRoot      entry.Hash   `json:"prefix_root"`
	ConsistencyPath []entry.Hash `json:"consistency_path"`
}

// CompareHeads checks two heads of one shard, in either order, against path: the consistency proof
// from the smaller size to the larger, taken from the larger head's tree. It returns (nil, nil) if
// they are consistent, evidence if the path proves a fork, and CodeInvalidProof if the path proves
// neither. It does not verify the heads' signatures.
//
// If the smaller size is a power of two, an RFC 6962 path omits the prefix's root, so a fork is
// provable only when the caller prepends that root to path.
func CompareHeads(a, b Head, path []entry.Hash) (*ForkEvidence, error) {
	if a.Size > b.Size {
		a, b = b, a
	}
	err := CheckConsistency(path, a.Size, a.Root, b.Size, b.Root)
	if err == nil {
		return nil, nil
	}
	evidence := &ForkEvidence{First: a, Second: b, PrefixRoot: b.Root}
	if a.Size < b.Size && len(path) > 0 {
		evidence.PrefixRoot, evidence.ConsistencyPath = computePrefixRoot(path, a.Size, b.Size), path
		if a.Size&(a.Size-1) == 0 {
			evidence.ConsistencyPath = path[1:]
		}
	}
	if evidence.Check() != nil {
		return nil, err
	}
	return evidence, nil
}

// computePrefixRoot returns the old root that a consistency path implies (RFC 9162, 2.1.4.2).
func computePrefixRoot(path []entry.Hash, oldSize, newSize uint64) entry.Hash {
	oldIndex, newIndex := oldSize-1, newSize-1
	for oldIndex&1 == 1 {
		oldIndex, newIndex = oldIndex>>1, newIndex>>1
	}
	root := path[0]
	for _, hash := range path[1:] {
		if oldIndex&1 == 1 || oldIndex == newIndex {
			root = HashChildren(hash, root)
			for oldIndex&1 == 0 && oldIndex != 0 {
				oldIndex, newIndex = oldIndex>>1, newIndex>>1
			}
		}
		oldIndex, newIndex = oldIndex>>1, newIndex>>1
	}
	return root
}

// Check checks that the heads conflict. It does not verify their signatures, which needs the
// registry.
func (e *ForkEvidence) Check() error {
	if e.First.Origin != e.Second.Origin {
		return entry.Errorf(entry.CodeInvalidProof, "heads have different origins, %q and %q", e.First.Origin, e.Second.Origin)
	}
	if e.PrefixRoot == e.First.Root {
		return entry.Errorf(entry.CodeInvalidProof, "heads agree on root %s at size %d", e.First.Root, e.First.Size)
	}
	return CheckConsistency(e.ConsistencyPath, e.First.Size, e.PrefixRoot, e.Second.Size, e.Second.Root)
}
