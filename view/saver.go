package view

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowstore"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/savedstate"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const (
	// The pause after a save is pauseFactor times its work, within the next two limits. A tombstone,
	// which deletes the state, lowers the minimum to minErasurePause.
	pauseFactor     = 19
	minSavePause    = 10 * time.Second
	maxSavePause    = 30 * time.Second
	minErasurePause = 100 * time.Millisecond
	// budgetPause follows a save that the budget does not allow yet.
	budgetPause = time.Second
	// failurePause follows an error of the disk.
	failurePause = 10 * time.Minute

	// finalChangeCount is the number of changes that a save may copy while the tail waits. It doubles
	// every roundsPerDoubling rounds, for a view whose batches are larger.
	finalChangeCount  = 512
	roundsPerDoubling = 4
	// A round of at most maxBufferedChangeCount changes stays in memory, so that it is short.
	maxBufferedChangeCount = 16 << 10
	// maxRoundCount and maxAttemptCount bound one save's writes, and its attempts to end.
	maxRoundCount   = 24
	maxAttemptCount = 1000
	// replayedPerVerifier is how often, in entries, a view keeps the verifier's state.
	replayedPerVerifier = 1 << 16
)

// errNotSaved reports that the table was not exact, or changed faster than it could be written.
var errNotSaved = errors.New("the table reached no state that can be saved")

var errOverBudget = fmt.Errorf("%w within the budget", errNotSaved)

// stateSaver writes the changes of one start of a shard to its saved state, which outlasts a reboot, and keeps
// a recent verifier with the rows in shared memory. A nil *stateSaver does nothing.
//
// A save writes the changed rows while the tail continues, then those that have changed meanwhile,
// and so on. It borrows the table only for the last few, which makes the state exact at one position.
type stateSaver struct {
	shard  *shardView
	stream viewsource.Stream
	store  *savedstate.Store
	log    changeLog
	// header is that of the last save or kept verifier. The table's writer owns it.
	header savedHeader
	// verifierPosition is that of header.Verifier, or 0 if this start has not encoded it.
	verifierPosition uint64
	// headerWrite runs beside the table's writer, which owns it.
	headerWrite sync.WaitGroup
	// attestations belongs to the table's writer.
	attestations attestationCounter

	// lacksRows is set while the store may lack rows that no changeSet lists.
	lacksRows bool
	// pausedUntil is the earliest time of the next save, unless that is the last.
	pausedUntil time.Time
	// buffered has the versions of each bucket that are not yet appended.
	buffered [savedstate.MaxBucketCount]savedstate.Versions
	pacer    workPacer
	budget   saveBudget
	// stopping ends the pauses, and aborted also the use of the table.
	stopping, aborted context.Context
	stop, abort       context.CancelFunc
	group             sync.WaitGroup
}

// startSaver is called before the table applies the first record of stream.
func (s *shardView) startSaver(stream viewsource.Stream, start *startState) *stateSaver {
	if s.savedState == nil || s.view.options.IgnoreSnapshots {
		return nil
	}
	saver := &stateSaver{shard: s, stream: stream, store: s.savedState, lacksRows: start.saved == nil || s.savedPosition.Load() != start.saved.Position, log: changeLog{changed: wait.NewSignal()}}
	if start.saved != nil {
		saver.header = *start.saved
	} else if start.offer != nil {
		saver.header.Position, saver.header.Verifier, saver.header.HasSnapshot = start.offer.Checkpoint, start.stream.startVerifier, true
		for _, attestation := range start.offer.attestations {
			saver.header.Attestations = append(saver.header.Attestations, attestation.Record)
		}
	}
	saver.budget = newSaveBudget(s.view.options.SaveBytesPerSecond)
	s.table.changes = &saver.log
	for _, keyHash := range start.savedStubs {
		saver.log.addKey(keyHash)
	}
	saver.shareHeader()
	saver.headerWrite.Wait()
	saver.startSaves()
	return saver
}

func (a *stateSaver) startSaves() {
	a.aborted, a.abort = context.WithCancel(context.Background())
	a.stopping, a.stop = context.WithCancel(a.aborted)
	a.group.Go(a.runSaves)
}

// applyRecord applies record to the table. Before a tombstone it aborts the current save and deletes
// the saved state, so that no file has the erased content once the tombstone's position is served.
func (s *shardView) applyRecord(ctx context.Context, record *client.Record, saver *stateSaver) error {
	if saver != nil && record.Rejected == nil && record.Entry.Kind == entry.KindTombstone {
		saver.abort()
		saver.group.Wait()
		saver.discardState()
		saver.pausedUntil = time.Now().Add(max(time.Until(saver.pausedUntil), minErasurePause))
		defer saver.startSaves()
	}
	return s.table.applyRecord(ctx, record)
}

// discardState deletes the saved state, so that the next save writes all rows.
func (a *stateSaver) discardState() {
	a.lacksRows = true
	clear(a.buffered[:])
	a.shard.deleteSavedState()
}

// observeAttestation takes an accepted attest entry.
func (a *stateSaver) observeAttestation(record *client.Record) {
	if a != nil && a.shard.catalog.filter.isMatch(record.Entry.Attest) && a.attestations.addAttestation(record) >= a.shard.view.options.MinAttestationCount {
		a.header.HasSnapshot = true
	}
}

// needsLastSave reports whether Close must save the rows. Large rows in shared memory serve the next start, and writing
// them would take longer than that start. After a reboot a snapshot replaces them, but without one nothing might.
func (a *stateSaver) needsLastSave() bool {
	store := a.shard.table.store
	return !store.GetFile().IsShared() || store.GetUsage().MemoryBytes <= smallSaveBytes || !a.header.HasSnapshot
}

// keepReplayedVerifier is called between batches, so that each save has a recent earlier verifier.
func (a *stateSaver) keepReplayedVerifier() {
	if a != nil && (a.header.Verifier == nil || a.shard.table.position >= a.verifierPosition+replayedPerVerifier) {
		a.updateHeader()
	}
}

// updateHeader is called by the table's writer. It fails if the verifier is not at the table's position.
func (a *stateSaver) updateHeader() (isUpdated bool) {
	table, header := &a.shard.table, &a.header
	a.stream.InspectVerifier(func(state *verifier.Verifier) {
		if isUpdated = state.GetPosition() == table.position; isUpdated {
			if table.position != header.Position {
				header.EarlierVerifier = header.Verifier
			}
			if table.position != a.verifierPosition {
				header.Verifier = state.EncodeState()
			}
			a.verifierPosition = table.position
			header.setPosition(table.tablePosition, table.expiredThrough)
		}
	})
	if isUpdated {
		a.shareHeader()
	}
	return isUpdated
}

// shareHeader starts writing the header to shared memory.
func (a *stateSaver) shareHeader() {
	file, header := a.shard.table.store.GetFile(), a.header
	if !file.IsShared() {
		return
	}
	a.headerWrite.Wait()
	a.headerWrite.Go(func() {
		encoded, err := json.Marshal(header)
		if err == nil {
			err = file.WriteAttachment(encoded)
		}
		if err != nil {
			a.shard.reportPrivateRows(errors.Join(err, file.Remove()))
		}
	})
}

// stopSaver is called by the shard's goroutine with the error that ends its start. It deletes the rows if that
// refutes them. A view that is closed between two batches saves them if it must, and then frees their shared memory if they are few.
func (a *stateSaver) stopSaver(ctx context.Context, cause error) {
	if a == nil {
		return
	}
	defer a.abort()
	table := &a.shard.table
	_, isBetweenBatches := errors.AsType[finalError](cause)
	needsSave := isBetweenBatches && ctx.Err() != nil
	if needsSave {
		a.updateHeader()
		// A failure of this write leaves the rows in private memory.
		a.headerWrite.Wait()
		needsSave = a.needsLastSave()
	}
	if needsSave {
		a.stop()
		table.writer.lendTable(a.group.Wait)
	} else {
		a.abort()
		a.group.Wait()
	}
	a.headerWrite.Wait()
	isSaved := needsSave && a.shard.savedPosition.Load() == table.position
	if table.changes = nil; ctx.Err() == nil && refutesRows(cause) {
		a.shard.deleteKeptRows()
	} else if isSaved && table.store.GetUsage().MemoryBytes <= smallSaveBytes {
		a.shard.deleteSharedRows()
	}
}

// refutesRows reports whether err, which has ended a start, means that its rows may be wrong.
func refutesRows(err error) bool {
	_, hasInvalidStub := errors.AsType[*invalidTombstoneError](err)
	return hasInvalidStub || errors.Is(err, errUnlistedStub) || errors.Is(err, errSnapshotRefused) || entry.GetCode(err).IsIntegrityFailure()
}

func (a *stateSaver) runSaves() {
	a.store.Yield = func() {
		a.pacer.yieldProcessor(a.stopping)
		if a.stopping.Err() == nil && a.shard.source.IsBehind() {
			a.pacer.excludeWait(func() { a.shard.waitUntilCurrent(a.stopping, nil) })
		}
	}
	defer func() { a.store.Yield = func() {} }()
	for {
		wait.Sleep(a.stopping, time.Until(a.pausedUntil))
		a.shard.waitUntilCurrent(a.stopping, nil)
		isLast := a.stopping.Err() != nil
		if a.aborted.Err() != nil {
			return
		}
		a.pacer = workPacer{resumedAt: time.Now()}
		err := a.saveWithinBudget(isLast)
		pause := min(max(pauseFactor*a.pacer.getWorkTime(), minErasurePause), maxSavePause)
		hasFailed := err != nil && !errors.Is(err, errNotSaved) || a.store.HasUndeletedFiles()
		if hasFailed {
			a.shard.logger.Warn("state not saved; the next start needs a snapshot or a replay", "error", err)
			pause = failurePause
			a.discardState()
		} else if errors.Is(err, errOverBudget) {
			pause = max(pause, budgetPause)
		}
		if isLast {
			return
		}
		if a.pausedUntil = time.Now().Add(pause); err == nil {
			a.waitForChanges(minSavePause + rand.N(minSavePause/4))
		}
	}
}

// waitForChanges returns at any change once minDelay has passed.
func (a *stateSaver) waitForChanges(minDelay time.Duration) {
	wait.Sleep(a.stopping, minDelay)
	select {
	case <-a.log.changed:
	case <-a.stopping.Done():
	}
}

// saveRound is what a save has taken from the table at one time.
type saveRound struct {
	changeSet
	// isExact is also set while rows are pending, since those are saved as stubs.
	isExact bool
	// isOverBudget is set instead of a round that the saveBudget does not allow.
	isOverBudget bool
	// swept is set instead of a round while the store has expired rows, whose erasure no save could follow.
	swept <-chan struct{}
	// header is set in the last round, whose changes are buffered.
	header *savedHeader
}

// saveWithinBudget ignores the budget for the last save.
func (a *stateSaver) saveWithinBudget(isLast bool) error {
	var changeCount int
	usage := a.shard.table.store.GetUsage()
	a.pacer.excludeWait(func() {
		a.shard.table.writer.borrowTable(a.aborted, func() {
			changeCount, a.log.changeLimit = a.log.changeCount, max(usage.RowCount/rowsPerChange, a.budget.getChangeLimit())
			a.lacksRows = a.lacksRows || a.log.hasOverflowed
		})
	})
	a.lacksRows = a.lacksRows || a.store.NeedsMoreBuckets(usage.MemoryBytes)
	if !a.budget.allowsSave(estimateSaveBytes(usage, changeCount, a.lacksRows), usage.MemoryBytes, changeCount) && !isLast {
		return errOverBudget
	}
	defer func() { a.budget.chargeSave(a.store.WrittenBytes.Swap(0)) }()
	return a.saveState()
}

// estimateSaveBytes returns what a round writes for changeCount changes, or for all rows if writesAllRows.
func estimateSaveBytes(usage rowstore.Usage, changeCount int, writesAllRows bool) int {
	if writesAllRows || changeCount >= usage.RowCount {
		return usage.MemoryBytes
	}
	return int(float64(changeCount) / float64(usage.RowCount) * float64(usage.MemoryBytes))
}

func (a *stateSaver) saveState() error {
	for roundCount, attemptCount := 0, 0; roundCount < maxRoundCount && attemptCount < maxAttemptCount; attemptCount++ {
		var round saveRound
		a.pacer.excludeWait(func() {
			a.shard.table.writer.borrowTable(a.aborted, func() { round = a.takeRound(finalChangeCount << (roundCount / roundsPerDoubling)) })
		})
		switch {
		case round.swept != nil:
			a.pacer.excludeWait(func() {
				select {
				case <-round.swept:
				case <-a.aborted.Done():
				}
			})
		case !round.isExact:
			return errNotSaved
		case round.isOverBudget:
			return errOverBudget
		case round.header != nil:
			return a.commitRound(&round)
		case round.changeCount == 0 && !a.lacksRows:
			a.pacer.excludeWait(func() { time.Sleep(time.Millisecond) })
		default:
			if err := a.writeChanges(&round.changeSet); err != nil {
				return err
			}
			roundCount++
		}
	}
	return errNotSaved
}

// takeRound is called by the table's writer. It takes no change while the table is not exact, or has
// at most maxFinalCount changes but is in the middle of a batch, or more than the budget of a running view allows.
func (a *stateSaver) takeRound(maxFinalCount int) (round saveRound) {
	table := &a.shard.table
	if round.swept = table.sweep.done; round.swept != nil {
		return round
	}
	if round.isExact = table.isServing && table.stubs.isEmpty(); round.isExact && !a.lacksRows && a.log.changeCount <= maxFinalCount && a.updateHeader() {
		round.header = new(a.header)
		for keyHashes := range slices.Chunk(removeRepeatedKeys(slices.Concat(a.log.blocks...)), rowstore.MaxPrefetchCount) {
			table.store.VisitRows(keyHashes, a.bufferRow)
		}
	}
	if round.header == nil {
		if !round.isExact || !a.lacksRows && a.log.changeCount <= maxFinalCount {
			return round
		}
		costBytes := estimateSaveBytes(table.store.GetUsage(), a.log.changeCount, a.lacksRows || a.log.hasOverflowed)
		if round.isOverBudget = a.stopping.Err() == nil && !a.budget.allowsRound(costBytes); round.isOverBudget {
			return round
		}
	}
	round.changeSet = a.log.takeChanges()
	return round
}

func (a *stateSaver) bufferRow(keyHash entry.KeyHash, row *snapshot.Row, page uint32) {
	if row != nil && row.NeedsRebuild && !row.IsStub() {
		// The row still has erased content.
		rowstore.ConvertToStub(row)
	}
	versions := &a.buffered[a.store.GetBucketIndex(int(keyHash[0]))]
	*versions = versions.AppendRow(keyHash, row, page)
}

// listChangedKeys returns the rows to write by the first byte of their key hashes, with repetitions.
func (a *stateSaver) listChangedKeys(changes *changeSet) (keys [prefixCount][]entry.KeyHash, _ error) {
	addKeys := func(keyHashes []entry.KeyHash) {
		for _, keyHash := range keyHashes {
			keys[keyHash[0]] = append(keys[keyHash[0]], keyHash)
		}
		a.store.Yield()
	}
	if !a.lacksRows && !changes.hasOverflowed {
		for _, block := range changes.blocks {
			addKeys(block)
		}
		return keys, nil
	}
	rows := a.shard.table.store
	rows.VisitKeys(addKeys)
	a.lacksRows = false
	clear(a.buffered[:])
	a.shard.savedPosition.Store(0)
	return keys, a.store.Reset(rows.GetUsage().MemoryBytes)
}

// writeChanges buffers or appends the current version of each changed row, concurrently with the tail.
func (a *stateSaver) writeChanges(changes *changeSet) error {
	isLarge := a.lacksRows || changes.changeCount > maxBufferedChangeCount
	keys, err := a.listChangedKeys(changes)
	if err != nil {
		return err
	}
	// The pacer serves one goroutine, and does nothing once the view is stopping.
	workerCount := 1
	if a.stopping.Err() != nil {
		workerCount = savedstate.GetWorkerCount()
	}
	prefixesPerBucket := prefixCount / int(a.store.BucketCount)
	err = a.store.VisitBuckets(workerCount, func() func(int) error {
		// A large round passes one buffer from bucket to bucket.
		var spare savedstate.Versions
		return func(index int) (err error) {
			if isLarge {
				a.buffered[index] = append(spare, a.buffered[index]...)
			}
			for prefix := index * prefixesPerBucket; prefix < (index+1)*prefixesPerBucket && err == nil; prefix++ {
				err = a.bufferRows(index, keys[prefix])
			}
			if err == nil && isLarge {
				err = a.flushBucket(index)
				spare, a.buffered[index] = a.buffered[index], nil
			}
			return err
		}
	})
	// After an error, no changeSet lists the remaining keys.
	a.lacksRows = err != nil
	return err
}

// removeRepeatedKeys sorts keyHashes in place, so that a save copies a row once however often it has changed.
func removeRepeatedKeys(keyHashes []entry.KeyHash) []entry.KeyHash {
	slices.SortFunc(keyHashes, func(a, b entry.KeyHash) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(keyHashes)
}

func (a *stateSaver) bufferRows(bucketIndex int, keyHashes []entry.KeyHash) error {
	for group := range slices.Chunk(removeRepeatedKeys(keyHashes), rowstore.MaxPrefetchCount) {
		if a.aborted.Err() != nil {
			return errNotSaved
		}
		a.shard.table.store.VisitRows(group, a.bufferRow)
		if a.store.Yield(); len(a.buffered[bucketIndex]) >= savedstate.FrameSize {
			if err := a.flushBucket(bucketIndex); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *stateSaver) flushBucket(index int) error {
	versions := a.buffered[index]
	a.buffered[index] = versions[:0]
	return a.store.Append(index, versions)
}

func (a *stateSaver) commitRound(round *saveRound) error {
	for index := range a.buffered {
		if err := a.flushBucket(index); err != nil {
			return err
		}
	}
	clear(a.buffered[:])
	round.header.RowCount = uint64(a.shard.table.store.GetUsage().RowCount)
	header, err := json.Marshal(round.header)
	if err == nil {
		err = a.store.Commit(header)
	}
	if err != nil {
		return err
	}
	a.shard.savedPosition.Store(round.header.Position)
	return a.store.Compact(header)
}
