package storage

import (
	"testing"
	"time"
)

// A Raft step calls IsBackfilling on a peer's reader or the WAL's writer. A backfill holds logMutex through its last syncs.
func TestIsBackfillingDoesNotWaitForTheLogMutex(t *testing.T) {
	var shard ShardStore
	shard.logMutex.Lock()
	for base, expected := range map[uint64]bool{0: false, 5: true} {
		shard.state.Store(&shardState{Log: logState{Base: base}})
		results := make(chan bool, 1)
		go func() { results <- shard.IsBackfilling() }()
		select {
		case actual := <-results:
			if actual != expected {
				t.Errorf("IsBackfilling is %t with base %d, expected %t", actual, base, expected)
			}
		case <-time.After(time.Minute):
			t.Fatal("IsBackfilling waits for logMutex")
		}
	}
}
