package custody

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/verifier"
	"github.com/ridgeway-exchange/chainlog/view"
)

// Journey is what a valid [verifier.JourneyFile] shows.
type Journey struct {
	Shards []*verifier.ProvedShard
	// Containers are the normalized keys of the shipment's past and present parents, and of theirs, in ascending order.
	Containers []string
	// Shipment is the custody at the shards' heads, as if no row had expired. It is nil if the key has neither a hold nor an event that is not erased.
	Shipment *Shipment
}

// MissingHistoryError reports that a journey lacks the history of a spelling of each of Keys in Shard.
type MissingHistoryError struct {
	Shard entry.ShardName
	Keys  []string
}

func (e *MissingHistoryError) Error() string { return e.Unwrap().Error() }

// Unwrap returns an error with entry.CodeInvalidProof.
func (e *MissingHistoryError) Unwrap() error {
	return entry.Errorf(entry.CodeInvalidProof, "journey is incomplete: shard %s lacks the history of the shipment or container %.200q", e.Shard, e.Keys[0])
}

// VerifyJourney checks file without any other input than trust, and applies the custody rules to its events.
// It fails if a shard, a container or an event is missing.
func VerifyJourney(ctx context.Context, file *verifier.JourneyFile, trust verifier.Trust) (*Journey, error) {
	shards, err := file.VerifyShards(trust)
	if err != nil {
		return nil, err
	}
	log := &journeyLog{file: file, shards: map[entry.ShardName]*journeyShard{}}
	reader := &Reader{Source: log, provedLog: log}
	for _, shard := range shards {
		log.shards[shard.Name], reader.Queries = newJourneyShard(shard), append(reader.Queries, Query{Shard: shard.Name})
	}
	shipment, err := reader.GetShipment(ctx, file.Key)
	if err != nil {
		return nil, err
	}
	isRead := map[string]bool{}
	for _, shard := range log.shards {
		maps.Copy(isRead, shard.isRead)
	}
	for _, shard := range shards {
		for _, key := range shard.Keys {
			if !isRead[epcis.NormalizeIdentifier(key)] {
				return nil, entry.Errorf(entry.CodeInvalidProof, "shard %s has the history of key %.200q, which is neither %.200q nor one of its containers", shard.Name, key, file.Key)
			}
		}
	}
	delete(isRead, epcis.NormalizeIdentifier(file.Key))
	return &Journey{Shards: shards, Containers: slices.Sorted(maps.Keys(isRead)), Shipment: shipment}, nil
}

// ListJourneySpellings returns the spellings of key whose histories a journey must have: the listed ones that an event can have.
func ListJourneySpellings(key string) []string {
	return slices.DeleteFunc(epcis.ListSpellings(key), func(spelling string) bool { return spelling == "" || len(spelling) > entry.MaxKeyBytes })
}

// journeyShard has the rows that a shard's proved histories give.
type journeyShard struct {
	*verifier.ProvedShard
	// rows and isRead are indexed by normalized key. A Reader queries each shard from one goroutine at a time.
	rows   map[string][]StoredRow
	isRead map[string]bool
}

func newJourneyShard(proved *verifier.ProvedShard) *journeyShard {
	reducers := map[entry.KeyHash]*historyReducer{}
	for keyHash := range proved.Keys {
		reducers[keyHash] = &historyReducer{keepsAllFacts: true}
	}
	tombstones := proved.Tombstones
	eraseKeysBefore := func(position uint64) {
		for ; len(tombstones) != 0 && tombstones[0].Position < position; tombstones = tombstones[1:] {
			for _, target := range tombstones[0].Entry.Tombstone.Targets {
				if reducer := reducers[target.KeyHash]; reducer != nil && target.Position == 0 {
					reducer.EraseKey(tombstones[0].Position)
				}
			}
		}
	}
	for _, event := range proved.Events {
		eraseKeysBefore(event.Position)
		record, source := event.GetRecord(), &event.Entry.Events[event.Index]
		reducers[source.KeyHash].AddEvent(&view.Event{
			Type: source.Type, Key: source.Key, Payload: source.Payload, IsErased: source.IsStub(), Position: event.Position, Index: event.Index,
			Timestamp: convertTime(event.Timestamp), Grant: event.Entry.Grant, Subject: record.Subject, Party: record.Party, Issuers: record.Issuers,
		})
	}
	eraseKeysBefore(proved.Size + 1)
	shard := &journeyShard{ProvedShard: proved, rows: map[string][]StoredRow{}, isRead: map[string]bool{}}
	for _, key := range slices.Sorted(maps.Values(proved.Keys)) {
		if reducer, normalized := reducers[entry.HashKey(proved.ID, []byte(key))], epcis.NormalizeIdentifier(key); reducer.hasCompleteState() {
			shard.rows[normalized] = append(shard.rows[normalized], StoredRow{Key: key, State: reducer.encodeState(), IsExpired: reducer.complete.eventCount == 0})
		}
	}
	return shard
}

// journeyLog is the Source and the holdLog of a journey's shards.
type journeyLog struct {
	// Source is nil: Reader.GetShipment calls only ReadRows.
	Source
	file   *verifier.JourneyFile
	shards map[entry.ShardName]*journeyShard
}

func (l *journeyLog) ReadRows(_ context.Context, query *Query, keys []string, _, _ bool) (StoredRows, error) {
	shard, result := l.shards[query.Shard], StoredRows{Shard: query.Shard}
	isMissing := func(spelling string) bool { return shard.Keys[entry.HashKey(shard.ID, []byte(spelling))] == "" }
	var missingKeys []string
	for _, key := range keys {
		if slices.ContainsFunc(ListJourneySpellings(key), isMissing) {
			missingKeys = append(missingKeys, key)
		}
		normalized := epcis.NormalizeIdentifier(key)
		result.Rows, shard.isRead[normalized] = append(result.Rows, shard.rows[normalized]...), true
	}
	if query.PinPosition(shard.Size); missingKeys != nil {
		return result, &MissingHistoryError{query.Shard, missingKeys}
	}
	return result, nil
}

func (l *journeyLog) getRegistry(_ context.Context, shard entry.ShardName) (*client.Registry, verifier.RegistryLog, error) {
	return l.shards[shard].Registry, l.file.Registries[shard.GetCountry()], nil
}

func (l *journeyLog) fetchSplits(_ context.Context, name entry.ShardName, _ client.Query) (countrySplits, error) {
	shard := l.shards[name]
	return newCountrySplits(shard.Size, slices.Concat(shard.Splits, shard.Epochs)), nil
}

func (l *journeyLog) fetchImportEnd(_ context.Context, port entry.ShardName) (*entry.InheritEnd, error) {
	if end := l.shards[port].ImportEnd; end != nil {
		return end, nil
	}
	return nil, entry.Errorf(entry.CodeInvalidProof, "journey is incomplete: port %s lacks import_end", port)
}

func (l *journeyLog) mayHaveOtherSpellings(context.Context, client.Query, Hold) (bool, error) {
	return true, nil
}

func (l *journeyLog) readHistory(_ context.Context, queries map[entry.ShardName]client.Query, key string) iter.Seq2[Event, error] {
	spellings := epcis.ListSpellings(key)
	return func(yield func(Event, error) bool) {
		for name, query := range queries {
			for _, event := range l.shards[name].Events {
				isSelected := event.Position >= query.From && slices.Contains(spellings, l.shards[name].Keys[event.Entry.Events[event.Index].KeyHash])
				if isSelected && !yield(Event{Shard: name, Record: event.GetRecord(), Index: event.Index}, nil) {
					return
				}
			}
		}
	}
}
