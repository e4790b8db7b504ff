package promises

import (
	"bytes"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// getSegmentHeight returns a height at which the full load seals a segment about every two seconds.
func getSegmentHeight() int {
	if harness.IsRaceEnabled() {
		return 6
	}
	return 8
}

func listObjectStoreFaults() []fault {
	faults := []fault{
		{"the store is slow", func(c *campaign) {
			c.disturbStore(func(request storeRequest) { time.Sleep(maxFaultDuration / 2); request.execute() })
		}},
		{"the store is down", func(c *campaign) {
			c.disturbStore(func(request storeRequest) { request.response.WriteHeader(http.StatusServiceUnavailable) })
		}},
		{"the store loses its responses", func(c *campaign) {
			c.disturbStore(func(request storeRequest) { request.execute(); request.response.Code = http.StatusInternalServerError })
		}},
		{"the store alters reads", func(c *campaign) {
			c.disturbStore(func(request storeRequest) {
				if request.execute(); request.operation == "read" && request.response.Code < http.StatusMultipleChoices {
					flipBit(request.response.Body.Bytes(), request.response.Body.Len()/2)
				}
			})
		}},
		{"the store acknowledges uploads and drops them", func(c *campaign) {
			c.disturbStore(func(request storeRequest) {
				if request.operation != "put" {
					request.execute()
				} else {
					fmt.Fprintf(request.response, "<CompleteMultipartUploadResult><Bucket>%s</Bucket></CompleteMultipartUploadResult>", bucketName)
				}
			})
		}},
		{"the store loses an object", func(c *campaign) { c.damageObject(true) }},
		{"the store corrupts an object", func(c *campaign) { c.damageObject(false) }},
		{"wipe a disk", (*campaign).wipeDisk},
		{"restore an old image after a reboot", func(c *campaign) { c.restoreOldImage(true) }},
		{"move a replica", (*campaign).moveReplica},
		{"reboot a country", (*campaign).rebootCountry},
	}
	// An upload is a list, a put and reads. A rewrite adds a delete, and an eviction is a list and reads.
	for _, operation := range []string{"list", "put", "read", "delete"} {
		for _, isKilled := range []bool{true, false} {
			name := fmt.Sprintf("%s a node during a %s", map[bool]string{true: "kill", false: "pause"}[isKilled], operation)
			faults = append(faults, fault{name, func(c *campaign) { c.interruptRequest(operation, isKilled) }})
		}
	}
	return faults
}

// disturbStore expects receipts while intercept has handled requests of the archivers and readers.
func (c *campaign) disturbStore(intercept func(storeRequest)) {
	var requestCount atomic.Int64
	c.objectStore.setInterceptor(func(request storeRequest) {
		requestCount.Add(1)
		intercept(request)
	})
	defer c.objectStore.setInterceptor(nil)
	time.Sleep(3 * outageDuration)
	harness.WaitUntil(c.t, "the store gets requests", func() bool { return requestCount.Load() >= 10 })
	c.expectAvailability()
}

// interruptRequest kills or pauses the next node that makes operation. The request takes effect at
// once, or after the other nodes have gone on without that node.
func (c *campaign) interruptRequest(operation string, isKilled bool) {
	var isClaimed atomic.Bool
	isDelayed, targets, release, done := c.flipCoin(), make(chan string, 1), make(chan struct{}), make(chan struct{})
	c.objectStore.setInterceptor(func(request storeRequest) {
		if request.operation != operation || isClaimed.Swap(true) {
			request.execute()
			return
		}
		defer close(done)
		if !isDelayed {
			request.execute()
		}
		targets <- request.nodeName
		select {
		case <-release:
		case <-c.t.Context().Done():
		}
		if isDelayed {
			request.execute()
		}
	})
	defer c.objectStore.setInterceptor(nil)
	harness.WaitUntil(c.t, "a node makes a "+operation, isClaimed.Load)
	target := c.GetNode(<-targets)
	if c.logStep("  target %s, delayed %t", target.Name, isDelayed); isKilled {
		target.Kill()
	} else {
		c.requireNoError("pause", target.Pause())
	}
	c.expectAvailability(target)
	time.Sleep(2 * outageDuration)
	close(release)
	if <-done; isKilled {
		c.MustStart(target)
	} else {
		c.requireNoError("resume", target.Resume())
	}
}

func (c *campaign) restartWithWindow(process *devcluster.Process, localHistoryBytes int64) {
	path := process.Command[slices.Index(process.Command, "--config")+1]
	config := testutil.Must(node.LoadConfig(path))
	config.LocalHistoryBytes = localHistoryBytes
	c.requireNoError("write the configuration", fileutil.WriteJSON(path, config, 0o600))
	process.Stop()
	c.MustStart(process)
}

// damageObject damages the objects of a segment that all replicas but one have evicted, and waits for a new one.
func (c *campaign) damageObject(isDeleted bool) {
	holder := c.chooseReplica()
	c.requireNoError("read the whole history", c.shard.ReadReplica(c.newContext(), holder.Name))
	c.restartWithWindow(holder, 1<<30)
	segment := fmt.Sprintf("%016d", (harness.AppendAndGetPosition(c.t, c.Cluster, 1)>>getSegmentHeight()+1)<<getSegmentHeight()+1)
	hasFile := func(process *devcluster.Process, suffix string) bool {
		return len(testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "storage/shards/nl.rtm/*", segment+suffix)))) > 0
	}
	harness.WaitUntil(c.t, "the other replicas have evicted segment "+segment, func() bool {
		return !slices.ContainsFunc(excludeNodes(c.listReplicas(mainShard), holder), func(process *devcluster.Process) bool {
			return hasFile(process, ".records") || !hasFile(process, ".object")
		})
	})
	store := c.objectStore
	damaged := store.listObjects("/" + segment + "/")
	for _, name := range damaged {
		if content := store.readObject(name); isDeleted || content == nil {
			testutil.Must(store.backend.DeleteObject(bucketName, name))
		} else {
			testutil.Must(store.backend.PutObject(bucketName, name, map[string]string{}, bytes.NewReader(flipBit(content, 100)), int64(len(content)), nil))
		}
	}
	harness.WaitUntil(c.t, "segment "+segment+" has only new objects", func() bool {
		names := store.listObjects("/" + segment + "/")
		return len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool { return slices.Contains(damaged, name) })
	})
	c.restartWithWindow(holder, 1)
}

func TestPromisesHoldWhileTheObjectStoreFails(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f := startFixture(t, fixtureOptions{
		Options:    devcluster.Options{Shards: []entry.ShardName{mainShard}, NodeCount: 4, ViewCount: 2},
		hasProxies: true, isInstrumented: true, hasObjectStore: true,
	})
	f.startLoad(newFullLoad())
	runCampaign(f, listObjectStoreFaults())
	requireNoViolation(t, f.finishHistory(), "saved", "delivered", "view_reads", "key_reads", "erased_events", "scanned_markers", "compared_digests")
	f.MustRun("", "audit", string(mainShard))
}
