package archive

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const (
	nodeCount     = 3
	segmentHeight = 6
	lastPosition  = 1100
	// maxHealingRoundCount bounds the steps that each node may need after the last fault.
	maxHealingRoundCount = 40
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed")
	seedCount = flag.Uint64("seed-count", 16, "number of seeds")
	isTracing = flag.Bool("print-trace", false, "print faults and changes of the store")
)

// cluster is one run.
type cluster struct {
	model
	t                 *testing.T
	random            *rand.Rand
	bucket            bucket
	nodes             []*node
	step              int
	committedPosition uint64
	isHealing         bool
	replacesDisks     bool
	// counts has what the run exercised.
	counts map[string]int
}

// failf may be called on a task's goroutine, so the run ends only after the step.
func (c *cluster) failf(format string, arguments ...any) {
	c.t.Helper()
	c.t.Errorf("step %d: %s", c.step, fmt.Sprintf(format, arguments...))
}

func (c *cluster) tracef(format string, arguments ...any) {
	if *isTracing {
		fmt.Printf("step %d: %s\n", c.step, fmt.Sprintf(format, arguments...))
	}
}

func (c *cluster) requireNoError(operation string, err error) {
	c.t.Helper()
	if err != nil {
		c.failf("%s: %v", operation, err)
	}
}

func (c *cluster) drawFault(probability float64) bool {
	return !c.isHealing && c.random.Float64() < probability
}

func (c *cluster) listReachable() (processes []*process) {
	for _, n := range c.nodes {
		if n.process != nil && !n.process.isDead.Load() && n.resumeStep <= c.step {
			processes = append(processes, n.process)
		}
	}
	return processes
}

func (c *cluster) findLeader() *process {
	if processes := c.listReachable(); len(processes) > 0 {
		return processes[0]
	}
	return nil
}

func (c *cluster) applyCommitted(p *process) {
	if position := p.GetPosition(); position < c.committedPosition {
		c.requireNoError("append", p.Append(c.log.GetBatch(position+1, c.committedPosition)))
	}
}

// runStep does one piece of work on a random node.
func (c *cluster) runStep() {
	n := c.nodes[c.random.IntN(nodeCount)]
	if n.process != nil && n.process.isDead.Load() {
		c.counts["power losses at a write"]++
		c.stopProcess(n)
	}
	if c.random.IntN(8) == 0 {
		c.committedPosition++
	}
	if c.drawFault(0.008) {
		c.injectFault(n)
	}
	if c.random.IntN(40) == 0 {
		c.bucket.update(func() { c.bucket.fault = noFault })
	}
	if n.resumeStep > c.step {
		return
	}
	if n.process == nil {
		c.startProcess(n)
		return
	}
	switch p, choice := n.process, c.random.IntN(100); {
	case choice < 15:
		c.applyCommitted(p)
	case choice < 19:
		p.requireOnlyStoreError("sync", p.Sync(p.GetPosition(), nil))
	case choice < 21:
		_, err := p.Compact(c.t.Context())
		p.requireOnlyStoreError("compact", err)
	case choice < 25 && p.GetPosition() >= p.GetFirstPosition():
		p.requireOnlyStoreError("read", c.checkRecord(p, p.GetFirstPosition()+c.random.Uint64N(p.GetPosition()-p.GetFirstPosition()+1)))
		p.requireOnlyStoreError("find a key", c.checkKey(p, formatKey(c.random.IntN(keyCount))))
	case choice < 32 && p.GetFirstPosition() > 1:
		if p.advanceBackfill(); p.GetFirstPosition() > 1 && p.GetEvictedPosition() >= p.GetFirstPosition() {
			c.counts["steps with evictions during a backfill"]++
		}
	default:
		p.advanceArchive()
	}
}

func (c *cluster) injectFault(n *node) {
	switch p := n.process; c.random.IntN(9) {
	case 0:
		c.stopProcess(n)
	case 1:
		if p != nil {
			p.remainingWriteCount.Store(1 + c.random.Int64N(40))
		}
	case 2:
		n.resumeStep = c.step + c.random.IntN(800)
	case 3:
		c.bucket.update(func() { c.bucket.fault = storeFault(c.random.IntN(int(storeFaultCount))) })
	case 4:
		c.applyDelayedChanges()
	case 5:
		c.damageObject(n)
	case 6:
		if p != nil {
			p.archiver.RequestListing()
			p.archiver.ExpediteErasure(p.GetPosition())
		}
	default:
		c.skipToCommitted(n)
	}
}

func (c *cluster) applyDelayedChanges() {
	c.bucket.update(func() {
		for _, change := range c.bucket.delayedChanges {
			change()
			c.counts["delayed changes"]++
		}
		c.bucket.delayedChanges = nil
	})
}

// damageObject deletes or alters an object of which n has the segment, and has not yet decided to evict it.
func (c *cluster) damageObject(n *node) {
	if n.process != nil {
		n.process.archiveTask.finish()
	}
	p, names := n.process, c.bucket.listSegmentNames()
	if p == nil || p.isDead.Load() || p.GetFirstPosition() > 1 || len(names) == 0 {
		return
	}
	name := names[c.random.IntN(len(names))]
	parsed, _ := sealed.ParseName(strings.SplitN(name, "/", 3)[2])
	last := parsed.First + 1<<segmentHeight - 1
	if parsed.First <= p.GetEvictedPosition() || last > p.GetSyncedPosition() {
		return
	}
	c.tracef("damage %s, which node %d has", name, p.nodeIndex)
	c.counts["damaged objects"]++
	n.lastCopyPosition = max(n.lastCopyPosition, last)
	c.bucket.update(func() {
		if content := bytes.Clone(c.bucket.objects[name]); c.random.IntN(2) == 0 {
			content[c.random.IntN(len(content))] ^= 1
			c.bucket.objects[name] = content
		} else {
			delete(c.bucket.objects, name)
		}
	})
}

// skipToCommitted starts n from the committed position, with its old records or an empty disk, if another node is complete.
func (c *cluster) skipToCommitted(n *node) {
	isComplete := func(other *node) bool {
		return other.process != nil && !other.process.isDead.Load() && other.process.GetFirstPosition() == 1
	}
	hasCompletePeer := slices.ContainsFunc(c.nodes, func(other *node) bool { return other != n && isComplete(other) })
	if !isComplete(n) || !hasCompletePeer || n.process.GetPosition() == c.committedPosition {
		return
	}
	if c.replacesDisks && c.random.IntN(4) > 0 && n.process.GetEvictedPosition() >= n.lastCopyPosition {
		c.counts["replaced disks"]++
		c.stopProcess(n)
		n.disk, n.lastCopyPosition = vfs.NewCrashableMem(), 0
		c.startProcess(n)
	}
	c.tracef("node %d skips from position %d to %d", n.process.nodeIndex, n.process.GetPosition(), c.committedPosition)
	n.process.requireOnlyStoreError("skip", n.process.StartAt(c.getStart(c.committedPosition), nil))
}

// heal ends the faults, and runs every node until it has nothing left to do.
func (c *cluster) heal() {
	c.isHealing = true
	c.bucket.update(func() { c.bucket.fault = noFault })
	for _, n := range c.nodes {
		if n.resumeStep = 0; n.process != nil && n.process.remainingWriteCount.Swap(0) > 0 || n.process != nil && n.process.isDead.Load() {
			c.stopProcess(n)
		}
		if n.process == nil {
			c.startProcess(n)
		}
		n.process.archiveTask.finish()
		n.process.backfillTask.finish()
	}
	c.applyDelayedChanges()
	var err error
	for round := 0; round < maxHealingRoundCount && (err != nil || round < 3) && !c.t.Failed(); round++ {
		err = nil
		for _, p := range c.listReachable() {
			err = errors.Join(err, c.healProcess(p))
		}
	}
	c.requireNoError("heal", err)
}

// healProcess returns what p has left to do after one round of all its background work.
func (c *cluster) healProcess(p *process) error {
	c.applyCommitted(p)
	err := p.Sync(p.GetPosition(), nil)
	if p.backfillErr = nil; p.GetFirstPosition() > 1 {
		p.advanceBackfill()
		p.backfillTask.finish()
	} else if !p.hasScrubbed {
		_, scrubErr := p.Scrub(c.t.Context(), storage.Range{From: 1, To: lastPosition})
		p.hasScrubbed, err = scrubErr == nil, errors.Join(err, scrubErr)
	}
	_, compactErr := p.Compact(c.t.Context())
	p.archiver.RequestListing()
	p.archiver.ExpediteErasure(p.GetPosition())
	p.advanceArchive()
	p.archiveTask.finish()
	if status := p.archiver.GetStatus(); !p.hasScrubbed || len(status.LostRanges)+len(status.UnknownNames) > 0 || !p.archiver.HasErasedThrough(lastPosition) {
		err = errors.Join(err, fmt.Errorf("a node has positions from %d, has evicted %d, and has status %+v", p.GetFirstPosition(), p.GetEvictedPosition(), status))
	}
	return errors.Join(err, compactErr, p.backfillErr, p.archiveErr)
}

func (c *cluster) checkFinalState() {
	if names := c.bucket.listSegmentNames(); len(names) != lastPosition>>segmentHeight {
		c.failf("the store has the objects %v, expected one for each of %d segments", names, lastPosition>>segmentHeight)
	}
	if slices.ContainsFunc(slices.Collect(maps.Keys(c.bucket.objects)), isMarkerName) {
		c.failf("a deletion marker remains in the store")
	}
	c.checkNothingErasedRemains()
	for _, n := range c.nodes {
		// A restart empties the caches.
		c.stopProcess(n)
		c.startProcess(n)
		for position := uint64(1); position <= lastPosition && !c.t.Failed(); position++ {
			if c.requireNoError("read", c.checkRecord(n.process, position)); c.log.GetVerdict(position).State != nil {
				state, err := n.process.GetCheckpoint(position)
				if err != nil || !bytes.Equal(state, c.log.GetVerdict(position).State) {
					c.failf("the checkpoint at position %d has a wrong state, or error %v", position, err)
				}
			}
		}
		for index := 0; index < keyCount; index += 5 {
			c.requireNoError("find a key", c.checkKey(n.process, formatKey(index)))
		}
	}
}

func runSeed(t *testing.T, seed uint64) map[string]int {
	random := rand.New(rand.NewPCG(seed, 0))
	c := &cluster{model: newModel(t, random), t: t, random: random, bucket: bucket{objects: map[string][]byte{"country/nl": nil}, uploads: map[string]bool{}}, committedPosition: 1, replacesDisks: seed%3 > 0, counts: map[string]int{}}
	for range nodeCount {
		c.nodes = append(c.nodes, &node{disk: vfs.NewCrashableMem(), localHistoryBytes: []int64{1, 1, 40_000, 120_000}[random.IntN(4)]})
	}
	for ; c.committedPosition < lastPosition && !t.Failed(); c.step++ {
		c.runStep()
	}
	for _, finish := range []func(){c.heal, c.checkFinalState} {
		if !t.Failed() {
			finish()
		}
	}
	for _, n := range c.nodes {
		c.stopProcess(n)
	}
	return c.counts
}

func TestRandomFaultsLoseNothingAndEraseEverywhere(t *testing.T) {
	testutil.SkipIfShort(t)
	var mutex sync.Mutex
	totals := map[string]int{}
	t.Run("seeds", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				counts := runSeed(t, seed)
				mutex.Lock()
				defer mutex.Unlock()
				for name, count := range counts {
					totals[name] += count
				}
			})
		}
	})
	t.Log(totals)
	for _, name := range []string{"power losses at a write", "delayed changes", "damaged objects", "replaced disks", "steps with evictions during a backfill"} {
		if totals[name] == 0 && *seedCount >= 16 {
			t.Errorf("the runs had no %s", name)
		}
	}
}
