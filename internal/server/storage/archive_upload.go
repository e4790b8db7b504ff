package storage

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
)

// listSegmentObjects lists only the objects of source that claim to be of this log's history.
func (l *recordLog) listSegmentObjects(ctx context.Context, source segment) (objectListing, error) {
	listing, err := l.listObjects(ctx, sealed.Name{First: source.first}.GetSegmentPrefix())
	if err != nil {
		return listing, err
	}
	isLastChainHash, err := l.newChainHashCheck(source)
	if isDamage(err) && l.isEvicted(source.first) {
		// The repair of the next record needs this segment's last chain hash.
		if expected, isFound := l.findLastChainHashInTree(ctx, source, listing.objects); isFound {
			isLastChainHash, err = func(chainHash entry.Hash) bool { return chainHash == expected }, nil
		}
	}
	if err != nil {
		return listing, err
	}
	listing.objects = slices.DeleteFunc(listing.objects, func(object Object) bool {
		return object.First != source.first || !isLastChainHash(object.LastChainHash)
	})
	return listing, nil
}

// newChainHashCheck returns a function that recognizes the last chain hash of source. If that was
// lost with the reference, it is the one from which the next record continues.
func (l *recordLog) newChainHashCheck(source segment) (func(entry.Hash) bool, error) {
	expected, err := l.getChainHash(source.last)
	if !errors.Is(err, ErrObjectStore) {
		return func(chainHash entry.Hash) bool { return chainHash == expected }, err
	}
	// Unlike getRecord, a scan needs no index.
	var next entry.Record
	err = l.scanRecords(source.last+1, source.last+1, func(records []Record) error {
		next, expected = records[0].Record, records[0].ChainHash
		next.Data = slices.Clone(next.Data)
		return nil
	})
	return func(chainHash entry.Hash) bool {
		actual, _ := (&chainHasher{shardID: l.codec.shardID}).hashRecord(chainHash, &next)
		return actual == expected
	}, err
}

// provideObject makes the reference of source name an acceptable object that no other of objects follows.
// It uploads one if necessary, and returns nil or ErrReplicaIsBehind if it must wait.
func (a *Archiver) provideObject(ctx context.Context, source segment, objects []Object) (*Object, error) {
	l := a.log
	valid, damage, err := a.selectValidObject(ctx, source, objects)
	stored, _ := l.objects.findLoaded(source.first)
	isEvicted := source.last <= l.evictedPosition.Load()
	switch {
	case err != nil:
		return nil, err
	case l.objects.isAcceptable(valid) && valid.Name == objects[0].Name:
		return &valid.Object, nil
	case isEvicted && stored == nil:
		return nil, errors.Join(errObjectIsLost, damage)
	case isEvicted && valid == nil && stored.IsVerified:
		// The damage may have spared the records.
		if err := l.checkObjectRecords(ctx, stored.Object); err == nil {
			valid = stored
		} else if !isObjectDamage(err) {
			return nil, err
		}
	case len(objects) == 0 && stored == nil && !a.config.IsUploader(ctx):
		return nil, nil
	}
	latest := Reference{Object: Object{Name: sealed.Name{First: source.first}}}
	if stored != nil {
		latest = *stored
	}
	if len(objects) > 0 {
		latest.Generation = max(latest.Generation, objects[0].Generation)
	}
	if latest.LastChainHash, err = l.getChainHash(source.last); err != nil {
		return nil, err
	}
	var uploaded Object
	switch {
	case !isEvicted:
		uploaded, err = a.uploadSuccessor(ctx, &latest, func(position uint64, visit recordVisitor) error {
			return l.scanLocalSegment(ctx, source, position, visit)
		})
	case valid != nil:
		uploaded, err = a.uploadSuccessor(ctx, &latest, func(_ uint64, visit recordVisitor) error { return l.scanObject(ctx, new(valid.Object), visit) })
	default:
		if uploaded, err = a.uploadFromPeers(ctx, &latest); err != nil {
			return nil, errors.Join(errObjectIsLost, damage)
		}
	}
	if err != nil {
		return nil, err
	}
	verified, err := a.verifyObject(ctx, uploaded)
	if err != nil || !l.objects.isAcceptable(verified) {
		return nil, err
	}
	return &verified.Object, nil
}

// uploadSuccessor uploads the records that scan visits, with every tombstone applied that was committed
// before the store had the upload. The erasure of a later tombstone finds the upload, and aborts it.
func (a *Archiver) uploadSuccessor(ctx context.Context, latest *Reference, scan func(position uint64, visit recordVisitor) error) (Object, error) {
	// The store may have been unmounted since the last listing.
	if err := a.shard.checkStoreCountry(ctx); err != nil {
		return Object{}, err
	}
	// A replica without a majority would otherwise create and abort an upload at each step.
	if !a.config.HasCaughtUp(ctx) {
		return Object{}, ErrReplicaIsBehind
	}
	selectPosition := func() (uint64, error) { return a.syncCommittedTombstones(ctx) }
	return a.log.uploadObject(ctx, latest.deriveSuccessor(a.shard.store.options.DrawNonce()), selectPosition, func(position uint64, visit recordVisitor) error {
		// A compaction during the scan may add stubs, so PrepareObject follows it.
		if err := scan(position, visit); err != nil || a.config.PrepareObject == nil {
			return err
		}
		return a.config.PrepareObject(ctx, a.log.getSegment(latest.First).last, latest.Generation > 0)
	})
}

// syncCommittedTombstones returns a synced position that covers every tombstone that was committed before the call.
func (a *Archiver) syncCommittedTombstones(ctx context.Context) (uint64, error) {
	if !a.config.HasCaughtUp(ctx) {
		return 0, ErrReplicaIsBehind
	}
	if lastTombstone := a.log.erasures.getLastPosition(); lastTombstone > a.shard.GetSyncedPosition() {
		if err := a.config.SyncTombstones(); err != nil || lastTombstone > a.shard.GetSyncedPosition() {
			return 0, cmp.Or(err, ErrReplicaIsBehind)
		}
	}
	position := a.shard.GetSyncedPosition()
	// A replica that catches up may skip to a checkpoint, which replaces its log.
	if log, _ := a.shard.getLogs(); log != a.log {
		return 0, ErrClosed
	}
	return position, nil
}

// uploadFromPeers uploads a successor of lost from a peer whose files have its records, as after a restore from
// a backup. That peer cannot upload them itself while it lacks the tombstones after them.
func (a *Archiver) uploadFromPeers(ctx context.Context, lost *Reference) (Object, error) {
	a.mutex.Lock()
	_, isKnown := a.losses[lost.First]
	a.mutex.Unlock()
	// An object also seems lost if a peer has replaced it since the listing.
	if !isKnown {
		return Object{}, errObjectIsLost
	}
	for _, peer := range a.config.ListCopies() {
		// A peer that can read an evicted segment uses another store. A copy would hide that, and erasure would reach only one.
		if _, evictedPosition, err := peer.ListReferences(ctx, lost.First); err != nil || evictedPosition >= lost.First {
			continue
		}
		uploaded, err := a.uploadSuccessor(ctx, lost, func(position uint64, visit recordVisitor) error {
			return a.log.scanPeerSegment(ctx, peer, lost.Name, position, visit)
		})
		if err == nil {
			return uploaded, nil
		}
	}
	return Object{}, errObjectIsLost
}

// scanPeerSegment is scanObject for a peer's copy of the segment of name, whose stubs tombstones up to
// position must cover. The records are known to be of the shard's history only once it has succeeded.
func (l *recordLog) scanPeerSegment(ctx context.Context, peer batch.Copy, name sealed.Name, position uint64, visit recordVisitor) error {
	source, hasher := l.getSegment(name.First), chainHasher{shardID: l.codec.shardID}
	chainHash, err := l.getChainHash(source.first - 1)
	if err != nil {
		return err
	}
	for next := source.first; next <= source.last; {
		page, _, err := peer.ReadPage(ctx, next, source.last, source.last)
		if err != nil {
			return err
		}
		decoded, _ := entry.DecodeRecords(next, page)
		if next += uint64(len(decoded)); len(decoded) == 0 || next > source.last+1 {
			return entry.Errorf(entry.CodeChainMismatch, "%s sent %d records of the segment from position %d", peer, len(decoded), source.first)
		}
		records, previousChainHash := make([]sealed.Record, len(decoded)), chainHash
		for i := range records {
			chainHash, _ = hasher.hashRecord(chainHash, &decoded[i])
			records[i] = sealed.Record{Record: decoded[i], ChainHash: chainHash}
		}
		isAccepted, err := l.findVerdicts(records)
		if err != nil {
			return err
		}
		for i := range records {
			records[i].IsRejected = !isAccepted[i]
		}
		if _, err := l.checkObjectStubs(name, records, position); err != nil {
			return err
		}
		if err := errors.Join(visit(previousChainHash, records), l.throttle(ctx, len(page))); err != nil {
			return err
		}
	}
	if chainHash != name.LastChainHash {
		return entry.Errorf(entry.CodeChainMismatch, "the records of %s end at position %d with chain hash %s, expected %s", peer, source.last, chainHash, name.LastChainHash)
	}
	return nil
}

// selectValidObject makes the latest valid one of objects the reference of source and returns that.
// If there is none, it returns the damage of the latest.
func (a *Archiver) selectValidObject(ctx context.Context, source segment, objects []Object) (valid *Reference, damage, _ error) {
	l := a.log
	stored, err := l.getReference(source)
	if err != nil {
		return nil, nil, err
	}
	for _, object := range objects {
		if l.objects.isAcceptable(stored) && stored.isListedAs(object) {
			return stored, nil, nil
		}
		verified, err := a.verifyObject(ctx, object)
		if !isObjectDamage(err) {
			return verified, nil, err
		}
		damage = cmp.Or(damage, err)
	}
	return nil, damage, nil
}

// ErrReplicaIsBehind means that this replica has yet to sync a position that an object cites, or that an upload needs.
var ErrReplicaIsBehind = errors.New("this replica has not caught up")

// verifyObject is recordLog.verifyObject that tells a stub whose tombstone is still to come from one that has none.
func (a *Archiver) verifyObject(ctx context.Context, object Object) (*Reference, error) {
	syncedPosition := a.shard.GetSyncedPosition()
	verified, err := a.log.verifyObject(ctx, object, syncedPosition)
	// An uploader has caught up, so a position beyond its log is one that a recovery has lost.
	if stub, isStub := errors.AsType[*uncoveredStubError](err); isStub && stub.erasedBy > syncedPosition &&
		(!a.config.IsUploader(ctx) || stub.erasedBy <= a.log.getPosition()) {
		return nil, ErrReplicaIsBehind
	}
	return verified, err
}

// scanLocalSegment is scanObject for a segment's files, without the uncompacted tombstones above lastTombstone.
func (l *recordLog) scanLocalSegment(ctx context.Context, source segment, lastTombstone uint64, visit recordVisitor) error {
	chainHash, err := l.getChainHash(source.first - 1)
	if err != nil {
		return err
	}
	var records []sealed.Record
	return l.scanBatchesAsOf(lastTombstone, source.first, source.last, func(batch *readBatch) error {
		records = records[:0]
		for i := range batch.records {
			stored := &batch.records[i]
			if !stored.isIntact() {
				return l.newDamageError(stored)
			}
			records = append(records, sealed.Record{Record: stored.Record, ChainHash: stored.chainHash, IsRejected: stored.isRejected})
		}
		if err := visit(chainHash, records); err != nil {
			return err
		}
		chainHash = records[len(records)-1].ChainHash
		return l.throttle(ctx, len(batch.slots))
	})
}

type countingWriter struct {
	io.Writer
	byteCount *int64
}

func (w countingWriter) Write(data []byte) (int, error) {
	*w.byteCount += int64(len(data))
	return w.Writer.Write(data)
}

// uploadObject stores the records that scan visits, with the tombstones up to the result of selectPosition applied.
// It calls selectPosition once the upload can be aborted.
func (l *recordLog) uploadObject(ctx context.Context, name sealed.Name, selectPosition func() (uint64, error), scan func(position uint64, visit recordVisitor) error) (Object, error) {
	object := Object{Name: name}
	var positionErr, readErr error
	err := l.store.options.Objects.Put(ctx, l.getObjectPrefix()+name.String(), func(output io.Writer) error {
		var position uint64
		if position, positionErr = selectPosition(); positionErr != nil {
			return positionErr
		}
		var writer *sealed.Writer
		builder := postingsBuilder{shardID: l.codec.shardID}
		writeRecords := func(previousChainHash entry.Hash, records []sealed.Record) error {
			if writer == nil {
				writer = sealed.NewWriter(countingWriter{output, &object.Size}, previousChainHash)
			}
			builder.addRecords(records)
			err := l.applyTombstones(records, position)
			for i := 0; i < len(records) && err == nil; i++ {
				err = writer.WriteRecord(records[i])
			}
			return err
		}
		if readErr = scan(position, writeRecords); readErr != nil {
			return readErr
		}
		return writer.Finish(builder.encodePostings())
	})
	switch {
	case positionErr != nil:
		return object, positionErr
	case isDamage(readErr):
		return object, readErr
	case err != nil:
		return object, newObjectError(name, err)
	}
	return object, nil
}
