package transport

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// GetStatusInterval returns how often a source sends TailStatus on a tail stream
// of shard, so that a subscriber can tell a quiet shard from a paused source.
// Every client tails the registry, and none of them is delayed by its silence.
func GetStatusInterval(shard entry.ShardName) time.Duration {
	if shard.IsRegistry() {
		return 2 * time.Second
	}
	return 100 * time.Millisecond
}
