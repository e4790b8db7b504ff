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
	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
)

// keysPerCheck bounds the keys whose rows and containers a check holds in memory.
const keysPerCheck = 1 << 15

// ErasedHold is an open customs hold that `get` shows for an erased key. Its Key is that key, or a container.
type ErasedHold struct {
	rules.Hold
	// ErasedKey is normalized.
	ErasedKey string
}

func (h ErasedHold) isInherited() bool { return epcis.NormalizeIdentifier(h.Key) != h.ErasedKey }

// String describes the hold for people.
func (h ErasedHold) String() string {
	owner := "key"
	if h.isInherited() {
		owner = "container"
	}
	return fmt.Sprintf("the open hold %q of %s %q (position %d of %s)", holdtype.FormatType(h.Name), owner, h.Key, h.Position, h.Shard)
}

// holdScope says which of a key's holds an erasure without links can change. A larger value includes a smaller one.
type holdScope uint8

const (
	noHolds holdScope = iota
	// inheritedHolds is the scope of an event that packs or unpacks its key. A key's own holds depend only on types, which stay.
	inheritedHolds
	// allHolds is the scope of a whole key, and of an event that empties it.
	allHolds
)

// getHoldScope returns the scope of the erasure of one event without links.
func getHoldScope(event *rules.Event) holdScope {
	switch facts, _ := epcis.ParseFacts(event.Key, event.Payload); {
	case event.Type == entry.LinkType:
		return getLinkHoldScope(event.Payload)
	case facts.UnpacksAll:
		return allHolds
	case facts.Packing != 0:
		return inheritedHolds
	}
	return noHolds
}

// mayHaveHolds reports whether a key can have a hold because of event. An erased one may have been a packing.
func mayHaveHolds(event *rules.Event) bool {
	_, change := holdtype.ParseType(event.Type)
	return change == holdtype.Opened || event.IsErased && change == 0 || getHoldScope(event) != noHolds
}

// holdCheck computes the holds that `get` shows, from the replicas' histories at one position of each shard.
type holdCheck struct {
	logClient *Client
	// readers has the named shards first, and then each shard that `get` merges with one of them.
	readers    []*holdReader
	namedCount int
	// queries are the sets of shards whose answers count.
	queries [][]*holdReader
}

// newHoldCheck returns the check of shards. It reads a shard at its confirmed head, unless positions has another position.
func newHoldCheck(ctx context.Context, c *Client, shards []entry.ShardName, positions map[entry.ShardName]uint64) (*holdCheck, error) {
	covered, predecessors := slices.Clone(shards), map[entry.ShardName]entry.ShardName{}
	for _, named := range shards {
		state, err := c.GetCachedRegistry(ctx, named.GetCountry())
		if err != nil {
			return nil, err
		}
		// A port may be newer than the cached registry. An unavailable registry must not prevent an erasure.
		if string(named) == named.GetCountry() {
			if current, err := c.GetRegistry(ctx, named.GetCountry()); err == nil {
				state = current
			}
		}
		for _, port := range state.ListDataShards() {
			if predecessor, isFound := state.FindPredecessor(port); isFound && (named == port || named == predecessor) {
				covered, predecessors[port] = appendNew(appendNew(covered, port), predecessor), predecessor
			}
		}
	}
	check := &holdCheck{logClient: c, readers: make([]*holdReader, len(covered)), namedCount: len(shards)}
	errs := MapShards(covered, func(shard entry.ShardName) error {
		reader := &holdReader{logClient: c, shard: shard, position: positions[shard]}
		if check.readers[slices.Index(covered, shard)] = reader; reader.position != 0 {
			return nil
		}
		head, err := c.GetConfirmedHead(ctx, shard, 0)
		reader.position = head.Size
		return err
	})
	check.queries = [][]*holdReader{check.readers}
	for index, reader := range check.readers {
		// A hold that one port has released is still open for the others, and for the contents that only those have packed.
		if index < len(shards) && slices.Contains(slices.Collect(maps.Values(predecessors)), reader.shard) {
			check.queries = append(check.queries, check.readers[index:index+1])
		} else if predecessor, isPort := predecessors[reader.shard]; isPort && len(covered) > 2 {
			check.queries = append(check.queries, append(check.readers[index:index+1:index+1], check.readers[slices.Index(covered, predecessor)]))
		}
	}
	return check, cmp.Or(errs...)
}

func appendNew(shards []entry.ShardName, shard entry.ShardName) []entry.ShardName {
	if slices.Contains(shards, shard) {
		return shards
	}
	return append(shards, shard)
}

// findHolds returns the holds within scopes, which is indexed by normalized key. isPlain has the keys
// that have no hold or packing in the named shards, and so need an answer only if another shard has a row.
func (h *holdCheck) findHolds(ctx context.Context, scopes map[string]holdScope, isPlain map[string]bool) (holds []ErasedHold, _ error) {
	var keys, plainKeys []string
	for key := range scopes {
		if isPlain[key] {
			plainKeys = append(plainKeys, key)
		} else {
			keys = append(keys, key)
		}
	}
	for part := range slices.Chunk(plainKeys, keysPerCheck) {
		results, err := readRows(ctx, h.readers[h.namedCount:], part)
		if err != nil {
			return nil, err
		}
		for _, result := range results {
			for _, row := range result.Rows {
				keys = append(keys, epcis.NormalizeIdentifier(row.Key))
			}
		}
	}
	slices.Sort(keys)
	isListed := map[string]bool{}
	for part := range slices.Chunk(slices.Compact(keys), keysPerCheck) {
		for _, readers := range h.queries {
			found, err := h.queryHolds(ctx, readers, part)
			if err != nil {
				return nil, err
			}
			for _, hold := range found {
				if id := hold.ErasedKey + "\x00" + hold.String(); !isListed[id] && (scopes[hold.ErasedKey] == allHolds || hold.isInherited()) {
					holds, isListed[id] = append(holds, hold), true
				}
			}
		}
	}
	return holds, nil
}

// queryHolds is custody.Reader.GetShipment for the holds of many keys. It reads each level of their containers once.
func (h *holdCheck) queryHolds(ctx context.Context, readers []*holdReader, keys []string) (holds []ErasedHold, _ error) {
	merger := &rules.Merger{FollowsQuantities: true, ListsHoldsOfContents: true}
	if err := merger.LoadKeys(keys, func(keys []string) ([]rules.StoredRows, error) { return readRows(ctx, readers, keys) }); err != nil {
		return nil, err
	}
	bounds := map[entry.ShardName]Query{}
	for _, reader := range readers {
		bounds[reader.shard] = Query{To: reader.position}
	}
	for _, key := range keys {
		shipment := merger.GetShipment(key)
		isChanged, err := merger.ResolveHolds(func(hold rules.Hold, hasAllReleases bool) (rules.Hold, bool, error) {
			return h.logClient.ResolveHold(ctx, bounds, hold, hasAllReleases)
		})
		if err != nil {
			return nil, err
		} else if isChanged {
			shipment = merger.GetShipment(key)
		}
		for index := 0; shipment != nil && index < len(shipment.Holds); index++ {
			holds = append(holds, ErasedHold{shipment.Holds[index], key})
		}
	}
	return holds, nil
}

// readRows returns the rows, with all facts, of every spelling of keys in each of readers.
func readRows(ctx context.Context, readers []*holdReader, keys []string) ([]rules.StoredRows, error) {
	results, shards := make([]rules.StoredRows, len(readers)), make([]entry.ShardName, len(readers))
	for index, reader := range readers {
		shards[index] = reader.shard
	}
	return results, cmp.Or(MapShards(shards, func(shard entry.ShardName) (err error) {
		index := slices.Index(shards, shard)
		results[index], err = readers[index].readRows(ctx, keys)
		return err
	})...)
}

func (r *holdReader) readRows(ctx context.Context, keys []string) (rules.StoredRows, error) {
	result := rules.StoredRows{Shard: r.shard}
	shardID, idErr := r.logClient.GetShardID(ctx, r.shard)
	hadLevel1, levelErr := r.logClient.MayHaveUnlistedSpellings(ctx, r.shard)
	spellings, err := r.logClient.FindUnlistedSpellings(ctx, r.shard, keys, Query{})
	if err := cmp.Or(idErr, levelErr, err); err != nil {
		return result, err
	}
	for _, key := range keys {
		spellings = append(spellings, spelling.ListDerived(key, hadLevel1)...)
	}
	storedKeys := make(map[entry.KeyHash]string, len(spellings))
	for _, stored := range spellings {
		storedKeys[entry.HashKey(shardID, []byte(stored))] = stored
	}
	reducers, err := readHistories(ctx, r, slices.Collect(maps.Keys(storedKeys)), func() *rules.HistoryReducer { return &rules.HistoryReducer{KeepsAllFacts: true} })
	for keyHash, reducer := range reducers {
		result.Rows = append(result.Rows, rules.StoredRow{Key: storedKeys[keyHash], State: reducer.EncodeState()})
	}
	slices.SortFunc(result.Rows, func(a, b rules.StoredRow) int { return cmp.Compare(a.Key, b.Key) })
	return result, err
}

// addHolds sets the Holds of plans and the OpenHolds of their matches.
func addHolds(ctx context.Context, c *Client, shards []entry.ShardName, plans []ErasurePlan) error {
	positions, scopes, isPlain := map[entry.ShardName]uint64{}, map[string]holdScope{}, map[string]bool{}
	links := make([][]string, len(plans))
	for index, plan := range plans {
		if positions[plan.Shard] = plan.Position; plan.SearchErr != nil {
			return plan.SearchErr
		}
		links[index] = plan.listNormalizedKeys()
		for matchIndex, match := range plan.Matches {
			if key := links[index][matchIndex]; match.holdScope != noHolds && !plan.hasLinks {
				isPlain[key] = (scopes[key] == noHolds || isPlain[key]) && match.isPlain
				scopes[key] = max(scopes[key], match.holdScope)
			}
		}
	}
	if len(scopes) == 0 {
		return nil
	}
	check, err := newHoldCheck(ctx, c, shards, positions)
	if err != nil {
		return err
	}
	holds, err := check.findHolds(ctx, scopes, isPlain)
	holdsByKey := map[string][]ErasedHold{}
	for _, hold := range holds {
		holdsByKey[hold.ErasedKey] = append(holdsByKey[hold.ErasedKey], hold)
	}
	for index := range plans {
		for matchIndex, key := range links[index] {
			if match := &plans[index].Matches[matchIndex]; match.holdScope != noHolds {
				for _, hold := range holdsByKey[key] {
					plans[index].Holds, match.OpenHolds = append(plans[index].Holds, hold), append(match.OpenHolds, hold.Name)
				}
				delete(holdsByKey, key)
			}
		}
	}
	return err
}
