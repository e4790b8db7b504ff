package verifier

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// InheritanceSource is what a port reads from its predecessor.
type InheritanceSource struct {
	// Head is signed by a majority, which the caller has verified. Split and Checkpoint are proved into it.
	Head proof.Head
	// Checkpoint is a checkpoint after Split, and State is the encoded state before it.
	Split, Checkpoint ProvedRecord
	State             []byte
	// Records are at ListInheritedPositions(State).
	Records []entry.Record
	// ProvesFacts is that of the port's genesis.
	ProvesFacts bool
}

// ListInheritedPositions returns, in ascending order, the positions of the genesis, grants, rotations and hold rule
// that define the grants of an encoded state.
func ListInheritedPositions(state []byte) ([]uint64, error) {
	predecessor, err := Restore(state)
	if err != nil {
		return nil, err
	}
	return predecessor.listInheritedPositions(), nil
}

func (v *Verifier) listInheritedPositions() []uint64 {
	var positions []uint64
	for _, grant := range v.authority.ListGrants() {
		positions = append(append(positions, max(grant.Position, entry.GenesisPosition)), grant.Rotations...)
	}
	if v.HasHoldRule() {
		positions = append(positions, v.authority.GetHoldRulePosition())
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// BuildInheritance returns the encoded inherit entries that open the port of source.Split, in order of
// their Index. Each goes to the port's Verifier.ResolveInherit. It fails unless they form a complete import.
func BuildInheritance(source InheritanceSource) ([][]byte, error) {
	predecessor, err := Restore(source.State)
	if err != nil {
		return nil, err
	}
	split, err := entry.Decode(source.Split.Data)
	if err != nil || split.Kind != entry.KindSplit {
		return nil, newInheritanceError("entry at position %d of shard %s is not a split", source.Split.Position, predecessor.name)
	}
	port := New(split.Split.PortID)
	port.name, port.inheritance = split.Split.Port, Inheritance{Predecessor: predecessor.shardID, IsPending: true}
	stateHash := entry.ComputeStateHash(source.State)
	var entries [][]byte
	for index, inherit := range source.listParts(predecessor) {
		inherit.StateHash, inherit.Index = stateHash, uint64(index)
		proposed := entry.Entry{Kind: entry.KindInherit, Inherit: &inherit}
		if err := proposed.Validate(); err != nil {
			return nil, err
		}
		resolved := port.resolveGrants(inherit)
		apply, err := port.judgeInherit(&resolved.Entry, resolved.Data, entry.GenesisPosition+1+inherit.Index)
		if err != nil {
			return nil, err
		}
		apply()
		entries = append(entries, proposed.Encode())
	}
	return entries, nil
}

func (s *InheritanceSource) listParts(predecessor *Verifier) []entry.Inherit {
	start := &entry.InheritStart{Head: string(s.Head.Encode()), Split: entry.IncludedRecord(s.Split), Checkpoint: entry.IncludedRecord(s.Checkpoint)}
	parts := []entry.Inherit{{Start: start}}
	end := &entry.InheritEnd{SplitPosition: s.Split.Position, EpochNumber: predecessor.GetEpochNumber()}
	for _, record := range s.Records {
		if isHoldRule(record.Data) {
			end.HoldRuleIndex = uint64(len(parts))
		}
		inherited := &entry.InheritedRecord{ShardID: predecessor.shardID, Record: record}
		if grant := predecessor.authority.GetGrant(record.Position); grant != nil {
			inherited.RevokedAt = grant.RevokedAt
		} else if record.Position == entry.GenesisPosition {
			inherited.RevokedAt = entry.RevokedAtPruned
		}
		parts = append(parts, entry.Inherit{Record: inherited})
	}
	for _, fact := range predecessor.authority.ListFacts() {
		parts = append(parts, entry.Inherit{Fact: fact})
	}
	if s.ProvesFacts {
		for part := range slices.Chunk(s.State, maxStatePartBytes) {
			parts = append(parts, entry.Inherit{State: part})
		}
	}
	return append(parts, entry.Inherit{End: end})
}
