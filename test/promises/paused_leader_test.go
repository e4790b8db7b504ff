package promises

import (
	"flag"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/test/promises/recorder"
)

var fullSizeFlag = flag.Bool("full-size", false, "pause the leader 20 times at 40,000 appends a second")

// overlapDuration is how far into its successor's term the old leader resumes.
const overlapDuration = 300 * time.Millisecond

type pauseSize struct{ pauseCount, rate, writerCount, pinnedWriterCount int }

// The load's writers move to the successor. Pinned writers send to the old leader at the same rate,
// so that each of the two leaders is offered the full rate throughout the overlap. The test is not
// parallel, because that load would delay the proxies and the object store that other tests run in this process.
func TestLeaderThatResumesInItsSuccessorsTermForksNothing(t *testing.T) {
	size := pauseSize{pauseCount: 3, rate: 1000, writerCount: 4, pinnedWriterCount: 2}
	if *fullSizeFlag {
		size = pauseSize{pauseCount: 20, rate: 40_000, writerCount: 32, pinnedWriterCount: 16}
	}
	f := startFixture(t, fixtureOptions{})
	f.startLoad(recorder.LoadOptions{
		WriterCount: size.writerCount, Rate: size.rate, KeyCount: size.rate, PayloadBytes: 200, AppendTimeout: harness.Timeout, ConsumeReplicas: true,
	})
	startTime := time.Now()
	for range size.pauseCount {
		pauseLeader(f, size)
	}
	f.load.Stop(f.newContext())
	duration := time.Since(startTime)
	f.recorder.Finish(harness.NewContext(t), nil)
	h := f.recorder.TakeHistory()
	requireNoViolation(t, h, "saved", "delivered")

	// The load's writers are the first of the history.
	isLoadWriter, loadCount := map[uint64]bool{}, 0
	for _, writer := range h[string(mainShard)].Writers[:size.writerCount] {
		isLoadWriter[writer.ID] = true
	}
	for _, a := range h[string(mainShard)].Appends {
		if isLoadWriter[a.Writer] && a.Position != 0 {
			loadCount++
		}
	}
	t.Logf("the writers that follow the leader saved %d entries in %s: %.0f a second", loadCount, duration.Round(time.Millisecond), float64(loadCount)/duration.Seconds())
}

func pauseLeader(f *fixture, size pauseSize) {
	leader, followers := f.findRoles()
	pinnedWriters := make([]*recorder.PinnedWriter, size.pinnedWriterCount)
	group, ctx := errgroup.WithContext(f.newContext())
	for index := range pinnedWriters {
		group.Go(func() (err error) {
			pinnedWriters[index], err = f.shard.ConnectPinnedWriter(ctx, leader.Name)
			return err
		})
	}
	f.requireNoError("connect to the leader", group.Wait())
	for _, pinned := range pinnedWriters {
		pinned.Start(size.rate/size.pinnedWriterCount, 200)
	}
	f.requireNoError("pause", leader.Pause())
	pausedAt := time.Now()
	successor := waitForSuccessor(f, leader, followers[0])
	electionTime := time.Since(pausedAt)
	time.Sleep(overlapDuration)
	pendingCount := 0
	for _, pinned := range pinnedWriters {
		pendingCount += pinned.CountPending()
	}
	f.requireNoError("resume", leader.Resume())
	f.logStep("%s paused, %s led after %s, and %s resumed with %d entries waiting on its connections",
		leader.Name, successor, electionTime.Round(time.Millisecond), leader.Name, pendingCount)
	if pendingCount == 0 {
		f.t.Error("no entry waited for the old leader")
	}
	time.Sleep(overlapDuration) // The pinned writers also send to the old leader while it steps down.
	f.expectAvailability()
	var stops sync.WaitGroup
	for _, pinned := range pinnedWriters {
		stops.Go(func() { pinned.Stop(f.newContext()) })
	}
	stops.Wait()
	f.waitUntilHealthy()
	f.requireNoError("wait for the consumers", f.shard.WaitForConsumers(f.newContext()))
}

// waitForSuccessor returns as soon as follower knows a leader other than leader.
func waitForSuccessor(f *fixture, leader, follower *devcluster.Process) string {
	ctx := f.newContext()
	endpoint, err := f.Client.GetEndpoint(ctx, follower.Country, follower.Name)
	f.requireNoError("connect to a follower", err)
	service := transport.NewAppendClient(endpoint.HTTPClient, endpoint.URL)
	for term := uint64(0); ; {
		response, err := service.GetLeader(ctx, connect.NewRequest(&api.GetLeaderRequest{Shard: string(mainShard), AfterTerm: term, WaitMs: 1000}))
		f.requireNoError("ask for the leader", err)
		if hint := response.Msg.GetLeader(); hint.GetNode() == leader.Name {
			term = hint.GetTerm()
		} else if hint.GetNode() != "" {
			return hint.GetNode()
		}
	}
}
