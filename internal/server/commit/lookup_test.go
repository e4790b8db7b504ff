package commit

import (
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// fetchingShard is a fakeShard that has the index of the key "old" in the object store.
type fetchingShard struct{ *fakeShard }

func (s fetchingShard) FindLastEvents(keyHashes []entry.KeyHash, from uint64) ([]uint64, uint64, error) {
	if slices.Contains(keyHashes, entry.HashKey(getTestLog().ID, []byte("old"))) {
		return nil, 0, ErrLookupPending
	}
	return s.fakeShard.FindLastEvents(keyHashes, from)
}

func TestPendingLookupDelaysOnlyItsOwnCondition(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		shard, request := startShard(t, NewBudget(64<<20)), &api.AppendRequest{Shard: "nl/rtm"}
		shard.queue.shard = fetchingShard{shard}
		for stream, key := range []string{"new", "old"} {
			e := entry.Entry{Kind: entry.KindEvents, Grant: 1, Stream: uint8(stream), Sequence: 1, Events: []entry.Event{entry.NewEvent("scan", []byte(key), nil)}}
			e.Sign(getTestLog().ID, getTestLog().Admin.Signers[0])
			request.ConditionalEntries = append(request.ConditionalEntries, &api.ConditionalEntry{Entry: e.Encode(), IfLastPosition: new(uint64)})
		}
		pending := shard.startAppend(t, request)
		if streams, results := shard.saveAll(), <-pending; !slices.Equal(streams, []uint8{0}) || countOverloaded(t, results) != 1 {
			t.Errorf("the streams %v were saved with the results %v, expected stream 0 and a retry hint for stream 1", streams, results)
		}
	})
}
