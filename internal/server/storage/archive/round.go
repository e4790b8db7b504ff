package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// The last mergedChunkCount chunks become one once each is smaller than smallChunkBytes.
const (
	mergedChunkCount = 32
	smallChunkBytes  = 256 << 10
)

// round changes a shard's tail objects in one store, starting from one listing. Rounds may run concurrently, on any replicas.
type round struct {
	*Uploader
	// listing has only the objects of the replica's history, and follows the round's changes. Its unknownNames include the foreign chunks.
	listing
	// number orders the listings of an Uploader.
	number uint64
	// damaged are the chunks with the replica's records that have failed verifyChunk.
	damaged       []chunk
	foreignStarts []Start
	// unreadableNames have storage.OriginUnreadable. unreadableErr is the cause for one, unless all precede the replica's records.
	unreadableNames []string
	unreadableErr   error
	verifiedNames   map[string]bool
	generation      uint64
}

// beginRound classifies the listed objects by their names. Only with mayCatchUp does it find one foreign that ends beyond the replica's records.
func (u *Uploader) beginRound(ctx context.Context, mayCatchUp bool) (*round, error) {
	number := u.roundCount.Add(1)
	found, err := u.config.listTailObjects(ctx)
	if err != nil {
		return nil, err
	}
	r := &round{Uploader: u, listing: listing{unknownNames: found.unknownNames}, number: number, verifiedNames: map[string]bool{}}
	hasCaughtUp := sync.OnceValue(func() bool { return mayCatchUp && u.hasCaughtUp(ctx) })
	classifyName := func(name string, position uint64, chainHash entry.Hash) storage.ObjectOrigin {
		origin, err := u.config.Store.ClassifyObject(storage.ObjectClaim{Position: position, ChainHash: chainHash}, hasCaughtUp)
		if err != nil {
			r.unreadableNames = append(r.unreadableNames, name)
		}
		if err != nil && !errors.Is(err, storage.ErrNotStored) {
			r.unreadableErr = fmt.Errorf("compare %s with the replica's records: %w", name, err)
		}
		return origin
	}
	damagedNames := u.retainDamagedNames(found)
	for _, start := range found.starts {
		switch origin := classifyName(start.Name, start.Position, start.chainHash); {
		case origin == storage.OriginForeign:
			r.foreignStarts = append(r.foreignStarts, start)
		case origin == storage.OriginOwn && !damagedNames[start.Name]:
			r.starts = append(r.starts, start)
		}
	}
	for _, listed := range found.chunks {
		r.generation = max(r.generation, listed.generation)
		switch origin := classifyName(listed.Name, listed.last, listed.lastChainHash); {
		case origin == storage.OriginForeign:
			r.unknownNames = append(r.unknownNames, listed.Name)
		case origin == storage.OriginOwn && damagedNames[listed.Name]:
			r.damaged = append(r.damaged, listed)
		case origin == storage.OriginOwn:
			r.chunks = append(r.chunks, listed)
		}
	}
	r.publishPosition()
	return r, nil
}

// retainDamagedNames forgets the damaged objects that found lacks, and returns the others.
func (u *Uploader) retainDamagedNames(found listing) map[string]bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	maps.DeleteFunc(u.damagedNames, func(name string, _ bool) bool {
		return !slices.ContainsFunc(found.chunks, func(c chunk) bool { return c.Name == name }) && !slices.ContainsFunc(found.starts, func(s Start) bool { return s.Name == name })
	})
	return maps.Clone(u.damagedNames)
}

// findStoredPosition returns the position up to which a restore would reach.
func (r *round) findStoredPosition() uint64 { return findContiguousEnd(r.chunks, r.getStartPosition()) }

// publishPosition returns findStoredPosition, and gives it to the Uploader unless that has one from a later listing.
func (r *round) publishPosition() uint64 {
	position := r.findStoredPosition()
	r.updateStatus(func(status *Status) {
		if r.number >= r.publishedNumber {
			status.Position, r.publishedNumber = position, r.number
		}
	})
	return position
}

func (r *round) putObject(ctx context.Context, name string, encode func() ([]byte, error)) (objectstore.Object, error) {
	object := objectstore.Object{Name: r.config.getPrefix(storage.TailsDirectory) + name}
	err := r.config.Bucket.Put(ctx, object.Name, func(output io.Writer) error {
		content, err := encode()
		if object.Size = int64(len(content)); err == nil {
			_, err = output.Write(content)
		}
		return err
	})
	if err != nil {
		return object, fmt.Errorf("upload %s: %w", object.Name, err)
	}
	return object, nil
}

// listVerifiedSegments returns the end of the segments that are up to knownEnd or evicted, and the verified objects that continue them.
func (u *Uploader) listVerifiedSegments(knownEnd uint64) (end uint64, _ []storage.Reference) {
	end = max(knownEnd, u.config.Store.GetEvictedPosition())
	references, _, _ := u.config.Store.ListReferences(end + 1) // The storage.Archiver reports a failure.
	if index := slices.IndexFunc(references, func(reference storage.Reference) bool { return !reference.IsVerified }); index >= 0 {
		return end, references[:index]
	}
	return end, references
}

// findSegmentsEnd returns the end of the consecutive segments that this store has. It lists them, since the replica may have
// verified an object in the other store, or in a lost one. No chunk could replace an evicted one, whose absence the storage.Archiver reports.
func (r *round) findSegmentsEnd(ctx context.Context) (uint64, error) {
	end, references := r.listVerifiedSegments(r.getStartPosition())
	if len(references) == 0 {
		return end, nil
	}
	directory, prefix := r.config.getPrefix(storage.ShardsDirectory), references[0].GetSegmentPrefix()
	for !strings.HasPrefix(references[len(references)-1].GetSegmentPrefix(), prefix) {
		prefix = prefix[:len(prefix)-1]
	}
	objects, err := r.config.Bucket.List(ctx, directory+prefix)
	if err != nil {
		return end, fmt.Errorf("list %s: %w", directory+prefix, err)
	}
	listed := map[uint64][]sealed.Name{}
	for _, object := range objects {
		if name, isValid := sealed.ParseName(strings.TrimPrefix(object.Name, directory)); isValid {
			listed[name.First] = append(listed[name.First], name)
		}
	}
	for _, verified := range references {
		if !slices.ContainsFunc(listed[verified.First], func(name sealed.Name) bool {
			return name.LastChainHash == verified.LastChainHash && name.Compare(verified.Name) >= 0
		}) {
			break
		}
		end += r.config.Store.GetSegmentLength()
	}
	return end, nil
}

func (r *round) readLocalState(position uint64) ([]byte, error) {
	checkpoint, err := r.config.Store.FindCheckpoint(position)
	if err != nil || checkpoint == 0 {
		return nil, err
	}
	return r.config.Store.GetCheckpoint(checkpoint)
}

// advanceStart records the segments that have reached the store since the last start.
func (r *round) advanceStart(ctx context.Context) error {
	end, err := r.findSegmentsEnd(ctx)
	if err != nil || end == r.getStartPosition() {
		return err
	}
	start := Start{Position: end}
	state, err := r.readLocalState(start.Position)
	if err == nil {
		start.chainHash, err = r.config.Store.GetChainHash(start.Position)
	}
	if err == nil {
		// An earlier release uploads its segments without a head.
		err = r.storeSegmentHead(ctx, start.Position)
	}
	if err == nil {
		start.Object, err = r.putObject(ctx, start.formatName(), func() ([]byte, error) { return getEncoder().EncodeAll(state, nil), nil })
	}
	if err == nil {
		r.starts = append(r.starts, start)
		r.updateStatus(func(*Status) { delete(r.damagedNames, start.Name) })
	}
	return err
}

// appendThrough uploads chunks until the store has every record up to position.
func (r *round) appendThrough(ctx context.Context, position uint64) error {
	for end := r.publishPosition(); end < position; end = r.publishPosition() {
		head, err := r.waitForHead(ctx, position)
		if err == nil {
			_, err = r.uploadChunk(ctx, head, end+1, head.Size)
		}
		if err != nil {
			return err
		}
		if r.publishPosition() < position {
			_ = r.advanceStart(ctx) // It only saves uploads here. The next step reports a failure.
		}
	}
	return nil
}

// uploadChunk uploads the records from position first on, at most to position to, and returns the last one's position.
func (r *round) uploadChunk(ctx context.Context, head proof.Head, first, to uint64) (uint64, error) {
	r.storeRegistry(ctx) // The registry that has verified head may be newer than the round.
	store, isRewrite := r.config.Store, first <= r.publishPosition()
	r.generation++
	uploaded := chunk{first: first, erasedPosition: head.Size, generation: r.generation, nonce: rand.Uint32()}
	page, count, err := store.ReadRecords(first, to, r.fullChunkBytes)
	if err != nil {
		return 0, err
	}
	uploaded.last = first + uint64(count) - 1
	var header chunkHeader
	var previousErr, lastErr error
	header.PreviousChainHash, previousErr = store.GetChainHash(first - 1)
	uploaded.lastChainHash, lastErr = store.GetChainHash(uploaded.last)
	header.headProof, err = proveHead(store, head, uploaded.last)
	if err := errors.Join(err, previousErr, lastErr); err != nil {
		return 0, err
	}
	uploaded.Object, err = r.putObject(ctx, uploaded.formatName(), func() ([]byte, error) {
		// The erasure of a tombstone that commits after this call finds the upload, and aborts it.
		page, err := r.applyCommittedTombstones(ctx, uploaded, page)
		if err == nil && isRewrite {
			records, _ := entry.DecodeRecords(first, page)
			err = r.appendThrough(ctx, min(findCitedPosition(records), store.GetPosition()))
		}
		if err != nil {
			return nil, err
		}
		return encodeChunk(header, page)
	})
	if err == nil {
		r.chunks = append(r.chunks, uploaded)
		slices.SortFunc(r.chunks, compareLatestFirst)
	}
	return uploaded.last, err
}

// applyCommittedTombstones returns the page of uploaded, with every tombstone applied that was committed before the call.
func (r *round) applyCommittedTombstones(ctx context.Context, uploaded chunk, page []byte) ([]byte, error) {
	position, err := r.config.ConfirmPosition(ctx)
	if err != nil || !r.mayHaveTombstone(uploaded.erasedPosition, position) {
		return page, err
	}
	return r.readLocalPage(uploaded.first, uploaded.last)
}

func (r *round) readLocalPage(first, last uint64) (page []byte, _ error) {
	for next := first; next <= last; {
		part, count, err := r.config.Store.ReadRecords(next, last, fullChunkBytes)
		if err != nil {
			return nil, err
		}
		page, next = append(page, part...), next+uint64(count)
	}
	return page, nil
}

// rewriteFrom uploads the stored records from position first on again, which makes their chunks obsolete.
func (r *round) rewriteFrom(ctx context.Context, first uint64) error {
	return r.rewriteRange(ctx, first, math.MaxUint64)
}

// rewriteRange is rewriteFrom that ends at position to, or at the newest head.
func (r *round) rewriteRange(ctx context.Context, first, to uint64) error {
	head, err := r.waitForHead(ctx, r.publishPosition())
	for last := max(first-1, r.getStartPosition()); last < min(to, head.Size) && err == nil; {
		last, err = r.uploadChunk(ctx, head, last+1, min(to, head.Size))
	}
	return err
}

// findMergePosition returns the first position of the chunks that should become one, or 0.
func (r *round) findMergePosition() uint64 {
	sorted := sortByFirstPosition(r.chunks)
	last := sorted[max(0, len(sorted)-mergedChunkCount):]
	if len(last) < mergedChunkCount || slices.ContainsFunc(last, func(c chunk) bool { return c.Size >= smallChunkBytes }) {
		return 0
	}
	return last[0].first
}

// needsCleanup reports whether cleanUp would change the store.
func (r *round) needsCleanup() bool {
	return r.findMergePosition() > 0 || len(r.starts) > 1 || slices.ContainsFunc(slices.Concat(r.chunks, r.damaged), func(listed chunk) bool {
		_, isObsolete := r.findSuccessors(listed)
		return isObsolete
	})
}

// cleanUp merges small chunks, and deletes obsolete objects.
func (r *round) cleanUp(ctx context.Context) error {
	// A merge that was interrupted before its deletions needs no second one.
	err := r.deleteObsoleteObjects(ctx)
	if first := r.findMergePosition(); first > 0 && err == nil {
		if err = r.rewriteFrom(ctx, first); err == nil {
			err = r.deleteObsoleteObjects(ctx)
		}
	}
	return err
}

// findOutdatedChunk returns the earliest chunk that may hold a body which a tombstone up to position covers.
func (r *round) findOutdatedChunk(position uint64) (_ chunk, isFound bool) {
	for _, listed := range sortByFirstPosition(r.chunks) {
		if r.mayHaveTombstone(listed.erasedPosition, position) {
			return listed, true
		}
	}
	return chunk{}, false
}

// findSuccessors returns the later chunks that overlap listed, and whether they and the segments have all its records.
func (r *round) findSuccessors(listed chunk) (successors []chunk, isObsolete bool) {
	first := max(listed.first, r.getStartPosition()+1)
	for _, other := range r.chunks {
		if max(first, other.first) <= min(listed.last, other.last) && compareLatestFirst(other, listed) < 0 {
			successors = append(successors, other)
		}
	}
	return successors, findContiguousEnd(successors, first-1) >= listed.last
}

// deleteObsoleteObjects deletes the earlier starts, and each chunk whose records are in segments or in later chunks that it has read back.
func (r *round) deleteObsoleteObjects(ctx context.Context) error {
	// checkedCount is the number of r.verifiedNames whose heads the stored registry is known to verify.
	checkedCount := 0
	for _, listed := range slices.Concat(r.chunks, r.damaged) {
		successors, isObsolete := r.findSuccessors(listed)
		if !isObsolete {
			continue
		}
		if areIntact, err := r.verifyChunks(ctx, successors); err != nil {
			return err
		} else if !areIntact {
			return errChunkIsDamaged
		}
		if checkedCount < len(r.verifiedNames) {
			if err := r.waitForRegistry(ctx); err != nil {
				return err
			}
			checkedCount = len(r.verifiedNames)
		}
		if err := r.config.Bucket.Delete(ctx, listed.Name); err != nil {
			return fmt.Errorf("delete %s: %w", listed.Name, err)
		}
		isDeleted := func(c chunk) bool { return c == listed }
		r.chunks, r.damaged = slices.DeleteFunc(r.chunks, isDeleted), slices.DeleteFunc(r.damaged, isDeleted)
	}
	for _, start := range slices.Clone(r.starts) {
		if start.Position < r.getStartPosition() {
			if err := r.config.Bucket.Delete(ctx, start.Name); err != nil {
				return fmt.Errorf("delete %s: %w", start.Name, err)
			}
			r.starts = slices.DeleteFunc(r.starts, func(other Start) bool { return other == start })
		}
	}
	return nil
}
