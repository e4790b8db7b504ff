package migration

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
)

// keyScan is what one read of a whole shard shows about its spellings and holds. Its memory follows the unlisted spellings and the open holds.
type keyScan struct {
	client  *client.Client
	shard   entry.ShardName
	shardID entry.Hash
	// spellings has, by key hash, the unlisted spellings with an alias, or with an event that is not erased.
	spellings map[entry.KeyHash]string
	hasAlias  map[string]bool
	// heldRows has the stored keys with an open hold.
	heldRows map[entry.KeyHash]*heldRow
	// references has, for each erased event with a hold reference, the key hashes of all its targets in those tombstones.
	references map[entry.EventAddress][]entry.KeyHash
}

// heldRow is a stored key with an open hold.
type heldRow struct {
	keyHash entry.KeyHash
	holds   []*openHold
	// isKeyKnown reports that readers find the row: its key can be derived, or gets an alias.
	isKeyKnown bool
	// links are the canonical keys of which the row is an erased, unlisted spelling. Only a forged hold reference makes them several.
	links []string
}

type openHold struct {
	name string
	// openings are the hold's events since its last release under the same stored key.
	openings []entry.EventAddress
}

func scanKeys(ctx context.Context, c *client.Client, shard entry.ShardName) (*keyScan, error) {
	shardID, err := c.GetShardID(ctx, shard)
	if err != nil {
		return nil, err
	}
	s := &keyScan{
		client: c, shard: shard, shardID: shardID, spellings: map[entry.KeyHash]string{}, hasAlias: map[string]bool{},
		heldRows: map[entry.KeyHash]*heldRow{}, references: map[entry.EventAddress][]entry.KeyHash{},
	}
	return s, visitRecords(ctx, c, shard, s.addRecord)
}

// visitRecords visits the accepted records of shard up to its confirmed head, and on to each tombstone that one of their stubs cites.
func visitRecords(ctx context.Context, c *client.Client, shard entry.ShardName, visit func(*client.Record)) error {
	const positionsPerRead = 1 << 14
	head, err := c.GetConfirmedHead(ctx, shard, 0)
	if err != nil {
		return err
	}
	for next, last := uint64(entry.GenesisPosition), head.Size; next <= last; {
		var positions []uint64
		for ; next <= last && len(positions) < positionsPerRead; next++ {
			positions = append(positions, next)
		}
		for record, err := range c.StreamRecords(ctx, shard, positions) {
			if err != nil {
				return fmt.Errorf("read the keys of shard %s: %w", shard, err)
			} else if record.Rejected != nil {
				continue
			}
			for index := range record.Entry.Events {
				last = max(last, record.Entry.Events[index].ErasedBy)
			}
			visit(&record)
		}
	}
	return nil
}

func (s *keyScan) addRecord(record *client.Record) {
	if record.Entry.Tombstone != nil {
		s.addTombstone(record.Entry.Tombstone)
	}
	for index := range record.Entry.Events {
		event := &record.Entry.Events[index]
		if _, isUnlisted := epcis.NormalizeUnlisted(event.Key); isUnlisted {
			s.spellings[event.KeyHash] = string(event.Key)
		} else if spelling.IsAlias(s.shardID, event) {
			s.spellings[entry.HashKey(s.shardID, event.Payload)], s.hasAlias[string(event.Payload)] = string(event.Payload), true
		}
		s.applyHoldEvent(event, entry.EventAddress{Position: record.Position, Index: index})
	}
}

func (s *keyScan) addTombstone(tombstone *entry.Tombstone) {
	for _, target := range tombstone.Targets {
		if target.Position == 0 {
			delete(s.spellings, target.KeyHash)
			delete(s.heldRows, target.KeyHash)
		}
	}
	for address, keyHashes := range tombstone.GroupEventTargets() {
		// Replicas have checked a reference only against the one target beside it, which must be the event's.
		if len(keyHashes) == 2 && slices.ContainsFunc(keyHashes, func(keyHash entry.KeyHash) bool { return s.heldRows[keyHash].hasOpening(address) }) {
			s.references[address] = append(s.references[address], keyHashes...)
		}
	}
}

// hasOpening accepts a nil row.
func (r *heldRow) hasOpening(address entry.EventAddress) bool {
	return r != nil && slices.ContainsFunc(r.holds, func(hold *openHold) bool { return slices.Contains(hold.openings, address) })
}

func (s *keyScan) applyHoldEvent(event *entry.Event, address entry.EventAddress) {
	name, change := holdtype.ParseType(event.Type)
	row := s.heldRows[event.KeyHash]
	if row == nil && change != holdtype.Opened {
		return
	} else if row == nil {
		row = &heldRow{keyHash: event.KeyHash}
		s.heldRows[event.KeyHash] = row
	}
	row.isKeyKnown = row.isKeyKnown || !event.IsStub()
	row.holds, name = holdtype.ApplyChange(row.holds, name, change, func(hold *openHold) string { return hold.name }, func(name string) *openHold { return &openHold{name: name} })
	for _, hold := range row.holds {
		if change == holdtype.Opened && hold.name == name {
			hold.openings = append(hold.openings, address)
		}
	}
	if len(row.holds) == 0 {
		delete(s.heldRows, event.KeyHash)
	}
}

// listErasedRows returns the rows whose keys are not known, in the order of their first open holds.
func (s *keyScan) listErasedRows() (rows []*heldRow) {
	for _, row := range s.heldRows {
		if !row.isKeyKnown && s.spellings[row.keyHash] == "" {
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, func(a, b *heldRow) int {
		first, second := a.holds[0].openings[0], b.holds[0].openings[0]
		return cmp.Or(cmp.Compare(first.Position, second.Position), cmp.Compare(first.Index, second.Index))
	})
	return rows
}
