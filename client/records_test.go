package client_test

import (
	"bytes"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func alterResponses[T proto.Message](alter func(T)) fakecluster.Behavior {
	return fakecluster.Behavior{AlterMessage: func(message proto.Message) {
		if response, ok := message.(T); ok {
			alter(response)
		}
	}}
}

func listPositions(records []client.Record) string {
	var positions []uint64
	for _, record := range records {
		positions = append(positions, record.Position)
	}
	return fmt.Sprint(positions)
}

func TestHistoryHasTheKeysEventsAndTombstones(t *testing.T) {
	f := newFixture(t, 3)
	var expected []uint64
	for range 7 {
		expected = append(expected, f.scanner.AppendEvent("scan", "container", "payload"))
		f.scanner.AppendEvent("scan", "other", "payload")
	}
	tombstone := f.Log.Admin.EraseEvent("container", expected[1], 0)
	f.Log.Compact()
	history, err := f.client.GetHistory(t.Context(), shard, []byte("container"))
	testutil.RequireNoError(t, err)
	requireEqual(t, "positions", listPositions(history), fmt.Sprint(append(expected, tombstone)))
	requireEqual(t, "cited tombstone", history[1].Entry.Events[0].ErasedBy, tombstone)
	requireEqual(t, "chain hash", history[2].ChainHash, f.Log.GetChainHash(expected[2]))
}

func TestHistoryIsCompleteAndInOrderAsItsDensityChanges(t *testing.T) {
	f := newFixture(t, 3)
	var expected []uint64
	for _, gap := range []int{0, 9, 0, 2, 30, 1} {
		for range 10 {
			expected = append(expected, f.scanner.AppendEvent("scan", "container", "payload"))
			for range gap {
				f.scanner.AppendEvent("scan", "other", "payload")
			}
		}
	}
	history, err := f.client.GetHistory(t.Context(), shard, []byte("container"))
	testutil.RequireNoError(t, err)
	requireEqual(t, "positions", listPositions(history), fmt.Sprint(expected))
}

func TestEveryCorruptedElementOfAProvedRecordIsRejected(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 20)
		const position = 6
		otherShard := f.CreateShard("nl/ams").GetHead()
		corruptions := []func(*api.GetRecordsResponse){
			func(r *api.GetRecordsResponse) { r.Records[0].Position++ },
			func(r *api.GetRecordsResponse) { r.Records[0].Timestamp++ },
			func(r *api.GetRecordsResponse) { r.Records[0].PreviousChainHash[0] ^= 1 },
			func(r *api.GetRecordsResponse) { r.Records[0].PreviousChainHash = nil },
			func(r *api.GetRecordsResponse) { r.Records[0].Entry[len(r.Records[0].Entry)-1] ^= 1 },
			func(r *api.GetRecordsResponse) {
				r.Records[0].Entry = bytes.Replace(r.Records[0].Entry, []byte("payload"), []byte("altered"), 1)
			},
			func(r *api.GetRecordsResponse) {
				r.Records[0].Entry, _ = entry.EraseEvents(f.Log.ID, r.Records[0].Entry, func(int, entry.KeyHash) uint64 { return 1 << 60 })
			},
			func(r *api.GetRecordsResponse) { r.Records[0].InclusionProof = r.Records[0].InclusionProof[1:] },
			func(r *api.GetRecordsResponse) { r.Records = append(r.Records, r.Records[0]) },
			func(r *api.GetRecordsResponse) { r.Records = nil },
			func(r *api.GetRecordsResponse) { r.Head = otherShard.Encode() },
		}
		for i := range f.Log.ProveRecord(position, f.Log.GetPosition()).InclusionPath {
			corruptions = append(corruptions, func(r *api.GetRecordsResponse) { r.Records[0].InclusionProof[i][0] ^= 1 })
		}
		for i, corrupt := range corruptions {
			f.SetBehavior(alterResponses(corrupt))
			if _, err := f.client.GetRecord(t.Context(), shard, position); !entry.GetCode(err).IsIntegrityFailure() {
				t.Fatalf("corruption %d gave error %v, expected an integrity failure", i, err)
			}
			f.Nodes[i%3].SetBehavior(fakecluster.Behavior{})
			record, err := f.client.GetRecord(t.Context(), shard, position)
			testutil.RequireNoError(t, err)
			requireEqual(t, "data", string(record.Data), string(f.Log.GetRecord(position).Data))
		}
	})
}

func TestCheckpointStateIsVerified(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		_, err := f.client.GetCheckpoint(t.Context(), shard, 0)
		testutil.RequireCode(t, err, entry.CodeNotFound)
		first := f.Log.AppendCheckpoint()
		appendEvents(f.scanner, 2)
		second := f.Log.AppendCheckpoint()
		appendEvents(f.scanner, 2)

		checkpoints, err := f.client.ListCheckpoints(t.Context(), shard)
		testutil.RequireNoError(t, err)
		requireEqual(t, "positions", listPositions(checkpoints), fmt.Sprint([]uint64{first, second}))
		checkpoint, err := f.client.GetCheckpoint(t.Context(), shard, second-1)
		testutil.RequireNoError(t, err)
		consumer, _ := f.newConsumer(client.ConsumerOptions{Start: checkpoint.Verifier})
		requireRecords(t, consumer, f.Log, first+1)
		state, err := f.client.GetVerifier(t.Context(), shard)
		testutil.RequireNoError(t, err)
		requireEqual(t, "state", string(state.EncodeState()), string(f.Log.CopyVerifier().EncodeState()))

		for _, corrupt := range []func(*api.GetCheckpointResponse){
			func(r *api.GetCheckpointResponse) { r.State = f.Log.GetVerdict(first).State },
			func(r *api.GetCheckpointResponse) {
				r.State = bytes.Replace(r.State, []byte("scanner"), []byte("forgery"), 1)
			},
		} {
			f.SetBehavior(alterResponses(corrupt))
			_, err = f.client.GetCheckpoint(t.Context(), shard, 0)
			testutil.RequireCode(t, err, entry.CodeInvalidState)
		}
	})
}

func TestHeadIsConfirmedOnlyWithAMajority(t *testing.T) {
	testutil.SkipIfShort(t)
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 5)
		f.Nodes[0].SetBehavior(fakecluster.Behavior{IsIsolated: true, MaxPosition: 3})
		head, isConfirmed, err := f.client.GetHead(t.Context(), shard, 0)
		testutil.RequireNoError(t, err)
		requireEqual(t, "size and confirmation", fmt.Sprint(head.Size, isConfirmed), "7 true")

		f.Nodes[1].SetBehavior(fakecluster.Behavior{IsPaused: true})
		head, isConfirmed, err = f.client.GetHead(t.Context(), shard, 0)
		testutil.RequireNoError(t, err)
		requireEqual(t, "size and confirmation", fmt.Sprint(head.Size, isConfirmed), "7 false")

		f.Nodes[2].SetBehavior(fakecluster.Behavior{IsDown: true})
		head, isConfirmed, err = f.client.GetHead(t.Context(), shard, 0)
		testutil.RequireNoError(t, err)
		requireEqual(t, "size and confirmation", fmt.Sprint(head.Size, isConfirmed), "3 false")
		_, _, err = f.client.GetHead(withTimeout(t, shortTimeout), shard, 4)
		requireEqual(t, "outcome of an unreachable position", entry.GetCode(err) == entry.CodePositionNotReached || entry.GetCode(err) == entry.CodeUnavailable, true)
	})
}

func TestPausedReplicaDoesNotPreventTheConfirmationOfAHead(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 5)
		for _, paused := range f.Nodes {
			paused.SetBehavior(fakecluster.Behavior{IsPaused: true})
			head, err := f.client.GetConfirmedHead(t.Context(), shard, 0)
			testutil.RequireNoError(t, err)
			requireEqual(t, "size of the confirmed head", head.Size, 7)
			paused.SetBehavior(fakecluster.Behavior{})
		}
	})
}

func TestReplicaThatConfirmsAnOldHeadIsOutvoted(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 5)
		for _, liar := range f.Nodes {
			liar.SetBehavior(fakecluster.Behavior{MaxPosition: 3, AlterMessage: func(message proto.Message) {
				if response, isHead := message.(*api.GetHeadResponse); isHead {
					response.Confirmed = true
				}
			}})
			head, err := f.client.GetConfirmedHead(t.Context(), shard, 0)
			testutil.RequireNoError(t, err)
			requireEqual(t, "size of the confirmed head", head.Size, 7)
			liar.SetBehavior(fakecluster.Behavior{})
		}
	})
}
