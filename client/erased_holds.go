package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// ErasedHold is an open customs hold that a key no longer has after an erasure.
type ErasedHold struct {
	// Target is the part of the erasure that removes the hold.
	Target entry.Target
	// Name is "" for the unnamed hold.
	Name string
	// IsInherited reports that Key is a container of the erased key, and keeps the hold itself.
	IsInherited bool
	// The other fields describe the event that opened the hold. Key is empty if all its events are erased.
	Key      string
	Shard    entry.ShardName
	Position uint64
	Time     time.Time
}

// String describes the hold for people.
func (h ErasedHold) String() string {
	owner := "key"
	if h.IsInherited {
		owner = "container"
	}
	return fmt.Sprintf("the open hold %q of %s %q (position %d of %s)", holdtype.FormatType(h.Name), owner, h.Key, h.Position, h.Shard)
}

// holdHistory is what one stored key's events in one shard say about its holds and containers.
type holdHistory struct {
	key   string
	holds []ErasedHold
	// lastChanges has the position * entry.MaxEvents + index of the latest opening and release of each hold.
	lastChanges map[holdChange]uint64
	// packings also has the unpackings, of the key as a child and as a parent.
	packings []packingEvent
	// erasurePosition is that of the latest tombstone for the whole key.
	erasurePosition uint64
	// declarations are the error declarations, each of which may withdraw any of packings.
	declarations []packingEvent
}

type holdChange struct {
	name      string
	isRelease bool
}

type packingEvent struct {
	epcis.Facts
	shard    entry.ShardName
	position uint64
	index    int
}

// holdSearch reads each history once, and those of shard up to position.
type holdSearch struct {
	client      *Client
	shardIDs    map[entry.ShardName]entry.Hash
	shard       entry.ShardName
	position    uint64
	watchedKeys map[entry.Target][]entry.KeyHash
	histories   map[entry.KeyHash]*holdHistory
	// unlistedSpellings has each container that can have some. Those of unsearchedContainers are not known yet.
	unlistedSpellings    map[string][]string
	unsearchedContainers []string
}

// FindErasedHolds returns the open holds that erasing targets in shard takes from their keys: a whole key's own, and those
// of the containers that an erased packing links it to. It searches for the latter in shard, in containerShards
// and in their predecessors. It reads shard up to position, or with 0 up to a confirmed head.
//
// It reads the log and needs no view. It may include a hold that was released under another noncanonical spelling or in another shard,
// and that of a former container if the unpacking is in another shard, may be withdrawn, or states an amount.
func (c *Client) FindErasedHolds(ctx context.Context, shard entry.ShardName, targets []entry.Target, position uint64, containerShards ...entry.ShardName) (report HoldReport, _ error) {
	shards, err := c.AddPredecessors(ctx, append([]entry.ShardName{shard}, containerShards...))
	if err != nil {
		return report, err
	}
	if position == 0 {
		head, err := c.GetConfirmedHead(ctx, shard, 0)
		if err != nil {
			return report, err
		}
		position = head.Size
	}
	if report.isConditional, err = c.hasFeatureLevel(ctx, shard, entry.FeatureLevelRecordedFacts); err != nil {
		return report, err
	}
	search := holdSearch{
		client: c, shard: shard, position: position, shardIDs: map[entry.ShardName]entry.Hash{},
		histories: map[entry.KeyHash]*holdHistory{}, unlistedSpellings: map[string][]string{},
	}
	for _, name := range shards {
		if search.shardIDs[name], err = c.GetShardID(ctx, name); err != nil {
			return report, err
		}
	}
	keyHashes := make([]entry.KeyHash, len(targets))
	for index, target := range targets {
		keyHashes[index] = target.KeyHash
	}
	// Each round reads one more level of containers.
	for unread := map[entry.ShardName][]entry.KeyHash{shard: keyHashes}; len(unread)+len(search.unsearchedContainers) > 0; {
		if err := search.findUnlistedSpellings(ctx, shards); err != nil {
			return HoldReport{}, err
		}
		for name, keyHashes := range unread {
			if err := search.readHistories(ctx, name, keyHashes); err != nil {
				return HoldReport{}, err
			}
		}
		clear(unread)
		report.Holds, search.watchedKeys = nil, map[entry.Target][]entry.KeyHash{}
		for _, target := range targets {
			report.Holds = append(report.Holds, search.listHolds(target, shards, unread)...)
		}
	}
	report.position, report.watchedKeys = position, search.watchedKeys
	return report, nil
}

// MayAffectHolds reports whether event opens a hold, packs or unpacks. FindErasedHolds finds nothing for a target that covers no such event.
func MayAffectHolds(event *entry.Event) bool {
	if _, change := holdtype.ParseType(event.Type); change == holdtype.Opened {
		return true
	}
	facts, _ := epcis.ParseFacts(event.Key, event.Payload)
	return facts.Packing != 0 || facts.UnpacksAll
}

// listHolds returns the holds that target removes. It adds to unread the histories that it still needs.
func (s *holdSearch) listHolds(target entry.Target, shards []entry.ShardName, unread map[entry.ShardName][]entry.KeyHash) (holds []ErasedHold) {
	addHolds := func(history *holdHistory, key string, isInherited bool) {
		for _, hold := range history.holds {
			if s.isReleasedUnderCanonicalKey(history, hold, unread) {
				continue
			}
			hold.Target, hold.Key, hold.IsInherited = target, key, isInherited
			holds = append(holds, hold)
		}
	}
	own := s.histories[target.KeyHash]
	links := own.listOpenLinks()
	if target.Position == 0 {
		addHolds(own, own.key, false)
	} else {
		isTarget := func(event packingEvent) bool { return event.position == target.Position && event.index == target.Index }
		declarationIndex := slices.IndexFunc(own.declarations, isTarget)
		if declarationIndex >= 0 || slices.ContainsFunc(own.packings, isTarget) {
			s.watchedKeys[target] = append(s.watchedKeys[target], target.KeyHash)
		}
		// Without its declaration, a withdrawn event counts again. It may end any link of the key, or those of its children.
		if declarationIndex < 0 {
			links = slices.DeleteFunc(links, func(link packingEvent) bool { return !isTarget(link) })
		} else if own.declarations[declarationIndex].UnpacksAll {
			addHolds(own, own.key, true)
		}
	}
	for isVisited := map[entry.KeyHash]bool{target.KeyHash: true}; len(links) > 0; links = links[1:] {
		for _, shard := range shards {
			for _, spelling := range s.listContainerSpellings(links[0].Container) {
				keyHash := entry.HashKey(s.shardIDs[shard], []byte(spelling))
				// Where conditions apply, only the canonical spelling gets new events.
				if shard == s.shard && spelling == links[0].Container {
					s.watchedKeys[target] = append(s.watchedKeys[target], keyHash)
				}
				if parent := s.histories[keyHash]; parent == nil {
					unread[shard] = append(unread[shard], keyHash)
				} else if !isVisited[keyHash] && (shard != links[0].shard || !parent.hasEndedLink(links[0])) {
					isVisited[keyHash], links = true, append(links, parent.listOpenLinks()...)
					addHolds(parent, spelling, true)
				}
			}
		}
	}
	return holds
}

// listContainerSpellings returns the spellings that are known so far, and queues the search for the others.
func (s *holdSearch) listContainerSpellings(container string) []string {
	unlisted, isQueued := s.unlistedSpellings[container]
	if !isQueued && epcis.HasUnlistedSpellings(container) {
		s.unlistedSpellings[container], s.unsearchedContainers = nil, append(s.unsearchedContainers, container)
	}
	return append(epcis.ListSpellings(container), unlisted...)
}

func (s *holdSearch) findUnlistedSpellings(ctx context.Context, shards []entry.ShardName) error {
	for _, shard := range shards {
		spellings, err := s.client.FindUnlistedSpellings(ctx, shard, s.unsearchedContainers, Query{})
		if err != nil {
			return err
		}
		for _, spelling := range spellings {
			container := epcis.NormalizeIdentifier(spelling)
			s.unlistedSpellings[container] = append(s.unlistedSpellings[container], spelling)
		}
	}
	s.unsearchedContainers = nil
	return nil
}

// isReleasedUnderCanonicalKey reports whether a hold of history has a later release under the spelling that writers now store.
func (s *holdSearch) isReleasedUnderCanonicalKey(history *holdHistory, hold ErasedHold, unread map[entry.ShardName][]entry.KeyHash) bool {
	canonicalKey := epcis.NormalizeIdentifier(history.key)
	if canonicalKey == history.key {
		return false
	}
	keyHash := entry.HashKey(s.shardIDs[hold.Shard], []byte(canonicalKey))
	if s.histories[keyHash] == nil {
		unread[hold.Shard] = append(unread[hold.Shard], keyHash)
		return false
	}
	return s.histories[keyHash].lastChanges[holdChange{hold.Name, true}] > history.lastChanges[holdChange{hold.Name, false}]
}

// listOpenLinks returns the key's packings, without those that a later event of the key has certainly ended.
func (h *holdHistory) listOpenLinks() (links []packingEvent) {
	for _, event := range h.packings {
		if event.Packing == 0 {
			continue
		}
		links = slices.DeleteFunc(links, func(link packingEvent) bool {
			if event.IsByQuantity || link.IsByQuantity {
				// A class can be in several containers, and only an unpacking without an amount certainly leaves none of it.
				return h.supersedesLink(event, link) && event.IsByQuantity == link.IsByQuantity && event.Packing == epcis.Unpacked && !event.Quantity.HasAmount && event.Container == link.Container
			}
			return h.supersedesLink(event, link) && (event.Packing == epcis.Packed || event.Container == link.Container)
		})
		if event.Packing == epcis.Packed {
			links = append(links, event)
		}
	}
	return links
}

// hasEndedLink reports whether the key, as a parent, has certainly ended a link in its own shard.
func (h *holdHistory) hasEndedLink(link packingEvent) bool {
	return h.erasurePosition > link.position ||
		slices.ContainsFunc(h.packings, func(event packingEvent) bool { return event.UnpacksAll && h.supersedesLink(event, link) })
}

// supersedesLink reports whether event, of this key, follows link by both position and event time.
func (h *holdHistory) supersedesLink(event, link packingEvent) bool {
	return len(h.declarations) == 0 && event.IsAssociation == link.IsAssociation && event.position > link.position && event.Time.After(link.Time)
}

func (s *holdSearch) readHistories(ctx context.Context, shard entry.ShardName, keyHashes []entry.KeyHash) error {
	searches, ctx := errgroup.WithContext(ctx)
	searches.SetLimit(maxSearchRequests)
	for chunk := range slices.Chunk(keyHashes, proof.MaxSelectorKeys) {
		histories := map[entry.KeyHash]*holdHistory{}
		for _, keyHash := range chunk {
			if s.histories[keyHash] == nil {
				histories[keyHash] = &holdHistory{}
			}
		}
		if maps.Copy(s.histories, histories); len(histories) == 0 {
			continue
		}
		query := Query{keyHashes: slices.Collect(maps.Keys(histories))}
		if shard == s.shard {
			query.To = s.position
		}
		searches.Go(func() error {
			for record, err := range s.client.FindRecords(ctx, shard, query) {
				if err != nil {
					return err
				}
				applyHoldRecord(histories, shard, &record)
			}
			return nil
		})
	}
	return searches.Wait()
}

func applyHoldRecord(histories map[entry.KeyHash]*holdHistory, shard entry.ShardName, record *Record) {
	if tombstone := record.Entry.Tombstone; tombstone != nil {
		for _, target := range tombstone.Targets {
			if history := histories[target.KeyHash]; history != nil && target.Position == 0 {
				*history = holdHistory{erasurePosition: record.Position}
			}
		}
	}
	for index := range record.Entry.Events {
		if history := histories[record.Entry.Events[index].KeyHash]; history != nil {
			history.applyEvent(shard, record, index)
		}
	}
}

func (h *holdHistory) applyEvent(shard entry.ShardName, record *Record, index int) {
	event, logTime := &record.Entry.Events[index], time.UnixMicro(record.Timestamp)
	if h.key == "" {
		h.key = string(event.Key)
	}
	// The type of an erased event still opens or releases its hold.
	if name, change := holdtype.ParseType(event.Type); change != 0 {
		h.holds, name = holdtype.ApplyChange(h.holds, name, change, func(hold ErasedHold) string { return hold.Name }, func(name string) ErasedHold {
			return ErasedHold{Name: name, Shard: shard, Position: record.Position, Time: logTime}
		})
		if h.lastChanges == nil {
			h.lastChanges = map[holdChange]uint64{}
		}
		h.lastChanges[holdChange{name, change == holdtype.Released}] = record.Position*entry.MaxEvents + uint64(index)
	}
	facts, _ := epcis.ParseFacts(event.Key, event.Payload)
	switch {
	case facts.Packing == 0 && !facts.UnpacksAll:
	case facts.IsErrorDeclaration:
		h.declarations = append(h.declarations, packingEvent{facts, shard, record.Position, index})
	default:
		if facts.Time.IsZero() || facts.Time.After(logTime) {
			facts.Time = logTime
		}
		h.packings = append(h.packings, packingEvent{facts, shard, record.Position, index})
	}
}
