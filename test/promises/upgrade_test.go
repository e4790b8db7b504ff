package promises

import (
	"bufio"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/test/promises/recorder"
)

// mixedVersionFaults need no proxies, which a cluster of the previous release does not have.
var mixedVersionFaults = []fault{
	{"kill one node", (*campaign).killOneNode},
	{"pause one node", (*campaign).pauseOneNode},
	{"reboot one node", (*campaign).rebootOneNode},
	{"kill a majority", (*campaign).killMajority},
	{"overlap brief faults", (*campaign).overlapBriefFaults},
	{"slow one node", (*campaign).slowOneNode},
	{"wipe a disk", (*campaign).wipeDisk},
	{"restore an old image after a reboot", func(c *campaign) { c.restoreOldImage(true) }},
}

// startPreviousRecorder runs the load with the previous release's client. The result stops it and returns its history.
func (f *fixture) startPreviousRecorder() (stopRecorder func() history.History) {
	path := filepath.Join(f.t.TempDir(), "previous.history")
	command := exec.CommandContext(f.t.Context(), harness.BuildPreviousRelease(f.t, "./test/promises/promisecheck"),
		"record", string(mainShard), string(countryShard), "--config", f.ConfigPath, "--output", path, "--duration", "24h",
		"--rate", strconv.Itoa(*rateFlag), "--checkpoint-interval", "3s", "--compact-interval", "3s")
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output := testutil.Must(command.StdoutPipe())
	f.requireNoError("start the previous recorder", command.Start())
	bufio.NewScanner(output).Scan() // It prints one line once its load runs.
	return func() history.History {
		_ = command.Process.Signal(os.Interrupt) // Wait reports a process that has already failed.
		if err := command.Wait(); err != nil {
			f.t.Fatalf("the previous recorder ended with %v: %s", err, &stderr)
		}
		return decodeHistory(f.t, testutil.Must(os.ReadFile(path)))
	}
}

func (f *fixture) upgradeProcess(process *devcluster.Process) {
	process.Stop()
	process.Command[0] = harness.GetExecutable(f.t)
	f.MustStart(process)
}

func TestPromisesHoldDuringARollingUpgrade(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	f := &fixture{t: t, Cluster: harness.StartPreviousCluster(t, harness.BuildPreviousRelease(t, "./cmd/chainlog"))}
	slices.Reverse(f.Shards) // mainShard must be the first.
	f.openRecorder()
	f.waitUntilHealthy()
	stopPreviousRecorder := f.startPreviousRecorder()
	// These writers show when a shard is available.
	f.startLoad(plainLoad)
	c := newCampaign(f)
	for round, process := range f.Nodes {
		c.injectFault(round, fault{"upgrade a node", func(c *campaign) { c.upgradeProcess(process) }})
		for range *roundsFlag {
			for _, index := range c.random.Perm(len(mixedVersionFaults))[:4] {
				c.injectFault(round, mixedVersionFaults[index])
			}
		}
	}
	for _, process := range f.Views {
		c.injectFault(0, fault{"upgrade a view", func(c *campaign) { c.upgradeProcess(process) }})
	}
	h := stopPreviousRecorder()
	t.Logf("the previous release's client recorded %d appends to %s", len(h[string(mainShard)].Appends), mainShard)
	replaceLoad := func(options recorder.LoadOptions) {
		f.load.Stop(f.newContext())
		h.Merge(f.recorder.TakeHistory())
		f.openRecorder()
		f.startLoad(options)
	}
	replaceLoad(newFullLoad())
	c.injectFault(0, fault{"finalize the upgrade", func(c *campaign) {
		waitForFinalization := c.startCommand("upgrade", "finalize", "nl")
		c.overlapBriefFaults()
		waitForFinalization()
	}})
	replaceLoad(newLevel2Load())
	for _, injected := range slices.Concat(lifecycleFaults[:5], lifecycleFaults[6:]) {
		c.injectFault(0, injected)
	}
	h.Merge(f.finishHistory())
	requireNoViolation(t, h, "saved", "delivered", "view_reads", "compared_digests", "erased_events")
	requireTotalCounts(t, h, lifecycleCounts...)
}
