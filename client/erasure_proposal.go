package client

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/internal/erasureindex"
)

// SubmitCheckedProposal repeats the check for holds of PlanErasureRequest for the tombstones of proposal that are not saved,
// since root keys can take days to sign. If they pass, it returns the results of submit, which must pass proposal to SubmitProposal.
func (c *Client) SubmitCheckedProposal(ctx context.Context, proposal *Proposal, removable RemovableHolds, submit func() []Result) ([]Result, error) {
	if err := checkProposedErasure(ctx, c, proposal, removable); err != nil {
		return nil, err
	}
	return submit(), nil
}

// checkProposedErasure also gives a tombstone with an unbounded key the condition of PlanErasureRequest.
func checkProposedErasure(ctx context.Context, c *Client, proposal *Proposal, removable RemovableHolds) error {
	if err := removable.validateTypes(); err != nil || removable.hasAll() {
		return err
	}
	shards, tombstones := slices.Clone(proposal.Scope.Shards), map[entry.ShardName][]*entry.Tombstone{}
	for _, proposed := range proposal.Entries {
		if tombstone := proposed.Entry.Tombstone; tombstone != nil && !tombstone.HasLinks {
			if isUsed, err := c.IsSequenceUsed(ctx, proposed); err != nil || !isUsed {
				shards, tombstones[proposed.Shard] = appendNew(shards, proposed.Shard), append(tombstones[proposed.Shard], tombstone)
			}
		}
	}
	if len(tombstones) == 0 {
		return nil
	}
	return removable.checkHolds(findProposedHolds(ctx, c, shards, tombstones))
}

func findProposedHolds(ctx context.Context, c *Client, shards []entry.ShardName, tombstones map[entry.ShardName][]*entry.Tombstone) (holds []ErasedHold, _ error) {
	check, err := newHoldCheck(ctx, c, shards, nil)
	if err != nil {
		return nil, err
	}
	scopes := map[string]holdScope{}
	for _, reader := range check.readers[:check.namedCount] {
		var targets erasureindex.Index
		isWholeKey := map[entry.KeyHash]bool{}
		for _, tombstone := range tombstones[reader.shard] {
			targets.AddTargets(reader.position+1, tombstone.Targets...)
			for _, target := range tombstone.Targets {
				if isWholeKey[target.KeyHash] = isWholeKey[target.KeyHash] || tombstone.ErasesKey(target); target.Position == 0 {
					tombstone.Condition = &entry.ErasureCondition{Position: reader.position}
				}
			}
		}
		histories, err := readHistories(ctx, reader, slices.Collect(maps.Keys(isWholeKey)), func() *proposedKey { return new(proposedKey) })
		if err != nil {
			return nil, err
		}
		for keyHash, history := range histories {
			key := epcis.NormalizeIdentifier(history.key)
			if isWholeKey[keyHash] && key == "" {
				holds = append(holds, history.listOwnHolds(reader.shard, keyHash)...)
			} else if isWholeKey[keyHash] {
				scopes[key] = allHolds
			}
			for address, scope := range history.scopes {
				if targets.FindTombstone(address.Position, address.Index, keyHash) != 0 {
					scopes[key] = max(scopes[key], scope)
				}
			}
		}
	}
	found, err := check.findHolds(ctx, scopes, nil)
	return append(holds, found...), err
}

// proposedKey is the history of a key that a proposal names only by its hash.
type proposedKey struct {
	rules.HistoryReducer
	// key is empty if all events are erased.
	key    string
	scopes map[entry.EventAddress]holdScope
}

// AddEvent implements historyReducer.
func (k *proposedKey) AddEvent(event *rules.Event) {
	if k.HistoryReducer.AddEvent(event); event.IsErased {
		return
	}
	if k.key = string(event.Key); k.scopes == nil {
		k.scopes = map[entry.EventAddress]holdScope{}
	}
	if scope := getHoldScope(event); scope != noHolds {
		k.scopes[entry.EventAddress{Position: event.Position, Index: event.Index}] = scope
	}
}

func (k *proposedKey) listOwnHolds(shard entry.ShardName, keyHash entry.KeyHash) (holds []ErasedHold) {
	state, _ := rules.DecodeState(k.EncodeState()) // It never fails for a state that the reducer wrote.
	name := fmt.Sprintf("with hash %s", keyHash)
	for _, hold := range rules.DecodeHolds(state.Holds, name) {
		hold.Shard = shard
		holds = append(holds, ErasedHold{hold, name})
	}
	return holds
}
