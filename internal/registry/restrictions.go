package registry

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net/netip"
	"slices"
)

// Restrictions is the part of a State that withholds records from callers. The zero value withholds none.
type Restrictions struct {
	EpochNumber  uint64         `json:"epoch,omitempty"`
	Position     uint64         `json:"position"`
	Networks     []netip.Prefix `json:"networks"`
	RemovedNodes []uint16       `json:"removed_nodes"`
}

// GetRestrictions returns the allowlist and the numbers of the removed nodes.
func (s *State) GetRestrictions() Restrictions {
	return Restrictions{EpochNumber: s.GetEpochNumber(), Position: s.position, Networks: s.networks, RemovedNodes: slices.Sorted(maps.Keys(s.removedKeys))}
}

// IsEquivalent reports whether r and other differ at most in Position.
func (r Restrictions) IsEquivalent(other Restrictions) bool {
	return slices.Equal(r.Networks, other.Networks) && slices.Equal(r.RemovedNodes, other.RemovedNodes)
}

// ComputeHash returns a hash that is equal for equivalent Restrictions.
func (r Restrictions) ComputeHash() []byte {
	hash := sha256.Sum256(fmt.Append(nil, r.Networks, r.RemovedNodes))
	return hash[:]
}

// AllowsAddress reports whether records may be served to address.
func (r Restrictions) AllowsAddress(address netip.Addr) bool {
	address = address.Unmap().WithZone("")
	return len(r.Networks) == 0 || slices.ContainsFunc(r.Networks, func(network netip.Prefix) bool { return network.Contains(address) })
}
