package sealed

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const nameFormat = "%016d/%x-%d-%016x"

// Name identifies one upload of a segment among a shard's objects. It is never used twice.
type Name struct {
	// First is the segment's first position, and LastChainHash tells which history it belongs to.
	First         uint64
	LastChainHash entry.Hash
	// Generation is above that of every object of the segment that the uploader saw.
	Generation uint32
	Nonce      uint64
}

// DeriveSuccessor returns a new name that follows n. nonce must be random.
func (n Name) DeriveSuccessor(nonce uint64) Name {
	return Name{n.First, n.LastChainHash, n.Generation + 1, nonce}
}

// Compare orders the names of one segment. An object is only ever replaced by a later one.
func (n Name) Compare(other Name) int {
	return cmp.Or(cmp.Compare(n.Generation, other.Generation), cmp.Compare(n.Nonce, other.Nonce))
}

// String returns the object's name, relative to the shard's prefix.
func (n Name) String() string {
	return fmt.Sprintf(nameFormat, n.First, n.LastChainHash[:], n.Generation, n.Nonce)
}

// GetSegmentPrefix returns the start that the names of n's segment share.
func (n Name) GetSegmentPrefix() string { return strings.SplitAfter(n.String(), "/")[0] }

// ParseSegmentDirectory reverses Name.GetSegmentPrefix, without its slash.
func ParseSegmentDirectory(text string) (first uint64, isValid bool) {
	first, err := strconv.ParseUint(text, 10, 64)
	return first, err == nil
}

// ParseName reverses Name.String.
func ParseName(text string) (name Name, isValid bool) {
	var hash []byte
	_, err := fmt.Sscanf(text, nameFormat, &name.First, &hash, &name.Generation, &name.Nonce)
	copy(name.LastChainHash[:], hash)
	return name, err == nil && name.String() == text
}
