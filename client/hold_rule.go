package client

import (
	"context"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// holdRuleStart is what a shard's log says about its hold rule, up to some position.
type holdRuleStart struct {
	// position is that of the shard's own entry from which the rule is in force. If it is 0, no entry up to checkedPosition starts the rule.
	position, checkedPosition uint64
	// rule is empty if a genesis has started it. With isInherited, it has the positions of the country's shard.
	rule        entry.HoldRule
	isInherited bool
}

// namesGrant reports whether the rule gave entry.PermissionHold to grant.
func (s *holdRuleStart) namesGrant(grant *cachedGrant) bool {
	if s.isInherited {
		return s.rule.NamesGrant(grant.originPosition)
	}
	return s.rule.NamesGrant(grant.path[0].Grant)
}

// holdRuleCache finds the start of one shard's hold rule without the verifier's state. It is safe for concurrent use.
type holdRuleCache struct {
	// allowsIncomplete is the Query.AllowIncomplete of the searches.
	allowsIncomplete bool
	start            atomic.Pointer[holdRuleStart]
}

// getStart returns a holdRuleStart that decides the entry at position.
func (h *holdRuleCache) getStart(ctx context.Context, c *Client, shard entry.ShardName, position uint64) (*holdRuleStart, error) {
	previous := h.start.Load()
	if previous != nil && (previous.position != 0 || previous.checkedPosition >= position) {
		return previous, nil
	}
	inherits, hasGenesisRule, err := describeGenesis(ctx, c, shard)
	if err != nil {
		return nil, err
	}
	start := &holdRuleStart{position: entry.GenesisPosition}
	if !hasGenesisRule {
		if start, err = h.findStart(ctx, c, shard, position, inherits && previous == nil); err != nil {
			return nil, err
		}
	}
	h.start.Store(start)
	return start, nil
}

// describeGenesis reports whether shard inherits its grants, and whether the genesis from which they derive starts the hold rule.
func describeGenesis(ctx context.Context, c *Client, shard entry.ShardName) (inherits, hasHoldRule bool, _ error) {
	route, err := c.cluster.resolveShard(ctx, shard)
	if err != nil {
		return false, false, err
	}
	definition, _ := route.state.GetShard(shard)
	if inherits = definition.Inherits; inherits {
		definition, _ = route.state.GetShard(entry.ShardName(shard.GetCountry()))
	}
	genesis, err := entry.Decode(definition.Genesis)
	return inherits, err == nil && genesis.Genesis.HasHoldRule, err
}

// findStart searches for a hold_rule entry up to position or further, and with searchesImport for an inherited one.
func (h *holdRuleCache) findStart(ctx context.Context, c *Client, shard entry.ShardName, position uint64, searchesImport bool) (*holdRuleStart, error) {
	head, _, err := c.GetHead(ctx, shard, position)
	if err != nil {
		return nil, err
	}
	query := Query{Kind: entry.KindHoldRule, To: max(head.Size, position), AllowIncomplete: h.allowsIncomplete}
	for record, err := range c.FindRecords(ctx, shard, query) {
		if err != nil {
			return nil, err
		}
		return &holdRuleStart{position: record.Position, rule: *record.Entry.HoldRule}, nil
	}
	if query.Kind = entry.KindInherit; searchesImport {
		if start, err := findInheritedHoldRule(ctx, c, shard, query); start != nil || err != nil {
			return start, err
		}
	}
	return &holdRuleStart{checkedPosition: query.To}, nil
}

// findInheritedHoldRule returns the hold_rule entry that the open port has imported, or nil. query selects its inherit entries.
func findInheritedHoldRule(ctx context.Context, c *Client, port entry.ShardName, query Query) (*holdRuleStart, error) {
	var positions []uint64
	for list, err := range c.FindPositions(ctx, port, query) {
		if err != nil {
			return nil, err
		}
		positions = append(positions, list.Positions...)
	}
	incompleteErr := entry.Errorf(entry.CodeChainMismatch, "the %d listed inherit entries of %s up to position %d are not a complete import", len(positions), port, query.To)
	if len(positions) == 0 {
		return nil, incompleteErr
	}
	last, err := c.GetRecord(ctx, port, positions[len(positions)-1])
	if err != nil {
		return nil, err
	}
	end := last.Entry.Inherit
	if end == nil || end.End == nil || end.Index >= uint64(len(positions)) || end.End.HoldRuleIndex >= end.Index {
		return nil, incompleteErr
	}
	if end.End.HoldRuleIndex == 0 {
		return nil, nil
	}
	// The entries of abandoned imports precede those of the complete one.
	imported := positions[uint64(len(positions)-1)-end.Index:]
	record, err := c.GetRecord(ctx, port, imported[end.End.HoldRuleIndex])
	if err != nil {
		return nil, err
	}
	rule := record.Entry.GetAuthorityEntry().HoldRule
	if rule == nil {
		return nil, incompleteErr
	}
	return &holdRuleStart{position: record.Position, rule: *rule, isInherited: true}, nil
}
