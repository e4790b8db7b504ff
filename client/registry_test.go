package client_test

import (
	"bytes"
	"fmt"
	"math"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"google.golang.org/protobuf/proto"
)

func TestShardNamesResolveInEverySpelling(t *testing.T) {
	f := newFixture(t, 3)
	for _, pattern := range []string{"NLRTM", "NL/RTM", "nl/rtm", "NL/*"} {
		shards, err := f.client.ResolveShards(t.Context(), pattern)
		testutil.RequireNoError(t, err)
		requireEqual(t, pattern, fmt.Sprint(shards), "[nl/rtm]")
	}
	_, err := f.client.ResolveShards(t.Context(), "nl/ams")
	testutil.RequireCode(t, err, entry.CodeUnknownShard)
	f.CreateShard("nl")
	fallback, err := f.client.ResolveWriteShard(t.Context(), "nl/ams")
	testutil.RequireNoError(t, err)
	requireEqual(t, "shard of a port without its own", fallback, "nl")
	f.CreateShard("nl/ams")
	shards, err := f.client.ResolveShards(t.Context(), "nl/ams")
	testutil.RequireNoError(t, err)
	requireEqual(t, "new shard", fmt.Sprint(shards), "[nl/ams]")
}

func TestNewGenesisAtTheSameAddressIsRefused(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		recreated := logtest.NewCountry(t, "nl", f.Nodes[2].Target.Address, f.Nodes[1].Target.Address, f.Nodes[0].Target.Address)
		f.SetBehavior(fakecluster.Behavior{Log: recreated.Registry})
		_, err := f.client.GetRegistry(t.Context(), "nl")
		testutil.RequireCode(t, err, entry.CodeInvalidHead)
		_, err = f.newWriter(client.WriterOptions{}).Append(t.Context(), newEvent("secret"))
		testutil.RequireCode(t, err, entry.CodeInvalidHead)

		f.Nodes[1].SetBehavior(fakecluster.Behavior{})
		state, err := f.client.GetCachedRegistry(t.Context(), "nl")
		testutil.RequireNoError(t, err)
		requireEqual(t, "nodes", fmt.Sprint(state.ListNodes()), fmt.Sprint(f.Country.GetRegistry().ListNodes()))
	})
}

func TestAlteredRegistryIsRefused(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		for expected, corrupt := range map[entry.Code]func(*api.ReadResponse){
			entry.CodeChainMismatch: func(r *api.ReadResponse) {
				r.Page.Records = bytes.Replace(r.Page.Records, []byte("nl/rtm"), []byte("nl/ams"), 1)
			},
			entry.CodeInvalidHead: func(r *api.ReadResponse) {
				head := f.Country.Registry.SignHead(f.Country.Registry.GetPosition(), f.Country.NodeSigners[0])
				r.Page.Head = head.Encode()
			},
		} {
			f.SetBehavior(alterResponses(corrupt))
			_, err := f.client.GetCachedRegistry(t.Context(), "nl")
			testutil.RequireCode(t, err, expected)
		}
	})
}

func TestRetiredReplicasCannotSignAfterTheirSetEnds(t *testing.T) {
	f := newFixture(t, 3)
	appendEvents(f.scanner, 4)
	oldHead, lateHead := f.Log.SignHead(4), f.Log.SignHead(6)
	_, err := f.client.VerifyHead(t.Context(), shard, lateHead.Encode(), 0)
	testutil.RequireNoError(t, err)

	f.Country.Configure(entry.AddReplicaSet{Shard: shard, Nodes: []uint16{2, 3}, StartPosition: 4})
	f.Country.Configure(entry.EndReplicaSet{Shard: shard, Index: 0, EndPosition: 4})
	// The forger reports an old registry, so only the background update can reveal the change.
	testutil.WaitUntil(t, "the late head is refused", func() bool {
		_, err := f.client.VerifyHead(t.Context(), shard, lateHead.Encode(), 0)
		return entry.GetCode(err) == entry.CodeInvalidHead
	})
	_, err = f.client.VerifyHead(t.Context(), shard, oldHead.Encode(), 0)
	testutil.RequireNoError(t, err)
}

func TestRegistryLongerThanOnePageLoads(t *testing.T) {
	f := newFixture(t, 1)
	for i := range 70 {
		f.CreateShard(entry.ShardName(fmt.Sprint("nl/p", i)))
	}
	shards, err := f.client.ResolveShards(t.Context(), "nl/*")
	testutil.RequireNoError(t, err)
	requireEqual(t, "shard count", len(shards), 71)
}

func TestClientThatOnlyAppendsChecksTheRegistryInsteadOfPollingIt(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		writer := f.client.NewWriter(shard, client.WriterOptions{})
		defer writer.Close()
		testutil.Must(writer.Append(t.Context(), newEvent("first")))
		// A long poll requests no head.
		var isChecked, isRead atomic.Bool
		f.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
			switch message.(type) {
			case *api.GetHeadResponse:
				isChecked.Store(true)
			case *api.ReadResponse:
				isRead.Store(isChecked.Load())
			}
		}})
		f.CreateShard("nl/ams")
		testutil.Must(writer.Append(t.Context(), newEvent("second")))
		testutil.WaitUntil(t, "the Client has read the registry's new entry after a check", isRead.Load)
	})
}

func TestFirstUseAfterAppendsHasTheCurrentRegistry(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		writer := f.client.NewWriter(shard, client.WriterOptions{})
		defer writer.Close()
		testutil.Must(writer.Append(t.Context(), newEvent("first")))
		f.CreateShard("nl/ams")
		if _, found := testutil.Must(f.client.GetCachedRegistry(t.Context(), "nl")).GetShard("nl/ams"); !found {
			t.Error("GetCachedRegistry lacks shard nl/ams, which was created before its first call")
		}
	})
}

// The shard may have moved, while its former replicas still accept connections.
func TestWriterChecksTheRegistryOnceEveryReplicaHasFailed(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		writer := f.client.NewWriter(shard, client.WriterOptions{})
		defer writer.Close()
		testutil.Must(writer.Append(t.Context(), newEvent("first")))
		var isChecked atomic.Bool
		var failureCount atomic.Int32
		f.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
			switch response := message.(type) {
			case *api.GetHeadResponse:
				isChecked.Store(true)
			case *api.AppendResponse:
				// A result for an unknown id ends the connection. A check can time out, so three rounds may fail.
				if len(response.Results) != 0 && !isChecked.Load() && failureCount.Add(1) <= 3*3 {
					response.Results[0].Id = math.MaxUint32
				}
			}
		}})
		testutil.Must(writer.Append(t.Context(), newEvent("second")))
		requireEqual(t, "whether the registry was checked", isChecked.Load(), true)
	})
}
