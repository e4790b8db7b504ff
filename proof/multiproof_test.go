package proof_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
)

func TestMultiproofFromASuffixProvesExactlyItsLeaves(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	frontiers := []proof.Frontier{{}}
	var chainHashes []entry.Hash
	for size := uint64(1); size <= 70; size++ {
		chainHashes, frontiers = append(chainHashes, entry.Hash{byte(size)}), append(frontiers, frontiers[size-1])
		frontiers[size].Append(chainHashes[size-1])
		expectedRoot := frontiers[size].ComputeRoot()
		for start := range size {
			positions := make([]uint64, 1+random.IntN(5))
			for i := range positions {
				positions[i] = start + 1 + random.Uint64N(size-start)
			}
			slices.Sort(positions)
			var leaves []proof.Leaf
			for _, position := range positions {
				leaves = append(leaves, proof.Leaf{Position: position, ChainHash: chainHashes[position-1]})
			}
			multiproof, err := proof.AppendMultiproof(nil, positions, size, proof.NewTreeSuffix(frontiers[start], chainHashes[start:]).ReadSubtree)
			testutil.RequireNoError(t, err)
			paths := make([][]entry.Hash, len(leaves))
			if root, err := proof.ComputeMultiproofRoot(multiproof, leaves, size, paths); err != nil || root != expectedRoot {
				t.Fatalf("positions %v of size %d give root %s and error %v, expected %s", positions, size, root, err, expectedRoot)
			}
			requireRejected := func(multiproof []byte, leaves []proof.Leaf) {
				t.Helper()
				if root, err := proof.ComputeMultiproofRoot(multiproof, leaves, size, nil); err == nil && root == expectedRoot {
					t.Fatalf("an altered proof of positions %v gives the root of size %d", positions, size)
				}
			}
			for i, leaf := range leaves {
				testutil.RequireNoError(t, proof.CheckInclusion(paths[i], leaf.Position, leaf.ChainHash, size, expectedRoot))
				altered, moved := slices.Clone(leaves), slices.Clone(leaves)
				altered[i].ChainHash[9]++
				moved[i].Position++
				requireRejected(multiproof, altered)
				requireRejected(multiproof, moved)
			}
			requireRejected(append(bytes.Clone(multiproof), 0), leaves)
			requireRejected(expectedRoot[:], nil)
			if len(multiproof) > 0 {
				requireRejected(multiproof[:len(multiproof)-1], leaves)
			}
		}
	}
}
