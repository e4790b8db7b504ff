package proof

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
)

func TestAppendAllEqualsAppend(t *testing.T) {
	chainHashes := make([]entry.Hash, 300)
	for i := range chainHashes {
		chainHashes[i] = HashLeaf([]byte{byte(i), byte(i >> 8)})
	}
	var start Frontier
	for _, next := range chainHashes[:130] {
		for _, count := range []int{0, 1, 2, 3, 7, 8, 31, 64, 127, 300} {
			expected, actual := start, start
			for i, subtree := range actual.AppendAll(chainHashes[:count]) {
				if expected.Append(chainHashes[i]); subtree != expected.GetLastSubtree() {
					t.Fatalf("after %d leaves, subtree %d of %d differs", start.GetSize(), i, count)
				}
			}
			if actual != expected || actual.GetSize() != start.GetSize()+uint64(count) {
				t.Fatalf("after %d leaves, the frontier differs after %d more", start.GetSize(), count)
			}
		}
		start.Append(next)
	}
}
