package client

import (
	"cmp"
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
// since root keys can take days to sign. It also refuses a proposal that would leave a link of an event which is erased without links.
// Otherwise it returns the results of submit, which must pass proposal to SubmitProposal. An error with results names such a link of a concurrent erasure.
func (c *Client) SubmitCheckedProposal(ctx context.Context, proposal *Proposal, removable RemovableHolds, submit func() []Result) ([]Result, error) {
	if err := checkProposedErasure(ctx, c, proposal, removable); err != nil {
		return nil, err
	}
	if err := checkProposedLinks(ctx, c, proposal, removable, false); err != nil {
		return nil, fmt.Errorf("%w\nNothing was submitted. Prepare the erasure again", err)
	}
	results := submit()
	if err := checkProposedLinks(ctx, c, proposal, removable, true); err != nil {
		return results, fmt.Errorf("%w\nThe entries were submitted. Repeat the erasure to erase such a link", err)
	}
	return results, nil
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

// checkProposedLinks fails if a key of proposal has a stale link, or unless isSubmitted would get one from proposal.
// Root keys sign fixed targets, so submit cannot erase such a link as AppendErasures does. AllHolds accepts unreadable histories.
func checkProposedLinks(ctx context.Context, c *Client, proposal *Proposal, removable RemovableHolds, isSubmitted bool) error {
	entries := map[entry.ShardName][]ProposedEntry{}
	for _, proposed := range proposal.Entries {
		entries[proposed.Shard] = append(entries[proposed.Shard], proposed)
	}
	return cmp.Or(MapShards(slices.Sorted(maps.Keys(entries)), func(shard entry.ShardName) error {
		original, err := findProposedStaleLink(ctx, c, shard, entries[shard], isSubmitted)
		if err != nil && !removable.hasAll() {
			return fmt.Errorf("read the links of the erased keys in %s, which only --remove-hold %s skips: %w", shard, AllHolds, err)
		} else if original.Position != 0 {
			return entry.Errorf(entry.CodeUnsafeChange, "another erasure has covered event %d at position %d of %s since the preparation. One of the two erases its holder and container, which the link of the other keeps", original.Index, original.Position, shard)
		}
		return nil
	})...)
}

// findProposedStaleLink returns the original of a stale link, or zero.
func findProposedStaleLink(ctx context.Context, c *Client, shard entry.ShardName, entries []ProposedEntry, isSubmitted bool) (none entry.EventAddress, _ error) {
	var keyHashes []entry.KeyHash
	for _, proposed := range entries {
		for index := 0; proposed.Entry.Tombstone != nil && index < len(proposed.Entry.Tombstone.Targets); index++ {
			keyHashes = append(keyHashes, proposed.Entry.Tombstone.Targets[index].KeyHash)
		}
	}
	if len(keyHashes) == 0 {
		return none, nil
	}
	head, err := c.GetConfirmedHead(ctx, shard, 0)
	if err != nil {
		return none, err
	}
	var withoutLinks erasureindex.Index
	histories, err := readLinkHistories(ctx, c, shard, head.Size, keyHashes, &withoutLinks)
	if err != nil {
		return none, err
	}
	// ErasurePlan.ListEntries puts the links first, so each is compared only with the saved tombstones.
	for index := 0; !isSubmitted && index < len(entries); index++ {
		content := &entries[index].Entry
		if content.Tombstone != nil && !content.Tombstone.HasLinks {
			withoutLinks.AddTargets(head.Size+1, content.Tombstone.Targets...)
		}
		for _, event := range content.Events {
			original, origin, isLink := rules.GetLinkOriginal(event.Payload)
			if isLink && event.Type == entry.LinkType && coversAny(&withoutLinks, event.KeyHash, original, origin) {
				if isUsed, err := c.IsSequenceUsed(ctx, entries[index]); err != nil {
					return none, err
				} else if !isUsed {
					return original, nil
				}
				break
			}
		}
	}
	for keyHash, history := range histories {
		if stale := history.listStaleLinks(keyHash, &withoutLinks); len(stale) != 0 {
			return stale[0].original, nil
		}
	}
	return none, nil
}
