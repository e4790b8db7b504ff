package custody

import (
	"context"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
)

// countrySource is the Source of one query of several countries. It sends a view a key only if the caller gave it, a view
// of that country returned it, or that country's log has an event under it. For any other key it sends the hashed key.
type countrySource struct {
	Source
	log *client.Client

	mutex sync.Mutex
	// knownKeys has the keys that each country may receive, and their normalized forms.
	knownKeys map[countryKey]bool
	// searchedPositions has the position up to which a shard was searched for a key.
	searchedPositions map[RowAddress]uint64
}

type countryKey struct{ country, key string }

// useCountrySource wraps r.Source in a countrySource if r.Queries has several countries. Each may receive callerKeys.
func (r *Reader) useCountrySource(callerKeys ...string) (restoreSource func()) {
	if !slices.ContainsFunc(r.Queries, func(query Query) bool { return query.Shard.GetCountry() != r.Queries[0].Shard.GetCountry() }) {
		return func() {}
	}
	source := &countrySource{Source: r.Source, log: r.Log, knownKeys: map[countryKey]bool{}, searchedPositions: map[RowAddress]uint64{}}
	for _, query := range r.Queries {
		source.addKnownKeys(query.Shard, callerKeys)
	}
	r.Source = source
	return func() { r.Source = source.Source }
}

func (s *countrySource) addKnownKeys(shard entry.ShardName, keys []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	country := shard.GetCountry()
	for _, key := range keys {
		s.knownKeys[countryKey{country, key}], s.knownKeys[countryKey{country, epcis.NormalizeIdentifier(key)}] = true, true
	}
}

// ListKeys implements Source.
func (s *countrySource) ListKeys(ctx context.Context, query Query, request PageRequest) (Holdings, error) {
	page, err := s.Source.ListKeys(ctx, query, request)
	s.addKnownKeys(query.Shard, page.Keys)
	return page, err
}

// ReadRows implements Source. It reads a key again if the view's response or a search makes it known.
func (s *countrySource) ReadRows(ctx context.Context, query *Query, keys []string, listsChildren, hasAllFacts bool) (StoredRows, error) {
	result := StoredRows{Shard: query.Shard}
	shardID, err := s.log.GetShardID(ctx, query.Shard)
	if err != nil {
		return result, err
	}
	for len(keys) != 0 {
		attempt, requestKeys := *query, s.convertKeys(query.Shard, shardID, keys)
		rows, err := s.Source.ReadRows(ctx, &attempt, requestKeys, listsChildren, hasAllFacts)
		if err != nil {
			return result, err
		}
		s.addKnownKeys(query.Shard, listNamedKeys(rows))
		unsearchedKeys := s.listUnsearchedKeys(&attempt, keys)
		if err := s.searchKeys(ctx, &attempt, unsearchedKeys); err != nil {
			return result, err
		}
		s.recordSearch(&attempt, unsearchedKeys)
		var changedKeys []string
		for index, requestKey := range s.convertKeys(query.Shard, shardID, keys) {
			if requestKey != requestKeys[index] {
				changedKeys = append(changedKeys, keys[index])
			}
		}
		// An unpinned query reads all keys again, because a view needs the history of a busy row for an earlier position.
		if query.IsPinned || len(changedKeys) == 0 {
			*query, keys, result.Rows = attempt, changedKeys, append(result.Rows, rows.Rows...)
		}
	}
	return result, nil
}

// convertKeys returns what a view of shard may receive for each of keys: that key, its normalized form, or its hashed key.
func (s *countrySource) convertKeys(shard entry.ShardName, shardID entry.Hash, keys []string) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	country, requestKeys := shard.GetCountry(), slices.Clone(keys)
	for index, key := range keys {
		if s.knownKeys[countryKey{country, key}] {
			continue
		}
		if requestKeys[index] = epcis.NormalizeIdentifier(key); !s.knownKeys[countryKey{country, requestKeys[index]}] {
			requestKeys[index] = formatHashedKey(shardID, requestKeys[index])
		}
	}
	return requestKeys
}

// listNamedKeys returns the keys, children and parents of rows.
func listNamedKeys(rows StoredRows) (keys []string) {
	for _, row := range rows.Rows {
		keys = append(keys, row.Key)
		for _, child := range row.ChildKeys {
			keys = append(keys, string(child))
		}
		keys = append(keys, rules.ListParents(row)...)
	}
	return keys
}

// searchKeys makes those of keys known that have an expired or erased event up to query.MinPosition. The nodes receive only hashes.
func (s *countrySource) searchKeys(ctx context.Context, query *Query, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	spellings, err := findStoredSpellings(ctx, s.log, query, keys)
	s.addKnownKeys(query.Shard, spellings)
	return err
}

// listUnsearchedKeys returns the keys for which convertKeys may omit a row at query.MinPosition.
func (s *countrySource) listUnsearchedKeys(query *Query, keys []string) (unsearchedKeys []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	country := query.Shard.GetCountry()
	for _, key := range keys {
		isKnown := s.knownKeys[countryKey{country, key}] || s.knownKeys[countryKey{country, epcis.NormalizeIdentifier(key)}]
		if !isKnown && s.searchedPositions[RowAddress{Shard: query.Shard, Key: key}] < query.MinPosition {
			unsearchedKeys = append(unsearchedKeys, key)
		}
	}
	return unsearchedKeys
}

func (s *countrySource) recordSearch(query *Query, keys []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys {
		s.searchedPositions[RowAddress{Shard: query.Shard, Key: key}] = query.MinPosition
	}
}
