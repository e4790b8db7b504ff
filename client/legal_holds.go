package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// LegalHold is an open legal hold of one shard.
type LegalHold struct {
	Shard entry.ShardName `json:"shard"`
	ID    entry.HoldID    `json:"id"`
	Case  string          `json:"case"`
	// Key is empty if the shard has no event with the content of the key's canonical spelling.
	Key string `json:"key,omitempty"`
	// KeyHashCount counts the spellings of the key and of its containers. It is 0 for a hold that the port
	// has inherited, which covers every key.
	KeyHashCount int `json:"key_hash_count"`
	// Position and Time are those of the entry that placed the hold.
	Position uint64    `json:"position"`
	Time     time.Time `json:"time"`
}

// PlanLegalHold returns the entry that places a legal hold on key in each of shards, which should be a result of AddPredecessors.
// It covers the key's spellings, otherSpellings, and every container that the key, or one of those containers, has been packed
// into in any of shards. It needs the read permission.
func (c *Client) PlanLegalHold(ctx context.Context, shards []entry.ShardName, key, caseName string, otherSpellings ...string) (map[entry.ShardName]entry.Entry, error) {
	if err := entry.ValidateCase(caseName); err != nil || key == "" || len(key) > entry.MaxKeyBytes {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "the key has %d bytes and the case %d; expected 1 to %d, and 1 to %d of UTF-8", len(key), len(caseName), entry.MaxKeyBytes, entry.MaxTextBytes)
	}
	canonicalKey := epcis.NormalizeIdentifier(key)
	heldKeys, err := c.listHeldKeys(ctx, shards, append([]string{canonicalKey, key}, otherSpellings...))
	if err != nil {
		return nil, err
	}
	entries := map[entry.ShardName]entry.Entry{}
	for _, shard := range shards {
		shardID, err := c.GetShardID(ctx, shard)
		if err != nil {
			return nil, err
		}
		hold := &entry.LegalHold{ID: entry.ComputeHoldID(caseName, canonicalKey), Case: caseName}
		for _, heldKey := range heldKeys {
			hold.KeyHashes = append(hold.KeyHashes, entry.HashKey(shardID, heldKey))
		}
		entries[shard] = entry.Entry{Kind: entry.KindLegalHold, LegalHold: hold}
	}
	return entries, nil
}

// listHeldKeys returns the distinct spellings of keys and of their containers, starting with keys[0].
func (c *Client) listHeldKeys(ctx context.Context, shards []entry.ShardName, keys []string) (heldKeys [][]byte, _ error) {
	isHeld := map[string]bool{}
	// Each round reads one more level of containers.
	for len(keys) > 0 {
		spellings, start := slices.Clone(keys), len(heldKeys)
		for _, key := range keys {
			spellings = append(spellings, epcis.ListSpellings(key)...)
		}
		for _, shard := range shards {
			unlisted, err := c.FindUnlistedSpellings(ctx, shard, keys, Query{})
			if err != nil {
				return nil, err
			}
			spellings = append(spellings, unlisted...)
		}
		for _, spelling := range spellings {
			if !isHeld[spelling] {
				heldKeys, isHeld[spelling] = append(heldKeys, []byte(spelling)), true
			}
		}
		if len(heldKeys) > entry.MaxHeldKeys {
			return nil, entry.Errorf(entry.CodeLimitExceeded, "the key and its containers have over %d spellings", entry.MaxHeldKeys)
		}
		containers := map[string]bool{}
		for _, shard := range shards {
			if err := c.findContainers(ctx, shard, heldKeys[start:], isHeld, containers); err != nil {
				return nil, err
			}
		}
		keys = slices.Sorted(maps.Keys(containers))
	}
	return heldKeys, nil
}

// findContainers reads the entries of keys, and adds to containers those that a held key's event names and that are not held.
func (c *Client) findContainers(ctx context.Context, shard entry.ShardName, keys [][]byte, isHeld, containers map[string]bool) error {
	for chunk := range slices.Chunk(keys, proof.MaxSelectorKeys) {
		for record, err := range c.FindRecords(ctx, shard, Query{Keys: chunk}) {
			if err != nil {
				return err
			}
			for _, event := range record.Entry.Events {
				if facts, _ := epcis.ParseFacts(event.Key, event.Payload); isHeld[string(event.Key)] && facts.Packing != 0 && !isHeld[facts.Container] {
					containers[facts.Container] = true
				}
			}
		}
	}
	return nil
}

// GetLegalHolds returns the holds that are open after every entry acknowledged before the call. It needs the read permission.
func (c *Client) GetLegalHolds(ctx context.Context, shard entry.ShardName) (*verifier.LegalHolds, error) {
	records, err := c.findHoldRecords(ctx, shard)
	return replayHoldRecords(records), err
}

// GetInheritedHolds returns the holds that a port had at its opening, including those that it has released since.
func (c *Client) GetInheritedHolds(ctx context.Context, port entry.ShardName) (*verifier.LegalHolds, error) {
	head, err := c.GetConfirmedHead(ctx, port, 0)
	if err != nil {
		return nil, err
	}
	records, err := c.findInheritedHolds(ctx, port, head.Size)
	return replayHoldRecords(records), err
}

func replayHoldRecords(records []Record) *verifier.LegalHolds {
	holds := new(verifier.LegalHolds)
	for _, record := range records {
		holds.ApplyEntry(record.Entry)
	}
	return holds
}

// ListLegalHolds describes the result of GetLegalHolds, oldest first.
func (c *Client) ListLegalHolds(ctx context.Context, shard entry.ShardName) ([]LegalHold, error) {
	records, err := c.findHoldRecords(ctx, shard)
	if err != nil {
		return nil, err
	}
	var holds verifier.LegalHolds
	placements := map[entry.HoldID]Record{}
	for _, record := range records {
		holds.ApplyEntry(record.Entry)
		if hold := record.Entry.LegalHold; hold != nil && placements[hold.ID].Entry == nil {
			placements[hold.ID] = record
		} else if release := record.Entry.ReleaseHold; release != nil {
			delete(placements, release.ID)
		}
	}
	var descriptions []LegalHold
	for _, hold := range holds.ListHolds() {
		placement, isPlaced := placements[hold.ID]
		description := LegalHold{Shard: shard, ID: hold.ID, Case: hold.Case, KeyHashCount: len(hold.KeyHashes)}
		if !isPlaced {
			placement = records[0]
		} else if description.Key, err = c.findKeyText(ctx, shard, placement.Entry.LegalHold.KeyHashes[0]); err != nil {
			return nil, err
		}
		description.Position, description.Time = placement.Position, time.UnixMicro(placement.Timestamp).UTC()
		descriptions = append(descriptions, description)
	}
	slices.SortStableFunc(descriptions, func(a, b LegalHold) int { return cmp.Compare(a.Position, b.Position) })
	return descriptions, nil
}

// findKeyText returns the key of an event with keyHash, or "" if all are erased.
func (c *Client) findKeyText(ctx context.Context, shard entry.ShardName, keyHash entry.KeyHash) (string, error) {
	for record, err := range c.FindRecords(ctx, shard, Query{keyHashes: []entry.KeyHash{keyHash}}) {
		if err != nil {
			return "", err
		}
		for _, event := range record.Entry.Events {
			if event.KeyHash == keyHash && !event.IsStub() {
				return string(event.Key), nil
			}
		}
	}
	return "", nil
}

// findHoldRecords returns, in order, the records that verifier.LegalHolds.ApplyEntry needs.
func (c *Client) findHoldRecords(ctx context.Context, shard entry.ShardName) ([]Record, error) {
	if hasHolds, err := c.hasFeatureLevel(ctx, shard, entry.KindLegalHold.GetFeatureLevel()); err != nil || !hasHolds {
		return nil, err
	}
	head, err := c.GetConfirmedHead(ctx, shard, 0)
	if err != nil {
		return nil, err
	}
	records, err := c.findInheritedHolds(ctx, shard, head.Size)
	if err != nil {
		return nil, err
	}
	for _, kind := range []entry.Kind{entry.KindLegalHold, entry.KindReleaseHold} {
		for record, err := range c.FindRecords(ctx, shard, Query{Kind: kind, To: head.Size}) {
			if err != nil {
				return nil, err
			}
			records = append(records, record)
		}
	}
	slices.SortFunc(records, func(a, b Record) int { return cmp.Compare(a.Position, b.Position) })
	return records, nil
}

// findInheritedHolds reads backward from the end of a port's import, since an import can have a record for every grant.
func (c *Client) findInheritedHolds(ctx context.Context, shard entry.ShardName, headSize uint64) (records []Record, _ error) {
	var positions []uint64
	for list, err := range c.FindPositions(ctx, shard, Query{Kind: entry.KindInherit, To: headSize}) {
		if err != nil {
			return nil, err
		}
		positions = append(positions, list.Positions...)
	}
	for index, position := range slices.Backward(positions) {
		record, err := c.GetRecord(ctx, shard, position)
		switch {
		case err != nil:
			return nil, err
		case verifier.IsInheritedHold(record.Entry):
			records = append(records, record)
		case index < len(positions)-1:
			return records, nil
		}
	}
	return records, nil
}
