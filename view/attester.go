package view

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowstore"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// comparedCheckpointCount is the number of latest checkpoints whose attestations an attester compares.
const comparedCheckpointCount = 8

// attester publishes the snapshots of one start of a shard, beside the tail. A nil *attester does nothing.
type attester struct {
	shard  *shardView
	stream viewsource.Stream
	// firstCheckpoint was the latest one at the start. Earlier ones are not worth a snapshot.
	firstCheckpoint uint64
	// isFromGenesis is set if the view found no state to start from. firstCheckpoint is then always due.
	isFromGenesis bool
	// lastCheckpoint is the latest one that the table has applied. It belongs to the shard's goroutine.
	lastCheckpoint logPoint
	// builder belongs to the publishing goroutine.
	builder snapshotBuilder
	// removedKeys is nil without Definition.TracksRemovedKeys.
	removedKeys *removedKeysPublisher
	// wasPreempted is set, by that goroutine, from a preemption until the next snapshot ends. So readers cannot prevent all snapshots.
	wasPreempted bool
	// firstAttestations maps recent checkpoints to the first attestation of this view
	// version, or to nil after an alarm. It belongs to the shard's goroutine.
	firstAttestations map[uint64]*entry.Attest
	// superseded is pendingSnapshot.superseded of the captures since the last one without rebuilds, and
	// supersede ends it. They belong to the shard's goroutine.
	superseded context.Context
	supersede  context.CancelFunc
	// untilNextRequest is that of the captures since the last requested checkpoint, and
	// signalRequest ends it. They belong to the shard's goroutine.
	untilNextRequest context.Context
	signalRequest    context.CancelFunc

	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup
	// queued is signaled when queue grows.
	queued wait.Signal
	mutex  sync.Mutex
	queue  []*pendingSnapshot
}

// startAttester is called before the table applies the first record of stream. head is a current position.
func startAttester(ctx context.Context, shard *shardView, stream viewsource.Stream, head uint64) (*attester, error) {
	position := shard.table.position
	checkpoints, err := shard.source.FindRecords(ctx, entry.KindCheckpoint, position-min(position, maxCheckpointDistance)+1, head)
	if err != nil {
		return nil, err
	}
	a := &attester{shard: shard, stream: stream, isFromGenesis: position == 0, firstAttestations: map[uint64]*entry.Attest{}, queued: wait.NewSignal()}
	for _, record := range checkpoints {
		if record.Position <= position {
			a.lastCheckpoint = logPoint{record.Position, record.Timestamp}
		} else {
			a.firstCheckpoint = record.Position
		}
	}
	a.removedKeys = newRemovedKeysPublisher(shard)
	a.ctx, a.cancel = context.WithCancel(ctx)
	a.superseded, a.supersede = context.WithCancel(a.ctx)
	a.untilNextRequest, a.signalRequest = context.WithCancel(a.ctx)
	return a, nil
}

// allowPublishing is called once the state that the view started from is verified.
func (a *attester) allowPublishing() {
	if a != nil {
		a.group.Go(a.publishQueued)
		a.group.Go(func() { a.removedKeys.publishQueued(a.ctx) })
	}
}

func (a *attester) stopAttester() {
	a.cancel()
	a.group.Wait()
	for _, pending := range a.queue {
		pending.capture.Close()
	}
}

// captureCheckpoint queues a snapshot of the table, which has just applied record, if one is due.
func (a *attester) captureCheckpoint(record *client.Record) {
	if a == nil {
		return
	}
	table, previous := &a.shard.table, a.lastCheckpoint
	a.lastCheckpoint = logPoint{record.Position, record.Timestamp}
	if record.Position < a.firstCheckpoint || !table.stubs.isEmpty() {
		return
	}
	table.commitRows()
	isFirstSnapshot := a.isFromGenesis && record.Position == a.firstCheckpoint
	if !isFirstSnapshot && !isSnapshotDue(previous, a.lastCheckpoint, table.store.GetUsage().RowCount) {
		return
	}
	pending := a.shard.captureSnapshot(record)
	pending.removedKeys = a.removedKeys.capturePart(pending.manifest)
	if isRequestedOrTimed(previous, a.lastCheckpoint) {
		a.signalRequest()
		a.untilNextRequest, a.signalRequest = context.WithCancel(a.ctx)
	}
	pending.untilNextRequest = a.untilNextRequest
	if len(pending.rebuilds) != 0 {
		pending.superseded = a.superseded
	} else {
		// The histories that earlier captures need may stay unavailable.
		a.supersede()
		a.superseded, a.supersede = context.WithCancel(a.ctx)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// Attesters that cannot keep up must still choose common checkpoints. Besides
	// the latest, each keeps the waiting one with the lowest chain hash.
	if len(a.queue) == 2 {
		dropped := 0
		if slices.Compare(a.queue[0].chainHash[:], a.queue[1].chainHash[:]) < 0 {
			dropped = 1
		}
		a.queue[dropped].capture.Close()
		a.queue = slices.Delete(a.queue, dropped, dropped+1)
	}
	a.queue = append(a.queue, pending)
	a.queued.Notify()
}

func (a *attester) getQueueLength() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.queue)
}

func (a *attester) publishQueued() {
	for a.ctx.Err() == nil {
		if a.getQueueLength() == 0 {
			select {
			case <-a.queued:
			case <-a.ctx.Done():
			}
			continue
		}
		a.mutex.Lock()
		pending := a.queue[0]
		a.queue = slices.Delete(a.queue, 0, 1)
		a.mutex.Unlock()
		// A failed snapshot is retried until a later checkpoint replaces it, or its rows are gone or unavailable.
		for backoff := viewsource.NewBackoff(); ; wait.Sleep(a.ctx, backoff.GetNextDelay(nil)) {
			err := a.publishSnapshot(pending)
			if a.wasPreempted = errors.Is(err, errPreempted); err == nil || a.wasPreempted || errors.Is(err, errSnapshotObsolete) || a.ctx.Err() != nil {
				break
			}
			a.shard.logger.Warn("snapshot not published", "checkpoint", pending.manifest.Checkpoint, "error", err)
			if a.getQueueLength() != 0 || errors.Is(err, rowstore.ErrPageReleased) || errors.Is(err, errHistoryUnavailable) {
				break
			}
		}
		pending.capture.Close()
	}
}

func (a *attester) publishSnapshot(pending *pendingSnapshot) error {
	grant := findAttesterGrant(a.stream, a.shard.source.GetPublicKey())
	if grant == 0 {
		return nil
	}
	waitForRemovedKeys := a.removedKeys.queuePart(a.ctx, pending.removedKeys, grant)
	if err := pending.rebuildRows(); err != nil {
		return err
	}
	upload, err := a.openUpload(pending)
	if err == nil {
		err = a.builder.completeManifest(a.ctx, pending, statePart, upload)
	}
	if err != nil {
		return err
	}
	if len(a.builder.listUnstagedPages(pending, payloadPart)) == 0 && !upload.isAwaited() {
		// A view that finds the state part then finds this one too. A failure is retried below.
		_ = upload.publishPart(a.ctx, grant, payloadPart)
	}
	waitForRemovedKeys()
	if err := upload.publishPart(a.ctx, grant, statePart); err != nil {
		return err
	}
	if err := upload.publishPart(pending.untilNextRequest, grant, payloadPart); pending.untilNextRequest.Err() == nil {
		return err
	}
	return nil
}

// skipToCheckpoint drops the queued snapshots before position, unless that would leave none.
func (a *attester) skipToCheckpoint(position uint64) (isQueued bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	index := slices.IndexFunc(a.queue, func(pending *pendingSnapshot) bool { return pending.manifest.Checkpoint >= position })
	if index < 0 {
		return false
	}
	for _, skipped := range a.queue[:index] {
		skipped.capture.Close()
	}
	a.queue = slices.Delete(a.queue, 0, index)
	return true
}

// findAttesterGrant returns the position of a grant under which key's attestations count, or 0.
func findAttesterGrant(stream viewsource.Stream, key entry.PublicKey) (position uint64) {
	stream.InspectVerifier(func(state *verifier.Verifier) {
		for _, grant := range state.ListGrantsOf(key) {
			if checkAttesterGrant(state, grant.Position) == nil {
				position = grant.Position
			}
		}
	})
	return position
}

// compareAttestation raises one alarm for each recent checkpoint at which two
// attestations of this view version differ. Only views that attest do, so that a
// whole fleet does not fetch the manifests.
func (a *attester) compareAttestation(record *client.Record) {
	if a == nil {
		return
	}
	attest, definition := *record.Entry.Attest, a.shard.table.definition
	if attest.ViewName != definition.Name || attest.ViewVersion != definition.Version || attest.Checkpoint < a.firstCheckpoint {
		return
	}
	first, exists := a.firstAttestations[attest.Checkpoint]
	if !exists {
		a.firstAttestations[attest.Checkpoint] = &attest
		if len(a.firstAttestations) > comparedCheckpointCount {
			delete(a.firstAttestations, slices.Min(slices.Collect(maps.Keys(a.firstAttestations))))
		}
	} else if first != nil && first.ManifestHash != attest.ManifestHash && findAttesterGrant(a.stream, a.shard.source.GetPublicKey()) != 0 {
		a.firstAttestations[attest.Checkpoint] = nil
		a.group.Go(func() {
			a.shard.raiseAlarm(entry.Errorf(entry.CodeInvalidSnapshot,
				"attesters of view %s version %d disagree at checkpoint %d: %s; check that Reduce is deterministic and that all attesters run the same code",
				attest.ViewName, attest.ViewVersion, attest.Checkpoint, describeDifference(a.ctx, a.shard.source, first.ManifestHash, attest.ManifestHash)))
		})
	}
}

// describeDifference names the first page in which two snapshots differ.
func describeDifference(ctx context.Context, source viewsource.Source, firstHash, secondHash entry.Hash) string {
	var manifests [2]*snapshot.Manifest
	for index, hash := range []entry.Hash{firstHash, secondHash} {
		var err error
		if manifests[index], err = source.GetManifest(ctx, hash); err != nil {
			return fmt.Sprintf("manifests %s and %s differ, and one is unavailable (%v)", firstHash, secondHash, err)
		}
	}
	page, found := snapshot.FindDifferingPage(manifests[0], manifests[1])
	if !found {
		return fmt.Sprintf("manifests %s and %s have equal rows and different headers", firstHash, secondHash)
	}
	firstEvent := uint64(page) * eventsPerPage
	return fmt.Sprintf("manifests %s and %s first differ in page %d, the rows created by the shard's events %d to %d", firstHash, secondHash, page, firstEvent+1, firstEvent+eventsPerPage)
}
