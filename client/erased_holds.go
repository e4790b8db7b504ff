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
	// hasDeclaration reports an error declaration, which may withdraw any of packings.
	hasDeclaration bool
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

// holdSearch reads histories within bounds, each once.
type holdSearch struct {
	client    *Client
	shardIDs  map[entry.ShardName]entry.Hash
	bounds    map[entry.ShardName]Query
	histories map[entry.KeyHash]*holdHistory
}

// FindErasedHolds returns the open holds that erasing targets in shard takes from their keys: a whole key's own, and those
// of the containers that an erased packing links it to. It searches for the latter in shard, in containerShards
// and in their predecessors. From and To of bounds apply to shard.
//
// It reads the log and needs no view. It may include a hold that was released under another noncanonical spelling or in another shard,
// and that of a former container if the unpacking is in another shard, may be withdrawn, or states an amount.
func (c *Client) FindErasedHolds(ctx context.Context, shard entry.ShardName, targets []entry.Target, bounds Query, containerShards ...entry.ShardName) (holds []ErasedHold, _ error) {
	shards, err := c.AddPredecessors(ctx, append([]entry.ShardName{shard}, containerShards...))
	if err != nil {
		return nil, err
	}
	search := holdSearch{client: c, shardIDs: map[entry.ShardName]entry.Hash{}, bounds: map[entry.ShardName]Query{shard: bounds}, histories: map[entry.KeyHash]*holdHistory{}}
	for _, name := range shards {
		if search.shardIDs[name], err = c.GetShardID(ctx, name); err != nil {
			return nil, err
		}
	}
	keyHashes := make([]entry.KeyHash, len(targets))
	for index, target := range targets {
		keyHashes[index] = target.KeyHash
	}
	if err := search.readHistories(ctx, shard, keyHashes); err != nil {
		return nil, err
	}
	// Each round reads one more level of containers.
	for {
		unread := map[entry.ShardName][]entry.KeyHash{}
		holds = nil
		for _, target := range targets {
			holds = append(holds, search.listHolds(target, shards, unread)...)
		}
		if len(unread) == 0 {
			return holds, nil
		}
		for name, keyHashes := range unread {
			if err := search.readHistories(ctx, name, keyHashes); err != nil {
				return nil, err
			}
		}
	}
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
		links = slices.DeleteFunc(links, func(link packingEvent) bool { return link.position != target.Position || link.index != target.Index })
	}
	for isVisited := map[entry.KeyHash]bool{target.KeyHash: true}; len(links) > 0; links = links[1:] {
		for _, shard := range shards {
			for _, spelling := range epcis.ListSpellings(links[0].Container) {
				keyHash := entry.HashKey(s.shardIDs[shard], []byte(spelling))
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
	return !h.hasDeclaration && event.IsAssociation == link.IsAssociation && event.position > link.position && event.Time.After(link.Time)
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
		query := Query{keyHashes: slices.Collect(maps.Keys(histories)), From: s.bounds[shard].From, To: s.bounds[shard].To}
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
	name, change := holdtype.ParseType(event.Type)
	hasName := func(hold ErasedHold) bool { return hold.Name == name }
	if change == holdtype.Opened && len(h.holds) >= holdtype.MaxOpenCount && !slices.ContainsFunc(h.holds, hasName) {
		name = holdtype.OverflowName
	}
	if change != 0 {
		if h.lastChanges == nil {
			h.lastChanges = map[holdChange]uint64{}
		}
		h.lastChanges[holdChange{name, change == holdtype.Released}] = record.Position*entry.MaxEvents + uint64(index)
	}
	if change == holdtype.Released {
		h.holds = slices.DeleteFunc(h.holds, hasName)
	} else if change == holdtype.Opened && !slices.ContainsFunc(h.holds, hasName) {
		h.holds = append(h.holds, ErasedHold{Name: name, Shard: shard, Position: record.Position, Time: logTime})
	}
	facts, _ := epcis.ParseFacts(event.Key, event.Payload)
	switch {
	case facts.Packing == 0 && !facts.UnpacksAll:
	case facts.IsErrorDeclaration:
		h.hasDeclaration = true
	default:
		if facts.Time.IsZero() || facts.Time.After(logTime) {
			facts.Time = logTime
		}
		h.packings = append(h.packings, packingEvent{facts, shard, record.Position, index})
	}
}
