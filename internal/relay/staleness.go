package relay

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/staleness"
)

// trackStaleness counts from now, because a relay starts without content and admits only the readers
// whom a confirmed replica approves.
func (c *readerCheck) trackStaleness(monitor *staleness.Monitor) {
	c.staleness = monitor.TrackShard(c.shard, time.Now(), c.judgedPosition.Load)
	// After a deploy, relays that are far behind must still pass pages to each other.
	c.staleness.RequireOnlyRestrictions()
}

// GetStalenessMonitor returns the Monitor that Serve runs. A view shares its relay's.
func (r *Relay) GetStalenessMonitor() *staleness.Monitor { return r.staleness }

// CheckStaleness fails if the relay is too stale to serve one of its shards.
func (r *Relay) CheckStaleness() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, shard := range r.shards {
		if err := shard.readers.staleness.CheckServing(); err != nil {
			return err
		}
	}
	return nil
}
