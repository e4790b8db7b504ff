package client_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestClientThatOnlyAppendsFindsANodeThatMovedBetweenTwoChecks(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		writer := f.client.NewWriter(shard, client.WriterOptions{})
		defer writer.Close()
		testutil.Must(writer.Append(t.Context(), newEvent("first")))

		// A periodic check, whose time is random, sees the registry as before the move. A long poll requests no head.
		oldHead := f.Country.Registry.SignHead(f.Country.Registry.GetPosition())
		behavior := fakecluster.Behavior{AlterMessage: func(message proto.Message) {
			if response, isHead := message.(*api.GetHeadResponse); isHead {
				response.Head = oldHead.Encode()
			}
		}}
		f.SetBehavior(behavior)
		moved := f.Country.GetRegistry().ListNodes()[0]
		moved.Address = f.StartUnregisteredNode(moved.Name).Target.Address
		f.Country.Configure(entry.PutNode{Node: moved})
		// Both addresses serve for this long, which suffices for a long poll.
		time.Sleep(time.Second)
		behavior.IsDown = true
		f.SetBehavior(behavior)

		laterWriter := f.client.NewWriter(shard, client.WriterOptions{Timeout: 3 * time.Second})
		defer laterWriter.Close()
		_, err := laterWriter.Append(t.Context(), newEvent("second"))
		if code := entry.GetCode(err); code == entry.CodeUnavailable || code == entry.CodeTimeout {
			err = fmt.Errorf("the Client reached no node: %w", err)
		}
		testutil.ExpectFailure(t, "the Client reached no node", err)
	})
}

func TestClientThatOnlyAppendsUpdatesALongRegistryOverASlowLink(t *testing.T) {
	for name, addedCount := range map[string]int{"short": 0, "long": 150} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
				writer := f.client.NewWriter(shard, client.WriterOptions{})
				defer writer.Close()
				testutil.Must(writer.Append(t.Context(), newEvent("first")))
				f.Nodes[0].LimitLink(5_000)
				for range addedCount {
					f.Country.Configure(entry.SetNetworks{})
				}
				moved := f.Country.GetRegistry().ListNodes()[0]
				moved.Address = f.StartUnregisteredNode(moved.Name).Target.Address
				f.Country.Configure(entry.PutNode{Node: moved})
				// Both addresses serve for about 6 periodic checks.
				time.Sleep(3 * time.Minute)
				f.Nodes[0].SetBehavior(fakecluster.Behavior{IsDown: true})

				laterWriter := f.client.NewWriter(shard, client.WriterOptions{})
				defer laterWriter.Close()
				_, err := laterWriter.Append(t.Context(), newEvent("second"))
				testutil.RequireNoError(t, err)
			})
		})
	}
}
