package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/custody"
)

// A restarted view gets a uniformly chosen key every coldReadInterval, until the load or coldReadDuration ends.
const (
	coldReadInterval = 100 * time.Millisecond
	coldReadDuration = time.Minute
)

// readColdKeys measures the reads of a view that has just begun to serve, in its own process, and checks that they have payloads.
func (r *viewRunner) readColdKeys(ctx context.Context, index int) {
	var reads sync.WaitGroup
	defer reads.Wait()
	start := r.clock.getElapsed()
	for at := start; at < min(start+coldReadDuration, r.plan.Duration) && r.clock.waitUntil(ctx, at) == nil; at += coldReadInterval {
		reads.Go(func() {
			key := string(r.plan.getKey(rand.Uint64N(uint64(r.shard.Keys))))
			shipment, _, err := custody.GetShipment(ctx, r.instances[index].view, r.shard.Name, key, 0)
			latency := r.clock.getElapsed() - at
			if err != nil {
				latency = infinite
			}
			r.updateResult(func() {
				if r.result.ColdReadLatency.addLatency(latency, 1); shipment != nil && shipment.EventCount != 0 && len(shipment.LastPayload) == 0 {
					r.result.Violations.add("a restarted view of %s shows key %s without its last payload", r.shard.Name, key)
				}
			})
		})
	}
}
