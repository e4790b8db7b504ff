package split

import (
	"errors"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestPlannedSplitOfARotatedKeyIsReplaced(t *testing.T) {
	f, successor := startFixture(t, singleNode), entry.GenerateSigner()
	creation, plan := f.planPort(f.Nodes...)
	f.MustRun("", "rotate", "nl", "--new-public-key", successor.GetPublicKey().String())
	f.configureRegistry(creation, plan)
	ctx, operator := harness.NewContext(t), testutil.Must(f.Client.WithKey(successor))
	defer operator.Close()
	testutil.RequireNoError(t, operator.EnsureSplit(ctx, port))
	harness.WaitUntil(t, "the port is open", func() bool {
		shard, err := operator.ResolveWriteShard(ctx, port)
		return err == nil && shard == port
	})
}

func TestNodesSaveAPlannedSplitAfterItsKeyHasUsedEveryStream(t *testing.T) {
	f := startFixture(t, singleNode)
	ctx := harness.NewContext(t)
	creation, plan := f.planPort(f.Nodes...)
	state := testutil.Must(f.Client.GetVerifier(ctx, country))
	grant, _ := state.GetGrant(entry.GenesisPosition)
	var fillers [][]byte
	for stream := range 256 {
		filler := entry.Entry{Kind: entry.KindEvents, Grant: grant.Position, Stream: uint8(stream), Sequence: grant.GetStream(uint8(stream)).LastSequence + 1}
		filler.Sign(state.GetShardID(), f.Client.GetSigner())
		fillers = append(fillers, filler.Encode())
	}
	testutil.RequireNoError(t, f.Client.SubmitNew(ctx, country, fillers...)[len(fillers)-1].Err)
	f.configureRegistry(creation, plan)
	f.waitUntilOpen()
	if result := f.Client.Submit(ctx, country, plan.Entry)[0]; result.Err != nil || result.Receipt.Position != f.getSplitPosition() {
		t.Errorf("the repeated split has the result %+v, expected its receipt", result)
	}
	f.MustRun("", "audit", "nl/*")
}

// waitUntilNodesHaveReachedRegistry returns once each of nodes can tell a new shard from one that it has lost.
func (f *fixture) waitUntilNodesHaveReachedRegistry(nodes ...*devcluster.Process) {
	for _, node := range nodes {
		harness.WaitUntil(f.t, node.Name+" has reached the registry", func() bool {
			ctx := harness.NewContext(f.t)
			endpoint := testutil.Must(f.Client.GetEndpoint(ctx, "nl", node.Name))
			status, err := transport.Call(ctx, transport.NewAdminClient(endpoint.HTTPClient, endpoint.URL).GetStatus, &api.GetStatusRequest{})
			return err == nil && !status.GetIsAwaitingRegistry()
		})
	}
}

func TestWriterKeepsItsCountrysShardWhileANodeOfItsNewPortIsDown(t *testing.T) {
	for name, index := range map[string]int{"founder": 0, "other node": 2} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, devcluster.Options{})
			f.waitUntilNodesHaveReachedRegistry(f.Nodes...)
			creation, plan := f.planPort(f.Nodes...)
			f.Nodes[index].Kill()
			f.configureRegistry(creation, plan)
			f.requireSavedIn(country, f.openWriter(f.Client))
			f.MustRun(harness.FormatEvents("port", 1), "append", string(port))

			// A split would stop the port's writers until the node returns.
			if result := f.Run("", "shard", "create", string(port), "--timeout", "3s"); result.ExitCode == 0 || len(f.listSplitPositions()) > 0 {
				t.Fatalf("shard create has passed or split the country's shard: %s", result)
			}
			harness.WaitUntil(t, "the port's reader gets the country's shard", func() bool {
				shards, err := f.Client.ResolveShardList(harness.NewContext(t), string(port))
				return err == nil && shards[0] == country
			})
			if result := f.Run("", "recover", string(country)); result.ExitCode != 0 || len(f.listSplitPositions()) > 0 {
				t.Fatalf("recover has failed or split the country's shard: %s", result)
			}
			f.MustStart(f.Nodes[index])
			f.waitUntilOpen()
			f.requireSavedIn(port, f.openWriter(f.Client))
		})
	}
}

func TestWriterKeepsItsCountrysShardWhileOneOfItsNewPortsTwoNodesIsDown(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	creation, plan := f.planPort(f.Nodes[:2]...)
	f.Nodes[1].Kill()
	f.configureRegistry(creation, plan)
	testutil.ExpectFailure(t, string(entry.CodeNotReady), f.appendToUnfoundedPort())
}

func TestWriterKeepsItsCountrysShardWhileANodeOfItsNewPortIsDownAndAnotherHasANewDisk(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 5, ReplicaCount: 5})
	f.waitUntilNodesHaveReachedRegistry(f.Nodes...)
	creation, plan := f.planPort(f.Nodes[:3]...)
	emptied := f.Nodes[1]
	f.Nodes[2].Kill()
	testutil.RequireNoError(t, emptied.Wipe())
	f.configureRegistry(creation, plan)
	f.MustStart(emptied)
	f.waitUntilNodesHaveReachedRegistry(emptied)
	testutil.ExpectFailure(t, string(entry.CodeNotReady), f.appendToUnfoundedPort())
}

// appendToUnfoundedPort requires that the country's shard takes events, and returns the refusal of an event for the port.
func (f *fixture) appendToUnfoundedPort() (err error) {
	f.MustRun(harness.FormatEvents("country", 1), "append", string(country))
	// On a busy machine, an attempt can end before any replica has answered.
	harness.WaitUntil(f.t, "the port's writer gets an answer", func() bool {
		result := f.Run(harness.FormatEvents("port", 1), "append", string(port), "--timeout", "3s")
		if err = nil; result.ExitCode != 0 {
			err = errors.New(result.Stdout)
		}
		return err == nil || strings.Contains(result.Stdout, string(entry.CodeNotReady))
	})
	return err
}
