package code

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestAnySufficientFragmentsRebuildThePage(t *testing.T) {
	var encoder Encoder
	rapid.Check(t, func(t *rapid.T) {
		layout := rapid.SampledFrom([]Layout{{1, 1}, {2, 2}, {2, 3}, {4, 6}, {8, 14}}).Draw(t, "layout")
		expected := bytes.Repeat(rapid.SliceOfN(rapid.Byte(), 1, 5000).Draw(t, "records"), rapid.IntRange(1, 3).Draw(t, "count"))
		var assembly Assembly
		for index, sent := range rapid.Permutation(testutil.Must(encoder.EncodePage(layout, 5, 9, expected))).Draw(t, "order")[:layout.NeededCount] {
			fragment := testutil.Must(ParseFragment(sent.AppendEncoding(nil)))
			testutil.RequireNoError(t, fragment.CheckData())
			assembly.AddFragment(&fragment)
			assembly.AddFragment(&fragment)
			if clear(fragment.Data); assembly.IsComplete() != (index == layout.NeededCount-1) {
				t.Fatalf("after fragment %d, IsComplete = %t", index, assembly.IsComplete())
			}
		}
		if actual := testutil.Must(assembly.DecodeRecords()).Bytes; !bytes.Equal(actual, expected) {
			t.Fatalf("DecodeRecords gave %d bytes, expected the %d encoded bytes", len(actual), len(expected))
		}
	})
}

func TestAlteredFragmentIsRefusedOrHasAnotherDescriptor(t *testing.T) {
	sent := testutil.Must(new(Encoder).EncodePage(Layout{4, 6}, 5, 9, []byte("the records of five positions, which hardly compress")))[1]
	encoded := sent.AppendEncoding(nil)
	// The first byte is the epoch.
	for bit := 8; bit < 8*len(encoded); bit++ {
		altered := bytes.Clone(encoded)
		altered[bit/8] ^= 1 << (bit % 8)
		if fragment, err := ParseFragment(altered); err == nil && fragment.CheckData() == nil && bytes.Equal(fragment.Descriptor, sent.Descriptor) {
			t.Errorf("a change of bit %d is not noticed", bit)
		}
	}
}

func TestHashCoversEveryByteOfEveryPiece(t *testing.T) {
	for _, length := range []int{pieceBytes, pieceBytes + 1, 9*pieceBytes - 1} {
		data := make([]byte, length)
		original := hashData(data)
		for index := range data {
			if data[index] = 1; hashData(data) == original {
				t.Fatalf("a change of byte %d of %d is not noticed", index, length)
			}
			data[index] = 0
		}
	}
}

func TestBufferReturnsToTheSizeClassThatItCameFrom(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		length := rapid.IntRange(0, 2*maxPageBytes).Draw(t, "length")
		index, capacity := getSizeClass(length)
		releasedIndex, _ := getSizeClass(capacity)
		if nextIndex, _ := getSizeClass(capacity + 1); capacity < length || capacity > max(8, length+length/4) || releasedIndex != index || nextIndex != index+1 {
			t.Fatalf("class %d has capacity %d, which belongs to class %d and precedes class %d", index, capacity, releasedIndex, nextIndex)
		}
	})
}
