package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// The last mergedChunkCount chunks become one once each is smaller than smallChunkBytes.
const (
	mergedChunkCount = 32
	smallChunkBytes  = 256 << 10
)

// round changes a shard's tail objects, starting from one listing. Rounds may run concurrently, on any replicas.
type round struct {
	*Uploader
	// listing has only the objects of the replica's history, and follows the round's changes.
	listing
	// damaged are the chunks that failed a read or lack a copy, and foreign those of another history or beyond the replica's records.
	damaged, foreign []chunk
	foreignStarts    []Start
	verifiedNames    map[string]bool
	generation       uint64
}

func (u *Uploader) beginRound(ctx context.Context) (*round, error) {
	found, err := u.config.listTailObjects(ctx)
	if err != nil {
		return nil, err
	}
	r := &round{Uploader: u, listing: listing{unknownNames: found.unknownNames}, verifiedNames: map[string]bool{}}
	// An object whose position is unreadable counts as neither.
	compare := func(position uint64, listedHash entry.Hash) (isOwn, isForeign bool) {
		if position > u.config.Store.GetPosition() {
			return false, true
		}
		chainHash, err := u.config.Store.GetChainHash(position)
		return err == nil && chainHash == listedHash, !errors.Is(err, storage.ErrNotStored) && chainHash != listedHash
	}
	for _, start := range found.starts {
		if isOwn, isForeign := compare(start.Position, start.chainHash); isOwn && !start.LacksCopy {
			r.starts = append(r.starts, start)
		} else if isForeign {
			r.foreignStarts = append(r.foreignStarts, start)
		}
	}
	for _, listed := range found.chunks {
		r.generation = max(r.generation, listed.generation)
		if isOwn, isForeign := compare(listed.last, listed.lastChainHash); isOwn && listed.LacksCopy {
			r.damaged = append(r.damaged, listed)
		} else if isOwn {
			r.chunks = append(r.chunks, listed)
		} else if isForeign {
			r.foreign = append(r.foreign, listed)
		}
	}
	r.publishPosition()
	return r, nil
}

// publishPosition returns the position up to which a restore would reach, and gives it to the Uploader.
func (r *round) publishPosition() uint64 {
	position := findContiguousEnd(r.chunks, r.getStartPosition())
	r.setPosition(position)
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

// findSegmentsEnd returns the end of the consecutive segments that the replica has found in the store.
func (u *Uploader) findSegmentsEnd(knownEnd uint64) uint64 {
	store := u.config.Store
	end := max(knownEnd, store.GetEvictedPosition())
	references, _, _ := store.ListReferences(end + 1) // The storage.Archiver reports a failure.
	for i := 0; i < len(references) && references[i].IsVerified; i++ {
		end += store.GetSegmentLength()
	}
	return end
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
	start := Start{Position: r.findSegmentsEnd(r.getStartPosition())}
	if start.Position == r.getStartPosition() {
		return nil
	}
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
	store, isRewrite := r.config.Store, first <= r.publishPosition()
	r.generation++
	uploaded := chunk{first: first, erasedPosition: head.Size, generation: r.generation, nonce: rand.Uint32()}
	page, count, err := store.ReadRecords(first, to, fullChunkBytes)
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
	page = nil
	for next := uploaded.first; next <= uploaded.last; {
		part, count, err := r.config.Store.ReadRecords(next, uploaded.last, fullChunkBytes)
		if err != nil {
			return nil, err
		}
		page, next = append(page, part...), next+uint64(count)
	}
	return page, nil
}

// rewriteFrom uploads the stored records from position first on again, which makes their chunks obsolete.
func (r *round) rewriteFrom(ctx context.Context, first uint64) error {
	head, err := r.waitForHead(ctx, r.publishPosition())
	for last := max(first-1, r.getStartPosition()); last < head.Size && err == nil; {
		last, err = r.uploadChunk(ctx, head, last+1, head.Size)
	}
	return err
}

func (r *round) mergeSmallChunks(ctx context.Context) error {
	sorted := sortByFirstPosition(r.chunks)
	last := sorted[max(0, len(sorted)-mergedChunkCount):]
	if len(last) < mergedChunkCount || slices.ContainsFunc(last, func(c chunk) bool { return c.Size >= smallChunkBytes }) {
		return nil
	}
	return r.rewriteFrom(ctx, last[0].first)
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

// verifyChunks reads those of chunks that the round has not read, and reports whether all are intact. It moves the others to r.damaged.
func (r *round) verifyChunks(ctx context.Context, chunks []chunk) (areIntact bool, _ error) {
	damagedCount := len(r.damaged)
	for _, listed := range slices.Clone(chunks) {
		if r.verifiedNames[listed.Name] {
			continue
		}
		err := objectstore.CheckEachCopy(ctx, r.config.Bucket, func(ctx context.Context) error {
			_, err := r.config.readChunk(ctx, listed, r.config.VerifyHead)
			return err
		})
		switch {
		case isDamage(err):
			r.config.Logger.Info("a chunk in the object store is unusable, and is replaced", "error", err)
			r.chunks, r.damaged = slices.DeleteFunc(r.chunks, func(c chunk) bool { return c == listed }), append(r.damaged, listed)
		case err != nil:
			return false, err
		default:
			r.verifiedNames[listed.Name] = true
		}
	}
	return len(r.damaged) == damagedCount, nil
}

// verifyStarts forgets the starts whose state is not the replica's, or whose segment has no valid head, so that advanceStart replaces them.
func (r *round) verifyStarts(ctx context.Context) {
	r.starts = slices.DeleteFunc(r.starts, func(start Start) bool {
		expected, localErr := r.readLocalState(start.Position)
		return localErr == nil && isDamage(objectstore.CheckEachCopy(ctx, r.config.Bucket, func(ctx context.Context) error {
			actual, err := r.config.readStart(ctx, start)
			if err == nil && !bytes.Equal(actual, expected) {
				return newInvalidError(start.Name, errors.New("it has another state"))
			}
			if err == nil {
				err = r.config.CheckSegmentHead(ctx, start.Position, start.chainHash, r.config.VerifyHead)
			}
			return err
		}))
	})
}

// deleteObsoleteObjects deletes the earlier starts, and each chunk whose records are in segments or in later chunks that it has read back.
func (r *round) deleteObsoleteObjects(ctx context.Context) error {
	startPosition := r.getStartPosition()
	for _, listed := range slices.Concat(r.chunks, r.damaged) {
		first := max(listed.first, startPosition+1)
		var successors []chunk
		for _, other := range r.chunks {
			if max(first, other.first) <= min(listed.last, other.last) && compareLatestFirst(other, listed) < 0 {
				successors = append(successors, other)
			}
		}
		if findContiguousEnd(successors, first-1) < listed.last {
			continue
		}
		if areIntact, err := r.verifyChunks(ctx, successors); err != nil {
			return err
		} else if !areIntact {
			return errChunkIsDamaged
		}
		if err := r.config.Bucket.Delete(ctx, listed.Name); err != nil {
			return fmt.Errorf("delete %s: %w", listed.Name, err)
		}
		isDeleted := func(c chunk) bool { return c == listed }
		r.chunks, r.damaged = slices.DeleteFunc(r.chunks, isDeleted), slices.DeleteFunc(r.damaged, isDeleted)
	}
	for _, start := range r.starts {
		if start.Position < startPosition {
			if err := r.config.Bucket.Delete(ctx, start.Name); err != nil {
				return fmt.Errorf("delete %s: %w", start.Name, err)
			}
		}
	}
	return nil
}
