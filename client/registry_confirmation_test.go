package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// freezeRegistry makes nodes serve the registry as it is now.
func (f *fixture) freezeRegistry(nodes ...*fakecluster.Node) {
	for _, node := range nodes {
		node.SetBehavior(fakecluster.Behavior{MaxRegistryPosition: f.Country.Registry.GetPosition()})
	}
}

func (f *fixture) newClientWithSeeds(seeds ...*fakecluster.Node) *client.Client {
	options := f.GetClientOptions(f.scanner.Signers[0])
	options.Seeds["nl"] = nil
	for _, seed := range seeds {
		options.Seeds["nl"] = append(options.Seeds["nl"], seed.Target.Address)
	}
	created := testutil.Must(client.New(options))
	f.t.Cleanup(created.Close)
	return created
}

func TestUnconfirmedRegistryDoesNotProveThatAShardIsAbsent(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.CreateShard("nl")
		f.freezeRegistry(f.Nodes...)
		hidden := f.CreateShard("nl/ams")
		testutil.Must(f.client.GetCachedRegistry(t.Context(), "nl"))

		_, err := f.client.ResolveShards(withTimeout(t, shortTimeout), "nl/*")
		testutil.RequireCode(t, err, entry.CodeNoQuorum)
		_, err = f.client.ResolveWriteShard(withTimeout(t, shortTimeout), "nl/ams")
		testutil.RequireCode(t, err, entry.CodeNoQuorum)
		testutil.RequireCode(t, f.client.CheckHeadOrigin(withTimeout(t, shortTimeout), hidden.GetHead()), entry.CodeNoQuorum)

		testutil.Must(f.client.ResolveShardList(t.Context(), "nl,nl/rtm"))
		testutil.Must(f.newWriter(client.WriterOptions{}).Append(t.Context(), newEvent("saved")))
	})
}

func TestClientTakesTheLongestRegistryOfItsSeeds(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		current := f.StartUnregisteredNode("nl-2")
		f.freezeRegistry(f.Nodes[0])
		f.CreateShard("nl/ams")
		// Each client starts with a random seed.
		for range 20 {
			var isRead atomic.Bool
			current.SetBehavior(alterResponses(func(*api.ReadResponse) { isRead.Store(true) }))
			created := f.newClientWithSeeds(f.Nodes[0], current)
			testutil.RequireNoError(t, client.LoadRegistry(t.Context(), created, "nl"))
			// The periodic check follows within 30 s, so without the first one most iterations would fail.
			testutil.RequireNoError(t, wait.PollUntil(withTimeout(t, 10*time.Second), time.Millisecond, isRead.Load))
			created.Close()
		}
	})
}

func TestHeadFileIsJudgedByTheCurrentRegistry(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		staleSeed := f.StartUnregisteredNode("stale")
		f.freezeRegistry(staleSeed, f.Nodes[0], f.Nodes[1], f.Nodes[2])
		node, signer := logtest.NewNode("nl", 4, f.StartUnregisteredNode("nl-4").Target.Address)
		f.Country.Configure(entry.PutNode{Node: node}, entry.AddReplicaSet{Shard: shard, Nodes: []uint16{1, 2, 4}, StartPosition: 1})
		head, path := f.Log.SignHead(2, f.Country.NodeSigners[0], signer), filepath.Join(t.TempDir(), "head")
		testutil.RequireNoError(t, os.WriteFile(path, head.Encode(), 0o600))
		staleClient := f.newClientWithSeeds(staleSeed)
		testutil.Must(staleClient.GetCachedRegistry(t.Context(), "nl"))

		_, err := staleClient.NewConsumer(withTimeout(t, shortTimeout), shard, client.ConsumerOptions{HeadFile: path})
		testutil.RequireCode(t, err, entry.CodeNoQuorum)
		requireEqual(t, "whether the error advises a deletion", strings.Contains(err.Error(), "delete"), false)

		f.SetBehavior(fakecluster.Behavior{})
		consumer, err := staleClient.NewConsumer(t.Context(), shard, client.ConsumerOptions{HeadFile: path})
		testutil.RequireNoError(t, err)
		consumer.Close()
	})
}

func TestClientWithAStaleRegistryReturnsToASeedThatWasDown(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		current := f.StartUnregisteredNode("nl-4")
		current.SetBehavior(fakecluster.Behavior{IsDown: true})
		f.freezeRegistry(f.Nodes[:3]...)
		f.CreateShard("nl/ams")
		staleClient := f.newClientWithSeeds(f.Nodes[0], current)
		testutil.Must(staleClient.GetCachedRegistry(t.Context(), "nl"))

		f.SetBehavior(fakecluster.Behavior{IsDown: true})
		current.SetBehavior(fakecluster.Behavior{})
		testutil.WaitUntil(t, "the Client has the current registry", func() bool {
			return testutil.Must(staleClient.GetCachedRegistry(t.Context(), "nl")).GetPosition() == f.Country.Registry.GetPosition()
		})
	})
}

func TestPendingReadsTurnToTheReplicasOfANewerRegistry(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		f.Log.Admin.AppendEvent("scan", "key", "")
		successor := f.StartUnregisteredNode(f.Nodes[0].Name)
		staleClient := f.newClientWithSeeds(f.Nodes[0], f.StartUnregisteredNode("seed"))
		testutil.Must(staleClient.GetCachedRegistry(t.Context(), "nl"))
		f.Nodes[0].SetBehavior(fakecluster.Behavior{IsDown: true})
		moved := f.Country.GetRegistry().ListNodes()[0]
		moved.Address = successor.Target.Address
		f.Country.Configure(entry.PutNode{Node: moved})

		ctx, failures := withTimeout(t, time.Minute), make(chan error, 1)
		go func() {
			_, err := staleClient.GetRecord(ctx, shard, entry.GenesisPosition)
			failures <- err
		}()
		_, err := staleClient.ListGrants(ctx, shard, f.scanner.Signers[0].GetPublicKey())
		testutil.RequireNoError(t, errors.Join(err, <-failures))
	})
}
