package storage

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestUnsyncedCheckpointStatesTakeBoundedMemory(t *testing.T) {
	const stateBytes, stateCount = 4 << 20, 20
	shard := newHistory(t, 1).openShard(t, openTestStore(t, newTestOptions(vfs.NewMem())))
	for position := range uint64(stateCount) {
		state := bytes.Repeat([]byte{byte(position)}, stateBytes)
		if shard.checkpoints.addPending(position+2, state); !bytes.Equal(testutil.Must(shard.checkpoints.read(position+2)), state) {
			t.Fatalf("the state at position %d differs", position+2)
		}
	}
	if count := len(shard.checkpoints.pending); count > stateCount/2 {
		t.Errorf("%d states of %d bytes are in memory, expected at most %d", count, stateBytes, stateCount/2)
	}
}
