package witness

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// maxRoundsPerSecond limits the heads, of all shards together, that a node submits to each witness.
const maxRoundsPerSecond = 25

// HeadSource is a replica whose heads a Collector submits. Its dynamic type must be comparable.
type HeadSource interface {
	GetName() entry.ShardName
	// GetHead returns the size and note of the latest majority-signed head, or 0 and nil.
	GetHead() (uint64, []byte)
	ProveConsistency(oldSize, newSize uint64) ([]entry.Hash, error)
	// ConfirmPosition returns a position that covers every entry committed before the call.
	ConfirmPosition(ctx context.Context) (uint64, error)
	// PublishCosignedHead receives a note of GetHead with cosignatures added. Calls do not overlap.
	PublishCosignedHead(size uint64, note []byte)
}

// CollectorOptions configures a Collector.
type CollectorOptions struct {
	// ListShards and ListWitnesses are called once in each Interval.
	ListShards    func() []HeadSource
	ListWitnesses func() []entry.Witness
	// Interval is the mean pause between two submissions for one shard.
	Interval time.Duration
	Logger   *slog.Logger
}

// Result classifies the submissions to a witness.
type Result string

// The values of Result.
const (
	// ResultCosigned means that the last submission was cosigned.
	ResultCosigned Result = "cosigned"
	// ResultUnavailable means that the witness did not answer.
	ResultUnavailable Result = "unavailable"
	// ResultRejected means that the witness does not know the shard or its keys, or signs with another key.
	ResultRejected Result = "rejected"
	// ResultConflict means that the witness holds a head that the shard's history does not extend.
	// Only a later cosignature ends it.
	ResultConflict Result = "conflict"
)

// Status is the state of one shard at one witness.
type Status struct {
	Shard   entry.ShardName
	Witness string
	// Result is empty before the first submission has ended.
	Result Result
	// Err explains any Result but ResultCosigned.
	Err error
	// CosignedSize is the size of the last head that the witness cosigned for this Collector.
	CosignedSize uint64
}

// Collector obtains cosignatures for a node's shards in the background. It only reads heads that
// are already published, so no witness can delay an append. Every replica of a shard runs one.
type Collector struct {
	options CollectorOptions
	limiter *rate.Limiter

	// mutex guards the maps, and the status of each submitter.
	mutex   sync.Mutex
	remotes map[entry.Witness]*remote
	workers map[HeadSource]*worker
}

// NewCollector returns a Collector, which does nothing until Run.
func NewCollector(options CollectorOptions) *Collector {
	return &Collector{
		options: options, limiter: rate.NewLimiter(maxRoundsPerSecond, maxRoundsPerSecond),
		remotes: map[entry.Witness]*remote{}, workers: map[HeadSource]*worker{},
	}
}

// Run collects cosignatures until ctx ends.
func (c *Collector) Run(ctx context.Context) {
	var workers sync.WaitGroup
	ticker := time.NewTicker(c.options.Interval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		witnesses := c.options.ListWitnesses()
		c.updateRemotes(witnesses[:min(len(witnesses), MaxWitnesses)])
		c.updateWorkers(ctx, &workers)
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
	workers.Wait()
	c.updateRemotes(nil)
}

func (c *Collector) updateRemotes(witnesses []entry.Witness) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for witness, existing := range c.remotes {
		if !slices.Contains(witnesses, witness) {
			existing.httpClient.CloseIdleConnections()
			delete(c.remotes, witness)
		}
	}
	for _, witness := range witnesses {
		if c.remotes[witness] == nil {
			c.remotes[witness] = newRemote(witness)
		}
	}
}

// updateWorkers runs one worker for each shard while there is a witness.
func (c *Collector) updateWorkers(ctx context.Context, workers *sync.WaitGroup) {
	shards := c.options.ListShards()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.remotes) == 0 {
		shards = nil
	}
	previous := c.workers
	c.workers = make(map[HeadSource]*worker, len(shards))
	for _, shard := range shards {
		if c.workers[shard] = previous[shard]; c.workers[shard] == nil {
			workerCtx, cancel := context.WithCancel(ctx)
			created := &worker{Collector: c, shard: shard, cancel: cancel, submitters: map[*remote]*submitter{}}
			c.workers[shard] = created
			workers.Go(func() { created.run(workerCtx) })
		}
		delete(previous, shard)
	}
	for _, obsolete := range previous {
		obsolete.cancel()
	}
}

// ListStatuses returns the state of each shard at each witness, ordered by their names.
func (c *Collector) ListStatuses() []Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var statuses []Status
	for _, running := range c.workers {
		for _, existing := range running.submitters {
			statuses = append(statuses, existing.status)
		}
	}
	slices.SortFunc(statuses, func(a, b Status) int { return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Witness, b.Witness)) })
	return statuses
}
