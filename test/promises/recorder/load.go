package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

// writersPerKey is the number of writers that share a key, and so compete for its streams.
const writersPerKey = 8

// LoadOptions describe the load on each shard. A zero interval disables its operation.
type LoadOptions struct {
	Seed uint64
	// WriterCount writers together append Rate entries a second, to KeyCount event keys.
	WriterCount, Rate, KeyCount, PayloadBytes int
	// ConditionalRate further entries a second have conditions, and compete for a few of those keys.
	ConditionalRate int
	// AppendTimeout bounds the retries of one entry.
	AppendTimeout time.Duration
	// ConsumeReplicas tails each replica.
	ConsumeReplicas bool
	// ConsumerLifetime is the time after which one more consumer, which chooses its own source and
	// prefers Relays, is replaced by a new one.
	ConsumerLifetime time.Duration
	Relays           []string
	// ReadInterval separates the reads of each view, of heads and of key histories.
	ReadInterval time.Duration
	// The remaining intervals separate tombstones, checkpoints, compactions and rounds of forged entries.
	EraseInterval, CheckpointInterval, CompactInterval, ForgeInterval time.Duration
	// HoldInterval separates legal holds, and OwnReadInterval the reads of a key with read-own. Both need feature level 2.
	HoldInterval, OwnReadInterval time.Duration
}

// Load is a running load.
type Load struct {
	*Recorder
	options LoadOptions
	// operations includes everything that appends. Consumers stop later, so that they can catch up.
	operations, consumers taskGroup
	// revokedKeys holds the keys that are revoked in each country.
	revokedKeys map[string][]spec.PublicKey
}

type taskGroup struct {
	sync.WaitGroup
	ctx    context.Context
	cancel context.CancelFunc
}

func (g *taskGroup) stopTasks() {
	g.cancel()
	g.Wait()
}

// repeatTask calls task every interval, unless that is 0.
func (g *taskGroup) repeatTask(interval time.Duration, task func(context.Context)) {
	if interval > 0 {
		g.Go(func() {
			for wait.Sleep(g.ctx, interval) {
				task(g.ctx)
			}
		})
	}
}

// StartLoad starts the load on every shard. ctx bounds only the start.
func (r *Recorder) StartLoad(ctx context.Context, options LoadOptions) (*Load, error) {
	l := &Load{Recorder: r, options: options, revokedKeys: map[string][]spec.PublicKey{}}
	l.operations.ctx, l.operations.cancel = context.WithCancel(context.Background())
	l.consumers.ctx, l.consumers.cancel = context.WithCancel(context.Background())
	var group errgroup.Group
	for index, s := range r.shards {
		group.Go(func() error { return l.startShard(ctx, s, options.Seed+uint64(index)<<32) })
	}
	if err := group.Wait(); err != nil {
		l.Abort()
		return nil, err
	}
	return l, nil
}

func (l *Load) startShard(ctx context.Context, s *Shard, seed uint64) error {
	options := l.options
	head, err := s.waitForConfirmedHead(ctx)
	if err != nil {
		return err
	}
	var keyClient *client.Client
	for index := range options.WriterCount {
		if index%writersPerKey == 0 {
			if keyClient, _, err = s.grantNewKey(ctx); err != nil {
				return err
			}
		}
		writer := s.newWriter(keyClient, options)
		l.operations.Go(func() { writer.appendAtRate(l.operations.ctx, float64(options.Rate)/float64(options.WriterCount)) })
	}
	if options.ConditionalRate > 0 {
		if err := l.startConditionalWriters(ctx, s); err != nil {
			return err
		}
	}
	if options.OwnReadInterval > 0 {
		if err := l.startBroker(ctx, s, seed); err != nil {
			return err
		}
	}
	if options.ConsumeReplicas {
		l.consumers.Go(func() { s.consumeReplicas(l.consumers.ctx, head.Size) })
	}
	newRandom := func(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, stream)) }
	consumerRandom, eraseRandom, readRandom := newRandom(0), newRandom(1), newRandom(2)
	if options.ConsumerLifetime > 0 {
		l.consumers.repeatTask(pollInterval, func(ctx context.Context) { s.consumeBriefly(ctx, options, consumerRandom) })
	}
	for index, address := range s.listViews() {
		viewRandom := newRandom(uint64(3 + index))
		l.operations.repeatTask(options.ReadInterval, func(ctx context.Context) { s.readView(ctx, address, viewRandom) })
	}
	l.operations.repeatTask(options.ReadInterval, s.readHead)
	l.operations.repeatTask(options.ReadInterval, func(ctx context.Context) { s.readKey(ctx, readRandom) })
	l.operations.repeatTask(options.EraseInterval, func(ctx context.Context) { s.eraseSample(ctx, eraseRandom) })
	l.operations.repeatTask(options.CheckpointInterval, s.requestCheckpoint)
	l.operations.repeatTask(options.CompactInterval, s.requestCompaction)
	l.operations.repeatTask(options.ForgeInterval, s.submitForgeries)
	l.operations.repeatTask(options.HoldInterval, s.replaceLegalHold)
	return nil
}

// WaitForReceipts returns once each writer of the load has saved an entry that it sent after the call.
func (s *Shard) WaitForReceipts(ctx context.Context) error {
	startTime := s.GetTime()
	if err := waitForAll(ctx, s, s.savedSentAt, func(sentAt int64) bool { return sentAt > startTime }); err != nil {
		return fmt.Errorf("a writer of %s has saved nothing that it sent after time %d: %w; results since then: %v", s.Name, startTime, err, s.countStalledResults(startTime))
	}
	return nil
}

// countStalledResults counts the results after startTime of the writers that have saved nothing sent since then.
// It tells a writer that gets no answer from one that works off a backlog, or whose conditions all fail.
func (s *Shard) countStalledResults(startTime int64) map[string]int {
	counts := map[string]int{}
	s.Record(func(h *history.Shard) {
		for _, finished := range h.Appends {
			if sentAt, isLoadWriter := s.savedSentAt[finished.Writer]; isLoadWriter && sentAt <= startTime && finished.DoneAt > startTime {
				counts[fmt.Sprintf("%x/%v/%s", finished.Writer, finished.Outcome, finished.Code)]++
			}
		}
	})
	return counts
}

// WaitForConsumers returns once each consumer of the load has every entry acknowledged before the call.
func (s *Shard) WaitForConsumers(ctx context.Context) error {
	head, err := s.waitForConfirmedHead(ctx)
	if err != nil {
		return err
	}
	if err := waitForAll(ctx, s, s.consumedPositions, func(position uint64) bool { return position >= head.Size }); err != nil {
		return fmt.Errorf("a consumer of %s has not reached position %d: %w", s.Name, head.Size, err)
	}
	return nil
}

// Stop ends the load once the faults have ended. It records a failure unless every writer saves
// again, and every consumer then catches up, before ctx ends.
func (l *Load) Stop(ctx context.Context) {
	l.forEachShard(func(s *Shard) { s.recordFailure("append after the last fault", s.WaitForReceipts(ctx)) })
	l.operations.stopTasks()
	l.forEachShard(func(s *Shard) { s.recordFailure("consume after the last fault", s.WaitForConsumers(ctx)) })
	l.consumers.stopTasks()
}

// Abort ends the load without expecting any progress. It may follow Stop.
func (l *Load) Abort() {
	l.operations.stopTasks()
	l.consumers.stopTasks()
}

func (r *Recorder) forEachShard(visit func(*Shard)) {
	var group sync.WaitGroup
	for _, s := range r.shards {
		group.Go(func() { visit(s) })
	}
	group.Wait()
}
