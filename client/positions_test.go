package client_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// runWithEachNodeOmitting calls check with new clients, whose first replica is random, while each
// node in turn leads and omits positions.
func (f *fixture) runWithEachNodeOmitting(positions []uint64, check func(*client.Client)) {
	for _, faulty := range f.Nodes {
		f.SetBehavior(fakecluster.Behavior{})
		f.SetLeader(faulty)
		faulty.SetBehavior(fakecluster.Behavior{OmittedPositions: positions})
		for range 7 {
			check(f.NewClient(f.scanner.Signers[0]))
		}
	}
}

func TestHistoryIsCompleteWhileOneReplicaOmitsEntries(t *testing.T) {
	testutil.SkipIfShort(t)
	f := newFixture(t, 3)
	appendEvents(f.scanner, 3)
	expected := []uint64{3, 4, 5, f.Log.Admin.EraseEvent("container", 4, 0)}
	for _, omitted := range [][]uint64{expected, expected[1:2], expected[3:]} {
		f.runWithEachNodeOmitting(omitted, func(reader *client.Client) {
			history, err := reader.GetHistory(t.Context(), shard, []byte("container"))
			testutil.RequireNoError(t, err)
			requireEqual(t, "positions", listPositions(history), fmt.Sprint(expected))
		})
	}
}

// The first list of positions has the event, and only the second its tombstone.
func TestLongHistoryIsNotReadFromAReplicaThatLacksItsTombstone(t *testing.T) {
	testutil.SkipIfShort(t)
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 1001)
		tombstone := f.Log.Admin.EraseEvent("container", 3, 0)
		stale := f.Log.Fork(tombstone - 1)
		f.Log.Compact()
		// Only the lagging replica sends valid records, and it catches up some time after the others have failed.
		catchUp := sync.OnceFunc(func() {
			time.AfterFunc(200*time.Millisecond, func() { f.Nodes[1].SetBehavior(fakecluster.Behavior{}) })
		})
		f.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
			if response, isRecords := message.(*api.GetRecordsResponse); isRecords {
				response.Records = nil
				catchUp()
			}
		}})
		f.Nodes[1].SetBehavior(fakecluster.Behavior{Log: stale, IsIsolated: true})
		history := testutil.Must(f.client.GetHistory(t.Context(), shard, []byte("container")))
		requireEqual(t, "the erased event's tombstone", history[0].Entry.Events[0].ErasedBy, tombstone)
	})
}

func TestCheckpointsAreFoundWhileOneReplicaOmitsThem(t *testing.T) {
	testutil.SkipIfShort(t)
	f := newFixture(t, 3)
	expected := []uint64{f.Log.AppendCheckpoint(), f.Log.AppendCheckpoint()}
	appendEvents(f.scanner, 1)
	for _, omitted := range [][]uint64{expected, expected[1:]} {
		f.runWithEachNodeOmitting(omitted, func(reader *client.Client) {
			for _, maxPosition := range []uint64{expected[1], expected[1] + 1, 0} {
				latest, err := reader.GetCheckpoint(t.Context(), shard, maxPosition)
				testutil.RequireNoError(t, err)
				requireEqual(t, "latest checkpoint", latest.Position, expected[1])
			}
			checkpoints, err := reader.ListCheckpoints(t.Context(), shard)
			testutil.RequireNoError(t, err)
			requireEqual(t, "positions", listPositions(checkpoints), fmt.Sprint(expected))
		})
	}
}

func TestRevocationCoversAGrantThatTheLeaderOmits(t *testing.T) {
	f := newFixture(t, 3)
	broker := f.Log.AddWriter("broker", entry.PermissionAppend)
	f.Log.AddWriter("broker", entry.PermissionRead)
	f.runWithEachNodeOmitting([]uint64{broker.Grant}, func(reader *client.Client) {
		revocations, err := reader.PlanRevocation(t.Context(), shard, broker.Signers[0].GetPublicKey())
		testutil.RequireNoError(t, err)
		requireEqual(t, "revocation count", len(revocations), 2)
	})
}

func TestHistoryFailsUnlessAMajorityAgrees(t *testing.T) {
	testutil.SkipIfShort(t)
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 2)
		findFirst := func(query client.Query) (uint64, error) {
			options := f.GetClientOptions(f.scanner.Signers[0])
			options.Timeout = 3 * shortTimeout
			reader, err := client.New(options)
			testutil.RequireNoError(t, err)
			defer reader.Close()
			for record, err := range reader.FindRecords(t.Context(), shard, query) {
				return record.Position, err
			}
			return 0, nil
		}
		f.Nodes[0].SetBehavior(fakecluster.Behavior{IsDown: true})
		for _, behavior := range []fakecluster.Behavior{{OmittedPositions: []uint64{3}}, {IsDown: true}} {
			f.Nodes[1].SetBehavior(behavior)
			_, err := findFirst(client.Query{Key: []byte("container"), To: 4})
			testutil.RequireCode(t, err, entry.CodeNoQuorum)
		}
		position, err := findFirst(client.Query{Key: []byte("container"), To: 4, AllowIncomplete: true})
		testutil.RequireNoError(t, err)
		requireEqual(t, "first position with AllowIncomplete", position, 3)
	})
}

func TestReorderedOrEndlessHistoryIsRejected(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		appendEvents(f.scanner, 5)
		list := proof.PositionList{
			ShardID: f.Log.ID, TreeSize: 7, Root: f.Log.GetHead().Root, FirstPosition: 1,
			Selector: proof.Selector{KeyHash: entry.HashKey(f.Log.ID, []byte("container"))},
		}
		alterAndSign := func(alter func(*api.FindPositionsResponse)) fakecluster.Behavior {
			return alterResponses(func(r *api.FindPositionsResponse) {
				alter(r)
				altered := list
				altered.Positions, altered.LastPosition = r.Positions, r.LastPosition
				r.Signature = proof.SignList(&altered, f.Country.NodeSigners[0]).Value
			})
		}
		f.SetBehavior(alterAndSign(func(*api.FindPositionsResponse) {}))
		_, err := f.client.GetHistory(t.Context(), shard, []byte("container"))
		testutil.RequireNoError(t, err)
		for _, behavior := range []fakecluster.Behavior{
			alterAndSign(func(r *api.FindPositionsResponse) { slices.Reverse(r.Positions) }),
			alterAndSign(func(r *api.FindPositionsResponse) { r.Positions[1] = r.Positions[0] }),
			alterAndSign(func(r *api.FindPositionsResponse) { r.Positions[0] = f.scanner.Grant }),
			alterAndSign(func(r *api.FindPositionsResponse) { r.Positions, r.LastPosition = nil, 0 }),
			alterAndSign(func(r *api.FindPositionsResponse) { r.LastPosition++ }),
			alterResponses(func(r *api.FindPositionsResponse) { r.Positions = r.Positions[1:] }),
			alterResponses(func(r *api.GetRecordsResponse) { r.Records = r.Records[1:] }),
			alterResponses(func(r *api.GetRecordsResponse) { slices.Reverse(r.Records) }),
		} {
			f.SetBehavior(behavior)
			_, err := f.client.GetHistory(t.Context(), shard, []byte("container"))
			testutil.RequireCode(t, err, entry.CodeInvalidProof)
		}
	})
}

func TestHistoryIsInOrderWhenResponsesEndEarly(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		var expected []uint64
		for range 60 {
			expected = append(expected, f.scanner.AppendEvent("scan", "container", "payload"))
		}
		f.SetBehavior(alterResponses(func(r *api.GetRecordsResponse) {
			r.Records = r.Records[:min(len(r.Records), 1+int(r.Records[0].Position%5))]
		}))
		history, err := f.client.GetHistory(t.Context(), shard, []byte("container"))
		testutil.RequireNoError(t, err)
		requireEqual(t, "positions", listPositions(history), fmt.Sprint(expected))
	})
}
