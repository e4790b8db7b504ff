package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// lagTimeout is how long a source may take to deliver a head that another replica already has.
	lagTimeout = 500 * time.Millisecond
	// monitorInterval is the pause between two comparisons with a second source.
	monitorInterval = 500 * time.Millisecond
	// forkCheckInterval is that pause while the source delivers recent records.
	forkCheckInterval = 5 * time.Second
	// headPollTimeout bounds one long poll for a newer head, so an idle shard costs one call in
	// this period.
	headPollTimeout = 5 * time.Second
	// compareTimeout bounds the search for a proof that relates two heads.
	compareTimeout = 2 * time.Second
	// headSaveInterval is the least time between two writes of the head file.
	headSaveInterval = 5 * time.Second
)

// ConflictError stops a Consumer that has seen two majority-signed heads which cannot both be
// current. It wraps an *entry.Error with entry.CodeForkDetected or entry.CodeTruncated.
type ConflictError struct {
	Err *entry.Error
	// Known is a head that the Consumer had verified, and Observed contradicts it.
	Known, Observed proof.Head
	// Fork proves the conflict to anyone. It is nil for a rollback, in which a majority confirmed
	// Observed as its latest head although Known is larger.
	Fork *proof.ForkEvidence
	// EvidenceFile holds both heads. It is empty if it could not be written.
	EvidenceFile string
}

// Error implements error.
func (e *ConflictError) Error() string { return e.Err.Error() }

// Unwrap returns Err.
func (e *ConflictError) Unwrap() error { return e.Err }

// rollbackFile is the evidence of a rollback.
type rollbackFile struct {
	fileHeader
	Shard         entry.ShardName `json:"shard"`
	KnownHead     proof.Head      `json:"known_head"`
	ConfirmedHead proof.Head      `json:"confirmed_head"`
	ObservedAt    time.Time       `json:"observed_at"`
}

// headTracker holds a Consumer's largest verified head, and keeps it in a file.
type headTracker struct {
	mutex  sync.Mutex
	latest proof.Head
	// receivedSize is the size of the largest head that came with a page, or else the start position.
	receivedSize uint64
	// isUnchecked reports that latest is from the file and not yet related to any page.
	isUnchecked bool

	fileMutex sync.Mutex
	savedSize uint64
}

func (t *headTracker) loadHead(path string, route route) error {
	if path == "" {
		return nil
	}
	note, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = fileutil.CreateDirectory(filepath.Dir(path)); err == nil {
			return nil
		}
	}
	if err != nil {
		return entry.Errorf(entry.CodeInvalidConfiguration, "head file: %v", err)
	}
	if t.latest, err = proof.ParseHead(note); err == nil {
		err = route.state.VerifyHead(route.shard, t.latest)
	}
	if err != nil {
		return entry.Errorf(entry.CodeInvalidHead, "head file %s does not hold a signed head of shard %s (%v); if the cluster was recreated on purpose, delete the file",
			path, route.shard, err)
	}
	t.isUnchecked, t.savedSize = true, t.latest.Size
	return nil
}

func (t *headTracker) advance(head proof.Head) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.receivedSize = max(t.receivedSize, head.Size)
	if head.Size > t.latest.Size {
		t.latest = head
	}
}

func (t *headTracker) getLatestHead() proof.Head {
	head, _ := t.getUncheckedHead()
	return head
}

func (t *headTracker) getUncheckedHead() (proof.Head, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.latest, t.isUnchecked
}

func (t *headTracker) markChecked() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isUnchecked = false
}

func (t *headTracker) getReceivedSize() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.receivedSize
}

// saveHead writes the head file if the head has grown. The file only adds a check, so a failure is
// logged and reading continues.
func (c *Consumer) saveHead() {
	c.heads.fileMutex.Lock()
	defer c.heads.fileMutex.Unlock()
	head := c.heads.getLatestHead()
	if c.options.HeadFile == "" || head.Size <= c.heads.savedSize {
		return
	}
	if err := fileutil.WriteFile(c.options.HeadFile, head.Encode(), 0o644); err != nil {
		c.client.cluster.logger.Warn("cannot save the latest head", "shard", c.shard, "error", err)
		return
	}
	c.heads.savedSize = head.Size
}

// monitorHeads compares the Consumer's history with the replicas other than its source.
func (c *Consumer) monitorHeads() {
	var saveTime, compareTime time.Time
	for turn := rand.N(entry.MaxReplicas * entry.MaxReplicas); wait.Sleep(c.ctx, monitorInterval); {
		if time.Since(saveTime) >= headSaveInterval {
			c.saveHead()
			saveTime = time.Now()
		}
		// A source that delivers recent records does not lag, so only the slower fork check is due.
		if time.Since(time.UnixMicro(c.lastTimestamp.Load())).Abs() < monitorInterval && time.Since(compareTime) < forkCheckInterval {
			continue
		}
		if route, err := c.client.cluster.resolveShard(c.ctx, c.shard); err == nil {
			compareTime = time.Now()
			turn++
			c.compareWithReplicas(route.listReplicas(), turn)
		}
	}
}

// observedHead is a verified head and the node that has it.
type observedHead struct {
	proof.Head
	nodeName string
}

// compareWithReplicas checks the head of the replica whose turn it is. If that is the Consumer's
// own, it waits until any of them has the next one, to see whether the source delivers it too.
func (c *Consumer) compareWithReplicas(replicas []node, turn int) {
	sourceName := c.GetSource()
	others := slices.DeleteFunc(slices.Clone(replicas), func(replica node) bool { return replica.Name == sourceName && len(replicas) > 1 })
	observeHead := func(nodes []node, minPosition uint64, timeout time.Duration) (observedHead, error) {
		ctx, cancel := context.WithTimeout(c.ctx, timeout)
		defer cancel()
		return callNodes(ctx, c.client, c.shard, nodes, func(ctx context.Context, endpoint Endpoint) (observedHead, error) {
			head, _, err := c.client.fetchHead(ctx, endpoint, c.shard, minPosition, false)
			return observedHead{head, endpoint.Node.Name}, err
		})
	}
	known := c.heads.getLatestHead()
	observed, err := observeHead([]node{others[turn%len(others)]}, 0, lagTimeout)
	if err == nil && observed.Size == c.heads.getReceivedSize() && (known.Size == 0 || observed.Root == known.Root) {
		c.saveHead()
		observed, err = observeHead(others, observed.Size+1, headPollTimeout)
	}
	if err != nil {
		return
	}
	// On a busy shard the replica is usually just behind, and has passed known by the next call.
	if observed.Size < known.Size {
		if _, err := observeHead(others, known.Size, lagTimeout); err != nil {
			c.detectRollback(known, replicas)
		}
	}
	if known.Size == 0 || c.compareHeads(known, observed.Head) == nil {
		c.checkLag(observed)
	}
}

// lagError ends a stream whose source trails the named replica.
type lagError struct {
	error
	nodeName string
}

// checkLag ends the stream if its source, and not the Consumer's own backlog, keeps it from
// receiving a head as large as observed.
func (c *Consumer) checkLag(observed observedHead) {
	stream := c.stream.Load()
	if stream == nil || c.options.Node != "" || c.heads.getReceivedSize() >= observed.Size {
		return
	}
	startCount, _ := stream.getBackpressure()
	timeout := stream.getLagTimeout()
	if !wait.Sleep(c.ctx, timeout) {
		return
	}
	endCount, isBusy := stream.getBackpressure()
	if size := c.heads.getReceivedSize(); size < observed.Size && endCount == startCount && !isBusy {
		stream.fail(lagError{nodeName: observed.nodeName, error: fmt.Errorf("source %s is at position %d, %s after node %s had position %d",
			stream.source.Name, size, timeout, observed.nodeName, observed.Size)})
	}
}

// compareHeads returns nil if the heads are consistent. If they fork, it stops the Consumer.
func (c *Consumer) compareHeads(known, observed proof.Head) error {
	ctx, cancel := context.WithTimeout(c.ctx, compareTimeout)
	defer cancel()
	evidence, err := c.client.CompareHeads(ctx, c.shard, known, observed)
	if evidence == nil {
		return err
	}
	registryLog, err := c.client.GetRegistryLog(ctx, c.shard.GetCountry())
	if err != nil {
		return err
	}
	conflict := &ConflictError{Known: known, Observed: observed, Fork: evidence, Err: entry.Errorf(entry.CodeForkDetected,
		"majorities of shard %s signed conflicting heads of sizes %d and %d", c.shard, known.Size, observed.Size)}
	c.stopWithEvidence(conflict, verifier.NewForkFile(c.shard, registryLog, *evidence))
	return conflict
}

// detectRollback stops the Consumer if a majority of replicas each confirm a head below known. A
// confirmed head covers all that was committed before the call, so lag cannot explain that.
func (c *Consumer) detectRollback(known proof.Head, replicas []node) {
	ctx, cancel := context.WithTimeout(c.ctx, compareTimeout)
	defer cancel()
	var largest proof.Head
	staleCount := 0
	for _, replica := range replicas {
		replicaCtx, cancel := context.WithTimeout(ctx, compareTimeout/time.Duration(len(replicas)))
		head, isConfirmed, err := c.client.fetchHead(replicaCtx, c.client.endpoints.getEndpoint(replica), c.shard, 0, true)
		cancel()
		if err == nil && head.Size >= known.Size {
			return
		}
		if err == nil && isConfirmed {
			if staleCount++; head.Size >= largest.Size {
				largest = head
			}
		}
	}
	if staleCount > len(replicas)/2 {
		c.stopWithEvidence(&ConflictError{Known: known, Observed: largest, Err: entry.Errorf(entry.CodeTruncated,
			"shard %s was rolled back: a majority confirms a head of size %d after signing one of size %d", c.shard, largest.Size, known.Size),
		}, rollbackFile{fileHeader{fileVersion}, c.shard, known, largest, time.Now().UTC()})
	}
}

// stopWithEvidence writes evidence beside the head file, or else to the temporary directory.
func (c *Consumer) stopWithEvidence(conflict *ConflictError, evidence any) {
	c.conflictOnce.Do(func() {
		directory := os.TempDir()
		if c.options.HeadFile != "" {
			directory = filepath.Dir(c.options.HeadFile)
		}
		path := filepath.Join(directory, fmt.Sprintf("chainlog-%s-%.16s-%.16s.json", conflict.Err.Code, conflict.Known.Root, conflict.Observed.Root))
		if err := writeJSONFile(path, evidence); err != nil {
			conflict.Err.Message += fmt.Sprintf("; the evidence was not saved (%v), and the heads are %q and %q", err, conflict.Known.Encode(), conflict.Observed.Encode())
		} else {
			conflict.EvidenceFile = path
			conflict.Err.Message += "; give the evidence in " + path + " to the country's operator and auditor"
		}
		c.cancel(conflict)
		c.raiseAlarm("", conflict.Err)
	})
}
