package client

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
)

// ErasureMatch describes the events of one stored key, or the one event, that an erasure covers.
type ErasureMatch struct {
	// Key is empty for a single event that is already erased.
	Key string `json:"key"`
	// EventCount events have content, and ErasedCount more were erased before.
	EventCount  int `json:"event_count"`
	ErasedCount int `json:"already_erased_count,omitempty"`
	// LinkCount is the number of links that stand for the key's erased events. Only the key's first match has it.
	LinkCount int `json:"link_count,omitempty"`
	// OpenHolds names the holds that the key or its contents can lose. "" is the unnamed hold.
	OpenHolds []string `json:"open_holds,omitempty"`
	// ChangesPacking reports a single event that packs or unpacks and gets no link, and so changes which holds a child has.
	ChangesPacking bool `json:"changes_packing,omitempty"`

	target entry.Target
	id     spellingID
	// holdScope applies if the erasure has no links.
	holdScope holdScope
	// isPlain reports a whole key without an event for which mayHaveHolds is true.
	isPlain bool
	// mayHaveLink reports that the function of that name is true for a covered event.
	mayHaveLink bool
}

// RemainingCopy is an event that the request does not name, and that has the content of one that it names.
type RemainingCopy struct {
	Key      string `json:"key"`
	Position uint64 `json:"position"`
	Index    int    `json:"index"`
}

// ErasurePlan is an erasure in one shard.
type ErasurePlan struct {
	Shard entry.ShardName
	// Position is the one that the plan has read, and at which the erasure takes effect. It is 0 if the shard was not read.
	Position uint64
	// Targets begins with one element for each of Matches. It is empty if no key matches, unless CoversAbandonedKeys is set.
	Targets []entry.Target
	// CoversAbandonedKeys means that Targets has the keys without events, because a node may keep events of them that a recovery gave up.
	CoversAbandonedKeys bool
	Matches             []ErasureMatch
	// Links are those that the shard lacks.
	Links []entry.Event
	// Repeats are the further deliveries and the declarations, under the same key, of events that get links. They are erased too.
	Repeats []RemainingCopy
	// Copies stay.
	Copies []RemainingCopy
	// PossibleCopies are either further Copies, or other shipments' events that reuse the eventID. No stored member tells which.
	PossibleCopies []RemainingCopy
	Holds          []ErasedHold
	// SearchErr is why the events or their links were not read, such as a missing read permission.
	// Targets then covers every key, without links. Only AllHolds accepts that.
	SearchErr error
	// SpellingErr is why the keys' aliases were not read. The plan covers the others.
	SpellingErr error

	hasLevel5, hasLinks bool
	removableHolds      RemovableHolds
	tombstones          []entry.Entry
	// repeatGroups maps each target that has repeats to all targets of its group, which end with a named one.
	repeatGroups map[entry.Target][]entry.Target
	// staleLinks and aliasTargets get tombstones without links, after the others.
	staleLinks, aliasTargets []entry.Target
	// linkGrant is the grant of links and tombstones. linkGrantErr is why there is none.
	linkGrant    uint64
	linkGrantErr error
}

// CountLinks returns the number of links that stand for the erased events, including those that the shard has.
func (p *ErasurePlan) CountLinks() (count int) {
	for index := range p.Matches {
		count += p.Matches[index].LinkCount
	}
	return count
}

// ListEntries returns the links and tombstones, in the order in which one grant must sign them.
func (p *ErasurePlan) ListEntries() []entry.Entry {
	return slices.Concat(p.listLinkEntries(), p.tombstones, p.listLastTombstones())
}

func (p *ErasurePlan) listLastTombstones() []entry.Entry {
	return entry.NewTombstones(slices.Concat(p.staleLinks, p.aliasTargets))
}

func (p *ErasurePlan) listNormalizedKeys() []string {
	keys := make([]string, len(p.Matches))
	for index := range p.Matches {
		keys[index] = p.Matches[index].Key
	}
	return spelling.NormalizeKeys(keys)
}

// addTombstones completes a plan whose Targets name whole keys or single events, in the forms that the country's feature level has.
func (p *ErasurePlan) addTombstones(ctx context.Context, c *Client, r *ErasureRequest) (err error) {
	if p.removableHolds = r.RemovableHolds; len(p.Targets) == 0 {
		return nil
	}
	if p.hasLevel5, err = hasLevel5(ctx, c, p.Shard.GetCountry()); err != nil {
		return err
	}
	if p.hasLinks = r.needsLinks() && p.hasLevel5 && p.SearchErr == nil; r.needsLinks() && !p.hasLinks {
		if err := p.checkWithoutLinks(r.Links); err != nil {
			return err
		}
	}
	if p.hasLevel5 && p.SearchErr == nil {
		if err := p.planLinks(ctx, c, r.IsForRootKeys); err != nil {
			return err
		}
	}
	if p.hasLinks {
		p.aliasTargets = nil
		for index := range p.Matches {
			p.Matches[index].ChangesPacking = false
		}
		p.Copies = slices.DeleteFunc(p.Copies, func(remaining RemainingCopy) bool { return slices.Contains(p.Repeats, remaining) })
	}
	for index, target := range p.Targets {
		if target.Position == 0 && p.hasLevel5 && p.Position != 0 {
			p.Targets[index].Position, p.Targets[index].Index = p.Position, entry.BoundedIndex
		}
	}
	p.tombstones = p.buildTombstones()
	for _, content := range p.tombstones {
		if content.Tombstone.HasLinks = p.hasLinks; len(r.Keys) != 0 && !p.hasLevel5 && !r.RemovableHolds.hasAll() {
			content.Tombstone.Condition = &entry.ErasureCondition{Position: p.Position}
		}
	}
	return nil
}

// checkWithoutLinks fails if a request for links that cannot have any must not continue without them.
func (p *ErasurePlan) checkWithoutLinks(mode LinkMode) error {
	switch {
	case p.SearchErr != nil && mode == LinksKept:
		return p.SearchErr
	case mode == LinksKept, slices.ContainsFunc(p.Matches, func(match ErasureMatch) bool { return match.ChangesPacking }):
		return entry.Errorf(entry.CodeUnsafeChange, "links need feature level %d, and without one a packing's erasure hides every later hold of its container; nothing was erased. Run 'chainlog upgrade finalize %s' first, or use %s",
			entry.FeatureLevelCustodyControls, p.Shard.GetCountry(), noLinksAdvice)
	}
	return nil
}

// hasLevel5 reports whether country admits bounded targets and links. An unavailable registry must not prevent an erasure.
func hasLevel5(ctx context.Context, c *Client, country string) (bool, error) {
	state, err := c.GetCachedRegistry(ctx, country)
	if err != nil {
		return false, err
	}
	if state.GetFeatureLevel() < entry.FeatureLevelCustodyControls {
		if current, err := c.GetRegistry(ctx, country); err == nil {
			state = current
		}
	}
	return state.GetFeatureLevel() >= entry.FeatureLevelCustodyControls, nil
}
