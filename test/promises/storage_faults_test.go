package promises

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

var storageFaults = []fault{
	{"wipe a disk", (*campaign).wipeDisk},
	{"restore an old image with the marker", func(c *campaign) { c.restoreOldImage(false) }},
	{"restore an old image after a reboot", func(c *campaign) { c.restoreOldImage(true) }},
	{"corrupt the write-ahead log", func(c *campaign) { c.damageFile(`\.wal$`, flipBit) }},
	{"truncate the write-ahead log", func(c *campaign) { c.damageFile(`\.wal$`, truncateContent) }},
	{"corrupt a segment", func(c *campaign) { c.damageFile(`nl\.rtm/.*\.(records|table)$`, flipBit) }},
	{"truncate a segment", func(c *campaign) { c.damageFile(`nl\.rtm/.*\.(records|table)$`, truncateContent) }},
	{"damage any file", func(c *campaign) { c.damageFile(``, chooseElement(c, []damageFunc{flipBit, truncateContent})) }},
}

// diskFailures need the instrumented build, whose disk testdata/overlay/internal/server/wal describes.
var diskFailures = []fault{
	{"cut the power of every node", func(c *campaign) { c.cutPower(c.Nodes...) }},
	{"cut the power of one node while another is paused", (*campaign).cutPowerDuringPause},
	{"fail an fsync", (*campaign).failSync},
	{"stall the leader's disk", func(c *campaign) { c.failDisks("stall", c.MustFindLeader(mainShard)) }},
	{"fill one disk", func(c *campaign) { c.failDisks("full", c.chooseReplica()) }},
	{"fill every disk", func(c *campaign) { c.failDisks("full", c.Nodes...) }},
}

// rejoinNodes starts nodes that have lost data, perhaps during another fault, and returns once they
// serve every record again. Only then may another node lose data.
func (c *campaign) rejoinNodes(targets ...*devcluster.Process) {
	c.MustStart(targets...)
	if c.flipCoin() {
		c.injectBriefFault()
	}
	for _, shard := range c.recorder.ListShards() {
		for _, replica := range c.listReplicas(shard.Name) {
			if slices.Contains(targets, replica) {
				c.requireNoError("read the rejoined replica of "+string(shard.Name), shard.ReadReplica(c.newContext(), replica.Name))
			}
		}
	}
}

func (c *campaign) wipeDisk() {
	target := c.chooseReplica()
	c.requireNoError("wipe", target.Wipe())
	c.rejoinNodes(target)
}

// copyDisk returns a directory with a copy of the data of a node that is down.
func (f *fixture) copyDisk(process *devcluster.Process) string {
	image := f.t.TempDir()
	f.requireNoError("copy the disk", os.CopyFS(image, os.DirFS(process.DataDirectory)))
	return image
}

// restoreDisk kills a node and replaces its data by image.
func (f *fixture) restoreDisk(process *devcluster.Process, image string, isRebooted bool) {
	f.requireNoError("wipe", process.Wipe())
	if isRebooted {
		f.requireNoError("reboot", process.SimulateReboot())
	}
	f.requireNoError("restore the disk", os.CopyFS(process.DataDirectory, os.DirFS(image)))
}

// saveImage replaces the image of target, and returns once the shards have saved newer entries.
func (c *campaign) saveImage(target *devcluster.Process) {
	target.Kill()
	c.requireNoError("delete the previous image", os.RemoveAll(c.images[target]))
	c.images[target] = c.copyDisk(target)
	c.MustStart(target)
	c.expectAvailability()
	c.waitUntilHealthy()
	c.sleepUpTo(maxFaultDuration)
}

// restoreOldImage uses an image from this fault or from any earlier one, so the image can predate
// moves, erasures and other Raft IDs.
func (c *campaign) restoreOldImage(isRebooted bool) {
	target := c.chooseReplica()
	if isReplaced := c.flipCoin(); isReplaced || c.images[target] == "" {
		c.saveImage(target)
	}
	c.restoreDisk(target, c.images[target], isRebooted)
	c.rejoinNodes(target)
}

// damageFunc damages content at offset, and returns the result.
type damageFunc func(content []byte, offset int) []byte

func flipBit(content []byte, offset int) []byte {
	content[offset] ^= 1 << (offset % 8)
	return content
}

func truncateContent(content []byte, offset int) []byte { return content[:offset] }

// damageFile damages one file that matches pattern on a killed node, before any preallocated zeros.
func (c *campaign) damageFile(pattern string, damage damageFunc) {
	target, isRebooted, selection := c.chooseReplica(), c.flipCoin(), regexp.MustCompile(pattern)
	if target.Kill(); isRebooted {
		c.requireNoError("reboot", target.SimulateReboot())
	}
	var paths []string
	contents := make(map[string][]byte)
	c.requireNoError("list the files", filepath.WalkDir(target.DataDirectory, func(path string, file fs.DirEntry, err error) error {
		if err == nil && file.Type().IsRegular() && selection.MatchString(path) {
			if contents[path], err = os.ReadFile(path); countUsedBytes(contents[path]) > 0 {
				paths = append(paths, path)
			}
		}
		return err
	}))
	// One value serves both choices, so that later faults do not depend on the files that exist.
	if choice := c.random.Int(); len(paths) > 0 {
		path := paths[choice%len(paths)]
		offset := choice / len(paths) % countUsedBytes(contents[path])
		c.logStep("  %s at offset %d of %d, rebooted %t", path, offset, len(contents[path]), isRebooted)
		c.requireNoError("damage the file", os.WriteFile(path, damage(contents[path], offset), 0o600))
	}
	c.rejoinNodes(target)
}

func countUsedBytes(content []byte) int { return len(bytes.TrimRight(content, "\x00")) }

// setDiskFailure selects the behavior of the nodes' disks. An empty failure repairs them.
func (f *fixture) setDiskFailure(failure string, nodes ...*devcluster.Process) {
	for _, process := range nodes {
		f.requireNoError("set the disk's failure", os.WriteFile(process.DataDirectory+".failure", []byte(failure), 0o600))
	}
}

// cutPower drops the nodes' unsynced writes, or a random part of the sync that is running, and reboots them.
func (c *campaign) cutPower(nodes ...*devcluster.Process) {
	c.setDiskFailure("power-loss", nodes...)
	c.sleepUpTo(maxFaultDuration / 10)
	for _, process := range nodes {
		c.requireNoError("reboot", process.SimulateReboot())
	}
	c.setDiskFailure("", nodes...)
	c.MustStart(nodes...)
}

func (c *campaign) cutPowerDuringPause() {
	paused := c.chooseReplica()
	c.requireNoError("pause", paused.Pause())
	c.expectAvailability(paused)
	c.cutPower(chooseElement(c, excludeNodes(c.Nodes, paused)))
	c.sleepUpTo(maxFaultDuration)
	c.requireNoError("resume", paused.Resume())
}

// failSync expects a node to exit when one sync loses its writes, and then cuts the power of all.
func (c *campaign) failSync() {
	target := c.chooseReplica()
	c.setDiskFailure("sync-error", target)
	harness.WaitUntil(c.t, target.Name+" exits after a failed fsync", func() bool { return target.GetPID() == 0 })
	c.restartAfterReceipts(target)
	c.expectAvailability()
	c.cutPower(c.Nodes...)
}

func (c *campaign) failDisks(failure string, nodes ...*devcluster.Process) {
	c.setDiskFailure(failure, nodes...)
	c.expectAvailability(nodes...)
	c.sleepUpTo(maxFaultDuration)
	c.setDiskFailure("", nodes...)
}
