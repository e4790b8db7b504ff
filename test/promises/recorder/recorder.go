// Package recorder puts a cluster under load through its public interfaces, and records what was
// sent and what came back. It judges nothing: package checker does.
package recorder

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

const pollInterval = 5 * time.Millisecond

// Recorder collects the history of one process. It is safe for concurrent use.
type Recorder struct {
	client *client.Client
	config *client.Config
	logger *slog.Logger
	// viewServices caches the client of each view, by address.
	viewServices sync.Map
	clock        uint64
	startTime    time.Time
	shards       []*Shard
}

// Shard records the operations on one shard.
type Shard struct {
	*Recorder
	Name entry.ShardName
	id   spec.Hash
	// keyPrefix is set for a port that opened during the load.
	keyPrefix string

	mutex    sync.Mutex
	fragment *history.Shard
	// latest is the saved append with the highest position, and samples are random earlier ones.
	latest  savedAppend
	samples [64]savedAppend
	// savedSentAt holds, for each writer of the load, when its latest saved append was sent.
	savedSentAt map[uint64]int64
	// consumedPositions holds the last position that each consumer of the load returned.
	consumedPositions map[uint64]uint64
}

type savedAppend struct {
	writer           *history.Writer
	number, position uint64
}

// New returns a Recorder with a client of its own, for the shards that patterns name. The
// configuration's key needs every permission in them, and a depth of at least 1.
func New(ctx context.Context, config *client.Config, patterns []string, logger *slog.Logger) (*Recorder, error) {
	options, err := client.LoadOptions(config)
	if err != nil {
		return nil, err
	}
	options.Logger = logger
	r := &Recorder{config: config, logger: logger, clock: generateID(), startTime: time.Now()}
	if r.client, err = client.New(options); err != nil {
		return nil, err
	}
	for _, pattern := range patterns {
		if err := r.addShards(ctx, pattern); err != nil {
			r.Close()
			return nil, err
		}
	}
	return r, nil
}

// Close releases the recorder's connections.
func (r *Recorder) Close() { r.client.Close() }

func (r *Recorder) addShards(ctx context.Context, pattern string) error {
	shards, err := r.client.ResolveShards(ctx, pattern)
	if err != nil {
		return err
	}
	for _, name := range shards {
		id, err := r.client.GetShardID(ctx, name)
		if err != nil {
			return err
		}
		r.shards = append(r.shards, &Shard{
			Recorder: r, Name: name, id: id, fragment: &history.Shard{},
			savedSentAt: map[uint64]int64{}, consumedPositions: map[uint64]uint64{},
		})
	}
	return nil
}

func (s *Shard) listViews() []string { return s.config.Countries[s.Name.GetCountry()].Views }

func generateID() uint64 { return rand.Uint64() | 1 }

// ListShards returns the shards in the order given to New.
func (r *Recorder) ListShards() []*Shard { return r.shards }

// GetTime returns the present time on the recorder's clock.
func (r *Recorder) GetTime() int64 {
	return r.startTime.UnixMicro() + time.Since(r.startTime).Microseconds()
}

// TakeHistory returns what was recorded since the previous call.
func (r *Recorder) TakeHistory() history.History {
	fragments := history.History{}
	for _, s := range r.shards {
		s.mutex.Lock()
		fragments[string(s.Name)], s.fragment = s.fragment, &history.Shard{}
		s.mutex.Unlock()
	}
	return fragments
}

// Record calls update with exclusive access to the shard's history.
func (s *Shard) Record(update func(*history.Shard)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(s.fragment)
}

// RecordOutage notes that the shard has had no majority from a result of GetTime until now.
func (s *Shard) RecordOutage(from int64) {
	s.Record(func(h *history.Shard) {
		h.Outages = append(h.Outages, history.Outage{Clock: s.clock, From: from, To: s.GetTime()})
	})
}

// recordFailure notes that an operation which had to succeed did not. It ignores a nil error.
func (s *Shard) recordFailure(operation string, err error) {
	if err != nil {
		failure := history.Failure{Operation: operation, Code: string(entry.GetCode(err)), Message: err.Error()}
		s.Record(func(h *history.Shard) { h.Failures = append(h.Failures, failure) })
	}
}

// recordIntegrityFailure is recordFailure for an operation that faults may interrupt.
func (s *Shard) recordIntegrityFailure(operation string, err error) {
	if entry.GetCode(err).IsIntegrityFailure() {
		s.recordFailure(operation, err)
	}
}

// getLatest returns the saved append with the highest position. Its writer is nil if there is none.
func (s *Shard) getLatest() savedAppend {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.latest
}

// chooseSample returns the latest or an earlier saved append.
func (s *Shard) chooseSample(random *rand.Rand) savedAppend {
	index := random.IntN(2 * len(s.samples))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index < len(s.samples) && s.samples[index].writer != nil {
		return s.samples[index]
	}
	return s.latest
}

// waitForAll returns once isReached holds for every value of progress, which s.mutex guards.
func waitForAll[T any](ctx context.Context, s *Shard, progress map[uint64]T, isReached func(T) bool) error {
	return wait.RetryUntilSuccess(ctx, pollInterval, func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for id, value := range progress {
			if !isReached(value) {
				return fmt.Errorf("number %x is at %v", id, value)
			}
		}
		return nil
	})
}

func convertResult(result client.Result) history.Result {
	converted := history.Result{Code: string(entry.GetCode(result.Err)), Position: result.Receipt.Position, ChainHash: result.Receipt.ChainHash}
	switch result.Outcome {
	case client.Saved:
		converted.Outcome = history.Saved
	case client.Refused:
		converted.Outcome = history.Refused
	case client.Unknown:
		converted.Outcome = history.Unknown
	}
	return converted
}

// GetLatestEvent returns the first event of the saved append with the highest position, which must exist.
func (s *Shard) GetLatestEvent() history.Event {
	latest := s.getLatest()
	return latest.writer.BuildEvents(latest.number)[0]
}
