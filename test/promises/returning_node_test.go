package promises

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// recoverWithoutNode recovers the country from a replica that lacks the latest entries. The returned
// node is down, and has those entries and their signed head.
func (f *fixture) recoverWithoutNode() (lost *devcluster.Process) {
	stale, wiped, lost := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	f.appendEntries(3)
	stale.Kill()
	f.appendEntries(10)
	f.requireNoError("read the replica", f.shard.ReadReplica(f.newContext(), lost.Name))
	lost.Stop()
	f.requireNoError("wipe", wiped.Wipe())
	f.MustStart(stale, wiped)
	harness.WaitUntil(f.t, "the country recovers", func() bool { return f.Run("", "recover", "nl/*", "--lost-node", lost.Name).ExitCode == 0 })
	return lost
}

// openConsumerAtHead returns a consumer of the first node that has returned a new entry, and that entry's position.
func (f *fixture) openConsumerAtHead(logger *slog.Logger) (*client.Consumer, uint64) {
	options := testutil.Must(client.LoadOptions(testutil.Must(client.LoadConfig(f.ConfigPath))))
	options.Logger = logger
	logClient := testutil.Must(client.New(options))
	f.t.Cleanup(logClient.Close)
	position := f.appendEntries(20)
	consumer, err := logClient.NewConsumer(f.newContext(), mainShard, client.ConsumerOptions{Node: f.Nodes[0].Name})
	f.requireNoError("start a consumer", err)
	_, err = f.readUntil(consumer, position)
	f.requireNoError("consume", err)
	return consumer, position
}

// cancelingWriter cancels a context at the first log line about an abandoned head.
type cancelingWriter context.CancelFunc

func (cancel cancelingWriter) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("a head that a recovery abandoned")) {
		cancel()
	}
	return len(data), nil
}

func TestConsumerContinuesWhenALostNodeReturnsWithAnAbandonedHead(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fixtureOptions{hasProxies: true})
	lost := f.recoverWithoutNode()
	ctx, cancel := context.WithCancel(f.newContext())
	defer cancel()
	consumer, _ := f.openConsumerAtHead(slog.New(slog.NewTextHandler(cancelingWriter(cancel), nil)))
	// The node cannot learn of the recovery, so it keeps serving its head.
	f.network.separateNodes(lost.Name, listNames(f.Nodes)...)
	f.MustStart(lost)
	var err error
	for err == nil {
		_, err = consumer.Next(ctx)
	}
	if !errors.Is(ctx.Err(), context.Canceled) {
		t.Fatalf("the consumer returned %v, expected only a warning about the abandoned head", err)
	}
	_, err = f.readUntil(consumer, f.appendEntries(1))
	f.requireNoError("consume after the node's return", err)
}

func TestConsumerStopsAtAForkAfterAnEpoch(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fixtureOptions{hasProxies: true})
	forked := f.recoverWithoutNode()
	f.MustStart(forked)
	f.waitUntilHealthy()
	f.requireNoError("read the rejoined replica", f.shard.ReadReplica(f.newContext(), forked.Name))
	// An image that includes the restart marker rolls a node back unnoticed.
	others, images := excludeNodes(f.Nodes, forked), map[string]string{}
	for _, process := range others {
		process.Kill()
		for _, directory := range []string{process.DataDirectory, process.MarkerDirectory} {
			images[directory] = t.TempDir()
			f.requireNoError("take an image", os.CopyFS(images[directory], os.DirFS(directory)))
		}
	}
	f.MustStart(others...)
	f.appendEntries(10)
	f.requireNoError("read the replica", f.shard.ReadReplica(f.newContext(), forked.Name))
	forked.Stop()
	for _, process := range others {
		process.Kill()
	}
	for directory, image := range images {
		f.requireNoError("restore an image", errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(image))))
	}
	f.MustStart(others...)
	consumer, position := f.openConsumerAtHead(slog.New(slog.DiscardHandler))
	f.network.separateNodes(forked.Name, listNames(f.Nodes)...)
	f.MustStart(forked)
	_, err := f.readUntil(consumer, position+100)
	if conflict, isConflict := errors.AsType[*client.ConflictError](err); !isConflict || conflict.Fork == nil {
		t.Fatalf("the consumer returned %v, expected evidence of a fork", err)
	}
}
