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
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// lagTimeout is how long a replica may take to show a head that another one already has.
	lagTimeout = 500 * time.Millisecond
	// monitorInterval is the pause between two comparisons with a second source.
	monitorInterval = 500 * time.Millisecond
	// forkCheckInterval is that pause while the source delivers recent records.
	forkCheckInterval = 5 * time.Second
	// headPollTimeout bounds one long poll for another head, so an idle shard costs one call to each
	// other replica in this period.
	headPollTimeout = 55 * time.Second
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
	// known are the head file's head and ConsumerOptions.KnownHead. They do not change after the start.
	known []proof.Head
	// received holds the latest heads that came with pages, and advanced fires for each.
	received headCache
	advanced wait.Event

	// savedSize belongs to the caller of saveHead.
	savedSize uint64
}

func (t *headTracker) loadHead(ctx context.Context, c *cluster, path string, route route) error {
	if path == "" {
		return nil
	}
	note, err := fileutil.ReadFile(path, fileutil.MaxSettingsBytes)
	if errors.Is(err, fs.ErrNotExist) {
		if err = fileutil.CreateDirectory(filepath.Dir(path)); err == nil {
			return nil
		}
	}
	if err != nil {
		return entry.Errorf(entry.CodeInvalidConfiguration, "head file: %v", err)
	}
	head, err := proof.ParseHead(note)
	if err == nil {
		// Replicas that the Client's copy of the registry does not list yet may have signed the head.
		snapshot, registryErr := c.confirmRegistry(ctx, route.shard.GetCountry(), func(state *Registry) bool { return state.VerifyKeptHead(route.shard, head) == nil })
		if registryErr != nil {
			return entry.Errorf(entry.GetCode(registryErr), "head file %s cannot be checked yet: %s", path, entry.AsError(registryErr).Message)
		}
		err = snapshot.state.VerifyKeptHead(route.shard, head)
	}
	if err != nil {
		return entry.Errorf(entry.CodeInvalidHead, "head file %s does not hold a signed head of shard %s (%v); if the cluster was recreated on purpose, delete the file",
			path, route.shard, err)
	}
	t.savedSize = head.Size
	t.addKnownHead(head)
	return nil
}

// addKnownHead must precede the Consumer's goroutines. It ignores the zero head.
func (t *headTracker) addKnownHead(head proof.Head) {
	if head.Size > 0 {
		t.known = append(t.known, head)
	}
	if head.Size > t.latest.Size {
		t.latest = head
	}
}

func (t *headTracker) advance(head proof.Head) {
	t.received.add(head.Size, head.Root)
	defer t.advanced.Fire()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.receivedSize = max(t.receivedSize, head.Size)
	if head.Size > t.latest.Size {
		t.latest = head
	}
}

// waitUntilReceived reports whether head has come with a recent page, or does so within lagTimeout.
func (t *headTracker) waitUntilReceived(ctx context.Context, head proof.Head) bool {
	ctx, cancel := context.WithTimeout(ctx, lagTimeout)
	defer cancel()
	t.advanced.WaitUntil(ctx, func() bool { return t.getReceivedSize() >= head.Size })
	return t.received.contains(head.Size, head.Root)
}

func (t *headTracker) getLatestHead() proof.Head {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.latest
}

func (t *headTracker) getReceivedSize() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.receivedSize
}

// saveHead writes the head file if the head has grown. The file only adds a check, so a failure is
// logged and reading continues.
func (c *Consumer) saveHead() {
	head := c.heads.getLatestHead()
	if c.options.HeadFile == "" || head.Size <= c.heads.savedSize {
		return
	}
	if err := fileutil.WriteOwnFile(c.options.HeadFile, head.Encode(), 0o644); err != nil {
		c.client.cluster.logger.Warn("cannot save the latest head", "shard", c.shard, "error", err)
		return
	}
	c.heads.savedSize = head.Size
}

// saveHeads keeps the head file current until the Consumer stops.
func (c *Consumer) saveHeads() {
	isUnsaved := func() bool { return c.heads.getLatestHead().Size > c.heads.savedSize }
	for c.heads.advanced.WaitUntil(c.ctx, isUnsaved) && wait.Sleep(c.ctx, monitorInterval) {
		c.saveHead()
		wait.Sleep(c.ctx, headSaveInterval-monitorInterval)
	}
}

// monitorHeads compares the Consumer's history with the replicas other than its source.
func (c *Consumer) monitorHeads() {
	if c.options.HeadFile != "" {
		c.goroutines.Go(c.saveHeads)
	}
	var compareTime time.Time
	for turn := rand.N(entry.MaxReplicas * entry.MaxReplicas); wait.Sleep(c.ctx, monitorInterval); {
		// A source that delivers recent records does not lag, so only the slower fork check is due.
		isDelivering := time.Since(time.UnixMicro(c.lastTimestamp.Load())).Abs() < monitorInterval
		if isDelivering && time.Since(compareTime) < forkCheckInterval {
			continue
		}
		if route, err := c.client.cluster.resolveShard(c.ctx, c.shard); err == nil {
			compareTime = time.Now()
			turn++
			c.compareWithReplicas(route.listReplicas(), turn, !isDelivering)
		} else {
			c.detectLostShard(err)
		}
	}
}

// compareWithReplicas checks the head of the replica whose turn it is. A Consumer that isIdle at its
// latest head instead waits until any of them has another one.
func (c *Consumer) compareWithReplicas(replicas []node, turn int, isIdle bool) {
	sourceName := c.GetSource()
	others := slices.DeleteFunc(slices.Clone(replicas), func(replica node) bool { return replica.Name == sourceName && len(replicas) > 1 })
	observeHead := func(nodes []node, minPosition uint64) (proof.Head, error) {
		ctx, cancel := context.WithTimeout(c.ctx, lagTimeout)
		defer cancel()
		return callNodes(ctx, c.client, c.shard, nodes, func(ctx context.Context, endpoint Endpoint) (proof.Head, error) {
			head, _, err := c.client.fetchHead(ctx, endpoint, c.shard, minPosition, false)
			return head, err
		})
	}
	known, receivedSize := c.heads.getLatestHead(), c.heads.getReceivedSize()
	var observed proof.Head
	var err error
	if isIdle && known.Size > 0 && known.Size == receivedSize {
		observed, err = c.waitForOtherHead(others, known, turn)
	} else if observed, err = observeHead([]node{others[turn%len(others)]}, 0); err == nil && known.Size == 0 && observed.Size == receivedSize {
		// The Consumer started at the end of the shard, and has received no head yet.
		observed, err = c.waitForOtherHead(others, observed, turn)
	}
	if err != nil {
		c.detectLostShard(err)
		return
	}
	// On a busy shard the replica is usually just behind, and has passed known by the next call.
	if observed.Size < known.Size {
		if _, err := observeHead(others, known.Size); err != nil {
			c.detectRollback(known, replicas)
		}
	}
	if !c.isAbandonedHead(observed) {
		c.subscriber.ObserveHead(observed.Size)
	}
	// The source usually delivers the same head in a moment, which saves the call for a proof.
	if known.Size > 0 && !c.heads.waitUntilReceived(c.ctx, observed) {
		_ = c.compareHeads(c.heads.getLatestHead(), observed) // Without a proof, the next comparison repeats the check.
	}
	c.checkStart()
}

// checkStart stops the Consumer if no page has arrived, and a majority shows that the shard has lost the
// record after which it started. Until the first page, no head of the Consumer covers that record.
func (c *Consumer) checkStart() {
	if c.start.Position == 0 || c.lastTimestamp.Load() != 0 || c.heads.getLatestHead().Size >= c.start.Position {
		return
	}
	if err := c.client.CheckCursor(c.ctx, c.shard, c.start); entry.GetCode(err) == entry.CodeChainMismatch {
		c.cancel(err)
	}
}

// waitForOtherHead holds a long poll on each of replicas until one has a head that differs from known.
// A smaller head or an error leaves the other polls open for forkCheckInterval, so that one lagging or
// faulty replica hides no newer head. Which of several it returns depends on turn.
func (c *Consumer) waitForOtherHead(replicas []node, known proof.Head, turn int) (proof.Head, error) {
	ctx, cancel := context.WithTimeout(c.ctx, headPollTimeout)
	defer cancel()
	type answer struct {
		head proof.Head
		err  error
	}
	var answers []answer
	err := collectAnswers(ctx, c.client, c.shard, replicas, 1, func(ctx context.Context, endpoint Endpoint) (answer, error) {
		head, _, err := c.client.requestHead(ctx, endpoint, &api.GetHeadRequest{Shard: string(c.shard), KnownRoot: known.Root[:]})
		return answer{head, err}, nil
	}, func(_ string, received answer) bool {
		if received.err == nil && received.head.Size >= known.Size && received.head.Root != known.Root {
			answers = []answer{received}
			return true
		}
		if answers = append(answers, received); len(answers) == 1 {
			time.AfterFunc(forkCheckInterval, cancel)
		}
		return len(answers) == len(replicas)
	}, nil)
	if len(answers) == 0 {
		return proof.Head{}, err
	}
	result := answers[turn%len(answers)]
	return result.head, result.err
}

// compareHeads returns nil if the heads are consistent. If they fork, it stops the Consumer,
// unless a recovery has abandoned observed.
func (c *Consumer) compareHeads(known, observed proof.Head) error {
	ctx, cancel := context.WithTimeout(c.ctx, compareTimeout)
	defer cancel()
	evidence, err := c.client.CompareHeads(ctx, c.shard, known, observed)
	if evidence == nil {
		return err
	}
	if err := c.checkAbandonedHead(known, observed); err != nil {
		return err
	}
	ctx, cancel = context.WithTimeout(c.ctx, compareTimeout)
	defer cancel()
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
