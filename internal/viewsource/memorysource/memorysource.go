// Package memorysource implements viewsource.Source over a signed log in memory, for tests.
package memorysource

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Source stands in for the honest replicas of one shard. It is a Source whose key cannot attest.
type Source struct {
	Log *logtest.Log

	mutex sync.Mutex
	// published is closed and replaced by Publish.
	published chan struct{}
	// blobs holds manifests and chunks by hash.
	blobs map[entry.Hash][]byte
}

// NewShard serves log. Call Publish after appending to it.
func NewShard(log *logtest.Log) *Source {
	return &Source{Log: log, published: make(chan struct{}), blobs: map[entry.Hash][]byte{}}
}

// MayHaveUnlistedSpellings implements viewsource.Source. The log admits any spelling of a key.
func (s *Source) MayHaveUnlistedSpellings() bool { return true }

// IsBehind implements viewsource.Source. The log has no queue.
func (s *Source) IsBehind() bool { return false }

// Publish wakes the streams that wait for new records.
func (s *Source) Publish() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.published)
	s.published = make(chan struct{})
}

// Compact stubs the erased events of the log and the erased rows of all snapshots.
func (s *Source) Compact() {
	s.Log.Compact()
	var erasures snapshot.Erasures
	for _, record := range s.findRecords(entry.KindTombstone, 1, s.Log.GetPosition()) {
		erasures.AddTombstone(record.Position, record.Entry.Tombstone)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for hash, data := range s.blobs {
		if stubbed, _, err := snapshot.StubChunk(data, &erasures); err == nil {
			s.blobs[hash] = stubbed
		}
	}
}

// findRecords returns the accepted records of a kind from one position to another, inclusive.
func (s *Source) findRecords(kind entry.Kind, from, to uint64) []client.Record {
	var found []client.Record
	for _, record := range s.Log.ListRecords(from, to) {
		verdict := s.Log.GetVerdict(record.Position)
		if decoded, err := entry.Decode(record.Data); err == nil && verdict.Err == nil && decoded.Kind == kind {
			decoded.ComputeDigest(s.Log.ID)
			found = append(found, client.Record{Record: record, Entry: decoded, Subject: verdict.Subject, Issuers: verdict.Issuers, LacksHoldPermission: verdict.LacksHoldPermission})
		}
	}
	return found
}

// GetShardID implements viewsource.Source.
func (s *Source) GetShardID() entry.Hash { return s.Log.ID }

// GetHeadPosition implements viewsource.Source.
func (s *Source) GetHeadPosition(context.Context) (uint64, error) { return s.Log.GetPosition(), nil }

// GetConfirmedHeadPosition implements viewsource.Source.
func (s *Source) GetConfirmedHeadPosition(ctx context.Context) (uint64, error) {
	return s.GetHeadPosition(ctx)
}

// GetRecords implements viewsource.Source.
func (s *Source) GetRecords(_ context.Context, positions []uint64) ([]entry.Record, error) {
	records := make([]entry.Record, len(positions))
	for index, position := range positions {
		records[index] = s.Log.GetRecord(position)
	}
	return records, nil
}

// GetChainHash implements viewsource.Source.
func (s *Source) GetChainHash(_ context.Context, position uint64) (entry.Hash, error) {
	return s.Log.GetVerdict(position).ChainHash, nil
}

// DeriveSecret implements viewsource.Source. The Source has no key, so the result is no secret.
func (s *Source) DeriveSecret(purpose string) []byte { return []byte(purpose) }

// GetTombstone implements viewsource.Source. Like a proof, it does not show the verdict.
func (s *Source) GetTombstone(_ context.Context, position uint64) (*entry.Tombstone, error) {
	if position <= s.Log.GetPosition() {
		if decoded, err := entry.Decode(s.Log.GetRecord(position).Data); err == nil && decoded.Kind == entry.KindTombstone {
			return decoded.Tombstone, nil
		}
	}
	return nil, entry.Errorf(entry.CodeInvalidStub, "position %d holds no tombstone", position)
}

// ReadHistory implements viewsource.Source.
func (s *Source) ReadHistory(_ context.Context, keyHash entry.KeyHash, from, to uint64, consume func(viewsource.History) error) error {
	return consume(NewHistory(s.ListHistory(keyHash, from, to)))
}

// FindKeyRecords implements viewsource.Source.
func (s *Source) FindKeyRecords(_ context.Context, keys [][]byte, to uint64) iter.Seq2[*client.Record, error] {
	var keyHashes []entry.KeyHash
	for _, key := range keys {
		keyHashes = append(keyHashes, entry.HashKey(s.Log.ID, key))
	}
	return s.newKeySetHistory(keyHashes, 1, to)
}

// ReadHistories implements viewsource.Source.
func (s *Source) ReadHistories(_ context.Context, keyHashes []entry.KeyHash, from, to uint64, consume func(viewsource.History) error) error {
	return consume(s.newKeySetHistory(keyHashes, from, to))
}

func (s *Source) newKeySetHistory(keyHashes []entry.KeyHash, from, to uint64) viewsource.History {
	selector := proof.NewKeySetSelector(keyHashes)
	records := slices.Concat(s.findRecords(entry.KindEvents, from, to), s.findRecords(entry.KindTombstone, from, to))
	records = slices.DeleteFunc(records, func(record client.Record) bool { return !selector.MatchesEntry(record.Entry) })
	slices.SortFunc(records, func(a, b client.Record) int { return cmp.Compare(a.Position, b.Position) })
	return NewHistory(records)
}

// ListHistory returns the records of a viewsource.History.
func (s *Source) ListHistory(keyHash entry.KeyHash, from, to uint64) []client.Record {
	events := slices.DeleteFunc(s.findRecords(entry.KindEvents, from, to), func(record client.Record) bool {
		return !slices.ContainsFunc(record.Entry.Events, func(event entry.Event) bool { return event.KeyHash == keyHash })
	})
	records := slices.Concat(events, s.findRecords(entry.KindTombstone, from, to))
	slices.SortFunc(records, func(a, b client.Record) int { return int(a.Position) - int(b.Position) })
	return records
}

// NewHistory returns a history that yields records.
func NewHistory(records []client.Record) viewsource.History {
	return func(yield func(*client.Record, error) bool) {
		for index := range records {
			if !yield(&records[index], nil) {
				return
			}
		}
	}
}

// OpenStream implements viewsource.Source. The stream verifies every record again.
func (s *Source) OpenStream(_ context.Context, options viewsource.StreamOptions) (viewsource.Stream, error) {
	if options.Start != nil {
		return s.NewStream(options.Start), nil
	} else if options.Checkpoint == 0 {
		return s.NewStream(verifier.New(s.Log.ID)), nil
	}
	state := s.Log.GetVerdict(options.Checkpoint).State
	if entry.ComputeStateHash(state) != options.StateHash {
		return nil, entry.Errorf(entry.CodeInvalidState, "position %d is no checkpoint with state hash %s", options.Checkpoint, options.StateHash)
	}
	start, err := verifier.RestoreAtCheckpoint(s.Log.ID, state, s.Log.GetRecord(options.Checkpoint))
	if err != nil {
		return nil, err
	}
	return s.NewStream(start), nil
}

// NewStream returns a stream of the records after the position of start.
func (s *Source) NewStream(start *verifier.Verifier) viewsource.Stream {
	return &stream{shard: s, verifier: start}
}

type stream struct {
	shard    *Source
	mutex    sync.Mutex
	verifier *verifier.Verifier
	// returnedEvents has the Data of the entries with events that ReadRecords returned last.
	returnedEvents [][]byte
}

func (s *stream) ReadRecords(ctx context.Context) ([]client.Record, error) {
	// A Cluster reuses this memory, so a test must notice a reference to it.
	for _, data := range s.returnedEvents {
		clear(data)
	}
	s.returnedEvents = nil
	log := s.shard.Log
	for {
		s.shard.mutex.Lock()
		published := s.shard.published
		s.shard.mutex.Unlock()
		if next, last := s.verifier.GetPosition()+1, log.GetPosition(); next <= last {
			return s.applyRecords(log.ListRecords(next, last)), nil
		}
		select {
		case <-published:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *stream) applyRecords(records []entry.Record) []client.Record {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records = slices.Clone(records)
	for index := range records {
		records[index].Data = slices.Clone(records[index].Data)
	}
	prepared := verifier.PrepareRecords(s.shard.Log.ID, records)
	verified := make([]client.Record, len(records))
	for index, record := range records {
		verdict := s.verifier.Apply(&prepared[index], record.Timestamp)
		verified[index] = client.Record{Record: record, ChainHash: verdict.ChainHash, Entry: &prepared[index].Entry, Subject: verdict.Subject, Issuers: verdict.Issuers, Rejected: verdict.Err}
		verified[index].LacksHoldPermission = verdict.LacksHoldPermission
		if prepared[index].Entry.Kind == entry.KindEvents {
			s.returnedEvents = append(s.returnedEvents, record.Data)
		}
	}
	return verified
}

func (s *stream) InspectVerifier(inspect func(*verifier.Verifier)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	inspect(s.verifier)
}

func (s *stream) Close() {}
