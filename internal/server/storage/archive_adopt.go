package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/statepack"
)

// ArchivedCopy is a batch.Copy from which Backfill need not fetch the evicted records.
type ArchivedCopy interface {
	batch.Copy
	// ListReferences is the replica's ShardStore.ListReferences.
	ListReferences(ctx context.Context, from uint64) (references []Reference, evictedPosition uint64, _ error)
	// FetchCheckpoint returns the verifier state before the last checkpoint entry from position from to
	// position to, or nil if there is none.
	FetchCheckpoint(ctx context.Context, from, to uint64) ([]byte, error)
}

// peerArchive is one peer's references of consecutive segments.
type peerArchive struct {
	ArchivedCopy
	references      []Reference
	evictedPosition uint64
}

// fetchArchive returns the references of the segments from after position start up to position limit.
func (b *backfill) fetchArchive(ctx context.Context, peer ArchivedCopy, start, limit uint64) (archive peerArchive, err error) {
	archive.ArchivedCopy = peer
	for end, height := start, b.log.segmentHeight; ; {
		var page []Reference
		page, archive.evictedPosition, err = peer.ListReferences(ctx, end+1)
		page = page[:min(uint64(len(page)), (limit-end)>>height)]
		for _, listed := range page {
			if listed.First != end+1 || listed.DirectoryHash == (entry.Hash{}) {
				return archive, entry.Errorf(entry.CodeInvalidState, "received object %s for the segment from position %d", listed.Name, end+1)
			}
			archive.references, end = append(archive.references, listed), end+1<<height
		}
		if err != nil || len(page) == 0 {
			archive.evictedPosition = min(archive.evictedPosition, end) >> height << height
			return archive, err
		}
	}
}

// fetchArchives is fetchArchive for the peers that answer, the most evicted
// first, with only the claims that a majority makes. The error is that of the other peers.
func (b *backfill) fetchArchives(ctx context.Context, start, limit uint64, majority int) (confirmed []peerArchive, err error) {
	var archives []peerArchive
	for _, peer := range b.listArchivedCopies() {
		archive, peerErr := b.fetchArchive(ctx, peer, start, limit)
		if err = errors.Join(err, peerErr); peerErr == nil {
			archives = append(archives, archive)
		}
	}
	for _, archive := range archives {
		archive.references = confirmReferences(archive.references, archives, majority)
		confirmed = append(confirmed, archive)
	}
	slices.SortStableFunc(confirmed, func(a, b peerArchive) int { return cmp.Compare(b.evictedPosition, a.evictedPosition) })
	return confirmed, err
}

func (b *backfill) listArchivedCopies() (peers []ArchivedCopy) {
	for _, source := range b.copies {
		if peer, isArchived := source.(ArchivedCopy); isArchived {
			peers = append(peers, peer)
		}
	}
	return peers
}

// adoptObjects makes a prefix from position 1 refer to the objects of the segments that a peer has
// evicted, or of all segments before an archivable log.
func (b *backfill) adoptObjects(ctx context.Context) error {
	archiver := b.shard.archiver.Load()
	if archiver != nil && b.prefix.base > 0 && b.prefix.base < b.log.base && b.log.isArchivable() {
		return b.adoptAfterLostObject(ctx)
	}
	if archiver == nil || b.prefix.base > 0 {
		return nil
	}
	archives, err := b.fetchArchives(ctx, 0, b.log.base, archiver.config.GetMajority())
	hasAllObjects := func(archive peerArchive) bool {
		return uint64(len(archive.references)) >= b.log.base>>b.log.segmentHeight
	}
	if b.log.isArchivable() && !slices.ContainsFunc(archives, hasAllObjects) {
		archives, err = nil, b.adoptFromStore(ctx)
		if lost, isLost := errors.AsType[lostObjectError](err); isLost {
			if err := b.restartAfterLostObject(ctx, lost); err != nil {
				return err
			}
			return b.adoptAfterLostObject(ctx)
		}
	}
	for _, archive := range archives {
		peerErr := b.adoptFromPeer(ctx, archive)
		if peerErr == nil {
			err = nil
			break
		}
		err = errors.Join(err, fmt.Errorf("use the objects of %s: %w", archive.ArchivedCopy, peerErr))
	}
	if err != nil {
		return err
	}
	if err := b.prefix.pinEvictedRecords(ctx, 1); err != nil {
		return err
	}
	return b.fetchCheckpointStates(ctx)
}

// confirmReferences returns references with only the claims that majority of archives make. The replica checks the others itself.
func confirmReferences(references []Reference, archives []peerArchive, majority int) []Reference {
	confirmed := make([]Reference, len(references))
	for i := range references {
		var checkedPositions []uint64
		for _, archive := range archives {
			if i < len(archive.references) && archive.references[i].Object == references[i].Object && archive.references[i].IsVerified {
				checkedPositions = append(checkedPositions, archive.references[i].CheckedPosition)
			}
		}
		slices.Sort(checkedPositions)
		confirmed[i] = Reference{Object: references[i].Object, SupersededGeneration: references[i].SupersededGeneration}
		if len(checkedPositions) >= majority {
			confirmed[i].IsVerified, confirmed[i].CheckedPosition = true, checkedPositions[len(checkedPositions)-majority]
		}
	}
	return confirmed
}

func (b *backfill) adoptFromPeer(ctx context.Context, peer peerArchive) error {
	l, end := b.prefix, peer.evictedPosition
	if b.log.isArchivable() {
		if end = b.log.base; uint64(len(peer.references)) < end>>l.segmentHeight {
			return entry.Errorf(entry.CodeUnavailable, "it has the objects of %d segments, expected %d", len(peer.references), end>>l.segmentHeight)
		}
	}
	for _, listed := range peer.references[:min(uint64(len(peer.references)), max(end, l.evictedPosition.Load())>>l.segmentHeight)] {
		if err := errors.Join(ctx.Err(), b.adoptReference(listed)); err != nil {
			return err
		}
	}
	if end <= l.getPosition() {
		return nil
	}
	chainHash := peer.references[end>>l.segmentHeight-1].LastChainHash
	if err := b.checkAdoptedChain(ctx, peer, end, chainHash); err != nil {
		return err
	}
	return b.skipPrefixTo(end, chainHash, end)
}

// pinEvictedRecords indexes the evicted segments, and pins the records of those from position first on.
func (l *recordLog) pinEvictedRecords(ctx context.Context, first uint64) error {
	for ; l.isEvicted(first); first += 1 << l.segmentHeight {
		if err := errors.Join(ctx.Err(), l.pinRecords(l.getSegment(first))); err != nil {
			return err
		}
	}
	return nil
}

func (b *backfill) adoptReference(listed Reference) error {
	l, source := b.prefix, b.prefix.getSegment(listed.First)
	if chainHash, err := l.getChainHash(source.last); err == nil && chainHash != listed.LastChainHash {
		return entry.Errorf(entry.CodeChainMismatch, "object %s does not end with the kept chain hash %s", listed.Name, chainHash)
	}
	// No later compaction would apply the tombstones in between.
	if listed.CheckedPosition < l.getPosition() {
		listed.CheckedPosition = 0
	}
	stored, err := l.getReference(source)
	if err != nil || l.objects.isCurrent(stored) && stored.Object == listed.Object && stored.CheckedPosition >= b.log.base && listed.SupersededGeneration < listed.Generation {
		return err
	}
	_, err = l.setReference(listed)
	return err
}

// checkAdoptedChain checks that the referenced objects lead from the prefix's evicted position to
// chainHash at end, and that this is on the shard's chain. It reads whole objects only where they
// replace local records, or a copy of the peer's. Indexing reads those that are not verified, before the backfill ends.
func (b *backfill) checkAdoptedChain(ctx context.Context, peer peerArchive, end uint64, chainHash entry.Hash) error {
	l := b.prefix
	if expected, err := b.fetchChainHash(ctx, peer, end); err != nil {
		return err
	} else if expected != chainHash {
		return entry.Errorf(entry.CodeInvalidState, "the objects end at position %d with chain hash %s, expected %s", end, chainHash, expected)
	}
	previous, err := l.getChainHash(l.evictedPosition.Load())
	for first, isPreviousVerified := l.evictedPosition.Load()+1, false; first <= end && err == nil; first += 1 << l.segmentHeight {
		stored, _ := l.objects.findLoaded(first)
		// A verified object is of the shard's history, so only its link to an unverified predecessor is in doubt.
		if !stored.IsVerified || !isPreviousVerified {
			err = l.checkLink(previous, stored.Object)
		}
		// Only the peer's word counts, because it then uploads a successor. The prefix's own reference also counts
		// as superseded after another peer has named an older object, and no replica would replace it for that.
		if listed := peer.references[(first-1)>>l.segmentHeight]; err == nil && first <= l.getPosition() && listed.Generation <= listed.SupersededGeneration {
			err = newObjectError(stored.Name, fmt.Errorf("%w: it is superseded", sealed.ErrInvalid))
		}
		if err == nil && (first <= l.getPosition() || first > peer.evictedPosition) {
			if err = l.checkUnmarked(ctx, stored.Name); err == nil {
				err = l.checkObjectBytes(ctx, stored.Object)
			}
		}
		if previous, isPreviousVerified = stored.LastChainHash, stored.IsVerified; isObjectDamage(err) {
			// The peers upload it again, from their files or from the prefix, and the backfill is retried.
			b.shard.reportObjectDamage(ctx, err)
		}
	}
	return err
}

// fetchChainHash returns the shard's chain hash at position. Only below the start of the log must peer prove it.
func (b *backfill) fetchChainHash(ctx context.Context, peer peerArchive, position uint64) (entry.Hash, error) {
	if position == b.log.base {
		return b.log.baseChainHash, nil
	}
	head := b.newCopies().Head
	proved, err := peer.ProveRecords(ctx, []uint64{position}, head.Size)
	if err == nil {
		_, err = batch.CheckProvedRecords(b.shard.id, proved, []uint64{position}, head)
	}
	if err != nil {
		return entry.Hash{}, err
	}
	chainHash, _ := (&chainHasher{shardID: b.shard.id}).hashRecord(proved[0].PreviousChainHash, &proved[0].Record)
	return chainHash, nil
}

func (l *recordLog) checkLink(previousChainHash entry.Hash, object Object) error {
	directory, err := l.getDirectory(object)
	if err == nil && directory.Blocks[0].PreviousChainHash != previousChainHash {
		return entry.Errorf(entry.CodeChainMismatch, "object %s does not follow chain hash %s", object.Name, previousChainHash)
	}
	return err
}

// skipPrefixTo makes the prefix end at position end, with every segment evicted and every tombstone compacted.
func (b *backfill) skipPrefixTo(end uint64, chainHash entry.Hash, adoptedPosition uint64) error {
	l := b.prefix
	if err := l.writeBuffer(true); err != nil {
		return err
	}
	err := b.updateState(func(state shardState) error {
		prefix := state.Prefix
		prefix.Position, prefix.ChainHash, prefix.CompactedPosition, prefix.EvictedPosition, prefix.AdoptedPosition = end, chainHash, end, end, adoptedPosition
		return b.shard.writeState(state)
	})
	if err != nil {
		return err
	}
	l.objects.adoptedPosition.Store(adoptedPosition)
	l.objects.rewrites.Expedite(end)
	if err := l.evictThrough(end); err != nil {
		return err
	}
	l.mutex.Lock()
	l.position, l.writtenPosition, l.chainHash, l.signers = end, end, chainHash, signerList{}
	l.mutex.Unlock()
	return l.removeEvictedFiles()
}

// fetchCheckpointStates stores the states of the evicted checkpoints that the object store lacks.
// It replays records only for those that no peer sends.
func (b *backfill) fetchCheckpointStates(ctx context.Context) error {
	var storedPacks []statepack.StoredPack
	if b.prefix.evictedPosition.Load() > 0 {
		storedPacks, _ = b.shard.checkpoints.packs.ListStoredPacks(ctx) // Without a listing, each state is looked up.
	}
	return b.shard.visitMissingStates(b.prefix, allPositions, storedPacks, func(position uint64, stateHash entry.Hash) error {
		failures := fmt.Errorf("no peer has sent the state of the checkpoint at position %d", position)
		for _, peer := range b.listArchivedCopies() {
			state, err := peer.FetchCheckpoint(ctx, position, position)
			if err == nil && entry.ComputeStateHash(state) == stateHash {
				return b.shard.checkpoints.write(position, state)
			}
			failures = errors.Join(failures, err)
		}
		// Applying the checkpoint again stores its state.
		if _, err := b.shard.replayLog(ctx, b.prefix, position-1, position); err != nil {
			return errors.Join(failures, err)
		}
		return nil
	})
}

// visitMissingStates calls visit for each evicted checkpoint in positions whose state is missing or damaged.
// It does not examine those in skippedPacks.
func (s *ShardStore) visitMissingStates(l *recordLog, positions Range, skippedPacks []statepack.StoredPack, visit func(position uint64, stateHash entry.Hash) error) error {
	found, err := l.findPositions(index.TableKind, makeKindTerm(entry.KindCheckpoint), max(positions.From, l.base+1), min(positions.To, l.evictedPosition.Load()), math.MaxInt)
	if err != nil {
		return err
	}
	for _, position := range found {
		if slices.ContainsFunc(skippedPacks, func(skipped statepack.StoredPack) bool { return skipped.Covers(position) }) {
			continue
		}
		record, err := l.getRecord(position)
		if err != nil {
			return err
		}
		decoded, err := entry.Decode(record.Data)
		if err != nil {
			return err
		}
		if state, err := s.checkpoints.readState(l, position); errors.Is(err, ErrObjectStore) {
			return err
		} else if err == nil && entry.ComputeStateHash(state) == decoded.Checkpoint.StateHash {
			continue
		}
		if err := visit(position, decoded.Checkpoint.StateHash); err != nil {
			return err
		}
	}
	return nil
}
