package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/internal/erasureindex"
)

// noLinksAdvice is the remedy of every refusal of an erasure with links.
const noLinksAdvice = "--no-links (LinksDropped in Go), which also erases the holder and the container that the event names"

// linkHistory is what one stored key's history says about links.
type linkHistory struct {
	planner rules.LinkPlanner
	key     []byte
	// events and links are those with a body.
	events []entry.EventAddress
	links  []storedLink
	// deliveries has the events of each identity, and identities the identity of each.
	deliveries map[deliveryIdentity][]entry.EventAddress
	identities map[entry.EventAddress]deliveryIdentity
}

type storedLink struct {
	address, original, origin entry.EventAddress
	holdScope                 holdScope
	// isPending reports that the original was not erased when the link was read.
	isPending bool
}

// AddEvent implements historyReducer.
func (h *linkHistory) AddEvent(event *rules.Event) {
	if h.planner.AddEvent(event); event.IsErased {
		return
	} else if h.key == nil {
		h.key = bytes.Clone(event.Key)
	}
	address := entry.EventAddress{Position: event.Position, Index: event.Index}
	if event.Type == entry.LinkType {
		if original, origin, isValid := rules.GetLinkOriginal(event.Payload); isValid {
			_, isPending := slices.BinarySearchFunc(h.events, original, compareAddresses)
			h.links = append(h.links, storedLink{address, original, origin, getHoldScope(event), isPending})
		}
	} else {
		h.addDelivery(address, event)
	}
	h.events = append(h.events, address)
}

// EraseKey implements historyReducer.
func (h *linkHistory) EraseKey(position uint64) { h.planner.EraseKey(position) }

func compareAddresses(a, b entry.EventAddress) int {
	return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.Index, b.Index))
}

// listStaleLinks returns the links that keep a part of an event which withoutLinks erases.
func (h *linkHistory) listStaleLinks(keyHash entry.KeyHash, withoutLinks *erasureindex.Index) (stale []storedLink) {
	for _, link := range h.links {
		if !coversAny(withoutLinks, keyHash, link.address) && coversAny(withoutLinks, keyHash, link.original, link.origin) {
			stale = append(stale, link)
		}
	}
	return stale
}

func coversAny(targets *erasureindex.Index, keyHash entry.KeyHash, addresses ...entry.EventAddress) bool {
	return slices.ContainsFunc(addresses, func(address entry.EventAddress) bool {
		return targets.FindTombstone(address.Position, address.Index, keyHash) != 0
	})
}

// readLinkHistories also adds the targets of the histories' tombstones without links to withoutLinks.
func readLinkHistories(ctx context.Context, c *Client, shard entry.ShardName, position uint64, keyHashes []entry.KeyHash, withoutLinks *erasureindex.Index) (map[entry.KeyHash]*linkHistory, error) {
	isAdded := map[uint64]bool{}
	reader := &holdReader{logClient: c, shard: shard, position: position, onTombstone: func(record *Record) {
		if tombstone := record.Entry.Tombstone; !tombstone.HasLinks && !isAdded[record.Position] {
			isAdded[record.Position] = true
			withoutLinks.AddTargets(record.Position, tombstone.Targets...)
		}
	}}
	return readHistories(ctx, reader, keyHashes, func() *linkHistory { return new(linkHistory) })
}

// mayHaveLink reports whether the erasure of event depends on its key's history: it may need a link, or have one.
func mayHaveLink(event *rules.Event) bool {
	if event.IsErased || event.Type == entry.LinkType {
		return true
	}
	var planner rules.LinkPlanner
	planner.AddEvent(event)
	payload, _ := planner.GetLink(event.Position, event.Index, entry.RootGrant)
	return payload != nil
}

// getLinkHoldScope returns the scope of the event that a link stands for.
func getLinkHoldScope(payload []byte) holdScope {
	var link struct {
		Packing *struct {
			Action string `json:"action"`
		} `json:"packing"`
	}
	if json.Unmarshal(payload, &link) != nil || link.Packing == nil {
		return noHolds
	} else if link.Packing.Action == "empty" {
		return allHolds
	}
	return inheritedHolds
}

// planLinks sets p.Links if p has its links. In any case it adds the targets that erase the stale links of its keys.
func (p *ErasurePlan) planLinks(ctx context.Context, c *Client, isForRootKeys bool) error {
	matchIndexes := map[entry.KeyHash][]int{}
	for index, match := range p.Matches {
		if match.mayHaveLink {
			matchIndexes[match.target.KeyHash] = append(matchIndexes[match.target.KeyHash], index)
		}
	}
	if len(matchIndexes) == 0 {
		return nil
	}
	var withoutLinks erasureindex.Index
	histories, err := readLinkHistories(ctx, c, p.Shard, p.Position, slices.Collect(maps.Keys(matchIndexes)), &withoutLinks)
	if err != nil && !p.hasLinks {
		p.SearchErr = err
		return nil
	} else if err != nil {
		return fmt.Errorf("read the histories that the links need: %w\nNothing was erased. Fix the cause, or add --remove-hold all and %s", err, noLinksAdvice)
	}
	if !p.hasLinks {
		withoutLinks.AddTargets(p.Position+1, p.Targets...)
	} else if !isForRootKeys {
		p.linkGrant, p.linkGrantErr = findLinkGrant(ctx, c, p.Shard)
	}
	for _, keyHash := range slices.SortedFunc(maps.Keys(histories), func(a, b entry.KeyHash) int { return matchIndexes[a][0] - matchIndexes[b][0] }) {
		history, first := histories[keyHash], &p.Matches[matchIndexes[keyHash][0]]
		for _, link := range history.listStaleLinks(keyHash, &withoutLinks) {
			p.staleLinks = append(p.staleLinks, newTarget(keyHash, link.address))
			first.Key, first.holdScope = string(history.key), max(first.holdScope, link.holdScope)
		}
		if p.hasLinks {
			if err := p.addLinks(keyHash, history, matchIndexes[keyHash]); err != nil {
				return err
			}
		}
	}
	return nil
}

func newTarget(keyHash entry.KeyHash, address entry.EventAddress) entry.Target {
	return entry.Target{KeyHash: keyHash, Position: address.Position, Index: address.Index}
}

// addLinks adds the links of the events that the matches at matchIndexes, which have keyHash, cover.
func (p *ErasurePlan) addLinks(keyHash entry.KeyHash, history *linkHistory, matchIndexes []int) error {
	covered := p.coverEvents(keyHash, history, matchIndexes)
	// The link of an interrupted erasure serves again, unless this one erases it.
	coversLink := slices.ContainsFunc(history.links, func(link storedLink) bool {
		_, isCovered := slices.BinarySearchFunc(covered, link.address, compareAddresses)
		return link.isPending && isCovered
	})
	for _, address := range covered {
		payload, isStored := history.planner.GetLink(address.Position, address.Index, p.linkGrant)
		if payload == nil {
			continue
		}
		if key := string(history.key); key != epcis.NormalizeIdentifier(key) {
			return entry.Errorf(entry.CodeNoncanonicalKey, "event %d at position %d of %s needs a link, but replicas no longer accept its key's spelling %q; nothing was erased. AppendErasures the event again without the personal data, and add %s",
				address.Index, address.Position, p.Shard, key, noLinksAdvice)
		}
		if p.Matches[matchIndexes[0]].LinkCount++; !isStored || coversLink {
			p.Links = append(p.Links, entry.NewEvent(entry.LinkType, history.key, payload))
		}
	}
	return nil
}

// coverEvents returns, in order, the events with a body that the erasure with links covers of one key. It adds the targets that this needs.
func (p *ErasurePlan) coverEvents(keyHash entry.KeyHash, history *linkHistory, matchIndexes []int) (covered []entry.EventAddress) {
	if p.Matches[matchIndexes[0]].target.Position == 0 {
		return history.events
	}
	isCovered := map[entry.EventAddress]bool{}
	for _, index := range matchIndexes {
		isCovered[entry.EventAddress{Position: p.Matches[index].target.Position, Index: p.Matches[index].target.Index}] = true
	}
	for _, named := range slices.SortedFunc(maps.Keys(isCovered), compareAddresses) {
		if p.repeatGroups[newTarget(keyHash, named)] != nil {
			continue
		}
		var group []entry.Target
		for _, address := range history.listRepeats(named) {
			if group = append(group, newTarget(keyHash, address)); !isCovered[address] {
				isCovered[address], p.Targets = true, append(p.Targets, newTarget(keyHash, address))
				p.Repeats = append(p.Repeats, RemainingCopy{string(history.key), address.Position, address.Index})
			}
		}
		if group != nil {
			p.addRepeatGroup(append(group, newTarget(keyHash, named)))
		}
	}
	return slices.SortedFunc(maps.Keys(isCovered), compareAddresses)
}

// findLinkGrant returns the grant under which the key of c signs both links and their tombstones.
func findLinkGrant(ctx context.Context, c *Client, shard entry.ShardName) (uint64, error) {
	grants, err := c.ListAcceptedGrants(ctx, shard, c.GetSigner().GetPublicKey())
	// Without a grant, the key is a root key, or the shard names the reason why it has none.
	if err != nil || len(grants) == 0 {
		return entry.RootGrant, err
	}
	for _, grant := range grants {
		if grant.Permissions.Contains(entry.PermissionErase|entry.PermissionAppend) && grant.AllowsType(entry.LinkType) {
			return grant.Position, nil
		}
	}
	return 0, entry.Errorf(entry.CodePermissionDenied, "the erasure keeps links, which needs one grant in %[1]s with both erase and append for the type %[2]s; nothing was erased. "+
		"Have it issued with 'chainlog grant %[1]s --public-key %[3]s --subject NAME --allow read,erase,append --types %[2]s', or add %[4]s", shard, entry.LinkType, c.GetSigner().GetPublicKey(), noLinksAdvice)
}

// listLinkEntries returns the entries of p.Links.
func (p *ErasurePlan) listLinkEntries() (entries []entry.Entry) {
	// A small entry delays no other writer's.
	const maxEntryBytes = 64 << 10
	sizeBytes := 0
	for _, link := range p.Links {
		if sizeBytes += len(link.Key) + len(link.Payload); entries == nil || sizeBytes > maxEntryBytes || len(entries[len(entries)-1].Events) == entry.MaxEvents {
			entries, sizeBytes = append(entries, entry.Entry{Kind: entry.KindEvents}), len(link.Key)+len(link.Payload)
		}
		entries[len(entries)-1].Events = append(entries[len(entries)-1].Events, link)
	}
	return entries
}

// findConcurrentStaleLinks returns the targets of the links that are stale because another erasure of p's keys ran beside p.
// ownPositions are those of p's saved entries. Whichever erasure ends later finds both the link and the tombstone without links.
func (p *ErasurePlan) findConcurrentStaleLinks(ctx context.Context, c *Client, ownPositions []uint64) (stale []entry.Target, _ error) {
	keyHashes, isPlanned := make([]entry.KeyHash, len(p.Targets)), make(map[entry.KeyHash]bool, len(p.Targets))
	for index, target := range p.Targets {
		keyHashes[index], isPlanned[target.KeyHash] = target.KeyHash, true
	}
	slices.Sort(ownPositions)
	reader := &holdReader{logClient: c, shard: p.Shard, position: slices.Max(ownPositions)}
	positions, err := reader.findPositions(ctx, keyHashes, p.Position+1)
	if err != nil {
		return nil, err
	}
	positions = slices.DeleteFunc(positions, func(position uint64) bool {
		_, isOwn := slices.BinarySearch(ownPositions, position)
		return isOwn
	})
	var shared []entry.KeyHash
	for record, err := range c.StreamRecords(ctx, p.Shard, positions) {
		if err != nil {
			return nil, err
		}
		for _, event := range record.Entry.Events {
			if event.Type == entry.LinkType && isPlanned[event.KeyHash] {
				shared = append(shared, event.KeyHash)
			}
		}
		for index := 0; len(p.Links) != 0 && record.Entry.Tombstone != nil && index < len(record.Entry.Tombstone.Targets); index++ {
			if keyHash := record.Entry.Tombstone.Targets[index].KeyHash; isPlanned[keyHash] {
				shared = append(shared, keyHash)
			}
		}
	}
	var withoutLinks erasureindex.Index
	histories, err := readLinkHistories(ctx, c, p.Shard, reader.position, shared, &withoutLinks)
	for keyHash, history := range histories {
		for _, link := range history.listStaleLinks(keyHash, &withoutLinks) {
			stale = append(stale, newTarget(keyHash, link.address))
		}
	}
	return stale, err
}
